//! Whether the disk would take a recording. An origin that stands by writes nothing to its log, and
//! must not learn at its takeover that the disk is full, read-only or hung.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use swarmcast_proto::{Instant, TimeDelta};

use super::disk::{Disk, Folder};
use super::segments_in;
use super::space::Capacity;
use crate::clock;

const INTERVAL: Duration = Duration::from_secs(2);
/// A trial that has taken this long finds the disk hung.
const PATIENCE: TimeDelta = TimeDelta::secs(6);
/// Four minutes at 2 Mbit/s.
const LEAST_ROOM_BYTES: u64 = 64_000_000;

/// Tries a data folder's disk on a thread of its own, for as long as this exists.
pub struct DiskWatch(Arc<Shared>);

struct Shared {
    is_idle: AtomicBool,
    /// When the last trial ended, and what it found wrong.
    last: Mutex<(Instant, Option<String>)>,
}

impl DiskWatch {
    /// For the log in the folder `data`, which may grow to `retention_bytes`.
    pub fn start(data: PathBuf, retention_bytes: u64) -> Self {
        let last = Mutex::new((clock::now(), None));
        let shared = Arc::new(Shared { is_idle: AtomicBool::new(false), last });
        let watch = Arc::downgrade(&shared);
        thread::spawn(move || {
            while let Some(shared) = watch.upgrade() {
                let is_idle = shared.is_idle.load(Ordering::Relaxed);
                let fault = check_room(&data, retention_bytes)
                    .and_then(|()| if is_idle { try_writing(&data) } else { Ok(()) });
                *shared.last.lock() = (clock::now(), fault.err().map(|it| it.to_string()));
                thread::sleep(INTERVAL);
            }
        });
        Self(shared)
    }

    /// While the log is being written, that is trial enough, and only the room is watched.
    pub fn set_idle(&self, is_idle: bool) {
        self.0.is_idle.store(is_idle, Ordering::Relaxed);
    }

    /// Why a recording would soon fail, if it would.
    pub fn fault(&self) -> Option<String> {
        let (at, fault) = self.0.last.lock().clone();
        fault.or_else(|| (clock::now() - at > PATIENCE).then(|| "it does not answer".into()))
    }
}

/// A log that has reached its retention makes its own room.
fn check_room(data: &Path, retention_bytes: u64) -> io::Result<()> {
    let Some(capacity @ Capacity { free, .. }) = Capacity::of(data)? else { return Ok(()) };
    if free >= LEAST_ROOM_BYTES.min(capacity.floor() / 2) {
        return Ok(());
    }
    let held: u64 = Folder::new(&segments_in(data)).list()?.iter().map(|&(_, len)| len).sum();
    match held.saturating_add(free) >= retention_bytes {
        true => Ok(()),
        false => {
            Err(io::Error::other(format!("it has only {} MB of free space", free / 1_000_000)))
        }
    }
}

fn try_writing(data: &Path) -> io::Result<()> {
    let mut file = tempfile::tempfile_in(segments_in(data))?;
    file.write_all(&[1; 4_096])?;
    file.sync_data()
}
