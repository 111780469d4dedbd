//! Asserts behaviour that varies with the seed as a rate over many seeds.
//!
//! A test that demands success on `k` seeds passes a swarm that fails one run in `3k` seven times in
//! ten, and fails a far better one now and then. A test here runs `12k` seeds and allows two to miss.
//! That is the stricter of the two for any swarm that would fail the first one time in ten
//! (journal 194). A panic or a broken promise is never allowed, on any seed.

use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};

use swarmcast_lab::report::Report;
use swarmcast_lab::scenario::Scenario;
use swarmcast_lab::sim;

const ALLOWED_MISSES: usize = 2;
const THREADS: usize = 4;

/// What one seed fell short of, if anything.
pub type Outcome = Result<(), String>;

/// Tries every seed from 1 to `seeds`, of which at most two may miss. None of the first twelfth may:
/// those are the seeds that each test had before it became a rate.
#[track_caller]
pub fn assert_at_most_two_miss(seeds: u64, try_seed: impl Fn(u64) -> Outcome + Sync) {
    assert!(first_seeds_that_miss(seeds, try_seed).is_empty(), "one of the first seeds missed");
}

/// The same, but returns those of the first twelfth that miss, for a test that marks them as known.
#[track_caller]
pub fn first_seeds_that_miss(seeds: u64, try_seed: impl Fn(u64) -> Outcome + Sync) -> Vec<u64> {
    let misses = seeds_that_miss(seeds, ALLOWED_MISSES, try_seed);
    misses.into_iter().filter(|&seed| seed <= seeds / 12).collect()
}

/// As [`assert_at_most_two_miss`], with the same rate over three times the seeds, which chance moves less.
#[track_caller]
pub fn assert_rate_of_two_in(seeds: u64, try_seed: impl Fn(u64) -> Outcome + Sync) {
    let misses = seeds_that_miss(3 * seeds, 3 * ALLOWED_MISSES, try_seed);
    assert!(misses.iter().all(|&seed| seed > seeds / 12), "one of the first seeds missed");
}

#[track_caller]
fn seeds_that_miss(seeds: u64, most: usize, try_seed: impl Fn(u64) -> Outcome + Sync) -> Vec<u64> {
    let next = AtomicU64::new(1);
    let work = || {
        let untried = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        let untried = untried.take_while(|&seed| seed <= seeds);
        untried.filter_map(|seed| Some((seed, try_seed(seed).err()?))).collect::<Vec<_>>()
    };
    let mut misses: Vec<_> = std::thread::scope(|scope| {
        let threads = [(); THREADS].map(|()| scope.spawn(work));
        threads.into_iter().flat_map(|thread| thread.join().expect("a seed panicked")).collect()
    });
    misses.sort();
    println!("{} of {seeds} seeds missed: {misses:?}", misses.len());
    assert!(misses.len() <= most, "too many seeds missed");
    misses.into_iter().map(|(seed, _)| seed).collect()
}

/// Simulates the text of a scenario with `seed`, and panics if a promise is broken.
pub fn simulate_seed(seed: u64, scenario: &str) -> Report {
    let scenario = Scenario { seed, ..scenario.parse().unwrap() };
    let options = sim::Options { quiet: true, threads: NonZeroUsize::new(1), ..Default::default() };
    let report = sim::run(&scenario, &options).unwrap();
    assert_eq!(report.violations.total(), 0, "seed {seed}: {:?}", report.violations);
    report
}

/// A figure that is infinite, or was not measured, is within no bounds.
pub fn within(report: &Report, key: &str, bounds: RangeInclusive<f64>) -> Outcome {
    match report.figure(key).unwrap_or_else(|| panic!("no such figure: {key}")) {
        Some(figure) if bounds.contains(&figure) => Ok(()),
        figure => Err(format!("{key} is {figure:?}")),
    }
}

pub fn at_least(report: &Report, key: &str, least: f64) -> Outcome {
    within(report, key, least..=f64::INFINITY)
}

#[test]
#[should_panic = "too many seeds missed"]
fn a_third_miss_fails_the_test() {
    assert_at_most_two_miss(12, |seed| if seed > 9 { Err("short".into()) } else { Ok(()) });
}

#[test]
#[should_panic = "a seed panicked"]
fn one_panic_fails_the_test() {
    assert_at_most_two_miss(12, |seed| if seed == 12 { panic!() } else { Ok(()) });
}
