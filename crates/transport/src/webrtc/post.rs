//! A tab's POST to a tracker, and when that is answered. See journal 5100.
//!
//! A request and its reply each carry a few datagrams. A tracker cannot call a tab, so one that
//! expects to be called leaves a request waiting.

use super::address::TabSecret;
use super::{SOCKET_IDLE_TIMEOUT, is_signal};
use crate::connection::unconnected_payload;
use crate::wire::TrackerMessage;
use crate::{Instant, TimeDelta};

/// Some answers need another server's word: the time's signature, or a ticket's keeper. They are
/// waited for this long.
const PATIENCE: TimeDelta = TimeDelta::millis(500);
/// A request that the tracker has not come to in this time is answered with whatever there is.
const LONGEST_QUEUE: TimeDelta = TimeDelta::secs(3);
/// A tab that is named at the very end of its last offer is told of that this much later at most.
const LAST_SLACK: TimeDelta = TimeDelta::millis(10);
/// More that wait for one tab are dropped, as a full socket would.
const MAX_WAITING: usize = 64;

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
    /// The longest hold. Proxies give up on a reply after 30 s or so.
    pub const MAX_HOLD: TimeDelta = TimeDelta::secs(15);

    /// `None` if it is cut short, or has too many parts.
    pub fn parse(body: &'a [u8]) -> Option<Self> {
        let (&secret, rest) = body.split_first_chunk()?;
        let (&hold, rest) = rest.split_first_chunk()?;
        let hold = TimeDelta::millis(u16::from_be_bytes(hold).into()).min(Self::MAX_HOLD);
        let parts = parts(rest).filter(|it| it.len() <= Self::MAX_PARTS)?;
        Some(Self { secret, hold, parts })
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

/// What a [`Mailbox`] gives for a POST.
#[derive(Debug, PartialEq, Eq)]
pub struct Reply {
    /// In the order in which they came.
    pub datagrams: Vec<Vec<u8>>,
    /// How long to keep the connection for the next request. `None` if the tab has had its last reply.
    pub keep: Option<TimeDelta>,
}

/// What waits at a tracker for one tab, and when its POST is to be answered.
pub struct Mailbox {
    waiting: Vec<Vec<u8>>,
    /// The POST's datagrams that the tracker has yet to handle, and when it came.
    unhandled: usize,
    posted: Instant,
    awaits_time: bool,
    /// When it is answered even with nothing.
    hold_ends: Instant,
    /// Until when the tab is still named, once it has been told to stop announcing.
    last_offer_ends: Option<Instant>,
    next_request: Instant,
}

impl Default for Mailbox {
    fn default() -> Self {
        Self {
            waiting: Vec::new(),
            unhandled: 0,
            posted: Instant::LONG_AGO,
            awaits_time: false,
            hold_ends: Instant::LONG_AGO,
            last_offer_ends: None,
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
        let has_request = datagrams.iter().any(|it| !is_signal(it));
        self.awaits_time = payloads.any(TrackerMessage::is_time_request);
        self.hold_ends = now + if has_request { hold.max(PATIENCE) } else { hold };
        (self.unhandled, self.posted) = (datagrams.len(), now);
    }

    /// The tracker has handled one of those, and all that it sent then has been [pushed](Self::push).
    pub fn on_handled(&mut self) {
        self.unhandled = self.unhandled.saturating_sub(1);
    }

    /// A `datagram` has come for the tab.
    pub fn push(&mut self, now: Instant, datagram: &[u8]) {
        if self.waiting.len() == MAX_WAITING {
            return;
        }
        self.waiting.push(datagram.to_vec());
        let payload = unconnected_payload(datagram);
        let payload = payload.filter(|it| !TrackerMessage::is_introduction(it));
        let Some(message) = payload.and_then(TrackerMessage::parse) else { return };
        self.awaits_time &= message.as_time().is_none();
        let wait = match message {
            TrackerMessage::PunchRequest { .. } => Self::OFFER_PATIENCE,
            _ => message.next_request_after().unwrap_or_default(),
        };
        if message.is_last_reply() {
            self.last_offer_ends = Some(now + wait + LAST_SLACK);
        } else if wait + Self::LINGER < SOCKET_IDLE_TIMEOUT {
            self.next_request = self.next_request.max(now + wait);
        }
    }

    /// When the POST is to be answered, unless a call changes that.
    pub fn due(&self) -> Instant {
        match self.last_offer_ends {
            _ if self.unhandled > 0 => self.posted + LONGEST_QUEUE,
            Some(ends) => ends,
            None if self.waiting.is_empty() => self.hold_ends,
            None if self.awaits_time => self.posted + PATIENCE,
            None => self.posted,
        }
    }

    /// Answers it.
    pub fn take(&mut self, now: Instant) -> Reply {
        let expected = self.next_request.max(now) - now;
        let is_over = self.last_offer_ends.take().is_some() && expected == TimeDelta::ZERO;
        let keep = (!is_over).then(|| expected + Self::LINGER);
        Reply { datagrams: std::mem::take(&mut self.waiting), keep }
    }
}
