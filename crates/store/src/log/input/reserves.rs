//! The thread that writes what encoders send while they are not on air. See journal 4051.
//!
//! It has a queue and a folder of its own, so that they never hold up the one on air or take its room.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::ops::Range;
use std::sync::Arc;
use std::{io, iter, mem, thread};

use parking_lot::Mutex;
use swarmcast_proto::{Instant, TimeDelta};

use super::queue::{Shared, WRITE_INTERVAL};
use super::record::{Content, Record};
use super::{open_segments, reserves_of, spare_mark};
use crate::clock;
use crate::log::disk::Folder;
use crate::log::forecast::Forecaster;
use crate::log::segments::Segments;
use crate::log::space::Space;

/// A power cut loses no more.
const SYNC_INTERVAL: TimeDelta = TimeDelta::millis(500);

pub(super) struct ReserveWriter {
    space: Arc<Mutex<Space>>,
    shared: Arc<Shared>,
    /// `None` while nothing can be saved.
    segments: Option<Segments<Folder>>,
    /// How far each open session has been saved.
    offsets: BTreeMap<u64, u64>,
    /// The segments that may yet turn out to be spare, each with the time in which its bytes came.
    unjudged: VecDeque<(u64, Range<Instant>)>,
    unsynced_bytes: u64,
    synced: Instant,
}

impl ReserveWriter {
    pub fn new(space: Arc<Mutex<Space>>, shared: Arc<Shared>) -> Self {
        let (segments, offsets, unjudged, unsynced_bytes) = Default::default();
        let synced = Instant::LONG_AGO;
        Self { space, shared, segments, offsets, unjudged, unsynced_bytes, synced }
    }

    pub fn run(mut self) {
        let (mut taken, mut has_failed) = (Instant::LONG_AGO, false);
        loop {
            let mut queue = self.shared.reserves.lock();
            let (records, is_closed) = (mem::take(&mut queue.records), queue.is_closed);
            let has_overflowed = mem::take(&mut queue.has_overflowed);
            let came = mem::replace(&mut taken, clock::now())..taken;
            drop(queue);
            let bytes: usize = records.iter().map(|it| it.bytes().len()).sum();
            let is_due = is_closed || taken - self.synced >= SYNC_INTERVAL;
            let outcome = self.save(records, came, is_due).inspect_err(|_| self.segments = None);
            self.shared.reserves.lock().bytes -= bytes;
            let fault = outcome.err().map(|error| format!("cannot be written ({error})"));
            if let Some(fault) = fault.or(has_overflowed.then(|| "cannot keep up".into()))
                && !mem::replace(&mut has_failed, true)
            {
                let notice =
                    format!("Some of an encoder in reserve is not saved: the disk {fault}.");
                self.shared.news.lock().notices.push(notice);
            }
            if is_closed {
                return;
            }
            thread::sleep(WRITE_INTERVAL);
        }
    }

    fn save(&mut self, records: Vec<Record>, came: Range<Instant>, is_due: bool) -> io::Result<()> {
        if is_due {
            self.synced = came.end;
            let space = self.space.lock();
            let (is_full, segment_bytes) = (space.is_full(), space.segment_bytes());
            drop(space);
            if is_full {
                return Err(io::ErrorKind::StorageFull.into());
            } else if self.segments.is_none() {
                self.segments = Some(open_segments(reserves_of(&self.shared.data), segment_bytes)?);
            }
        }
        let Some(segments) = &mut self.segments else { return Ok(()) };
        for record in records {
            let saved = self.offsets.remove(&record.session.id).unwrap_or(0);
            let gap = Record { offset: saved, content: Content::Unsaved, ..record };
            let gap = (saved != record.offset).then(|| gap.encode());
            segments.append(gap.into_iter().chain([record.encode()]))?;
            self.unsynced_bytes += record.bytes().len().max(1) as u64;
            if record.content != Content::End {
                self.offsets.insert(record.session.id, record.end());
            }
            match self.unjudged.back_mut().filter(|(it, _)| *it == segments.open_number()) {
                Some((_, span)) => span.end = came.end,
                None => self.unjudged.push_back((segments.open_number(), came.clone())),
            }
        }
        if is_due && self.unsynced_bytes > 0 {
            segments.commit(iter::empty())?;
            Forecaster::count_beside(self.unsynced_bytes);
            self.space.lock().count(mem::take(&mut self.unsynced_bytes));
        }
        let (whole, open) = (self.shared.whole.lock().span(), segments.open_number());
        while let Some((number, span)) = self.unjudged.front().filter(|(it, _)| *it < open) {
            if span.start >= whole.start && span.end > whole.end {
                break;
            } else if span.start >= whole.start {
                File::create(spare_mark(segments.disk_mut(), *number))?;
            }
            self.unjudged.pop_front();
        }
        Ok(())
    }
}
