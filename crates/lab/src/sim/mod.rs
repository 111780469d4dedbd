//! Runs a scenario in simulated time, driving the shipped protocol core packet by packet.
//!
//! `engine` takes `shard`s of `host`s through `windows` of time on threads in `lockstep`, with
//! packets going between them by `routing`. What runs on the hosts is `shipped`.
//! `journal/06-simulator.md` says why.

mod batch;
mod engine;
mod host;
mod https;
mod lockstep;
mod machine;
mod objects;
mod page_load;
mod port;
mod program;
mod progress;
mod routing;
mod served_page;
mod shard;
mod shipped;
mod trace;
mod tunnel;
mod windows;

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::num::NonZeroUsize;
use std::path::PathBuf;

use engine::{Outcome, Settings, Snapshot};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use program::NodeFactory;
use progress::Progress;
use shipped::Shipped;
use swarmcast_proto::simulation::Fidelity;

use swarmcast_proto::connection::Noise;

use crate::metrics::Ledger;
use crate::network::World;
use crate::overrides::Override;
use crate::report::{Report, Run};
use crate::scenario::Scenario;
use crate::stand_in::{StandInCipher, StandInSignatures};

/// Eight bytes of each block are enough for pollution to show, all but once in 2⁶⁴ times.
const STAND_IN: Fidelity = Fidelity { signatures: Some(&StandInSignatures), block_limit: 8 };
/// With fewer hosts than this, a thread spends longer waiting for the others than working.
const LEAST_HOSTS_PER_THREAD: usize = 50;

/// How to simulate. Only `full_payloads`, `page_bytes`, `redraw` and `overrides` can change the figures.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Options {
    /// Threads to use [default: every core that the scenario is big enough to keep busy]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Code, carry, hash and encrypt every byte, as real nodes do
    #[arg(long)]
    pub full_payloads: bool,
    /// Have each browser download a page of this size, on its first visit, before its core starts
    #[arg(long, value_name = "N")]
    pub page_bytes: Option<usize>,
    /// Give the nodes other random draws, and keep the audience, the network and the faults
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub redraw: u8,
    /// Write a line for each viewer in each simulated second: its true uplink and its own figures
    #[arg(long, value_name = "FILE")]
    pub trace: Option<PathBuf>,
    /// Trace only every N-th viewer
    #[arg(long, value_name = "N", requires = "trace")]
    pub trace_every: Option<NonZeroUsize>,
    /// Print every decision of the nodes on these hosts: 0 is the origin, and --trace numbers the
    /// viewers
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    pub story: Vec<usize>,
    /// Say where the time of waiting went, and why the N slowest to join and the N who missed most
    /// did so
    #[arg(long, value_name = "N")]
    pub why: Option<usize>,
    /// Say why the viewers on these hosts waited or skipped
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    pub why_host: Vec<usize>,
    /// Override a tunable on every node, with times in seconds and rates in kbit/s (see `params`)
    #[arg(long = "set", value_name = "SECTION.KEY=VALUE")]
    pub overrides: Vec<Override>,
    /// What the edge charges for a gigabyte [default: the scenario's, or 0.02]
    #[arg(long, value_name = "PRICE")]
    pub edge_price: Option<f64>,
    /// Show no progress
    #[arg(long)]
    pub quiet: bool,
}

/// Simulates `scenario`. It fails only if the trace file cannot be created.
pub fn run(scenario: &Scenario, options: &Options) -> io::Result<Report> {
    let started = std::time::Instant::now();
    let world = World::new(scenario);
    let mut run = Run { mode: "sim".into(), seed: scenario.seed, ..Run::default() };
    let outcome = if options.full_payloads {
        run.payloads = "full".into();
        simulate(&world, &Shipped::<Noise>::new(&world, options), options, &mut run)?
    } else {
        run.payloads = format!(
            "{} bytes of each block, charged at full size; checksums for signatures and encryption",
            STAND_IN.block_limit
        );
        let _stand_ins = STAND_IN.enter();
        simulate(&world, &Shipped::<StandInCipher>::new(&world, options), options, &mut run)?
    };
    run.wall_s = started.elapsed().as_secs_f64();
    if let Ok(usage) = getrusage(UsageWho::RUSAGE_SELF) {
        run.cpu_s = (usage.user_time() + usage.system_time()).num_milliseconds() as f64 / 1e3;
        let unit_bytes = if cfg!(target_vendor = "apple") { 1.0 } else { 1024.0 };
        run.peak_rss_mb = usage.max_rss() as f64 * unit_bytes / 1e6;
    }
    let mut priced = scenario.clone();
    if let Some((edge, price)) = priced.edge.as_mut().zip(options.edge_price) {
        edge.price_per_gb = price;
    }
    Ok(Report::new(&priced, &outcome.ledger, &outcome.metrics, run))
}

fn simulate(
    world: &World,
    factory: &dyn NodeFactory,
    options: &Options,
    run: &mut Run,
) -> io::Result<Outcome> {
    let create = |path: &PathBuf| {
        let named = |error: io::Error| io::Error::other(format!("{}: {error}", path.display()));
        File::create(path).map(BufWriter::new).map_err(named)
    };
    let mut trace = options.trace.as_ref().map(create).transpose()?;
    let mut progress = (!options.quiet).then(|| Progress::new(world));
    let settings = Settings {
        threads: options.threads.map_or_else(|| useful_threads(world), usize::from),
        trace_every: trace.is_some().then(|| options.trace_every.map_or(1, usize::from)),
    };
    let publish = |snapshot: &Snapshot| {
        progress.iter_mut().for_each(|progress| progress.show(snapshot));
        if let Some(file) = &mut trace {
            let written = snapshot.readings.iter().try_for_each(|line| line.write(world, file));
            if let Err(error) = written.and_then(|()| file.flush()) {
                run.warnings.push(format!("the trace is incomplete: {error}"));
                trace = None;
            }
        }
    };
    let ledger = Ledger::new(&world.scenario, Fidelity::current().block_limit);
    let outcome = engine::run(world, factory, ledger, settings, publish);
    run.why = factory.why();
    run.dashboard = factory.dashboard();
    run.details.insert("shunned".into(), factory.bans());
    run.details.insert("join_steps_s".into(), factory.join_steps());
    run.details.insert("joined_by_second".into(), factory.joined_by_second().into());
    run.details.insert("drops".into(), factory.drops());
    run.details.insert("leases".into(), factory.leases());
    let usage = world.scenario.origin.cores.map(|it| outcome.metrics.traffic.servers.summary(it));
    run.details.insert("servers".into(), usage.unwrap_or("free".into()));
    run.details.insert("threads".into(), settings.threads.into());
    run.details.insert("packets".into(), outcome.packets.into());
    run.details.insert("split_datagrams".into(), outcome.metrics.traffic.split_datagrams.into());
    Ok(outcome)
}

fn useful_threads(world: &World) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    (world.hosts().len() / LEAST_HOSTS_PER_THREAD).clamp(1, cores)
}

#[cfg(test)]
mod tests;
