//! A rendition's rate over the long run, which a busy scene hardly moves.

use crate::Rate;

/// The mean is taken over this many generations: about a minute.
const GENERATIONS: u32 = 400;
/// For this many, the stated rate is still settling after the first keyframe.
const FIRST_KEYFRAME: u32 = 24;

#[derive(Clone, Copy, Default)]
pub(crate) struct MeanRate {
    bytes_per_sec: f64,
    variance: f64,
    count: u32,
}

impl MeanRate {
    /// Takes in the rate that a manifest states.
    pub fn add(&mut self, rate: Rate) {
        self.count = GENERATIONS.min(self.count + 1);
        let weight = f64::from(self.count).recip();
        let error = rate.as_bytes_per_sec() as f64 - self.bytes_per_sec;
        self.bytes_per_sec += weight * error;
        if self.count > FIRST_KEYFRAME {
            self.variance = (1.0 - weight) * (self.variance + weight * error * error);
        }
    }

    /// The standard deviation.
    pub fn deviation(self) -> Rate {
        Rate::bytes_per_sec(self.variance.sqrt() as u64)
    }

    /// From 0 when nothing is known, to 1 once the mean is of its full span.
    pub fn maturity(self) -> f64 {
        f64::from(self.count) / f64::from(GENERATIONS)
    }

    pub fn get(self) -> Rate {
        Rate::bytes_per_sec(self.bytes_per_sec as u64)
    }
}
