//! What browser tabs cost a tracker, and how it saves on them. See `journal/40-signalling.md`.
//!
//! A tracker message by WebSocket costs more than one over UDP, and for each tab that a tracker names, or
//! names a parent to, it must pass on an offer and an answer.

use std::net::SocketAddr;

use super::totals::SwarmTotals;
use crate::TimeDelta;
use crate::tuning::PARENTS;
use crate::webrtc::is_tab;

/// What is set aside for a tracker message by WebSocket, and for a call's signals.
pub(super) const HTTP_MESSAGE_BYTES: usize = 50;
pub(super) const CALL_BYTES: usize = 500;

/// An audience of at most this many is no burden, whatever its tabs are told.
pub(super) const SMALL_AUDIENCE: usize = 32;
/// A larger one is asked for this rest. It delays nobody, but has tabs ask their neighbours first.
pub(super) const TOKEN_REST: TimeDelta = TimeDelta::millis(200);

/// Above this share of its budget, a tracker is sparing with tabs.
const BUSY: f64 = 0.4;
/// It then names fewer parents, and neighbours name the rest. It names only this many...
const FEWEST_PARENTS: f64 = 5.0;
/// ...at this share, which STUN can take it to.
const SWAMPED: f64 = 1.6;
/// It asks not to be asked again this soon by those admitted...
pub(super) const ADMITTED_REST: TimeDelta = TimeDelta::millis(1_200);
/// ...and by those queued.
pub(super) const QUEUED_REST: TimeDelta = TimeDelta::secs(1);
/// Turning a tab away, with a parent to probe, costs this many times what it does over UDP.
pub(super) const REFUSAL_COST: f64 = 2.0;

/// Whether to be sparing with a caller, when `spent` is the share of the budget in use.
pub(super) fn needs_low_bandwidth(from: SocketAddr, totals: SwarmTotals, spent: f64) -> bool {
    spent > BUSY && (is_tab(from) || 4 * totals.tabs > totals.viewers)
}

/// The most parents that a sparing tracker names.
pub(super) fn few_parents(spent: f64) -> usize {
    let left = ((SWAMPED - spent) / (SWAMPED - BUSY)).clamp(0.0, 1.0);
    (FEWEST_PARENTS + (PARENTS as f64 - FEWEST_PARENTS) * left).round() as usize
}
