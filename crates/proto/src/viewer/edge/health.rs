//! When to leave a server alone because it fails, lies or is slower than the stream.

use crate::{Instant, TimeDelta};

/// The pause after a failure. It doubles with each one in a row...
const FIRST_PAUSE: TimeDelta = TimeDelta::millis(125);
/// ...this many times for a viewer that has no other path, and this many for one that has.
const DOUBLINGS: (u32, u32) = (2, 6);
/// After this many failures in a row, the other server is asked for.
const FAILOVER: u32 = 3;
/// This many fetches in a row that were slower than the stream show that the path cannot carry it.
const SLOW_FETCHES: u32 = 5;
/// It is then left for this long, doubling each time.
const SLOW_PAUSE: TimeDelta = TimeDelta::secs(8);

#[derive(Default)]
pub(super) struct Health {
    failures: u32,
    slow_fetches: u32,
    slow_spells: u32,
    retry_at: Option<Instant>,
    slow_until: Option<Instant>,
}

impl Health {
    pub fn may_fetch(&self, now: Instant) -> bool {
        self.retry_at.is_none_or(|at| now >= at)
    }

    /// Until a fetch succeeds, one at a time is enough to find out.
    pub fn is_failing(&self) -> bool {
        self.failures > 0
    }

    /// Whether to try the other server. It says so once for each run of failures.
    pub fn wants_failover(&self) -> bool {
        self.failures == FAILOVER
    }

    pub fn on_failover_asked(&mut self) {
        self.failures += 1;
    }

    pub fn is_too_slow(&self, now: Instant) -> bool {
        self.slow_until.is_some_and(|until| now < until)
    }

    pub fn on_failure(&mut self, now: Instant, has_other_path: bool) {
        let most = if has_other_path { DOUBLINGS.1 } else { DOUBLINGS.0 };
        self.retry_at = Some(now + FIRST_PAUSE * (1 << self.failures.min(most)));
        self.failures = self.failures.saturating_add(u32::from(!self.wants_failover()));
    }

    /// `kept_up` says whether bytes came as fast as the stream, if there were enough waiting to tell.
    pub fn on_success(&mut self, now: Instant, kept_up: Option<bool>) {
        (self.failures, self.retry_at) = (0, None);
        self.slow_fetches = if kept_up == Some(false) { self.slow_fetches + 1 } else { 0 };
        if self.slow_fetches == SLOW_FETCHES {
            self.slow_until = Some(now + SLOW_PAUSE * (1 << self.slow_spells.min(4)));
            (self.slow_fetches, self.slow_spells) = (0, self.slow_spells + 1);
        }
    }
}
