//! `swarmcast-lab`: rehearses an audience and checks every promise.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
#[cfg(target_os = "linux")]
use swarmcast_lab::emulation::{self, RunError, machines, machines::Share};
use swarmcast_lab::job::{self, HostFaults, Job};
use swarmcast_lab::{attackers, rig, sim, soak};
use swarmcast_proto::Params;

/// It puts the heap on huge pages, without which a big simulation spends its time walking page
/// tables. Building it for macOS would take Apple's headers.
#[cfg(target_os = "linux")]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Rehearse a Swarmcast audience in simulated time or over real sockets.
#[derive(Parser)]
#[command(
    name = "swarmcast-lab",
    version,
    after_help = "Exit status: 0 every promise kept, 1 a violation, 2 bad input, 3 the lab failed."
)]
enum Command {
    /// Run a scenario in simulated time
    Sim {
        #[command(flatten)]
        job: Job,
        #[command(flatten)]
        options: sim::Options,
        #[command(flatten)]
        faults: HostFaults,
    },
    /// Run a scenario in real time, with the shipped servers and real sockets
    #[cfg(target_os = "linux")]
    Run {
        #[command(flatten)]
        job: Job,
        #[command(flatten)]
        options: emulation::Options,
        #[command(flatten)]
        share: Option<Share>,
    },
    /// Make one report from the records of a run on many machines
    #[cfg(target_os = "linux")]
    Merge {
        #[command(flatten)]
        job: Job,
        /// The hosts' records, or folders to look for them in
        #[arg(required = true)]
        records: Vec<PathBuf>,
        /// Write each viewer's join and each machine's load into this folder, as CSV
        #[arg(long, value_name = "DIR")]
        trace: Option<PathBuf>,
        #[command(flatten)]
        faults: HostFaults,
    },
    /// Print a scenario's hosts, links and faults as JSON, for the rig (see docs/contributor/rig.md)
    Plan(rig::Setup),
    /// Write the log of a broadcast that began hours ago, from a stream on standard input
    Backfill(rig::backfill::Options),
    /// Carry IP packets between the rig's machines, with the scenario's delay and loss
    #[cfg(target_os = "linux")]
    Tunnel(rig::tunnel::Options),
    /// Make a network device that hands each packet back after a delay
    #[cfg(target_os = "linux")]
    Line(swarmcast_lab::tun::line::Options),
    /// Join network namespaces with delay, loss and queues, as commands on standard input say
    #[cfg(target_os = "linux")]
    Router,
    /// Send a crowd of scripted browsers to real servers, while whole viewers watch
    #[cfg(target_os = "linux")]
    #[command(subcommand)]
    Storm(swarmcast_lab::storm::Command),
    /// Simulate many small swarms under random faults, and say how to replay any that fails
    Soak(soak::Options),
    /// Print the scenario that `soak` draws from a seed
    Mix {
        /// The seed
        seed: u64,
    },
    /// Run one attacker against a broadcast of your own, to see that it holds
    Attack(attackers::live::Options),
    /// Print the protocol's tunables and their defaults
    Params,
    #[cfg(target_os = "linux")]
    #[command(name = emulation::worker::COMMAND, hide = true)]
    Worker,
    /// Look for mistakes in a scenario, without running it
    Check {
        /// The scenario, a TOML file
        scenario: PathBuf,
    },
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::Sim { job, options, faults } => {
            job.execute(|scenario| Ok(sim::run(&faults.added_to(scenario), &options)?)).into()
        }
        #[cfg(target_os = "linux")]
        Command::Run { job, options, share: Some(share) } => {
            run_share(&job, &options, &share).into()
        }
        #[cfg(target_os = "linux")]
        Command::Merge { job, records, trace, faults } => {
            let text = || std::fs::read_to_string(&job.scenario);
            job.execute(|scenario| {
                let merged = machines::merge(
                    &faults.added_to(scenario),
                    &text()?,
                    &records,
                    trace.as_deref(),
                );
                Ok(merged.map_err(|error| job::BadInput(error.into()))?)
            })
            .into()
        }
        #[cfg(target_os = "linux")]
        Command::Run { job, options, share: None } => {
            let text = || std::fs::read_to_string(&job.scenario);
            job.execute(|scenario| match emulation::run(scenario, &text()?, &options) {
                Err(error @ RunError::OnlySimulated(_)) => Err(job::BadInput(error.into()).into()),
                outcome => Ok(outcome?),
            })
            .into()
        }
        Command::Plan(setup) => match setup.plan() {
            Ok(plan) => {
                println!("{plan}");
                ExitCode::SUCCESS
            }
            Err(error) => job::complain(&*error, job::Outcome::BadInput).into(),
        },
        #[cfg(target_os = "linux")]
        Command::Line(options) => match swarmcast_lab::tun::line::run(&options) {
            Ok(()) => ExitCode::SUCCESS,
            Err(error) => job::complain(&error, job::Outcome::Failed).into(),
        },
        #[cfg(target_os = "linux")]
        Command::Router => match swarmcast_lab::tun::router::run() {
            Ok(()) => ExitCode::SUCCESS,
            Err(error) => job::complain(&*error, job::Outcome::Failed).into(),
        },
        #[cfg(target_os = "linux")]
        Command::Tunnel(options) => match rig::tunnel::run(&options) {
            Ok(()) => ExitCode::SUCCESS,
            Err(error) => job::complain(&*error, job::Outcome::Failed).into(),
        },
        #[cfg(target_os = "linux")]
        Command::Storm(command) => command.execute().into(),
        Command::Backfill(options) => match rig::backfill::run(&options) {
            Ok(()) => ExitCode::SUCCESS,
            Err(error) => job::complain(&*error, job::Outcome::Failed).into(),
        },
        Command::Soak(options) => {
            let failed = soak::run(&options, |failure| println!("{failure}"));
            println!("{failed} of {} seeds failed", options.count);
            if failed == 0 { job::Outcome::Kept } else { job::Outcome::Violated }.into()
        }
        Command::Mix { seed } => {
            print!("{}", soak::scenario(seed));
            ExitCode::SUCCESS
        }
        Command::Attack(options) => match attackers::live::run(options) {
            Ok(()) => ExitCode::SUCCESS,
            Err(error) => job::complain(&*error, job::Outcome::Failed).into(),
        },
        Command::Params => {
            print!("{}", toml::to_string(&Params::DEFAULT).expect("tunables are plain values"));
            ExitCode::SUCCESS
        }
        #[cfg(target_os = "linux")]
        Command::Worker => match emulation::worker::run() {
            Ok(()) => ExitCode::SUCCESS,
            Err(error) => job::complain(&*error, job::Outcome::Failed).into(),
        },
        Command::Check { scenario } => job::check(&scenario).into(),
    }
}

#[cfg(target_os = "linux")]
fn run_share(job: &Job, options: &emulation::Options, share: &Share) -> job::Outcome {
    let input = job.prepare().and_then(|(scenario, _)| {
        share.check(&scenario)?;
        Ok((scenario, std::fs::read_to_string(&job.scenario)?))
    });
    match input.map(|(scenario, text)| emulation::run_share(&scenario, &text, options, share)) {
        Ok(Ok(())) => job::Outcome::Kept,
        Ok(Err(error @ RunError::OnlySimulated(_))) => {
            job::complain(&error, job::Outcome::BadInput)
        }
        Ok(Err(error)) => job::complain(&error, job::Outcome::Failed),
        Err(error) => job::complain(&*error, job::Outcome::BadInput),
    }
}
