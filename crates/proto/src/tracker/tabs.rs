//! What browser tabs cost a tracker, and how it saves on them. See `journal/40-signalling.md`.
//!
//! A tracker message over HTTP costs many times one over UDP, and for each tab that a tracker names, or
//! names a parent to, it must pass on an offer and an answer.

use std::net::SocketAddr;

use super::totals::SwarmTotals;
use crate::TimeDelta;
use crate::tuning::PARENTS;
use crate::webrtc::{MAX_POLL_WAIT, is_tab};

/// What is set aside for a tracker message by mail, and for a call's signals.
pub(super) const HTTP_MESSAGE_BYTES: usize = 250;
pub(super) const CALL_BYTES: usize = 600;
/// An announcement by mail, with its connection and its wait for offers, costs this many over UDP.
pub(super) const ANNOUNCE_COST: usize = 20;
/// Long enough for a tab's connection to close between announcements.
const LEAST_ANNOUNCE_INTERVAL: TimeDelta = TimeDelta::secs(3);
/// A tab waits for offers just after it announces, so it is handed out only while one would reach it.
pub(super) const OFFER_WINDOW: TimeDelta = TimeDelta::micros(MAX_POLL_WAIT.as_micros() * 3 / 4);

/// An audience of at most this many is no burden, whatever its tabs are told.
pub(super) const SMALL_AUDIENCE: usize = 32;
/// A larger one is asked for this rest. It delays nobody, but has tabs ask their neighbours first.
pub(super) const TOKEN_REST: TimeDelta = TimeDelta::millis(200);

/// While tabs are looking for parents, announcements come often enough to keep this many on offer...
const ON_OFFER: usize = 24;
/// ...and for this long after the last of them asked.
pub(super) const SEARCH_TIME: TimeDelta = TimeDelta::secs(10);

/// The least time between one tab's announcements by mail. With few `tabs`, a quarter of them are too few
/// to choose from, so during a search each listens for more of the time.
pub(super) fn least_announce_interval(tabs: usize, searching: bool) -> TimeDelta {
    let brisk = OFFER_WINDOW.scaled((tabs as f64 / ON_OFFER as f64).max(0.8));
    if searching { brisk.min(LEAST_ANNOUNCE_INTERVAL) } else { LEAST_ANNOUNCE_INTERVAL }
}

/// Above this share of its budget, a tracker is sparing with tabs.
const BUSY: f64 = 0.4;
/// It then names fewer parents, and neighbours name the rest. It names only this many...
const FEWEST_PARENTS: f64 = 5.0;
/// ...at this share, which STUN can take it to.
const SWAMPED: f64 = 1.6;
/// It asks not to be asked again this soon by those admitted...
pub(super) const ADMITTED_REST: TimeDelta = TimeDelta::millis(1_200);
/// ...and by those queued.
pub(super) const QUEUED_REST: TimeDelta = TimeDelta::secs(3);
/// Turning a tab away, with a parent to probe, costs this many times what it does over UDP.
pub(super) const REFUSAL_COST: f64 = 16.0;

/// Whether to be sparing with a caller, when `spent` is the share of the budget in use.
pub(super) fn needs_low_bandwidth(from: SocketAddr, totals: SwarmTotals, spent: f64) -> bool {
    spent > BUSY && (is_tab(from) || 4 * totals.tabs > totals.viewers)
}

/// The most parents that a sparing tracker names.
pub(super) fn few_parents(spent: f64) -> usize {
    let left = ((SWAMPED - spent) / (SWAMPED - BUSY)).clamp(0.0, 1.0);
    (FEWEST_PARENTS + (PARENTS as f64 - FEWEST_PARENTS) * left).round() as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_tabs_listen_without_a_gap_during_a_search_and_only_then() {
        assert!(least_announce_interval(16, true) < OFFER_WINDOW);
        assert!(least_announce_interval(16, false) > MAX_POLL_WAIT * 2);
        assert_eq!(least_announce_interval(1_000, true), least_announce_interval(1_000, false));
    }
}
