//! The token bucket of every cap, pacer and quota.

use crate::Instant;

/// Levels are kept in millionths of a token, so a whole rate adds a whole number each microsecond.
/// Nothing is then rounded below nine billion tokens, and a cap holds to the byte.
const SCALE: f64 = 1e6;

/// Tokens that accrue at a rate which its owner may change at will. It can go into debt.
#[derive(Clone, Copy, Debug)]
pub struct TokenBucket {
    per_sec: f64,
    depth: f64,
    level: f64,
    filled: Instant,
}

impl TokenBucket {
    /// A bucket that holds `tokens` at `now`, and is given its rate with each [`Self::fill`].
    #[inline]
    pub fn new(tokens: f32, now: Instant) -> Self {
        let level = f64::from(tokens) * SCALE;
        Self { per_sec: 0.0, depth: level, level, filled: now }
    }

    /// A bucket that holds nothing at `now`, and never more than `depth`.
    pub fn empty(per_sec: f64, depth: f64, now: Instant) -> Self {
        Self { per_sec, depth: depth * SCALE, level: 0.0, filled: now }
    }

    /// Changes the rate from `now` on.
    pub fn set_rate(&mut self, now: Instant, per_sec: f64, depth: f64) {
        self.refill(now);
        (self.per_sec, self.depth) = (per_sec, depth * SCALE);
        self.level = self.level.min(self.depth);
    }

    /// Adds what has accrued at this rate since the last call, and returns the level.
    #[inline]
    pub fn fill(&mut self, now: Instant, per_sec: f32, depth: f32) -> f32 {
        self.set_rate(self.filled, per_sec.into(), depth.into());
        self.refill(now);
        self.level()
    }

    /// The level when it was last given the time, less what has been taken since.
    #[inline]
    pub fn level(&self) -> f32 {
        (self.level / SCALE) as f32
    }

    /// Takes tokens, going into debt if need be.
    #[inline]
    pub fn take(&mut self, tokens: f32) {
        self.level -= f64::from(tokens) * SCALE;
    }

    /// Brings the level up to `now`, and then does the same.
    pub fn charge(&mut self, now: Instant, tokens: usize) {
        self.refill(now);
        self.level -= tokens as f64 * SCALE;
    }

    /// Takes all of `tokens`, or none.
    #[inline]
    pub fn try_take(&mut self, now: Instant, tokens: usize) -> bool {
        self.take_leaving(now, tokens, 0.0)
    }

    /// The same, but only if that leaves this `share` of the depth.
    #[inline]
    pub fn take_leaving(&mut self, now: Instant, tokens: usize, share: f64) -> bool {
        self.refill(now);
        let left = self.level - tokens as f64 * SCALE;
        let has_them = left >= 0.0 && (share == 0.0 || left >= self.depth * share);
        if has_them {
            self.level = left;
        }
        has_them
    }

    /// Whether taking `tokens` would leave `floor`, a fraction of the most that could be left.
    pub fn has(&mut self, now: Instant, tokens: usize, floor: f64) -> bool {
        self.refill(now);
        let wanted = tokens as f64 * SCALE;
        self.level - wanted >= (self.depth - wanted).max(0.0) * floor
    }

    /// Whether it holds more than half of its depth.
    pub fn is_over_half_full(&mut self, now: Instant) -> bool {
        self.refill(now);
        self.level > self.depth / 2.0
    }

    /// The debt, as a share of the depth.
    pub fn debt(&mut self, now: Instant) -> f64 {
        self.refill(now);
        (-self.level / self.depth).max(0.0)
    }

    /// Forgets what could not be repaid within a second.
    pub fn limit_debt(&mut self) {
        self.level = self.level.max(-self.per_sec * SCALE);
    }

    /// Adds tokens, as far as there is room.
    pub fn add(&mut self, tokens: f64) {
        self.level = (self.level + tokens * SCALE).min(self.depth);
    }

    #[inline]
    fn refill(&mut self, now: Instant) {
        if now > self.filled {
            let gained = self.per_sec * (now - self.filled).as_micros() as f64;
            (self.level, self.filled) = ((self.level + gained).min(self.depth), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TimeDelta;

    #[test]
    fn no_byte_is_gained_or_lost_by_rounding_however_often_it_is_filled() {
        for per_sec in [7, 12_500_000_001_u64] {
            let mut bucket = TokenBucket::empty(per_sec as f64, 1e9, Instant::ZERO);
            let mut taken = 0;
            for micros in 1..=1_000_000 {
                let now = Instant::ZERO + TimeDelta::micros(micros);
                for bytes in [12_500, 1] {
                    taken += bytes * usize::from(bucket.try_take(now, bytes));
                }
            }
            assert_eq!(taken as u64, per_sec);
        }
    }
}
