//! An unbroken stretch in which a viewer is connected.
//!
//! What it wanted and was owed depends on when the interval ends, so plays are kept as runs, of which
//! a healthy viewer has one, and settled then.

use std::ops::Range;

use swarmcast_proto::{Instant, TimeDelta};

use super::steps::Steps;
use super::sums::Fraction;
use super::{Ledger, Metrics};
use crate::source::Source;

/// Generations played in time, with no byte missing between them.
#[derive(Clone, Debug)]
struct Run {
    generations: Range<u32>,
    watchable: bool,
}

impl Run {
    /// The frames that lie wholly within it.
    fn frames(&self, ledger: &Ledger) -> Range<u32> {
        let first = ledger.entry(self.generations.start);
        let last = ledger.entry(self.generations.end - 1);
        first.frames.start + u32::from(!first.starts_frame)..last.frames.end
    }
}

/// What a viewer's settled intervals add up to.
#[derive(Clone, Copy, Debug, Default)]
pub struct ViewerTotals {
    pub served: Fraction,
    pub on_time: Fraction,
    /// The frames that its owed generations hold.
    pub owed_frames: u64,
}

#[derive(Clone, Debug)]
pub struct ConnectedInterval {
    first_wanted_frame: u32,
    /// No generation of an earlier time is owed.
    owed_since: Instant,
    /// The viewer had played before the fault from which this interval is the return.
    resumed: bool,
    runs: Vec<Run>,
}

impl ConnectedInterval {
    /// The viewer asked to watch.
    pub fn first(at: Instant, ledger: &Ledger) -> Self {
        let first_wanted_frame = ledger.source().keyframe_from(Source::frame_from(at));
        Self { first_wanted_frame, owed_since: at, resumed: false, runs: Vec::new() }
    }

    /// The viewer came back from a fault.
    pub fn after_fault(at: Instant, has_played: bool, ledger: &Ledger) -> Self {
        let interval = Self::first(at, ledger);
        Self {
            owed_since: Source::time_of(interval.first_wanted_frame),
            resumed: has_played,
            ..interval
        }
    }

    /// The times of the generations that it can be owed.
    pub fn owed_times(&self, ledger: &Ledger) -> Range<Instant> {
        self.owed_since..ledger.horizon()
    }

    /// The viewer played generation `index` in time.
    pub fn played(&mut self, index: u32, watchable: bool, ledger: &Ledger) {
        match self.runs.last_mut() {
            Some(run)
                if run.generations.end == index
                    && run.watchable == watchable
                    && ledger.entry(index).follows_on =>
            {
                run.generations.end += 1;
            }
            _ => self.runs.push(Run { generations: index..index + 1, watchable }),
        }
    }

    /// The interval ends at `at`. `first_played` is the first generation of the viewer's session.
    pub fn settle(
        self,
        at: Instant,
        first_played: Option<u32>,
        totals: &mut ViewerTotals,
        ledger: &Ledger,
        metrics: &mut Metrics,
    ) {
        let not_yet_due = at - ledger.max_delay + TimeDelta::micros(1);
        totals.served.merge(self.settle_frames(not_yet_due, ledger, metrics));
        if let Some(first_played) = first_played {
            self.settle_generations(first_played, not_yet_due, totals, ledger, metrics);
        }
    }

    fn settle_frames(
        &self,
        not_yet_due: Instant,
        ledger: &Ledger,
        metrics: &mut Metrics,
    ) -> Fraction {
        let first = self.first_wanted_frame;
        let due = first..Source::frame_from(not_yet_due).max(first);
        let timeline = &mut metrics.timeline;
        let mut wanted = count(ledger.wantable(due.clone()), &mut timeline.wanted_by_frame);
        let mut watchable = 0;
        let mut first_picture = due.end;
        for run in &self.runs {
            let frames = run.frames(ledger);
            let early = ledger.wantable(frames.start.max(due.end)..frames.end);
            wanted += count(early, &mut timeline.wanted_by_frame);
            if run.watchable && frames.end > first {
                let seen = ledger.wantable(frames.start.max(first)..frames.end);
                watchable += count(seen, &mut timeline.watchable_by_frame);
                first_picture = first_picture.min(frames.start);
            }
        }
        let waited: u64 = ledger.wantable(first..first_picture).map(|part| part.len() as u64).sum();
        let unserved = &mut metrics.unserved;
        *if self.resumed { &mut unserved.after_return } else { &mut unserved.before_first_play } +=
            waited;
        unserved.mid_stream += wanted - watchable - waited;
        Fraction { part: watchable, whole: wanted }
    }

    fn settle_generations(
        &self,
        first_played: u32,
        not_yet_due: Instant,
        totals: &mut ViewerTotals,
        ledger: &Ledger,
        metrics: &mut Metrics,
    ) {
        let first = ledger.generation_from(self.owed_since).max(first_played);
        let horizon = ledger.generation_from(ledger.horizon());
        let due_end = ledger.generation_from(not_yet_due).max(first);
        let within = |run: &Run, start: u32| run.generations.start.max(start)..run.generations.end;
        let counted = |range: Range<u32>| ledger.owable(range.start..range.end.min(horizon));
        let early = self.runs.iter().map(|run| within(run, due_end));
        let owed = early.chain(std::iter::once(first..due_end)).flat_map(counted).inspect(|part| {
            let frames = ledger.entries[part.start as usize..part.end as usize].iter();
            totals.owed_frames += frames.map(|entry| entry.frames.len() as u64).sum::<u64>();
        });
        let whole = count(owed, &mut metrics.timeline.owed_by_generation);
        let played = self.runs.iter().map(|run| within(run, first)).flat_map(counted);
        let part = count(played, &mut metrics.timeline.played_by_generation);
        totals.on_time.merge(Fraction { part, whole });
    }
}

/// Marks one more viewer along `stretches`, and returns their length.
fn count(stretches: impl Iterator<Item = Range<u32>>, viewers: &mut Steps) -> u64 {
    stretches.inspect(|part| viewers.add(part.clone(), 1)).map(|part| part.len() as u64).sum()
}
