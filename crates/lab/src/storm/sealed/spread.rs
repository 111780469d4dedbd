//! A storm on several machines. Each has its parts in namespaces, as one machine would have them all.

use std::net::UdpSocket;
use std::os::fd::{AsFd, OwnedFd};
use std::path::PathBuf;
use std::{fs, io, thread};

use anyhow::{Context, Result, ensure};

use super::cast::Cast;
use super::link::Conditions;
use super::network::Network;
use super::parts;
use super::tunnel::Tunnel;
use crate::job::Outcome;
use crate::process::find_program;
use crate::storm::layout::Layout;
use crate::storm::meter::Usage;
use crate::storm::plan::{Addresses, Plan};
use crate::storm::record::MachineRecord;
use crate::storm::schedule::{Schedule, sleep_until};

/// A storm, and the machines that are to share it.
#[derive(clap::Args)]
pub struct SpreadOptions {
    /// The folder, which must not exist yet
    folder: PathBuf,
    #[command(flatten)]
    cast: Cast,
    #[command(flatten)]
    layout: Layout,
}

impl SpreadOptions {
    fn addresses(&self) -> Addresses {
        self.cast.addresses(self.layout.crowds())
    }

    pub(in crate::storm) fn check(&self) -> Result<()> {
        self.cast.load.check(&self.addresses())?;
        self.layout.check(&self.addresses().parts(&self.cast.load))
    }

    pub(in crate::storm) fn write(&self) -> Result<()> {
        self.layout.save(&Plan::create(&self.folder, self.cast.load.clone(), self.addresses())?)
    }
}

/// Which machine this is.
#[derive(clap::Args)]
pub struct MachineOptions {
    /// This machine's copy of the folder from `storm spread`
    folder: PathBuf,
    /// Its place among the machines, from 0
    number: usize,
    /// When the storm starts, in Unix seconds. It must be the same for every machine
    #[arg(long, value_name = "TIME")]
    start: u32,
    /// The swarmcast program [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
}

impl MachineOptions {
    pub(in crate::storm) fn check(&self) -> Result<()> {
        let plan = Plan::read(&self.folder)?;
        let count = Layout::read(&plan)?.machines.len();
        ensure!(self.number < count, "the plan has only {count} machines, numbered from 0");
        let is_ahead = Schedule::new(self.start, &plan.load).is_ahead();
        ensure!(is_ahead, "--start must be within the next hour, in Unix seconds");
        find_program(self.program.as_deref()).map(drop)
    }

    pub(in crate::storm) fn run(&self) -> Result<Outcome> {
        let plan = Plan::read(&self.folder)?;
        let layout = Layout::read(&plan)?;
        // The tunnel's socket is made outside the namespaces, and handed in as the standard input.
        if !parts::is_inside_namespaces() {
            let socket = Tunnel::bind(layout.machines[self.number].address)?;
            return parts::run_inside_namespaces(OwnedFd::from(socket).into());
        }
        let socket = UdpSocket::from(io::stdin().as_fd().try_clone_to_owned()?);
        let mut own = plan.parts();
        own.retain(|&it| layout.machine_of(it) == self.number);
        let network = Network::build(&plan, &own, Conditions::default())?;
        let (program, schedule) =
            (find_program(self.program.as_deref())?, Schedule::new(self.start, &plan.load));
        let tunnel = Tunnel::open(socket, (&plan, &layout), self.number, schedule)?;
        let cores = thread::spawn(move || cores_in_second_half(schedule));
        parts::play((&plan, &own), (&program, self.start), &network, None)?;

        let [cores, tunnel_cores] = cores.join().expect("it does not panic")?;
        let carried = tunnel.record();
        let sent = carried.sent + network.overflowed()?;
        let record = MachineRecord { sent, cores, tunnel_cores, ..carried };
        fs::write(plan.record_path(Layout::record_name(self.number)), serde_json::to_vec(&record)?)
            .context("cannot write the machine's record")?;
        Ok(Outcome::Kept)
    }
}

/// Those that the machine kept busy, and those that this process did.
fn cores_in_second_half(schedule: Schedule) -> Result<[f64; 2]> {
    let [before, after] = [schedule.half_time, schedule.last_arrival].map(|moment| {
        sleep_until(moment);
        Usage::of(std::process::id())
    });
    let (before, after, span) = (before?, after?, schedule.last_arrival - schedule.half_time);
    let used = [after.cores_busy_s - before.cores_busy_s, after.cpu_s - before.cpu_s];
    Ok(used.map(|it| it / span.as_secs_f64()))
}
