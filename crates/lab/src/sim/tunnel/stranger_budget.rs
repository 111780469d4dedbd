//! A server's one budget for HTTPS and STUN. As in the real one, the lighter of the two goes first.

use swarmcast_proto::{Instant, Rate};

const BURST_S: f64 = 0.04;
const LEAST_BURST_BYTES: f64 = 4_500.0;
/// Each leaves the other as much of the bucket as this times its own recent share of the budget.
const RESERVE: f64 = 0.75;

pub struct StrangerBudget {
    per_sec: f64,
    level: f64,
    /// What TCP and STUN have sent in about the last second.
    recent: [f64; 2],
    updated: Instant,
}

impl StrangerBudget {
    pub fn new(rate: Rate, now: Instant) -> Self {
        Self { per_sec: rate.as_bytes_per_sec() as f64, level: 0.0, recent: [0.0; 2], updated: now }
    }

    pub fn set_rate(&mut self, rate: Rate) {
        self.per_sec = (rate.as_bytes_per_sec() as f64).max(1.0);
    }

    pub fn take_for_tcp(&mut self, now: Instant, bytes: usize) -> bool {
        self.take(now, 0, bytes as f64)
    }

    pub fn take_for_stun(&mut self, now: Instant, bytes: usize) -> bool {
        self.take(now, 1, bytes as f64)
    }

    fn take(&mut self, now: Instant, class: usize, bytes: f64) -> bool {
        let elapsed = (now - std::mem::replace(&mut self.updated, now)).as_secs_f64();
        let burst = (self.per_sec * BURST_S).max(LEAST_BURST_BYTES);
        self.level = (self.level + elapsed * self.per_sec).min(burst);
        self.recent = self.recent.map(|it| it / (1.0 + elapsed));
        let reserve = RESERVE * (self.recent[class] / self.per_sec).min(1.0) * (burst - bytes);
        let is_allowed = self.level >= bytes + reserve;
        if is_allowed {
            self.level -= bytes;
            self.recent[class] += bytes;
        }
        is_allowed
    }
}
