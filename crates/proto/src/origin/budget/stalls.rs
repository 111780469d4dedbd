//! How much of its time for sending an origin loses, because its machine keeps stopping it. See journal 5752.
//!
//! The cap allows only a short burst, so that time is not made up. Whatever is booked for it would queue,
//! and delay the whole swarm.

use crate::{Instant, TimeDelta};

/// The time constant of the mean.
const MEMORY: TimeDelta = TimeDelta::secs(3);
/// One longer stall is a pause, and no sign of a lasting shortage.
const LONGEST_STALL: TimeDelta = TimeDelta::millis(250);
/// The reserve that bookings leave covers the loss of this share.
const BEARABLE: f64 = 0.1;

pub(super) struct Stalls {
    /// Since the last update.
    lost: TimeDelta,
    updated: Instant,
    lost_share: f64,
}

impl Stalls {
    pub fn new(now: Instant) -> Self {
        Self { lost: TimeDelta::ZERO, updated: now, lost_share: 0.0 }
    }

    pub fn add(&mut self, lost: TimeDelta) {
        if lost <= LONGEST_STALL {
            self.lost += lost;
        }
    }

    /// Call it every tick.
    pub fn update(&mut self, now: Instant) {
        let in_memories = |time: TimeDelta| time.as_secs_f64() / MEMORY.as_secs_f64();
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        self.lost_share *= (-in_memories(elapsed)).exp();
        self.lost_share += in_memories(std::mem::take(&mut self.lost));
    }

    /// The share of its pace that the origin can plan for.
    pub fn usable_share(&self) -> f64 {
        if self.lost_share > BEARABLE { (1.0 - self.lost_share).max(0.0) } else { 1.0 }
    }
}
