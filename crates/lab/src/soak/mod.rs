//! Simulates many small swarms under faults drawn at random, and holds each to the promises.

mod crowd;
mod mix;

use std::num::NonZeroUsize;
use std::panic;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fmt, thread};

use crate::report::Report;
use crate::scenario::{Expectation, Scenario};
use crate::sim;

/// The share of frames that must be watchable again once the faults are over.
const RECOVERED_SERVED: f64 = 0.9;
/// Seeds from this one on draw a crowd that comes later, and judge promise 4.
const FIRST_CROWD_SEED: u64 = 10_000_000;

/// The scenario of `seed`, as the text of a file.
pub fn scenario(seed: u64) -> String {
    if seed >= FIRST_CROWD_SEED { crowd::scenario(seed) } else { mix::scenario(seed) }
}

/// Which seeds to try.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The first seed. Those from 1000000 on add bursty streams, competing TCP, hiccups and origin
    /// pauses, and those from 2000000 on renditions, an edge, a standby, browsers, more NATs and liars.
    /// Those from 10000000 on are run with and without a crowd, which must not harm earlier viewers
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub first: u64,
    /// How many seeds
    #[arg(long, value_name = "N", default_value_t = 200)]
    pub count: u64,
    /// Swarms to simulate at once [default: one for each core]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
}

/// A seed whose swarm let its viewers down.
#[derive(Clone, Debug)]
pub struct Failure {
    seed: u64,
    complaints: Vec<String>,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, complaints } = self;
        writeln!(f, "seed {seed}: {}", complaints.join("; "))?;
        let (lab, file) =
            ("cargo run --release --bin swarmcast-lab --", format!("mix-{seed}.toml"));
        write!(f, "  replay: {lab} mix {seed} > {file} && {lab} sim {file}")
    }
}

/// Tries every seed, telling `report` of each failure as it is found. Returns how many failed.
pub fn run(options: &Options, report: impl Fn(&Failure) + Sync) -> u64 {
    let threads = options.threads.or_else(|| thread::available_parallelism().ok());
    let (tried, failed) = (AtomicU64::new(0), AtomicU64::new(0));
    let next_seed = || {
        let nth = tried.fetch_add(1, Ordering::Relaxed);
        (nth < options.count).then(|| options.first.wrapping_add(nth))
    };
    thread::scope(|scope| {
        for _ in 0..threads.map_or(1, usize::from) {
            scope.spawn(|| {
                for failure in std::iter::from_fn(next_seed).filter_map(|seed| try_seed(seed).err())
                {
                    failed.fetch_add(1, Ordering::Relaxed);
                    report(&failure);
                }
            });
        }
    });
    failed.into_inner()
}

fn try_seed(seed: u64) -> Result<(), Failure> {
    let text = scenario(seed);
    let complaints = panic::catch_unwind(|| complaints(&text, &simulate(&text)));
    let complaints = complaints.unwrap_or_else(|_| vec!["a node panicked".into()]);
    if complaints.is_empty() { Ok(()) } else { Err(Failure { seed, complaints }) }
}

/// How the run in `report` let its viewers down. `text` is its [`scenario`].
pub fn complaints(text: &str, report: &Report) -> Vec<String> {
    let expectations = Expectation::all_in(text).expect("a mix has valid expectations");
    let mut complaints = judge(report, &expectations);
    complaints.extend(match crowd::control(text) {
        Some(control) => crowd::harms(report, &simulate(&control)),
        None => Vec::from_iter(judge_recovery(report)),
    });
    complaints
}

fn simulate(text: &str) -> Report {
    let scenario: Scenario = text.parse().expect("a mix is a valid scenario");
    let options = sim::Options { threads: NonZeroUsize::new(1), quiet: true, ..Default::default() };
    sim::run(&scenario, &options).expect("there is no trace to fail")
}

fn judge(report: &Report, expectations: &[Expectation]) -> Vec<String> {
    let mut complaints = Vec::new();
    if report.violations.total() > 0 {
        complaints.push(format!("{:?}", report.violations));
    }
    for Expectation { key, bound, .. } in expectations {
        let figure = report.figure(key).flatten();
        if !bound.admits(figure) {
            complaints.push(format!("{key} is {:.4}, not {bound}", figure.unwrap_or(f64::NAN)));
        }
    }
    complaints
}

fn judge_recovery(report: &Report) -> Option<String> {
    let seconds = &report.series.0[mix::RECOVERED_S];
    let served =
        seconds.iter().filter_map(|second| second.served).sum::<f64>() / seconds.len() as f64;
    (served < RECOVERED_SERVED)
        .then(|| format!("served only {served:.4} in seconds {:?}", mix::RECOVERED_S))
}
