//! Playing verified generations in order, from a keyframe, at a steady delay and never too late.

use std::collections::VecDeque;

use super::delay::Delay;
use super::event::{Event, SkipReason, State};
use super::thrift;
use crate::tuning::{HANDOVER, HEAD_START, SCARCITY, WRITE_SLACK};
use crate::window::Window;
use crate::{Generation, GenerationId, Instant, Manifest, Span};

/// A missing generation is skipped this long before its deadline, to let the next one meet its own.
const SKIP_LEAD: Span = Span::millis(60);
/// How many generations must be ready before play starts, unless that takes over a second.
const PREROLL: u32 = 3;
/// A tab that is short of suppliers would only stall on so few.
const LONG_PREROLL: u32 = 8;
/// The origin dates its input up to this much early.
const DATING_SLACK: Span = Span::millis(60);
/// Play does not start from a keyframe older than this share of the limit: there would be no slack.
const FETCHABLE: f64 = 0.65;
/// Play starts only once nothing older than this share of the limit is missing.
const SAFE_AGE: f64 = 0.4;
/// A past that the viewer asked for is waited for until this share of the limit.
const GIVE_UP_AGE: f64 = 0.95;
/// About how long it takes to fetch the first generations.
const FETCH_TIME: Span = Span::millis(900);
/// A tab short of suppliers that has not started this long after the next keyframe starts from that.
const UNDERFED_TAB_PATIENCE: Span = Span::millis(500);
/// Other tabs wait this long.
const TAB_PATIENCE: Span = Span::secs(2);
/// An older keyframe than this takes a tab longer to catch up from than the next takes to come.
const TAB_PAST: Span = Span::millis(1_500);
/// A tab hands generations over this much early, which is what its player starts with in hand.
const TAB_LEAD: Span = Span::millis(500);

/// The window, and when its epoch began.
#[derive(Clone, Copy)]
pub(super) struct Timeline<'a> {
    pub window: &'a Window,
    pub began: Instant,
    /// How much later that may really have been.
    pub doubt: Span,
}

impl Timeline<'_> {
    fn born(&self, manifest: &Manifest) -> Instant {
        self.began + manifest.time
    }

    /// Whether what seems to have been `born` then may really have come after the viewer `asked`.
    fn may_follow(&self, born: Instant, asked: Instant) -> bool {
        born + self.doubt + DATING_SLACK >= asked
    }

    fn id(&self, seq: u32) -> GenerationId {
        GenerationId { epoch: self.window.epoch(), seq }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Looking for the keyframe to start at. The viewer has wanted the stream since `asked`.
    Tuning {
        asked: Instant,
    },
    /// Fetching from the keyframe `head`.
    Starting {
        asked: Instant,
        head: u32,
    },
    /// `head` is the next to play.
    Playing {
        head: u32,
    },
    Ended,
}

pub(super) struct Playout {
    phase: Phase,
    /// The first generation neither played nor reported skipped, once any has been played.
    expected: Option<GenerationId>,
    /// The last epoch's verified generations that are still to be played, with their times.
    leftovers: VecDeque<(Generation, Instant)>,
    pub delay: Delay,
    /// Its links are too narrow to catch up over, and its player has a buffer to fill.
    pub in_tab: bool,
    /// Its player keeps time itself, and is given each generation as soon as it can be.
    pub unpaced: bool,
    /// Too few of its lanes have suppliers for it to keep up.
    pub underfed: bool,
    /// Something has been skipped since the last keyframe.
    broken: bool,
    /// The most that a generation's age may be when it is handed over.
    limit: Span,
    wake: Instant,
}

impl Playout {
    pub fn new(max_delay: Span, now: Instant) -> Self {
        let limit = max_delay - max_delay.scaled(WRITE_SLACK).max(HANDOVER) - HANDOVER;
        Self {
            phase: Phase::Tuning { asked: now },
            expected: None,
            leftovers: VecDeque::new(),
            delay: Delay::new(limit - SKIP_LEAD * 2, now),
            in_tab: false,
            unpaced: false,
            underfed: false,
            broken: false,
            limit,
            wake: Instant::NEVER,
        }
    }

    pub fn next_timer(&self) -> Instant {
        self.wake
    }

    /// The next generation to play, once a start has been chosen.
    pub fn head(&self) -> Option<u32> {
        match self.phase {
            Phase::Starting { head, .. } | Phase::Playing { head } => Some(head),
            Phase::Tuning { .. } | Phase::Ended => None,
        }
    }

    pub fn has_played(&self) -> bool {
        self.expected.is_some()
    }

    pub fn is_playing(&self) -> bool {
        matches!(self.phase, Phase::Playing { .. })
    }

    /// Since when the viewer has been waiting for a keyframe to start at, if it is.
    pub fn tuning_since(&self) -> Option<Instant> {
        match self.phase {
            Phase::Tuning { asked } => Some(asked),
            _ => None,
        }
    }

    /// The first generation that will not be due for a while.
    pub fn urgent_before(&self, now: Instant, timeline: Timeline) -> u32 {
        let Some(head) = self.head() else { return 0 };
        let due = |manifest: &Manifest| {
            timeline.born(manifest) + self.delay.current() < now + Span::millis(300)
        };
        (head..timeline.window.seqs().end)
            .find(|&seq| !timeline.window.manifest(seq).is_none_or(due))
            .unwrap_or(head)
    }

    /// Looks for a new place to start, since the viewer has been away until `back`.
    pub fn retune(&mut self, back: Instant) {
        if self.phase != Phase::Ended {
            self.phase = Phase::Tuning { asked: back };
        }
    }

    /// The origin has restarted. What is ready of its last epoch is still played.
    pub fn end_epoch(&mut self, now: Instant, timeline: Option<Timeline>) {
        if let (Phase::Playing { head }, Some(timeline)) = (self.phase, timeline) {
            let ready = (head..timeline.window.seqs().end)
                .filter_map(|seq| timeline.window.generation(seq));
            self.leftovers.extend(
                ready.map(|generation| (generation.clone(), timeline.born(generation.manifest()))),
            );
        }
        self.retune(self.tuning_since().unwrap_or(now - self.limit));
    }

    /// Chooses where to start, if it can yet. Manifests may still be on their way, so unless it is
    /// `impatient` it waits for an unbroken run of them that reaches back far enough.
    pub fn tune(
        &mut self,
        now: Instant,
        timeline: Timeline,
        impatient: bool,
        plenty: impl Fn(u32) -> bool,
    ) -> Option<u32> {
        let asked = self.tuning_since()?;
        let window = timeline.window;
        let age = |manifest: &Manifest| now - timeline.born(manifest);
        let fetchable = |manifest: &&Manifest| age(manifest) < self.limit.scaled(FETCHABLE);
        let resume = self.expected.filter(|id| id.epoch == window.epoch()).map(|id| id.seq);
        if let Some(head) =
            resume.filter(|&seq| window.manifest(seq).is_some_and(|it| fetchable(&it)))
        {
            self.phase = Phase::Playing { head };
            return Some(head);
        }

        let (mut wanted, mut earlier, mut complete) = (None, None, true);
        for seq in (resume.unwrap_or(0)..window.seqs().end).rev() {
            let Some(manifest) = window.manifest(seq) else {
                complete = false;
                if impatient && seq >= window.seqs().start { continue } else { break }
            };
            if !fetchable(&manifest) {
                break;
            } else if manifest.keyframe && timeline.may_follow(timeline.born(manifest), asked) {
                wanted = Some(manifest);
            } else if manifest.keyframe {
                earlier = Some(manifest);
                break;
            }
        }
        if !complete && !impatient {
            return None;
        }
        let delay = self.delay.target();
        let start = (wanted.filter(|it| age(it) + FETCH_TIME >= delay))
            .or(earlier.filter(|it| match plenty(it.id.seq) {
                true if self.in_tab => age(it) <= TAB_PAST,
                true => age(it) <= delay + HEAD_START,
                false => age(it) <= delay + HEAD_START - SCARCITY,
            }))
            .or(wanted)
            .or(window.newest().filter(|it| it.last))?;
        self.phase = Phase::Starting { asked, head: start.id.seq };
        self.delay.restart(now);
        Some(start.id.seq)
    }

    /// Plays what is due and skips what is too late.
    pub fn advance(
        &mut self,
        now: Instant,
        timeline: Option<Timeline>,
        is_corrupt: impl Fn(u32) -> bool,
        events: &mut VecDeque<Event>,
    ) {
        self.wake = Instant::NEVER;
        while let Some((generation, born)) = self.leftovers.front().cloned() {
            if !self.offer(now, generation, born, SkipReason::OriginRestart, events) {
                return;
            }
            self.leftovers.pop_front();
        }
        let Some(timeline) = timeline else { return };
        if let Phase::Starting { asked, head } = self.phase {
            self.start(now, asked, head, timeline);
        }
        while let Phase::Playing { head } = self.phase {
            let id = timeline.id(head);
            let gap = match self.expected {
                Some(expected) if expected.epoch != id.epoch => SkipReason::OriginRestart,
                _ => SkipReason::Outage,
            };
            let mut next = head + 1;
            if let Some(generation) = timeline.window.generation(head) {
                if !self.offer(
                    now,
                    generation.clone(),
                    timeline.born(generation.manifest()),
                    gap,
                    events,
                ) {
                    return;
                }
            } else {
                // Without its manifest, it is no younger than the next that has one.
                let seqs = timeline.window.seqs();
                let Some(known) =
                    (head.max(seqs.start)..seqs.end).find_map(|seq| timeline.window.manifest(seq))
                else {
                    return;
                };
                let expiry = timeline.born(known) + self.limit - SKIP_LEAD;
                if now < expiry && head >= seqs.start && !self.is_useless(head, timeline.window) {
                    self.wake = expiry;
                    return;
                }
                next = next.max(seqs.start);
                self.skip_to(
                    timeline.id(next),
                    if is_corrupt(head) { SkipReason::Corrupt } else { SkipReason::Late },
                    events,
                );
            }
            if self.phase != Phase::Ended {
                self.phase = Phase::Playing { head: next };
            }
        }
    }

    /// Whether a tab would gain nothing by waiting for `head`. After a skip its picture stands
    /// still, and ages, until the next keyframe.
    fn is_useless(&self, head: u32, window: &Window) -> bool {
        let is_restart = |seq| window.generation(seq).is_some_and(|it| it.manifest().keyframe);
        self.in_tab && self.broken && (head..window.seqs().end).any(is_restart)
    }

    fn start(&mut self, now: Instant, asked: Instant, head: u32, timeline: Timeline) {
        let window = timeline.window;
        let age =
            window.manifest(head).map_or(self.limit, |manifest| now - timeline.born(manifest));
        let hurry = age > (self.delay.current() + Span::secs(1)).min(self.limit - Span::secs(1));
        let needed = head..head
            + match self.in_tab {
                true if self.underfed => LONG_PREROLL,
                false if hurry => 1,
                _ => PREROLL,
            };
        let ready = |seqs: std::ops::Range<u32>| {
            seqs.into_iter().all(|seq| window.generation(seq).is_some())
        };
        if age >= self.limit - SKIP_LEAD {
            self.phase = Phase::Tuning { asked };
        } else if ready(needed) && self.can_keep_up(now, head, timeline) {
            self.phase = Phase::Playing { head };
        } else if let Some(later) = window.manifests().find(|it| it.keyframe && it.id.seq > head) {
            // The stream has overtaken the fetching of its past. That past is worth a wait only if
            // the viewer asked for it.
            let asked_for =
                timeline.may_follow(now - age, asked) && age < self.limit.scaled(GIVE_UP_AGE);
            let patience = if self.underfed { UNDERFED_TAB_PATIENCE } else { TAB_PATIENCE };
            // A tab's links are wide enough to catch up on what it has missed of a light stream.
            let persists = asked_for && self.has_played() && thrift::is_light(window.bitrate());
            if self.in_tab && !persists && now - timeline.born(later) > patience {
                self.phase = Phase::Starting { asked, head: later.id.seq };
            } else if !asked_for
                && ready(later.id.seq..later.id.seq + PREROLL)
                && self.can_keep_up(now, later.id.seq, timeline)
            {
                self.phase = Phase::Playing { head: later.id.seq };
            }
        }
    }

    /// Whether the first generation missing after `head` has time in hand. A past that is fetched
    /// more slowly than it plays never gets there, and starting on it would only end in skips.
    fn can_keep_up(&self, now: Instant, head: u32, timeline: Timeline) -> bool {
        let window = timeline.window;
        let missing = (head..window.seqs().end).find(|&seq| window.generation(seq).is_none());
        let safe = self.limit.scaled(SAFE_AGE).max(self.delay.usual_age() + Span::secs(1));
        missing
            .and_then(|seq| window.manifest(seq))
            .is_none_or(|it| now - timeline.born(it) <= safe)
    }

    /// Plays a generation if it is due, or skips it if it is too late. `false` if it must wait.
    fn offer(
        &mut self,
        now: Instant,
        generation: Generation,
        born: Instant,
        gap: SkipReason,
        events: &mut VecDeque<Event>,
    ) -> bool {
        let due = born + self.delay.current() - if self.in_tab { TAB_LEAD } else { Span::ZERO };
        if now < due && !self.unpaced {
            self.wake = due;
            return false;
        }
        let id = generation.id();
        let next = GenerationId { seq: id.seq + 1, ..id };
        self.skip_to(id, gap, events);
        if generation.manifest().last {
            self.phase = Phase::Ended;
            events.push_back(Event::State(State::Ended));
        } else if now > born + self.limit {
            self.skip_to(next, SkipReason::Late, events);
        } else {
            self.delay.on_play(now, now - born);
            self.expected = Some(next);
            self.broken &= !generation.manifest().keyframe;
            events.push_back(Event::Play {
                generation,
                delay: now - born,
                deadline: born + self.limit + HANDOVER,
            });
        }
        true
    }

    fn skip_to(&mut self, until: GenerationId, reason: SkipReason, events: &mut VecDeque<Event>) {
        if let Some(from) = self.expected.filter(|&from| from < until) {
            events.push_back(Event::Skip { from, until, reason });
            (self.expected, self.broken) = (Some(until), true);
        }
    }
}
