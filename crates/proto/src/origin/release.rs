//! When durable generations go out: at once, unless the swarm is finding its way back to us.
//!
//! After an outage, a keyframe that is pushed on the first few lanes has to be pulled by everyone,
//! which a tight swarm cannot afford. Nor can it take all that waited behind it in one burst.
//! See `journal/17-losing-the-seeds.md`.

use std::collections::VecDeque;

use crate::{Generation, Instant, Manifest, Span};

/// The longest that a keyframe waits for the origin to have children.
const LONGEST_HOLD: Span = Span::millis(1_500);
/// From the first child's return, about this long until enough others are back.
const GATHERING: Span = Span::millis(400);
/// What has waited is made up for by this share of the time that passes.
const MAKE_UP: f64 = 0.2;

pub(super) struct Release {
    /// Each with when its first byte came.
    waiting: VecDeque<(Instant, Generation)>,
    /// There has been a child, or an earlier run.
    had_audience: bool,
    /// When the children will have gathered: never, while there are none.
    gathered: Instant,
    /// When the first of those to be held came, and how long it was held.
    held: (Instant, Span),
}

impl Release {
    pub fn new(had_audience: bool) -> Self {
        let gathered = if had_audience { Instant::NEVER } else { Instant::LONG_AGO };
        Self { waiting: VecDeque::new(), had_audience, gathered, held: (Instant::ZERO, Span::ZERO) }
    }

    pub fn push(&mut self, came: Instant, generation: Generation) {
        self.waiting.push_back((came, generation));
    }

    /// Has generations that went out already go again, ahead of the rest. They come newest first.
    pub fn put_back(
        &mut self,
        now: Instant,
        generations: impl Iterator<Item = (Instant, Generation)>,
    ) {
        for (came, generation) in generations {
            self.waiting.push_front((came, generation));
            self.held = (came, now - came);
        }
    }

    pub fn note_children(&mut self, now: Instant, any: bool) {
        self.had_audience |= any;
        if any {
            self.gathered = self.gathered.min(now + GATHERING);
        } else if self.had_audience {
            self.gathered = Instant::NEVER;
        }
    }

    /// The next to go, if there is anyone to tell that it is coming.
    pub fn upcoming(&self) -> Option<&Manifest> {
        let (_, generation) = self.waiting.front().filter(|_| self.gathered != Instant::NEVER)?;
        Some(generation.manifest())
    }

    /// When the next may go.
    pub fn due(&self) -> Instant {
        let Some(&(came, ref generation)) = self.waiting.front() else { return Instant::NEVER };
        let (since, held) = self.held;
        let paced = came + (held - (came - since).scaled(MAKE_UP)).min(held);
        let is_keyframe = generation.manifest().keyframe;
        if is_keyframe { paced.max(self.gathered.min(came + LONGEST_HOLD)) } else { paced }
    }

    pub fn pop(&mut self, now: Instant) -> Option<Generation> {
        let due = self.due();
        let (came, generation) = (due <= now).then(|| self.waiting.pop_front())??;
        let was_held = came < due && due <= self.gathered && self.gathered != Instant::NEVER;
        if was_held && generation.manifest().keyframe {
            self.held = (came, due - came);
        }
        Some(generation)
    }
}
