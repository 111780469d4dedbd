//! Stray segments on connections whose handshake was never finished. See journal 173.
//!
//! Linux acknowledges every such segment that has data or a FIN, and counts it only among the
//! listener's dropped segments. So each drop is paid for as a reply. When there are many, the
//! listener takes handshakes alone for a while: its filter strips data, and drops FINs. An honest
//! caller's first request may then have to be sent twice, which is why that is not the usual state.

use swarmcast_proto::{Instant, TimeDelta};

/// A flood that pauses for less than this is not answered again when it resumes.
const CAUTION_TIME: TimeDelta = TimeDelta::secs(10);
/// What Linux allows a half-open connection for segments with no data (`tcp_invalid_ratelimit`).
const REPLIES_PER_SEC: f64 = 2.0;

pub(super) struct HalfOpenMeter {
    /// The most half-open connections that the listener holds. As many drops in a second are a flood.
    backlog: usize,
    read_at: Instant,
    second_began: Instant,
    drops_this_second: usize,
    cautious_until: Instant,
}

impl HalfOpenMeter {
    pub fn new(backlog: usize) -> Self {
        let never = Instant::LONG_AGO;
        Self {
            backlog,
            read_at: never,
            second_began: never,
            drops_this_second: 0,
            cautious_until: never,
        }
    }

    /// Whether the listener's filter is to let through nothing but handshakes.
    pub fn takes_only_handshakes(&self) -> bool {
        self.read_at < self.cautious_until
    }

    /// Takes in the segments dropped since the last call. Returns the most that were answered.
    pub fn on_drops(&mut self, now: Instant, drops: usize) -> usize {
        let replies = if self.takes_only_handshakes() {
            let allowed = REPLIES_PER_SEC * (now - self.read_at).as_secs_f64();
            drops.min((self.backlog as f64 * allowed).ceil() as usize)
        } else {
            drops
        };
        if now >= self.second_began + TimeDelta::secs(1) {
            (self.second_began, self.drops_this_second) = (now, 0);
        }
        self.drops_this_second += drops;
        if self.drops_this_second > self.backlog {
            self.cautious_until = now + CAUTION_TIME;
        }
        self.read_at = now;
        replies
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trickle_is_paid_for_and_a_flood_is_answered_once() {
        let (mut meter, tick) = (HalfOpenMeter::new(200), TimeDelta::millis(10));
        let mut now = Instant::ZERO;
        let mut run = |ticks: usize, drops: usize| {
            let mut next = || {
                now += tick;
                meter.on_drops(now, drops)
            };
            let replies: usize = (0..ticks).map(|_| next()).sum();
            (replies, meter.takes_only_handshakes())
        };
        assert_eq!(run(500, 1), (500, false));
        assert_eq!(run(101, 300), (300 + 100 * 4, true));
        assert_eq!(run(900, 0), (0, true));
        assert_eq!(run(200, 0), (0, false));
    }
}
