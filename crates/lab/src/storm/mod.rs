//! A storm: scripted browsers join the shipped servers on real sockets, while whole viewers watch.
//! `docs/contributor/storm.md` says how to run one, and what its figures mean.
//!
//! A [`Plan`] lists its parts: the servers, the watchers and the crowds. Each part is a process that
//! reads the plan, keeps to its times by the wall clock, and writes a record. No part takes orders from
//! another, so they run the same in one machine's namespaces as on many machines.

mod clip;
mod crowd;
mod edge;
mod layout;
mod meter;
mod part;
mod phases;
mod plan;
mod record;
mod report;
mod schedule;
mod sealed;
mod server;
mod stage;
mod watcher;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

use self::part::Part;
use self::plan::{Addresses, Load, Plan};
use self::report::Report;
use self::schedule::Schedule;
use self::stage::Stage;
use crate::job::Outcome;
use crate::process::find_program;

/// The steps of a storm.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a whole storm on this machine, in network namespaces that have no way out
    Run(sealed::Options),
    /// Write the folder for such a storm on several machines, whose namespaces a tunnel joins
    Spread(sealed::SpreadOptions),
    /// Play one machine's share of that, and write its records into FOLDER/records
    Machine(sealed::MachineOptions),
    /// Write the folder that each machine of a storm on their own addresses needs, and list its parts
    Plan {
        /// The folder, which must not exist yet
        folder: PathBuf,
        /// Who comes.
        #[command(flatten)]
        load: Load,
        /// Where everything is.
        #[command(flatten)]
        addresses: Addresses,
    },
    /// Play one part of a plan on this machine, and write its record into FOLDER/records
    Part(PartOptions),
    /// Make one report from the records of all the parts
    Report {
        /// The plan's folder, with every machine's records copied into FOLDER/records
        folder: PathBuf,
        /// Write the figures here, as JSON
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
    },
}

/// Which part to play, and with what.
#[derive(clap::Args)]
pub struct PartOptions {
    /// This machine's copy of the plan's folder
    folder: PathBuf,
    /// One of the names that `plan` listed
    name: String,
    /// When the storm starts, in Unix seconds. It must be the same for every part
    #[arg(long, value_name = "TIME")]
    start: u32,
    /// The swarmcast program [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// The network interface on which a server's traffic is counted
    #[arg(long, value_name = "NAME", default_value = "eth0")]
    interface: Vec<String>,
    /// Be just this one of a crowd's processes.
    #[arg(long, hide = true)]
    shard: Option<usize>,
}

impl Command {
    /// Carries it out, and prints any error.
    pub fn execute(self) -> Outcome {
        let complain = |error: anyhow::Error, outcome| {
            eprintln!("error: {error:#}");
            outcome
        };
        match self.check() {
            Ok(()) => self.run().unwrap_or_else(|error| complain(error, Outcome::Failed)),
            Err(error) => complain(error, Outcome::BadInput),
        }
    }

    fn check(&self) -> Result<()> {
        match self {
            Self::Run(options) => options.check(),
            Self::Spread(options) => options.check(),
            Self::Machine(options) => options.check(),
            Self::Plan { load, addresses, .. } => {
                ensure!(!load.power_loss, "--power-loss needs namespaces; use `run` or `spread`");
                load.check(addresses)
            }
            Self::Part(options) => options.stage().map(drop),
            Self::Report { folder, .. } => Plan::read(folder).map(drop),
        }
    }

    fn run(self) -> Result<Outcome> {
        match self {
            Self::Run(options) => sealed::run(&options),
            Self::Spread(options) => options.write().map(|()| Outcome::Kept),
            Self::Machine(options) => options.run(),
            Self::Plan { folder, load, addresses } => {
                let plan = Plan::create(&folder, load, addresses)?;
                plan.parts().iter().for_each(|part| println!("{part}"));
                Ok(Outcome::Kept)
            }
            Self::Part(options) => options.play().map(|()| Outcome::Kept),
            Self::Report { folder, report } => {
                Report::gather(&Plan::read(&folder)?, Vec::new())?.publish(report.as_deref())
            }
        }
    }
}

impl PartOptions {
    fn stage(&self) -> Result<Stage> {
        let plan = Plan::read(&self.folder)?;
        let part = plan.parts().into_iter().find(|part| part.to_string() == self.name);
        let part = part.with_context(|| format!("the plan has no part named {}", self.name))?;
        let schedule = Schedule::new(self.start, &plan.load);
        ensure!(
            self.shard.is_some() || schedule.is_ahead(),
            "--start must be within the next hour, in Unix seconds"
        );
        Ok(Stage { program: find_program(self.program.as_deref())?, plan, part, schedule })
    }

    fn play(&self) -> Result<()> {
        let stage = self.stage()?;
        match (stage.part, self.shard) {
            (Part::Server(server), _) => stage.save(&server::run(&stage, server, &self.interface)?),
            (Part::Edge, _) => edge::run(&stage),
            (Part::Watcher(kind, _), _) => stage.save(&watcher::run(&stage, kind)?),
            (Part::Crowd(index), None) => stage.save(&crowd::run(&stage, index, self.start)?),
            (Part::Crowd(index), Some(shard)) => crowd::run_shard(stage, index, shard),
        }
    }
}
