//! How long a tracker can afford to hold each new browser's socket. See journal 1154.
//!
//! A browser can be named as a parent only while it has one. In a rush it is named to as many
//! newcomers however briefly it is on offer, and the briefer that is, the fewer writes carry their offers.

use crate::TimeDelta;
use crate::params::DiscoveryParams;
use crate::tuning::TICK;

/// Each tick has this weight in the rate.
const SMOOTHING: f64 = 0.2;

#[derive(Default)]
pub(super) struct Rush {
    /// Browsers admitted since the last tick.
    admitted: u32,
    per_sec: f64,
}

impl Rush {
    pub fn on_admitted(&mut self) {
        self.admitted += 1;
    }

    pub fn tick(&mut self) {
        let latest = f64::from(std::mem::take(&mut self.admitted)) / TICK.as_secs_f64();
        self.per_sec += SMOOTHING * (latest - self.per_sec);
    }

    pub fn is_on(&self, params: &DiscoveryParams) -> bool {
        self.per_sec > params.rush_per_sec
    }

    /// In a rush a browser's first announcement is its last, and it is named for this long.
    pub fn offer_time(&self, params: &DiscoveryParams) -> Option<TimeDelta> {
        let time = || TimeDelta::from_secs_f64(params.offering_tabs / self.per_sec);
        self.is_on(params).then(|| time().max(params.least_offer_time))
    }
}
