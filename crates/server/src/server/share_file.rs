//! The share of the edge's budget that is certainly this origin's, should it start and not hear its partner.
//! See journal 4800.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io, thread};

use serde::{Deserialize, Serialize};
use swarmcast_proto::Origin;

use crate::durable::{self, Readers};

const FILE: &str = "edge-share";
/// Before any origin has broadcast a stream, nobody holds a place on it.
const FIRST_SHARE: f64 = 0.5;
/// A file that was born later than this after the date in it is a copy, and may be out of date.
const WRITING_TIME: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct Saved {
    share: f64,
    written: SystemTime,
}

/// It is synced, since it must outlast a reboot.
pub struct ShareFile {
    path: PathBuf,
    saved: f64,
    writer: Option<thread::JoinHandle<()>>,
}

impl ShareFile {
    /// Notes in its data `folder` that a stream is new, unless that says otherwise already.
    pub fn begin(folder: &Path) -> io::Result<()> {
        let path = folder.join(FILE);
        if path.exists() { Ok(()) } else { write(&path, FIRST_SHARE) }
    }

    /// Gives a new `origin` what its data `folder` has.
    pub fn open(folder: &Path, origin: &mut Origin) -> Self {
        let path = folder.join(FILE);
        let saved = read(&path).unwrap_or(0.0);
        origin.set_saved_edge_share(saved);
        Self { path, saved, writer: None }
    }

    /// Saves any change, on a thread, since a disk can stall.
    pub(super) fn update(&mut self, origin: &Origin) {
        let share = origin.certain_edge_share();
        if share != self.saved && self.writer.as_ref().is_none_or(thread::JoinHandle::is_finished) {
            let path = self.path.clone();
            self.saved = share;
            self.writer = Some(thread::spawn(move || {
                // The old share may be too large by now, and with none the next run takes nothing.
                if write(&path, share).is_err() {
                    _ = fs::remove_file(path);
                }
            }));
        }
    }
}

fn write(path: &Path, share: f64) -> io::Result<()> {
    let json = serde_json::to_vec(&Saved { share, written: SystemTime::now() })?;
    durable::replace(path, &json, Readers::Anyone)
}

fn read(path: &Path) -> Option<f64> {
    let Saved { share, written } = serde_json::from_slice(&fs::read(path).ok()?).ok()?;
    let metadata = fs::metadata(path).ok()?;
    let born = metadata.created().or_else(|_| metadata.modified()).ok()?;
    let is_copy = born.duration_since(written).is_ok_and(|it| it > WRITING_TIME);
    (!is_copy && (0.0..=FIRST_SHARE).contains(&share)).then_some(share)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_stream_has_half_and_a_restored_or_damaged_file_gives_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(FILE);
        assert_eq!(read(&path), None);
        ShareFile::begin(folder.path()).unwrap();
        assert_eq!(read(&path), Some(0.5));
        write(&path, 0.125).unwrap();
        ShareFile::begin(folder.path()).unwrap();
        assert_eq!(read(&path), Some(0.125));

        let now = SystemTime::now();
        for (share, written) in [(0.5, now - WRITING_TIME * 2), (0.9, now)] {
            fs::write(&path, serde_json::to_vec(&Saved { share, written }).unwrap()).unwrap();
            assert_eq!(read(&path), None);
        }
    }
}
