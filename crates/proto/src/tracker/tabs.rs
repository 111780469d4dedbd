//! What browser tabs cost a tracker, and how it saves on them. See `journal/40-signalling.md`.
//!
//! A postcard over HTTP costs many times one over UDP, and for each tab that a tracker names, or
//! names a supplier to, it must pass on an offer and an answer.

use std::net::SocketAddr;

use super::census::Census;
use crate::Span;
use crate::tuning::SUPPLIERS;
use crate::webrtc::{LONGEST_HOLD, is_tab};

/// What is set aside for a postcard by mail, and for a call's signals.
pub(super) const LETTER_BYTES: usize = 250;
pub(super) const CALL_BYTES: usize = 600;
/// An advert by mail, with its connection and its wait for offers, costs this many over UDP.
pub(super) const ADVERT_COST: usize = 20;
/// Long enough for a tab's connection to close between adverts.
const LEAST_ADVERT_INTERVAL: Span = Span::secs(3);
/// A tab waits for offers just after it advertises, so it is handed out only while one would reach it.
pub(super) const OFFER_WINDOW: Span = Span::micros(LONGEST_HOLD.as_micros() * 3 / 4);

/// An audience of at most this many is no burden, whatever its tabs are told.
pub(super) const SMALL_AUDIENCE: usize = 32;
/// A larger one is asked for this rest. It delays nobody, but has tabs ask their neighbours first.
pub(super) const TOKEN_REST: Span = Span::millis(200);

/// While tabs are looking for suppliers, adverts come often enough to keep this many on offer...
const ON_OFFER: usize = 24;
/// ...and for this long after the last of them asked.
pub(super) const SEARCH_TIME: Span = Span::secs(10);

/// The least time between one tab's adverts by mail. With few `tabs`, a quarter of them are too few
/// to choose from, so during a search each listens for more of the time.
pub(super) fn least_advert_interval(tabs: usize, searching: bool) -> Span {
    let brisk = OFFER_WINDOW.scaled((tabs as f64 / ON_OFFER as f64).max(0.8));
    if searching { brisk.min(LEAST_ADVERT_INTERVAL) } else { LEAST_ADVERT_INTERVAL }
}

/// Above this share of its budget, a tracker is sparing with tabs.
const BUSY: f64 = 0.4;
/// It then names fewer suppliers, and neighbours name the rest. It names only this many...
const FEWEST_SUPPLIERS: f64 = 5.0;
/// ...at this share, which STUN can take it to.
const SWAMPED: f64 = 1.6;
/// It asks not to be asked again this soon by those admitted...
pub(super) const ADMITTED_REST: Span = Span::millis(1_200);
/// ...and by those queued.
pub(super) const QUEUED_REST: Span = Span::secs(3);
/// Turning a tab away, with a supplier to probe, costs this many times what it does over UDP.
pub(super) const REFUSAL_COST: f64 = 16.0;

/// Whether to be sparing with a caller, when `spent` is the share of the budget in use.
pub(super) fn calls_for_thrift(from: SocketAddr, census: Census, spent: f64) -> bool {
    spent > BUSY && (is_tab(from) || 4 * census.tabs > census.viewers)
}

/// The most suppliers that a sparing tracker names.
pub(super) fn few_suppliers(spent: f64) -> usize {
    let left = ((SWAMPED - spent) / (SWAMPED - BUSY)).clamp(0.0, 1.0);
    (FEWEST_SUPPLIERS + (SUPPLIERS as f64 - FEWEST_SUPPLIERS) * left).round() as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_tabs_listen_without_a_gap_during_a_search_and_only_then() {
        assert!(least_advert_interval(16, true) < OFFER_WINDOW);
        assert!(least_advert_interval(16, false) > LONGEST_HOLD * 2);
        assert_eq!(least_advert_interval(1_000, true), least_advert_interval(1_000, false));
    }
}
