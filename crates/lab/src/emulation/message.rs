//! What the orchestrator and a node's process tell each other, on a pipe.

use std::io::{self, Read, Write};
use std::path::PathBuf;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use swarmcast_proto::Instant;

use super::envelope::Directory;
use super::load::{Lateness, Usage};
use super::machines::ClusterConfig;
use super::screen::Screen;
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
    pub directory: Directory,
    /// The `swarmcast` that the servers run.
    pub program: PathBuf,
    /// The page that they serve, if they serve one.
    pub player: Option<PathBuf>,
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
    Screen {
        host: u32,
        screen: Screen,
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

/// Adds a message, after its length, to what will be written to a pipe.
pub fn encode(message: &impl Serialize, out: &mut Vec<u8>) {
    let start = out.len() + size_of::<u32>();
    out.resize(start, 0);
    postcard::to_io(message, &mut *out).expect("every message can be written to memory");
    let len = (out.len() - start) as u32;
    out[start - size_of::<u32>()..start].copy_from_slice(&len.to_le_bytes());
}

/// Writes a message in one piece, so that a kill is unlikely to leave half of it.
pub fn write(pipe: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut bytes = Vec::new();
    encode(message, &mut bytes);
    pipe.write_all(&bytes)
}

/// The messages in a buffered pipe, until it closes or its writer is killed in the middle of one.
pub fn read<T: DeserializeOwned>(mut pipe: impl Read) -> impl Iterator<Item = T> {
    let (mut len, mut bytes) = ([0; size_of::<u32>()], Vec::new());
    std::iter::from_fn(move || {
        pipe.read_exact(&mut len).ok()?;
        bytes.resize(u32::from_le_bytes(len) as usize, 0);
        pipe.read_exact(&mut bytes).ok()?;
        postcard::from_bytes(&bytes).ok()
    })
}
