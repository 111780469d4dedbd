//! One run of a scenario, and what must hold on every run.

use std::fmt;
use std::num::NonZeroUsize;

use swarmcast_lab::report::Report;
use swarmcast_lab::scenario::Scenario;
use swarmcast_lab::sim;

use super::Figures;

/// All that is random in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Draw {
    /// Chooses among the nodes' own draws.
    pub redraw: u8,
    /// Chooses the audience, the network and the faults.
    pub seed: u64,
}

impl Draw {
    /// For a test of something that no draw changes.
    pub fn first_of(seed: u64) -> Self {
        Self { seed, redraw: 0 }
    }

    pub fn options(self) -> sim::Options {
        let threads = NonZeroUsize::new(1);
        sim::Options { quiet: true, threads, redraw: self.redraw, ..Default::default() }
    }

    /// Simulates the text of a scenario, and panics if the run is not safe.
    pub fn simulate(self, scenario: &str) -> Report {
        self.simulate_with(scenario, &self.options())
    }

    pub fn simulate_with(self, scenario: &str, options: &sim::Options) -> Report {
        let scenario = Scenario { seed: self.seed, ..scenario.parse().unwrap() };
        let report = sim::run(&scenario, options).unwrap();
        assert_safe(&report);
        report
    }

    pub fn figures(self, scenario: &str) -> Figures {
        Figures::from(&self.simulate(scenario))
    }
}

impl fmt::Display for Draw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "--seed {} --redraw {}", self.seed, self.redraw)
    }
}

/// Bytes, order, lateness, the origin's cap, durability and the edge's budget have no allowance.
#[track_caller]
pub fn assert_safe(report: &Report) {
    let Report { violations, edge_peak, run, .. } = report;
    assert_eq!(violations.total(), 0, "seed {}: {violations:?}", run.seed);
    assert!(*edge_peak <= Some(1.0), "seed {}: the edge sent {edge_peak:?} budgets", run.seed);
}
