//! What every playlist is made from: each rendition as a list of pieces. See journal 1420.
//!
//! It holds no video, and each piece says all that there is to say of it. So it can be saved, and copied
//! to the other origin, and the playlists then go on unbroken after a restart or a takeover.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmcast_media::hls::Description;
use swarmcast_proto::{Epoch, MAX_RENDITIONS};

/// The target durations that a playlist can have, in seconds. A playlist's must never change (RFC 8216,
/// section 6.2.1), so when keyframes grow rarer, those who join are given another playlist.
pub(super) const TARGETS: [u64; 5] = [2, 3, 4, 6, 10];
/// A segment that is this much longer than the target still rounds to it.
const ROUNDING: Duration = Duration::from_millis(499);
/// A first piece is numbered by the seconds since this, the start of 2020, times [`PIECES_PER_SECOND`].
/// So numbers rise even if the index is lost, and fit in 31 bits until 2042.
const NUMBERED_SINCE: Duration = Duration::from_secs(1_577_836_800);
const PIECES_PER_SECOND: u64 = 3;
/// Pieces are kept for this long beyond the window, for players that hold an older playlist.
pub(super) const KEPT: Duration = Duration::from_secs(60);

/// The longest segment for the target at this place in [`TARGETS`].
pub(super) fn longest(target: usize) -> Duration {
    Duration::from_secs(TARGETS[target]) + ROUNDING
}

/// Some generations in a row: from one keyframe to the next, or as much of that as fits the least target.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Piece {
    pub rendition: u8,
    /// Its epoch's count and nonce.
    pub run: (u64, u64),
    /// The last keyframe that is no later than its start.
    pub keyframe: u32,
    pub seqs: Range<u32>,
    /// Since 1970.
    pub date: Duration,
    pub duration: Duration,
    pub bytes: usize,
    pub frames: usize,
    /// The next piece goes on from the same keyframe.
    pub is_continued: bool,
    /// How many discontinuities come before its first byte.
    pub breaks: u64,
    /// The number of its segment, for each of the [`TARGETS`]. The first is its own.
    pub numbers: [u64; TARGETS.len()],
}

impl Piece {
    pub fn number(&self) -> u64 {
        self.numbers[0]
    }

    pub fn epoch(&self) -> Epoch {
        Epoch { count: self.run.0, nonce: self.run.1, rendition: self.rendition }
    }

    pub fn end(&self) -> Duration {
        self.date + self.duration
    }

    /// Whether it could have been cut from a stream. The file of pieces has no checksums.
    pub fn is_plausible(&self) -> bool {
        [self.keyframe, self.seqs.start, self.seqs.end].is_sorted()
            && self.date.saturating_add(self.duration).as_secs() < 1 << 37
    }
}

/// What is known of a rendition besides its pieces.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Heading {
    pub description: Description,
    pub is_ended: bool,
    /// It is encrypted, or in a codec that we cannot put in MPEG-TS.
    pub is_unsupported: bool,
}

/// A change to an index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Record {
    Piece(Piece),
    Heading(u8, Heading),
}

/// How far a copy of an index has got: the number and the run's nonce of each rendition's last piece.
pub(super) type Cursor = [Option<(u64, u64)>; MAX_RENDITIONS];

/// One rendition's pieces, which are numbered without gaps.
#[derive(Default)]
pub(super) struct Timeline {
    pub pieces: VecDeque<Piece>,
    pub heading: Heading,
}

impl Timeline {
    /// The place among the pieces of the one with this `number`.
    pub fn place_of(&self, number: u64) -> Option<usize> {
        let place = number.checked_sub(self.pieces.front()?.number())?;
        usize::try_from(place).ok().filter(|&it| it < self.pieces.len())
    }

    pub fn duration_of(&self, places: Range<usize>) -> Duration {
        self.pieces.range(places).map(|it| it.duration).sum()
    }

    /// The places of the pieces that are in one segment with the piece at `place`.
    fn segment_at(&self, place: usize, target: usize) -> Range<usize> {
        let is_in_it = |it: &&Piece| it.numbers[target] == self.pieces[place].numbers[target];
        let before = self.pieces.range(..place).rev().take_while(is_in_it).count();
        place - before..place + self.pieces.range(place..).take_while(is_in_it).count()
    }

    fn is_whole(&self, segment: Range<usize>, target: usize) -> bool {
        target == 0
            || segment.end < self.pieces.len()
            || !self.pieces[segment.end - 1].is_continued
            || self.duration_of(segment).as_secs() >= TARGETS[target]
    }

    /// Whether these `places` are a segment in some playlist.
    pub fn is_segment(&self, places: &Range<usize>) -> bool {
        (0..TARGETS.len()).any(|target| {
            self.segment_at(places.start, target) == *places
                && self.is_whole(places.clone(), target)
        })
    }

    /// The whole segments for a `target`, newest first.
    pub fn segments(&self, target: usize) -> impl Iterator<Item = Range<usize>> {
        let before = move |end: usize| Some(self.segment_at(end.checked_sub(1)?, target));
        // The oldest may have lost its first pieces.
        let is_first_whole = self.pieces.front().is_some_and(|it| it.seqs.start == it.keyframe);
        std::iter::successors(before(self.pieces.len()), move |it| before(it.start))
            .filter(move |it| (it.start > 0 || is_first_whole) && self.is_whole(it.clone(), target))
    }

    /// The pieces of the last [`KEPT`], newest first.
    pub fn recent(&self) -> impl Iterator<Item = &Piece> + Clone {
        self.pieces.iter().rev().take_while(|it| it.date + KEPT >= self.end())
    }

    pub fn end(&self) -> Duration {
        self.pieces.back().map_or(Duration::ZERO, Piece::end)
    }

    /// The least target with which each recent segment begins at a keyframe.
    pub fn best_target(&self) -> usize {
        let interval = self.keyframe_interval();
        (0..TARGETS.len()).find(|&it| interval <= longest(it)).unwrap_or(TARGETS.len() - 1)
    }

    /// The longest of late.
    pub fn keyframe_interval(&self) -> Duration {
        let (mut interval, mut most) = (Duration::ZERO, Duration::ZERO);
        for piece in self.recent() {
            interval = piece.duration + if piece.is_continued { interval } else { Duration::ZERO };
            most = most.max(interval);
        }
        most
    }

    /// The numbers of a next piece of this `duration`.
    fn next_numbers(
        &self,
        duration: Duration,
        follows_break: bool,
    ) -> Option<[u64; TARGETS.len()]> {
        let last = self.pieces.back()?;
        Some(std::array::from_fn(|target| {
            let open = self.segment_at(self.pieces.len() - 1, target);
            let begins = follows_break
                || self.is_whole(open.clone(), target)
                || self.duration_of(open) + duration > longest(target);
            last.numbers[target] + u64::from(begins)
        }))
    }
}

#[derive(Default)]
pub(super) struct Index {
    pub timelines: [Timeline; MAX_RENDITIONS],
    /// How far back players may go.
    pub window: Duration,
    /// This process has made the newest pieces, or has had them from the origin that did.
    pub is_current: bool,
}

impl Index {
    pub fn end(&self) -> Duration {
        self.timelines.iter().map(Timeline::end).max().unwrap_or_default()
    }

    pub fn clear(&mut self) {
        self.timelines = Default::default();
    }

    /// Dates and numbers a `piece` that has just been cut. Its own date counts only after a break.
    pub fn add(&mut self, mut piece: Piece, follows_break: bool) {
        // After so long nobody is waiting for the next number, and the other origin may have used it.
        if self.end() + self.window + KEPT < piece.date && follows_break {
            self.clear();
        }
        let own = &self.timelines[usize::from(piece.rendition)];
        if let Some((last, numbers)) =
            own.pieces.back().zip(own.next_numbers(piece.duration, follows_break))
        {
            piece.date = if follows_break { piece.date.max(last.end()) } else { last.end() };
            (piece.numbers, piece.breaks) = (numbers, last.breaks + u64::from(follows_break));
        } else {
            (piece.numbers, piece.breaks) = self.first_numbers(&piece);
        }
        self.is_current = true;
        self.apply(Record::Piece(piece));
    }

    /// Players change rendition by number, so one that begins late takes the numbers that the others are at.
    fn first_numbers(&self, piece: &Piece) -> ([u64; TARGETS.len()], u64) {
        let leader = self.timelines.iter().max_by_key(|it| it.end()).expect("there are several");
        let is_no_earlier = |it: &&Piece| it.date + it.duration / 2 > piece.date;
        let same = leader.pieces.iter().rev().take_while(is_no_earlier).last();
        let next = || {
            leader.next_numbers(piece.duration, true).zip(leader.pieces.back().map(|it| it.breaks))
        };
        let seconds = piece.date.saturating_sub(NUMBERED_SINCE).as_secs();
        let by_date = ([seconds * PIECES_PER_SECOND; TARGETS.len()], seconds);
        same.map(|it| (it.numbers, it.breaks)).or_else(next).unwrap_or(by_date)
    }

    /// A piece replaces any with its number, and all after that.
    pub fn apply(&mut self, record: Record) {
        let (Record::Piece(Piece { rendition, .. }) | Record::Heading(rendition, _)) = record;
        let Some(timeline) = self.timelines.get_mut(usize::from(rendition)) else { return };
        match record {
            Record::Heading(_, heading) => timeline.heading = heading,
            Record::Piece(piece) => {
                let before = piece.number().checked_sub(1).and_then(|it| timeline.place_of(it));
                timeline.pieces.truncate(before.map_or(0, |it| it + 1));
                let is_old = |it: &Piece| it.end() + self.window + KEPT < piece.date;
                timeline.pieces.drain(..timeline.pieces.partition_point(is_old));
                timeline.pieces.push_back(piece);
            }
        }
    }

    pub fn cursor(&self) -> Cursor {
        self.timelines.each_ref().map(|it| it.pieces.back().map(|it| (it.number(), it.run.1)))
    }

    /// What a copy at `cursor` lacks, with at `most` so many pieces of each rendition. A copy whose last
    /// piece is not ours is given all.
    pub fn records_after(&self, cursor: &Cursor, most: usize) -> Vec<Record> {
        let mut records = Vec::new();
        for ((rendition, timeline), last) in (0..).zip(&self.timelines).zip(cursor) {
            let shared = last.and_then(|(number, nonce)| {
                timeline.place_of(number).filter(|&it| timeline.pieces[it].run.1 == nonce)
            });
            let lacking = timeline.pieces.range(shared.map_or(0, |it| it + 1)..);
            records.extend(lacking.take(most).cloned().map(Record::Piece));
            if !timeline.pieces.is_empty() {
                records.push(Record::Heading(rendition, timeline.heading.clone()));
            }
        }
        records
    }
}
