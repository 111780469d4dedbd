//! The generations that are held of one rendition of one run, and the groups that they make.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::ops::Range;

use swarmcast_proto::wire::{ClockTie, manifest_fields};
use swarmcast_proto::{GenerationId, Heights, Manifest, Rate, TimeDelta};

use crate::log::frame::HEADER_BYTES;

/// A manifest that is dated further than this from the one before is believed only if it is signed.
const LONGEST_USUAL_STEP: TimeDelta = TimeDelta::secs(2);
/// If the next generation comes later than this, the feed had stopped.
const PAUSE: TimeDelta = TimeDelta::secs(1);
/// Nothing says how long the last generation before a gap was.
const USUAL_LENGTH: TimeDelta = TimeDelta::millis(150);

/// A folder of segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// What this origin has signed.
    Log,
    /// What it has fetched from the other.
    Copies,
}

/// One generation's record.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub seq: u32,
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
        Self { seq: id.seq, time, is_keyframe, is_last, picture, source, segment, offset, len }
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

/// One rendition of one run. It is never empty, and begins with a keyframe.
#[derive(Default)]
pub(super) struct Track {
    pub clock_zero: TimeDelta,
    /// A tie is signed only in a run's first minute, so it is kept here, with the lag of that keyframe.
    pub tie: Option<ClockTie>,
    /// `None` if it could not be measured.
    pub feed_lag: Option<TimeDelta>,
    /// As of its last keyframe, the height if the stream has a ladder, and the price.
    pub height: u16,
    pub rate: Rate,
    pub entries: VecDeque<Entry>,
}

impl Track {
    /// `None` unless `manifest` is a keyframe's.
    pub fn begin(manifest: &Manifest, entry: Entry) -> Option<Self> {
        let mut track = Self {
            clock_zero: TimeDelta::secs(manifest.clock_zero_s()? as i64),
            tie: manifest.extensions.value(manifest_fields::CLOCK_TIE),
            feed_lag: (!manifest.is_lag_unknown()).then(|| manifest.feed_lag()),
            ..Self::default()
        };
        track.push(manifest, entry);
        Some(track)
    }

    pub fn push(&mut self, manifest: &Manifest, entry: Entry) {
        self.entries.push_back(entry);
        if manifest.keyframe {
            self.height = Heights::of(manifest).0[usize::from(manifest.id.epoch.rendition)];
            self.rate = manifest.contract().unwrap_or(manifest.bitrate);
        }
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

    /// Whether `manifest` is just what would come next. To verify every one would take 50 times as long.
    pub fn expects(&self, manifest: &Manifest) -> bool {
        let last = self.entries[self.entries.len() - 1];
        manifest.id.seq.checked_sub(1) == Some(last.seq)
            && (last.time..=last.time + LONGEST_USUAL_STEP).contains(&manifest.time)
            && !manifest.last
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
