//! One run on many machines. `docs/contributor/many-machines.md` is the guide, and calls them hosts.
//!
//! Each machine draws the whole world and timeline from the seed, and plays its own hosts. They
//! agree on the time in a `rendezvous`, pass packets through a `tunnel` each, and keep a
//! `record_file`. Unless they `deal` viewers, nothing else joins them, so any can fail.
//! `merge` makes the report afterwards.

mod deal;
mod machine_list;
mod merge;
mod packing;
mod part;
mod record_file;
mod rendezvous;
mod tunnel;

use std::path::PathBuf;

pub use machine_list::MachineList;
pub use merge::{MergeError, merge};
pub(super) use part::{ClusterConfig, Part};
use record_file::RecordFile;
pub(super) use record_file::RecordHeader;
use swarmcast_node::clock;

use super::bundles::LONGEST_LOCAL;
use crate::scenario::{Fault, FaultKind, Pick, Scenario};

/// This machine's part in a run on many.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "share", requires_all = ["hosts", "host", "start", "record"])]
#[group(conflicts_with_all = ["report", "html", "series", "svg", "disk", "keep"])]
#[command(next_help_heading = "On many machines (see docs/contributor/many-machines.md)")]
pub struct Share {
    /// A file with one ADDRESS:PORT for each machine. The first run only servers
    #[arg(long, value_name = "FILE", value_parser = MachineList::read, required = false)]
    pub hosts: MachineList,
    /// This machine's place in that list, from 0
    #[arg(long, value_name = "N", required = false)]
    pub host: u32,
    /// When the run begins, in Unix seconds. After a reboot, give the same time to carry on
    #[arg(long, value_name = "TIME", required = false)]
    pub start: u64,
    /// The folder for this machine's record and its servers' files, which `merge` reads
    #[arg(long, value_name = "DIR", required = false)]
    pub record: PathBuf,
    /// Let packets for the same machine share a datagram of up to this size, within their emulated delay
    #[arg(long, value_name = "BYTES", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = "1472")]
    #[arg(value_parser = clap::value_parser!(u16).range(1_472..=LONGEST_LOCAL as i64))]
    pub bundle: Option<u16>,
    /// Give each newcomer to a machine that has time for it. Only servers' machines may then fail
    #[arg(long, requires = "viewers_per_process")]
    pub deal: bool,
}

impl Share {
    /// Says why this machine could take no such part in `scenario`, if it could not.
    pub fn check(&self, scenario: &Scenario) -> Result<(), String> {
        let aims = |fault: &Fault| matches!(fault.kind, FaultKind::Viewers { victims, .. } if victims.pick != Pick::Random);
        if self.host >= self.hosts.count() {
            Err(format!("--host counts from 0, and --hosts lists only {}", self.hosts.count()))
        } else if self.start as f64 + scenario.duration.as_secs_f64() < clock::wall().as_secs_f64()
        {
            Err("a run that began at --start is already over; give it in Unix seconds".into())
        } else if self.hosts.count() > 1 && scenario.faults.iter().any(aims) {
            Err("on many hosts, every fault's `pick` must be \"random\": no host knows what the \
                 others' viewers carry"
                .into())
        } else {
            Ok(())
        }
    }
}
