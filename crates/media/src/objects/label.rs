//! How a segment of an HLS input is written in the saved input. `docs/spec/data-folder.md` gives
//! the format, and journal 3640 the reasons.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::bytes::{take_prefixed, take_uint};
use crate::mp4::boxes;

const SAVED: &boxes::FourCc = b"hlss";
/// In the order of their numbers on disk.
const KINDS: [LabelKind; 4] =
    [LabelKind::Fetched, LabelKind::Overlapping, LabelKind::Missing, LabelKind::Early];

/// What is listed again after this long is being played again.
const MAX_STALENESS: Duration = Duration::from_secs(300);
/// Two listings date one entry within this of each other. Its number may come again soon after.
const SAME_ENTRY: Duration = Duration::from_secs(12);
/// The same for a part and its segment, which is listed in its place some time later.
const SAME_SEGMENT: Duration = Duration::from_secs(60);

/// What a [`Label`] comes with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LabelKind {
    /// A segment or a partial segment.
    #[default]
    Fetched,
    /// A whole segment, of which the first parts have been saved already.
    Overlapping,
    /// Nothing. The entry is lost, unless it comes later.
    Missing,
    /// An entry ahead of its turn. It comes again in its turn, unless the origin stops first.
    Early,
}

/// Which entry of a playlist some saved bytes are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Label {
    /// What it comes with.
    pub kind: LabelKind,
    /// Which of its rendition's tracks it is of, from 0.
    pub track: u8,
    /// How many of those there are.
    pub tracks: u8,
    /// `EXT-X-DISCONTINUITY` comes before it.
    pub follows_break: bool,
    /// It is a whole segment, or is known to be the last part of one.
    pub ends_segment: bool,
    /// Which part of its segment it is, from 1 up to [`Self::MAX_PART`]. Zero for a whole segment.
    pub part: u8,
    /// Its segment's media sequence number.
    pub sequence: u64,
    /// About when it was first listed, since 1970.
    pub date: Duration,
    /// A hash of its name.
    pub name: u64,
    /// A hash of where its initialisation section is, or zero if it has none.
    pub map: u64,
    /// A hash of its bytes.
    pub digest: u64,
}

impl Label {
    /// The headers of each record that begins with a label.
    pub const HEADERS: &[u8] = b"\0\0\0\x08hlsh";
    /// How many of a track's entries are remembered, to know those of a stale playlist by.
    pub const REMEMBERED: usize = 2048;
    /// Any later part has this number too.
    pub const MAX_PART: u8 = 63;
    /// The digest of a missing entry with which its packager has started its numbers again.
    pub const RENUMBERED: u64 = 1;

    /// Whether no later entry of its track can be one that is older than this, whatever its number.
    pub(super) fn begins_new_numbers(&self) -> bool {
        self.kind == LabelKind::Missing && self.digest == Self::RENUMBERED
    }

    /// The box that has this label, an initialisation section, and the entry's own `bytes`.
    pub fn write(&self, init: &[u8], bytes: &[u8]) -> Vec<u8> {
        let flags =
            u8::from(self.follows_break) | u8::from(self.ends_segment) << 1 | self.part << 2;
        let small = [self.kind as u8, self.track, self.tracks, flags];
        let large = [self.sequence, self.date.as_micros() as u64, self.name, self.map, self.digest];
        let (large, init_len) = (large.map(u64::to_be_bytes), (init.len() as u32).to_be_bytes());
        boxes::write(SAVED, &[&small, large.as_flattened(), &init_len, init, bytes])
    }

    /// The label with which a stream of saved segments begins. Its box need not be whole.
    pub fn first_in(stream: &[u8]) -> Option<Self> {
        Self::of_box(stream.strip_prefix(Self::HEADERS)?)
    }

    /// The label of the box with which `bytes` begin, which need not be whole.
    pub fn of_box(mut bytes: &[u8]) -> Option<Self> {
        boxes::take_header(&mut bytes).filter(|(kind, _)| kind == SAVED)?;
        Self::take(&mut bytes)
    }

    /// The label, the initialisation section and the entry's bytes in a whole box.
    pub(super) fn read((kind, mut body): (boxes::FourCc, &[u8])) -> Option<(Self, &[u8], &[u8])> {
        let label = Self::take(&mut body).filter(|_| kind == *SAVED)?;
        Some((label, take_prefixed(&mut body, 4)?, body))
    }

    /// Names do not count, since a token in them may change.
    pub fn is_same_media(&self, other: &Self) -> bool {
        self.is_same_segment(other) && self.digest == other.digest
    }

    /// Whether it is the `other` entry, perhaps of another rendition, or the segment of which that is a part.
    pub(super) fn stands_for(&self, other: &Self) -> bool {
        let apart = self.date.abs_diff(other.date);
        let is_same_place = match (self.part, other.part) {
            (0, 1..) => apart < SAME_SEGMENT,
            (own, others) => own == others && own < Self::MAX_PART && apart < SAME_ENTRY,
        };
        self.is_same_segment(other) && (self.name == other.name || is_same_place)
    }

    pub(super) fn is_same_segment(&self, other: &Self) -> bool {
        self.sequence == other.sequence && self.date.abs_diff(other.date) < MAX_STALENESS
    }

    fn take(body: &mut &[u8]) -> Option<Self> {
        let &[kind, track, tracks, flags] = body.split_off(..4)?.first_chunk()?;
        Some(Self {
            kind: *KINDS.get(usize::from(kind))?,
            track,
            tracks,
            follows_break: flags & 1 != 0,
            ends_segment: flags & 2 != 0,
            part: flags >> 2,
            sequence: take_uint(body, 8)?,
            date: Duration::from_micros(take_uint(body, 8).filter(|&it| it < 1 << 57)?),
            name: take_uint(body, 8)?,
            map: take_uint(body, 8)?,
            digest: take_uint(body, 8)?,
        })
    }
}

/// The entries of one rendition that were noted as missing, and have not come since.
#[derive(Default)]
pub struct MissingEntries {
    missing: BySegment,
    /// Those whose turn has not come. A later run notes them as missing, and fetches them again.
    early: BySegment,
    /// How many segments were missing when their packager started again.
    lost: usize,
}

/// By track and sequence number. No list is empty.
type BySegment = BTreeMap<(u8, u64), Vec<Label>>;

impl MissingEntries {
    /// Takes the next label.
    pub fn push(&mut self, label: &Label) {
        if label.begins_new_numbers() {
            let is_old = |it: &Label| it.track == label.track && it.date < label.date;
            self.early.retain(|_, all| !all.iter().all(is_old));
            let count = self.count();
            self.missing.retain(|_, all| !all.iter().all(is_old));
            self.lost = count - self.missing.len();
        }
        let key = (label.track, label.sequence);
        let clear = |labels: &mut BySegment| {
            let mut rest = labels.remove(&key).unwrap_or_default();
            rest.retain(|it| label.kind != LabelKind::Overlapping && !label.stands_for(it));
            labels.extend((!rest.is_empty()).then_some((key, rest)));
        };
        let is_in = |labels: &BySegment| {
            labels.get(&key).is_some_and(|all| all.iter().any(|it| it.stands_for(label)))
        };
        match label.kind {
            LabelKind::Missing if is_in(&self.early) || is_in(&self.missing) => {}
            LabelKind::Missing => self.missing.entry(key).or_default().push(*label),
            LabelKind::Early => {
                clear(&mut self.missing);
                self.early.entry(key).or_default().push(*label);
            }
            LabelKind::Fetched | LabelKind::Overlapping => {
                clear(&mut self.missing);
                clear(&mut self.early);
            }
        }
    }

    /// The `sequences` run backwards where a packager has started again.
    pub(super) fn has_any(&self, track: u8, sequences: RangeInclusive<u64>) -> bool {
        let (from, to) = sequences.into_inner();
        let has = |from, to| self.missing.range((track, from)..=(track, to)).next().is_some();
        if from <= to { has(from, to) } else { has(from, u64::MAX) || has(0, to) }
    }

    /// The least number of segments that are not whole: all that left a playlist unseen count as one.
    pub fn count(&self) -> usize {
        self.missing.len() + self.lost
    }
}
