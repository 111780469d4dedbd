//! What every playlist is made from: each rendition as a list of pieces. See journal 1420.
//!
//! It holds no video, and each piece says all that there is to say of it. So it can be saved, and copied
//! to the other origin, and the playlists then go on unbroken after a restart or a takeover.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmcast_media::hls::Description;
use swarmcast_proto::MAX_RENDITIONS;

use super::edition::{Edition, PLACEHOLDERS, fresh_numbers};
use super::languages::Languages;
use super::pieces::{Address, Pieces};
pub(super) use super::pieces::{Piece, TARGETS, longest};

/// Pieces are kept for this long beyond the window, for players that hold an older playlist.
pub(super) const KEPT: Duration = Duration::from_secs(60);
/// Numbers that were only read from the disk go on if they are this fresh, as after a restart.
const RESTART: Duration = Duration::from_secs(15);
/// Renditions date the same keyframe within this much.
const SAME_DATE: Duration = Duration::from_millis(350);

/// What is known of a rendition besides its pieces.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Heading {
    pub description: Description,
    /// As they stood before that.
    #[serde(default)]
    pub languages: Languages,
    pub is_ended: bool,
    /// It is encrypted, or in a codec that we cannot put in MPEG-TS.
    pub is_unsupported: bool,
}

/// A change to an index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Record {
    Piece(Piece),
    Heading(u8, Heading),
    /// A piece that is not in its rendition's timeline.
    Unlisted(Piece),
    Edition(Edition),
}

/// How far a copy of an index has got: the number and the mark of each rendition's last piece.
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

    /// The whole segments for a `target`, newest first.
    pub fn segments(&self, target: usize) -> impl Iterator<Item = Range<usize>> {
        let before = move |end: usize| Some(self.segment_at(end.checked_sub(1)?, target));
        // The oldest may have lost its first pieces.
        let is_first_whole = self.pieces.front().is_some_and(|it| it.seqs.start == it.keyframe);
        std::iter::successors(before(self.pieces.len()), move |it| before(it.start))
            .filter(move |it| (it.start > 0 || is_first_whole) && self.is_whole(it.clone(), target))
    }

    pub fn languages(&self) -> Languages {
        let mut languages = self.heading.languages.clone();
        languages.follow(&self.heading.description, self.end());
        languages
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

    /// The place of `piece`, unless its number is now another run's.
    pub fn find(&self, piece: &Piece) -> Option<usize> {
        self.place_of(piece.number()).filter(|&it| self.pieces[it].mark() == piece.mark())
    }

    pub fn forget_before(&mut self, date: Duration) {
        self.pieces.drain(..self.pieces.partition_point(|it| it.end() < date));
    }

    /// The numbers of a next piece of this `duration`.
    fn next_numbers(&self, duration: Duration, stands_apart: bool) -> Option<[u64; TARGETS.len()]> {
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

/// What an index that was read from the disk may lack of the numbers that players have had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Provenance {
    /// Those that another origin has given since.
    #[default]
    LastRun,
    /// None: the last run wrote that very file, and there is no other origin.
    OnlyOrigin,
    /// Any, however new it looks: it may have been put back.
    Copy,
}

#[derive(Default)]
pub(super) struct Index {
    /// What is listed, as it was broadcast.
    pub timelines: [Timeline; MAX_RENDITIONS],
    pub pieces: Pieces,
    pub edition: Edition,
    /// When a rendition's timestamps last jumped. Another's piece from then may be cut before its own.
    pub last_break: Duration,
    /// Its playlists have the replay's names.
    pub is_replay: bool,
    /// How far back players may go.
    pub window: Duration,
    /// This process has made the newest pieces, or has had them from the origin that did.
    pub is_current: bool,
    pub provenance: Provenance,
    /// Somebody has asked for a media playlist, and so would see fresh numbers as a jump.
    pub has_players: bool,
}

impl Index {
    pub fn end(&self) -> Duration {
        self.timelines.iter().map(Timeline::end).max().unwrap_or_default()
    }

    /// Has numbers begin afresh, by the clock, which is beyond any that have been given. No piece is forgotten.
    pub fn renumber(&mut self) {
        self.timelines.iter_mut().for_each(|it| it.pieces.clear());
        self.edition = Edition::default();
    }

    /// The timeline that goes furthest.
    fn leader(&self) -> &Timeline {
        self.timelines.iter().max_by_key(|it| it.end()).expect("there are several")
    }

    /// See [`Edition::next`].
    pub fn open_edition(&mut self, now: Duration, lead: u64) {
        if let Some(last) = self.leader().pieces.back() {
            self.edition = self.edition.next(last, now, lead);
        }
    }

    /// More may have been listed than it knows of. Without a window, the video that it knows of is gone.
    pub fn skip_numbers(&mut self, now: Duration) {
        if self.window.is_zero() { self.renumber() } else { self.open_edition(now, 0) }
    }

    /// Whether it was only read from the disk, and is a copy or is older than a restart would make it.
    pub fn is_old(&self, now: Duration) -> bool {
        !self.is_current && (self.provenance == Provenance::Copy || self.end() + RESTART < now)
    }

    /// Whether its next number may have been used, by the other origin or before this disk was put back.
    pub fn is_in_doubt(&self, now: Duration) -> bool {
        self.is_old(now) && self.provenance != Provenance::OnlyOrigin
    }

    /// Whether it was only read from the disk, and yet has all that players can have had by `now`.
    /// In a break they are then given that again, since an error would end them. See journal 3902.
    pub fn may_be_repeated(&self, now: Duration, has_partner: bool) -> bool {
        let may_be_behind =
            self.provenance == Provenance::Copy || (has_partner && self.is_old(now));
        !(self.is_current || self.end().is_zero() || may_be_behind)
    }

    /// The edition in the names of a newcomer's playlists. There is none if every player gets the same.
    pub fn edition_to_join(&self) -> u64 {
        let mut oldest = self.timelines.iter().filter_map(|it| it.pieces.front());
        let edition = &self.edition;
        let is_past_its_start = |it| edition.has(it) && edition.number(it, 0) > edition.id;
        if oldest.all(is_past_its_start) { 0 } else { edition.id }
    }

    /// What ended before this is of no more use, once there is a piece of that `date`.
    pub fn kept_since(&self, date: Duration) -> Duration {
        date.saturating_sub(self.window + KEPT)
    }

    /// Dates and numbers a `piece` that has just been cut. Its own date counts only after a break.
    pub fn add(&mut self, mut piece: Piece, follows_break: bool) {
        if follows_break && self.end() < self.kept_since(piece.date) {
            self.renumber();
        } else if follows_break && self.is_in_doubt(piece.date) {
            self.skip_numbers(piece.date);
        }
        if follows_break {
            self.stand_ins_before(&piece).into_iter().for_each(|it| self.append(it));
        }
        piece.follows_break = follows_break || self.lacks_break(&piece);
        self.is_current = true;
        self.append(piece);
    }

    /// Lists `piece` next in its timeline.
    pub fn append(&mut self, mut piece: Piece) {
        let own = &self.timelines[usize::from(piece.stands_in_for.unwrap_or(piece.rendition))];
        if own.place_next(&mut piece).is_none() {
            (piece.numbers, piece.breaks) = self.first_numbers(&piece);
            if self.has_players && self.end().is_zero() {
                piece.numbers = piece.numbers.map(|it| it + PLACEHOLDERS);
                (piece.breaks, self.edition) =
                    (piece.breaks + 1, Edition::beginning_at(piece.number()));
            }
        }
        self.apply(Record::Piece(piece));
    }

    /// Lists the `pieces` with which a `rendition`'s last run stopped. If numbers have jumped since then,
    /// players may have had that video from the other origin, so only newcomers get it. See journal 3900.
    pub fn append_tail(&mut self, rendition: usize, pieces: Vec<Piece>) {
        let last = self.timelines[rendition].pieces.back();
        let has_jumped = self.edition.jump != 0 && last.is_some_and(|it| !self.edition.has(it));
        pieces.into_iter().for_each(|it| self.append(it));
        if has_jumped && let Some(last) = self.timelines[rendition].pieces.back() {
            self.edition.begin_after(last);
        }
    }

    /// Another rendition's pieces for the gap that `piece` follows, so that all go on with the same numbers.
    fn stand_ins_before(&self, piece: &Piece) -> Vec<Piece> {
        let Some(last) = self.timelines[usize::from(piece.rendition)].pieces.back() else {
            return Vec::new();
        };
        let is_had = |it: &&Piece| {
            it.date + SAME_DATE < last.end()
                || it.number() <= last.number()
                || it.seqs.start != it.keyframe
        };
        // Two runs' dates agree only as well as their machines' clocks.
        let is_earlier = |it: &&Piece| it.run != piece.run || it.middle() < piece.date;
        let stand_in = |it: &Piece| Piece {
            stands_in_for: Some(piece.rendition),
            address: if it.address == Address::Listed {
                Address::Renumbered(it.number())
            } else {
                it.address
            },
            ..it.clone()
        };
        self.leader()
            .pieces
            .iter()
            .skip_while(is_had)
            .take_while(is_earlier)
            .map(stand_in)
            .collect()
    }

    /// Whether another rendition has had more discontinuities by the time of `piece`. Players match
    /// renditions by counting those, so each must have them all.
    fn lacks_break(&self, piece: &Piece) -> bool {
        let last = self.timelines[usize::from(piece.rendition)].pieces.back();
        last.filter(|_| piece.seqs.start == piece.keyframe).is_some_and(|last| {
            let is_no_later = |it: &&Piece| it.date < last.end() + SAME_DATE;
            let mut others =
                self.timelines.iter().filter_map(|it| it.pieces.iter().rfind(is_no_later));
            others.any(|it| it.breaks > last.breaks)
                || piece.date.abs_diff(self.last_break) < piece.duration / 2
        })
    }

    /// Players change rendition by number, so one that begins late takes the numbers that the others are at.
    fn first_numbers(&self, piece: &Piece) -> ([u64; TARGETS.len()], u64) {
        let leader = self.leader();
        let is_no_earlier = |it: &&Piece| it.middle() > piece.date;
        let same = leader.pieces.iter().rev().take_while(is_no_earlier).last();
        let next = || {
            leader.next_numbers(piece.duration, true).zip(leader.pieces.back().map(|it| it.breaks))
        };
        let (number, breaks) = fresh_numbers(piece.date);
        let by_date = ([number; TARGETS.len()], breaks);
        same.map(|it| (it.numbers, it.breaks)).or_else(next).unwrap_or(by_date)
    }

    /// In its timeline, a piece replaces any with its number, and all after that.
    pub fn apply(&mut self, record: Record) {
        let rendition = usize::from(match &record {
            Record::Piece(it) | Record::Unlisted(it) => it.stands_in_for.unwrap_or(it.rendition),
            Record::Heading(rendition, _) => *rendition,
            Record::Edition(_) => 0,
        });
        match record {
            _ if rendition >= MAX_RENDITIONS => {}
            // A run that ends the broadcast before it has any video knows nothing of the tracks.
            Record::Heading(_, Heading { is_ended: true, is_unsupported: true, .. }) => {
                self.timelines[rendition].heading.is_ended = true;
            }
            Record::Heading(_, heading) => self.timelines[rendition].heading = heading,
            Record::Edition(edition) => self.edition = edition,
            Record::Unlisted(piece) => self.pieces.insert(piece),
            Record::Piece(mut piece) => {
                let (since, timeline) =
                    (self.kept_since(piece.date), &mut self.timelines[rendition]);
                let before = piece.number().checked_sub(1).and_then(|it| timeline.place_of(it));
                // Release 0.5 saved only the count.
                piece.follows_break |=
                    before.is_some_and(|it| timeline.pieces[it].breaks != piece.breaks);
                timeline.pieces.truncate(before.map_or(0, |it| it + 1));
                timeline.forget_before(since);
                timeline.pieces.push_back(piece.clone());
                self.pieces.forget_before(since);
                if piece.address == Address::Listed {
                    self.pieces.insert(piece);
                }
            }
        }
    }

    pub fn unlisted(&self) -> impl Iterator<Item = Record> {
        let is_unlisted =
            |it: &&Piece| self.timelines[usize::from(it.rendition)].find(it).is_none();
        self.pieces.iter().filter(is_unlisted).cloned().map(Record::Unlisted)
    }

    pub fn cursor(&self) -> Cursor {
        self.timelines.each_ref().map(|it| it.pieces.back().map(|it| (it.number(), it.mark())))
    }

    /// What a copy at `cursor` lacks, with at `most` so many pieces of each rendition. A copy whose last
    /// piece is not ours is given all.
    pub fn records_after(&self, cursor: &Cursor, most: usize) -> Vec<Record> {
        let mut records = Vec::new();
        for ((rendition, timeline), last) in (0..).zip(&self.timelines).zip(cursor) {
            let shared = last.and_then(|(number, mark)| {
                timeline.place_of(number).filter(|&it| timeline.pieces[it].mark() == mark)
            });
            let lacking = timeline.pieces.range(shared.map_or(0, |it| it + 1)..);
            let is_ended = timeline.heading.is_ended && lacking.len() <= most;
            records.extend(lacking.take(most).cloned().map(Record::Piece));
            if !timeline.pieces.is_empty() {
                records.push(Record::Heading(
                    rendition,
                    Heading { is_ended, ..timeline.heading.clone() },
                ));
            }
        }
        records
    }
}
