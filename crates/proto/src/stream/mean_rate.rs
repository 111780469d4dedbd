//! A rendition's rate over the long run, which a busy scene hardly moves.

use crate::Rate;

/// The mean is taken over this many generations: about a minute.
const GENERATIONS: u32 = 400;

#[derive(Clone, Copy, Default)]
pub(crate) struct MeanRate {
    bytes_per_sec: f64,
    count: u32,
}

impl MeanRate {
    /// Takes in the rate that a manifest states.
    pub fn add(&mut self, rate: Rate) {
        self.count = GENERATIONS.min(self.count + 1);
        self.bytes_per_sec +=
            (rate.as_bytes_per_sec() as f64 - self.bytes_per_sec) / f64::from(self.count);
    }

    /// From 0 when nothing is known, to 1 once the mean is of its full span.
    pub fn maturity(self) -> f64 {
        f64::from(self.count) / f64::from(GENERATIONS)
    }

    pub fn get(self) -> Rate {
        Rate::bytes_per_sec(self.bytes_per_sec as u64)
    }
}
