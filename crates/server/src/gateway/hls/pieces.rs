//! Every piece that either origin is known to have cut. Pieces are facts, so whatever becomes of the
//! playlists they only accumulate, until they leave the window. See journal 1821.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmcast_proto::{Epoch, GenerationId, MAX_RENDITIONS};

/// The target durations that a playlist can have, in seconds. A playlist's must never change (RFC 8216,
/// section 6.2.1), so when keyframes grow rarer, those who join are given another playlist.
pub(super) const TARGETS: [u64; 5] = [2, 3, 4, 6, 10];
/// A segment that is this much longer than the target still rounds to it.
const ROUNDING: Duration = Duration::from_millis(499);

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
    /// Its timestamps do not go on from those of the generation before it.
    #[serde(default)]
    pub follows_break: bool,
    /// Its run stopped with it, perhaps within a picture.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_cut_short: bool,
    #[serde(default)]
    pub address: Address,
    /// It fills a gap in the playlists of this other rendition.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stands_in_for: Option<u8>,
}

/// What names a piece in its segment's path. It is the same in every playlist.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Address {
    /// Its number.
    #[default]
    Listed,
    /// The number under which its run listed it.
    Renumbered(u64),
    /// Its generations. It was cut from the log, and never had a number.
    Rebuilt,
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

    pub fn middle(&self) -> Duration {
        self.date + self.duration / 2
    }

    /// What tells it from another piece with its number.
    pub fn mark(&self) -> u64 {
        match self.address {
            Address::Listed => self.run.1,
            _ => self.run.1 ^ (u64::from(self.seqs.end) << 8 | u64::from(self.rendition)),
        }
    }

    /// Whether its generations go on from those of `before`.
    pub fn adjoins(&self, before: &Self) -> bool {
        self.epoch() == before.epoch() && self.seqs.start == before.seqs.end
    }

    /// Whether it could have been cut from a stream. The file of pieces has no checksums.
    pub fn is_plausible(&self) -> bool {
        [self.keyframe, self.seqs.start, self.seqs.end].is_sorted()
            && usize::from(self.rendition) < MAX_RENDITIONS
            && self.date.saturating_add(self.duration).as_secs() < 1 << 37
    }
}

/// Each epoch's, in order, with the numbers that their own run gave them.
#[derive(Default)]
pub(super) struct Pieces(BTreeMap<Epoch, VecDeque<Piece>>);

impl Pieces {
    pub fn insert(&mut self, piece: Piece) {
        let own = self.0.entry(piece.epoch()).or_default();
        if let Err(place) = own.binary_search_by_key(&piece.seqs.start, |it| it.seqs.start) {
            own.insert(place, piece);
        }
    }

    pub fn forget_before(&mut self, date: Duration) {
        self.0.retain(|_, own| {
            own.drain(..own.partition_point(|it| it.end() < date));
            !own.is_empty()
        });
    }

    pub fn epochs(&self) -> impl Iterator<Item = Epoch> {
        self.0.keys().copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Piece> {
        self.0.values().flatten()
    }

    /// Those of one epoch that begin at `first` or later.
    pub fn since(&self, first: GenerationId) -> impl Iterator<Item = &Piece> {
        let own = self.0.get(&first.epoch).into_iter();
        own.flat_map(move |own| own.range(own.partition_point(|it| it.seqs.start < first.seq)..))
    }

    /// In each run of a `rendition`, the first and last of so many pieces from a `number`, if they make a segment.
    pub fn segments(
        &self,
        rendition: u8,
        (number, count): (u64, usize),
    ) -> impl Iterator<Item = [&Piece; 2]> {
        self.0.iter().filter(move |(it, _)| it.rendition == rendition).filter_map(
            move |(_, own)| {
                let place = own.binary_search_by_key(&number, Piece::number).ok()?;
                let more = count.checked_sub(1)?;
                let (first, last) = (&own[place], own.get(place + more)?);
                let is_segment = last.number().checked_sub(number) == Some(more as u64)
                    && first.numbers.iter().zip(last.numbers).any(|(one, other)| *one == other);
                is_segment.then_some([first, last])
            },
        )
    }
}
