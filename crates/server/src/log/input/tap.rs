//! Copies an input's bytes into the writer's queue as they pass.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::{Duration, Instant};

use swarmcast_media::{HeaderKeeper, InputWarning, TsHandling};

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
        let began = (clock::wall(), clock::now());
        Tapped {
            reads,
            shared: self.shared.clone(),
            session: self.new_session(input, handling),
            began,
            is_pipe,
            waited: Duration::ZERO,
            keeper: HeaderKeeper::default(),
            offset: 0,
            next_headers: 0,
        }
    }

    pub(super) fn new_session(&self, input: u8, handling: TsHandling) -> Session {
        let random = fresh_seed().ok().and_then(|seed| seed.first_chunk().copied());
        let id = random.map_or(clock::wall().as_nanos() as u64, u64::from_le_bytes);
        Session { id, input, handling, log_segment: self.log_segment }
    }

    /// Whether the folder's log has an earlier run.
    pub fn follows_a_run(&self) -> bool {
        self.log_segment > 0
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

    /// Saves the reads that it is sent as a session of an encoder that is not on air, until it is dropped.
    pub fn save_off_air<T: Send + 'static>(
        &self,
        input: u8,
        handling: TsHandling,
    ) -> Sender<(T, Vec<u8>)> {
        let (sender, reads) = mpsc::channel();
        let saved = self.save(reads.into_iter().map(Ok), input | Session::OFF_AIR, handling, false);
        thread::spawn(|| saved.for_each(drop));
        sender
    }

    /// What is wrong with the recording, or soon will be.
    pub fn warnings(&self) -> Vec<InputWarning> {
        self.shared.warnings()
    }

    /// News of the disk, in sentences for the operator.
    pub fn take_notices(&self) -> Vec<String> {
        std::mem::take(&mut self.shared.news.lock().notices)
    }
}

struct Tapped<I> {
    reads: I,
    shared: Arc<Shared>,
    session: Session,
    /// The wall clock is read once, so that setting it cannot disorder a session.
    began: (Duration, swarmcast_proto::Instant),
    is_pipe: bool,
    /// How long the writer has kept us waiting in all, since its first bytes.
    waited: Duration,
    keeper: HeaderKeeper,
    offset: u64,
    /// The offset from which headers are due again.
    next_headers: u64,
}

impl<I> Tapped<I> {
    fn save(&mut self, bytes: &[u8]) {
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
        let most_if_live = FASTEST_LIVE_BYTES_PER_S * self.waited.as_secs_f64();
        let is_unpaced = self.offset as f64 > most_if_live.max(FIRST_BURST_BYTES);
        self.shared.push(record, self.is_pipe && is_unpaced);
    }
}

impl<T, I: Iterator<Item = io::Result<(T, Vec<u8>)>>> Iterator for Tapped<I> {
    type Item = I::Item;

    fn next(&mut self) -> Option<I::Item> {
        let asked = Instant::now();
        let read = self.reads.next()?;
        if self.offset > 0 {
            self.waited += asked.elapsed();
        }
        Some(read.inspect(|(_, bytes)| self.save(bytes)))
    }
}

impl<I> Drop for Tapped<I> {
    fn drop(&mut self) {
        if self.offset > 0 {
            self.send(Content::End);
        }
    }
}
