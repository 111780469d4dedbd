//! How a run was made.

use serde::Serialize;
use swarmcast_proto::{Instant, Sample, SwarmStats};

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
    /// What a simulated origin's dashboard showed each second. No figure is worked out from it.
    #[serde(skip)]
    pub dashboard: Vec<(Instant, SwarmStats, Sample)>,
    /// Why viewers waited or skipped, if a simulation was asked to say. The terminal shows it.
    #[serde(skip)]
    pub why: Option<String>,
    /// Whatever else the mode has to say about itself.
    #[serde(flatten)]
    pub details: serde_json::Map<String, serde_json::Value>,
}
