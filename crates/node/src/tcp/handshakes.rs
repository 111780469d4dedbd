//! A flood of handshakes that are finished. See journal 284.
//!
//! Each is charged to its prefix, but only after the kernel has answered, and enough prefixes can
//! each stay too light to be blocked. So when handshakes run strangers into debt, they are counted
//! as a flood's replies, and the [search for its sources](super::flood) holds them back.

use swarmcast_proto::{Instant, Rate, TimeDelta};

use super::units::HEADER_BYTES;

/// Of the strangers' budget. A caller that is served costs at least five times its handshake, so
/// the budget could not serve more than this anyway.
const SHARE: f64 = 0.3;
/// That share may be saved up for this many seconds.
const BURST_S: f64 = 1.0;
/// They go on counting for this long after they last ran strangers into debt.
const CAUTION_TIME: TimeDelta = TimeDelta::secs(10);

pub(super) struct HandshakeMeter {
    /// How many seconds of their share handshakes have had in advance.
    ahead_s: f64,
    read_at: Instant,
    cautious_until: Instant,
}

impl Default for HandshakeMeter {
    fn default() -> Self {
        Self { ahead_s: 0.0, read_at: Instant::LONG_AGO, cautious_until: Instant::LONG_AGO }
    }
}

impl HandshakeMeter {
    /// Takes in the connections accepted since the last call. Returns how many count as a flood's replies.
    pub fn on_accepted(
        &mut self,
        now: Instant,
        count: usize,
        budget: Rate,
        is_in_debt: bool,
    ) -> usize {
        let elapsed = (now - std::mem::replace(&mut self.read_at, now)).as_secs_f64();
        let cost_s =
            (count * HEADER_BYTES) as f64 / (SHARE * budget.as_bytes_per_sec().max(1) as f64);
        self.ahead_s = ((self.ahead_s - elapsed).max(0.0) + cost_s).min(2.0 * BURST_S);
        if self.ahead_s > BURST_S && is_in_debt {
            self.cautious_until = now + CAUTION_TIME;
        }
        if now < self.cautious_until { count } else { 0 }
    }

    /// Whether they count as a flood, and have had more than their share.
    pub fn is_overdrawn(&self) -> bool {
        self.read_at < self.cautious_until && self.ahead_s > BURST_S
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many count as a flood's, of so many in each tick for 10 s.
    fn counted(per_tick: usize, is_in_debt: bool) -> usize {
        let mut meter = HandshakeMeter::default();
        let at = |tick: i64| Instant::ZERO + TimeDelta::millis(10 * tick);
        (0..1_000)
            .map(|it| meter.on_accepted(at(it), per_tick, Rate::kbps(2_640), is_in_debt))
            .sum()
    }

    #[test]
    fn handshakes_are_a_flood_only_if_they_are_many_and_strangers_are_in_debt() {
        assert_eq!([counted(13, true), counted(100, false)], [0, 0]);
        assert!(counted(100, true) > 98_000);
    }
}
