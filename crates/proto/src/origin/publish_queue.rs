//! When durable generations go out: oldest first, through a token bucket.
//!
//! A steady stream never waits. What piled up during a pause, a burst from the encoder and what
//! must be sent again all drain at a pace that viewers can forward. See journal 94.

use std::collections::VecDeque;

use crate::params::SeedingParams;
use crate::tuning::LONGEST_GENERATION_TIME;
use crate::{Generation, Instant, Manifest, TimeDelta};

pub(super) struct PublishQueue {
    params: &'static SeedingParams,
    stale_age: TimeDelta,
    /// Each with when its first byte came.
    waiting: VecDeque<(Instant, Generation)>,
    /// When the bucket will be full again.
    refilled: Instant,
}

/// A generation whose turn has come.
pub(super) struct Released {
    pub generation: Generation,
    /// It is too old to be worth pushing. Viewers still need its manifest, to know to skip it.
    pub is_stale: bool,
}

impl PublishQueue {
    pub fn new(params: &'static SeedingParams, max_delay: TimeDelta) -> Self {
        let stale_age = max_delay.scaled(params.stale_age);
        Self { params, stale_age, waiting: VecDeque::new(), refilled: Instant::LONG_AGO }
    }

    pub fn push(&mut self, came: Instant, generation: Generation) {
        self.waiting.push_back((came, generation));
    }

    /// Has a generation that went out already go again, ahead of the rest.
    pub fn put_back(&mut self, came: Instant, generation: Generation) {
        self.waiting.push_front((came, generation));
    }

    /// The next to go.
    pub fn upcoming(&self) -> Option<&Manifest> {
        self.waiting.front().map(|(_, generation)| generation.manifest())
    }

    pub fn is_stale(&self, now: Instant, came: Instant) -> bool {
        now - came >= self.stale_age
    }

    /// When the next may go.
    pub fn due(&self) -> Instant {
        let burst = self.params.burst.scaled(1.0 / self.params.pace);
        self.waiting.front().map_or(Instant::NEVER, |&(came, _)| {
            (self.refilled - burst).clamp(came, came + self.stale_age)
        })
    }

    pub fn pop(&mut self, now: Instant) -> Option<Released> {
        let (came, generation) = (self.due() <= now).then(|| self.waiting.pop_front())??;
        let is_stale = self.is_stale(now, came);
        if !is_stale {
            let Manifest { bitrate, len, .. } = *generation.manifest();
            // Soon after a start, the stream's rate may seem far too low.
            let duration = bitrate.time_for(len.into()).min(LONGEST_GENERATION_TIME);
            self.refilled = self.refilled.max(now) + duration.scaled(1.0 / self.params.pace);
        }
        Some(Released { generation, is_stale })
    }
}
