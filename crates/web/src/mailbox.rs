//! When to make an HTTP request to a tracker that no channel reaches.

use swarmcast_proto::connection::unconnected_payload;
use swarmcast_proto::webrtc::{MAX_POLL_WAIT, Request, TabSecret};
use swarmcast_proto::wire::TrackerMessage;
use swarmcast_proto::{Instant, TimeDelta};

/// Enough that one stalled connection holds up nothing else.
const MOST_REQUESTS: usize = 4;
/// Answers come one by one, so while a reply is on its way another request should be waiting.
const ANSWER_LISTENERS: usize = 2;
/// Long enough for a tracker to reply to a tracker message.
const REPLY_HOLD: TimeDelta = TimeDelta::millis(100);
/// A wait shorter than this is not worth a request.
const LEAST_HOLD: TimeDelta = TimeDelta::millis(60);
/// After a request has failed, none is made just to wait for this long.
const REST: TimeDelta = TimeDelta::millis(500);

#[derive(Default)]
pub struct Mailbox {
    datagrams: Vec<Vec<u8>>,
    /// The requests under way, and those among them that are waiting for mail.
    requests: Vec<u32>,
    listeners: Vec<u32>,
    /// Until then, the tracker may pass offers to us.
    listen_until: Instant,
    rest_until: Instant,
}

impl Mailbox {
    pub fn push(&mut self, now: Instant, letter: &[u8]) {
        if let Some(TrackerMessage::Announce(_, announcement)) =
            unconnected_payload(letter).and_then(TrackerMessage::parse)
            && announcement.room > 0
        {
            // The tracker counts from the announcement's arrival, which a lost packet can delay.
            self.listen_until = now + MAX_POLL_WAIT + MAX_POLL_WAIT / 4;
        }
        self.datagrams.retain(|earlier| earlier != letter);
        if self.datagrams.len() == Request::MAX_DATAGRAMS {
            self.datagrams.remove(0);
        }
        self.datagrams.push(letter.to_vec());
    }

    /// The request to make now under `number`, if any, given whether we await an answer to an offer.
    pub fn poll(
        &mut self,
        now: Instant,
        awaits_answer: bool,
        secret: TabSecret,
        number: u32,
    ) -> Option<Request> {
        let wait = if awaits_answer { MAX_POLL_WAIT } else { self.listen_until - now };
        let wanted = if awaits_answer { ANSWER_LISTENERS } else { 1 };
        let listens = self.listeners.len() < wanted && wait >= LEAST_HOLD && now >= self.rest_until;
        if self.requests.len() == MOST_REQUESTS || (self.datagrams.is_empty() && !listens) {
            return None;
        }
        let hold = match (listens, self.listeners.first()) {
            (true, _) => wait.max(REPLY_HOLD),
            (false, None) => REPLY_HOLD,
            (false, Some(_)) => TimeDelta::ZERO,
        };
        self.listeners.extend(listens.then_some(number));
        self.requests.push(number);
        Some(Request { secret, hold, datagrams: std::mem::take(&mut self.datagrams) })
    }

    /// A request has ended. Returns whether it was one of ours.
    pub fn finish(&mut self, now: Instant, number: u32, succeeded: bool) -> bool {
        let Some(index) = self.requests.iter().position(|&it| it == number) else { return false };
        self.requests.remove(index);
        self.listeners.retain(|&listener| listener != number);
        if !succeeded {
            self.rest_until = now + REST;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::PeerKey;
    use swarmcast_proto::wire::{Announcement, RequestHeader};

    use super::*;

    /// How long requests are kept open in all, with a tracker that never has mail, after an announcement.
    fn time_connected(room: u16) -> TimeDelta {
        let announcement = TrackerMessage::Announce(
            RequestHeader::default(),
            Announcement { key: PeerKey([0; 32]), room },
        );
        let (mut mailbox, mut now) = (Mailbox::default(), Instant::ZERO);
        mailbox.push(now, &[&[4], &announcement.write()[..]].concat());
        for number in 0..100 {
            let Some(request) = mailbox.poll(now, false, [0; 16], number) else { continue };
            now += request.hold.min(MAX_POLL_WAIT);
            assert!(mailbox.finish(now, number, true));
        }
        now - Instant::ZERO
    }

    #[test]
    fn a_tab_waits_for_offers_only_briefly_and_only_if_it_has_room() {
        assert!((MAX_POLL_WAIT..MAX_POLL_WAIT * 2).contains(&time_connected(9)));
        assert_eq!(time_connected(0), REPLY_HOLD);
    }

    #[test]
    fn a_tracker_that_is_down_is_not_asked_in_a_tight_loop() {
        let (mut mailbox, now) = (Mailbox::default(), Instant::ZERO);
        assert!(mailbox.poll(now, true, [0; 16], 1).is_some());
        mailbox.finish(now, 1, false);
        assert_eq!(mailbox.poll(now + REST / 2, true, [0; 16], 2), None);
        assert!(mailbox.poll(now + REST, true, [0; 16], 2).is_some());
    }
}
