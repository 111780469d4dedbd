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
/// A generation that could have gone this long ago shows that we, or the disk, stood still...
const STANDSTILL: Span = Span::millis(1_200);
/// ...and children that gave up on us meanwhile begin to return in about this long.
const WAKING: Span = Span::millis(600);
/// A backlog goes this many times as fast as the stream. New input waits behind it, and would be lost
/// if we failed again meanwhile.
const DRAIN: f64 = 2.0;

pub(super) struct Release {
    /// Each with when its first byte came.
    waiting: VecDeque<(Instant, Generation)>,
    /// There has been a child, or an earlier run.
    had_audience: bool,
    /// When the children will have gathered: never, while there are none.
    gathered: Instant,
    /// When the first of those to be held came, and how long it was held.
    held: (Instant, Span),
    /// While a backlog drains, when its next generation may go. They all bear the same early date.
    draining: Option<Instant>,
}

impl Release {
    pub fn new(had_audience: bool) -> Self {
        let gathered = if had_audience { Instant::NEVER } else { Instant::LONG_AGO };
        Self {
            waiting: VecDeque::new(),
            had_audience,
            gathered,
            held: (Instant::ZERO, Span::ZERO),
            draining: None,
        }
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

    /// Starts to drain what has piled up in a standstill, unless that was `longest` ago or more.
    /// Returns when the first of it came.
    pub fn notice_backlog(&mut self, now: Instant, longest: Span) -> Option<Instant> {
        let &(came, _) = self.waiting.front().filter(|_| self.had_audience)?;
        let is_overdue = now - self.due().max(came) > STANDSTILL;
        (is_overdue && self.draining.is_none() && now - came < longest).then(|| {
            self.draining = Some(now + WAKING);
            came
        })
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
        let paced = self.draining.map_or(paced, |next| came.max(next));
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
        let is_drained = self.waiting.is_empty() && now - came < STANDSTILL;
        let Manifest { bitrate, len, .. } = *generation.manifest();
        // So soon after a standstill, the stream's rate may seem far too low.
        let next = due + bitrate.scaled(DRAIN).time_for(len.into()).min(STANDSTILL / 4);
        if self.draining.is_some() {
            self.draining = (!is_drained).then_some(next);
            self.held = (came, Span::ZERO);
        }
        Some(generation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{at, full_generation};

    /// When each generation goes out, in ms, if they become durable at these times with these dates.
    fn releases(input: impl Iterator<Item = (i64, i64)>) -> Vec<i64> {
        let (mut release, mut input, mut times) = (Release::new(false), input.peekable(), vec![]);
        for millis in 0..40_000 {
            release.note_children(at(millis), true);
            while let Some((_, date)) = input.next_if(|&(durable, _)| durable <= millis) {
                release.push(at(date), full_generation(0));
            }
            release.notice_backlog(at(millis), Span::millis(3_600));
            times.extend(std::iter::from_fn(|| release.pop(at(millis))).map(|_| millis));
        }
        times
    }

    /// A generation every 150 ms for half a minute, but for a standstill that begins at 9 s.
    fn stream(standstill_ms: i64) -> impl Iterator<Item = (i64, i64)> {
        let (began, ended) = (9_000, 9_000 + standstill_ms);
        (0..200).map(|seq| seq * 150).map(move |came| match (began..ended).contains(&came) {
            true => (ended, began),
            false => (came + 150, came),
        })
    }

    #[test]
    fn a_steady_stream_is_never_held() {
        assert!(releases(stream(0)).into_iter().eq(stream(0).map(|(durable, _)| durable)));
    }

    #[test]
    fn a_backlog_waits_for_children_and_then_drains_steadily_in_a_few_seconds() {
        let times = releases(stream(3_000));
        assert_eq!(times[60], 12_000 + WAKING.as_millis());
        assert!(times[60..100].windows(2).all(|pair| pair[1] - pair[0] > 70), "{times:?}");
        let waits = times.iter().zip(stream(3_000)).map(|(went, (durable, _))| went - durable);
        assert!(waits.skip(110).all(|wait| wait == 0), "{times:?}");
    }

    #[test]
    fn a_backlog_too_old_to_be_played_holds_nothing_up() {
        assert!(releases(stream(6_000)).into_iter().eq(stream(6_000).map(|(durable, _)| durable)));
    }
}
