//! Playing verified generations in order, from a keyframe, at a steady delay and never too late.

mod start;

use std::collections::VecDeque;

use super::delay::Delay;
use super::event::{Event, SkipReason, State};
use crate::tuning::{HANDOVER, WRITE_SLACK};
use crate::window::Window;
use crate::{Generation, GenerationId, Instant, Manifest, Span};

/// A missing generation is skipped this long before its deadline, to let the next one meet its own.
const SKIP_LEAD: Span = Span::millis(60);
/// A generation dated this long after the last one played follows an outage, or a standstill.
const LEAP: Span = Span::millis(1_500);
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
    /// The date of the last one played, or never.
    last_born: Instant,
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
            last_born: Instant::NEVER,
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

    /// Plays a generation if it is due, or skips it if it is too late. `false` if it must wait.
    fn offer(
        &mut self,
        now: Instant,
        generation: Generation,
        born: Instant,
        gap: SkipReason,
        events: &mut VecDeque<Event>,
    ) -> bool {
        if born - self.last_born > LEAP {
            self.delay.on_leap(now - born);
        }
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
            (self.expected, self.last_born) = (Some(next), born);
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
