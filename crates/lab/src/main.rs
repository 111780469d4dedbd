//! `swarmcast-lab`: rehearses an audience and checks every promise.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use swarmcast_lab::job::{self, Job};
use swarmcast_lab::{run, sim, soak};

/// It puts the heap on huge pages, without which a big simulation spends its time walking page tables.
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
    },
    /// Run a scenario in real time, with a process and a UDP socket for each node
    Run {
        #[command(flatten)]
        job: Job,
        #[command(flatten)]
        options: run::Options,
    },
    /// Simulate many small swarms under random faults, and say how to replay any that fails
    Soak(soak::Options),
    /// Print the scenario that `soak` draws from a seed
    Mix {
        /// The seed
        seed: u64,
    },
    #[command(name = run::stage::COMMAND, hide = true)]
    Stage,
    /// Look for mistakes in a scenario, without running it
    Check {
        /// The scenario, a TOML file
        scenario: PathBuf,
    },
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::Sim { job, options } => {
            job.execute(|scenario| Ok(sim::run(scenario, &options)?)).into()
        }
        Command::Run { job, options } => {
            let text = || std::fs::read_to_string(&job.scenario);
            job.execute(|scenario| Ok(run::run(scenario, &text()?, &options)?)).into()
        }
        Command::Soak(options) => {
            let failed = soak::run(&options, |failure| println!("{failure}"));
            println!("{failed} of {} seeds failed", options.count);
            if failed == 0 { job::Outcome::Kept } else { job::Outcome::Violated }.into()
        }
        Command::Mix { seed } => {
            print!("{}", soak::scenario(seed));
            ExitCode::SUCCESS
        }
        Command::Stage => match run::stage::perform() {
            Ok(()) => ExitCode::SUCCESS,
            Err(error) => job::complain(&*error, job::Outcome::Failed).into(),
        },
        Command::Check { scenario } => job::check(&scenario).into(),
    }
}
