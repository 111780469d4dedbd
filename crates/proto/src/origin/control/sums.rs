//! What an origin's separate trackers have reported, added up.

use std::net::SocketAddr;

use super::message::Report;
use super::remote::Remote;
use crate::edge::{EdgeStats, LeaseUse, Server};
use crate::origin::exchange::Audience;
use crate::{Rate, Sample, SwarmStats};

/// The most lanes that a manifest can state.
const MOST_LANES: u32 = (1 << 29) - 1;

#[derive(Clone, Copy)]
pub(in crate::origin) struct Sums<'a>(pub(super) &'a [Remote]);

impl<'a> Sums<'a> {
    fn alive(self) -> impl Iterator<Item = &'a Remote> {
        self.0.iter().filter(|it| it.is_alive)
    }

    /// Whether this is so of any tracker that is alive.
    pub fn any(self, is_so: impl Fn(&Report) -> bool) -> bool {
        self.alive().any(|it| is_so(&it.report))
    }

    /// Those in their swarms.
    pub(super) fn viewers(self) -> f64 {
        self.alive().map(Remote::viewers).sum()
    }

    /// Adds the trackers' viewers to those of the origin's own frontend.
    pub fn add_audience(self, audience: &mut Audience) {
        for remote in self.0.iter().filter(|it| it.presence > 0.0) {
            for (sum, theirs) in audience.swarms.iter_mut().zip(&remote.swarms) {
                let theirs = theirs.audience;
                sum.reliance.add(&theirs.reliance, remote.presence);
                let bearable = theirs.bearable_excess.filter(|_| theirs.reliance.viewers > 0.0);
                let is_first =
                    sum.reliance.viewers <= theirs.reliance.viewers && bearable.is_some();
                let so_far = sum.bearable_excess.filter(|_| !is_first);
                sum.bearable_excess = so_far.into_iter().chain(bearable).reduce(f64::min);
            }
        }
        for remote in self.alive() {
            for load in &mut audience.loads {
                let (demand, supply) = remote.swarms[usize::from(load.rendition)].load;
                load.demand = load.demand.saturating_add(demand).min(MOST_LANES);
                load.supply = load.supply.saturating_add(supply).min(MOST_LANES);
            }
        }
    }

    /// Only what their leases ask of the origin's cap. One cache serves all trackers' viewers, so its fill is
    /// counted once. A lost tracker's viewers still draw on it.
    pub fn leases(self) -> LeaseUse {
        LeaseUse {
            fill: self.0.iter().map(|it| it.report.leases.fill).max().unwrap_or_default(),
            on_own_port: self.alive().map(|it| it.report.leases.on_own_port).sum(),
            has_viewers: self.any(|it| it.leases.has_viewers),
            ..LeaseUse::default()
        }
    }

    /// Whether anyone holds a lease at a tracker that knows this origin to be broadcasting.
    pub fn has_viewers(self) -> bool {
        self.alive().any(|it| it.report.leases.has_viewers && it.report.orders > it.passive_orders)
    }

    pub fn own_leases(self) -> impl Iterator<Item = (SocketAddr, Rate)> {
        self.0.iter().flat_map(|it| &it.own_leases).map(|(&holder, &(rate, _))| (holder, rate))
    }

    /// Whether a tracker that is alive has given `holder` a lease on the origin's own port.
    pub fn has_own_lease(self, holder: SocketAddr) -> bool {
        self.alive().any(|it| it.own_leases.contains_key(&holder))
    }

    pub fn awaiting_leases(self) -> usize {
        self.alive().map(|it| it.figures.awaiting_leases as usize).sum()
    }

    pub fn hls_players(self) -> usize {
        self.alive().map(|it| it.figures.hls_players as usize).sum()
    }

    /// The leases on `server`, with those of the origin's `own` frontend.
    pub fn edge_stats(self, server: Server, own: EdgeStats) -> EdgeStats {
        let theirs = self.alive().map(|it| it.figures.leases[server as usize]);
        let sum = theirs.fold(own, EdgeStats::plus);
        // Every tracker states the whole of the edge's budget.
        EdgeStats { budget: if server == Server::Edge { own.budget } else { sum.budget }, ..sum }
    }

    /// A rendition's swarms, with that of the origin's `own` frontend.
    pub fn swarm_stats(self, rendition: u8, own: SwarmStats) -> SwarmStats {
        self.alive().map(|it| it.stats[usize::from(rendition)]).fold(own, SwarmStats::merge)
    }

    /// Adds the trackers' samples to `sample`, each thinned to the sparsest.
    pub fn add_sample(self, sample: &mut Sample) {
        for theirs in self.alive().map(|it| &it.sample).filter(|it| !it.is_empty()) {
            sample.ratio = sample.ratio.min(theirs.ratio);
            sample.respondents.extend(theirs.respondents());
            let threshold = (sample.ratio * u64::MAX as f64) as u64;
            sample.respondents.retain(|it| it.prefix <= threshold);
            sample.respondents.sort_by_key(|it| it.prefix);
        }
    }
}
