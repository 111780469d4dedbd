//! When durable generations go out: at once, unless the swarm is finding its way back to us.
//!
//! After an outage, a keyframe that is pushed on the first few lanes has to be pulled by everyone,
//! which a tight swarm cannot afford. Nor can it take all that waited behind it in one burst.
//! See `journal/17-losing-the-seeds.md`.

use std::collections::VecDeque;

use crate::{Generation, Instant, Manifest, TimeDelta};

/// The longest that a keyframe waits for the origin to have a child. It is longer than a returning
/// viewer looks back for one, so that none will choose a keyframe that went out to nobody.
const LONGEST_HOLD: TimeDelta = TimeDelta::secs(2);
/// From the first child's return, about this long until enough others are back.
const GATHERING: TimeDelta = TimeDelta::millis(400);
/// A generation that could have gone this long ago shows that we, or the disk, stood still.
const STANDSTILL: TimeDelta = TimeDelta::millis(1_200);
/// What has waited goes faster than the stream by its age over this...
const CATCH_UP_TIME: TimeDelta = TimeDelta::millis(1_500);
/// ...but at least this many times as fast, or the last of it would linger...
const LEAST_PACE: f64 = 1.5;
/// ...and at most this, or pushes would expire in viewers' queues.
const MOST_PACE: f64 = 2.0;
/// A generation older than this share of the greatest delay would not cross the swarm in time.
const STALE_AGE: f64 = 0.8;

pub(super) struct PublishQueue {
    /// Each with when its first byte came.
    waiting: VecDeque<(Instant, Generation)>,
    /// There has been a child, or an earlier run.
    had_audience: bool,
    /// When the children will have gathered: never, while there are none.
    gathered: Instant,
    /// While we are behind, when the next generation may go.
    paced: Option<Instant>,
    /// When the last was released.
    released: Instant,
    /// After a standstill, everything waits for a first child until this.
    patience: Instant,
    stale_age: TimeDelta,
}

/// A generation whose turn has come.
pub(super) struct Released {
    pub generation: Generation,
    /// It is too old to be worth pushing. Viewers still need its manifest, to know to skip it.
    pub is_stale: bool,
}

impl PublishQueue {
    pub fn new(had_audience: bool, max_delay: TimeDelta) -> Self {
        let gathered = if had_audience { Instant::NEVER } else { Instant::LONG_AGO };
        let stale_age = max_delay.scaled(STALE_AGE);
        Self {
            waiting: VecDeque::new(),
            had_audience,
            gathered,
            paced: None,
            released: Instant::LONG_AGO,
            patience: Instant::LONG_AGO,
            stale_age,
        }
    }

    pub fn push(&mut self, came: Instant, generation: Generation) {
        self.waiting.push_back((came, generation));
    }

    /// Has a generation that went out already go again, ahead of the rest.
    pub fn put_back(&mut self, now: Instant, came: Instant, generation: Generation) {
        self.waiting.push_front((came, generation));
        self.paced = self.paced.or(Some(now));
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
        let is_keyframe = generation.manifest().keyframe;
        let held_until = match self.gathered {
            Instant::NEVER if is_keyframe => self.patience.max(came + LONGEST_HOLD),
            Instant::NEVER => self.patience,
            gathered if is_keyframe || self.paced.is_some() => gathered,
            _ => came,
        };
        held_until.max(self.paced.unwrap_or(came)).clamp(came, came + self.stale_age)
    }

    pub fn pop(&mut self, now: Instant) -> Option<Released> {
        let &(came, _) = self.waiting.front()?;
        if self.had_audience && now - self.due().max(self.released) > STANDSTILL {
            (self.paced, self.patience) = (Some(now + GATHERING), now + LONGEST_HOLD);
        }
        let due = self.due();
        let (_, generation) = (due <= now).then(|| self.waiting.pop_front())??;
        let is_stale = now - came >= self.stale_age;
        let was_held = due > came && due == self.gathered;
        if !is_stale {
            self.released = now;
            let is_behind = !self.waiting.is_empty();
            let paces = (was_held || self.paced.is_some()) && self.gathered != Instant::NEVER;
            self.paced =
                (paces && is_behind).then(|| now + turn(generation.manifest(), now - came));
        }
        Some(Released { generation, is_stale })
    }
}

/// How long a generation that has waited until this `age` takes of a paced release.
fn turn(manifest: &Manifest, age: TimeDelta) -> TimeDelta {
    let pace = 1.0 + age.as_secs_f64() / CATCH_UP_TIME.as_secs_f64();
    let rate = manifest.bitrate.scaled(pace.clamp(LEAST_PACE, MOST_PACE));
    // So soon after a start, the stream's rate may seem far too low.
    rate.time_for(manifest.len.into()).min(STANDSTILL / 4)
}
