//! How much media one track may bring. See journal 431.
//!
//! Whoever serves a segment chooses its size, and may choose its stated duration too. So the limit
//! is a token bucket on our own clock.

use std::time::Duration;

use swarmcast_media::objects::Object;
use swarmcast_proto::Instant;

/// `BANDWIDTH` should be the peak, but some packagers give the mean.
const TIMES_BANDWIDTH: f64 = 3.0;
/// In bit/s. This much does no harm, however little the playlist states.
const MIN_RATE: f64 = 4e6;
/// In bit/s, for a media playlist alone, which states no rate.
const UNSTATED_RATE: f64 = 30e6;
/// The bucket holds two target durations, since a late segment may come together with the next.
const HELD_TARGETS: u32 = 2;
const MIN_TARGET: Duration = Duration::from_secs(1);

pub struct Allowance {
    bytes_per_s: f64,
    /// What had been taken and not yet made up for, in bytes, and when.
    spent: f64,
    counted: Instant,
}

impl Allowance {
    /// For a track of a variant with this `BANDWIDTH`, or with zero if that is not known.
    pub fn new(bandwidth: u32) -> Self {
        let bits_per_s = match bandwidth {
            0 => UNSTATED_RATE,
            stated => (TIMES_BANDWIDTH * f64::from(stated)).max(MIN_RATE),
        };
        Self { bytes_per_s: bits_per_s / 8.0, spent: 0.0, counted: Instant::LONG_AGO }
    }

    /// The most bytes that the next object may have, in a playlist with this target duration.
    pub fn available(&mut self, now: Instant, target: Duration) -> usize {
        let passed = now - std::mem::replace(&mut self.counted, now);
        self.spent = (self.spent - passed.as_secs_f64() * self.bytes_per_s).max(0.0);
        let capacity = (HELD_TARGETS * target.max(MIN_TARGET)).as_secs_f64() * self.bytes_per_s;
        ((capacity - self.spent) as usize).min(Object::MAX_BYTES)
    }

    pub fn spend(&mut self, bytes: usize) {
        self.spent += bytes as f64;
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::TimeDelta;

    use super::*;

    #[test]
    fn many_short_entries_bring_no_more_than_a_few_long_ones() {
        let (mut allowance, mut total) = (Allowance::new(8_000_000), 0);
        for ms in (0..=10_000).step_by(20) {
            let now = Instant::ZERO + TimeDelta::millis(ms);
            let bytes = allowance.available(now, Duration::from_secs(2));
            allowance.spend(bytes);
            total += bytes;
        }
        assert!((41_900_000..=42_000_000).contains(&total), "{total}");
    }
}
