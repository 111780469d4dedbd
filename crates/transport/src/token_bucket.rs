//! A token bucket for pacing, whose rate may change and whose level may be negative. It uses
//! floating point, so the cap, which must hold to the byte, uses `ExactTokenBucket` instead.

use crate::Instant;

/// Tokens that refill at a rate which its owner may change at will.
#[derive(Clone, Copy, Debug)]
pub struct TokenBucket {
    tokens: f32,
    filled: Instant,
}

impl TokenBucket {
    /// A bucket that holds `tokens` at `now`.
    #[inline]
    pub fn new(tokens: f32, now: Instant) -> Self {
        Self { tokens, filled: now }
    }

    /// Adds what has accrued since the last call, and returns the level.
    #[inline]
    pub fn fill(&mut self, now: Instant, per_sec: f32, depth: f32) -> f32 {
        let elapsed = (now - self.filled).as_micros() as f32 * 1e-6;
        self.tokens = (self.tokens + elapsed * per_sec).min(depth);
        self.filled = now;
        self.tokens
    }

    /// The level at the last fill, less what has been taken since.
    #[inline]
    pub fn level(&self) -> f32 {
        self.tokens
    }

    /// Takes tokens, going into debt if need be.
    #[inline]
    pub fn take(&mut self, tokens: f32) {
        self.tokens -= tokens;
    }
}
