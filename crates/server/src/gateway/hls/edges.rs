//! Which edges can reach the origin that broadcasts. See journal 2655.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use swarmcast_node::http_client::Pool;
use swarmcast_proto::{Instant, TimeDelta};

use crate::Egress;

/// Longer than a follower takes between two calls.
const HEARD_MEMORY: TimeDelta = TimeDelta::secs(3);
/// An edge that was turned away has reached the other origin by then, if it can.
const REACHED: TimeDelta = TimeDelta::millis(1_500);
const TURNED_AWAY_MEMORY: TimeDelta = TimeDelta::secs(60);
/// A CDN may call from any number of addresses.
const MOST_EDGES: usize = 256;

/// Where the other origin has been answering.
pub(super) struct Route {
    /// The address of its folder for us.
    pub url: String,
    pub egress: Egress,
    pub pool: Pool,
}

struct TurnedAway {
    first: Instant,
    last: Instant,
    is_cut_off: bool,
}

#[derive(Default)]
pub(super) struct Edges {
    /// When each last asked here.
    heard: HashMap<IpAddr, Instant>,
    /// Those that were sent to the other origin, and that it has not heard since.
    turned_away: HashMap<IpAddr, TurnedAway>,
    pub route: Option<Arc<Route>>,
}

impl Edges {
    pub fn note_request(&mut self, now: Instant, edge: IpAddr) {
        if self.heard.len() < MOST_EDGES {
            self.heard.insert(edge, now);
        }
    }

    /// Those that have asked here lately.
    pub fn heard(&mut self, now: Instant) -> Vec<IpAddr> {
        self.heard.retain(|_, &mut at| now - at < HEARD_MEMORY);
        self.heard.keys().copied().collect()
    }

    /// The other origin has lately `heard` these.
    pub fn note_news(&mut self, now: Instant, heard: &[IpAddr]) {
        self.turned_away.retain(|edge, it| {
            it.is_cut_off = now - it.first > REACHED;
            !heard.contains(edge) && now - it.last < TURNED_AWAY_MEMORY
        });
    }

    /// This origin has nothing for the `edge`. Returns whether it is no use to send it to the other.
    pub fn note_miss(&mut self, now: Instant, edge: IpAddr) -> bool {
        let fresh = TurnedAway { first: now, last: now, is_cut_off: false };
        let known = self.turned_away.entry(edge).or_insert(fresh);
        known.last = now;
        known.is_cut_off
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_edge_that_the_other_origin_does_not_hear_is_cut_off_and_only_until_it_does() {
        let (mut standby, mut broadcaster) = (Edges::default(), Edges::default());
        let [sound, cut] = [1, 2].map(|it| IpAddr::from([192, 0, 2, it]));
        let forwarded = Vec::from_iter((0..8).map(|second| {
            let now = Instant::ZERO + TimeDelta::secs(second);
            standby.note_news(now, &broadcaster.heard(now));
            assert!(!standby.note_miss(now, sound));
            broadcaster.note_request(now, sound);
            if second >= 5 {
                broadcaster.note_request(now, cut);
            }
            standby.note_miss(now, cut)
        }));
        assert_eq!(forwarded, [false, false, true, true, true, true, false, false]);
    }
}
