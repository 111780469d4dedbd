//! Some cores that share one queue of work.

use swarmcast_proto::{Instant, TimeDelta};

pub struct Processor {
    cores: u64,
    /// When all the work so far will be done, in nanoseconds since the run began.
    free_ns: u64,
    /// All that work, in nanoseconds of one core.
    pub used_ns: u64,
}

impl Processor {
    pub fn new(cores: usize) -> Self {
        Self { cores: cores as u64, free_ns: 0, used_ns: 0 }
    }

    /// Adds work that would take one core `cost_ns`.
    pub fn charge(&mut self, now: Instant, cost_ns: u64) {
        let now_ns = (now - Instant::ZERO).as_micros().max(0) as u64 * 1_000;
        self.free_ns = self.free_ns.max(now_ns) + cost_ns / self.cores;
        self.used_ns += cost_ns;
    }

    pub fn free_at(&self) -> Instant {
        Instant::ZERO + TimeDelta::micros((self.free_ns / 1_000) as i64)
    }
}
