//! How far a node's own timing is to be doubted, because it has had to wait for a processor. See journal 604.
//!
//! In a browser, a packet passes several threads between its stamp and the network, and again at the
//! other end. A wait in any of them looks like a queue on the uplink. Late timers are the sign of such waits.

use crate::TimeDelta;

/// Timers sample only a few of the waits, so a late one is remembered for long.
const HALF_LIFE: TimeDelta = TimeDelta::secs(10);
/// No longer queue than this is overlooked.
const MOST_DELAY: TimeDelta = TimeDelta::millis(40);
/// Congestion must last this many times as long as timers have been late...
const PATIENCE_FACTOR: i64 = 100;
/// ...or this long, which is enough for a child to report afresh after a wait.
const MOST_PATIENCE: TimeDelta = TimeDelta::millis(600);

/// The greatest recent lateness of a timer.
#[derive(Clone, Copy, Default)]
pub(super) struct TimingNoise(TimeDelta);

impl TimingNoise {
    pub fn on_late_timer(&mut self, lateness: TimeDelta) {
        self.0 = self.0.max(lateness.min(MOST_DELAY));
    }

    pub fn fade(&mut self, elapsed: TimeDelta) {
        self.0 = self.0.scaled((-elapsed.as_secs_f64() / HALF_LIFE.as_secs_f64()).exp2());
    }

    /// How much of a reported queue may be no queue.
    pub fn delay(self) -> TimeDelta {
        self.0
    }

    /// How long a queue must last to be taken for one.
    pub fn patience(self) -> TimeDelta {
        (self.0 * PATIENCE_FACTOR).min(MOST_PATIENCE)
    }
}
