//! When a viewer's picture moved, and when it froze.

use swarmcast_proto::{Instant, TimeDelta};

use super::Metrics;

/// A longer gap between watchable frames is a stall.
const LONGEST_GAP: TimeDelta = TimeDelta::millis(500);

/// One connected interval's stalls.
#[derive(Clone, Debug)]
pub struct Stalls {
    /// Time counts from here. It lies ahead while a first play is awaited.
    counted_from: Instant,
    /// The first and latest watchable plays since the last stall.
    moving: Option<(Instant, Instant)>,
}

impl Stalls {
    /// Counting starts at the next play, or at `latest` if that is sooner.
    pub fn starting_by(latest: Instant) -> Self {
        Self { counted_from: latest, moving: None }
    }

    /// The viewer played something, which showed a watchable frame or did not.
    pub fn played(&mut self, at: Instant, showed: bool, group: usize, metrics: &mut Metrics) {
        self.counted_from = self.counted_from.min(at);
        if !showed {
            return;
        }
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
            metrics.group(group).stalled.whole += (at - self.counted_from).as_micros() as u64;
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
