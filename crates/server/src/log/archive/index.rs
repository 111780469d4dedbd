//! Where each generation of the window lies on the disk, and when it was broadcast.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU32;
use std::ops::Range;

use swarmcast_proto::{Epoch, GenerationId, Heights, Manifest, Rate, StreamKey, TimeDelta};

use crate::log::frame::HEADER_BYTES;

/// A manifest that is dated further than this from the one before is believed only if it is signed.
const LONGEST_USUAL_STEP: TimeDelta = TimeDelta::secs(2);
/// Nothing says how long the last generation before a gap was.
const USUAL_LENGTH: TimeDelta = TimeDelta::millis(150);
/// A clip may be shown again, so two runs have the same keyframe only if they date it within this much.
const MOST_SKEW: TimeDelta = TimeDelta::secs(10);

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
    time: TimeDelta,
    is_keyframe: bool,
    is_last: bool,
    /// Its [`Manifest::picture_id`].
    picture: Option<NonZeroU32>,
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
}

impl Group {
    /// Whether `next` goes on from it with nothing missing.
    pub fn is_followed_by(&self, next: &Self) -> bool {
        next.first == GenerationId { seq: self.first.seq + self.count, ..self.first }
    }
}

/// One rendition of one run. It is never empty, and begins with a keyframe.
struct Track {
    clock_zero: TimeDelta,
    /// As of its last keyframe, the height if the stream has a ladder, and the price.
    height: u16,
    rate: Rate,
    entries: VecDeque<Entry>,
}

impl Track {
    fn position(&self, seq: u32) -> usize {
        self.entries.partition_point(|it| it.seq < seq)
    }

    fn span(&self) -> Range<TimeDelta> {
        let last = self.entries.len() - 1;
        self.clock_zero + self.entries[0].time..self.clock_zero + self.entries[last].time
    }

    /// The entries that another run might have given those `dates`.
    fn dated(&self, dates: Range<TimeDelta>) -> impl DoubleEndedIterator<Item = &Entry> {
        let at = |date| self.entries.partition_point(|it| self.clock_zero + it.time < date);
        let (start, end) = (at(dates.start - MOST_SKEW), at(dates.end + MOST_SKEW));
        self.entries.range(start..end.max(start))
    }

    /// Whether `manifest` is just what would come next. To verify every one would take 50 times as long.
    fn expects(&self, manifest: &Manifest) -> bool {
        let last = self.entries[self.entries.len() - 1];
        manifest.id.seq.checked_sub(1) == Some(last.seq)
            && (last.time..=last.time + LONGEST_USUAL_STEP).contains(&manifest.time)
            && !manifest.last
    }
}

#[derive(Default)]
pub struct Index {
    /// By run, and then by rendition.
    tracks: BTreeMap<(Epoch, u8), Track>,
}

fn key_of(epoch: Epoch) -> (Epoch, u8) {
    (epoch.run(), epoch.rendition)
}

impl Index {
    pub(super) fn add(&mut self, manifest: &Manifest, entry: Entry, stream: &StreamKey) {
        let key @ (_, rendition) = key_of(manifest.id.epoch);
        let height = Heights::of(manifest).0[usize::from(rendition)];
        let rate = manifest.contract().unwrap_or(manifest.bitrate);
        if let Some(track) = self.tracks.get_mut(&key) {
            let is_new = track.position(entry.seq) == track.entries.len();
            if is_new && (track.expects(manifest) || manifest.is_signed_by(stream)) {
                track.entries.push_back(entry);
                if manifest.keyframe {
                    (track.height, track.rate) = (height, rate);
                }
            }
        } else if let Some(zero_s) = manifest.clock_zero_s()
            && manifest.is_signed_by(stream)
        {
            let clock_zero = TimeDelta::secs(zero_s as i64);
            self.tracks.insert(key, Track { clock_zero, height, rate, entries: [entry].into() });
        }
    }

    pub(super) fn retain(&mut self, keeps: impl Fn(&Entry) -> bool) {
        self.tracks.values_mut().for_each(|track| track.entries.retain(&keeps));
        self.forget_before(TimeDelta::ZERO);
    }

    pub(super) fn forget(&mut self, id: GenerationId) {
        if let Some(track) = self.tracks.get_mut(&key_of(id.epoch)) {
            track.entries.retain(|it| it.seq != id.seq);
        }
        self.forget_before(TimeDelta::ZERO);
    }

    pub(super) fn keep_within(&mut self, window: TimeDelta) {
        if let Some(span) = self.span() {
            self.forget_before(span.end - window);
        }
    }

    fn forget_before(&mut self, date: TimeDelta) {
        self.tracks.retain(|_, Track { clock_zero, entries, .. }| {
            let first =
                entries.iter().position(|it| it.is_keyframe && *clock_zero + it.time >= date);
            entries.drain(..first.unwrap_or(entries.len()));
            !entries.is_empty()
        });
    }

    /// Every run's renditions, oldest run first.
    pub fn epochs(&self) -> impl DoubleEndedIterator<Item = Epoch> {
        self.tracks.keys().map(|&(run, rendition)| Epoch { rendition, ..run })
    }

    fn newest_run(&self) -> impl Iterator<Item = (&(Epoch, u8), &Track)> {
        let newest = self.epochs().next_back().unwrap_or_default().run();
        self.tracks.range((newest, 0)..)
    }

    /// From the date of the oldest video to that of the newest run's last.
    pub fn span(&self) -> Option<Range<TimeDelta>> {
        let start = self.tracks.values().map(|it| it.span().start).min()?;
        Some(start..self.newest_run().map(|(_, it)| it.span().end).max()?)
    }

    pub fn is_over(&self) -> bool {
        self.newest_run().any(|(_, it)| it.entries.back().is_some_and(|it| it.is_last))
    }

    /// Those of so many generations in a row, if it has them all.
    pub fn entries(&self, first: GenerationId, count: u32) -> Option<Vec<Entry>> {
        let track = self.tracks.get(&key_of(first.epoch))?;
        let found = track.entries.range(track.position(first.seq)..).take(count as usize);
        let found = Vec::from_iter(found.copied());
        (found.last()?.seq - first.seq == count - 1 && found.len() == count as usize)
            .then_some(found)
    }

    /// The newest run's renditions, with their rates and heights.
    pub fn renditions(&self) -> impl Iterator<Item = (u8, Rate, u16)> {
        self.newest_run().map(|(&(_, rendition), track)| (rendition, track.rate, track.height))
    }

    pub fn last_of(&self, epoch: Epoch) -> Option<GenerationId> {
        Some(GenerationId { epoch, seq: self.tracks.get(&key_of(epoch))?.entries.back()?.seq })
    }

    /// The number and the length of each record of an epoch from `first`, but for those dated before `since`.
    pub fn lengths_from(
        &self,
        first: GenerationId,
        since: TimeDelta,
    ) -> impl Iterator<Item = (u32, u32)> {
        self.tracks.get(&key_of(first.epoch)).into_iter().flat_map(move |track| {
            let dated = track.entries.partition_point(|it| track.clock_zero + it.time < since);
            track.entries.range(track.position(first.seq).max(dated)..).map(|it| (it.seq, it.len))
        })
    }

    /// The oldest segment of copies that is in use. In an epoch, copies can only follow the log's own records.
    pub(super) fn oldest_copy(&self) -> Option<u64> {
        let first_in = |Track { entries, .. }: &Track| {
            Some(entries.get(entries.partition_point(|it| it.source == Source::Log))?.segment)
        };
        self.tracks.values().filter_map(first_in).min()
    }

    /// The group of `epoch` that `date` is in, or else the next.
    pub fn group_at(&self, epoch: Epoch, date: TimeDelta) -> Option<Group> {
        let Track { clock_zero, entries, .. } = self.tracks.get(&key_of(epoch))?;
        let seq = entries
            [entries.partition_point(|it| *clock_zero + it.time < date).saturating_sub(1)]
        .seq;
        self.groups_from(GenerationId { epoch, seq })
            .find(|it| it.date >= date || it.date + it.length > date)
    }

    /// The last keyframe that two epochs both have, by its id in each. Their origins were broadcasting at once.
    pub fn last_shared_keyframe(&self, one: Epoch, other: Epoch) -> Option<[GenerationId; 2]> {
        let (ones, others) = (self.tracks.get(&key_of(one))?, self.tracks.get(&key_of(other))?);
        ones.dated(others.span()).rev().filter(|it| it.picture.is_some()).find_map(|entry| {
            let date = ones.clock_zero + entry.time;
            let twin = others.dated(date..date).find(|it| it.picture == entry.picture)?;
            Some(
                [(one, entry), (other, twin)]
                    .map(|(epoch, it)| GenerationId { epoch, seq: it.seq }),
            )
        })
    }

    pub fn groups(&self, rendition: u8) -> Vec<Group> {
        let epochs = self.epochs().filter(|it| it.rendition == rendition);
        epochs.flat_map(|epoch| self.groups_from(GenerationId { epoch, seq: 0 })).collect()
    }

    /// The groups of one epoch, from the one that `id` is in, or else from the next.
    pub fn groups_from(&self, id: GenerationId) -> impl Iterator<Item = Group> {
        let track = self.tracks.get(&key_of(id.epoch));
        let may_grow = self.epochs().next_back().is_some_and(|it| it.run() == id.epoch.run());
        let mut at = track.map_or(0, |track| {
            let mut earlier = track.entries.range(..track.position(id.next().seq));
            earlier.rposition(|it| it.is_keyframe).unwrap_or(0)
        });
        let groups = std::iter::from_fn(move || {
            let Track { clock_zero, entries, .. } = track?;
            at += entries.range(at..).position(|it| it.is_keyframe)?;
            let first = entries[at];
            let rest = entries.range(at + 1..).zip(first.seq + 1..);
            let count = 1 + rest.take_while(|(it, seq)| it.seq == *seq && !it.is_keyframe).count();
            let bytes = entries.range(at..at + count).map(|it| u64::from(it.len)).sum();
            at += count;
            let end = match (entries[at - 1], entries.get(at)) {
                (last, Some(next)) if next.seq == last.seq + 1 => next.time,
                (last, _) if last.is_last => last.time,
                (_, None) if may_grow => return None,
                (last, _) => last.time + USUAL_LENGTH,
            };
            Some(Group {
                first: GenerationId { seq: first.seq, ..id },
                count: count as u32,
                time: first.time,
                date: *clock_zero + first.time,
                length: end - first.time,
                bytes,
            })
        });
        groups.filter(move |it| it.first.seq + it.count > id.seq)
    }
}
