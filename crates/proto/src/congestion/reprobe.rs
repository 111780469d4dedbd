//! Deciding when to measure the uplink afresh.
//!
//! An estimate rises only in a long burst, and then by a little. One that is far too low would take
//! minutes to mend, or for ever in a stream without large keyframes. See `journal/11-uplink.md`.

use crate::{Instant, Rate, TimeDelta};

/// How long a doubtful estimate may go without a queue to confirm it. It doubles after each probe.
const PATIENCE: TimeDelta = TimeDelta::secs(10);
const MOST_PATIENCE: TimeDelta = TimeDelta::secs(160);

pub(crate) struct ReprobeTimer {
    estimate: Rate,
    /// When the estimate last fell, was probed, or was not in doubt.
    settled: Instant,
    patience: TimeDelta,
}

impl ReprobeTimer {
    pub fn new(now: Instant) -> Self {
        Self { estimate: Rate::ZERO, settled: now, patience: PATIENCE }
    }

    /// Whether to probe now, given the `estimate` and whether it is `doubtful`.
    pub fn is_due(&mut self, now: Instant, estimate: Rate, doubtful: bool) -> bool {
        let before = std::mem::replace(&mut self.estimate, estimate);
        if estimate < before.scaled(0.7) {
            self.patience = PATIENCE;
        }
        if estimate < before || !doubtful {
            self.settled = now;
        }
        let due = now - self.settled >= self.patience;
        if due {
            (self.settled, self.patience) = (now, (self.patience * 2).min(MOST_PATIENCE));
        }
        due
    }
}
