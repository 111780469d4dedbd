//! A thread that runs only while somebody has a use for it. A server may hold hundreds of old matches.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};
use std::thread;

use swarmcast_proto::{Instant, TimeDelta};

use crate::{clock, vital};

/// The thread goes on for this long after it was last wanted.
const LINGER: TimeDelta = TimeDelta::secs(1_800);

#[derive(Default)]
pub struct OnDemand {
    wanted_us: AtomicI64,
    is_running: AtomicBool,
}

impl OnDemand {
    /// Runs `work` unless it is running. It never waits for a lock.
    pub fn want(&self, name: &str, work: impl FnOnce() + Send + 'static) {
        self.wanted_us.store(clock::now().as_micros(), SeqCst);
        if !self.is_running.swap(true, SeqCst)
            && thread::Builder::new().name(name.into()).spawn(|| vital::run(work)).is_err()
        {
            self.note_end();
        }
    }

    pub fn is_wanted(&self) -> bool {
        clock::now() < Instant::from_micros(self.wanted_us.load(SeqCst)) + LINGER
    }

    /// The work calls this as it ends.
    pub fn note_end(&self) {
        self.is_running.store(false, SeqCst);
    }
}
