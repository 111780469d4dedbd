//! Whom a fault hits.

use std::cmp::Reverse;

use swarmcast_proto::{Instant, TimeDelta};

use super::{HostId, HostKind, Rng, World};
use crate::scenario::{Pick, Victims};

/// How far back the picks look.
pub(super) const LOOKBACK: TimeDelta = TimeDelta::secs(10);

/// What the links have carried so far, for faults that aim.
pub trait TrafficCounters {
    /// IP bytes that this host has sent since the run began.
    fn uploaded(&self, host: HostId) -> u64;
    /// When the origin last sent this host stream data.
    fn last_fed_by_origin(&self, host: HostId) -> Option<Instant>;
}

/// The viewers that pass one fault's filters.
#[derive(Debug)]
pub(super) struct Candidates {
    pick: Pick,
    /// Each with what it had uploaded at the last [`Self::mark`].
    hosts: Vec<(HostId, u64)>,
}

impl Candidates {
    pub fn new(world: &World, victims: &Victims) -> Self {
        let matches = |id: &HostId| {
            let host = world.host(*id);
            // Relays are not viewers, so they are hit only by a fault that names their group.
            let named = |group| host.kind == HostKind::Viewer { group };
            victims.group.map_or(world.relay_cap(*id).is_none(), named)
                && victims.region.is_none_or(|region| host.region == region)
        };
        let hosts = world.viewers().filter(matches).map(|id| (id, 0)).collect();
        Self { pick: victims.pick, hosts }
    }

    pub fn len(&self) -> usize {
        self.hosts.len()
    }

    pub fn any(&self, rng: &mut Rng) -> HostId {
        self.hosts[rng.below(self.hosts.len())].0
    }

    /// Starts the stretch of time over which uploads are compared.
    pub fn mark(&mut self, counters: &impl TrafficCounters) {
        for (host, uploaded) in &mut self.hosts {
            *uploaded = counters.uploaded(*host);
        }
    }

    /// Picks `share` of those that are connected.
    pub fn choose(
        &self,
        now: Instant,
        share: f64,
        is_connected: impl Fn(HostId) -> bool,
        counters: &impl TrafficCounters,
        rng: &mut Rng,
    ) -> Vec<HostId> {
        let mut pool: Vec<_> = self.hosts.iter().filter(|(host, _)| is_connected(*host)).collect();
        rng.shuffle(&mut pool);
        match self.pick {
            Pick::Random => {}
            Pick::TopUploaders => {
                pool.sort_by_cached_key(|(host, before)| {
                    Reverse(counters.uploaded(*host) - before)
                });
            }
            Pick::OriginNeighbours => pool.retain(|(host, _)| {
                counters.last_fed_by_origin(*host).is_some_and(|fed| now - fed <= LOOKBACK)
            }),
        }
        pool.iter().take(share_of(pool.len(), share)).map(|(host, _)| *host).collect()
    }
}

/// The nearest whole number, but a fault that was asked for hits somebody.
pub(super) fn share_of(count: usize, share: f64) -> usize {
    ((count as f64 * share).round() as usize).max(usize::from(share > 0.0))
}
