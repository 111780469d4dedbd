//! The pieces of which segments are made, and how one is signed. See journal 4600.

use std::collections::HashMap;
use std::num::Wrapping;
use std::ops::Range;
use std::time::Duration;

use swarmcast_proto::wire::{HlsCut, HlsIdle, HlsStandIns};
use swarmcast_proto::{Epoch, GenerationId, MAX_RENDITIONS, TimeDelta};

use crate::log::Index;

/// The target durations that a playlist can have, in seconds. A playlist's must never change (RFC 8216,
/// section 6.2.1), so when keyframes grow rarer, those who join are given another playlist.
pub(super) const TARGETS: [u64; 5] = [2, 3, 4, 6, 10];
/// A segment that is this much longer than the target still rounds to it.
const ROUNDING: Duration = Duration::from_millis(499);
/// A piece that needs more generations than this, about 150 MB, is of a stream whose keyframes have stopped.
pub(super) const MOST_GENERATIONS: u32 = 4_096;
/// The start of 2020, from which signed seconds are counted.
pub(super) const NUMBERED_SINCE: Duration = Duration::from_secs(1_577_836_800);

/// The longest segment for the target at this place in [`TARGETS`].
pub(super) fn longest(target: usize) -> Duration {
    Duration::from_secs(TARGETS[target]) + ROUNDING
}

/// The start of a hash, by which bytes or facts are told apart.
pub(super) fn digest(hasher: &blake3::Hasher) -> u64 {
    u64::from_be_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// The same of some `numbers`.
pub(super) fn digest_of(numbers: impl IntoIterator<Item = u64>) -> u64 {
    let mut hasher = blake3::Hasher::new();
    numbers.into_iter().for_each(|it| _ = hasher.update(&it.to_be_bytes()));
    digest(&hasher)
}

/// Some generations in a row: from one keyframe to the next, or as much of that as fits the least target.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Piece {
    pub epoch: Epoch,
    /// The last keyframe that is no later than its start.
    pub keyframe: u32,
    pub seqs: Range<u32>,
    /// Of what its generations have but for subtitles.
    pub digest: u64,
    /// See [`HlsCut::cues`].
    pub cues: Wrapping<u32>,
    /// See [`HlsCut::earlier_cues`].
    pub earlier_cues: Wrapping<u32>,
    /// Since 1970.
    pub date: Duration,
    pub duration: Duration,
    pub bytes: usize,
    pub frames: usize,
    /// See [`HlsCut::tracks`].
    pub tracks: u32,
    pub captions: u8,
    /// The next piece goes on from the same keyframe.
    pub is_continued: bool,
    /// How many discontinuities come before its first byte.
    pub breaks: u64,
    /// The number of its segment in the playlist that it is in, for each of the [`TARGETS`].
    pub numbers: [u64; TARGETS.len()],
    pub idle: HlsIdle,
    /// Its timestamps do not go on from those of the generation before it.
    pub follows_break: bool,
    /// Its run stopped with it, perhaps within a picture.
    pub is_cut_short: bool,
    /// This origin's log lacks some of its video.
    pub is_lost: bool,
    /// That of its last generation. Only a piece that was read from the log has it.
    pub term: Epoch,
    /// It has none if no cut describes it, so that it was cut from the log's video.
    pub signed: Option<Signed>,
}

/// A piece's place in the live playlists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Signed {
    pub number: u64,
    /// Stands for it and all before it. Two origins that have cut and numbered the same video alike have the same.
    pub link: u64,
    /// See [`HlsCut::previous`].
    pub previous: u64,
    pub follows_jump: bool,
    pub stand_ins: Option<HlsStandIns>,
}

impl Piece {
    pub fn number(&self) -> u64 {
        self.numbers[0]
    }

    pub fn rendition(&self) -> usize {
        self.epoch.rendition.into()
    }

    pub fn end(&self) -> Duration {
        self.date + self.duration
    }

    pub fn middle(&self) -> Duration {
        self.date + self.duration / 2
    }

    /// What tells it from another piece with its number.
    pub fn mark(&self) -> u64 {
        self.signed.map_or(self.digest, |it| it.link)
    }

    /// Stands for its subtitles and all before them, which two origins may have timed differently.
    pub fn all_cues(&self) -> Wrapping<u32> {
        self.earlier_cues + self.cues
    }

    /// The first of those that it is made from, and how many.
    pub fn generations(&self) -> (GenerationId, u32) {
        (GenerationId { epoch: self.epoch, seq: self.keyframe }, self.seqs.end - self.keyframe)
    }

    /// Whether its generations go on from those of `before`.
    pub fn adjoins(&self, before: &Self) -> bool {
        self.epoch == before.epoch && self.seqs.start == before.seqs.end
    }

    /// Fixes its address by the numbers that it has now.
    pub fn sign(&mut self, previous: u64, follows_jump: bool, stand_ins: Option<HlsStandIns>) {
        // Dates and sequence numbers are left out, since two origins have their own for the same video.
        let facts = [previous, self.digest, self.breaks, self.duration.as_micros() as u64];
        let link =
            digest_of(facts.into_iter().chain(self.numbers).chain([self.rendition() as u64]));
        let number = self.number();
        self.signed = Some(Signed { number, link, previous, follows_jump, stand_ins });
    }

    /// What a manifest of this `epoch` is to say of it.
    pub fn to_cut(&self, epoch: Epoch) -> HlsCut {
        let signed = self.signed.expect("it has been numbered");
        HlsCut {
            follows_break: self.follows_break,
            follows_jump: signed.follows_jump,
            is_continued: self.is_continued,
            is_cut_short: self.is_cut_short,
            captions: self.captions,
            epoch: Some(self.epoch).filter(|&it| it != epoch),
            first: self.seqs.start,
            count: self.seqs.len() as u16,
            lead_in: (self.seqs.start - self.keyframe) as u16,
            digest: self.digest,
            previous: signed.previous,
            stand_ins: signed.stand_ins,
            numbers: self.numbers.map(|it| it as u32).into(),
            breaks: self.breaks as u32,
            date: TimeDelta::micros(self.date.as_micros() as i64),
            duration: TimeDelta::micros(self.duration.as_micros() as i64),
            bytes: self.bytes as u32,
            frames: self.frames as u16,
            tracks: self.tracks,
            cues: self.cues.0,
            earlier_cues: self.earlier_cues.0,
            idle: self.idle,
        }
    }

    /// The reverse. `None` if no stream could have it.
    pub fn from_cut(cut: &HlsCut, epoch: Epoch) -> Option<Self> {
        let mut piece = Self {
            epoch: cut.epoch.unwrap_or(epoch),
            keyframe: cut.first.checked_sub(cut.lead_in.into())?,
            seqs: cut.first..cut.first.checked_add(cut.count.into()).filter(|_| cut.count > 0)?,
            digest: cut.digest,
            cues: Wrapping(cut.cues),
            earlier_cues: Wrapping(cut.earlier_cues),
            date: Duration::from_micros(cut.date.as_micros() as u64),
            duration: Duration::from_micros(cut.duration.as_micros() as u64),
            bytes: cut.bytes as usize,
            frames: cut.frames.into(),
            tracks: cut.tracks,
            captions: cut.captions,
            is_continued: cut.is_continued,
            breaks: cut.breaks.into(),
            numbers: cut.numbers.first_chunk()?.map(u64::from),
            idle: cut.idle,
            follows_break: cut.follows_break,
            is_cut_short: cut.is_cut_short,
            ..Self::default()
        };
        // Release 0.7 did not say when it cut a piece.
        if piece.idle.cut_s == 0 {
            piece.idle.cut_s = piece.end().saturating_sub(NUMBERED_SINCE).as_secs() as u32;
        }
        piece.sign(cut.previous, cut.follows_jump, cut.stand_ins);
        Some(piece)
    }
}

/// Every piece that the log has a cut for, in the order of their generations.
#[derive(Default)]
pub(super) struct Pieces {
    all: Vec<Piece>,
    by_link: HashMap<u64, usize>,
}

impl Pieces {
    pub fn of(index: &Index) -> Self {
        let read = |(epoch, cut)| {
            let piece = Piece::from_cut(cut, epoch)?;
            let (first, count) = piece.generations();
            let last = GenerationId { seq: piece.seqs.end - 1, ..first };
            let term = index.term_at(last).unwrap_or_default();
            Some(Piece { is_lost: !index.has(first, count), term, ..piece })
        };
        index.cuts().filter_map(read).collect()
    }

    /// Those of one epoch that begin at `first` or later.
    pub fn since(&self, first: GenerationId) -> impl Iterator<Item = &Piece> {
        let at =
            self.all.partition_point(|it| (it.epoch, it.seqs.start) < (first.epoch, first.seq));
        self.all[at..].iter().take_while(move |it| it.epoch == first.epoch)
    }

    /// Each rendition's last. Those of the `run` that is being broadcast come after all others.
    pub fn newest(&self, run: Option<Epoch>) -> [Option<&Piece>; MAX_RENDITIONS] {
        std::array::from_fn(|rendition| {
            let own = self.all.iter().filter(|it| it.rendition() == rendition);
            own.max_by_key(|it| (Some(it.epoch.run()) == run, it.date))
        })
    }

    /// `last`, and then those that it was numbered after, newest first.
    pub fn chain_from<'a>(&'a self, last: &'a Piece) -> impl Iterator<Item = &'a Piece> {
        std::iter::successors(Some(last), |it| {
            Some(&self.all[*self.by_link.get(&it.signed?.previous)?])
        })
    }

    /// Whether the piece that `next` was numbered after is missing, though there are earlier ones.
    pub fn has_hole_before(&self, next: &Piece) -> bool {
        next.signed.is_some_and(|it| it.previous != 0 && !self.by_link.contains_key(&it.previous))
            && self
                .all
                .iter()
                .any(|it| it.rendition() == next.rendition() && it.number() < next.number())
    }

    /// Each chain of so many pieces that goes on unbroken from this `number`, oldest piece first.
    pub fn segments(
        &self,
        rendition: u8,
        (number, count): (u64, usize),
    ) -> impl Iterator<Item = Vec<&Piece>> {
        let is_last = move |it: &&Piece| {
            it.epoch.rendition == rendition && it.number() + 1 == number + count as u64
        };
        self.all.iter().filter(is_last).filter_map(move |last| {
            let mut pieces = Vec::from_iter(self.chain_from(last).take(count));
            pieces.reverse();
            (pieces.len() == count && pieces.is_sorted_by(|a, b| b.adjoins(a))).then_some(pieces)
        })
    }
}

impl FromIterator<Piece> for Pieces {
    fn from_iter<I: IntoIterator<Item = Piece>>(pieces: I) -> Self {
        let mut all = Vec::from_iter(pieces);
        all.sort_by_key(|it| (it.epoch, it.seqs.start));
        Self { by_link: all.iter().map(Piece::mark).zip(0..).collect(), all }
    }
}
