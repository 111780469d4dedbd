//! All that nodes are told of a scenario. The simulator and the runner tell them the same.

use std::net::{Ipv4Addr, SocketAddr};

use swarmcast_proto::connection::{
    NodeConfig, ORIGIN_CONNECTIONS, RELAY_CONNECTIONS, VIEWER_CONNECTIONS,
};
use swarmcast_proto::edge::HttpSources;
use swarmcast_proto::webrtc::PLAYER_BUFFER;
use swarmcast_proto::{
    Claims, Epoch, Instant, OriginConfig, Params, Partner, Profile, Rate, SeparateTracker,
    SigningKey, StreamKey, TRACKER_CONNECTIONS, Ticket, TicketPolicy, TrackerConfig, TrackerKey,
    TrackerPolicy, ViewerConfig,
};

use crate::network::{HostId, HostKind, World};

/// The default of `swarmcast tracker`.
const TRACKER_CAP: Rate = Rate::kbps(100_000);

/// Makes the configuration of each node of a world.
pub struct Configs<'w> {
    world: &'w World,
    key: SigningKey,
    params: &'static Params,
}

impl<'w> Configs<'w> {
    /// For nodes with the tunables that ship.
    pub fn new(world: &'w World) -> Self {
        Self { world, key: world.origin_key(), params: &Params::DEFAULT }
    }

    /// The same with other tunables.
    pub fn with_params(self, params: &'static Params) -> Self {
        Self { params, ..self }
    }

    /// The stream that they all serve.
    pub fn stream(&self) -> StreamKey {
        self.key.stream()
    }

    /// The links of whatever runs on `host`.
    pub fn node(&self, host: HostId, seed: [u8; 32]) -> NodeConfig {
        let (cap, max_connections) = match self.world.host(host).kind {
            HostKind::Origin => (Some(self.world.scenario.origin.cap), ORIGIN_CONNECTIONS),
            HostKind::Tracker | HostKind::Edge => (Some(TRACKER_CAP), TRACKER_CONNECTIONS),
            HostKind::Viewer { .. } => match self.world.relay_cap(host) {
                Some(cap) => (Some(cap), RELAY_CONNECTIONS),
                None => (None, VIEWER_CONNECTIONS),
            },
        };
        NodeConfig { stream: self.stream(), seed, cap, max_connections }
    }

    /// The origin, which found `last_epoch` on its disk and starts at `wall_clock` Unix seconds.
    pub fn origin(
        &self,
        host: HostId,
        last_epoch: Option<Epoch>,
        wall_clock: u64,
        seed: [u8; 32],
    ) -> OriginConfig {
        let scenario = &self.world.scenario;
        OriginConfig {
            partner: self.world.origins().find(|&it| it != host).map(|it| Partner {
                address: self.world.server_address(it),
                we_are_standby: it == HostId::ORIGIN,
            }),
            key: self.key.clone(),
            cap: scenario.origin.cap,
            max_delay: scenario.stream.max_delay,
            last_epoch,
            wall_clock,
            tickets: TicketPolicy { required: scenario.origin.tickets, ..Default::default() },
            seed,
            params: self.params,
        }
    }

    /// The trackers that the link names.
    pub fn tracker_policy(&self) -> TrackerPolicy {
        let addresses = self.world.trackers().map(|it| self.world.server_address(it));
        TrackerPolicy {
            named: addresses.map(|it| (it.to_string(), vec![it])).collect(),
            ..TrackerPolicy::default()
        }
    }

    /// The separate tracker on `host`.
    pub fn tracker(&self, host: HostId, seed: [u8; 32], now: Instant) -> SeparateTracker {
        let (stream, paid, params) =
            (self.stream(), self.world.scenario.origin.tickets, self.params);
        // It takes the date from the origin.
        let config =
            TrackerConfig { stream, budget: TRACKER_CAP, paid, wall_clock: 0, seed, params };
        let name = self.world.server_address(host).to_string();
        let mut tracker = SeparateTracker::new(config, name, Some(self.tracker_key(host)), now);
        for origin in self.world.origins() {
            tracker.set_origin(origin != HostId::ORIGIN, vec![self.world.server_address(origin)]);
        }
        tracker
    }

    /// What the broadcaster would have given the tracker on `host`.
    pub fn tracker_key(&self, host: HostId) -> TrackerKey {
        let name = self.world.server_address(host).to_string();
        TrackerKey::mint(&self.key, &name, host.0, u32::MAX.into())
    }

    /// What the broadcaster would have given whoever is on `host`.
    fn ticket(&self, host: HostId) -> Option<Ticket> {
        let relay = self.world.relay_cap(host).is_some();
        (relay || self.world.scenario.origin.tickets).then(|| {
            let claims =
                Claims { expires_s: u32::MAX.into(), subject: Some(host.0.to_string()), relay };
            Ticket::mint(&claims, &self.stream(), &self.key).expect("the subject is short")
        })
    }

    /// Where the viewer or relay on `host` may fetch from.
    pub fn http_sources(&self, host: HostId) -> HttpSources {
        match (self.world.relay_cap(host), self.world.edge()) {
            (Some(_), _) => HttpSources::None,
            (None, Some(_)) => HttpSources::Edge,
            (None, None) => HttpSources::Origin,
        }
    }

    /// The viewer or relay on `host`, whose socket is at `local`.
    pub fn viewer(&self, host: HostId, local: SocketAddr, seed: [u8; 32]) -> ViewerConfig {
        let world = self.world;
        let profile = match world.relay_cap(host) {
            Some(_) => Profile::Relay,
            None if world.is_tab(host) => Profile::Browser,
            None => Profile::Native,
        };
        ViewerConfig {
            standby: world.standby().map(|it| world.server_address(it)),
            http: HttpSources::None,
            profile,
            stream: self.stream(),
            origin: world.server_address(HostId::ORIGIN),
            trackers: world.trackers().map(|id| world.server_address(id)).collect(),
            // A page is never told its own address.
            local: if world.is_tab(host) { (Ipv4Addr::UNSPECIFIED, 0).into() } else { local },
            player_buffer: PLAYER_BUFFER * world.is_tab(host).into(),
            wall_clock: None,
            max_upload: world.relay_cap(host),
            ticket: self.ticket(host),
            seed,
            params: self.params,
        }
    }
}
