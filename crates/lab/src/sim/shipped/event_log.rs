//! What becomes of the core's diagnostics: drops are counted, and one host's events are printed.

use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_proto::Instant;
use swarmcast_proto::diagnostics::{Diagnostic, DropCounters};

/// One node's log. Its counts join the run's totals when the node ends.
pub struct EventLog {
    prints: bool,
    drops: DropCounters,
    totals: Arc<Mutex<DropCounters>>,
}

impl EventLog {
    pub fn new(prints: bool, totals: Arc<Mutex<DropCounters>>) -> Self {
        Self { prints, drops: DropCounters::default(), totals }
    }

    pub fn record(&mut self, now: Instant, event: &Diagnostic) {
        self.drops.count(event);
        if self.prints {
            println!("{:9.3} {event:?}", (now - Instant::ZERO).as_secs_f64());
        }
    }
}

impl Drop for EventLog {
    fn drop(&mut self) {
        self.totals.lock().merge(&self.drops);
    }
}
