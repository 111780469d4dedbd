//! The machines of a run, and what is drawn for each.

use swarmcast_proto::{Instant, Rate, TimeDelta};

use super::{Rng, RngStream};
use crate::scenario::{Nat, Scenario};

const TRACKER_LINK: Rate = Rate::kbps(100_000);
/// It holds packets only while a fault throttles the origin's uplink.
const ORIGIN_BUFFER: TimeDelta = TimeDelta::millis(300);
const TRACKER_BUFFER: TimeDelta = TimeDelta::millis(50);

/// Its multiples fall evenly, and not in step with any other share.
const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;

/// Numbers the hosts: the origin, then the separate trackers, then the viewers, the standby and the edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HostId(pub u32);

impl HostId {
    /// The origin's host.
    pub const ORIGIN: Self = Self(0);

    /// Its place in a table of all hosts.
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// What runs on a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HostKind {
    /// The origin, or its standby. Its link has no limit, so that it must keep to its cap by itself.
    Origin,
    /// A separate tracker.
    Tracker,
    /// The edge. Its link has no limit either.
    Edge,
    /// One viewer at a time.
    Viewer {
        /// Its group in the scenario.
        group: usize,
    },
}

/// One machine and its link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Host {
    /// What runs on it.
    pub kind: HostKind,
    /// Where it is.
    pub region: usize,
    /// When its program first starts.
    pub starts: Instant,
    /// Its uplink, before cross traffic.
    pub upload: Rate,
    /// Its downlink.
    pub download: Rate,
    /// The length of the queue in each direction.
    pub buffer: TimeDelta,
    /// Delay added at this end, each way.
    pub access: TimeDelta,
    /// The greatest share of the uplink that other traffic takes.
    pub cross_traffic: f64,
    /// Loss on its link, each way.
    pub extra_loss: f64,
    /// What stands between it and the network.
    pub nat: Nat,
    /// That gives its sockets other ports, so that each of a browser's connections must ask for STUN.
    pub changes_ports: bool,
    /// Whether it has IPv6 as well as IPv4.
    pub has_ipv6: bool,
    /// How wrong its clock is.
    pub clock_error: TimeDelta,
}

pub(super) fn draw_all(scenario: &Scenario) -> Vec<Host> {
    let origin = Host { buffer: ORIGIN_BUFFER, ..server(HostKind::Origin, scenario.origin.region) };
    // Trackers go round the regions, starting at the origin's.
    let trackers = (0..scenario.origin.trackers).map(|tracker| {
        server(HostKind::Tracker, (origin.region + tracker) % scenario.network.regions.len())
    });
    let groups = scenario.groups.iter().enumerate();
    let members = groups.flat_map(|(index, group)| (0..group.count).map(move |nth| (index, nth)));
    let viewers = members.zip(0..).map(|((group, member), nth)| {
        viewer(scenario, group, member, Rng::new(scenario.seed, RngStream::Profile, nth))
    });
    let edge = scenario.edge.map(|_| server(HostKind::Edge, origin.region));
    let standby = scenario.origin.standby.then_some(origin);
    [origin].into_iter().chain(trackers).chain(viewers).chain(standby).chain(edge).collect()
}

fn server(kind: HostKind, region: usize) -> Host {
    Host {
        kind,
        region,
        starts: Instant::ZERO,
        upload: TRACKER_LINK,
        download: TRACKER_LINK,
        buffer: TRACKER_BUFFER,
        access: TimeDelta::ZERO,
        cross_traffic: 0.0,
        extra_loss: 0.0,
        nat: Nat::None,
        changes_ports: false,
        has_ipv6: true,
        clock_error: TimeDelta::ZERO,
    }
}

fn viewer(scenario: &Scenario, group: usize, member: usize, mut rng: Rng) -> Host {
    let ranges = &scenario.groups[group];
    let (region, starts) = (rng.weighted(&ranges.regions), rng.moment(ranges.join));
    let (up_quantile, down_quantile) = (rng.unit(), rng.unit());
    let are_tied = ranges.upload.is_table && ranges.download.is_table;
    // Dealt out evenly and not drawn, so that even a small group has just its share.
    let with_ipv6_among = |members: usize| (members as f64 * ranges.ipv6).round();
    Host {
        kind: HostKind::Viewer { group },
        region,
        starts,
        upload: ranges.upload.at(up_quantile),
        download: ranges.download.at(if are_tied { up_quantile } else { down_quantile }),
        buffer: rng.span(ranges.buffer),
        access: rng.span(ranges.access),
        cross_traffic: ranges.cross_traffic,
        extra_loss: ranges.extra_loss,
        nat: ranges.nat,
        changes_ports: ranges.nat == Nat::Symmetric
            || (member as f64 * GOLDEN_RATIO).fract() < ranges.changed_ports,
        has_ipv6: with_ipv6_among(member + 1) > with_ipv6_among(member),
        clock_error: rng.span(ranges.clock_error),
    }
}
