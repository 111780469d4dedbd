//! A crowd's part: scripted browsers, in as many processes as their sockets and their work need.
//!
//! ```text
//! shard.rs                 one process: arrivals and timers
//! └─ browser.rs            one browser
//!    ├─ page.rs            its first visit
//!    ├─ head_start.rs      what its page asks before the core has come
//!    ├─ core.rs            the core's `ScriptedViewer` and `Posts`
//!    ├─ requests.rs        its POSTs, on the connections of `https.rs`
//!    └─ peers.rs           its peer connections: the core's `Signalling`, and `stun.rs`
//! ```

mod browser;
mod core;
mod head_start;
mod https;
mod page;
mod peers;
mod range;
mod requests;
mod scout;
mod services;
mod shard;
mod stun;
mod wheel;

use std::net::UdpSocket;
use std::process::{Command, Stdio};
use std::{env, io, thread};

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};

use self::shard::{Shard, Share};
use super::plan::Plan;
use super::record::CrowdRecord;
use super::schedule::sleep_until;
use super::stage::Stage;
use crate::process::Process;

/// One process opens this many sockets a second, with its core half idle.
const RATE_PER_SHARD: u64 = 125;
/// The share of a process's descriptors that its browsers may be expected to need.
const USABLE_DESCRIPTORS: f64 = 0.8;
const MOST_SHARDS: u64 = 256;

/// Starts the scout and the shards, and adds up the shards' records.
pub fn run(stage: &Stage, crowd: usize, start: u32) -> Result<CrowdRecord> {
    let range = stage.plan.addresses.crowd(crowd)?;
    let scouts = range::spare_address(range);
    UdpSocket::bind((scouts, 0)).with_context(|| {
        format!("{range} is not this machine's; run: ip route add local {range} dev lo")
    })?;
    let start_shard = |shard| {
        let mut command = Command::new(env::current_exe()?);
        command.args(["storm", "part"]).arg(&stage.plan.folder).arg(stage.part.to_string());
        command.args([format!("--start={start}"), format!("--shard={shard}")]);
        Process::start(command.arg("--program").arg(&stage.program).stdout(Stdio::piped()))
    };
    let shards = (0..shard_count(&stage.plan)).map(start_shard).collect::<Result<Vec<_>>>()?;
    sleep_until(stage.schedule.watchers);
    let _scout = Process::start(stage.viewer()?.arg(format!("--listen={scouts}:0")))?;

    let mut record = CrowdRecord::default();
    for mut shard in shards {
        let output = io::BufReader::new(shard.0.stdout.take().expect("it is piped"));
        record.merge(&serde_json::from_reader(output).context("a process of the crowd failed")?);
    }
    Ok(record)
}

/// Plays one process's share of the browsers, and prints its record.
pub fn run_shard(stage: Stage, crowd: usize, shard: usize) -> Result<()> {
    // As a session of its own, it does not share its claim to a busy machine with the other shards.
    rustix::process::setsid()?;
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let share = Share { crowd, shard, shards: shard_count(&stage.plan) };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    // As a task it queues behind the sockets' tasks, so its lateness shows theirs.
    let record = runtime.block_on(runtime.spawn(Shard::new(stage, share)?.run()))??;
    serde_json::to_writer(io::BufWriter::new(io::stdout()), &record)?;
    Ok(())
}

/// Enough even if every browser holds a socket to its tracker, and to the one before, until it gives up.
fn shard_count(plan: &Plan) -> usize {
    let rate = u64::from(plan.load.rate).div_ceil(plan.addresses.crowds.len() as u64);
    let servers = plan.servers().len().min(2);
    let each = (servers + if plan.load.page { page::CONNECTIONS } else { 0 }) as u64;
    let stay_s = f64::from(plan.load.duration).min(browser::PATIENCE.as_secs_f64());
    let limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX) as f64;
    let for_sockets = ((rate * each) as f64 * stay_s / (USABLE_DESCRIPTORS * limit)).ceil() as u64;
    let cores = thread::available_parallelism().map_or(1, |it| it.get() as u64);
    let for_work = (rate * each).div_ceil(RATE_PER_SHARD).min(cores);
    for_sockets.max(for_work).min(MOST_SHARDS) as usize
}
