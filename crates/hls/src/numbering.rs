//! How the origin that signs numbers its pieces, in step across renditions. See journal 4600.

use std::time::Duration;

use swarmcast_proto::MAX_RENDITIONS;
use swarmcast_proto::wire::{HlsIdle, HlsStandIns};

use super::idle;
use super::index::{Index, Timeline};
use super::pieces::{NUMBERED_SINCE, Piece, TARGETS};
use super::stand_ins::{self, LAG, SAME_DATE};

/// Fresh numbers are the seconds since [`NUMBERED_SINCE`] times this. So they rise even if the log is lost,
/// and fit in 31 bits until 2042.
const PIECES_PER_SECOND: u64 = 3;
/// Renditions may be a few pieces apart.
const MARGIN: u64 = 6;
/// So many numbers before a jump's first are kept for placeholders. See journal 2651.
pub(super) const PLACEHOLDERS: u64 = 3;
/// A term whose first piece is cut within so many seconds of the last has followed a death, and not a break.
const TAKEOVER_S: u32 = 10;
/// The longest gap in one rendition that another's pieces fill.
const REMEMBERED: Duration = Duration::from_secs(3_600);

/// Where numbers begin afresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Jump {
    pub number: u64,
    pub breaks: u64,
    pub date: Duration,
}

impl Jump {
    /// Beyond any number that can have been given before this `date`.
    fn by_clock(date: Duration) -> Self {
        let seconds = date.saturating_sub(NUMBERED_SINCE).as_secs();
        Self { number: seconds * PIECES_PER_SECOND + PLACEHOLDERS, breaks: seconds + 1, date }
    }

    /// The same, and beyond all that the `index` has, and a number that players have `had`.
    pub fn beyond(index: &Index, now: Duration, had: u64) -> Self {
        let by_clock = Self::by_clock(now);
        let lasts = index.timelines.iter().filter_map(|it| it.pieces.back());
        Self {
            number: by_clock.number.max(index.newest_number().max(had) + MARGIN + PLACEHOLDERS),
            breaks: lasts.fold(by_clock.breaks, |breaks, it| breaks.max(it.breaks + 2)),
            date: now,
        }
    }
}

/// Whether a `stand_in` belongs before a `piece` that follows a break.
fn is_before(stand_in: &Piece, piece: &Piece) -> bool {
    // Two runs' dates agree only as well as their machines' clocks.
    stand_in.epoch.run() != piece.epoch.run() || stand_in.middle() < piece.date
}

#[derive(Default)]
pub(super) struct Numbering {
    index: Index,
    jump: Option<Jump>,
    /// The end of what came before that. Dates go by the video, which may run ahead of the clock.
    least_date: Duration,
    /// When a rendition's timestamps last jumped. Another's piece from then may be cut before its own.
    pub last_break: Duration,
    /// Players may have had numbers that the first pieces will not follow.
    pub has_players: bool,
    /// The next piece may be one that the other origin listed just before it was replaced, with no fillers before it.
    pub may_be_listed: bool,
    /// For each rendition whose last piece was passed over, the date at which that would have ended.
    passed_until: [Option<Duration>; MAX_RENDITIONS],
}

impl Numbering {
    /// One that goes on from these `timelines`.
    pub fn after(timelines: [Timeline; MAX_RENDITIONS]) -> Self {
        Self { index: Index { timelines, ..Index::default() }, ..Self::default() }
    }

    pub fn timeline(&self, rendition: usize) -> &Timeline {
        &self.index.timelines[rendition]
    }

    pub fn index(&self) -> &Index {
        &self.index
    }

    /// Has numbers begin afresh at this `jump`, unless they have done so.
    pub fn jump_to(&mut self, jump: Jump) {
        if self.jump != Some(jump) {
            let least_date = self.least_date.max(self.index.end());
            *self = Self { jump: Some(jump), least_date, has_players: true, ..Self::default() };
        }
    }

    /// Dates and numbers a `piece` that is cut `now`. Its own date counts only after a break.
    pub fn add(&mut self, mut piece: Piece, now: Duration) -> Piece {
        let rendition = piece.rendition();
        let last = self.timeline(rendition).pieces.back();
        let previous = last.map(Piece::mark);
        piece.earlier_cues = last.map(Piece::all_cues).unwrap_or_default();
        let stand_ins =
            if piece.follows_break { self.stand_ins_before(&piece) } else { Vec::new() };
        let named = stand_ins
            .last()
            .map(|it| HlsStandIns { rendition: it.epoch.rendition, last: it.number() as u32 });
        stand_ins.into_iter().for_each(|it| self.index.timelines[rendition].append(it));
        piece.follows_break |= self.lacks_break(&piece);
        piece.date = self.shared_date(&piece);
        if self.timeline(rendition).place_next(&mut piece).is_none() {
            piece.date = piece.date.max(self.least_date);
            (piece.numbers, piece.breaks) = self.first_numbers(&piece);
        }
        piece.idle = self.idle_before(&piece, now);
        piece.sign(previous.unwrap_or(0), previous.is_none() && self.has_players, named);
        let own = &mut self.index.timelines[rendition];
        own.pieces.push_back(piece.clone());
        while own.pieces.len() > 1 && own.pieces[0].end() + REMEMBERED < piece.date {
            own.pieces.pop_front();
        }
        piece
    }

    /// The date that another rendition has given to the same keyframe, or else its own. Players change rendition
    /// by date, and GStreamer passes over a segment that is dated a millisecond early. See journal 6150.
    fn shared_date(&self, piece: &Piece) -> Duration {
        let others = (0..MAX_RENDITIONS).filter(|&it| it != piece.rendition());
        let is_near = |it: &&Piece| it.date + SAME_DATE > piece.date;
        let near = others.flat_map(|it| self.timeline(it).pieces.iter().rev().take_while(is_near));
        let nearest = near.map(|it| it.date).min_by_key(|it| it.abs_diff(piece.date));
        nearest.filter(|it| it.abs_diff(piece.date) < SAME_DATE).unwrap_or(piece.date)
    }

    fn idle_before(&mut self, piece: &Piece, now: Duration) -> HlsIdle {
        let (cut_s, may_be_listed) = (idle::seconds(now), std::mem::take(&mut self.may_be_listed));
        let Some(last) = self.index.idle() else { return HlsIdle { cut_s, ..HlsIdle::default() } };
        let leap_s = piece.date.saturating_sub(self.index.end()).as_secs() as u32;
        let own = self.timeline(piece.rendition()).pieces.back().filter(|_| !piece.follows_break);
        HlsIdle {
            cut_s,
            fillers: match may_be_listed && cut_s < last.cut_s + TAKEOVER_S {
                true => last.fillers,
                false => idle::fillers_before_next(last, now),
            },
            skipped_s: own.map_or(last.skipped_s + leap_s, |it| it.idle.skipped_s),
        }
    }

    /// The timeline that goes furthest.
    fn leader(&self) -> &Timeline {
        self.index.timelines.iter().max_by_key(|it| it.end()).expect("there are several")
    }

    /// Another rendition's pieces for the gap that `piece` follows, so that all go on with the same numbers.
    fn stand_ins_before(&self, piece: &Piece) -> Vec<Piece> {
        let lacked =
            stand_ins::lacked_by(self.timeline(piece.rendition()), &self.index, piece.date);
        lacked.into_iter().take_while(|it| is_before(it, piece)).cloned().collect()
    }

    /// The `piece` that is cut `now`, as it is to be added, unless a stand-in may have been listed in its place.
    /// That is so for the end of what a rendition had before it stopped, and for video that was held up.
    pub fn admit(&mut self, mut piece: Piece, now: Duration) -> Option<Piece> {
        let rendition = piece.rendition();
        let passed_until = self.passed_until[rendition].take();
        let own = self.timeline(rendition);
        let last_listed = stand_ins::may_be_listed(own, &self.index);
        // Where the video itself puts it, which only the clock can tell after a break.
        let start =
            if piece.follows_break { piece.date } else { passed_until.unwrap_or(own.end()) };
        let took = now.saturating_sub(piece.date);
        let is_catching_up = took < piece.duration * 9 / 10;
        // A feed may also go on from where it stopped, and stay that late.
        let begins_afresh = piece.follows_break || (passed_until.is_some() && !is_catching_up);
        match last_listed.filter(|it| it.middle() >= start) {
            None if passed_until.is_some() => piece.date = start,
            None => {}
            Some(listed) if begins_afresh && took < piece.duration + LAG => {
                piece.date = if is_before(listed, &piece) { piece.date } else { listed.end() };
            }
            Some(_) => {
                self.passed_until[rendition] = Some(start + piece.duration);
                return None;
            }
        }
        piece.follows_break |= passed_until.is_some();
        Some(piece)
    }

    /// Whether another rendition has had more discontinuities by the time of `piece`. Players match
    /// renditions by counting those, so each must have them all.
    fn lacks_break(&self, piece: &Piece) -> bool {
        let last = self.timeline(piece.rendition()).pieces.back();
        last.filter(|_| piece.seqs.start == piece.keyframe).is_some_and(|last| {
            let is_no_later = |it: &&Piece| it.date < last.end() + SAME_DATE;
            let mut others =
                self.index.timelines.iter().filter_map(|it| it.pieces.iter().rfind(is_no_later));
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
        let Jump { number, breaks, .. } = self.jump.unwrap_or(Jump::by_clock(piece.date));
        let fresh = ([number; TARGETS.len()], breaks);
        same.map(|it| (it.numbers, it.breaks)).or_else(next).unwrap_or(fresh)
    }
}
