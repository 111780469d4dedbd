//! The world that a scenario describes, drawn from its seed: hosts, the links between them, and
//! the faults. The simulator and the real-socket runner share it, and no node sees it.

mod access_link;
mod action;
mod addresses;
mod bottleneck;
mod cross_traffic;
mod cubic;
mod host;
mod loss;
mod nat;
mod outages;
mod placement;
mod queue;
mod rng;
mod timeline;
mod victims;

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;

pub use access_link::{AccessLink, Flight, Sent};
pub use action::{Action, Change};
use addresses::AddressPlan;
pub use bottleneck::TcpUsage;
pub use host::{Host, HostId, HostKind};
pub use nat::Protocol;
pub use outages::Outages;
pub use placement::Placement;
pub use rng::{Rng, RngStream};
use swarmcast_proto::edge::{Fetch, Server};
use swarmcast_proto::{Carrier, Epoch, Instant, Rate, SigningKey, TimeDelta};
pub use timeline::Timeline;
pub use victims::TrafficCounters;

use crate::scenario::{Behaviour, FaultKind, Group, Scenario, Transport};

/// Where the origin and the trackers listen.
const SERVER_PORT: u16 = 7400;
/// No packet is quicker than this, so that simulated time can move on in steps.
const LEAST_DELAY: TimeDelta = TimeDelta::micros(250);
/// The time that a packet takes across a LAN, and the rate of each host's port on it.
const LAN_DELAY: TimeDelta = TimeDelta::millis(1);
const LAN_RATE: Rate = Rate::kbps(100_000);
/// The round trip between the edge and the origin.
const EDGE_TO_ORIGIN: TimeDelta = TimeDelta::millis(20);
/// The round trip from any viewer's network to the broadcaster's web site, which a CDN serves.
pub const SITE_RTT: TimeDelta = TimeDelta::millis(20);
/// What a hiccup held is released in order, this many times faster than it came.
const RELEASE_SPEEDUP: i64 = 1000;

/// Everything about a run that is settled before it starts.
#[derive(Debug)]
pub struct World {
    /// What it was drawn from.
    pub scenario: Scenario,
    addresses: AddressPlan,
    hosts: Vec<Host>,
    /// All that a sender needs of each host, packed to stay in the cache.
    locations: Vec<Location>,
    partitions: Vec<Partition>,
    /// In the order in which they begin.
    hiccups: Vec<Hiccup>,
    origin_pauses: Vec<Range<Instant>>,
    least_delay: TimeDelta,
}

#[derive(Clone, Copy, Debug)]
struct Location {
    region: u32,
    access_us: u32,
}

#[derive(Clone, Debug)]
struct Partition {
    region: usize,
    during: Range<Instant>,
}

#[derive(Clone, Debug)]
struct Hiccup {
    region: Option<usize>,
    during: Range<Instant>,
}

impl Partition {
    fn separates(&self, one: usize, other: usize) -> bool {
        (one == self.region) != (other == self.region)
    }
}

impl World {
    /// Draws the world.
    pub fn new(scenario: &Scenario) -> Self {
        let addresses = AddressPlan::new(scenario);
        let hosts = host::draw_all(scenario);
        let location = |host: &Host| Location {
            region: host.region as u32,
            access_us: host.access.as_micros() as u32,
        };
        let (mut partitions, mut hiccups, mut origin_pauses) = (Vec::new(), Vec::new(), Vec::new());
        for (fault, index) in scenario.faults.iter().zip(0..) {
            let mut rng = Rng::new(scenario.seed, RngStream::Fault, index);
            let opens = fault.during.low;
            let during =
                opens..fault.back_after.map_or(Instant::NEVER, |after| opens + rng.span(after));
            match fault.kind {
                FaultKind::Partition { region } => partitions.push(Partition { region, during }),
                FaultKind::Hiccup { region } => hiccups.push(Hiccup { region, during }),
                FaultKind::OriginPause => origin_pauses.push(during),
                _ => {}
            }
        }
        hiccups.sort_by_key(|hiccup| hiccup.during.start);
        let locations = hosts.iter().map(location).collect();
        let world = Self {
            scenario: scenario.clone(),
            addresses,
            hosts,
            locations,
            partitions,
            hiccups,
            origin_pauses,
            least_delay: LEAST_DELAY,
        };
        Self { least_delay: world.quickest_path(), ..world }
    }

    /// Every host, in order of [`HostId`].
    pub fn hosts(&self) -> impl ExactSizeIterator<Item = HostId> + use<> {
        (0..self.hosts.len() as u32).map(HostId)
    }

    /// The separate trackers.
    pub fn trackers(&self) -> impl ExactSizeIterator<Item = HostId> + use<> {
        (1..self.scenario.origin.trackers as u32 + 1).map(HostId)
    }

    /// The viewers' hosts, group by group.
    pub fn viewers(&self) -> impl ExactSizeIterator<Item = HostId> + use<> {
        let end = self.standby().or(self.edge()).map_or(self.hosts.len(), HostId::index);
        self.hosts().take(end).skip(1 + self.scenario.origin.trackers)
    }

    /// The standby's host, if there is one.
    pub fn standby(&self) -> Option<HostId> {
        let after = 1 + u32::from(self.scenario.edge.is_some());
        self.scenario.origin.standby.then(|| HostId(self.hosts.len() as u32 - after))
    }

    /// The origin's host, and then the standby's.
    pub fn origins(&self) -> impl Iterator<Item = HostId> + use<> {
        [HostId::ORIGIN].into_iter().chain(self.standby())
    }

    /// The origin whose run `epoch` is.
    pub fn origin_of(&self, epoch: Epoch) -> HostId {
        self.standby().filter(|_| epoch.is_standby()).unwrap_or(HostId::ORIGIN)
    }

    /// The edge's host, if there is one.
    #[inline]
    pub fn edge(&self) -> Option<HostId> {
        self.scenario.edge.map(|_| HostId(self.hosts.len() as u32 - 1))
    }

    /// The host that `fetch` is addressed to.
    pub fn server_for(&self, fetch: &Fetch) -> HostId {
        match fetch.server {
            Server::Edge => self.edge().expect("a viewer is told of an edge only if there is one"),
            Server::Origin => self.origin_of(fetch.name.term),
        }
    }

    /// What was drawn for a host.
    pub fn host(&self, id: HostId) -> &Host {
        &self.hosts[id.index()]
    }

    /// The group of a viewer's or a relay's host.
    pub fn group_of(&self, id: HostId) -> Option<&Group> {
        let HostKind::Viewer { group } = self.host(id).kind else { return None };
        Some(&self.scenario.groups[group])
    }

    /// Whether the broadcaster pays for what a host sends.
    pub fn is_broadcasters(&self, id: HostId) -> bool {
        self.group_of(id).is_none() || self.relay_cap(id).is_some()
    }

    /// Whether an `origin_pause` is in force.
    pub fn is_origin_paused(&self, at: Instant) -> bool {
        self.origin_pauses.iter().any(|pause| pause.contains(&at))
    }

    /// Whether any viewer is in a browser.
    pub fn has_tabs(&self) -> bool {
        self.scenario.groups.iter().any(|group| group.transport != Transport::Udp)
    }

    /// Whether a host's viewer is.
    pub fn is_tab(&self, id: HostId) -> bool {
        self.carrier(id) != Carrier::Udp
    }

    /// What a host prefers for its links to its own kind.
    pub fn carrier(&self, id: HostId) -> Carrier {
        let HostKind::Viewer { group } = self.host(id).kind else { return Carrier::Udp };
        match self.scenario.groups[group].transport {
            Transport::Udp => Carrier::Udp,
            Transport::WebRtc => Carrier::Rtp,
            Transport::WebRtcChannel => Carrier::DataChannel,
        }
    }

    /// What the relay on a host may send, if there is one.
    pub fn relay_cap(&self, id: HostId) -> Option<Rate> {
        let HostKind::Viewer { group } = self.host(id).kind else { return None };
        let Behaviour::Relay(cap) = self.scenario.groups[group].behaviour else { return None };
        Some(cap)
    }

    /// A host's own stream of randomness for `purpose`.
    pub fn rng(&self, purpose: RngStream, id: HostId) -> Rng {
        Rng::new(self.scenario.seed, purpose, id.0)
    }

    /// The origin's key, which it keeps through every crash.
    pub fn origin_key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.origin_secret())
    }

    /// The same, as its key file holds it.
    pub fn origin_secret(&self) -> [u8; 32] {
        self.rng(RngStream::Key, HostId::ORIGIN).bytes()
    }

    /// What a server is called in reports, and in the names of its files.
    pub fn server_name(&self, id: HostId) -> String {
        match self.host(id).kind {
            HostKind::Origin if id == HostId::ORIGIN => "origin".into(),
            HostKind::Origin => "standby".into(),
            HostKind::Tracker => format!("tracker-{}", id.0),
            HostKind::Edge => "edge".into(),
            HostKind::Viewer { .. } => unreachable!("a viewer is no server"),
        }
    }

    /// Where the origin or a tracker listens by IPv4.
    pub fn server_address(&self, id: HostId) -> SocketAddr {
        (self.addresses.ipv4(id).0, SERVER_PORT).into()
    }

    /// Where it listens by IPv6.
    pub fn server_address_ipv6(&self, id: HostId) -> SocketAddr {
        (self.addresses.ipv6(id), SERVER_PORT).into()
    }

    /// A host's IPv6 address, if it has one.
    pub fn ipv6_of(&self, id: HostId) -> Option<Ipv6Addr> {
        self.host(id).has_ipv6.then(|| self.addresses.ipv6(id))
    }

    /// The host, if any, to which packets for this address go.
    #[inline]
    pub fn host_at(&self, address: SocketAddr) -> Option<HostId> {
        self.addresses.host_at(address)
    }

    /// The IPv4 address by which the internet knows a host.
    pub fn public_address(&self, id: HostId) -> Ipv4Addr {
        self.addresses.ipv4(id).0
    }

    /// A host's address on its LAN, if it is on one.
    pub fn lan_address(&self, id: HostId) -> Option<Ipv4Addr> {
        self.addresses.lan_address(id)
    }

    /// Whoever has this private address on the LAN that `id` is on.
    #[inline]
    pub fn neighbour_at(&self, id: HostId, address: SocketAddr) -> Option<HostId> {
        self.addresses.neighbour_at(id, address.ip())
    }

    /// The hosts on each LAN. The first of each is of the group that the LAN belongs to.
    pub fn lans(&self) -> impl Iterator<Item = &[HostId]> {
        self.addresses.lans()
    }

    /// No packet takes less than this from one host to another.
    pub fn least_delay(&self) -> TimeDelta {
        self.least_delay
    }

    fn quickest_path(&self) -> TimeDelta {
        let least_rtt = self.scenario.network.rtt.iter().flatten().copied();
        let least_rtt = least_rtt.chain(self.scenario.edge.map(|edge| edge.rtt)).min();
        // Servers have no access delay, but nearly every packet but a heartbeat has a viewer at one end.
        // The rest, such as a signal that a tracker passes to the origin, are slowed to this.
        let least_access = self.scenario.groups.iter().map(|group| group.access.low).min();
        let least_access = least_access.filter(|_| !self.scenario.origin.standby);
        let least = least_rtt.unwrap_or_default() / 2 + least_access.unwrap_or_default();
        let least = self.lans().next().map_or(least, |_| least.min(LAN_DELAY));
        self.edge().map_or(least, |_| least.min(EDGE_TO_ORIGIN / 2)).max(LEAST_DELAY)
    }

    /// When a packet that is due at `arrives` does arrive; `None` if it is held past the run's end.
    #[inline]
    fn after_hiccups(
        &self,
        mut arrives: Instant,
        from_region: usize,
        to: HostId,
    ) -> Option<Instant> {
        for Hiccup { region, during } in &self.hiccups {
            let is_on_path = |region| region == from_region || region == self.host(to).region;
            if during.contains(&arrives) && region.is_none_or(is_on_path) {
                if during.end >= self.scenario.end() {
                    return None;
                }
                arrives = during.end - (during.end - arrives) / RELEASE_SPEEDUP;
            }
        }
        Some(arrives)
    }

    /// The fixed part of the delay from one host to another; `None` across a partition.
    #[inline]
    fn delay_to(
        &self,
        to: HostId,
        (from, from_region): (HostId, usize),
        at: Instant,
    ) -> Option<TimeDelta> {
        let location = self.locations[to.index()];
        let to_region = location.region as usize;
        let severed = self.partitions.iter().any(|partition| {
            partition.during.contains(&at) && partition.separates(from_region, to_region)
        });
        let rtt = match self.scenario.edge.filter(|_| self.edge() == Some(from.max(to))) {
            None => self.scenario.network.rtt[from_region][to_region],
            Some(_) if self.origins().any(|it| it == from.min(to)) => EDGE_TO_ORIGIN,
            Some(edge) => edge.rtt,
        };
        (!severed).then(|| rtt / 2 + TimeDelta::micros(location.access_us.into()))
    }
}

#[cfg(test)]
mod tests;
