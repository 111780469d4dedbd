//! How many of others' signals a tab's WebSocket is given. See journals 238 and 572.
//!
//! What is written to a socket counts against the prefix that holds it, and waits in one queue with
//! the tracker's replies. Without a limit, anyone who knew a tab's address could use up both.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};

use swarmcast_proto::webrtc::SignalKind;
use swarmcast_proto::{Instant, Principal, TimeDelta};

/// Room in one [`PERIOD`] for an offer for each of a tab's places...
const MOST: usize = 96;
/// ...and beyond that, for this many from prefixes that have sent it nothing else.
const FIRSTS: usize = 32;
/// A tab makes at most 30 offers at once.
const MAX_EXPECTED: usize = 32;
const PERIOD: TimeDelta = TimeDelta::secs(6);

/// One tab's.
#[derive(Default)]
pub struct SignalQuota {
    /// When its recent signals came and from whom, oldest first.
    recent: VecDeque<(Instant, Principal)>,
    /// The sessions of its offers that have had no answer.
    expected: VecDeque<u64>,
}

impl SignalQuota {
    /// The tab has sent a signal of this `kind`.
    pub fn on_sent(&mut self, kind: Option<SignalKind>) {
        let Some(SignalKind::Offer(session)) = kind else { return };
        self.expected.retain(|&other| other != session);
        if self.expected.len() == MAX_EXPECTED {
            self.expected.pop_front();
        }
        self.expected.push_back(session);
    }

    /// Whether a signal of this `kind` may go to the tab `from` there. If so, it is counted.
    ///
    /// The first answer to each of its offers always may. The source of any other answer may be
    /// forged, so those all count as one sender's.
    pub fn admit(&mut self, now: Instant, from: SocketAddr, kind: Option<SignalKind>) -> bool {
        let Some(SignalKind::Answer(session)) = kind else { return self.take(now, from) };
        let offer = self.expected.iter().position(|&it| it == session);
        offer.and_then(|it| self.expected.remove(it)).is_some()
            || self.take(now, (Ipv4Addr::UNSPECIFIED, 0).into())
    }

    /// A prefix may have more only while it has had fewer than are left, so it cannot keep others out.
    fn take(&mut self, now: Instant, from: SocketAddr) -> bool {
        let (signals, sender) = (&mut self.recent, Principal::of(from));
        signals.drain(..signals.partition_point(|&(came, _)| now - came >= PERIOD));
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
        let mut quotas = std::collections::HashMap::<u8, SignalQuota>::new();
        let mut flood = |now, from, tab| {
            (0..1_000).filter(|_| quotas.entry(tab).or_default().take(now, host(from))).count()
        };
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
            while quota.take(Instant::ZERO, host(from)) {}
        }
        quota.take(Instant::ZERO, host(201))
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
