//! An unbroken stretch in which a viewer is connected.
//!
//! What it wanted and was owed depends on when the interval ends, so plays are kept as runs, of which
//! a healthy viewer has one, and settled then.

use std::ops::Range;

use swarmcast_proto::{Instant, TimeDelta};

use super::rendition::split;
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
    fn rendition(&self) -> usize {
        split(self.generations.start).0
    }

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
    pub quality: Fraction,
    /// The frames that its owed generations hold.
    pub owed_frames: u64,
    /// Wanted frames after its first picture that were not watchable.
    pub frames_missed_later: u64,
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

    /// The interval ends at `at`. `played` is the first and the latest generation of the viewer's session.
    pub fn settle(
        self,
        at: Instant,
        played: Option<(u32, u32)>,
        totals: &mut ViewerTotals,
        ledger: &Ledger,
        metrics: &mut Metrics,
    ) {
        let not_yet_due = at - ledger.max_delay + TimeDelta::micros(1);
        self.settle_frames(not_yet_due, totals, ledger, metrics);
        let Some((first, latest)) = played else { return };
        // It is due to play a rendition from its first generation of that until its first of another.
        let same_rendition = |a: &Run, b: &Run| a.rendition() == b.rendition();
        let mut by_rendition = self.runs.chunk_by(same_rendition).peekable();
        let mut since = self.owed_since.max(ledger.entry(first).time);
        loop {
            let runs = by_rendition.next().unwrap_or_default();
            let rendition =
                ledger.rendition_of(runs.first().map_or(latest, |it| it.generations.start));
            let next = by_rendition.peek().map(|runs| ledger.entry(runs[0].generations.start).time);
            let until = next.unwrap_or(Instant::NEVER).min(ledger.horizon());
            let [start, due_end, end] =
                [since, not_yet_due, until].map(|at| rendition.generation_from(at));
            let start = if split(first).0 == split(start).0 { start.max(first) } else { start };
            settle_generations(runs, start..end, due_end.max(start), totals, ledger, metrics);
            let Some(next) = next else { return };
            since = since.max(next);
        }
    }

    fn settle_frames(
        &self,
        not_yet_due: Instant,
        totals: &mut ViewerTotals,
        ledger: &Ledger,
        metrics: &mut Metrics,
    ) {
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
                let seen = count(seen, &mut timeline.watchable_by_frame);
                let [part, whole] = [run.rendition(), 0]
                    .map(|it| seen * ledger.renditions[it].bitrate.as_bytes_per_sec());
                totals.quality.merge(Fraction { part, whole });
                watchable += seen;
                first_picture = first_picture.min(frames.start);
            }
        }
        let waited: u64 = ledger.wantable(first..first_picture).map(|part| part.len() as u64).sum();
        let unserved = &mut metrics.unserved;
        *if self.resumed { &mut unserved.after_return } else { &mut unserved.before_first_play } +=
            waited;
        unserved.mid_stream += wanted - watchable - waited;
        totals.frames_missed_later += wanted - watchable - if self.resumed { 0 } else { waited };
        totals.served.merge(Fraction { part: watchable, whole: wanted });
    }
}

/// Settles the `runs` of one rendition, in which these `generations` could be owed. Those from
/// `due_end` on were not yet due, and count only if they were played.
fn settle_generations(
    runs: &[Run],
    generations: Range<u32>,
    due_end: u32,
    totals: &mut ViewerTotals,
    ledger: &Ledger,
    metrics: &mut Metrics,
) {
    let (rendition, _) = split(generations.start);
    let within = |run: &Run, start: u32| run.generations.start.max(start)..run.generations.end;
    let counted = |range: Range<u32>| ledger.owable(range.start..range.end.min(generations.end));
    let positions = |part: Range<u32>| split(part.start).1..split(part.end).1;
    let early = runs.iter().map(|run| within(run, due_end));
    let owed = early.chain(std::iter::once(generations.start..due_end)).flat_map(counted).inspect(
        |part| {
            totals.owed_frames +=
                part.clone().map(|it| ledger.entry(it).frames.len() as u64).sum::<u64>();
        },
    );
    let whole = count(owed.map(positions), &mut metrics.timeline.owed_by_generation[rendition]);
    let played = runs.iter().map(|run| within(run, generations.start)).flat_map(counted);
    let part = count(played.map(positions), &mut metrics.timeline.played_by_generation[rendition]);
    totals.on_time.merge(Fraction { part, whole });
}

/// Marks one more viewer along `stretches`, and returns their length.
fn count(stretches: impl Iterator<Item = Range<u32>>, viewers: &mut Steps) -> u64 {
    stretches.inspect(|part| viewers.add(part.clone(), 1)).map(|part| part.len() as u64).sum()
}
