//! How long a tracker can afford to hold each new browser's socket. See journal 1154.
//!
//! A browser can be named as a parent only while it has one. In a rush it is named to as many
//! newcomers however briefly it is on offer, and the briefer that is, the fewer writes carry their offers.

use crate::TimeDelta;
use crate::params::DiscoveryParams;
use crate::tuning::TICK;

/// Each tick has this weight in the rate.
const SMOOTHING: f64 = 0.2;
/// A rush lasts until the rate is this share of what began it. Otherwise joins would grow dearer just as
/// an overloaded tracker lets fewer in. See journal 1520.
const ENDING_SHARE: f64 = 0.1;

#[derive(Default)]
pub(super) struct Rush {
    /// Browsers admitted since the last tick.
    admitted: u32,
    per_sec: f64,
    is_on: bool,
}

impl Rush {
    pub fn on_admitted(&mut self) {
        self.admitted += 1;
    }

    pub fn tick(&mut self, params: &DiscoveryParams) {
        let latest = f64::from(std::mem::take(&mut self.admitted)) / TICK.as_secs_f64();
        self.per_sec += SMOOTHING * (latest - self.per_sec);
        let share = if self.is_on { ENDING_SHARE } else { 1.0 };
        self.is_on = self.per_sec > share * params.rush_per_sec;
    }

    pub fn is_on(&self) -> bool {
        self.is_on
    }

    /// In a rush a browser's first announcement is its last, and it is named for this long.
    pub fn offer_time(&self, params: &DiscoveryParams) -> Option<TimeDelta> {
        let time = || TimeDelta::from_secs_f64(params.offering_tabs / self.per_sec);
        self.is_on.then(|| time().max(params.least_offer_time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rush_goes_on_at_a_rate_that_would_not_begin_one() {
        let mut rush = Rush::default();
        let states = [100, 400, 100, 10].map(|per_sec| {
            for _ in 0..50 {
                (0..per_sec * TICK.as_millis() / 1_000).for_each(|_| rush.on_admitted());
                rush.tick(&DiscoveryParams::DEFAULT);
            }
            rush.is_on()
        });
        assert_eq!(states, [false, true, true, false]);
    }
}
