//! How long a viewer waited for a steady picture.

use swarmcast_proto::{Instant, TimeDelta};

use super::sums::Audience;
use crate::source::FRAME_RATE;

/// A picture is steady once this many frames have been watchable in a row.
const STEADY_FRAMES: u32 = 2 * FRAME_RATE;
/// A viewer that is stopped sooner than this, without a steady picture, says nothing about joining.
const FAIR_CHANCE: TimeDelta = TimeDelta::secs(10);

#[derive(Clone, Debug)]
pub enum JoinTimer {
    Waiting { asked: Instant, streak_began: Instant, streak_frames: u32 },
    Took(TimeDelta),
    LeftOut,
}

impl JoinTimer {
    pub fn new(asked: Instant) -> Self {
        Self::Waiting { asked, streak_began: asked, streak_frames: 0 }
    }

    /// A play completed `frames` watchable frames. It is `unbroken` if the last one led up to it.
    pub fn watched(&mut self, at: Instant, frames: u32, unbroken: bool) {
        let Self::Waiting { asked, streak_began, streak_frames } = self else { return };
        if !unbroken || *streak_frames == 0 {
            (*streak_began, *streak_frames) = (at, 0);
        }
        *streak_frames += frames;
        if *streak_frames >= STEADY_FRAMES {
            *self = Self::Took(*streak_began - *asked);
        }
    }

    /// A fault hit the viewer, or the run ended.
    pub fn stopped(&mut self, at: Instant) {
        if matches!(*self, Self::Waiting { asked, .. } if at - asked < FAIR_CHANCE) {
            *self = Self::LeftOut;
        }
    }

    pub fn close(self, audience: &mut Audience) {
        match self {
            Self::Waiting { .. } => audience.join.record_infinite(1),
            Self::Took(wait) => audience.join.record(wait),
            Self::LeftOut => {}
        }
    }
}
