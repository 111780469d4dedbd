//! How long a stream has had no video, for players that give up on a playlist which stands still. See journal 6151.
//!
//! Their playlists grow in a break by *fillers*: gaps of no length. Each piece is signed with the count of those
//! before it, so both origins number them alike, and other players' playlists need have none.

use std::time::Duration;

use swarmcast_proto::wire::HlsIdle;

use super::pieces::NUMBERED_SINCE;

/// A filler stands for this long. The first is listed after two, and ExoPlayer waits for 3.5 of the least target.
pub(super) const FILLER: Duration = Duration::from_secs(2);
/// So many more are counted than are due, since the other origin goes on listing them until it has the next piece.
const SPARE: u32 = 2;
/// A piece is listed within this long of being cut.
const LISTING_DELAY: Duration = Duration::from_secs(1);

/// A `date` as [`HlsIdle::cut_s`] has it.
pub(super) fn seconds(date: Duration) -> u32 {
    date.saturating_sub(NUMBERED_SINCE).as_secs() as u32
}

/// How many fillers may be listed in all by `now`, if no piece has been cut since the `last`.
pub(super) fn fillers_due(last: HlsIdle, now: Duration) -> u32 {
    let waited_s = seconds(now).saturating_sub(last.cut_s);
    last.fillers + (waited_s / FILLER.as_secs() as u32).saturating_sub(1)
}

/// How many come before a piece that is cut `now`: no fewer than either origin can have listed.
pub(super) fn fillers_before_next(last: HlsIdle, now: Duration) -> u32 {
    let due = fillers_due(last, now + LISTING_DELAY);
    due + if due > last.fillers { SPARE } else { 0 }
}

/// The later of two pieces' counts.
pub(super) fn latest(one: HlsIdle, other: HlsIdle) -> HlsIdle {
    HlsIdle {
        cut_s: one.cut_s.max(other.cut_s),
        fillers: one.fillers.max(other.fillers),
        skipped_s: one.skipped_s.max(other.skipped_s),
    }
}
