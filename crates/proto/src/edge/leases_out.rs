//! What an origin keeps on disk of the leases that are running, should it restart.
//!
//! Holders go on drawing after a restart only if the new run finds the last one's clock on disk. This is saved
//! with that clock, so an old or empty disk can leave no lease uncounted.

use serde::{Deserialize, Serialize};

use crate::{Instant, Rate, TimeDelta};

/// The figures run this far ahead of the truth, so that they are on disk in time and are seldom written.
const SPARE_SHARE: f64 = 1.0 / 16.0;
const SPARE_TIME: TimeDelta = TimeDelta::secs(5);

/// A bound on what leases take of the edge's budget.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LeasesOut {
    rate: Rate,
    /// By the machine's clock, in microseconds.
    until_us: i64,
}

impl LeasesOut {
    /// The most that they can take `now`.
    pub fn at(self, now: Instant) -> Rate {
        if now.as_micros() < self.until_us { self.rate } else { Rate::ZERO }
    }

    /// Rises, if need be, to cover leases that take this `rate` of the `budget` and may run `until` then.
    pub fn cover(&mut self, rate: Rate, until: Instant, budget: Rate) {
        if self.at(until) < rate {
            let (rate, until) = (rate + budget.scaled(SPARE_SHARE), until + SPARE_TIME);
            *self = Self { rate, until_us: until.as_micros() };
        }
    }
}
