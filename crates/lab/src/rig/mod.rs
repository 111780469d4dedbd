//! The lab's part in a run of the shipped programs and real browsers, which `docs/contributor/rig.md` describes.
//!
//! The rig itself is in `web/test/machines/`. The lab draws its `plan`, so that the simulator's
//! forecast is of the same viewers, links and faults, and runs the `tunnel` between its machines.

pub mod backfill;
mod placement;
mod plan;
mod ports;
#[cfg(target_os = "linux")]
pub mod tunnel;

use std::error::Error;
use std::path::PathBuf;

pub use placement::Machines;
use swarmcast_proto::Instant;

use crate::job::Job;
use crate::network::{Action, HostId, Timeline, TrafficCounters, World};
use crate::scenario::{Behaviour, FaultKind, Group, Nat, Pick, Scenario};

/// A scenario, and the machines that play it.
#[derive(Clone, Debug, clap::Args)]
pub struct Setup {
    /// The scenario, a TOML file
    scenario: PathBuf,
    /// A line for each machine: ADDRESS:PORT, and then any regions or servers that it is kept for
    #[arg(long, value_name = "FILE", value_parser = Machines::read)]
    machines: Machines,
}

impl Setup {
    /// Every host and everything that is done to it, as JSON.
    pub fn plan(&self) -> Result<String, Box<dyn Error>> {
        let (world, placement) = self.draw()?;
        Ok(plan::describe(&world, &placement).to_string())
    }

    /// The world, and the machine of each of its hosts.
    fn draw(&self) -> Result<(World, Vec<usize>), Box<dyn Error>> {
        let (scenario, _) = Job { scenario: self.scenario.clone(), ..Job::default() }.prepare()?;
        if let Some(key) = unsupported_key(&scenario) {
            return Err(format!("the rig cannot play this scenario's `{key}`").into());
        }
        let world = World::new(&scenario);
        let placement = self.machines.place(&world)?;
        Ok((world, placement))
    }
}

fn unsupported_key(scenario: &Scenario) -> Option<&'static str> {
    let any_group = |uses: fn(&Group) -> bool| scenario.groups.iter().any(uses);
    let is_aimed =
        |kind| matches!(kind, FaultKind::Viewers { victims, .. } if victims.pick != Pick::Random);
    let keys = [
        ("frames", scenario.stream.frames.is_some()),
        ("swing", scenario.stream.swing > 0.0),
        ("renditions_kbps", scenario.stream.renditions.len() > 1),
        ("trackers", scenario.origin.trackers > 0),
        ("tickets", scenario.origin.tickets),
        ("uplink_trace", any_group(|it| it.uplink_trace.is_some())),
        ("tcp_up", any_group(|it| it.tcp_up > 0.0)),
        ("tcp_down", any_group(|it| it.tcp_down > 0.0)),
        ("extra_loss", any_group(|it| it.extra_loss > 0.0)),
        ("max_bitrate_kbps", any_group(|it| it.max_bitrate.is_some())),
        ("throttles_download", any_group(|it| it.throttles_download)),
        ("per_address", any_group(|it| it.per_address > most_per_address(it.nat))),
        ("lan", any_group(|it| it.lan)),
        ("among", any_group(|it| it.among.is_some())),
        ("clock_error_s", any_group(|it| it.clock_error.low != it.clock_error.high)),
        (
            "behaviour",
            any_group(|it| !matches!(it.behaviour, Behaviour::Honest | Behaviour::Freeload)),
        ),
        ("stall", scenario.faults.iter().any(|it| matches!(it.kind, FaultKind::Stall { .. }))),
        (
            "origin_throttle",
            scenario.faults.iter().any(|it| matches!(it.kind, FaultKind::OriginThrottle { .. })),
        ),
        ("pick", scenario.faults.iter().any(|fault| is_aimed(fault.kind))),
        (
            "origin_crash",
            scenario.faults.iter().any(|it| matches!(it.kind, FaultKind::OriginCrash { .. })),
        ),
    ];
    keys.into_iter().find_map(|(key, is_used)| is_used.then_some(key))
}

/// An open port would have to be mapped into the viewer's block of ports, which the routers do not do.
fn most_per_address(nat: Nat) -> u32 {
    match nat {
        Nat::None | Nat::FullCone => 1,
        Nat::Cone | Nat::Symmetric | Nat::NoUdp => ports::MOST_PER_ADDRESS.into(),
    }
}

/// The whole run's starts and faults, which are known beforehand since no fault is aimed.
fn actions(world: &World) -> impl Iterator<Item = Action> {
    struct Unread;
    impl TrafficCounters for Unread {
        fn uploaded(&self, _: HostId) -> u64 {
            0
        }

        fn last_fed_by_origin(&self, _: HostId) -> Option<Instant> {
            None
        }
    }
    let mut timeline = Timeline::new(world);
    std::iter::from_fn(move || timeline.pop(Instant::NEVER, &Unread))
}
