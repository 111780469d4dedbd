//! A tab's POST to a tracker, and when that is answered. See journal 5100.
//!
//! A request and its reply each carry a few datagrams. A tracker cannot call a tab, so one that
//! expects to be called leaves a request waiting.

use super::SOCKET_IDLE_TIMEOUT;
use super::address::TabSecret;
use crate::connection::unconnected_payload;
use crate::wire::TrackerMessage;
use crate::{Instant, TimeDelta};

/// Some answers need another server's word: the time's signature, or a ticket's keeper. They are
/// waited for this long.
const PATIENCE: TimeDelta = TimeDelta::millis(500);
/// A request that the tracker has not come to in this time is answered with whatever there is.
const LONGEST_QUEUE: TimeDelta = TimeDelta::secs(3);
/// A tab that is named at the very end of its offer is told of that this much later at most.
const LAST_SLACK: TimeDelta = TimeDelta::millis(10);
/// More that wait for one tab are dropped, as a full socket would.
const MAX_WAITING: usize = 64;
/// Twelve parents' cards, the answer that names them, and the time.
const USUAL_REPLY_BYTES: usize = 2_500;

/// A request's body.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Post<'a> {
    /// Whose it is.
    pub secret: TabSecret,
    /// How long the reply may wait for something to say.
    pub hold: TimeDelta,
    /// Datagrams, or the words of a page that has no core yet.
    pub parts: Vec<&'a [u8]>,
}

impl<'a> Post<'a> {
    /// The longest body.
    pub const MAX_LEN: usize = 16 << 10;
    /// The most parts in one.
    pub const MAX_PARTS: usize = 64;
    /// The longest part, which is more than UDP would carry.
    pub const MAX_PART_LEN: usize = 1_500;
    /// The longest hold. Proxies give up on a reply after 30 s or so.
    pub const MAX_HOLD: TimeDelta = TimeDelta::secs(15);

    /// `None` if it is cut short, or has too many parts or too long a one.
    pub fn parse(body: &'a [u8]) -> Option<Self> {
        let (&secret, rest) = body.split_first_chunk()?;
        let (&hold, rest) = rest.split_first_chunk()?;
        let hold = TimeDelta::millis(u16::from_be_bytes(hold).into()).min(Self::MAX_HOLD);
        let parts = parts(rest).filter(|it| it.len() <= Self::MAX_PARTS)?;
        parts.iter().all(|it| it.len() <= Self::MAX_PART_LEN).then_some(Self {
            secret,
            hold,
            parts,
        })
    }

    /// The body.
    pub fn write(&self) -> Vec<u8> {
        let hold = self.hold.clamp(TimeDelta::ZERO, Self::MAX_HOLD).as_millis() as u16;
        let mut body = [&self.secret[..], &hold.to_be_bytes()].concat();
        self.parts.iter().for_each(|part| put_part(&mut body, part));
        body
    }
}

/// Appends a `part` to a request's or a reply's `body`.
pub fn put_part(body: &mut Vec<u8>, part: &[u8]) {
    body.extend((part.len() as u16).to_be_bytes());
    body.extend(part);
}

/// Those in a reply's `body`, unless it is cut short.
pub fn parts(mut body: &[u8]) -> Option<Vec<&[u8]>> {
    let mut parts = Vec::new();
    while let Some((&len, rest)) = body.split_first_chunk() {
        let part;
        (part, body) = rest.split_at_checked(u16::from_be_bytes(len).into())?;
        parts.push(part);
    }
    body.is_empty().then_some(parts)
}

/// Bytes that a node has counted as sent, and that leave later in a reply. Its driver must not then
/// charge it for them again.
#[derive(Default)]
pub struct Prepaid(u64);

impl Prepaid {
    /// Some never leave, and must not hide later overhead for long.
    const MOST: u64 = 128 << 10;

    /// The node has counted so many `bytes` for a [`Mailbox`].
    pub fn add(&mut self, bytes: usize) {
        self.0 = (self.0 + bytes as u64).min(Self::MOST);
    }

    /// What is left to charge of so many bytes that have left `uncounted`.
    pub fn deduct_from(&mut self, uncounted: u64) -> u64 {
        let paid = self.0.min(uncounted);
        self.0 -= paid;
        uncounted - paid
    }
}

/// What a [`Mailbox`] gives for a POST.
#[derive(Debug, PartialEq, Eq)]
pub struct Reply {
    /// Its [`parts`] are the datagrams, in the order in which they came.
    pub body: Vec<u8>,
    /// How long to keep the connection for the next request. `None` if the tab has had its last reply.
    pub keep: Option<TimeDelta>,
}

impl Reply {
    /// For a POST that a newer one has overtaken, on another connection. A tab that listens will need
    /// both again, and one handshake costs as much as fifteen replies.
    pub const OVERTAKEN: Self = Self { body: Vec::new(), keep: Some(Post::MAX_HOLD) };
}

/// What waits at a tracker for one tab, and when its POST is to be answered.
pub struct Mailbox {
    /// How long news that the tab has not asked for waits for more. A busy server saves requests so.
    pub gather: TimeDelta,
    /// As a reply's body, and how many parts that has.
    waiting: Vec<u8>,
    count: usize,
    first_came: Instant,
    is_listening: bool,
    /// The POST's datagrams that the tracker has yet to handle, and when it came.
    unhandled: usize,
    posted: Instant,
    awaits_time: bool,
    /// When it is answered even with nothing.
    hold_ends: Instant,
    /// Until when the tab is named, if it will not listen after this reply.
    offer_ends: Option<Instant>,
    is_last: bool,
    next_request: Instant,
}

impl Default for Mailbox {
    fn default() -> Self {
        Self {
            gather: TimeDelta::ZERO,
            waiting: Vec::new(),
            count: 0,
            first_came: Instant::LONG_AGO,
            is_listening: false,
            unhandled: 0,
            posted: Instant::LONG_AGO,
            awaits_time: false,
            hold_ends: Instant::LONG_AGO,
            offer_ends: None,
            is_last: false,
            next_request: Instant::LONG_AGO,
        }
    }
}

impl Mailbox {
    /// It is kept this long after a reply, and so is the connection after the next request was due.
    pub const LINGER: TimeDelta = TimeDelta::secs(3);
    /// A tab that is named to a caller with no card is sent a `PunchRequest`. It listens this long for the offer.
    pub const OFFER_PATIENCE: TimeDelta = TimeDelta::millis(1_500);

    /// A POST has come with these `datagrams`, which the driver gives to the tracker.
    pub fn on_post(&mut self, now: Instant, hold: TimeDelta, datagrams: &[Vec<u8>]) {
        let mut payloads = datagrams.iter().filter_map(|it| unconnected_payload(it));
        let has_request = payloads.clone().any(|it| !TrackerMessage::is_deck(it));
        self.awaits_time = payloads.any(TrackerMessage::is_time_request);
        self.is_listening = !has_request;
        self.hold_ends = now + if has_request { hold.max(PATIENCE) } else { hold };
        (self.unhandled, self.posted) = (self.unhandled + datagrams.len(), now);
    }

    /// The tracker has handled one of those, and all that it sent then has been [pushed](Self::push).
    pub fn on_handled(&mut self) {
        self.unhandled = self.unhandled.saturating_sub(1);
    }

    /// A `datagram` has come for the tab.
    pub fn push(&mut self, now: Instant, datagram: &[u8]) {
        if self.count == MAX_WAITING {
            return;
        }
        if self.waiting.is_empty() {
            self.first_came = now;
            self.waiting.reserve(USUAL_REPLY_BYTES);
        }
        put_part(&mut self.waiting, datagram);
        self.count += 1;
        let payload = unconnected_payload(datagram);
        let payload = payload.filter(|it| TrackerMessage::introduced_peer(it).is_none());
        let Some(message) = payload.and_then(TrackerMessage::parse) else { return };
        self.awaits_time &= message.as_time().is_none();
        let wait = match message {
            TrackerMessage::PunchRequest { .. } => Self::OFFER_PATIENCE,
            _ => message.next_request_after().unwrap_or_default(),
        };
        if let TrackerMessage::BriefOffer(time) = message {
            self.offer_ends = Some(now + time + LAST_SLACK);
        } else if let TrackerMessage::AwaitRoom(time) = message {
            // It ends an answer, which is not to wait for more.
            (self.next_request, self.is_listening) = (now + time, false);
        } else if message.is_last_reply() {
            (self.offer_ends, self.is_last) = (Some(now + wait + LAST_SLACK), true);
        } else if wait + Self::LINGER < SOCKET_IDLE_TIMEOUT {
            self.next_request = self.next_request.max(now + wait);
        }
    }

    /// When the POST is to be answered, unless a call changes that.
    pub fn due(&self) -> Instant {
        match self.offer_ends {
            _ if self.unhandled > 0 => self.posted + LONGEST_QUEUE,
            Some(ends) => ends,
            None if self.waiting.is_empty() => self.hold_ends,
            None if self.awaits_time => self.posted + PATIENCE,
            None if self.is_listening => self.hold_ends.min(self.first_came + self.gather),
            None => self.posted,
        }
    }

    /// Answers it.
    pub fn take(&mut self, now: Instant) -> Reply {
        let expected = self.next_request.max(now) - now;
        (self.offer_ends, self.count) = (None, 0);
        let is_over = std::mem::take(&mut self.is_last) && expected == TimeDelta::ZERO;
        let keep = (!is_over).then(|| expected + Self::LINGER);
        Reply { body: std::mem::take(&mut self.waiting), keep }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::connection::unconnected_datagram;
    use crate::wire::{Ciphertext, SealedReply, TimeNonce};

    fn at(ms: i64) -> Instant {
        Instant::ZERO + TimeDelta::millis(ms)
    }

    fn datagram(message: TrackerMessage) -> Vec<u8> {
        unconnected_datagram(&message.write())
    }

    fn answer(next_ms: i64, is_last: bool) -> Vec<u8> {
        let (next_request_after, message) = (TimeDelta::millis(next_ms), Ciphertext(vec![0; 20]));
        let reply = SealedReply { next_request_after, is_last, nonce: [0; 12], message };
        datagram(TrackerMessage::SealedReply(reply.into()))
    }

    /// After a POST of this `request` at 0, which the tracker has `answered` at 10 ms.
    fn mailbox(request: Vec<u8>, answered: &[Vec<u8>]) -> Mailbox {
        let mut mailbox = Mailbox::default();
        mailbox.on_post(at(0), TimeDelta::ZERO, &[request]);
        answered.iter().for_each(|it| mailbox.push(at(10), it));
        assert_eq!(mailbox.due(), at(0) + LONGEST_QUEUE, "more may follow in this turn");
        mailbox.on_handled();
        mailbox
    }

    #[test]
    fn a_reply_waits_for_an_answer_or_for_the_time_but_not_for_long() {
        let time = datagram(TrackerMessage::time_request(TimeNonce([1; 16]), 0));
        assert_eq!(mailbox(vec![4, 2], &[answer(0, false)]).due(), at(0));
        assert_eq!(mailbox(vec![4, 2], &[]).due(), at(0) + PATIENCE);
        assert_eq!(mailbox(time, &[answer(0, false)]).due(), at(0) + PATIENCE);
    }

    #[test]
    fn a_tab_that_listens_to_a_busy_server_hears_of_several_children_at_once() {
        let mut mailbox = Mailbox { gather: TimeDelta::millis(200), ..Mailbox::default() };
        mailbox.on_post(at(0), TimeDelta::secs(2), &[]);
        assert_eq!(mailbox.due(), at(2_000));
        [300, 400].into_iter().for_each(|ms| mailbox.push(at(ms), &[15]));
        assert_eq!((mailbox.due(), mailbox.take(at(500)).body), (at(500), [0, 1, 15].repeat(2)));
    }

    #[test]
    fn a_queued_tab_hears_of_its_turn_at_once_and_its_connection_is_not_kept_for_the_rest_of_its_wait()
     {
        let wait = |ms| datagram(TrackerMessage::AwaitRoom(TimeDelta::millis(ms)));
        let mut mailbox = mailbox(vec![4, 2], &[answer(7_000, false), wait(7_000)]);
        mailbox.take(at(10));
        mailbox.gather = TimeDelta::millis(200);
        mailbox.on_post(at(100), TimeDelta::secs(7), &[]);
        [answer(0, false), wait(0)].iter().for_each(|it| mailbox.push(at(900), it));
        assert!(mailbox.due() <= at(900));
        assert_eq!(mailbox.take(at(900)).keep, Some(Mailbox::LINGER));
    }

    #[test]
    fn the_last_reply_is_held_while_the_tab_is_named_and_ends_the_connection_unless_more_is_due() {
        let offer = datagram(TrackerMessage::PunchRequest { token: 0, viewers: vec![] });
        let kept = [vec![], vec![offer], vec![answer(5_000, false)], vec![answer(40_000, false)]];
        let kept = kept.map(|others| {
            let mut mailbox = mailbox(vec![4, 3], &[&[answer(150, true)], &others[..]].concat());
            assert_eq!(mailbox.due(), at(160) + LAST_SLACK);
            mailbox.take(at(210)).keep.map(|it| (it - Mailbox::LINGER).as_millis())
        });
        assert_eq!(kept, [None, Some(1_300), Some(4_800), None]);
    }
}
