//! The figures of one run.

use serde::Serialize;

use crate::scenario::Scenario;
use crate::tally::{Ledger, Tally};

/// The figures of one run.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// How the run was made.
    pub run: Run,
}

impl Report {
    /// Works the figures out, once every life has been closed into `tally`.
    pub fn new(_scenario: &Scenario, _ledger: &Ledger, _tally: &Tally, run: Run) -> Self {
        Self { run }
    }
}

/// How a run was made, and what it cost.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Run {
    /// `"sim"` or `"run"`.
    pub mode: String,
    /// `"full"`, or what stood in for payloads and cryptography.
    pub payloads: String,
    /// The seed that was used.
    pub seed: u64,
    /// Time on the wall.
    pub wall_s: f64,
    /// Processor time, over all threads and processes.
    pub cpu_s: f64,
    /// The most memory in use.
    pub peak_rss_mb: f64,
    /// Reasons to doubt the figures, such as a machine that was too busy. The terminal shows them.
    pub warnings: Vec<String>,
    /// Whatever else the mode has to say about itself.
    #[serde(flatten)]
    pub details: serde_json::Map<String, serde_json::Value>,
}
