//! The generations that are held of one rendition of one run, and the groups that they make.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::ops::Range;

use swarmcast_proto::wire::{ClockTie, manifest_fields};
use swarmcast_proto::{GenerationId, Manifest, TimeDelta};

use crate::log::frame::HEADER_BYTES;

/// If the next generation comes later than this, the feed had stopped.
const PAUSE: TimeDelta = TimeDelta::secs(1);
/// Nothing says how long the last generation before a gap was.
const USUAL_LENGTH: TimeDelta = TimeDelta::millis(150);

/// A folder of segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// What this origin has signed, or has followed as the other signed it.
    Log,
    /// What it had missed, and has fetched since.
    Backfill,
    /// What release 0.5 or 0.6 fetched from the other origin.
    Copies,
}

/// One generation's record.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub seq: u32,
    /// The `check` of its term.
    pub term: u32,
    pub time: TimeDelta,
    pub is_keyframe: bool,
    is_last: bool,
    /// Its [`Manifest::picture_id`].
    pub picture: Option<NonZeroU32>,
    pub source: Source,
    pub segment: u64,
    pub offset: u32,
    pub len: u32,
}

impl Entry {
    pub fn new(
        manifest: &Manifest,
        (source, segment, offset): (Source, u64, u32),
        len: u32,
    ) -> Self {
        let &Manifest { id, time, keyframe: is_keyframe, last: is_last, .. } = manifest;
        let picture = manifest.picture_id().and_then(NonZeroU32::new);
        let term = manifest.term().check();
        Self {
            seq: id.seq,
            term,
            time,
            is_keyframe,
            is_last,
            picture,
            source,
            segment,
            offset,
            len,
        }
    }

    fn is_followed_by(&self, next: &Self) -> bool {
        next.seq == self.seq + 1 && next.time <= self.time + PAUSE
    }

    pub fn framed_len(&self) -> usize {
        HEADER_BYTES + self.len as usize
    }
}

/// A keyframe's generation, and those that follow it up to the next keyframe, a gap or the end of the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Group {
    /// The keyframe's.
    pub first: GenerationId,
    /// How many there are.
    pub count: u32,
    /// The signed time of the first.
    pub time: TimeDelta,
    /// The same, since 1970. Two runs' dates agree only as well as their machines' clocks, and to 3 s.
    pub date: TimeDelta,
    /// By the signed times.
    pub length: TimeDelta,
    /// Those of their records.
    pub bytes: u64,
    /// The keyframe's [`Manifest::picture_id`].
    pub picture: Option<NonZeroU32>,
    /// The next keyframe, or the end of the broadcast, follows it at once.
    pub is_whole: bool,
}

impl Group {
    /// Whether `next` goes on from it with nothing missing.
    pub fn is_followed_by(&self, next: &Self) -> bool {
        next.first == GenerationId { seq: self.first.seq + self.count, ..self.first }
    }
}

/// One rendition of one run, along the chain of its terms. It is never empty, and begins with a keyframe.
#[derive(Default)]
pub(super) struct Track {
    pub clock_zero: TimeDelta,
    /// A tie is signed only in a run's first minute, so it is kept here, with the lag of that keyframe.
    pub tie: Option<ClockTie>,
    /// `None` if it could not be measured.
    pub feed_lag: Option<TimeDelta>,
    pub entries: VecDeque<Entry>,
}

impl Track {
    /// Takes what the manifest of its `first` keyframe says of all of it.
    pub fn begin_as(&mut self, first: &Manifest) {
        self.clock_zero = TimeDelta::secs(first.clock_zero_s().unwrap_or(0) as i64);
        self.tie = first.extensions.value(manifest_fields::CLOCK_TIE);
        self.feed_lag = (!first.is_lag_unknown()).then(|| first.feed_lag());
    }

    pub fn position(&self, seq: u32) -> usize {
        self.entries.partition_point(|it| it.seq < seq)
    }

    /// The times of its first and last video. The end of the broadcast is no video, and may come hours later.
    pub fn times(&self) -> Range<TimeDelta> {
        let first = &self.entries[0];
        first.time..self.entries.iter().rfind(|it| !it.is_last).unwrap_or(first).time
    }

    /// The time of its last video before a pause, a gap or its end, of which the first counts that is not over by `time`.
    pub fn next_stop(&self, time: TimeDelta) -> TimeDelta {
        let from = self.entries.partition_point(|it| it.time <= time).saturating_sub(1);
        let mut pairs = self.entries.range(from..).zip(self.entries.range(from + 1..));
        pairs
            .find(|(it, next)| !it.is_followed_by(next))
            .map_or(self.times().end, |(it, _)| it.time)
    }

    pub fn is_ended(&self) -> bool {
        self.entries.back().is_some_and(|it| it.is_last)
    }

    /// Its keyframes that have names, and one of those `times`.
    pub fn named_in(&self, times: Range<TimeDelta>) -> impl Iterator<Item = &Entry> {
        let at = |time| self.entries.partition_point(|it| it.time < time);
        let (start, end) = (at(times.start), at(times.end));
        self.entries.range(start..end.max(start)).filter(|it| it.picture.is_some())
    }

    /// Its groups from the last keyframe by `id`, or else from the first. The last of them may yet grow.
    pub fn groups_from(&self, id: GenerationId) -> impl Iterator<Item = Group> {
        let entries = &self.entries;
        let mut earlier = entries.range(..entries.partition_point(|it| it.seq <= id.seq));
        let mut at = earlier.rposition(|it| it.is_keyframe).unwrap_or(0);
        std::iter::from_fn(move || {
            at += entries.range(at..).position(|it| it.is_keyframe)?;
            let first = entries[at];
            let rest = entries.range(at + 1..).zip(first.seq + 1..);
            let count = 1 + rest.take_while(|(it, seq)| it.seq == *seq && !it.is_keyframe).count();
            let bytes = entries.range(at..at + count).map(|it| u64::from(it.len)).sum();
            at += count;
            let after_video = at - usize::from(count > 1 && entries[at - 1].is_last);
            let last = entries[after_video - 1];
            let next = entries.get(after_video);
            let next = next.filter(|it| last.is_followed_by(it));
            Some(Group {
                first: GenerationId { seq: first.seq, ..id },
                count: count as u32,
                time: first.time,
                date: self.clock_zero + first.time,
                length: next.map_or(last.time + USUAL_LENGTH, |it| it.time) - first.time,
                bytes,
                picture: first.picture,
                is_whole: next.is_some(),
            })
        })
    }
}
