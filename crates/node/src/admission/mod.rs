//! Who gets in when a server has more callers than it can serve. See journal 1081.
//!
//! Callers are let in no faster than they can be served, so nothing queues, and the rest are refused
//! before they have cost anything. Addresses that have been served before go first, and among
//! equals, the prefix that has had least. That one rule is applied twice:
//!
//! | What | Its rate | The refusal |
//! |---|---|---|
//! | A connection | What keeps the server's threads from falling behind | A reset, before TLS |
//! | A visit to the page | What the cap leaves for downloads | A time at which to come back |

mod capacity;
mod fair_limit;
mod fetchers;
mod known;
#[cfg(test)]
mod tests;
mod visits;

use std::collections::HashSet;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_proto::{Instant, IpPrefix, TimeDelta};

use self::capacity::{Capacity, RUSH_DELAY};
use self::fair_limit::{Caller, FairLimit, Quota};
pub(crate) use self::fetchers::AddressBits;
use self::fetchers::Fetchers;
use self::known::KnownAddresses;
use self::visits::Visits;
use crate::Egress;

/// So many connections may come at once, as they do after a pause of the process.
const CONNECTION_BURST: f64 = 256.0;
/// A CDN calls from many addresses. Beyond this many, they are learnt afresh.
const MOST_EDGE_ADDRESSES: usize = 1 << 14;

/// One listener's admission control. Clones share it.
#[derive(Clone)]
pub struct Admission {
    state: Arc<Mutex<State>>,
    known: Arc<KnownAddresses>,
}

struct State {
    edge: HashSet<IpAddr>,
    fetchers: Fetchers,
    capacity: Capacity,
    connections: FairLimit,
    visits: Visits,
    full: Instant,
}

impl Admission {
    /// For a listener that has so many `threads`.
    pub(crate) fn new(threads: usize) -> Self {
        let (edge, fetchers, connections, visits) = Default::default();
        let capacity = Capacity::new(threads);
        let state = Arc::new(Mutex::new(State {
            edge,
            fetchers,
            capacity,
            connections,
            visits,
            full: Instant::LONG_AGO,
        }));
        Self { state, known: Arc::default() }
    }

    /// `None` for those who are not rationed: the edge, and hosts on a private network.
    fn caller(&self, state: &State, ip: IpAddr) -> Option<Caller> {
        let prefix = IpPrefix::of((ip, 0).into()).filter(|_| !state.edge.contains(&ip))?;
        Some(Caller { prefix, is_known: self.known.contains(ip) })
    }

    /// Whether to serve a new connection from `ip`. If so, it is counted.
    pub fn admits_connection(&self, now: Instant, ip: IpAddr) -> bool {
        let state = &mut *self.state.lock();
        let Some(caller) = self.caller(state, ip) else { return true };
        let Some(per_sec) = state.capacity.limit() else {
            state.capacity.on_unlimited_caller();
            return true;
        };
        let is_admitted =
            state.connections.admit(now, caller, Quota { per_sec, burst: CONNECTION_BURST });
        if !is_admitted {
            state.capacity.on_refusal(now);
        }
        is_admitted
    }

    /// Whether callers have been refused in the last moments, for want of processor time.
    pub fn is_shedding(&self, now: Instant) -> bool {
        self.state.lock().capacity.is_shedding(now)
    }

    /// Counts a visit that will download so many `bytes`, or says after how long to come back.
    pub fn admit_visit(
        &self,
        now: Instant,
        ip: IpAddr,
        bytes: usize,
        egress: &Egress,
    ) -> Result<(), TimeDelta> {
        let Some(downloads) = egress.downloads(now) else { return Ok(()) };
        let state = &mut *self.state.lock();
        let Some(caller) = self.caller(state, ip) else { return Ok(()) };
        state.visits.admit(now, caller, bytes, downloads)
    }

    /// `ip` has been served, and from now on goes ahead of newcomers.
    pub fn remember(&self, ip: IpAddr) {
        self.known.insert(ip);
    }

    /// `ip` has shown the edge's key. Many viewers depend on it, so it is never refused.
    pub fn remember_edge(&self, ip: IpAddr) {
        let edge = &mut self.state.lock().edge;
        if edge.len() == MOST_EDGE_ADDRESSES {
            edge.clear();
        }
        edge.insert(ip);
        self.known.insert(ip);
    }

    /// `ip` has fetched video, and may need another connection at any moment.
    pub fn remember_fetcher(&self, now: Instant, ip: IpAddr) {
        self.state.lock().fetchers.insert(now, ip);
    }

    pub(crate) fn fetchers(&self) -> AddressBits {
        self.state.lock().fetchers.all
    }

    pub(crate) fn knows(&self, ip: IpAddr) -> bool {
        self.known.contains(ip)
    }

    /// Some work for callers has waited this long for a thread.
    pub fn note_delay(&self, delay: TimeDelta) {
        // A shorter one counts as none, so that every message need not take the lock.
        if delay > RUSH_DELAY {
            self.state.lock().capacity.note_delay(delay);
        }
    }

    /// Says for what share of its time the busiest thread is idle.
    pub(crate) fn set_slack(&self, slack: f64) {
        self.state.lock().capacity.slack = slack;
    }

    /// A caller has been refused for want of a socket.
    pub(crate) fn note_full(&self, now: Instant) {
        self.state.lock().full = now;
    }

    /// Whether it is [shedding](Self::is_shedding), or has just been [full](Self::note_full).
    pub(crate) fn is_refusing(&self, now: Instant) -> bool {
        let state = self.state.lock();
        state.capacity.is_shedding(now) || now - state.full < TimeDelta::secs(1)
    }

    /// Follows the delays that have been noted since the last call.
    pub(crate) fn tick(&self, now: Instant) {
        self.state.lock().capacity.tick(now);
    }
}
