//! When to make an HTTP request to a tracker that no channel reaches.

use swarmcast_proto::link::postcard_in;
use swarmcast_proto::webrtc::{LONGEST_HOLD, Request, TabSecret};
use swarmcast_proto::wire::Postcard;
use swarmcast_proto::{Instant, Span};

/// Enough that one stalled connection holds up nothing else.
const MOST_REQUESTS: usize = 4;
/// Answers come one by one, so while a reply is on its way another request should be waiting.
const ANSWER_LISTENERS: usize = 2;
/// Long enough for a tracker to reply to a postcard.
const REPLY_HOLD: Span = Span::millis(100);
/// A wait shorter than this is not worth a request.
const LEAST_HOLD: Span = Span::millis(60);
/// After a request has failed, none is made just to wait for this long.
const REST: Span = Span::millis(500);

#[derive(Default)]
pub struct Mailbox {
    letters: Vec<Vec<u8>>,
    /// The requests under way, and those among them that are waiting for mail.
    requests: Vec<u32>,
    listeners: Vec<u32>,
    /// Until then, the tracker may pass offers to us.
    listen_until: Instant,
    rest_until: Instant,
}

impl Mailbox {
    pub fn push(&mut self, now: Instant, letter: &[u8]) {
        if let Some(Postcard::Advertise(_, advert)) = postcard_in(letter).and_then(Postcard::parse)
            && advert.room > 0
        {
            // The tracker counts from the advert's arrival, which a lost packet can delay.
            self.listen_until = now + LONGEST_HOLD + LONGEST_HOLD / 4;
        }
        self.letters.retain(|earlier| earlier != letter);
        if self.letters.len() == Request::MAX_LETTERS {
            self.letters.remove(0);
        }
        self.letters.push(letter.to_vec());
    }

    /// The request to make now under `number`, if any, given whether we await an answer to an offer.
    pub fn poll(
        &mut self,
        now: Instant,
        awaits_answer: bool,
        secret: TabSecret,
        number: u32,
    ) -> Option<Request> {
        let wait = if awaits_answer { LONGEST_HOLD } else { self.listen_until - now };
        let wanted = if awaits_answer { ANSWER_LISTENERS } else { 1 };
        let listens = self.listeners.len() < wanted && wait >= LEAST_HOLD && now >= self.rest_until;
        if self.requests.len() == MOST_REQUESTS || (self.letters.is_empty() && !listens) {
            return None;
        }
        let hold = match (listens, self.listeners.first()) {
            (true, _) => wait.max(REPLY_HOLD),
            (false, None) => REPLY_HOLD,
            (false, Some(_)) => Span::ZERO,
        };
        self.listeners.extend(listens.then_some(number));
        self.requests.push(number);
        Some(Request { secret, hold, letters: std::mem::take(&mut self.letters) })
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
    use swarmcast_proto::LinkKey;
    use swarmcast_proto::wire::{Advert, Caller};

    use super::*;

    /// How long requests are kept open in all, with a tracker that never has mail, after an advert.
    fn time_connected(room: u16) -> Span {
        let advert = Postcard::Advertise(Caller::default(), Advert { key: LinkKey([0; 32]), room });
        let (mut mailbox, mut now) = (Mailbox::default(), Instant::ZERO);
        mailbox.push(now, &[&[4], &advert.write()[..]].concat());
        for number in 0..100 {
            let Some(request) = mailbox.poll(now, false, [0; 16], number) else { continue };
            now += request.hold.min(LONGEST_HOLD);
            assert!(mailbox.finish(now, number, true));
        }
        now - Instant::ZERO
    }

    #[test]
    fn a_tab_waits_for_offers_only_briefly_and_only_if_it_has_room() {
        assert!((LONGEST_HOLD..LONGEST_HOLD * 2).contains(&time_connected(9)));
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
