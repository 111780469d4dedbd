//! Who was banned, set against what they really did.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::network::{HostId, HostKind, World};
use crate::scenario::Behaviour;
use crate::sim::tunnel::stand_in;

pub struct BanStats<'w> {
    world: &'w World,
    polluters: AtomicU64,
    innocent: AtomicU64,
}

impl<'w> BanStats<'w> {
    pub fn new(world: &'w World) -> Self {
        Self { world, polluters: 0.into(), innocent: 0.into() }
    }

    pub fn on_banned(&self, by: HostId, address: SocketAddr) {
        let address = stand_in::real(address);
        let pollutes = |group: usize| {
            let behaviour = self.world.scenario.groups[group].behaviour;
            matches!(
                behaviour,
                Behaviour::Pollute
                    | Behaviour::PolluteSly
                    | Behaviour::PolluteDeniably
                    | Behaviour::LieRandom
            )
        };
        let banned = self.world.host_at(address).or(self.world.neighbour_at(by, address));
        let count = match banned.map(|host| self.world.host(host).kind) {
            Some(HostKind::Viewer { group }) if pollutes(group) => &self.polluters,
            _ => &self.innocent,
        };
        count.fetch_add(1, Relaxed);
    }

    /// How often each kind was banned, for the report.
    pub fn record(&self) -> serde_json::Value {
        let [polluters, innocent] = [&self.polluters, &self.innocent].map(|it| it.load(Relaxed));
        serde_json::json!({ "polluters": polluters, "innocent": innocent })
    }
}
