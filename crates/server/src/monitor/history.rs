//! The readings of the last few hours, so that a page opened at half time shows the kickoff.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_proto::Instant;

use super::Reading;
use crate::clock;

/// Three hours of them.
const KEPT_FOR_A_PAGE: usize = 3 * 3_600;

#[derive(Clone, serde::Serialize)]
pub(super) struct Entry {
    /// When it was taken, in Unix milliseconds.
    pub time_ms: u64,
    #[serde(skip)]
    pub taken: Instant,
    #[serde(flatten)]
    pub reading: Reading,
}

pub(super) struct History {
    entries: Mutex<VecDeque<Arc<Entry>>>,
    limit: usize,
    /// Dates are counted on from these two, so that they rise even if the wall clock is set back.
    started: Instant,
    started_ms: u64,
}

impl History {
    pub fn new(for_a_page: bool) -> Self {
        Self {
            entries: Mutex::default(),
            limit: if for_a_page { KEPT_FOR_A_PAGE } else { 1 },
            started: clock::now(),
            started_ms: clock::wall().as_millis() as u64,
        }
    }

    pub fn add(&self, reading: Reading) {
        let taken = clock::now();
        let time_ms = self.started_ms + (taken - self.started).as_millis() as u64;
        let mut entries = self.entries.lock();
        if let Some(last) = entries.back_mut().filter(|it| it.reading.screens.is_some()) {
            Arc::make_mut(last).reading.screens = None;
        }
        if entries.len() == self.limit {
            entries.pop_front();
        }
        entries.push_back(Arc::new(Entry { time_ms, taken, reading }));
    }

    pub fn latest(&self) -> Option<Arc<Entry>> {
        self.entries.lock().back().cloned()
    }

    /// Only pointers are copied under the lock, since the server's loop needs it too.
    pub fn after(&self, time_ms: u64) -> Vec<Arc<Entry>> {
        let entries = self.entries.lock();
        let first = entries.partition_point(|entry| entry.time_ms <= time_ms);
        entries.range(first..).cloned().collect()
    }
}
