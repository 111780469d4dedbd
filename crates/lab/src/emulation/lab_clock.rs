//! The run's own time, which every process reads off the machine's monotonic clock.

use std::time::Duration;

use swarmcast_node::clock;
use swarmcast_proto::{Instant, TimeDelta};

/// Reads [`Instant::ZERO`] as the run begins. Nodes never see it: they have the machine's clock.
#[derive(Clone, Copy, Debug)]
pub struct LabClock {
    machine_lead: TimeDelta,
}

impl LabClock {
    /// The run begins when the machine's clock reads `zero`.
    pub fn starting_at(zero: Instant) -> Self {
        Self { machine_lead: zero - Instant::ZERO }
    }

    pub fn now(self) -> Instant {
        self.translate(clock::now())
    }

    /// The run's time when the machine's clock reads `machine_time`.
    pub fn translate(self, machine_time: Instant) -> Instant {
        machine_time - self.machine_lead
    }

    /// What the machine's clock reads at the run's `moment`.
    pub fn on_machine(self, moment: Instant) -> Instant {
        moment + self.machine_lead
    }

    pub fn until(self, moment: Instant) -> Duration {
        clock::until(self.on_machine(moment))
    }
}
