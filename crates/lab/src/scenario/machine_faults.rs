//! Faults that strike a whole machine of a many-machine run, and with it every host that it plays.

use std::ops::Range;
use std::str::FromStr;

use swarmcast_proto::{Instant, TimeDelta};

use super::ScenarioError;
use super::field::{Field, Parsed, Table, document};

const MOST_MACHINES: u64 = 1_000_000;
const LONGEST_RUN_S: f64 = 86_400.0;

/// A file of host faults. `docs/many-machines.md` describes it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct MachineFaults {
    /// How many machines share the run.
    pub machines: u32,
    /// In the file's order.
    pub faults: Vec<MachineFault>,
}

/// One machine's spell of trouble.
#[derive(Clone, Debug, PartialEq)]
pub struct MachineFault {
    /// Its place in the list of hosts.
    pub machine: u32,
    /// What befell it.
    pub mishap: Mishap,
    /// For how long.
    pub during: Range<Instant>,
}

/// What can befall a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    /// It loses power. Its programs start afresh at the end.
    Crash,
    /// It is frozen while its clock runs on.
    Pause,
    /// No packet reaches or leaves it.
    Cut,
}

impl MachineFaults {
    /// Those that strike one machine.
    pub fn of(&self, machine: u32) -> impl Iterator<Item = &MachineFault> {
        self.faults.iter().filter(move |fault| fault.machine == machine)
    }
}

impl FromStr for MachineFaults {
    type Err = ScenarioError;

    fn from_str(text: &str) -> Parsed<Self> {
        let document = document(text)?;
        let root = Table::root(text, &document).only("hosts faults")?;
        let machines = match root.need("hosts")?.whole(MOST_MACHINES)? {
            0 => return root.need("hosts")?.reject("must be at least 1"),
            machines => machines as u32,
        };
        let entries = root.maybe("faults", |all| all.list())?.unwrap_or_default();
        let faults = entries.iter().map(|entry| fault(entry, machines)).collect::<Parsed<_>>()?;
        Ok(Self { machines, faults })
    }
}

fn fault(field: &Field, machines: u32) -> Parsed<MachineFault> {
    const KINDS: &[(&str, Mishap)] =
        &[("crash", Mishap::Crash), ("pause", Mishap::Pause), ("cut", Mishap::Cut)];
    let table = field.table()?.only("host kind start_s end_s")?;
    let moment = |seconds| Instant::ZERO + TimeDelta::from_secs_f64(seconds);
    let start_s = table.need("start_s")?.number(0.0..=LONGEST_RUN_S)?;
    let end_s = table.maybe("end_s", |end| end.number(start_s..=LONGEST_RUN_S))?;
    Ok(MachineFault {
        machine: table.need("host")?.whole(u64::from(machines) - 1)? as u32,
        mishap: table.need("kind")?.choice(KINDS)?,
        during: moment(start_s)..end_s.map_or(Instant::NEVER, moment),
    })
}
