//! HTTP fallback: staying out of the swarm on a line that has room for the stream and for nothing else.
//!
//! Handshakes, reports and surplus packets can fill a thin line in either direction, so that neither
//! parents nor the edge get through. HTTP alone needs much less. See journal 102.

use crate::params::EdgeParams;
use crate::{Instant, TimeDelta};

/// How long the line's queues, and the fetches that were stuck in them, take to clear.
const DRAIN_TIME: TimeDelta = TimeDelta::secs(5);
/// After this long with nothing from the edge, parents can still be found in time.
const PATIENCE: TimeDelta = TimeDelta::millis(2_500);

pub(super) struct HttpFallback {
    params: &'static EdgeParams,
    /// When the last stay began, and when it ends or would have.
    stay: (Instant, Instant),
    pub is_staying: bool,
    /// How long the next will last.
    length: TimeDelta,
}

impl HttpFallback {
    pub fn new(params: &'static EdgeParams) -> Self {
        let stay = (Instant::LONG_AGO, Instant::LONG_AGO);
        Self { params, stay, is_staying: false, length: params.min_fallback }
    }

    /// Begins a stay and returns its end, unless the last has not run its time.
    pub fn enter(&mut self, now: Instant) -> Option<Instant> {
        if now < self.stay.1 || self.length == TimeDelta::ZERO {
            return None;
        }
        (self.stay, self.is_staying) = ((now, now + self.length), true);
        self.length = (self.length * 2).min(self.params.max_fallback);
        Some(self.stay.1)
    }

    /// Says, once, that a stay must end early, since the edge last `brought` anything too long ago.
    pub fn has_failed(&mut self, now: Instant, brought: Instant) -> bool {
        let (has_worked, ends) = (brought > self.stay.0 + DRAIN_TIME, self.stay.1);
        let deadline = if has_worked { brought } else { self.stay.0 + DRAIN_TIME } + PATIENCE;
        let has_failed = self.is_staying && now < ends && now > deadline;
        self.is_staying &= now < ends && !has_failed;
        // It was the edge that failed and not the idea, so it may be tried again.
        if has_failed && has_worked {
            self.stay.1 = now;
        }
        has_failed
    }
}
