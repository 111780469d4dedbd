//! What one origin knows of the numbers that players may have had from the other. See journal 1833.

use std::time::Duration;

use swarmcast_proto::{Instant, TimeDelta};

use super::index::{Cursor, Index};

/// A follower calls every second.
const FOLLOWER_SILENCE: TimeDelta = TimeDelta::secs(2);
/// Players ask more often than this, and a cache turns to the standby sooner.
const PLAYERS_SILENCE: TimeDelta = TimeDelta::secs(12);

#[derive(Clone, Copy, Default)]
pub(super) struct Handover {
    /// The newest piece of each rendition that players have been told of here, by the number that they saw.
    pub served: Cursor,
    /// When a player last asked here, or else when this origin took over.
    asked: Option<Instant>,
    /// When the other origin's index was last known, and how far it went.
    other: Option<(Instant, Option<Cursor>)>,
    /// Where this origin's playlists ended, and when a cache first showed that it had more than that.
    found_short: Option<(Cursor, Instant)>,
}

impl Handover {
    /// The other origin follows this one, and has all up to `cursor`.
    pub fn note_follower(&mut self, now: Instant, cursor: Cursor) {
        self.other = Some((now, Some(cursor)));
    }

    pub fn note_takeover(&mut self, now: Instant) {
        (self.asked, self.other) = (Some(now), Some((now, None)));
    }

    /// This origin has stopped broadcasting, so the other's silence means nothing.
    pub fn note_stop(&mut self) {
        self.other = None;
    }

    /// Whether players may be told of a rendition's newest piece. Until the follower has that, it would
    /// give the same number to another if it took over.
    pub fn may_list(&self, now: Instant, index: &Index, rendition: usize) -> bool {
        self.follower(now).is_none_or(|it| it[rendition] == index.cursor()[rendition])
    }

    /// How far the other origin has got, if it is following this one.
    pub fn follower(&self, now: Instant) -> Option<Cursor> {
        self.other.filter(|&(called, _)| now - called < FOLLOWER_SILENCE)?.1
    }

    /// A player asks for a playlist. Returns whether it may have been with the other origin, since
    /// that and all the players fell silent together.
    pub fn note_request(&mut self, now: Instant) -> bool {
        let asked = self.asked.replace(now).unwrap_or(Instant::LONG_AGO);
        self.other.is_some_and(|(known, _)| {
            asked < known + PLAYERS_SILENCE && now > asked.max(known) + PLAYERS_SILENCE
        })
    }

    /// A cache has had more than this origin's playlists, which have this `end`. Returns whether to leave the
    /// end to the other origin. That lasts only until every player has asked, since the other may be dead.
    pub fn note_short_end(&mut self, now: Instant, end: Cursor) -> bool {
        self.found_short.take_if(|(earlier, _)| *earlier != end);
        now - self.found_short.get_or_insert((end, now)).1 < PLAYERS_SILENCE
    }

    /// Returns the newest piece, as it is in `served`.
    pub fn note_served(&mut self, index: &Index, rendition: usize) -> Option<(u64, u64)> {
        let newest = index.timelines[rendition].pieces.back();
        self.served[rendition] = newest.map(|it| (index.edition.number(it, 0), it.mark()));
        self.served[rendition]
    }
}

/// Opens an edition if there is a [`conflict`]. Returns whether it has.
pub(super) fn avoid_numbers(index: &mut Index, served: &Cursor, now: Duration) -> bool {
    conflict(index, served).map(|lead| index.open_edition(now, lead)).is_some()
}

/// If players have been `served` other video under numbers that `index` gives, or is about to, by how many
/// numbers they are ahead of it.
pub(super) fn conflict(index: &Index, served: &Cursor) -> Option<u64> {
    let leads = index.timelines.iter().zip(served).filter_map(|(timeline, served)| {
        let ((number, mark), last) = served.zip(timeline.pieces.back())?;
        let own = index.edition.number(last, 0);
        let Some(behind) = own.checked_sub(number) else { return Some(number - own) };
        let piece = timeline.pieces.iter().nth_back(behind.try_into().ok()?)?;
        (index.edition.has(piece) && piece.mark() != mark).then_some(0)
    });
    leads.max()
}
