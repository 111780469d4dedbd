//! How often an authority may be asked, counted across restarts.
//!
//! Let's Encrypt allows a name five failed validations at once, and one more every twelve minutes.

use std::time::Duration;

const BURST: u32 = 5;
const INTERVAL: Duration = Duration::from_secs(12 * 60);

/// Times are since 1970.
#[derive(Clone, Copy, Default)]
pub(super) struct Ration {
    /// When the authority will have forgotten every attempt so far.
    pub forgotten: Duration,
}

impl Ration {
    /// How long to wait before the next attempt.
    pub fn wait(self, now: Duration) -> Duration {
        self.owed(now).saturating_sub(INTERVAL * (BURST - 1))
    }

    pub fn after_attempt(self, now: Duration) -> Self {
        Self { forgotten: now + self.owed(now) + INTERVAL }
    }

    /// Bounded, since the calendar may have been set back.
    fn owed(self, now: Duration) -> Duration {
        self.forgotten.saturating_sub(now).min(INTERVAL * BURST)
    }
}
