//! The readings of the last few hours, so that a page opened at half time shows the kickoff.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_proto::{Instant, TimeDelta};

use super::{Reading, StreamReading};
use crate::clock;

/// Three hours of them.
const KEPT_FOR_A_PAGE: usize = 3 * 3_600;
/// Half an hour, for each of many streams.
const KEPT_FOR_A_STREAM: usize = 1_800;
/// A stream's are kept for this long after it last ran.
const KEPT_WHEN_IDLE: TimeDelta = TimeDelta::secs(3 * 3_600);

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
    /// Those of its streams that are running or have lately run, by name.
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
        for StreamReading { name, reading, .. } in readings {
            let Some(reading) = reading.clone() else {
                let is_recent = |it: &Arc<Self>| {
                    it.latest().is_some_and(|it| clock::now() - it.taken < KEPT_WHEN_IDLE)
                };
                streams.extend(before.remove_entry(name).filter(|(_, it)| is_recent(it)));
                continue;
            };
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_matchs_readings_outlast_its_end_and_go_when_it_is_removed() {
        let history = History::new(true);
        let kept = |listed: Option<Option<Reading>>| {
            let row = listed.map(|reading| StreamReading {
                name: "cup".into(),
                title: String::new(),
                state: "",
                summary: Default::default(),
                viewers: 0.0,
                egress_bytes_per_second: 0.0,
                reading,
            });
            history.add(Reading { streams: Some(Vec::from_iter(row)), ..Reading::default() });
            history.of_stream("cup").map_or(0, |it| it.after(0).len())
        };
        assert_eq!([Some(Some(Reading::default())), Some(None), None].map(kept), [1, 1, 0]);
    }
}
