//! What every playlist is made from: each rendition as a list of pieces. See journal 1420.

use std::collections::VecDeque;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use swarmcast_media::hls::Description;
use swarmcast_proto::MAX_RENDITIONS;
use swarmcast_proto::wire::HlsIdle;

use super::idle;
use super::languages::Languages;
use super::look::Look;
use super::names::{Content, Track};
use super::pieces::{Piece, TARGETS, longest};

/// Pieces are kept for this long beyond the window, for players that hold an older playlist.
pub(super) const KEPT: Duration = Duration::from_secs(60);
/// A cache that is no more pieces ahead than this has had the same video sooner, from the other origin.
pub(super) const MOST_LEAD: u64 = 5;

/// What is known of a rendition besides its pieces.
#[derive(Clone, Debug, Default)]
pub(super) struct Heading {
    /// The newest.
    pub description: Description,
    pub languages: Languages,
    pub is_ended: bool,
}

/// Names the newest piece of a live playlist. It is that playlist's entity tag. See journal 2650.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Tag {
    pub track: Track,
    look: Look,
    pub number: u64,
    mark: u64,
}

impl Tag {
    fn of(piece: &Piece, track: Track, look: Look) -> Self {
        let cues = if track.is_subtitles() { piece.all_cues().0 } else { 0 };
        let fillers = if look == Look::Filled { piece.idle.fillers } else { 0 };
        let mark = piece.mark() ^ u64::from(cues) ^ u64::from(fillers) << 32;
        Self { track, look, number: piece.number(), mark }
    }

    pub fn parse(text: &str, track: Track, look: Look) -> Option<Self> {
        let (number, mark) = text.trim_matches('"').split_once('~')?;
        Some(Self {
            track,
            look,
            number: number.parse::<u32>().ok()?.into(),
            mark: mark.parse().ok()?,
        })
    }

    pub fn rendition(self) -> usize {
        self.track.rendition.into()
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}~{}", self.number, self.mark)
    }
}

/// One rendition's pieces, which are numbered without gaps.
#[derive(Clone, Default)]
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
        segment.end < self.pieces.len() || self.needs_no_next(segment, target)
    }

    /// Whether it is known to be whole before the next piece is cut.
    fn needs_no_next(&self, segment: Range<usize>, target: usize) -> bool {
        target == 0
            || !self.pieces[segment.end - 1].is_continued
            || self.duration_of(segment).as_secs() >= TARGETS[target]
    }

    /// How many fillers had been counted when a `segment` became whole.
    pub fn fillers_before(&self, segment: Range<usize>, target: usize) -> u32 {
        let end = segment.end;
        self.pieces[end - usize::from(self.needs_no_next(segment, target))].idle.fillers
    }

    /// The whole segments for a `target`, newest first.
    pub fn segments(&self, target: usize) -> impl Iterator<Item = Range<usize>> {
        let before = move |end: usize| Some(self.segment_at(end.checked_sub(1)?, target));
        // The oldest may have lost its first pieces.
        let is_first_whole = self.pieces.front().is_some_and(|it| it.seqs.start == it.keyframe);
        std::iter::successors(before(self.pieces.len()), move |it| before(it.start))
            .filter(move |it| (it.start > 0 || is_first_whole) && self.is_whole(it.clone(), target))
    }

    /// The pieces that a newcomer may play, newest first: those of the last [`KEPT`], or after the end all.
    pub fn recent(&self) -> impl Iterator<Item = &Piece> + Clone {
        self.pieces
            .iter()
            .rev()
            .take_while(|it| self.heading.is_ended || it.date + KEPT >= self.end())
    }

    pub fn end(&self) -> Duration {
        self.pieces.back().map_or(Duration::ZERO, Piece::end)
    }

    /// The least target with which each recent segment begins at a keyframe.
    pub fn best_target(&self) -> usize {
        let interval = Self::keyframe_interval(self.recent());
        (0..TARGETS.len()).find(|&it| interval <= longest(it)).unwrap_or(TARGETS.len() - 1)
    }

    /// The longest among `pieces`, which are newest first.
    pub fn keyframe_interval<'a>(pieces: impl Iterator<Item = &'a Piece>) -> Duration {
        let (mut interval, mut most) = (Duration::ZERO, Duration::ZERO);
        for piece in pieces {
            interval = piece.duration + if piece.is_continued { interval } else { Duration::ZERO };
            most = most.max(interval);
        }
        most
    }

    /// Gives `piece` the numbers and the date that come next, if any do.
    pub fn place_next(&self, piece: &mut Piece) -> Option<()> {
        piece.numbers = self.next_numbers(
            piece.duration,
            piece.follows_break || !piece.adjoins(self.pieces.back()?),
        )?;
        piece.breaks = self.pieces.back()?.breaks + u64::from(piece.follows_break);
        piece.date = if piece.follows_break { piece.date.max(self.end()) } else { self.end() };
        Some(())
    }

    /// Lists `piece` next.
    pub fn append(&mut self, mut piece: Piece) {
        self.place_next(&mut piece);
        piece.idle = self.pieces.back().map_or(piece.idle, |it| idle::latest(it.idle, piece.idle));
        self.pieces.push_back(piece);
    }

    /// That of the playlists of this `track` and `look`.
    pub fn tag(&self, track: Track, look: Look) -> Option<Tag> {
        self.pieces.back().map(|it| Tag::of(it, track, look))
    }

    /// Whether it has other segments than a cache has `had` under the same number, or before that.
    pub fn contradicts(&self, had: Tag) -> bool {
        self.place_of(had.number)
            .is_some_and(|it| Tag::of(&self.pieces[it], had.track, had.look) != had)
    }

    /// The same, or it has yet to reach that number.
    pub fn lacks(&self, had: Tag) -> bool {
        self.contradicts(had) || self.pieces.back().is_none_or(|it| it.number() < had.number)
    }

    /// The numbers of a next piece of this `duration`.
    pub fn next_numbers(
        &self,
        duration: Duration,
        stands_apart: bool,
    ) -> Option<[u64; TARGETS.len()]> {
        let last = self.pieces.back()?;
        Some(std::array::from_fn(|target| {
            let open = self.segment_at(self.pieces.len() - 1, target);
            let begins = stands_apart
                || self.is_whole(open.clone(), target)
                || self.duration_of(open) + duration > longest(target);
            last.numbers[target] + u64::from(begins)
        }))
    }
}

#[derive(Default)]
pub(super) struct Index {
    pub timelines: [Timeline; MAX_RENDITIONS],
    /// Its playlists have the replay's names.
    pub is_replay: bool,
    /// How far back players may go.
    pub window: Duration,
}

impl Index {
    pub fn end(&self) -> Duration {
        self.timelines.iter().map(Timeline::end).max().unwrap_or_default()
    }

    /// As of the last piece of any rendition.
    pub fn idle(&self) -> Option<HlsIdle> {
        self.timelines.iter().filter_map(|it| Some(it.pieces.back()?.idle)).reduce(idle::latest)
    }

    /// Of any rendition, or 0.
    pub fn newest_number(&self) -> u64 {
        self.timelines.iter().filter_map(|it| Some(it.pieces.back()?.number())).max().unwrap_or(0)
    }

    /// Whether there may be a playlist of this `content`. Until there is video, there may be any.
    pub fn may_have(&self, content: Content) -> bool {
        self.end().is_zero() || self.timelines.iter().any(|it| it.heading.languages.has(content))
    }
}
