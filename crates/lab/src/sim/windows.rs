//! Simulated time, cut into windows shorter than any packet's journey.
//!
//! Nothing sent in a window can arrive in it, so within one every host can run by itself.

use std::ops::Range;

use swarmcast_proto::{Instant, TimeDelta};

const SECOND_US: u64 = 1_000_000;

/// The windows of a run, numbered from 0. Each second starts a new one.
#[derive(Clone, Copy, Debug)]
pub struct Windows {
    per_second: u64,
    end: Instant,
}

impl Windows {
    /// Windows of at most `longest`, up to `end`.
    pub fn new(longest: TimeDelta, end: Instant) -> Self {
        Self { per_second: SECOND_US.div_ceil(longest.as_micros() as u64), end }
    }

    /// The window in which `at` lies.
    #[inline]
    pub fn of(self, at: Instant) -> u64 {
        at.as_micros() as u64 * self.per_second / SECOND_US
    }

    /// The time that `window` covers. It is empty once the run is over.
    pub fn time(self, window: u64) -> Range<Instant> {
        let start = |window: u64| {
            let micros = (window * SECOND_US).div_ceil(self.per_second);
            Instant::from_micros(micros as i64).min(self.end)
        };
        start(window)..start(window + 1)
    }

    /// Whether `window` reaches a multiple of `step`, or the end of the run.
    pub fn ends_step(self, window: u64, step: TimeDelta) -> bool {
        let Range { start, end } = self.time(window);
        let steps = |at: Instant| at.as_micros() / step.as_micros();
        steps(start) != steps(end) || end == self.end
    }

    /// Whether `window` is the first of its second.
    pub fn starts_second(self, window: u64) -> bool {
        window.is_multiple_of(self.per_second)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_tile_time_and_none_is_too_long() {
        let windows = Windows::new(TimeDelta::millis(17), Instant::NEVER);
        for window in 0..500 {
            let Range { start, end } = windows.time(window);
            assert!(end - start <= TimeDelta::millis(17));
            assert_eq!(
                (windows.of(start), windows.of(end - TimeDelta::micros(1))),
                (window, window)
            );
            assert_eq!(windows.starts_second(window), start.as_micros() % 1_000_000 == 0);
        }
    }
}
