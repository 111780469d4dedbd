//! Choosing, for each datagram on a link that has both, between RTP and the data channel.
//!
//! RTP audio was not made for this, so a link is trusted only while it is seen to work. Every datagram
//! has one byte in front that acknowledges what has come by RTP, so the test needs no packets of its
//! own. `docs/spec/browsers.md` specifies it, and journal 186 has the reasons.

use crate::{Instant, TimeDelta};

/// Datagrams longer than this are judged apart, since Chromium once limited audio frames to this size.
const SHORT_LEN: usize = 1_000;
/// So many datagrams in a row are seldom all lost by chance...
const SUSPECT_COUNT: u8 = 3;
/// ...and a peer that is heard from a round trip and this much after them should have had them.
const ACK_MARGIN: TimeDelta = TimeDelta::millis(100);
/// The round trip is taken to be at most this, since the one measurement of it may include a loss.
const LONGEST_RTT: TimeDelta = TimeDelta::millis(300);
/// With no acknowledgement for this long, short datagrams go both ways. Otherwise a link whose RTP
/// has failed in both directions would never carry the news.
const DOUBT_TIME: TimeDelta = TimeDelta::millis(700);
/// After a failure, a copy of one datagram tries RTP this often.
const RETRY_PERIOD: TimeDelta = TimeDelta::secs(2);

/// This bit is set in a header, and in no datagram's first byte.
const IS_HEADER: u8 = 0x80;
/// The sender has fallen back to the channel.
const FALLEN_BACK: u8 = 0x40;
const COUNTER_BITS: usize = 3;
const COUNTER_MASK: u8 = (1 << COUNTER_BITS) - 1;

/// How one datagram is to be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// In an RTP packet.
    Rtp,
    /// On the data channel.
    Channel,
    /// A copy goes each way.
    Both,
}

/// What is known of the short datagrams, or of the long ones.
#[derive(Clone, Copy, Default)]
struct SizeClass {
    /// It steps once for each of our headers that follows an arrival by RTP.
    our_counter: u8,
    has_arrival: bool,
    their_counter: u8,
    /// How many we have sent by RTP since theirs last stepped.
    unacknowledged: u8,
    /// When those came to [`SUSPECT_COUNT`].
    suspect_since: Option<Instant>,
    has_failed: bool,
}

impl SizeClass {
    fn clear_suspicion(&mut self) {
        (self.unacknowledged, self.suspect_since, self.has_failed) = (0, None, false);
    }
}

/// One link's test of RTP.
#[derive(Default)]
pub struct Fallback {
    /// The short, then the long.
    classes: [SizeClass; 2],
    retried: Option<Instant>,
    first_sent: Option<Instant>,
    /// From then until the first acknowledgement. The handshake is answered at once.
    rtt: Option<TimeDelta>,
    acknowledged: Option<Instant>,
    has_peer_fallen_back: bool,
}

fn class_of(len: usize) -> usize {
    (len > SHORT_LEN).into()
}

impl Fallback {
    /// Whether RTP carries the link in both directions.
    pub fn is_by_rtp(&self) -> bool {
        !self.has_peer_fallen_back && !self.has_failed()
    }

    /// Whether what has arrived is a header and a datagram. The silence in an unfilled frame is not.
    pub fn has_header(arrived: &[u8]) -> bool {
        matches!(arrived, [first, second, ..] if first & IS_HEADER != 0 && second & IS_HEADER == 0)
    }

    fn has_failed(&self) -> bool {
        self.classes.iter().any(|class| class.has_failed)
    }

    /// The header and the route for a datagram of `len` bytes. RTP is used only if it `is_allowed`.
    pub fn on_send(&mut self, now: Instant, len: usize, is_allowed: bool) -> (u8, Route) {
        let mut header = IS_HEADER | if self.has_failed() || !is_allowed { FALLEN_BACK } else { 0 };
        for (index, class) in self.classes.iter_mut().enumerate() {
            let step = u8::from(std::mem::take(&mut class.has_arrival));
            class.our_counter = (class.our_counter + step) & COUNTER_MASK;
            header |= class.our_counter << (COUNTER_BITS * index);
        }
        (header, if is_allowed { self.route(now, len) } else { Route::Channel })
    }

    fn route(&mut self, now: Instant, len: usize) -> Route {
        if self.has_failed() {
            // A short datagram cannot show that long ones get through.
            let is_telling = self.classes[..=class_of(len)].iter().any(|class| class.has_failed);
            if !is_telling || self.retried.is_some_and(|at| now - at < RETRY_PERIOD) {
                return Route::Channel;
            }
            self.retried = Some(now);
            return Route::Both;
        }
        self.first_sent.get_or_insert(now);
        let is_doubted = self.acknowledged.is_none_or(|at| now - at > DOUBT_TIME);
        let class = &mut self.classes[class_of(len)];
        class.unacknowledged = class.unacknowledged.saturating_add(1);
        if class.unacknowledged == SUSPECT_COUNT {
            class.suspect_since = Some(now);
        }
        if is_doubted && len <= SHORT_LEN { Route::Both } else { Route::Rtp }
    }

    /// Takes in what has arrived, and returns the datagram in it.
    pub fn on_receive<'a>(
        &mut self,
        now: Instant,
        framed: &'a mut [u8],
        is_by_rtp: bool,
    ) -> Option<&'a mut [u8]> {
        if !Self::has_header(framed) {
            return Some(framed).filter(|_| !is_by_rtp);
        }
        let (&mut header, datagram) = framed.split_first_mut()?;
        self.classes[class_of(datagram.len())].has_arrival |= is_by_rtp;
        self.has_peer_fallen_back = header & FALLEN_BACK != 0;
        let ack_delay = self.rtt.unwrap_or(LONGEST_RTT).min(LONGEST_RTT) + ACK_MARGIN;
        for index in 0..self.classes.len() {
            let class = &mut self.classes[index];
            let counter = (header >> (COUNTER_BITS * index)) & COUNTER_MASK;
            if std::mem::replace(&mut class.their_counter, counter) != counter {
                self.classes[..=index].iter_mut().for_each(SizeClass::clear_suspicion);
                self.acknowledged = Some(now);
                self.rtt = self.rtt.or(self.first_sent.map(|at| now - at));
            } else {
                class.has_failed |= class.suspect_since.is_some_and(|at| now - at > ack_delay);
            }
        }
        Some(datagram)
    }
}

#[cfg(test)]
mod tests;
