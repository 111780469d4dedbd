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

#[derive(Clone, Copy)]
pub(super) struct HttpFallback {
    params: &'static EdgeParams,
    /// When the last stay out of the swarm began.
    began: Instant,
    /// When it ends, or would have. Another cannot begin sooner.
    ends: Instant,
    pub is_staying: bool,
    /// How long the next stay will last. It doubles each time.
    length: TimeDelta,
}

impl HttpFallback {
    pub fn new(params: &'static EdgeParams) -> Self {
        let (began, ends) = (Instant::LONG_AGO, Instant::LONG_AGO);
        Self { params, began, ends, is_staying: false, length: params.min_fallback }
    }

    /// Begins a stay and returns its end, unless the last has not run its time.
    pub fn enter(&mut self, now: Instant) -> Option<Instant> {
        if now < self.ends || self.length == TimeDelta::ZERO {
            return None;
        }
        (self.began, self.ends, self.is_staying) = (now, now + self.length, true);
        self.length = (self.length * 2).min(self.params.max_fallback);
        Some(self.ends)
    }

    /// When the present stay ends, if there is one.
    pub fn stay(&self) -> Option<Instant> {
        self.is_staying.then_some(self.ends)
    }

    /// Says, once, that a stay must end early, since the edge last `brought` anything too long ago.
    pub fn has_failed(&mut self, now: Instant, brought: Instant) -> bool {
        let drained = self.began + DRAIN_TIME;
        let has_failed =
            self.is_staying && now < self.ends && now > brought.max(drained) + PATIENCE;
        self.is_staying &= now < self.ends && !has_failed;
        // If HTTP alone did work for a while, it was the edge that failed, so it may be tried again.
        if has_failed && brought > drained {
            self.ends = now;
        }
        has_failed
    }
}
