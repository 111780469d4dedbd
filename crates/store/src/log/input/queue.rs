//! What inputs and the log hand to the writer, and what it has to tell the operator.

use std::path::PathBuf;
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
    pub fn push(&self, record: Record, may_wait: bool) {
        let is_on_air = record.session.input < Session::OFF_AIR;
        let mut queue = if is_on_air { self.queue.lock() } else { self.reserves.lock() };
        // On a small disk, the log that is made from a full queue could take the room for saving it.
        let most_lead =
            self.disk_bytes.map_or(QUEUE_BYTES, |it| QUEUE_BYTES.min((it / 32) as usize));
        while may_wait && queue.bytes >= most_lead && !queue.is_closed {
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
