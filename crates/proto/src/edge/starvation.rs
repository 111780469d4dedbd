//! Whether the origin is short of processor or of uplink, which makes its answers as slow as a viewer's
//! full line does. See journal 1044.

use crate::edge::FETCH_TIMEOUT;
use crate::tuning::TICK;
use crate::{Instant, TimeDelta};

pub(super) struct Starvation {
    /// A tick that is later than this would have a viewer suspect its line.
    tolerance: TimeDelta,
    last_tick: Instant,
    until: Instant,
}

impl Starvation {
    pub fn new(tolerance: TimeDelta, now: Instant) -> Self {
        Self { tolerance, last_tick: now, until: Instant::LONG_AGO }
    }

    pub fn tick(&mut self, now: Instant) {
        if self.is_tick_late(now) {
            self.note(now);
        }
        self.last_tick = now;
    }

    pub fn note(&mut self, now: Instant) {
        // Fetches that it has held up may be under way for this long.
        self.until = now + FETCH_TIMEOUT;
    }

    /// After a stall, the requests that waited are read before the tick that is overdue.
    pub fn is_starved(&self, now: Instant) -> bool {
        now < self.until || self.is_tick_late(now)
    }

    fn is_tick_late(&self, now: Instant) -> bool {
        now - self.last_tick > TICK + self.tolerance
    }
}
