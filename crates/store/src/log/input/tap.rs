//! Copies an input's bytes into the writer's queue as they pass.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use swarmcast_media::{HeaderKeeper, InputWarning, LoggedSound, TsHandling};

use super::queue::Shared;
use super::record::{Content, Record, Session};
use crate::{clock, fresh_seed};

/// A reader that has lost its place finds the stream's headers again within this many bytes.
const HEADER_INTERVAL_BYTES: u64 = 64 << 10;
/// A pipe that delivers more than this, 250 Mbit/s, is being written with no pacing.
const FASTEST_LIVE_BYTES_PER_S: f64 = 31e6;
/// A live pipe may begin with as much as any pipe holds.
const FIRST_BURST_BYTES: f64 = 1_048_576.0;

/// The inputs' side of the saved input.
#[derive(Clone)]
pub struct InputTap {
    pub(super) shared: Arc<Shared>,
    pub(super) log_segment: u64,
    /// See [`Session::feed_of`]. It is set before each session.
    pub feed: Option<u32>,
}

impl InputTap {
    /// `reads`, each of which is saved as it is taken. Only a pipe is ever made to wait for the
    /// disk, and only if it is too fast to be live.
    pub fn save<T, I: Iterator<Item = io::Result<(T, Vec<u8>)>>>(
        &self,
        reads: I,
        input: u8,
        handling: TsHandling,
        is_pipe: bool,
    ) -> impl Iterator<Item = I::Item> + use<T, I> {
        Tapped { reads, tap: self.begin(input, handling), is_pipe, live_bytes: 0.0 }
    }

    /// Begins a session of an encoder that is not on air.
    pub fn save_off_air(&self, input: u8, handling: TsHandling) -> SessionTap {
        self.begin(input | Session::OFF_AIR, handling)
    }

    /// Says that what went on air of this `input` has no hole in or near this `span` of time.
    pub fn note_whole(&self, input: u8, span: Range<swarmcast_proto::Instant>) {
        self.shared.whole.lock().aired.insert(input, span);
    }

    fn begin(&self, input: u8, handling: TsHandling) -> SessionTap {
        SessionTap {
            shared: self.shared.clone(),
            session: self.new_session(input, handling),
            began: (clock::wall(), clock::now()),
            most_if_live: f64::INFINITY,
            keeper: HeaderKeeper::default(),
            offset: 0,
            next_headers: 0,
        }
    }

    pub(super) fn new_session(&self, input: u8, handling: TsHandling) -> Session {
        let random = fresh_seed().ok().and_then(|seed| seed.first_chunk().copied());
        let id = random.map_or(clock::wall().as_nanos() as u64, u64::from_le_bytes);
        let id = self.feed.map_or(id, |feed| u64::from(feed) << 32 | id >> 32);
        Session { id, input, handling, log_segment: self.log_segment }
    }

    /// Where the log has its sound. It has an earlier run's before any input is read, since an encoder may call at once.
    pub fn logged_sound(&self) -> LoggedSound {
        self.shared.logged_sound.clone()
    }

    /// The data folder that it saves in.
    pub fn data(&self) -> &std::path::Path {
        &self.shared.data
    }

    /// The end of what an earlier run saved of this `input`, as a stream, and how long ago that came.
    pub fn last_saved(&self, input: u8) -> Option<(Vec<u8>, Duration)> {
        let (stream, time) = super::replay::last_saved(&self.shared.data, input)?;
        Some((stream, clock::wall().checked_sub(time)?))
    }

    /// The log has something that no input has, such as subtitles, so it must not be trimmed.
    pub fn keep_log(&self) {
        self.shared.queue.lock().keeps_log = true;
    }

    /// What is wrong with the recording, or soon will be.
    pub fn warnings(&self) -> Vec<InputWarning> {
        self.shared.warnings()
    }
}

struct Tapped<I> {
    reads: I,
    tap: SessionTap,
    is_pipe: bool,
    /// How much a live pipe could have delivered, for the time that it has kept us waiting since its first bytes.
    live_bytes: f64,
}

/// Saves one session, which ends when this is dropped.
pub struct SessionTap {
    shared: Arc<Shared>,
    session: Session,
    /// The wall clock is read once, so that setting it cannot disorder a session.
    began: (Duration, swarmcast_proto::Instant),
    /// Beyond this offset it is made to wait for the disk.
    most_if_live: f64,
    keeper: HeaderKeeper,
    offset: u64,
    /// The offset from which headers are due again.
    next_headers: u64,
}

impl SessionTap {
    /// Takes its next `bytes`.
    pub fn save(&mut self, bytes: &[u8]) {
        if bytes.is_empty() {
            return;
        }
        match self.keeper.push(bytes).filter(|_| self.offset >= self.next_headers) {
            Some(place) => {
                let (before, after) = bytes.split_at(place);
                if !before.is_empty() {
                    self.send(Content::Bytes { headers: None, bytes: before.into() });
                }
                let headers = self.keeper.headers();
                if !headers.is_empty() {
                    self.next_headers = self.offset + HEADER_INTERVAL_BYTES;
                }
                self.send(Content::Bytes { headers: Some(headers), bytes: after.into() });
            }
            None => {
                let headers = (self.offset == 0).then(Vec::new);
                self.send(Content::Bytes { headers, bytes: bytes.into() });
            }
        }
    }

    fn send(&mut self, content: Content) {
        let (wall, began) = self.began;
        let time = wall + Duration::from_micros((clock::now() - began).as_micros() as u64);
        let record = Record { session: self.session, offset: self.offset, time, content };
        self.offset = record.end();
        self.shared.push(record, self.offset as f64 > self.most_if_live);
    }
}

impl<T, I: Iterator<Item = io::Result<(T, Vec<u8>)>>> Iterator for Tapped<I> {
    type Item = I::Item;

    fn next(&mut self) -> Option<I::Item> {
        let asked = Instant::now();
        let read = self.reads.next()?;
        if self.tap.offset > 0 {
            self.live_bytes += FASTEST_LIVE_BYTES_PER_S * asked.elapsed().as_secs_f64();
        }
        if self.is_pipe {
            // A pause must not license a burst that would fill a small disk before the log is covered.
            let most_lead = (self.tap.shared.most_lead() as f64).max(FIRST_BURST_BYTES);
            self.live_bytes = self.live_bytes.min(self.tap.offset as f64 + most_lead);
            self.tap.most_if_live = self.live_bytes.max(FIRST_BURST_BYTES);
        }
        Some(read.inspect(|(_, bytes)| self.tap.save(bytes)))
    }
}

impl Drop for SessionTap {
    fn drop(&mut self) {
        if self.offset > 0 {
            self.send(Content::End);
        }
    }
}
