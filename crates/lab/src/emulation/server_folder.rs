//! The folder in which a run's servers keep their files, and what a crash does to an origin's.
//!
//! A killed process leaves its unsynced writes in the kernel, where its successor would find them.
//! The log only grows, so cutting it back to where it was last synced undoes them. A folder that is
//! replaced by an old or empty one is set aside, since viewers' plays are checked against it.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::process::Command;

use swarmcast_proto::{Instant, TimeDelta};

use crate::scenario::{Disk, FaultKind, Scenario};

const OLD_DISK_AGE: TimeDelta = TimeDelta::secs(30);
/// The name of the origin's data folder.
const ORIGIN: &str = "origin";
/// Each record of `log.ends` is this long. `docs/spec/data-folder.md` has the format.
const SLOT_BYTES: usize = 36;

pub struct ServerFolder {
    path: PathBuf,
    is_kept: bool,
    /// When to copy the origin's folder for each crash that brings an old disk, latest first.
    copies_due: Vec<Instant>,
    /// Those that have been made, oldest first.
    copies: Vec<PathBuf>,
    /// How many folders have been named.
    serial: u32,
}

impl ServerFolder {
    /// A new folder in `parent`, which is deleted when this is dropped.
    pub fn temporary(parent: &Path, scenario: &Scenario) -> io::Result<Self> {
        let path = tempfile::TempDir::with_prefix_in("swarmcast-lab-", parent)?.keep();
        let mut folder = Self::kept(&path, scenario)?;
        folder.is_kept = false;
        Ok(folder)
    }

    /// Carries on with what is at `path`, as a machine that lost power must.
    pub fn kept(path: &Path, scenario: &Scenario) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        let brings_old = FaultKind::OriginCrash { disk: Disk::Old };
        let crashes = scenario.faults.iter().filter(|fault| fault.kind == brings_old);
        let mut copies_due: Vec<_> = crashes.map(|fault| fault.during.low - OLD_DISK_AGE).collect();
        copies_due.sort_unstable_by(|one, other| other.cmp(one));
        let serial = fs::read_dir(path)?.count() as u32;
        Ok(Self { path: path.canonicalize()?, is_kept: true, copies_due, copies: vec![], serial })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Makes the copies that are due.
    pub fn poll(&mut self, now: Instant) -> io::Result<()> {
        while let Some(due) = self.copies_due.pop_if(|due| *due <= now) {
            let (data, copy) = (self.path.join(ORIGIN), self.fresh_name("copy"));
            if due > Instant::ZERO && data.exists() {
                // It complains of files that go while it reads, as any backup of a live folder may.
                Command::new("cp").arg("-a").args([&data, &copy]).output()?;
            }
            self.copies.push(copy);
        }
        Ok(())
    }

    /// Leaves the folder of an origin that has died as its successor is to find it.
    pub fn crash(&mut self, disk: Disk) -> io::Result<()> {
        let data = self.path.join(ORIGIN);
        if !data.exists() {
            return Ok(());
        }
        lose_unsynced_writes(&data)?;
        if disk != Disk::Kept {
            fs::rename(&data, self.fresh_name(ORIGIN))?;
        }
        if disk == Disk::Old && !self.copies.is_empty() {
            let copy = self.copies.remove(0);
            copy.exists().then(|| fs::rename(copy, data)).transpose()?;
        }
        Ok(())
    }

    fn fresh_name(&mut self, stem: &str) -> PathBuf {
        self.serial += 1;
        self.path.join(format!("{stem}.{}", self.serial))
    }
}

impl Drop for ServerFolder {
    fn drop(&mut self) {
        if !self.is_kept {
            let _ = fs::remove_dir_all(&self.path);
        }
    }
}

/// Cuts the log in `data` back to the length that the origin noted after its last sync.
fn lose_unsynced_writes(data: &Path) -> io::Result<()> {
    let slots = match fs::read(data.join("log.ends")) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        slots => slots?,
    };
    let end_in = |slot: &[u8]| {
        let number = |bytes: &[u8]| bytes.try_into().ok().map(u64::from_le_bytes);
        (slot[4..8] == 16u32.to_le_bytes())
            .then(|| number(&slot[20..28]).zip(number(&slot[28..])))?
    };
    let end = slots.chunks_exact(SLOT_BYTES).filter_map(end_in).max();
    for file in fs::read_dir(data.join("log"))? {
        let path = file?.path();
        let name = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".seg"));
        let Some(segment) = name.and_then(|number| number.parse::<u64>().ok()) else { continue };
        match end {
            Some((last, _)) if segment < last => {}
            Some((last, len)) if segment == last => {
                File::options().write(true).open(path)?.set_len(len)?;
            }
            _ => fs::remove_file(path)?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn note_sync(data: &Path, segment: u64, len: u64) {
        let header = [*b"SWL1", 16u32.to_le_bytes(), [0; 4], [0; 4], [0; 4]].concat();
        let slot = [&header[..], &segment.to_le_bytes(), &len.to_le_bytes()].concat();
        fs::write(data.join("log.ends"), slot).unwrap();
    }

    fn segments(data: &Path) -> Vec<String> {
        (0..3).filter_map(|n| fs::read_to_string(data.join(format!("log/{n}.seg"))).ok()).collect()
    }

    /// What is left of a log that was synced at 10 s and 50 s, and written again before 60 s, and
    /// what was set aside.
    fn after_a_crash(kind: Disk) -> (Vec<String>, Vec<String>) {
        let scenario = r#"
            duration_s = 90
            stream.bitrate_kbps = 100
            origin = { cap_kbps = 1000, region = "here" }
            network = { loss = 0, regions = ["here"], rtt_ms = [[100]] }
            viewers = [{ name = "one", count = 1, join_s = [0, 0], upload_kbps = [800, 800] }]
            faults = [{ kind = "origin_crash", during_s = [60, 60], disk = "old" }]
        "#;
        let mut folder =
            ServerFolder::temporary(&std::env::temp_dir(), &scenario.parse().unwrap()).unwrap();
        let data = folder.path().join(ORIGIN);
        let log = data.join("log");
        fs::create_dir_all(&log).unwrap();
        let at = |secs| Instant::ZERO + TimeDelta::secs(secs);
        folder.poll(at(5)).unwrap();
        fs::write(log.join("0.seg"), "old").unwrap();
        note_sync(&data, 0, 3);
        folder.poll(at(30)).unwrap();
        fs::write(log.join("0.seg"), "old, newer").unwrap();
        fs::write(log.join("1.seg"), "newest").unwrap();
        note_sync(&data, 1, 6);
        folder.poll(at(50)).unwrap();
        fs::write(log.join("1.seg"), "newest, unsynced").unwrap();
        fs::write(log.join("2.seg"), "unsynced").unwrap();
        folder.crash(kind).unwrap();
        (segments(&data), segments(&folder.path().join("origin.2")))
    }

    #[test]
    fn a_crash_loses_unsynced_writes_or_thirty_seconds_or_everything() {
        let synced = ["old, newer", "newest"].map(String::from).to_vec();
        assert_eq!(after_a_crash(Disk::Kept), (synced.clone(), vec![]));
        assert_eq!(after_a_crash(Disk::Old), (vec!["old".into()], synced.clone()));
        assert_eq!(after_a_crash(Disk::Empty), (vec![], synced));
    }
}
