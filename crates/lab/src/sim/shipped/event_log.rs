//! What becomes of the core's diagnostics: drops are counted, and some hosts' events are printed.

use std::fmt::Debug;
use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_proto::Instant;
use swarmcast_proto::diagnostics::{Diagnostic, DropCounters};

use super::why::History;

/// One node's log. Its counts join the run's totals when the node ends.
pub struct EventLog {
    /// The host, if its events are printed.
    prints: Option<usize>,
    /// A viewer's events, if the run is to say why it waited.
    pub history: Option<Box<History>>,
    drops: DropCounters,
    totals: Arc<Mutex<DropCounters>>,
}

impl EventLog {
    pub fn new(prints: Option<usize>, totals: Arc<Mutex<DropCounters>>) -> Self {
        Self { prints, history: None, drops: DropCounters::default(), totals }
    }

    pub fn record(&mut self, now: Instant, event: &Diagnostic) {
        self.drops.count(event);
        self.print(now, event);
        if let Some(history) = &mut self.history {
            history.on_diagnostic(now, event);
        }
    }

    pub fn print(&self, now: Instant, event: &impl Debug) {
        if let Some(host) = self.prints {
            println!("{:9.3} {host} {event:?}", (now - Instant::ZERO).as_secs_f64());
        }
    }
}

impl Drop for EventLog {
    fn drop(&mut self) {
        self.totals.lock().merge(&self.drops);
    }
}
