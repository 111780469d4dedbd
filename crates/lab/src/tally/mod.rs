//! Turns observations into sums.
//!
//! A run keeps one [`Ledger`] for the origin, one [`Life`] for each viewer from the moment it asks
//! to watch, and one [`Tally`] for each thread. When every life has been closed, the merged tally
//! and the ledger make a [`Report`](crate::report::Report).

mod traffic;

use swarmcast_proto::Instant;
pub use traffic::Traffic;

use crate::observation::{OriginObservation, ViewerObservation};
use crate::scenario::Scenario;
use crate::source::Source;

/// What the origin issued, and when it was down.
#[derive(Clone, Debug)]
pub struct Ledger(Source);

impl Ledger {
    /// An empty ledger. `block_limit` is that of the run's `Fidelity`.
    pub fn new(scenario: &Scenario, _block_limit: usize) -> Self {
        Self(Source::new(scenario))
    }

    /// What the origin is fed.
    pub fn source(&self) -> &Source {
        &self.0
    }

    /// Observations come in time order, and a generation before any viewer's mention of it.
    /// The ledger may be ahead of the viewers by any amount.
    pub fn observe(&mut self, _at: Instant, _seen: OriginObservation) {}
}

/// One viewer, from asking to watch until it leaves or crashes, or the run ends.
#[derive(Clone, Debug)]
pub struct Life;

impl Life {
    /// A viewer of the scenario's `group` asks to watch. Attackers' lives count for nothing.
    pub fn new(_at: Instant, _group: usize, _ledger: &Ledger) -> Self {
        Self
    }

    /// Observations come in time order. Each may go to a different tally.
    pub fn observe(
        &mut self,
        _at: Instant,
        _seen: ViewerObservation,
        _ledger: &Ledger,
        _tally: &mut Tally,
    ) {
    }

    /// It left or crashed at `at`, or `at` is the end of the run.
    pub fn close(self, _at: Instant, _ledger: &Ledger, _tally: &mut Tally) {}
}

/// Sums over viewers; some hundreds of kilobytes. The order of merging makes no difference.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// What the links carried.
    pub traffic: Traffic,
}

impl Tally {
    /// Adds everything that `other` counted.
    pub fn merge(&mut self, other: &Self) {
        self.traffic.merge(&other.traffic);
    }
}
