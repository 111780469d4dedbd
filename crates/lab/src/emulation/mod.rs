//! Runs a scenario for real: processes, UDP sockets, cryptography, a disk and signals.
//!
//! The *orchestrator* follows the world's timeline, starting and signalling processes. Each process
//! is a [`worker`] for one node, or for several viewers, behind a socket that emulates the host's
//! link. Packets go straight from process to process; only commands and notifications pass the
//! orchestrator, which keeps them in a record and works the report out from that alone.

mod envelope;
mod evaluator;
mod lab_clock;
mod load;
pub mod machines;
mod message;
mod orchestrator;
mod origin_disk;
mod process;
mod process_group;
mod record;
pub mod worker;

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use evaluator::Evaluator;
use machines::Share;
use orchestrator::Orchestrator;

use crate::network::World;
use crate::report::Report;
use crate::scenario::{FaultKind, Group, Scenario};

/// How to run a scenario over real sockets.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "run")]
pub struct Options {
    /// Viewers that share a process. With more than one, faults are commands instead of signals
    #[arg(long, value_name = "N", default_value = "1")]
    pub viewers_per_process: NonZeroUsize,
    /// Where to keep the origin's log while the run lasts [default: --record, or the temporary
    /// folder]
    #[arg(long, value_name = "DIR")]
    pub disk: Option<PathBuf>,
}

/// Why a run has no report. Its processes and files are gone in every case.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    /// The user asked for it to stop.
    #[error("interrupted; every process has been stopped")]
    Interrupted,
    /// The scenario has browsers, which only the simulator models.
    #[error("transport = \"webrtc\" is only simulated; `make crowd` runs real browsers")]
    Browsers,
    /// The scenario uses this key or kind of fault, which only the simulator models.
    #[error("`{0}` is only simulated; use `swarmcast-lab sim`")]
    OnlySimulated(&'static str),
    /// A node failed, and has said why on standard error.
    #[error("the process of host {0} ended by itself, which no fault of the scenario explains")]
    NodeFailed(u32),
    /// The machine would not start or signal a process.
    #[error("cannot control a node's process: {0}; --viewers-per-process needs fewer of them")]
    Process(io::Error),
    /// The origin's folder cannot be made or changed.
    #[error("cannot prepare the origin's disk: {0}; choose another folder with --disk")]
    Disk(io::Error),
    /// The machine would not give the run a port, or let it hear Ctrl-C.
    #[error("cannot set the run up: {0}")]
    Setup(io::Error),
    /// The port in the list of hosts cannot be had.
    #[error("cannot listen on {0}: {1}; check --hosts and --host")]
    Listen(SocketAddr, io::Error),
    /// The socket to the other machines failed.
    #[error("cannot reach the other hosts any more: {0}")]
    InterHostTunnel(io::Error),
    /// The record cannot be read or written.
    #[error("cannot keep the record: {0}; choose another folder with --record")]
    Record(io::Error),
}

/// Runs `scenario`, which was parsed from `text`. The nodes' processes are copies of this program,
/// which must answer the argument [`worker::COMMAND`] by calling [`worker::run`].
pub fn run(scenario: &Scenario, text: &str, options: &Options) -> Result<Report, RunError> {
    let world = native_world_of(scenario)?;
    let record = Orchestrator::new(&world, text, options, None)?.run()?;
    Ok(Evaluator::new(&world, record).into_report())
}

/// Runs this machine's share of `scenario`, and leaves a record for [`machines::merge`].
pub fn run_share(
    scenario: &Scenario,
    text: &str,
    options: &Options,
    share: &Share,
) -> Result<(), RunError> {
    Orchestrator::new(&native_world_of(scenario)?, text, options, Some(share))?.run().map(drop)
}

fn native_world_of(scenario: &Scenario) -> Result<World, RunError> {
    let any_group = |uses: fn(&Group) -> bool| scenario.groups.iter().any(uses);
    let only_simulated = [
        ("edge", scenario.edge.is_some()),
        ("standby", scenario.origin.standby),
        ("cores", scenario.origin.cores.is_some()),
        ("frames", scenario.stream.frames.is_some()),
        ("renditions_kbps", scenario.stream.renditions.len() > 1),
        ("uplink_trace", any_group(|group| group.uplink_trace.is_some())),
        ("ipv6", any_group(|group| group.ipv6 > 0.0)),
        ("lan", any_group(|group| group.lan)),
        ("tcp_up", any_group(|group| group.tcp_up > 0.0)),
        ("tcp_down", any_group(|group| group.tcp_down > 0.0)),
        ("origin_pause", scenario.faults.iter().any(|fault| fault.kind == FaultKind::OriginPause)),
    ];
    if let Some((key, _)) = only_simulated.into_iter().find(|(_, is_used)| *is_used) {
        return Err(RunError::OnlySimulated(key));
    }
    Some(World::new(scenario)).filter(|world| !world.has_tabs()).ok_or(RunError::Browsers)
}
