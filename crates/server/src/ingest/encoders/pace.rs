//! How evenly an encoder delivers.

use swarmcast_proto::{Instant, TimeDelta};

/// The encoder on air is replaced once it has been silent for this long. Viewers hold about 3 s.
const LEAST_PATIENCE: TimeDelta = TimeDelta::millis(1_500);
/// Or for this many times the other's own recent pauses, since a feed may come in bursts.
const PATIENCE_IN_PAUSES: f64 = 1.5;
const PAUSE_HALF_LIFE: TimeDelta = TimeDelta::secs(20);

/// Of an encoder's bytes, or of its pictures.
#[derive(Clone, Copy)]
pub struct Pace {
    pub last: Instant,
    pub steady_since: Instant,
    pub last_pause: TimeDelta,
    /// It fades.
    longest_pause: TimeDelta,
}

impl Pace {
    pub fn since(now: Instant) -> Self {
        Self {
            last: now,
            steady_since: now,
            last_pause: TimeDelta::ZERO,
            longest_pause: TimeDelta::ZERO,
        }
    }

    pub fn on_delivery(&mut self, now: Instant) {
        let pause = now - std::mem::replace(&mut self.last, now);
        self.last_pause = pause;
        if pause > self.patience() {
            self.steady_since = now;
        }
        let kept = (-pause.as_secs_f64() / PAUSE_HALF_LIFE.as_secs_f64()).exp2();
        self.longest_pause = self.longest_pause.scaled(kept).max(pause);
    }

    /// The longest pause that is usual at this pace.
    pub fn patience(&self) -> TimeDelta {
        self.longest_pause.scaled(PATIENCE_IN_PAUSES).max(LEAST_PATIENCE)
    }

    pub fn is_flowing(&self, now: Instant) -> bool {
        now - self.last <= self.patience()
    }
}
