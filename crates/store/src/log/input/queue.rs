//! What inputs and the log hand to the writer, and what it has to tell the operator.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use swarmcast_media::InputWarning;
use swarmcast_proto::{Epoch, TimeDelta};

use super::record::{Content, Record, Session};
use super::whole::Whole;

/// Nearly three minutes at 6 Mbit/s may await a disk that has hung. Beyond that, input goes unsaved.
pub(super) const QUEUE_BYTES: usize = 128_000_000;
/// Reads are gathered for this long. A killed process loses no more.
pub(super) const WRITE_INTERVAL: Duration = Duration::from_millis(20);

/// What the log is about to write. The input that it was made from is earlier in the queue.
#[derive(Clone, Copy)]
pub struct Sent {
    /// The term, which for an origin's first is its epoch.
    pub run: Epoch,
    /// The other origin signed it, so it was not made from our input.
    pub is_followed: bool,
    pub time: TimeDelta,
    /// The log has finished with the segments below this one.
    pub open_segment: u64,
    pub bytes: u64,
}

#[derive(Default)]
pub(super) struct Queue {
    pub records: Vec<Record>,
    /// Each with the number of `records` that came before it.
    pub sent: Vec<(usize, Sent)>,
    /// Of the records here, and of those that are being written.
    pub bytes: usize,
    /// The same of `sent`. The log cannot be trimmed there yet.
    pub sent_bytes: u64,
    /// The latest record is of a pipe that is too fast to be live.
    pub is_unpaced: bool,
    /// Bytes have been refused since the writer last looked.
    pub has_overflowed: bool,
    pub keeps_log: bool,
    pub is_closed: bool,
}

#[derive(Default)]
pub(super) struct News {
    pub notices: Vec<String>,
    /// Why nothing is being saved.
    pub fault: Option<String>,
    pub filling: Option<String>,
}

/// News of the disk, for the operator. What is left of it is told when this is dropped.
pub struct Notices(pub(super) Arc<Shared>);

impl Notices {
    /// Logs it on this thread, which may have a stream's name.
    pub fn tell(&self) {
        let notices = std::mem::take(&mut self.0.news.lock().notices);
        notices.iter().for_each(|it| tracing::info!("{it}"));
    }
}

impl Drop for Notices {
    fn drop(&mut self) {
        self.tell();
    }
}

/// No lock here is held while the disk is used.
#[derive(Default)]
pub(super) struct Shared {
    pub logged_sound: swarmcast_media::LoggedSound,
    pub queue: Mutex<Queue>,
    /// Of encoders that are not on air. Nothing in it is ever `sent`.
    pub reserves: Mutex<Queue>,
    pub whole: Mutex<Whole>,
    pub has_room: Condvar,
    pub news: Mutex<News>,
    pub data: PathBuf,
    /// The size of the disk, if it says.
    pub disk_bytes: Option<u64>,
}

impl Shared {
    /// How far a pipe with no pacing may lead the writer, and so may the log that is made from it.
    /// On a small disk, a log that no cover has reached could otherwise take the room for saving the input.
    pub fn most_lead(&self) -> usize {
        self.disk_bytes.map_or(QUEUE_BYTES, |it| QUEUE_BYTES.min((it / 32) as usize))
    }

    pub fn push(&self, record: Record, may_wait: bool) {
        let is_on_air = record.session.input < Session::OFF_AIR;
        let mut queue = if is_on_air { self.queue.lock() } else { self.reserves.lock() };
        if std::mem::replace(&mut queue.is_unpaced, may_wait) && !may_wait {
            self.has_room.notify_all();
        }
        while may_wait && queue.bytes >= self.most_lead() && !queue.is_closed {
            self.has_room.wait(&mut queue);
        }
        if queue.bytes >= QUEUE_BYTES && record.content != Content::End {
            return queue.has_overflowed = true;
        }
        queue.bytes += record.bytes().len();
        let is_recent = |last: &&mut Record| record.time <= last.time + WRITE_INTERVAL;
        if !queue.records.last_mut().filter(is_recent).is_some_and(|last| last.absorb(&record)) {
            queue.records.push(record);
        }
    }

    /// The log of live input never waits.
    pub fn push_sent(&self, sent: Sent) {
        let mut queue = self.queue.lock();
        while queue.is_unpaced && queue.sent_bytes >= self.most_lead() as u64 {
            self.has_room.wait(&mut queue);
        }
        let records_before = queue.records.len();
        queue.sent.push((records_before, sent));
        queue.sent_bytes += sent.bytes;
    }

    pub fn warnings(&self) -> Vec<InputWarning> {
        let overflow = self.queue.lock().has_overflowed.then(|| "cannot keep up".to_owned());
        let news = self.news.lock();
        let stopped = news.fault.clone().or(overflow).map(|fault| InputWarning {
            code: "not_recording",
            text: format!(
                "The broadcast is NOT being recorded, because the disk for --data {fault}. \
                 What was recorded before is kept, and recording resumes once that is put right."
            ),
        });
        let filling = news.filling.clone().map(|text| InputWarning { code: "disk_filling", text });
        stopped.or(filling).into_iter().collect()
    }
}
