//! When durable generations go out: oldest first, through a token bucket.
//!
//! A steady stream never waits. What piled up during a pause, a burst from the encoder and what
//! must be sent again all drain at a pace that viewers can forward. After an outage a keyframe
//! waits for the children to return, since only they can ask for it to be pushed. See journal 94.
//! A busy scene also waits for the [`Smoother`].

use std::collections::VecDeque;

use super::smoother::Smoother;
use crate::params::SeedingParams;
use crate::tuning::LONGEST_GENERATION_TIME;
use crate::{Generation, Instant, Manifest, TimeDelta};

pub(super) struct PublishQueue {
    pub smoother: Smoother,
    params: &'static SeedingParams,
    stale_age: TimeDelta,
    waiting: VecDeque<Waiting>,
    /// When the bucket will be full again.
    refilled: Instant,
    /// When the children will be back: never while there are none, and `None` before the first.
    reconnected: Option<Instant>,
}

struct Waiting {
    generation: Generation,
    /// When its first byte came.
    came: Instant,
    /// When the smoother lets it go.
    smoothed: Instant,
}

/// A generation whose turn has come.
pub(super) struct Released {
    pub generation: Generation,
    /// It is too old to be worth pushing. Viewers still need its manifest, to know to skip it.
    pub is_stale: bool,
}

impl PublishQueue {
    pub fn new(params: &'static SeedingParams, had_audience: bool, max_delay: TimeDelta) -> Self {
        let stale_age = max_delay.scaled(params.stale_age);
        Self {
            smoother: Smoother::new(params, max_delay),
            params,
            stale_age,
            waiting: VecDeque::new(),
            refilled: Instant::LONG_AGO,
            reconnected: had_audience.then_some(Instant::NEVER),
        }
    }

    pub fn push(&mut self, came: Instant, generation: Generation) {
        let smoothed = self.smoother.schedule(came, generation.manifest().len.into());
        self.waiting.push_back(Waiting { generation, came, smoothed });
    }

    /// Has a generation that went out already go again, ahead of the rest.
    pub fn put_back(&mut self, came: Instant, generation: Generation) {
        self.waiting.push_front(Waiting { generation, came, smoothed: came });
    }

    /// Drops what waits.
    pub fn clear(&mut self) {
        self.waiting.clear();
    }

    /// Holds the next keyframe until children have booked lanes, as after a restart.
    pub fn expect_children(&mut self) {
        self.reconnected = Some(Instant::NEVER);
    }

    pub fn note_children(&mut self, now: Instant, any: bool) {
        self.reconnected = match self.reconnected {
            None => any.then_some(now),
            Some(at) if any => Some(at.min(now + self.params.reconnect_grace)),
            Some(_) => Some(Instant::NEVER),
        };
    }

    /// The next to go.
    pub fn upcoming(&self) -> Option<&Manifest> {
        self.waiting.front().map(|it| it.generation.manifest())
    }

    pub fn is_stale(&self, now: Instant, came: Instant) -> bool {
        now - came >= self.stale_age
    }

    /// When the next may go.
    pub fn due(&self) -> Instant {
        let burst = self.params.burst.scaled(1.0 / self.params.pace);
        let Some(&Waiting { ref generation, came, smoothed }) = self.waiting.front() else {
            return Instant::NEVER;
        };
        let held = self.reconnected.filter(|_| generation.manifest().keyframe).map_or(came, |at| {
            if at == Instant::NEVER { came + self.params.keyframe_hold } else { at }
        });
        held.max(smoothed).max(self.refilled - burst).clamp(came, came + self.stale_age)
    }

    pub fn pop(&mut self, now: Instant) -> Option<Released> {
        let Waiting { generation, came, .. } =
            (self.due() <= now).then(|| self.waiting.pop_front())??;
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
