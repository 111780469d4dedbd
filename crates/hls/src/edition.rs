//! What a live playlist has from before its numbers last began afresh. See journals 1833 and 4600.
//!
//! Newcomers are given the past too, numbered backwards. Those who joined earlier may have had other
//! video under those numbers, so a playlist's name says which past its players were given.

use super::index::Timeline;
use super::numbering::PLACEHOLDERS;
use super::pieces::{Piece, digest_of};

/// So many values stand for a past, and so many for the number at which it ends: twelve digits in all.
const PASTS: u64 = 100_000;
const STARTS: u64 = 9_999_999;

/// How one player's playlist begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Opening {
    /// With the first piece whose number leads up to the newest.
    #[default]
    Live,
    /// The same, but with placeholders until there are enough pieces, since the player knew earlier numbers.
    AfterJump,
    /// With the past.
    Past,
    /// At the start of a replay that is known to lack some of the match. It is given no end, so players ask again.
    Incomplete,
}

/// Whether a playlist of this `edition` may have a past.
pub(super) fn has_past(edition: u64) -> bool {
    !edition.is_multiple_of(PASTS)
}

/// How it opens for those who `joined` under that edition, while newcomers to the `live` timeline are given the `current` one.
pub(super) fn opening(joined: u64, current: u64, live: &Timeline) -> Opening {
    match joined {
        _ if has_past(joined) && joined == current => Opening::Past,
        _ if is_short_of_jump(live) && joined / PASTS != current / PASTS => Opening::AfterJump,
        _ => Opening::Live,
    }
}

/// Whether it begins with a jump that may be under [`PLACEHOLDERS`] segments of the longest target ago.
fn is_short_of_jump(live: &Timeline) -> bool {
    let ends = live.pieces.front().zip(live.pieces.back());
    ends.is_some_and(|(first, last)| {
        let is_short = first
            .numbers
            .iter()
            .zip(last.numbers)
            .any(|(first, last)| last <= first + PLACEHOLDERS);
        is_short && first.signed.is_some_and(|it| it.follows_jump)
    })
}

/// The edition of a newcomer's playlist, which has this `past` before the `live` pieces. It is 0 if all get the same.
pub(super) fn of(past: &Timeline, live: &Timeline) -> u64 {
    let Some(first) = live.pieces.front() else { return 0 };
    let start = (first.number() % STARTS + 1) * PASTS;
    let Some(last) = past.pieces.back() else {
        return if is_short_of_jump(live) { start } else { 0 };
    };
    // It stays the same as the window slides, and changes if anything is found to belong in between.
    let nexts = past.pieces.iter().skip(1).map(Some).chain([None]);
    let ends = past
        .pieces
        .iter()
        .zip(nexts)
        .filter(|(it, next)| next.is_none_or(|next| !next.adjoins(it)));
    let facts = ends.flat_map(|(it, _)| [it.digest, last.number() - it.number()]);
    start + digest_of(facts) % (PASTS - 1) + 1
}

/// The `live` timeline, with the `past` before it.
pub(super) fn with_past(past: &Timeline, live: &Timeline) -> Timeline {
    let mut whole = live.clone();
    let Some((last, next)) = past.pieces.back().zip(live.pieces.front()) else { return whole };
    let breaks = next.breaks.saturating_sub((next.follows_break || !next.adjoins(last)).into());
    let renumber = |piece: &Piece| {
        let mut numbers = piece.numbers;
        for (target, own) in numbers.iter_mut().enumerate() {
            *own = (*own + next.numbers[target]).checked_sub(last.numbers[target] + 1)?;
        }
        Some(Piece {
            numbers,
            idle: next.idle,
            breaks: (piece.breaks + breaks).checked_sub(last.breaks)?,
            ..piece.clone()
        })
    };
    past.pieces.iter().rev().map_while(renumber).for_each(|it| whole.pieces.push_front(it));
    whole.heading.languages.recall(&past.heading.languages, last.end());
    whole
}
