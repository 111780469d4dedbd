//! Noticing that for a while the origin had too few children for a generation to survive.
//!
//! Pulled from the origin and then from viewer to viewer, such a gap would take many seconds to
//! cross the swarm, so it is pushed again. See `journal/17-losing-the-seeds.md`.

use swarmcast_codec::MAX_BLOCKS;

use crate::{Instant, TimeDelta};

/// Once enough children are back, more are given this long to join them.
const REGROUPING: TimeDelta = TimeDelta::millis(100);
/// What is left of the usual reach after each tick, so that a smaller audience becomes usual.
const FADE: f32 = 0.99;

pub(super) struct SeedCoverage {
    /// The lanes that children have lately held.
    usual: f32,
    /// When they last held enough.
    reached: Instant,
    /// Since when generations may not have arrived, and when to push them again.
    gap: Option<(Instant, Instant)>,
}

impl SeedCoverage {
    pub fn new(now: Instant) -> Self {
        Self { usual: 0.0, reached: now, gap: None }
    }

    /// When the gap began, while there is one.
    pub fn gap(&self) -> Option<Instant> {
        self.gap.map(|(began, _)| began)
    }

    /// Notes the `lanes` that children hold now, of whom a lost one goes `unnoticed` for a while.
    /// Returns when a gap began, once it is over.
    pub fn tick(&mut self, now: Instant, lanes: u32, unnoticed: TimeDelta) -> Option<Instant> {
        let short = (lanes as f32) < (self.usual / 2.0).min(MAX_BLOCKS as f32);
        if lanes > 0 {
            self.usual = (self.usual * FADE).max(lanes as f32);
        }
        match &mut self.gap {
            None if short => self.gap = Some((self.reached - unnoticed, Instant::NEVER)),
            None => self.reached = now,
            Some((_, over)) if !short => *over = (*over).min(now + REGROUPING),
            Some(_) => {}
        }
        let (began, _) = self.gap.take_if(|(_, over)| now >= *over)?;
        self.reached = now;
        Some(began)
    }
}
