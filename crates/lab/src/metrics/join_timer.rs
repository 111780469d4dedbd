//! How long a viewer waited for a steady picture.

use swarmcast_proto::{Instant, TimeDelta};

use super::sums::Audience;
use crate::source::FRAME_RATE;

/// A picture is steady once this many frames have been watchable in a row.
const STEADY_FRAMES: u32 = 2 * FRAME_RATE;
/// A viewer that is stopped sooner than this, without a steady picture, says nothing about joining.
const FAIR_CHANCE: TimeDelta = TimeDelta::secs(10);

#[derive(Clone, Debug)]
pub struct JoinTimer {
    progress: Progress,
    /// A fault came too soon, so the wait does not count in `join_s`.
    is_left_out: bool,
}

#[derive(Clone, Debug)]
enum Progress {
    Waiting { asked: Instant, streak_began: Instant, streak_frames: u32 },
    Took(TimeDelta),
}

impl JoinTimer {
    pub fn new(asked: Instant) -> Self {
        let progress = Progress::Waiting { asked, streak_began: asked, streak_frames: 0 };
        Self { progress, is_left_out: false }
    }

    /// A play completed `frames` watchable frames. It is `unbroken` if the last one led up to it.
    pub fn watched(&mut self, at: Instant, frames: u32, unbroken: bool) {
        let Progress::Waiting { asked, streak_began, streak_frames } = &mut self.progress else {
            return;
        };
        if !unbroken || *streak_frames == 0 {
            (*streak_began, *streak_frames) = (at, 0);
        }
        *streak_frames += frames;
        if *streak_frames >= STEADY_FRAMES {
            self.progress = Progress::Took(*streak_began - *asked);
        }
    }

    /// A fault hit the viewer, or the run ended.
    pub fn stopped(&mut self, at: Instant) {
        self.is_left_out |=
            matches!(self.progress, Progress::Waiting { asked, .. } if at - asked < FAIR_CHANCE);
    }

    /// Counts the wait, and returns it if it came to an end.
    pub fn close(self, audience: &mut Audience) -> Option<TimeDelta> {
        let wait = match self.progress {
            Progress::Waiting { .. } => None,
            Progress::Took(wait) => Some(wait),
        };
        match wait {
            _ if self.is_left_out => {}
            Some(wait) => audience.join.record(wait),
            None => audience.join.record_infinite(1),
        }
        wait
    }
}
