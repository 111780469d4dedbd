//! The processor time that strangers' handshakes may take. See journal 238.
//!
//! They run on the thread that carries the stream. A budget in bytes does not protect that, since it
//! grows with the cap, and an app has none. Time is shared out among prefixes as bytes are.

use swarmcast_proto::{Instant, IpPrefix, Rate, TimeDelta};

use super::budget::{Account, Budget, Class};

/// An eighth of one core, with microseconds counted as bytes.
const MICROS_PER_SEC: Rate = Rate::bytes_per_sec(125_000);
/// Enough for some dozens of browsers that call at once. The stream waits for 25 ms at most.
const BURST_S: f64 = 0.2;
/// No step of a handshake takes longer, unless the thread has lost its processor meanwhile.
const LONGEST_STEP: TimeDelta = TimeDelta::millis(2);

pub(crate) struct ProcessorBudget(Budget);

impl ProcessorBudget {
    pub fn new(now: Instant) -> Self {
        Self(Budget::full(MICROS_PER_SEC, BURST_S, now))
    }

    /// Whether to take a step for a caller in `prefix`.
    pub fn allows(&mut self, now: Instant, prefix: Option<IpPrefix>) -> bool {
        let load = self.0.load(now, Account::of_prefix(Class::Channel, prefix));
        self.0.allows(now, load, 0)
    }

    /// Counts the time that such a step `took`.
    pub fn spend(&mut self, now: Instant, prefix: Option<IpPrefix>, took: TimeDelta) {
        let micros = took.clamp(TimeDelta::ZERO, LONGEST_STEP).as_micros() as usize;
        self.0.spend(now, Account::of_prefix(Class::Channel, prefix), micros);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gets_an_eighth_of_the_time_at_most_and_leaves_room_for_others() {
        let [flood, other] = [1, 2].map(|it| IpPrefix::of(([64, 0, it, 1], 1).into()));
        let (mut budget, step) = (ProcessorBudget::new(Instant::ZERO), TimeDelta::millis(1));
        let mut take = |ms, prefix| {
            let now = Instant::ZERO + TimeDelta::millis(ms);
            let is_allowed = budget.allows(now, prefix);
            if is_allowed {
                budget.spend(now, prefix, step);
            }
            usize::from(is_allowed)
        };
        let (mut flooded, mut served) = (0, 0);
        for ms in 1..=10_000 {
            flooded += take(ms, flood);
            served += if ms % 500 == 0 { take(ms, other) } else { 0 };
        }
        assert!((750..=1_275).contains(&flooded) && served == 20, "{flooded}, {served}");
    }
}
