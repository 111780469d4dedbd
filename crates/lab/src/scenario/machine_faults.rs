//! Faults of a whole machine of a many-machine run, and so of every host that it emulates.

use std::ops::Range;

use serde::Deserialize;
use swarmcast_proto::Instant;

/// A file of host faults. `docs/contributor/many-machines.md` describes it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct MachineFaults {
    /// How many machines share the run.
    pub machines: u32,
    /// In the file's order.
    pub faults: Vec<MachineFault>,
}

/// One fault of one machine.
#[derive(Clone, Debug, PartialEq)]
pub struct MachineFault {
    /// Its place in the list of hosts.
    pub machine: u32,
    /// What happened to it.
    pub kind: MachineFaultKind,
    /// For how long.
    pub during: Range<Instant>,
}

/// What can happen to a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MachineFaultKind {
    /// It loses power. Its programs start afresh at the end.
    Crash,
    /// It is frozen while its clock runs on.
    Pause,
    /// No packet reaches or leaves it.
    Cut,
}

impl MachineFaults {
    /// Those of one machine.
    pub fn of(&self, machine: u32) -> impl Iterator<Item = &MachineFault> {
        self.faults.iter().filter(move |fault| fault.machine == machine)
    }
}
