//! How long a caller waits for a new connection to a tracker, and before it tries another.

use crate::{Instant, TimeDelta};

/// A connection that takes this long to open, or to bring a reply, is replaced. After an outage, TCP
/// would back off for longer than a new one takes.
pub(super) const PATIENCE: TimeDelta = TimeDelta::secs(4);
/// The mean time between attempts, for a tracker that refuses them.
const RETRY: TimeDelta = TimeDelta::millis(500);
/// The same after each failure of a caller that has never got in, since a busy tracker refuses
/// newcomers. One that has got in before goes first, and may have a picture standing still. See journal 1080.
const BACK_OFF: [TimeDelta; 3] = [TimeDelta::secs(1), TimeDelta::secs(4), TimeDelta::secs(16)];
/// The longest of those waits, while the tracker may not have started yet. See journal 1153.
const ABSENT_RETRY: TimeDelta = TimeDelta::millis(1_500);

/// From half of `mean` to one and a half times it. Callers' clocks differ in their last digits, so
/// a hash of the time of an attempt spreads them as well as a random number would.
fn jittered(mean: TimeDelta, attempted: Instant) -> TimeDelta {
    let hash = blake3::hash(&attempted.as_micros().to_le_bytes());
    mean.scaled(0.5 + f64::from(hash.as_bytes()[0]) / 256.0)
}

#[derive(Clone, Copy, Default)]
pub(super) struct BackOff {
    /// The mean wait after the latest attempt, should it fail.
    retry: TimeDelta,
    pub has_ever_opened: bool,
}

impl BackOff {
    /// The tracker `may_be_absent` if the caller cannot tell a refusal from a closed port, and has had
    /// no other sign of it.
    pub fn on_attempt(&mut self, may_be_absent: bool) {
        let longer = BACK_OFF.into_iter().find(|&wait| wait > self.retry).unwrap_or(self.retry);
        self.retry = match (self.has_ever_opened, may_be_absent) {
            (true, _) => RETRY,
            (false, true) => longer.min(ABSENT_RETRY),
            (false, false) => longer,
        };
    }

    pub fn on_open(&mut self) {
        (self.retry, self.has_ever_opened) = (RETRY, true);
    }

    /// Nothing listens on the tracker's port, so there is no load to spare it.
    pub fn on_port_closed(&mut self) {
        self.retry = RETRY;
    }

    /// When to give up what was `attempted` then.
    pub fn deadline(self, attempted: Instant) -> Instant {
        attempted + PATIENCE + jittered(self.retry - RETRY, attempted)
    }

    /// When to try again, if what was `attempted` then has failed.
    pub fn next_attempt(self, attempted: Instant) -> Instant {
        attempted + jittered(self.retry, attempted)
    }
}
