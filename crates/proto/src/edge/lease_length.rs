//! How long a settled holder's lease lasts. Each renewal may cost a tracker a TLS handshake, so that
//! grows with the number of holders. See journal 1300.

use crate::params::EdgeParams;
use crate::{Rate, TimeDelta};

/// Leases are long enough for renewals to come no closer together than this...
const RENEWAL_SPACING: TimeDelta = TimeDelta::millis(5);
/// ...but end before the keys that came with them do.
const LONGEST: TimeDelta = TimeDelta::secs(120);
/// Holders are counted as no more than one for each part of the budget of this size.
const LEAST_PART: Rate = Rate::kbps(1_000);
/// So many holders at one tracker keep no sockets open, so each renewal is a handshake. See journal 1521.
pub(crate) const CROWD: usize = 1_000;
/// A lease is renewed when this much of it is left: time for a TLS handshake from far away.
pub(crate) const RENEWAL_LEAD: TimeDelta = TimeDelta::millis(1_500);
/// A holder in a crowd begins this much sooner: time to give up on a silent tracker, and get in at a busy one.
const MOVING_TIME: TimeDelta = TimeDelta::secs(10);
/// Any other at a separate tracker needs only this long, since the next is not busy.
const QUIET_MOVING_TIME: TimeDelta = TimeDelta::secs(5);

/// How long before its end the `holder` with this number renews a lease of this `length`. If it has a `place`,
/// that gives the holders at its tracker, and whether it may have to move to another.
pub(crate) fn renewal_lead(
    length: TimeDelta,
    holder: u32,
    place: Option<(f64, bool)>,
) -> TimeDelta {
    // A long lease is renewed earlier, and by each holder at another time.
    let share = f64::from(holder % 256 + 256) / 8_192.0;
    let for_moving = match place {
        Some((holders, _)) if holders >= CROWD as f64 => MOVING_TIME.min(length / 4),
        Some((_, true)) => QUIET_MOVING_TIME.min(length / 2),
        _ => TimeDelta::ZERO,
    };
    RENEWAL_LEAD.max(for_moving + length.scaled(share))
}

/// The length for so many `holders`, who have `taken` this much of a budget.
pub(super) fn for_holders(holders: usize, taken: Rate, params: &EdgeParams) -> TimeDelta {
    (RENEWAL_SPACING * holders as i64).clamp(params.max_lease, longest_under(taken, params))
}

/// A bound on that for whoever knows the `budget`, but cannot know or trust the number of holders.
pub(crate) fn longest_under(budget: Rate, params: &EdgeParams) -> TimeDelta {
    last_turn_under(budget).max(params.max_lease)
}

/// So many `holders` spread their calls over this long, when all have cause to call at once.
pub(crate) fn last_turn(holders: f64) -> TimeDelta {
    RENEWAL_SPACING.scaled(holders).min(LONGEST)
}

/// A bound on that for whoever knows only the `budget`.
pub(super) fn last_turn_under(budget: Rate) -> TimeDelta {
    last_turn(budget.ratio(LEAST_PART))
}
