//! How a live playlist goes on when its next numbers may have been given to other video. See journal 1833.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::pieces::{Piece, TARGETS};

/// Fresh numbers are the seconds since this, the start of 2020, times [`PIECES_PER_SECOND`].
/// So they rise even if the index is lost, and fit in 31 bits until 2042.
const NUMBERED_SINCE: Duration = Duration::from_secs(1_577_836_800);
const PIECES_PER_SECOND: u64 = 3;
/// Renditions may be a few pieces apart.
const MARGIN: u64 = 6;
/// So many numbers before an edition's first are kept for placeholders. See journal 2651.
pub(super) const PLACEHOLDERS: u64 = 3;

/// A number and a count of discontinuities that are beyond any that were given before `date`.
pub(super) fn fresh_numbers(date: Duration) -> (u64, u64) {
    let seconds = date.saturating_sub(NUMBERED_SINCE).as_secs();
    (seconds * PIECES_PER_SECOND, seconds)
}

/// What playlists add to every piece's numbers. Those who joined under another edition are given only
/// the pieces that were cut under this one, since they would play the others again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Edition {
    /// About the number of its first piece, or 0 if every player gets the same.
    pub id: u64,
    shifts: [u64; TARGETS.len()],
    break_shift: u64,
    /// The number that players jumped to, or 0 if they saw no jump.
    #[serde(default)]
    pub jump: u64,
    /// The date of its first piece.
    since: Duration,
    /// So many numbers from the `jump` on went to pieces that were cut before it opened.
    #[serde(default)]
    passed_over: u64,
}

impl Edition {
    /// The one that opens `now`, after the `last` piece. Another origin is known to `lead` by so many numbers.
    pub fn next(&self, last: &Piece, now: Duration, lead: u64) -> Self {
        let id = fresh_numbers(now).0.max(self.number(last, 0) + lead + MARGIN) + PLACEHOLDERS;
        Self {
            id,
            jump: id,
            shifts: last.numbers.map(|it| id.saturating_sub(it + 1)),
            break_shift: (id / PIECES_PER_SECOND).max(self.breaks(last) + 2) - last.breaks,
            since: last.end(),
            passed_over: 0,
        }
    }

    /// The one of an index that begins afresh with this `number`.
    pub fn beginning_at(number: u64) -> Self {
        Self { id: number, jump: number, ..Self::default() }
    }

    /// The same numbers under another id, for those who are also given what came before the `oldest` piece.
    pub fn renamed(&self, oldest: &Piece) -> Self {
        let id = self.number(oldest, 0).max(self.id + 1);
        Self { id, since: self.since.max(oldest.date), ..*self }
    }

    /// Leaves out all up to the `last` piece, which was listed after it opened but was broadcast before.
    pub fn begin_after(&mut self, last: &Piece) {
        let numbers = (self.number(last, 0) + 1).saturating_sub(self.jump);
        (self.since, self.passed_over) =
            (self.since.max(last.end()), self.passed_over.max(numbers));
    }

    /// No first segment for those who joined earlier has a higher number.
    pub fn first_number(&self) -> u64 {
        self.jump + self.passed_over
    }

    /// Stands for all who get the same playlists as one who `joined` under the edition with that id.
    pub fn class_of(&self, joined: u64) -> u64 {
        if [self.id, self.jump].contains(&joined) { joined } else { 0 }
    }

    /// The media sequence number of the segment that has `piece`.
    pub fn number(&self, piece: &Piece, target: usize) -> u64 {
        piece.numbers[target] + self.shifts[target]
    }

    /// Its discontinuity sequence number.
    pub fn breaks(&self, piece: &Piece) -> u64 {
        piece.breaks + self.break_shift
    }

    /// Whether `piece` was cut under it.
    pub fn has(&self, piece: &Piece) -> bool {
        piece.middle() > self.since
    }
}
