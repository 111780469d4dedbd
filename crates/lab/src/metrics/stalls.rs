//! When a viewer's picture moved, and when it froze.

use swarmcast_proto::{Instant, TimeDelta};

use super::Metrics;
use crate::source::FRAME_RATE;

/// A longer gap between watchable frames is a stall.
const LONGEST_GAP: TimeDelta = TimeDelta::millis(500);

/// A frame that stays on the screen for longer than this is noticed.
const LONGEST_STILL: TimeDelta = TimeDelta::millis(150);

/// One connected interval's stalls.
#[derive(Clone, Debug)]
pub struct Stalls {
    /// Time counts from here. It lies ahead while a first play is awaited.
    counted_from: Instant,
    /// The first and latest watchable plays since the last stall.
    moving: Option<(Instant, Instant)>,
    /// How long after the latest of those its last frame was shown.
    motion: TimeDelta,
}

impl Stalls {
    /// Counting starts at the next play, or at `latest` if that is sooner.
    pub fn starting_by(latest: Instant) -> Self {
        Self { counted_from: latest, moving: None, motion: TimeDelta::ZERO }
    }

    /// The viewer played something, which showed so many watchable `frames`.
    pub fn played(&mut self, at: Instant, frames: usize, group: usize, metrics: &mut Metrics) {
        self.counted_from = self.counted_from.min(at);
        if frames == 0 {
            return;
        }
        self.end_still(at, group, metrics);
        self.motion = TimeDelta::secs(frames as i64 - 1) / i64::from(FRAME_RATE);
        match &mut self.moving {
            Some((_, latest)) if at - *latest <= LONGEST_GAP => *latest = at,
            _ => {
                self.end_gap(at, group, metrics);
                self.moving = Some((at, at));
            }
        }
    }

    /// The interval ends.
    pub fn settle(&self, at: Instant, group: usize, metrics: &mut Metrics) {
        if at > self.counted_from {
            self.end_gap(at, group, metrics);
            self.end_still(at, group, metrics);
            let watched = (at - self.counted_from).as_micros() as u64;
            metrics.group(group).stalled.whole += watched;
            metrics.group(group).stalled_150ms.whole += watched;
        }
    }

    fn end_still(&self, at: Instant, group: usize, metrics: &mut Metrics) {
        let still = at - self.moving.map_or(self.counted_from, |(_, latest)| latest + self.motion);
        if still > LONGEST_STILL {
            metrics.group(group).stalled_150ms.part += still.as_micros() as u64;
        }
    }

    fn end_gap(&self, at: Instant, group: usize, metrics: &mut Metrics) {
        let gap = at - self.moving.map_or(self.counted_from, |(_, latest)| latest);
        if gap > LONGEST_GAP {
            metrics.group(group).stalled.part += gap.as_micros() as u64;
        }
        if let Some((first, latest)) = self.moving {
            metrics.group(group).playing.add_ticks(first..at.min(latest + LONGEST_GAP));
        }
    }
}
