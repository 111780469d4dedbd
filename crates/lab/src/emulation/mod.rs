//! Runs a scenario for real: processes, UDP sockets, cryptography, a disk and signals.
//!
//! The *orchestrator* follows the world's timeline, starting and signalling processes. Each process
//! is a [`worker`] for one or more viewers, or the gateway of one shipped server, behind a socket
//! that emulates the host's link. Packets go straight from process to process. Only commands and
//! notifications pass the orchestrator, which keeps them in a record. The report is worked out from
//! that record and the origins' logs.

mod bundles;
mod envelope;
mod evaluator;
mod lab_clock;
mod load;
mod machine_use;
pub mod machines;
mod message;
mod orchestrator;
mod origin_logs;
mod packaged;
mod packs;
mod process;
mod process_group;
mod record;
mod screen;
mod server_folder;
mod trace;
pub mod worker;

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::{env, fs, io};

use evaluator::Evaluator;
use machines::Share;
use orchestrator::Orchestrator;
pub use origin_logs::OriginLogError;
use server_folder::ServerFolder;

use crate::network::World;
use crate::report::Report;
use crate::scenario::{Group, Nat, Scenario, Transport};

/// How to run a scenario over real sockets.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "run")]
pub struct Options {
    /// Viewers that share a process. With more than one, faults are commands instead of signals
    #[arg(long, value_name = "N", default_value = "1")]
    pub viewers_per_process: NonZeroUsize,
    /// The swarmcast program that the servers run [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    pub program: Option<PathBuf>,
    /// The page for the scenario's browsers, which are real Chromiums: web/dist, after `make web`
    #[arg(long, value_name = "DIR", value_parser = |path: &str| fs::canonicalize(path))]
    pub player: Option<PathBuf>,
    /// Where to keep the servers' files while the run lasts [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    pub disk: Option<PathBuf>,
    /// Keep the servers' data and logs in this new folder
    #[arg(long, value_name = "DIR", conflicts_with = "disk")]
    pub keep: Option<PathBuf>,
}

/// Why a run has no report. Its processes and files are gone in every case.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    /// The user asked for it to stop.
    #[error("interrupted; every process has been stopped")]
    Interrupted,
    /// The scenario has browsers that real ones cannot play.
    #[error(
        "real browsers need --player, and their groups must come last, with transport = \"webrtc\", \
         nat = \"none\" and no tickets; `swarmcast-lab sim` takes others"
    )]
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
    /// The servers' folder cannot be made or changed.
    #[error("cannot prepare the servers' disk: {0}; choose another folder")]
    Disk(io::Error),
    /// There is no program for the servers.
    #[error("{0:#}")]
    Program(anyhow::Error),
    /// What was broadcast cannot be read back.
    #[error(transparent)]
    OriginLog(#[from] OriginLogError),
    /// The machine would not give the run a port, or let it hear Ctrl-C.
    #[error("cannot set the run up: {0}")]
    Setup(io::Error),
    /// The port in the list of hosts cannot be had.
    #[error("cannot listen on {0}: {1}; check --hosts and --host")]
    Listen(SocketAddr, io::Error),
    /// The socket to the other machines failed.
    #[error("cannot reach the other hosts any more: {0}")]
    InterHostTunnel(io::Error),
    /// A viewer is due, and it is not known which machine plays it.
    #[error("the last host has stopped dealing viewers; with --deal, it must last the whole run")]
    NoDealer,
    /// The options or the record do not allow viewers to be dealt.
    #[error("with --deal, {0}")]
    Deal(&'static str),
    /// The record cannot be read or written.
    #[error("cannot keep the record: {0}; choose another folder with --record")]
    Record(io::Error),
}

/// Runs `scenario`, which was parsed from `text`. The nodes' processes are copies of this program,
/// which must answer the argument [`worker::COMMAND`] by calling [`worker::run`].
pub fn run(scenario: &Scenario, text: &str, options: &Options) -> Result<Report, RunError> {
    let world = world_of(scenario, options)?;
    let folder = match (&options.keep, &options.disk) {
        (Some(path), _) => fs::create_dir(path).and_then(|()| ServerFolder::kept(path, scenario)),
        (_, Some(parent)) => ServerFolder::temporary(parent, scenario),
        _ => ServerFolder::temporary(&env::temp_dir(), scenario),
    };
    let mut folder = folder.map_err(RunError::Disk)?;
    let record = Orchestrator::new(&world, text, options, &mut folder, None)?.run()?;
    let logged = origin_logs::read(&world, &[folder.path().into()])?;
    Ok(Evaluator::new(&world, record, logged).finish().0)
}

/// Runs this machine's share of `scenario`, and leaves a record for [`machines::merge`].
pub fn run_share(
    scenario: &Scenario,
    text: &str,
    options: &Options,
    share: &Share,
) -> Result<(), RunError> {
    let (world, path) = (world_of(scenario, options)?, format!("servers-{}", share.host));
    let mut folder =
        ServerFolder::kept(&share.record.join(path), scenario).map_err(RunError::Disk)?;
    Orchestrator::new(&world, text, options, &mut folder, Some(share))?.run().map(drop)
}

fn world_of(scenario: &Scenario, options: &Options) -> Result<World, RunError> {
    let any_group = |uses: fn(&Group) -> bool| scenario.groups.iter().any(uses);
    let only_simulated = [
        ("cores", scenario.origin.cores.is_some()),
        ("frames", scenario.stream.frames.is_some()),
        ("uplink_trace", any_group(|group| group.uplink_trace.is_some())),
        ("changed_ports", any_group(|group| group.changed_ports > 0.0)),
        ("ipv6", any_group(|group| group.ipv6 > 0.0)),
        ("lan", any_group(|group| group.lan)),
        ("tcp_up", any_group(|group| group.tcp_up > 0.0)),
        ("tcp_down", any_group(|group| group.tcp_down > 0.0)),
        ("no_udp", any_group(|group| group.nat == Nat::NoUdp)),
    ];
    if let Some((key, _)) = only_simulated.into_iter().find(|(_, is_used)| *is_used) {
        return Err(RunError::OnlySimulated(key));
    }
    let can_be_real = |group: &Group| {
        (group.transport, group.nat, group.per_address) == (Transport::WebRtc, Nat::None, 1)
            && options.player.is_some()
            && !scenario.origin.tickets
    };
    let mut browsers = scenario.groups.iter().skip_while(|group| group.transport == Transport::Udp);
    browsers.all(can_be_real).then(|| World::new(scenario)).ok_or(RunError::Browsers)
}
