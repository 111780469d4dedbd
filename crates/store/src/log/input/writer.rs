//! The thread that writes the saved input.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, iter, mem};

use parking_lot::Mutex;
use swarmcast_proto::{Epoch, TimeDelta};

use super::queue::{Notices, Queue, Sent, Shared, WRITE_INTERVAL};
use super::record::{Content, Record, SentAs};
use super::reserves::ReserveWriter;
use super::{Cover, InputTap, open_segments, segments_of};
use crate::log::disk::{Folder, is_want_of_room};
use crate::log::forecast::Forecaster;
use crate::log::segments::Segments;
use crate::log::space::{Capacity, Space};
use crate::{clock, vital};

/// A power cut loses no more. Syncing oftener would hold up the log's syncs on a slow disk.
const SYNC_INTERVAL: Duration = Duration::from_millis(500);
/// No encoder has this much more delay than another, so its copy of what went unsaved comes no later.
const LONGEST_FEED_LAG: TimeDelta = TimeDelta::secs(30);

/// An input that has brought nothing for this long may lack what the other origin signs.
const LONGEST_SILENCE: Duration = Duration::from_secs(1);

/// The log's side of the saved input.
pub struct WriterThread {
    shared: Arc<Shared>,
    thread: JoinHandle<()>,
    last_sent: Option<Sent>,
}

impl WriterThread {
    /// This run of the log will begin at `log_segment`.
    pub fn start(data: PathBuf, space: Arc<Mutex<Space>>, log_segment: u64) -> (Self, InputTap) {
        let disk_bytes = Capacity::of(&data).ok().flatten().map(|it| it.total);
        let shared = Arc::new(Shared { disk_bytes, data: data.clone(), ..Shared::default() });
        shared.news.lock().notices.extend(Forecaster::at_start(&mut space.lock()));
        let segment_bytes = space.lock().segment_bytes();
        let tap = InputTap { shared: shared.clone(), log_segment, feed: None };
        let writer = Writer {
            data,
            space,
            segment_bytes,
            shared: shared.clone(),
            stretch: None,
            unnoted_stop: None,
            is_stop_known: false,
            offsets: BTreeMap::new(),
            uncovered_below: log_segment,
            open_log_segment: None,
            followed: BTreeMap::new(),
            saved_at: None,
            forecaster: Forecaster::new(Instant::now()),
            synced_at: Instant::now(),
            unsynced_bytes: 0,
            deferred_bytes: 0,
        };
        (Self { shared, thread: vital::spawn(|| writer.run()), last_sent: None }, tap)
    }

    pub fn note(&mut self, sent: Sent) {
        self.last_sent = Some(sent);
        self.shared.push_sent(sent);
    }

    pub fn notices(&self) -> Notices {
        Notices(self.shared.clone())
    }

    /// Returns once all that has come is durable. The log has no segment from `log_end` on.
    pub fn close(mut self, log_end: u64) {
        if let Some(last) = self.last_sent {
            self.note(Sent { open_segment: log_end, bytes: 0, ..last });
        }
        self.shared.reserves.lock().is_closed = true;
        self.shared.queue.lock().is_closed = true;
        let _ = self.thread.join();
    }
}

struct Writer {
    data: PathBuf,
    space: Arc<Mutex<Space>>,
    segment_bytes: u64,
    shared: Arc<Shared>,
    /// `None` while nothing can be saved.
    stretch: Option<Stretch>,
    /// The record that says where saving stopped, until there is room for it.
    unnoted_stop: Option<Record>,
    /// Saving has stopped, and that has been noted or is about to be.
    is_stop_known: bool,
    /// How far each open session has been saved.
    offsets: BTreeMap<u64, u64>,
    /// The log's segments below this one may have been made from input that was not saved.
    uncovered_below: u64,
    open_log_segment: Option<u64>,
    /// The log's latest segments, each with whether all of it so far was followed while input was being saved.
    followed: BTreeMap<u64, bool>,
    saved_at: Option<Instant>,
    forecaster: Forecaster,
    synced_at: Instant,
    /// Of the input and the log together.
    unsynced_bytes: u64,
    /// Those that have been synced, and not yet counted against `--retain`.
    deferred_bytes: u64,
}

/// A time in which all input is saved.
struct Stretch {
    segments: Segments<Folder>,
    first_segment: u64,
    /// The last record, less its bytes.
    last: Option<Record>,
    /// The last run that a record has named, and the number of the segment after that record's.
    /// Each segment names it again, since the first may be deleted.
    named: Option<(Epoch, u64)>,
    is_dirty: bool,
    /// Those that have changed since the last sync, which will be true after the next.
    covers: Vec<Cover>,
}

impl Writer {
    fn run(mut self) {
        let (mut run, mut reserves) = (None, None);
        self.checkpoint();
        loop {
            thread::sleep(WRITE_INTERVAL);
            let mut queue = self.shared.queue.lock();
            let (records, sent) = (mem::take(&mut queue.records), mem::take(&mut queue.sent));
            let Queue { is_closed, keeps_log, .. } = *queue;
            let has_overflowed = mem::take(&mut queue.has_overflowed);
            drop(queue);
            if reserves.is_none() && !self.shared.reserves.lock().records.is_empty() {
                let writer = ReserveWriter::new(self.space.clone(), self.shared.clone());
                reserves = Some(vital::spawn(|| writer.run()));
            }
            let last_sent = sent.last().map(|&(_, sent)| sent);
            self.open_log_segment = last_sent.map(|it| it.open_segment).or(self.open_log_segment);
            let mut sent = sent.into_iter().peekable();
            for (saved, record) in records.into_iter().enumerate() {
                // The log is covered as a backlog is saved, so that trimming it makes room for the rest.
                let is_covered = |&(before, _): &(usize, Sent)| before <= saved && !has_overflowed;
                while let Some((_, sent)) = sent.next_if(is_covered) {
                    self.on_sent(sent, keeps_log);
                }
                let len = record.bytes().len();
                self.save(record);
                self.shared.queue.lock().bytes -= len;
                self.shared.has_room.notify_all();
            }
            if has_overflowed {
                self.stop("cannot keep up".into());
            }
            // Until a run has a cover, `export` would read it from the log as well.
            let is_new_run = last_sent.is_some_and(|it| run.replace(it.run) != Some(it.run));
            sent.for_each(|(_, sent)| self.on_sent(sent, keeps_log));
            if is_closed {
                // The log's bytes are counted before they are written, so the last count may have been too early.
                self.unsynced_bytes += self.segment_bytes;
            }
            if is_closed || is_new_run || self.is_checkpoint_due() {
                self.checkpoint();
            }
            self.shared.has_room.notify_all();
            if is_closed {
                return drop(reserves.map(JoinHandle::join));
            }
        }
    }

    fn is_checkpoint_due(&self) -> bool {
        self.synced_at.elapsed() >= SYNC_INTERVAL || self.unsynced_bytes >= self.segment_bytes
    }

    fn save(&mut self, record: Record) {
        let len = record.bytes().len() as u64;
        self.forecaster.count(len);
        self.unsynced_bytes += len;
        if let Err(error) = self.append(record) {
            self.fail(&error);
        }
        if self.is_checkpoint_due() {
            self.checkpoint();
        }
    }

    fn append(&mut self, record: Record) -> io::Result<()> {
        let unsaved_from = |offset| Record { offset, content: Content::Unsaved, ..record };
        let Some(stretch) = &mut self.stretch else {
            // Saving may have stopped while no session was open, and this one may end before it resumes.
            if !record.bytes().is_empty() && !mem::replace(&mut self.is_stop_known, true) {
                self.unnoted_stop = Some(unsaved_from(record.offset));
            }
            return Ok(());
        };
        let saved = self.offsets.remove(&record.session.id).unwrap_or(0);
        if saved != record.offset {
            stretch.segments.append([unsaved_from(saved).encode()])?;
        }
        stretch.segments.append([record.encode()])?;
        self.saved_at = Some(Instant::now());
        stretch.is_dirty = true;
        stretch.last = (record.content != Content::End).then(|| unsaved_from(record.end()));
        self.offsets.extend(stretch.last.as_ref().map(|it| (it.session.id, it.offset)));
        Ok(())
    }

    fn on_sent(&mut self, sent: Sent, keeps_log: bool) {
        let Sent { run, is_followed, time, open_segment, bytes } = sent;
        self.unsynced_bytes += bytes;
        self.shared.queue.lock().sent_bytes -= bytes;
        let is_saving = self.saved_at.is_some_and(|it| it.elapsed() < LONGEST_SILENCE);
        if is_followed && is_saving && !keeps_log {
            self.followed.entry(open_segment).or_insert(true);
        } else {
            // It may be the first of the next segment.
            self.followed.extend([open_segment, open_segment + 1].map(|it| (it, false)));
        }
        let has_input = |it: &&mut Stretch| it.segments.next_number() > it.first_segment;
        let stretch = self.stretch.as_mut().filter(has_input).filter(|_| !is_followed);
        if keeps_log || stretch.is_none() {
            self.forecaster.count(bytes);
        }
        if let Some(stretch) = stretch {
            // The log's closing adds no bytes, and the input since the run's last was not sent.
            let is_closing = bytes == 0 && stretch.named.is_some_and(|it| it.0 == run);
            if !is_closing && stretch.named != Some((run, stretch.segments.next_number())) {
                stretch.is_dirty = true;
                if let Err(error) =
                    stretch.segments.append([SentAs { run, is_partial: keeps_log }.encode()])
                {
                    return self.fail(&error);
                }
                stretch.named = Some((run, stretch.segments.next_number()));
            }
            let log = if keeps_log { 0..0 } else { self.uncovered_below..open_segment };
            let input = stretch.first_segment..stretch.named.map_or(0, |(_, end)| end);
            stretch.covers.retain(|it| it.run != run);
            stretch.covers.push(Cover { run, log, input, until: time, is_partial: keeps_log });
        }
    }

    /// Makes all durable, makes room, and stops or resumes saving.
    fn checkpoint(&mut self) {
        if let Some(Err(error)) = self.stretch.as_mut().map(|it| it.sync(&self.data)) {
            self.fail(&error);
        }
        let written = self.take_written();
        let mut space = self.space.lock();
        let open = self
            .followed
            .split_off(&self.followed.last_key_value().map_or(0, |it| it.0.saturating_sub(1)));
        let closed = mem::replace(&mut self.followed, open).into_iter();
        space.followed.beside_input.extend(closed.filter_map(|(number, is)| is.then_some(number)));
        let notices = space.tidy(written);
        self.forecaster.count(space.take_copied_input());
        let (is_full, forecast) =
            (space.is_full(), self.forecaster.update(Instant::now(), &mut space));
        drop(space);
        if is_full {
            self.stop("is full".into());
        }
        if let Some(record) = &self.unnoted_stop
            && self.open().and_then(|mut it| it.commit(iter::once(record.encode()))).is_ok()
        {
            self.unnoted_stop = None;
        }
        if !is_full && self.stretch.is_none() {
            self.resume().unwrap_or_else(|error| self.fail(&error));
        }
        let mut news = self.shared.news.lock();
        news.notices.extend(notices.into_iter().chain(forecast));
        news.filling = self.forecaster.warning();
        self.synced_at = Instant::now();
    }

    /// The bytes to count against `--retain` now. While the log is far ahead of its cover it cannot be
    /// trimmed, and input would be deleted in its place, so the count waits a little.
    fn take_written(&mut self) -> u64 {
        const MOST_DEFERRED_BYTES: u64 = 8_000_000;
        self.deferred_bytes += mem::take(&mut self.unsynced_bytes);
        let waits = self.shared.queue.lock().sent_bytes > 2 * self.segment_bytes
            && self.deferred_bytes < MOST_DEFERRED_BYTES;
        if waits { 0 } else { mem::take(&mut self.deferred_bytes) }
    }

    fn open(&self) -> io::Result<Segments<Folder>> {
        open_segments(segments_of(&self.data), self.segment_bytes)
    }

    fn resume(&mut self) -> io::Result<()> {
        let segments = self.open()?;
        // Two writers must never have the folder open. The next record shows the gap instead.
        (self.unnoted_stop, self.is_stop_known) = (None, false);
        let first_segment = segments.next_number();
        self.stretch = Some(Stretch {
            segments,
            first_segment,
            last: None,
            named: None,
            is_dirty: false,
            covers: vec![],
        });
        let mut news = self.shared.news.lock();
        if news.fault.take().is_some() {
            news.notices.push("Recording has resumed.".into());
            // What went unsaved may still be on its way to the log, and begin another segment there.
            self.uncovered_below = self.open_log_segment.unwrap_or(self.uncovered_below) + 2;
        }
        Ok(())
    }

    fn fail(&mut self, error: &io::Error) {
        if is_want_of_room(error) {
            self.space.lock().note_no_room(error);
        }
        self.stop(format!("cannot be written ({error})"));
    }

    fn stop(&mut self, fault: String) {
        self.saved_at = None;
        self.followed.values_mut().for_each(|is_beside_input| *is_beside_input = false);
        self.shared.whole.lock().saved_from = Some(clock::now() + LONGEST_FEED_LAG);
        if let Some(last) = self.stretch.take().and_then(|it| it.last) {
            (self.unnoted_stop, self.is_stop_known) = (Some(last), true);
        }
        // A warning shows only once it has stood for some seconds, and a briefer loss matters too.
        let mut news = self.shared.news.lock();
        if news.fault.is_none() {
            news.notices.push(format!("Recording has stopped, because the disk {fault}."));
        }
        news.fault = Some(fault);
    }
}

impl Stretch {
    fn sync(&mut self, data: &Path) -> io::Result<()> {
        if mem::take(&mut self.is_dirty) {
            self.segments.commit(iter::empty())?;
        }
        self.covers.drain(..).try_for_each(|cover| cover.write(data))
    }
}
