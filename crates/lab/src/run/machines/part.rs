//! What a conductor needs beside its own processes when it is one of many.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use swarmcast_node::Udp;
use swarmcast_proto::{Instant, TimeDelta};

use super::rendezvous::meet;
use super::trunk::Trunk;
use super::{Heading, RecordFile, Share};
use crate::run::RunError;
use crate::run::lab_clock::LabClock;
use crate::run::record::{Record, Sitting};

/// A loss of power takes no more of the record than this.
const SYNC_EVERY: TimeDelta = TimeDelta::secs(1);

/// What a machine's processes are told about the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Neighbourhood {
    pub heading: Heading,
    /// Where to send parcels for other machines.
    pub inlet: std::net::SocketAddr,
    /// The folder for records.
    pub record: PathBuf,
}

/// One machine's part in a run: its trunk and its record.
pub struct Part {
    /// What this machine's clock reads as the run begins.
    pub zero: Instant,
    pub neighbourhood: Neighbourhood,
    clock_error: Option<TimeDelta>,
    trunk: Trunk,
    file: RecordFile,
    next_sync: Instant,
}

impl Part {
    /// Returns shortly before the run begins. This machine's hosts will listen on `port`.
    pub fn join(
        share: &Share,
        scenario: u64,
        port: u16,
        is_interrupted: impl Fn() -> bool,
    ) -> Result<Self, RunError> {
        let (machine, machines) = (share.host, share.hosts.count());
        let heading = Heading { scenario, start: share.start, machines, machine };
        let address = share.hosts.local_address(machine).expect("the share was checked");
        let mut outer = Udp::bind(address).map_err(|error| RunError::Listen(address, error))?;
        let name = format!("host-{machine}");
        let file = RecordFile::open(&share.record, &name, heading).map_err(RunError::Record)?;
        let meeting = meet(&mut outer, share, &heading, is_interrupted).map_err(RunError::Setup)?;
        let clock = LabClock::starting_at(meeting.zero);
        let trunk = Trunk::open(outer, share, &heading, clock, port).map_err(RunError::Setup)?;
        Ok(Self {
            zero: meeting.zero,
            neighbourhood: Neighbourhood {
                heading,
                inlet: trunk.inlet,
                record: share.record.clone(),
            },
            clock_error: meeting.error,
            trunk,
            file,
            next_sync: Instant::LONG_AGO,
        })
    }

    /// What earlier conductors of this run left on this machine, and what this one has synced.
    pub fn recorded(&self) -> &Record {
        self.file.whole()
    }

    pub fn is_sync_due(&self, now: Instant) -> bool {
        self.next_sync <= now
    }

    /// Adds what has been seen since the last time, and how the conductor's `sitting` stands.
    pub fn sync(
        &mut self,
        now: Instant,
        mut part: Record,
        sitting: Sitting,
    ) -> Result<(), RunError> {
        self.trunk.check().map_err(RunError::Trunk)?;
        self.next_sync = now + SYNC_EVERY;
        let (parcels_sent, parcels_received) = self.trunk.counts();
        let clock_error_us = self.clock_error.map(TimeDelta::as_micros);
        part.sittings.insert(
            (self.neighbourhood.heading.machine, sitting.began_us),
            Sitting { clock_error_us, parcels_sent, parcels_received, ..sitting },
        );
        self.file.append(part).map_err(RunError::Record)
    }

    pub fn finish(self) -> Result<(), RunError> {
        self.file.close().map_err(RunError::Record)
    }
}
