//! A token bucket in exact integer arithmetic, since a cap may never be exceeded by rounding.

use crate::{Instant, TimeDelta};

/// Levels are kept in millionths, so that a microsecond's refill is never rounded away.
const SCALE: u64 = TimeDelta::secs(1).as_micros() as u64;

pub(super) struct ExactTokenBucket {
    per_sec: u64,
    size: u64,
    level: u64,
    filled_at: Instant,
}

impl ExactTokenBucket {
    pub fn empty(per_sec: u64, size: u64, now: Instant) -> Self {
        Self { per_sec, size: size.saturating_mul(SCALE), level: 0, filled_at: now }
    }

    /// A bucket that holds one second's worth.
    pub fn full(per_sec: u64) -> Self {
        Self::empty(per_sec, per_sec, Instant::LONG_AGO)
    }

    /// Takes all of `tokens`, or none.
    #[inline]
    pub fn take(&mut self, now: Instant, tokens: usize) -> bool {
        self.refill(now);
        let left = self.level.checked_sub(tokens as u64 * SCALE);
        self.level = left.unwrap_or(self.level);
        left.is_some()
    }

    /// The same, but only if that leaves this `share` of the bucket.
    pub fn take_leaving(&mut self, now: Instant, tokens: usize, share: f32) -> bool {
        self.refill(now);
        let kept = (self.size as f32 * share) as u64;
        self.level >= kept + tokens as u64 * SCALE && self.take(now, tokens)
    }

    pub fn is_over_half_full(&mut self, now: Instant) -> bool {
        self.refill(now);
        self.level > self.size / 2
    }

    #[inline]
    fn refill(&mut self, now: Instant) {
        if now > self.filled_at {
            let gained = self.per_sec.saturating_mul((now - self.filled_at).as_micros() as u64);
            self.level = self.level.saturating_add(gained).min(self.size);
            self.filled_at = now;
        }
    }
}
