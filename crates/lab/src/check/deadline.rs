//! Nothing is played more than the greatest delay behind the origin.

use swarmcast_proto::Instant;

/// Follows one viewer's plays and pauses.
#[derive(Clone, Debug, Default)]
pub struct Deadline {
    paused_since_play: bool,
}

impl Deadline {
    /// A fault froze the viewer.
    pub fn paused(&mut self) {
        self.paused_since_play = true;
    }

    /// Whether a play at `at` keeps the promise. A pause excuses the one write that it interrupted.
    pub fn admits(&mut self, at: Instant, due: Instant, interrupted: bool) -> bool {
        let excused = interrupted && self.paused_since_play;
        self.paused_since_play = false;
        at <= due || excused
    }
}
