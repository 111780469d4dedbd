//! Joins the plays of successive subscriptions into one stream, at keyframes.
//!
//! Renditions share the origin's clock, and their keyframes are dated almost alike. So order across
//! a switch is by date, and the new rendition begins at its first keyframe after the last play.
//!
//! Two origins' dates may differ by any amount, so across a takeover a keyframe is also known by its name.
//! One that comes again shows the lag of an origin that could not measure that itself. See journal 5053.

use std::collections::VecDeque;

use crate::tuning::{HANDOVER, LONGEST_FEED_LAG, SKEW};
use crate::viewer::event::{Event, SkipReason};
use crate::{Epoch, Generation, GenerationId, Instant, Manifest, TimeDelta};

/// A date this long after a keyframe is not taken for it, whatever the skew and the clock's error.
const CLEAR: TimeDelta = TimeDelta::millis(450);

/// A keyframe is remembered by name for this long. In a looped video it comes again by right, and
/// an origin leaves out only the names that recur within half a minute.
const NAME_MEMORY: TimeDelta = TimeDelta::secs(20);

/// A point in the broadcast that is the same in every rendition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position(Epoch, TimeDelta);

impl Position {
    pub fn of(manifest: &Manifest) -> Self {
        // A term whose feed lags gives later dates to the same video.
        let lag = manifest.later_term().map_or(TimeDelta::ZERO, |_| manifest.feed_lag());
        Self(manifest.id.epoch.run(), manifest.time - lag)
    }

    pub fn plus(self, time: TimeDelta) -> Self {
        Self(self.0, self.1 + time)
    }
}

#[derive(Clone, Copy)]
struct LastPlay {
    /// The first generation that has been neither played nor reported skipped.
    expected: GenerationId,
    position: Position,
    /// The standby signed it.
    is_standbys: bool,
    /// The date of the first play of all.
    first_date: Instant,
    at: Instant,
    delay: TimeDelta,
}

/// A keyframe that has been played.
#[derive(Clone, Copy)]
struct Named {
    /// Its [`Manifest::picture_id`].
    id: u32,
    at: Instant,
    date: Instant,
}

/// A switch that has yet to reach its keyframe.
#[derive(Clone, Copy)]
struct Cut {
    /// The old rendition's keyframe, if it was played right up to that.
    at: Option<Position>,
    /// Positions do not compare across a change of origin, so then a keyframe must be dated after this.
    frontier: Instant,
    /// The last play was an earlier viewer's.
    is_resumption: bool,
}

impl Cut {
    fn gap(self, last: LastPlay, until: GenerationId) -> Event {
        let reason = if self.is_resumption { SkipReason::Outage } else { SkipReason::Switch };
        Event::Skip { from: last.expected, until, reason }
    }
}

#[derive(Default)]
pub(crate) struct Splicer {
    last: Option<LastPlay>,
    pub last_skip: Option<Instant>,
    /// The latest keyframe played.
    keyframe: Option<Position>,
    /// The latest that had names, oldest first.
    names: VecDeque<Named>,
    /// A run that has brought one of those again, and how much later it dated that.
    shown_lag: Option<(Epoch, TimeDelta)>,
    cut: Option<Cut>,
    /// What a rendition that was left had in hand, when it was left, and the delay that it kept.
    remainder: Option<(VecDeque<Event>, Instant, TimeDelta)>,
}

impl Splicer {
    /// One for a new viewer that feeds the same player. See [`Self::cut`] for the `frontier`.
    pub fn successor(&self, frontier: Instant) -> Self {
        let frontier = self.cut.map_or(frontier, |cut| cut.frontier.max(frontier));
        let cut = self.last.map(|_| Cut { at: None, frontier, is_resumption: true });
        Self { cut, names: self.names.clone(), remainder: None, ..*self }
    }

    fn is_resuming(&self) -> bool {
        self.cut.is_some_and(|cut| cut.is_resumption)
    }

    /// An earlier viewer's play says what may follow, and nothing of how this one is doing.
    fn own_last(&self) -> Option<LastPlay> {
        self.last.filter(|_| !self.is_resuming())
    }

    /// When something was last played, and how far behind the origin.
    pub fn last_play(&self) -> Option<(Instant, TimeDelta)> {
        self.own_last().map(|last| (last.at, last.delay))
    }

    /// From when on another rendition's keyframes are wanted. One that has just been played is not,
    /// though its date there may seem a little later.
    pub fn wanted_since(&self) -> Option<Instant> {
        let last = self.own_last()?;
        let since_keyframe = self.keyframe.map_or(CLEAR, |keyframe| last.position.1 - keyframe.1);
        Some(last.at - last.delay + CLEAR - since_keyframe.clamp(TimeDelta::ZERO, CLEAR))
    }

    /// Whether what was played last was of this `rendition`.
    pub fn has_played(&self, rendition: u8) -> bool {
        self.own_last().is_some_and(|last| last.expected.epoch.rendition == rendition)
    }

    /// How far it has played.
    pub fn position(&self) -> Option<Position> {
        self.own_last().map(|last| last.position)
    }

    /// Whether another rendition could begin with this event, if dates were `skew` apart.
    pub fn can_begin_with(&self, now: Instant, event: &Event, skew: TimeDelta) -> bool {
        let Event::Play { generation, deadline, delay } = event else { return false };
        let position = Position::of(generation.manifest());
        let follows = self.last.is_none_or(|last| position.plus(skew) > last.position)
            && self.keyframe.is_none_or(|played| position > played.plus(SKEW));
        let is_repeat = self.cut.zip(self.last).is_some_and(|(cut, last)| {
            let date = now - *delay - generation.manifest().feed_lag();
            position.0 != last.position.0 && date < cut.frontier
        });
        let is_repeat = is_repeat || self.may_go_back(now, generation.manifest(), *delay);
        generation.manifest().keyframe && follows && !is_repeat && now + HANDOVER <= *deadline
    }

    /// Whether a keyframe of another run has been played, or may be older than what has.
    fn may_go_back(&self, now: Instant, manifest: &Manifest, delay: TimeDelta) -> bool {
        let run = manifest.id.epoch.run();
        let Some(last) = self.last.filter(|last| last.position.0 != run) else { return false };
        let shown = self.shown_lag.filter(|&(of, _)| of == run);
        let lag = shown.map_or(LONGEST_FEED_LAG, |(_, lag)| lag + SKEW);
        // The origin that began our epoch has the same encoder, so names show any repeat since we began to play.
        let has_same_names = last.position.0.is_standby() == run.is_standby();
        let unnamed_until = if has_same_names { last.first_date } else { last.at - last.delay };
        let may_be_older = manifest.is_lag_unknown()
            && last.is_standbys != run.is_standby()
            && now - delay - lag < unnamed_until;
        may_be_older || self.played_before(now, manifest).is_some()
    }

    fn played_before(&self, now: Instant, manifest: &Manifest) -> Option<&Named> {
        let id = manifest.picture_id()?;
        self.names.iter().find(|it| it.id == id && now - it.at < NAME_MEMORY)
    }

    /// What comes from now on is of another rendition. `at` is the keyframe that the old one had reached.
    pub fn cut(&mut self, at: Option<Position>, frontier: Instant) {
        // If nothing has been passed on since the last cut, the player is still where that left it.
        self.cut = Some(match self.cut {
            Some(first) => Cut { frontier: first.frontier.max(frontier), ..first },
            None => Cut { at, frontier, is_resumption: false },
        });
    }

    /// Keeps the `plays` that the old rendition had in hand, to fill the wait for the new one at their
    /// usual `delay`. They end before the first keyframe `since` which the new one may begin.
    pub fn keep(
        &mut self,
        now: Instant,
        (mut plays, delay): (VecDeque<Event>, TimeDelta),
        since: Instant,
    ) {
        let is_kept = |event: &&Event| {
            matches!(event, Event::Play { generation, delay, .. }
                if !generation.manifest().keyframe || now - *delay + CLEAR < since)
        };
        plays.truncate(plays.iter().take_while(is_kept).count());
        if !plays.is_empty() {
            self.remainder = Some((plays, now, delay));
        }
    }

    /// The clock has lost time, so the age of what was kept is unknown.
    pub fn forget_remainder(&mut self) {
        self.remainder = None;
    }

    /// When the next of the plays that were kept is due.
    #[inline]
    pub fn next_timer(&self) -> Instant {
        match self.remainder.as_ref().map(|(plays, left, usual)| (plays.front(), *left + *usual)) {
            Some((Some(Event::Play { delay, .. }), due)) => due - *delay,
            _ => Instant::NEVER,
        }
    }

    /// Passes on those of the plays that were kept which are due `by` then.
    pub fn play_remainder(&mut self, now: Instant, by: Instant, out: &mut VecDeque<Event>) {
        while self.next_timer() <= by
            && let Some((plays, left, _)) = &mut self.remainder
        {
            match plays.pop_front() {
                Some(Event::Play { generation, delay, deadline })
                    if now + HANDOVER <= deadline
                        && self.last.is_some_and(|it| it.expected == generation.id()) =>
                {
                    let play = Event::Play { generation, delay: delay + (now - *left), deadline };
                    let cut = self.cut.take();
                    self.record(now, play, out);
                    self.cut = cut;
                }
                _ => self.remainder = None,
            }
        }
    }

    /// Passes an event on, unless it is a play or a skip from before the new rendition begins.
    #[inline]
    pub fn pass(&mut self, now: Instant, event: Event, out: &mut VecDeque<Event>) {
        if let Event::Play { generation, delay, .. } = &event
            && self.may_go_back(now, generation.manifest(), *delay)
        {
            if let Some(played) = self.played_before(now, generation.manifest()) {
                self.shown_lag = Some((generation.id().epoch.run(), now - *delay - played.date));
            }
            self.cut(None, Instant::LONG_AGO);
        }
        if let Event::Play { generation, .. } = &event
            && self.is_resuming()
            && self.last.is_some_and(|last| last.expected == generation.id())
        {
            self.cut = None;
        }
        // Only at the very keyframe that the old rendition reached is an earlier date known to be skew.
        let reached = self.cut.and_then(|cut| cut.at);
        let skew = |it: &Generation| {
            let is_that = reached.is_some_and(|at| Position::of(it.manifest()).plus(SKEW) >= at);
            if is_that { SKEW } else { TimeDelta::ZERO }
        };
        match &event {
            Event::Play { generation, .. } if self.cut.is_some() => {
                // What was kept comes first, and may itself reach past this keyframe.
                if self.can_begin_with(now, &event, skew(generation)) {
                    self.play_remainder(now, Instant::NEVER, out);
                }
                if !self.can_begin_with(now, &event, skew(generation)) {
                    return;
                }
            }
            Event::Skip { .. } if self.cut.is_some() => return,
            _ => {}
        }
        self.record(now, event, out);
    }

    /// The broadcast has nothing from `end` on, so no keyframe will close a gap that is open.
    pub fn end(&mut self, now: Instant, end: GenerationId, out: &mut VecDeque<Event>) {
        self.play_remainder(now, Instant::NEVER, out);
        if let Some((cut, last)) = self.cut.take().zip(self.last)
            && last.expected != end
        {
            self.record(now, cut.gap(last, end), out);
        }
    }

    /// Passes an event on, after the gap that it ends, if any.
    #[inline]
    fn record(&mut self, now: Instant, event: Event, out: &mut VecDeque<Event>) {
        match &event {
            Event::Skip { until, .. } => {
                self.last_skip = Some(now);
                self.last.iter_mut().for_each(|it| it.expected = *until);
            }
            Event::Play { generation, delay, .. } => {
                let (id, position) = (generation.id(), Position::of(generation.manifest()));
                if let Some((cut, last)) = self.cut.take().zip(self.last)
                    && (cut.at.is_none_or(|at| position > at.plus(SKEW))
                        || generation.manifest().is_date_shared())
                {
                    out.push_back(cut.gap(last, id));
                }
                if generation.manifest().keyframe {
                    self.keyframe = Some(position);
                    self.names.retain(|it| now - it.at < NAME_MEMORY);
                    let named = |id| Named { id, at: now, date: now - *delay };
                    self.names.extend(generation.manifest().picture_id().map(named));
                }
                let (expected, delay) = (id.next(), *delay);
                let is_standbys = generation.manifest().term().is_standby();
                let first_date = self.last.map_or(now - delay, |it| it.first_date);
                self.last =
                    Some(LastPlay { expected, position, is_standbys, first_date, at: now, delay });
            }
            _ => {}
        }
        out.push_back(event);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{EPOCH, KEYFRAME_EVERY, at, generation, key};

    fn play(generation: Generation) -> Event {
        Event::Play { generation, delay: TimeDelta::ZERO, deadline: Instant::NEVER }
    }

    #[test]
    fn a_gap_is_reported_though_a_second_switch_ends_it_at_a_keyframe() {
        let keyframe = |rendition, seq| generation(Epoch { rendition, ..EPOCH }, seq, 100);
        let (first, later) = (keyframe(0, 0), keyframe(2, 2 * KEYFRAME_EVERY));
        let (mut splicer, mut out) = (Splicer::default(), VecDeque::new());
        splicer.pass(at(0), play(first.clone()), &mut out);
        splicer.cut(None, Instant::LONG_AGO);
        splicer.cut(Some(Position::of(later.manifest())), Instant::LONG_AGO);
        splicer.pass(at(0), play(later), &mut out);
        assert!(matches!(out[1], Event::Skip { from, .. } if from == first.id().next()));
    }

    /// What a successor passes on of `offered`, after generations 0 to 24 of [`EPOCH`]: the first
    /// generation played, and whether a gap came before it.
    fn resumed(offered: Epoch, from: u32, frontier: Instant) -> Option<(u32, bool)> {
        let (mut splicer, mut out) = (Splicer::default(), VecDeque::new());
        (0..25).for_each(|seq| splicer.pass(at(0), play(generation(EPOCH, seq, 100)), &mut out));
        // A session that plays nothing forgets nothing.
        let mut splicer = splicer.successor(frontier).successor(Instant::LONG_AGO);
        assert!(splicer.last_play().is_none());
        out.clear();
        for seq in from..70 {
            let now = at(0) + TimeDelta::millis(100 * i64::from(seq));
            splicer.pass(now, play(generation(offered, seq, 100)), &mut out);
        }
        let has_gap = matches!(out.front()?, Event::Skip { reason: SkipReason::Outage, .. });
        let Event::Play { generation, .. } = &out[usize::from(has_gap)] else { panic!() };
        Some((generation.id().seq, has_gap))
    }

    #[test]
    fn a_successor_repeats_nothing_of_any_rendition_or_origin_and_reports_every_gap() {
        let (lower, never) = (Epoch { rendition: 1, ..EPOCH }, Instant::LONG_AGO);
        assert_eq!(resumed(EPOCH, 20, never), Some((25, false)));
        assert_eq!(resumed(EPOCH, 40, never), Some((40, true)));
        assert_eq!(resumed(lower, 20, never), Some((40, true)));
        let (earlier, later) =
            (Epoch { count: EPOCH.count - 1, ..EPOCH }, Epoch { count: EPOCH.count + 1, ..EPOCH });
        assert_eq!(resumed(later, 0, at(0) + TimeDelta::millis(2_500)), Some((40, true)));
        assert_eq!(resumed(earlier, 0, never), None);
    }

    /// A second step down, or a rough reading of the clock, lets the new rendition start before `since`.
    #[test]
    fn a_new_rendition_that_starts_within_what_was_kept_repeats_none_of_it() {
        let (mut splicer, mut out) = (Splicer::default(), VecDeque::new());
        let old = |seq| play(generation(EPOCH, seq, 100));
        let new = |seq| play(generation(Epoch { rendition: 1, ..EPOCH }, seq, 100));
        splicer.pass(at(0), old(17), &mut out);
        splicer.keep(at(0), ((18..25).map(old).collect(), TimeDelta::secs(2)), at(1_000));
        splicer.cut(None, Instant::LONG_AGO);
        (20..42).for_each(|seq| splicer.pass(at(0), new(seq), &mut out));
        let played = out.iter().filter_map(|event| match event {
            Event::Play { generation, .. } => Some(generation.id().seq),
            _ => None,
        });
        assert_eq!(Vec::from_iter(played), Vec::from_iter((17..25).chain(40..42)));
    }

    #[test]
    fn a_switch_at_a_keyframe_that_shares_its_date_is_reported_as_a_gap() {
        let reports_gap = |extensions| {
            let next = generation(Epoch { rendition: 1, ..EPOCH }, KEYFRAME_EVERY, 100);
            let manifest = Manifest { extensions, ..next.manifest().clone() };
            let (mut splicer, mut out) = (Splicer::default(), VecDeque::new());
            splicer.pass(at(0), play(generation(EPOCH, 0, 100)), &mut out);
            splicer.cut(Some(Position::of(&manifest)), Instant::LONG_AGO);
            splicer.pass(at(0), play(Generation::sign(manifest, vec![0], &key())), &mut out);
            matches!(out[1], Event::Skip { .. })
        };
        let mut shared = crate::wire::SignedExtensions::default();
        shared.set(crate::wire::manifest_fields::SHARED_DATE, &());
        assert!(reports_gap(shared));
        assert!(!reports_gap(Default::default()));
    }
}
