//! Tells an ffmpeg that has hung from one that is waiting for more input.

use swarmcast_proto::{Instant, TimeDelta};

/// It has hung once it has owed some output for this long.
pub const HANG_TIME: TimeDelta = TimeDelta::secs(6);

pub struct Watchdog {
    /// It owes some output once it has been given this many frames since its last.
    most_held: usize,
    unanswered: usize,
    owing_since: Option<Instant>,
}

impl Watchdog {
    pub fn new(most_held: usize) -> Self {
        Self { most_held, unanswered: 0, owing_since: None }
    }

    pub fn on_output(&mut self) {
        *self = Self::new(self.most_held);
    }

    /// Notes that `frames` more have come for it.
    pub fn has_hung(&mut self, now: Instant, frames: usize) -> bool {
        self.unanswered += frames;
        self.unanswered >= self.most_held && now - *self.owing_since.get_or_insert(now) > HANG_TIME
    }
}
