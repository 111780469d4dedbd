//! A storm in namespaces from which no packet can leave and no process can linger.

mod cast;
mod cores;
mod link;
mod network;
mod parts;
mod spread;
mod tunnel;

use std::path::PathBuf;
use std::process::Stdio;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use swarmcast_node::clock;

use self::cast::Cast;
use self::cores::Cores;
use self::link::Conditions;
use self::network::Network;
pub use self::spread::{MachineOptions, SpreadOptions};
use super::plan::{Addresses, Plan};
use super::report::Report;
use crate::job::Outcome;
use crate::process::find_program;

/// A storm, and the machines that it is to have.
#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    cast: Cast,
    /// How many cores each server has to itself
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..))]
    cores: u16,
    /// The same for each origin, if it differs
    #[arg(long, value_name = "CORES", value_parser = clap::value_parser!(u16).range(1..))]
    origin_cores: Option<u16>,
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
    fn cores(&self) -> Result<Cores> {
        let addresses = Addresses { added_tracker: None, ..self.cast.addresses(1) };
        let servers = addresses.servers().into_iter().map(|(server, _)| server);
        let (each, for_origins) = (self.cores, self.origin_cores.unwrap_or(self.cores));
        Cores::divide(servers, [for_origins, each].map(usize::from))
    }

    pub(super) fn check(&self) -> Result<()> {
        ensure!((0.0..1.0).contains(&self.conditions.loss), "--loss is a share, such as 0.05");
        self.cast.load.check(&self.cast.addresses(1))?;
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
    if !parts::is_inside_namespaces() {
        return parts::run_inside_namespaces(Stdio::null());
    }
    let folder = options.keep.clone().unwrap_or_else(|| env::temp_dir().join("plan"));
    let plan = Plan::create(&folder, options.cast.load.clone(), options.cast.addresses(1))?;
    let (program, cores) = (find_program(options.program.as_deref())?, options.cores()?);
    cores.join_crowd()?;
    let network = Network::build(&plan, &plan.parts(), options.conditions)?;
    let start = clock::calendar_s() as u32 + 1;
    parts::play((&plan, &plan.parts()), (&program, start), &network, Some(cores))?;
    Report::gather(&plan, network.doubts()?)?.publish(options.report.as_deref())
}
