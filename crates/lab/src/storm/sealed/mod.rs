//! A whole storm on one machine, in namespaces from which no packet can leave and no process can linger.

mod cores;
mod link;
mod network;

use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use signal_hook::consts::{SIGINT, SIGTERM};
use swarmcast_node::clock;
use swarmcast_proto::{Instant, TimeDelta};

use self::cores::Cores;
use self::link::Conditions;
use self::network::Network;
use super::find_program;
use super::part::{Part, Server};
use super::plan::{Addresses, Load, Plan, Victim};
use super::process::{self, Process};
use super::report::Report;
use super::schedule::{Schedule, sleep_until};
use crate::job::Outcome;

/// It is set for the copy of this program that runs inside the namespaces.
const INSIDE: &str = "SWARMCAST_STORM_SEALED";
const UNSHARE: [&str; 5] = ["--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc"];
/// A part that is still running this long after the end has hung.
const GRACE: TimeDelta = TimeDelta::secs(60);
const POLL_INTERVAL: TimeDelta = TimeDelta::millis(100);

/// A storm, and the machines that it is to have.
#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    load: Load,
    /// How many cores each server has to itself
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..))]
    cores: u16,
    /// How many separate trackers there are [default: 0, or 1 to kill]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(..=32))]
    trackers: Option<u8>,
    /// Have a standby, even if the origin is not to be killed
    #[arg(long)]
    standby: bool,
    #[command(flatten)]
    conditions: Conditions,
    /// The swarmcast program to test [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// Write the figures here, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Keep every part's log and record in this new folder
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
}

impl Options {
    fn addresses(&self) -> Addresses {
        let has_standby = self.standby || self.load.kill == Some(Victim::Origin);
        let trackers = self.trackers.unwrap_or((self.load.kill == Some(Victim::Tracker)).into());
        let tracker = |index| network::server_address(Server::Tracker(index));
        Addresses {
            origin: network::server_address(Server::Origin),
            standby: has_standby.then(|| network::server_address(Server::Standby)),
            trackers: (0..trackers.into()).map(tracker).collect(),
            added_tracker: (self.load.kill == Some(Victim::Tracker))
                .then(|| tracker(trackers.into())),
            crowds: vec![network::CROWD.to_string()],
        }
    }

    fn cores(&self) -> Result<Cores> {
        let Addresses { standby, trackers, added_tracker, .. } = self.addresses();
        Cores::divide(
            1 + standby.iter().chain(&added_tracker).count() + trackers.len(),
            self.cores.into(),
        )
    }

    pub(super) fn check(&self) -> Result<()> {
        ensure!((0.0..1.0).contains(&self.conditions.loss), "--loss is a share, such as 0.05");
        self.load.check(&self.addresses())?;
        find_program(self.program.as_deref())?;
        self.cores()?;
        if let Some(report) = &self.report {
            // This also keeps an earlier run's figures from passing for those of one that fails.
            fs::write(report, "").with_context(|| format!("cannot write {}", report.display()))?;
        }
        Ok(())
    }
}

pub fn run(options: &Options) -> Result<Outcome> {
    if env::var_os(INSIDE).is_none() {
        return run_inside_namespaces();
    }
    let folder = options.keep.clone().unwrap_or_else(|| env::temp_dir().join("plan"));
    let plan = Plan::create(&folder, options.load.clone(), options.addresses())?;
    let (program, mut cores) = (find_program(options.program.as_deref())?, options.cores()?);
    cores.join_crowd()?;
    let network = Network::build(&plan, options.conditions)?;

    let start = clock::calendar_s() as u32 + 1;
    let mut running = Vec::new();
    for part in plan.parts() {
        // Linux may share time equally among sessions, and a part stands for a machine of its own.
        let mut command = network.command(part, "setsid");
        command.args(["taskset", "--cpu-list", &cores.take_for(part)]).arg(env::current_exe()?);
        command.args(["storm", "part"]).arg(&plan.folder).arg(part.to_string());
        command.arg(format!("--start={start}")).arg("--program").arg(&program);
        command.args(network.interfaces(part).iter().map(|it| format!("--interface={it}")));
        running.push((part, Process::start(&mut command)?));
    }
    wait_for_all(running, Schedule::new(start, &plan.load).end + GRACE)?;
    Report::gather(&plan, network.doubts()?)?.publish(options.report.as_deref())
}

/// Runs this program again, with the same arguments. When that ends, so does all that it started.
fn run_inside_namespaces() -> Result<Outcome> {
    let scratch = tempfile::Builder::new().prefix("storm").tempdir()?;
    process::run(Command::new("unshare").args(UNSHARE).arg("true"))
        .context("this machine does not let us make namespaces")?;
    let mut command = process::command("unshare");
    command.args(UNSHARE).arg(env::current_exe()?).args(env::args_os().skip(1));
    command.env(INSIDE, "1").env("TMPDIR", scratch.path());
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

fn wait_for_all(mut running: Vec<(Part, Process)>, deadline: Instant) -> Result<()> {
    while let Some((part, _)) = running.first() {
        if clock::now() > deadline {
            bail!("{part} did not end");
        }
        sleep_until(clock::now() + POLL_INTERVAL);
        for (part, mut process) in running.extract_if(.., |(_, process)| process.has_ended()) {
            ensure!(process.0.wait()?.success(), "{part} failed; --keep DIR keeps its log");
        }
    }
    Ok(())
}
