//! A disk's own figures do not show a quota. So once a write has run into one, the disk counts as having no room,
//! until some can be allocated again. See journal 7108.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use rustix::process::{Resource, getrlimit};
use swarmcast_proto::{Instant, TimeDelta};

use crate::clock;

const RETRY_INTERVAL: TimeDelta = TimeDelta::secs(5);

#[derive(Default)]
pub struct Quota {
    /// While it is reached: when that last showed.
    reached: Option<Instant>,
}

impl Quota {
    pub fn note(&mut self, error: &io::Error) {
        if error.kind() == io::ErrorKind::QuotaExceeded {
            self.reached = Some(clock::now());
        }
    }

    pub fn is_reached(&self) -> bool {
        self.reached.is_some()
    }

    /// Now and then, finds out whether `folder` has room for so many `bytes` again. Returns whether it has tried.
    pub fn try_again(&mut self, folder: &Path, bytes: u64) -> bool {
        let is_due = self.reached.is_some_and(|it| clock::now() - it > RETRY_INTERVAL);
        if is_due {
            // To ask for more than `ulimit -f` allows is fatal.
            let bytes = bytes.min(getrlimit(Resource::Fsize).current.unwrap_or(bytes));
            let trial = tempfile::tempfile_in(folder).and_then(|mut it| allocate(&mut it, bytes));
            self.reached = trial.err().map(|_| clock::now());
        }
        is_due
    }
}

/// Has `file` take so many `bytes` of the disk. Some file systems allocate only what is written.
pub fn allocate(file: &mut File, bytes: u64) -> io::Result<()> {
    match rustix::fs::fallocate(&*file, rustix::fs::FallocateFlags::empty(), 0, bytes) {
        Err(rustix::io::Errno::OPNOTSUPP) => {
            io::copy(&mut io::repeat(0xa5).take(bytes), file).map(drop)
        }
        outcome => Ok(outcome?),
    }
}
