//! Keeps a cache that has stopped merging requests from taking a copy of an object for each viewer.
//!
//! After an answer that it cannot keep, Varnish sends on every request for that address, and so do some
//! CDNs. All of those wait here until the object is made. One gets it, which fills the cache. The
//! others are told to ask again, and then find it there. See journal 1061.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use swarmcast_proto::edge::ObjectName;
use swarmcast_proto::{Instant, IpPrefix, TimeDelta};

/// So many requests at once for one object are not merged. Two may be those of a pair of caches.
const CROWD: usize = 3;
/// That holds only this soon after the network was told that an object had not been made. At other
/// times they come from separate caches, and each needs a copy. See journal 1065.
const UNMERGED_TIME: TimeDelta = TimeDelta::secs(5);
/// Time for a copy to begin to reach the cache. A cache that asks after that has not kept it.
const FILL_TIME: TimeDelta = TimeDelta::millis(500);
/// An object is forgotten once nobody has waited for it for this long.
const MEMORY: TimeDelta = TimeDelta::secs(30);

/// The objects that each cache has waited for. A CDN's site calls from many addresses, so a cache is
/// known by its network. Only callers that have shown the edge's key are noted.
#[derive(Default)]
pub(super) struct Fills {
    awaited: BTreeMap<(Option<IpPrefix>, ObjectName), Fill>,
    last_refused: BTreeMap<Option<IpPrefix>, Instant>,
}

#[derive(Default)]
struct Fill {
    /// Each request that waits holds a clone.
    waiters: Waiter,
    last_asked: Instant,
    had_crowd: bool,
    first_sent: Option<Instant>,
}

/// A request counts as waiting until this is dropped.
pub(super) type Waiter = Arc<()>;

impl Fills {
    /// `peer` has been told that an object has not been made.
    pub fn note_refusal(&mut self, now: Instant, peer: SocketAddr) {
        if self.last_refused.insert(IpPrefix::of(peer), now).is_none() {
            self.last_refused.retain(|_, &mut refused| now - refused < UNMERGED_TIME);
        }
    }

    /// `peer` has asked for an object that is about to be made.
    pub fn wait(&mut self, now: Instant, peer: SocketAddr, name: ObjectName) -> Waiter {
        let key = (IpPrefix::of(peer), name);
        if !self.awaited.contains_key(&key) {
            self.awaited.retain(|_, fill| now - fill.last_asked < MEMORY);
        }
        let fill = self.awaited.entry(key).or_default();
        let waiter = fill.waiters.clone();
        let waiting = Arc::strong_count(&waiter) - 1;
        let was_refused = self.last_refused.get(&key.0).is_some_and(|&it| now - it < UNMERGED_TIME);
        fill.had_crowd |= was_refused && waiting >= CROWD;
        fill.last_asked = now;
        waiter
    }

    /// Whether `peer` is to be sent a copy of an object that has been made.
    pub fn admit(&mut self, now: Instant, peer: SocketAddr, name: ObjectName) -> bool {
        let fill = self.awaited.get_mut(&(IpPrefix::of(peer), name)).filter(|fill| fill.had_crowd);
        let Some(fill) = fill else { return true };
        let is_admitted = fill.first_sent.is_none_or(|sent| now - sent >= FILL_TIME);
        fill.first_sent.get_or_insert(now);
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn peer(network: u8, host: u8) -> SocketAddr {
        ([11, 0, network, host], 1).into()
    }

    fn name() -> ObjectName {
        ObjectName {
            term: Default::default(),
            span: swarmcast_proto::edge::Span::Of4,
            number: 0,
            key: 0,
        }
    }

    /// How many of 40 requests from a `network` get the object.
    fn copies(fills: &mut Fills, after: TimeDelta, network: u8) -> usize {
        (0..40)
            .filter(|&host| fills.admit(Instant::ZERO + after, peer(network, host), name()))
            .count()
    }

    #[test]
    fn a_crowd_gets_one_copy_until_its_cache_has_had_time_to_fill() {
        let mut fills = Fills::default();
        fills.note_refusal(Instant::ZERO, peer(1, 1));
        drop([1, 2, 3].map(|host| fills.wait(Instant::ZERO, peer(1, host), name())));
        assert_eq!(copies(&mut fills, TimeDelta::ZERO, 2), 40);
        let times = [TimeDelta::ZERO, FILL_TIME / 2, FILL_TIME];
        assert_eq!(times.map(|after| copies(&mut fills, after, 1)), [1, 0, 40]);
    }

    #[test]
    fn many_caches_in_one_network_each_get_a_copy_while_nothing_stalls() {
        let mut fills = Fills::default();
        fills.note_refusal(Instant::ZERO, peer(1, 1));
        drop(
            [1, 2, 3, 4]
                .map(|host| fills.wait(Instant::ZERO + UNMERGED_TIME, peer(1, host), name())),
        );
        assert_eq!(copies(&mut fills, UNMERGED_TIME, 1), 40);
    }

    #[test]
    fn a_pair_of_caches_that_merge_is_never_refused() {
        let mut fills = Fills::default();
        fills.note_refusal(Instant::ZERO, peer(1, 1));
        for _ in 0..10 {
            drop([1, 2].map(|host| fills.wait(Instant::ZERO, peer(1, host), name())));
        }
        assert_eq!(copies(&mut fills, TimeDelta::ZERO, 1), 40);
    }
}
