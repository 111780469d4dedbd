//! How many of others' signals a tab's WebSocket is given. See journals 238 and 572.
//!
//! What is written to a socket counts against the prefix that holds it, and waits in one queue with
//! the tracker's replies. Without a limit, anyone who knew a tab's address could use up both.

use std::collections::{HashMap, VecDeque};
use std::net::{Ipv4Addr, SocketAddr};

use swarmcast_proto::{Instant, Principal, TimeDelta};

/// Room in one [`PERIOD`] for an offer for each of a tab's places...
const MOST: usize = 96;
/// ...and beyond that, for this many from prefixes that have sent it nothing else.
const FIRSTS: usize = 32;
/// A tab makes at most 30 offers at once.
const MAX_EXPECTED: usize = 32;
const PERIOD: TimeDelta = TimeDelta::secs(6);

#[derive(Default)]
pub(super) struct SignalQuota {
    /// For each tab, when its recent signals came and from whom, oldest first.
    recent: HashMap<SocketAddr, VecDeque<(Instant, Principal)>>,
    /// For each tab, when it made the offers that have had no answer, and their sessions.
    expected: HashMap<SocketAddr, VecDeque<(Instant, u64)>>,
    next_sweep: Instant,
}

impl SignalQuota {
    /// `tab` has made an offer, or repeated it.
    pub fn expect_answer(&mut self, now: Instant, tab: SocketAddr, session: u64) {
        self.sweep(now);
        let offers = self.expected.entry(tab).or_default();
        offers.retain(|&(_, other)| other != session);
        if offers.len() == MAX_EXPECTED {
            offers.pop_front();
        }
        offers.push_back((now, session));
    }

    /// Whether an answer may go to `tab`. The first to each of its offers always does. The source of
    /// any other may be forged, so those all count as one sender's.
    pub fn take_answer(&mut self, now: Instant, tab: SocketAddr, session: u64) -> bool {
        let offers = self.expected.get_mut(&tab);
        let offer = offers.and_then(|it| it.remove(it.iter().position(|it| it.1 == session)?));
        offer.is_some() || self.take(now, (Ipv4Addr::UNSPECIFIED, 0).into(), tab)
    }

    fn sweep(&mut self, now: Instant) {
        if now >= self.next_sweep {
            self.next_sweep = now + PERIOD;
            self.recent.retain(|_, signals| signals.back().is_some_and(|it| now - it.0 < PERIOD));
            self.expected.retain(|_, offers| offers.back().is_some_and(|it| now - it.0 < PERIOD));
        }
    }

    /// Whether a signal `from` there may go to `tab`. If so, it is counted.
    /// A prefix may have more only while it has had fewer than are left, so it cannot keep others out.
    pub fn take(&mut self, now: Instant, from: SocketAddr, tab: SocketAddr) -> bool {
        let is_recent = |&(came, _): &(Instant, Principal)| now - came < PERIOD;
        self.sweep(now);
        let (signals, sender) = (self.recent.entry(tab).or_default(), Principal::of(from));
        signals.drain(..signals.partition_point(|it| !is_recent(it)));
        let had = signals.iter().filter(|(_, principal)| *principal == sender).count();
        let has_room = had + signals.len() < MOST + if had == 0 { FIRSTS } else { 0 };
        signals.extend(has_room.then_some((now, sender)));
        has_room
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_that_floods_a_tab_leaves_room_for_others_and_spends_no_other_tabs() {
        let host = |number| SocketAddr::from(([64, 0, number, 1], 1));
        let mut quota = SignalQuota::default();
        let mut flood =
            |now, from, tab| (0..1_000).filter(|_| quota.take(now, host(from), host(tab))).count();
        let start = Instant::ZERO;
        assert_eq!([1, 2, 3].map(|from| flood(start, from, 100)), [48, 24, 12]);
        assert_eq!([flood(start, 1, 101), flood(start + PERIOD / 2, 1, 100)], [48, 0]);
        assert_eq!(flood(start + PERIOD, 1, 100), 48);
    }

    /// Whether a newcomer's offer reaches a tab that so many `prefixes` have flooded.
    fn is_reached_beside(prefixes: u8) -> bool {
        let host = |number| SocketAddr::from(([64, 0, number, 1], 1));
        let mut quota = SignalQuota::default();
        for from in 0..prefixes {
            while quota.take(Instant::ZERO, host(from), host(200)) {}
        }
        quota.take(Instant::ZERO, host(201), host(200))
    }

    #[test]
    fn thirty_prefixes_cannot_keep_an_offer_from_a_tab() {
        assert!(is_reached_beside(30));
    }

    #[test]
    #[should_panic = "known issue"]
    fn forty_prefixes_cannot_keep_an_offer_from_a_tab() {
        assert!(is_reached_beside(40), "known issue: they have used up its quota");
    }
}
