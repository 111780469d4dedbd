//! The shipped origin, tracker and viewer, as programs on simulated hosts.

mod clocked;
mod disk;
mod origin;
mod viewer;

use std::marker::PhantomData;

pub use clocked::{Clock, Clocked};
use origin::{OriginProgram, Site};
use parking_lot::Mutex;
use swarmcast_proto::link::{Cipher, NodeConfig, ORIGIN_LINKS, VIEWER_LINKS};
use swarmcast_proto::{
    Fidelity, Instant, Origin, OriginConfig, Rate, Role, SigningKey, Tracker, TrackerConfig,
    Viewer, ViewerConfig,
};
use viewer::ViewerProgram;

use super::program::{Cast, Launch, Program};
use crate::observation::OriginObservation;
use crate::scenario::Behaviour;
use crate::source::Source;
use crate::tally::{Ledger, Life};
use crate::wiretap::Wiretap;
use crate::world::{HostId, HostKind, World};

/// Unix seconds at the start of every run.
const WALL_CLOCK_AT_START: u64 = 1_800_000_000;
/// The default of `swarmcast tracker`.
const TRACKER_CAP: Rate = Rate::kbps(100_000);

/// Puts the shipped code on every host, with `C` on its links.
pub struct Shipped<'w, C> {
    world: &'w World,
    fidelity: Fidelity,
    key: SigningKey,
    site: Mutex<Site>,
    cipher: PhantomData<fn() -> C>,
}

impl<'w, C: Cipher> Shipped<'w, C> {
    pub fn new(world: &'w World, fidelity: Fidelity) -> Self {
        let (key, site) = (world.origin_key(), Mutex::new(Site::new(world)));
        Self { world, fidelity, key, site, cipher: PhantomData }
    }

    /// Puts a role on a node with a clock of its own. `role` gets a seed and that clock's reading.
    fn node<R: Role>(
        &self,
        launch: &mut Launch<'_>,
        role: impl FnOnce([u8; 32], Instant) -> R,
    ) -> Clocked<R, C> {
        let host = self.world.host(launch.host);
        let (cap, max_links) = match host.kind {
            HostKind::Origin => (Some(self.world.scenario.origin.cap), ORIGIN_LINKS),
            HostKind::Tracker => (Some(TRACKER_CAP), 0),
            HostKind::Viewer { .. } => (None, VIEWER_LINKS),
        };
        let clock = Clock::new(host.clock_error, launch.dice);
        let role = role(launch.dice.bytes(), clock.read(launch.now));
        let (stream, seed) = (self.key.stream(), launch.dice.bytes());
        Clocked::new(role, NodeConfig { stream, seed, cap, max_links }, clock, launch.now)
    }

    fn origin(&self, mut launch: Launch<'_>) -> OriginProgram<'_, C> {
        let (now, scenario, mut site) = (launch.now, &self.world.scenario, self.site.lock());
        if site.has_crashed {
            site.seen.push((now, OriginObservation::Restarted));
        }
        let origin = self.node(&mut launch, |seed, own_now| {
            let config = OriginConfig {
                key: self.key.clone(),
                cap: scenario.origin.cap,
                max_delay: scenario.stream.max_delay,
                last_epoch: site.log.last_epoch(),
                wall_clock: WALL_CLOCK_AT_START + now.as_micros() as u64 / 1_000_000,
                seed,
                fidelity: self.fidelity,
            };
            Wiretap::new(Origin::new(config, own_now))
        });
        let next_frame = Source::frame_from(now);
        OriginProgram { origin, next_frame, site: &self.site, world: self.world }
    }

    fn tracker(&self, mut launch: Launch<'_>) -> Clocked<Tracker, C> {
        let (stream, budget) = (self.key.stream(), TRACKER_CAP);
        self.node(&mut launch, |seed, now| {
            Tracker::new(TrackerConfig { stream, budget, seed }, now)
        })
    }

    fn viewer(&self, mut launch: Launch<'_>, group: usize) -> ViewerProgram<C> {
        let (world, local) = (self.world, launch.local);
        let behaviour = world.scenario.groups[group].behaviour;
        let viewer = self.node(&mut launch, |seed, now| {
            let config = ViewerConfig {
                stream: self.key.stream(),
                origin: world.server_address(HostId::ORIGIN),
                trackers: world.trackers().map(|id| world.server_address(id)).collect(),
                local,
                max_delay: world.scenario.stream.max_delay,
                max_upload: (behaviour == Behaviour::Freeload).then_some(Rate::ZERO),
                seed,
                fidelity: self.fidelity,
            };
            Viewer::new(config, now)
        });
        ViewerProgram { viewer, life: Life::new(launch.now, group, launch.ledger) }
    }
}

impl<C> Cast for Shipped<'_, C>
where
    C: Cipher<Dial: Send, Session: Send> + Send + 'static,
{
    fn launch(&self, launch: Launch<'_>) -> Box<dyn Program + '_> {
        match self.world.host(launch.host).kind {
            HostKind::Origin => Box::new(self.origin(launch)),
            HostKind::Tracker => Box::new(self.tracker(launch)),
            HostKind::Viewer { group } => Box::new(self.viewer(launch, group)),
        }
    }

    fn update(&self, ledger: &mut Ledger) {
        for (at, seen) in self.site.lock().seen.drain(..) {
            ledger.observe(at, seen);
        }
    }

    fn last_fed_by_origin(&self, host: HostId) -> Option<Instant> {
        self.site.lock().last_fed[host.index()]
    }
}
