//! What an origin keeps on disk of the leases that are running, should it restart. See journal 4800.
//!
//! Holders go on drawing after a restart only if the new run finds the last one's clock on disk. This is saved
//! with that clock, so an old or empty disk can leave no lease uncounted.

use serde::{Deserialize, Serialize};

use crate::{Instant, Rate, TimeDelta};

/// The figures run this far ahead of the truth, so that they are on disk in time and are seldom written.
const SPARE_SHARE: f64 = 1.0 / 32.0;
const SPARE_TIME: TimeDelta = TimeDelta::secs(5);

/// A bound on what leases take of the edge's budget.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LeasesOut {
    pub(super) rate: Rate,
    /// By the machine's clock, in microseconds.
    until_us: i64,
}

impl LeasesOut {
    pub(super) fn until(self) -> Instant {
        Instant::from_micros(self.until_us)
    }

    /// Rises, if need be, to cover leases that take this `rate` of the `budget` and may be drawn on `until` then.
    pub(super) fn cover(&mut self, rate: Rate, until: Instant, budget: Rate) {
        if rate > self.rate || (rate > Rate::ZERO && until > self.until()) {
            self.rate = rate + budget.scaled(SPARE_SHARE);
            self.until_us = self.until_us.max((until + SPARE_TIME).as_micros());
        }
    }
}
