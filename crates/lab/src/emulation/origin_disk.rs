//! The origin's real data folder, and what a crash does to it.
//!
//! A killed process leaves its unsynced writes in the kernel, where its successor would find them.
//! The log only grows, so cutting it back to an earlier end undoes them, or makes an old disk.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use swarmcast_proto::{Instant, TimeDelta};

use crate::observation::Stamped;
use crate::scenario::Disk;

const OLD_DISK_AGE: TimeDelta = TimeDelta::secs(30);

/// How far the log reached at some moment. The default is before its start.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogEnd {
    segment: PathBuf,
    len: u64,
}

impl LogEnd {
    /// Where the log in the data folder ends now.
    pub fn of(data: &Path) -> io::Result<Self> {
        let Some(segment) = segments(data)?.into_iter().max() else { return Ok(Self::default()) };
        Ok(Self { len: segment.metadata()?.len(), segment })
    }

    fn cut_back(&self, data: &Path) -> io::Result<()> {
        for segment in segments(data)? {
            if segment > self.segment {
                fs::remove_file(segment)?;
            } else if segment == self.segment {
                File::options().write(true).open(segment)?.set_len(self.len)?;
            }
        }
        Ok(())
    }
}

/// Their names sort in the order in which they were written.
fn segments(data: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read_dir(data.join("log")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.path())).collect(),
    }
}

/// A folder that is deleted when this is dropped.
pub struct OriginDisk {
    folder: PathBuf,
    synced: Vec<Stamped<LogEnd>>,
}

impl OriginDisk {
    pub fn within(parent: &Path) -> io::Result<Self> {
        Self::at(tempfile::TempDir::with_prefix_in("swarmcast-lab-", parent)?.keep())
    }

    /// Keeps what is there, as a machine that lost power must.
    pub fn at(folder: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&folder)?;
        Ok(Self { folder, synced: Vec::new() })
    }

    pub fn path(&self) -> &Path {
        &self.folder
    }

    pub fn synced(&mut self, end: Stamped<LogEnd>) {
        self.synced.push(end);
    }

    /// Leaves the folder as an origin that died at `at` is to find it.
    pub fn crash(&mut self, at: Instant, disk: Disk) -> io::Result<()> {
        let survives_until = match disk {
            Disk::Kept => Instant::NEVER,
            Disk::Old => at - OLD_DISK_AGE,
            Disk::Empty => Instant::LONG_AGO,
        };
        self.synced.retain(|end| end.at() <= survives_until);
        let end = self.synced.last().map(|end| end.seen.clone());
        end.unwrap_or_default().cut_back(self.path())
    }
}

impl Drop for OriginDisk {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.folder);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is left of a log that was synced at 10 s and 50 s, and written again before 60 s.
    fn after_a_crash(kind: Disk) -> Vec<String> {
        let mut disk = OriginDisk::within(&std::env::temp_dir()).unwrap();
        let log = disk.path().join("log");
        fs::create_dir(&log).unwrap();
        let at = |secs| Instant::ZERO + TimeDelta::secs(secs);
        fs::write(log.join("0.seg"), "old").unwrap();
        disk.synced(Stamped::new(at(10), LogEnd::of(disk.path()).unwrap()));
        fs::write(log.join("0.seg"), "old, newer").unwrap();
        fs::write(log.join("1.seg"), "newest").unwrap();
        disk.synced(Stamped::new(at(50), LogEnd::of(disk.path()).unwrap()));
        fs::write(log.join("1.seg"), "newest, unsynced").unwrap();
        fs::write(log.join("2.seg"), "unsynced").unwrap();
        disk.crash(at(60), kind).unwrap();
        (0..3).filter_map(|n| fs::read_to_string(log.join(format!("{n}.seg"))).ok()).collect()
    }

    #[test]
    fn a_crash_loses_unsynced_writes_or_thirty_seconds_or_everything() {
        assert_eq!(after_a_crash(Disk::Kept), ["old, newer", "newest"]);
        assert_eq!(after_a_crash(Disk::Old), ["old"]);
        assert_eq!(after_a_crash(Disk::Empty), [""; 0]);
    }
}
