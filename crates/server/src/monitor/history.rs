//! The readings of the last few hours, so that a page opened at half time shows the kickoff.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_proto::Instant;

use super::{Reading, StreamReading};
use crate::clock;

/// Three hours of them.
const KEPT_FOR_A_PAGE: usize = 3 * 3_600;
/// Half an hour, for each of many streams.
const KEPT_FOR_A_STREAM: usize = 1_800;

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
    /// Those of its streams that are running, by name.
    streams: Mutex<HashMap<String, Arc<Self>>>,
    /// Dates are counted on from these two, so that they rise even if the wall clock is set back.
    started: Instant,
    started_ms: u64,
}

impl History {
    pub fn new(for_a_page: bool) -> Self {
        Self {
            entries: Mutex::default(),
            streams: Mutex::default(),
            limit: if for_a_page { KEPT_FOR_A_PAGE } else { 1 },
            started: clock::now(),
            started_ms: clock::wall().as_millis() as u64,
        }
    }

    pub fn add(&self, reading: Reading) {
        reading.streams.iter().for_each(|streams| self.add_streams(streams));
        let taken = clock::now();
        let time_ms = self.started_ms + (taken - self.started).as_millis() as u64;
        let mut entries = self.entries.lock();
        if let Some(last) = entries.back_mut() {
            let last = &mut Arc::make_mut(last).reading;
            (last.screens, last.streams) = (None, None);
        }
        if entries.len() == self.limit {
            entries.pop_front();
        }
        entries.push_back(Arc::new(Entry { time_ms, taken, reading }));
    }

    fn add_streams(&self, readings: &[StreamReading]) {
        let mut streams = self.streams.lock();
        let mut before = std::mem::take(&mut *streams);
        for (name, reading) in
            readings.iter().filter_map(|it| Some((&it.name, it.reading.clone()?)))
        {
            let new =
                || Self { limit: self.limit.min(KEPT_FOR_A_STREAM), ..Self::new(false) }.into();
            let history = before.remove(name).unwrap_or_else(new);
            history.add(reading);
            streams.insert(name.clone(), history);
        }
    }

    pub fn of_stream(&self, name: &str) -> Option<Arc<Self>> {
        self.streams.lock().get(name).cloned()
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
