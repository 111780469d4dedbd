//! A token bucket that can go into debt, for bytes that are counted only after they have left.

use swarmcast_proto::Instant;

pub(crate) struct TokenBucket {
    per_sec: f64,
    depth: f64,
    level: f64,
    filled_at: Instant,
}

impl TokenBucket {
    pub fn empty(per_sec: f64, depth: f64, now: Instant) -> Self {
        Self { per_sec, depth, level: 0.0, filled_at: now }
    }

    pub fn set_rate(&mut self, now: Instant, per_sec: f64, depth: f64) {
        self.refill(now);
        (self.per_sec, self.depth, self.level) = (per_sec, depth, self.level.min(depth));
    }

    /// Whether taking `bytes` would leave `floor`, a fraction of the most that could be left.
    pub fn has(&mut self, now: Instant, bytes: usize, floor: f64) -> bool {
        self.refill(now);
        self.level - bytes as f64 >= (self.depth - bytes as f64).max(0.0) * floor
    }

    /// The debt, as a share of the depth.
    pub fn debt(&mut self, now: Instant) -> f64 {
        self.refill(now);
        (-self.level / self.depth).max(0.0)
    }

    pub fn take(&mut self, now: Instant, bytes: usize) {
        self.refill(now);
        self.level -= bytes as f64;
    }

    /// Takes so many `tokens`, if it has them.
    pub fn try_take(&mut self, now: Instant, tokens: usize) -> bool {
        let has_them = self.has(now, tokens, 0.0);
        if has_them {
            self.take(now, tokens);
        }
        has_them
    }

    /// Forgets what could not be repaid within a second.
    pub fn limit_debt(&mut self) {
        self.level = self.level.max(-self.per_sec);
    }

    /// Adds tokens, as far as there is room.
    pub fn add(&mut self, tokens: f64) {
        self.level = (self.level + tokens).min(self.depth);
    }

    fn refill(&mut self, now: Instant) {
        if now > self.filled_at {
            let gained = self.per_sec * (now - self.filled_at).as_secs_f64();
            (self.level, self.filled_at) = ((self.level + gained).min(self.depth), now);
        }
    }
}
