//! Where a run's time went: a row for each viewer, and one for each second of each machine.

use std::io;
use std::path::Path;

use serde::Serialize;
use swarmcast_proto::Instant;

use super::load::Load;
use super::record::{Record, SessionRecord};
use crate::metrics::SessionOutcome;
use crate::network::{HostId, World};
use crate::observation::{Contact, ViewerObservation};

/// One viewer. Times are seconds into the run, and are missing if the thing never happened.
#[derive(Debug, Serialize)]
pub struct ViewerRow {
    host: u32,
    machine: u32,
    region: usize,
    upload_kbps: u64,
    asked: f64,
    heard_server: Option<f64>,
    heard_viewer: Option<f64>,
    first_video: Option<f64>,
    first_verified: Option<f64>,
    first_played: Option<f64>,
    /// When two unbroken seconds of picture began.
    steady: Option<f64>,
    first_fault: Option<f64>,
    ended: f64,
    frames_missed_later: u64,
}

fn seconds(at: Instant) -> f64 {
    (at - Instant::ZERO).as_millis() as f64 / 1e3
}

impl ViewerRow {
    pub fn new(
        world: &World,
        machine: u32,
        host: HostId,
        session: &SessionRecord,
        outcome: SessionOutcome,
    ) -> Self {
        use ViewerObservation::{Cut, Heard, Paused, Played, Verified};
        let first = |is_it: fn(&ViewerObservation) -> bool| {
            session.seen.iter().find(|it| is_it(&it.seen)).map(|it| seconds(it.at()))
        };
        Self {
            host: host.0,
            machine,
            region: world.host(host).region,
            upload_kbps: world.host(host).upload.as_bytes_per_sec() / 125,
            asked: seconds(outcome.asked),
            heard_server: first(|seen| *seen == Heard(Contact::Server)),
            heard_viewer: first(|seen| *seen == Heard(Contact::Viewer)),
            first_video: first(|seen| *seen == Heard(Contact::Video)),
            first_verified: first(|seen| matches!(seen, Verified { .. })),
            first_played: first(|seen| matches!(seen, Played { .. })),
            steady: outcome.join.map(|join| seconds(outcome.asked + join)),
            first_fault: first(|seen| matches!(seen, Paused | Cut)),
            ended: seconds(outcome.ended),
            frames_missed_later: outcome.frames_missed_later,
        }
    }
}

/// One machine, at one moment. The counters are [totals](super::machine_use::MachineUse).
#[derive(Debug, Serialize)]
pub struct MachineRow {
    machine: u32,
    at: f64,
    computing_s: f64,
    kernel_s: f64,
    disk_s: f64,
    idle_s: f64,
    stolen_s: f64,
    overflowed: u64,
    /// In that second.
    late_packet_share: f64,
}

impl MachineRow {
    /// For the `record` of one `machine`.
    pub fn all_of(machine: u32, record: &Record) -> impl Iterator<Item = Self> {
        record.machine_use.iter().map(move |sample| {
            let lags = record.lags.get(&sample.at_us.div_euclid(1_000_000)).copied();
            Self {
                machine,
                at: seconds(sample.at()),
                computing_s: sample.seen.computing_s,
                kernel_s: sample.seen.kernel_s,
                disk_s: sample.seen.disk_s,
                idle_s: sample.seen.idle_s,
                stolen_s: sample.seen.stolen_s,
                overflowed: sample.seen.overflowed,
                late_packet_share: Load::judge(lags.unwrap_or_default()).late_packet_share,
            }
        })
    }
}

#[derive(Debug, Default)]
pub struct Trace {
    pub viewers: Vec<ViewerRow>,
    pub machines: Vec<MachineRow>,
}

impl Trace {
    pub fn append(&mut self, mut other: Self) {
        self.viewers.append(&mut other.viewers);
        self.machines.append(&mut other.machines);
    }

    /// Makes `viewers.csv` and `machines.csv` in `folder`.
    pub fn write(&self, folder: &Path) -> io::Result<()> {
        write_rows(&folder.join("viewers.csv"), &self.viewers)?;
        write_rows(&folder.join("machines.csv"), &self.machines)
    }
}

fn write_rows(path: &Path, rows: &[impl Serialize]) -> io::Result<()> {
    let mut file = csv::Writer::from_path(path)?;
    rows.iter().try_for_each(|row| file.serialize(row))?;
    file.flush()
}
