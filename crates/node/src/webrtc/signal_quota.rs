//! How many of others' signals a tab's WebSocket is given. See journal 238.
//!
//! What is written to a socket counts against the prefix that holds it, and waits in one queue with
//! the tracker's replies. Without a limit, anyone who knew a tab's address could use up both.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;

use swarmcast_proto::{Instant, Principal, TimeDelta};

/// Room in one [`PERIOD`] for the answers to all the offers that a tab may make at once, and for
/// an offer for each of its places.
const MOST: usize = 96;
const PERIOD: TimeDelta = TimeDelta::secs(6);

#[derive(Default)]
pub(super) struct SignalQuota {
    /// For each tab, when its recent signals came and from whom, oldest first.
    recent: HashMap<SocketAddr, VecDeque<(Instant, Principal)>>,
    next_sweep: Instant,
}

impl SignalQuota {
    /// Whether a signal `from` there may go to `tab`. If so, it is counted.
    /// A prefix may have more only while it has had fewer than are left, so it cannot keep others out.
    pub fn take(&mut self, now: Instant, from: SocketAddr, tab: SocketAddr) -> bool {
        let is_recent = |&(came, _): &(Instant, Principal)| now - came < PERIOD;
        if now >= self.next_sweep {
            self.next_sweep = now + PERIOD;
            self.recent.retain(|_, signals| signals.back().is_some_and(is_recent));
        }
        let (signals, sender) = (self.recent.entry(tab).or_default(), Principal::of(from));
        signals.drain(..signals.partition_point(|it| !is_recent(it)));
        let had = signals.iter().filter(|(_, principal)| *principal == sender).count();
        let has_room = had + signals.len() < MOST;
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
}
