//! A count that changes over time, or over frames or generations.

use std::ops::Range;

use swarmcast_proto::{Instant, TimeDelta};

/// How often the audience is counted.
pub const TICK: TimeDelta = TimeDelta::millis(100);

/// The second of the run in which `at` lies.
pub fn second_of(at: Instant) -> u32 {
    (at.as_micros().max(0) / 1_000_000) as u32
}

/// Keeps only the changes, so that adding to a range costs the same however long it is.
#[derive(Clone, Debug, Default)]
pub struct Steps(Vec<i64>);

impl Steps {
    /// Adds `amount` at every place in `range`.
    pub fn add(&mut self, range: Range<u32>, amount: u64) {
        if !range.is_empty() {
            self.0.resize(self.0.len().max(range.end as usize + 1), 0);
            self.0[range.start as usize] += amount as i64;
            self.0[range.end as usize] -= amount as i64;
        }
    }

    /// Adds one at every [`TICK`] in `period`.
    pub fn add_ticks(&mut self, period: Range<Instant>) {
        let tick = |at: Instant| (at.as_micros().max(0) as u64).div_ceil(TICK.as_micros() as u64);
        self.add(tick(period.start) as u32..tick(period.end) as u32, 1);
    }

    /// Shares `total` evenly among the seconds of `period`, for want of knowing when it came.
    pub fn spread_over_seconds(&mut self, period: Range<Instant>, total: u64) {
        let first = second_of(period.start);
        let seconds = first..second_of(period.end).max(first + 1);
        self.add(seconds.clone(), total / seconds.len() as u64);
    }

    /// Whether nothing has been added, not even 0.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(step, more)| *step += more);
    }

    /// The count at each of the first `len` places.
    pub fn values(&self, len: usize) -> Vec<u64> {
        let mut level = 0;
        let value = |place| {
            level += self.0.get(place).unwrap_or(&0);
            level as u64
        };
        (0..len).map(value).collect()
    }
}
