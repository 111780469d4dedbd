//! Entering the namespaces, and playing parts in them.

use std::env;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use signal_hook::consts::{SIGINT, SIGTERM};
use swarmcast_node::clock;
use swarmcast_proto::TimeDelta;

use super::cores::Cores;
use super::network::Network;
use crate::job::Outcome;
use crate::process::{self, Process};
use crate::storm::part::Part;
use crate::storm::plan::Plan;
use crate::storm::schedule::{Schedule, sleep_until};

/// It is set for the copy of this program that runs inside the namespaces.
const INSIDE: &str = "SWARMCAST_STORM_SEALED";
const UNSHARE: [&str; 5] = ["--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc"];
/// A part that is still running this long after the end has hung.
const GRACE: TimeDelta = TimeDelta::secs(60);
const POLL_INTERVAL: TimeDelta = TimeDelta::millis(100);
/// A server that is to lose power is unplugged this long before it is killed.
const UNPLUGGING_LEAD: TimeDelta = TimeDelta::millis(300);

pub fn is_inside_namespaces() -> bool {
    env::var_os(INSIDE).is_some()
}

/// Runs this program again, with the same arguments. When that ends, so does all that it started.
pub fn run_inside_namespaces(input: Stdio) -> Result<Outcome> {
    let scratch = tempfile::Builder::new().prefix("storm").tempdir()?;
    process::run(Command::new("unshare").args(UNSHARE).arg("true"))
        .context("this machine does not let us make namespaces")?;
    let mut command = process::command("unshare");
    command.args(UNSHARE).arg(env::current_exe()?).args(env::args_os().skip(1));
    command.env(INSIDE, "1").env("TMPDIR", scratch.path()).stdin(input);
    command.env("PATH", env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin");
    // After a signal, this process stays to remove the parts' files.
    let is_stopped = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, is_stopped.clone())?;
    }
    let mut inside = Process::start(&mut command)?;
    while !inside.has_ended() {
        ensure!(!is_stopped.load(Relaxed), "the storm was stopped");
        sleep_until(clock::now() + POLL_INTERVAL);
    }
    let status = inside.0.wait()?;
    let outcomes = [Outcome::Kept, Outcome::Violated, Outcome::BadInput];
    Ok(outcomes.into_iter().find(|&it| status.code() == Some(it as i32)).unwrap_or(Outcome::Failed))
}

/// Plays `parts` to their end. With no `cores` to divide, they share the machine's.
pub fn play(
    (plan, parts): (&Plan, &[Part]),
    (program, start): (&Path, u32),
    network: &Network,
    mut cores: Option<Cores>,
) -> Result<()> {
    let mut running = Vec::new();
    for &part in parts {
        // Linux may share time equally among sessions, and a part stands for a machine of its own.
        let mut command = network.command(part, "setsid");
        if let Some(cores) = &mut cores {
            command.args(["taskset", "--cpu-list", &cores.take_for(part)]);
        }
        command.arg(env::current_exe()?);
        command.args(["storm", "part"]).arg(&plan.folder).arg(part.to_string());
        command.arg(format!("--start={start}")).arg("--program").arg(program);
        command.args(network.interfaces(part).iter().map(|it| format!("--interface={it}")));
        running.push((part, Process::start(command.stdin(Stdio::null()))?));
    }
    let schedule = Schedule::new(start, &plan.load);
    let mut deaths = schedule.deaths(&plan.load).filter(|_| plan.load.power_loss).peekable();
    while let Some((part, _)) = running.first() {
        ensure!(clock::now() < schedule.end + GRACE, "{part} did not end");
        sleep_until(clock::now() + POLL_INTERVAL);
        if let Some((victim, _)) = deaths.next_if(|&(_, at)| clock::now() >= at - UNPLUGGING_LEAD) {
            network.unplug(Part::Server(victim))?;
        }
        for (part, mut process) in running.extract_if(.., |(_, process)| process.has_ended()) {
            ensure!(process.0.wait()?.success(), "{part} failed; --keep DIR keeps its log");
        }
    }
    Ok(())
}
