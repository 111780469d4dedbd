//! What the orchestrator and a node's process tell each other, as lines of JSON on a pipe.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::PathBuf;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use swarmcast_proto::Instant;

use super::load::{Lateness, Usage};
use super::machines::ClusterConfig;
use crate::metrics::Traffic;
use crate::network::HostId;
use crate::observation::{OriginObservation, Stamped, ViewerObservation};

/// What every process is told first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerSetup {
    /// The scenario's file. Each process draws the same world from it.
    pub scenario: String,
    pub seed: u64,
    /// What the machine's monotonic clock reads as the run begins.
    pub zero_us: i64,
    /// The real port on which every host listens, each at a loopback address of its own.
    pub port: u16,
    /// The `swarmcast` that the servers run.
    pub program: PathBuf,
    /// The folder for the servers' files.
    pub servers: PathBuf,
    /// `None` if this machine is the only one.
    pub cluster: Option<ClusterConfig>,
}

/// Something for a process to do to one of its hosts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WorkerCommand {
    pub host: u32,
    pub operation: Operation,
}

/// The last four are not for a viewer that has a process to itself, which is signalled.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Operation {
    Start(StartState),
    SetCut(bool),
    Throttle(f64),
    Leave,
    Crash,
    Pause,
    Resume,
}

/// What a new program inherits from those that ran on its host before.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StartState {
    /// How many there were.
    pub predecessors: u32,
    /// The multiple of its uplink that the host has.
    pub throttle: f64,
}

/// Something that a process has seen.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notification {
    Origin {
        host: u32,
        seen: Stamped<OriginObservation>,
    },
    /// What a server's own processes have used.
    ServerUsage {
        host: u32,
        started_us: i64,
        usage: Usage,
    },
    /// The origin sent stream data to this host.
    Fed(Stamped<u32>),
    /// The longest that a frame has waited for the lab, since the last such notification.
    FrameLag {
        worst_us: i64,
    },
    Viewer {
        host: u32,
        predecessors: u32,
        seen: Stamped<ViewerObservation>,
    },
    Reading(Reading),
    Usage(Usage),
    /// The process is about to end as planned.
    Done,
}

/// What one host's socket has measured since its last reading.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reading {
    pub host: u32,
    pub since_us: i64,
    pub uploaded: u64,
    pub traffic: Traffic,
    pub lateness: Lateness,
}

impl Reading {
    pub fn blank(host: HostId, since: Instant) -> Self {
        Self { host: host.0, since_us: since.as_micros(), ..Self::default() }
    }
}

/// Writes a line in one piece, so that a kill is unlikely to leave half of it.
pub fn write(pipe: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    pipe.write_all(&line)
}

/// The messages in a pipe, until it closes or its writer is killed in the middle of one.
pub fn read<T: DeserializeOwned>(pipe: impl Read) -> impl Iterator<Item = T> {
    BufReader::new(pipe).lines().map_while(|line| serde_json::from_str(&line.ok()?).ok())
}
