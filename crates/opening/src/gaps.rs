//! Counting what a viewer has missed where the numbers of generations cannot show it.

use swarmcast_proto::{Instant, TimeDelta};

/// About how long a generation is.
const GENERATION_MS: i64 = 150;
/// A longer step at a change of epoch has left video out, though a viewer that has started afresh reports none.
const LONGEST_STEP: TimeDelta = TimeDelta::secs(1);

#[derive(Default)]
pub struct Gaps {
    /// When the origin had the last generation played.
    last: Option<Instant>,
    has_skipped: bool,
}

impl Gaps {
    /// Something after the last generation played will never be.
    pub fn on_skip(&mut self) {
        self.has_skipped = true;
    }

    /// About how many were missed before a generation that the origin had at `ingested`.
    pub fn on_play(&mut self, ingested: Instant) -> u32 {
        let step = ingested - self.last.replace(ingested).unwrap_or(ingested);
        match std::mem::take(&mut self.has_skipped) || step > LONGEST_STEP {
            true => (step.as_millis() / GENERATION_MS - 1).clamp(1, u32::MAX.into()) as u32,
            false => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_skip_counts_for_at_least_one_and_a_long_gap_by_its_length() {
        let (mut gaps, at) = (Gaps::default(), |ms| Instant::ZERO + TimeDelta::millis(ms));
        assert_eq!([5_000, 5_150, 17_300].map(|ms| gaps.on_play(at(ms))), [0, 0, 80]);
        gaps.on_skip();
        assert_eq!([17_450, 17_600].map(|ms| gaps.on_play(at(ms))), [1, 0]);
    }
}
