//! Reads the origin's input on a thread of its own: a pipe, a file, or one encoder after another.

mod ffmpeg;
mod file;
mod rtmp;
mod schedule;
mod source;
mod srt;
mod timestamper;
mod udp;

use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::task::Waker;
use std::thread;
use std::time::Duration;

use swarmcast_proto::{Instant, TimeDelta};

pub use self::rtmp::{Error as RtmpError, Session as RtmpSession};
use self::schedule::Schedule;
use self::source::{PipeReader, Source, TimestampedReader};
pub use self::timestamper::IngestTimestamper;
use crate::clock;
use crate::ts::{Chunk, Damage, Restamper, TsError};

/// Small enough to pace a file smoothly.
const READ_BYTES: usize = 8 << 10;
/// Reads that may await the network thread. Beyond them, the writer is made to wait.
const QUEUE: usize = 256;
/// Notices that may await the operator. A stranger who causes more is not reported in full.
const NOTICES: usize = 16;
/// An encoder that sends nothing for this long has gone.
const SILENCE: Duration = Duration::from_secs(3);

/// What the input has yielded.
#[derive(Debug, PartialEq, Eq)]
pub enum Input {
    /// The earliest that it can have come, more of the stream, and the damage met so far.
    Packets(Instant, Chunk, Damage),
    /// There will be no more. This is all the damage that was met.
    End(Damage),
}

/// Why the input yields no more.
#[derive(Debug, thiserror::Error)]
pub enum IngestError {
    /// It is not a usable transport stream.
    #[error(transparent)]
    Format(#[from] TsError),
    /// It cannot be read.
    #[error("cannot read the input: {0}; check --input")]
    Read(#[from] io::Error),
    /// It needs ffmpeg, which is missing or cannot do the work.
    #[error("this input needs ffmpeg, {0}; install a full build of it, or pipe MPEG-TS in")]
    NoFfmpeg(String),
    /// Its address cannot be listened on.
    #[error("cannot listen for an encoder on {0}: {1}; choose another address with --input")]
    Listen(SocketAddr, io::Error),
}

/// How an encoder delivers its stream.
pub enum Protocol {
    /// SRT, encrypted with this passphrase.
    Srt(String),
    /// RTMP, published under this stream key.
    Rtmp(String),
    /// MPEG-TS in plain datagrams, from anyone.
    Udp,
}

/// The receiving end of the input thread.
pub struct Ingest {
    inputs: Receiver<Result<Input, IngestError>>,
    notices: Receiver<String>,
    earliest: Instant,
}

impl Ingest {
    /// Starts reading. A pipe is paced by its writer, and a file by its own program clock.
    /// `waker` is woken whenever there is something to [poll](Self::poll).
    pub fn start(input: File, timestamper: IngestTimestamper, waker: Waker) -> Self {
        let (mut ingest, sender) = Self::new(waker);
        let is_file = input.metadata().is_ok_and(|it| it.is_file());
        if !is_file {
            ingest.earliest = timestamper.earliest();
        }
        let schedule = is_file.then(Schedule::default);
        sender.run(|sender| sender.read(PipeReader { input, timestamper }, schedule, true));
        ingest
    }

    /// Plays the file at `path` in real time. What is not MPEG-TS is repacked by ffmpeg.
    pub fn play(path: &std::path::Path, waker: Waker) -> Result<Self, IngestError> {
        let (input, (ingest, sender)) = (file::open(path)?, Self::new(waker));
        sender.run(|sender| sender.read(input, Some(Schedule::default()), true));
        Ok(ingest)
    }

    /// Listens for encoders, one after another, and returns the address listened on.
    /// The input ends only if an encoder has left and none has come for `end_after`.
    pub fn listen(
        protocol: Protocol,
        address: SocketAddr,
        end_after: Option<Duration>,
        waker: Waker,
    ) -> Result<(Self, SocketAddr), IngestError> {
        let (ingest, sender) = Self::new(waker);
        let (handover, admitted) = mpsc::sync_channel(0);
        let sessions = SessionQueue { sender: handover, notices: sender.notices.clone() };
        let bound = match protocol {
            Protocol::Srt(passphrase) => srt::listen(address, passphrase, sessions),
            Protocol::Rtmp(key) => rtmp::listen(address, key, sessions),
            Protocol::Udp => udp::listen(address, sessions),
        }?;
        sender.run(move |sender| {
            sender.read_sessions(&admitted, end_after);
            Ok(())
        });
        Ok((ingest, bound))
    }

    fn new(waker: Waker) -> (Self, IngestSender) {
        let (inputs, notices) = (mpsc::sync_channel(QUEUE), mpsc::sync_channel(NOTICES));
        let sender = IngestSender {
            inputs: inputs.0,
            notices: notices.0,
            waker,
            damage: Damage::default(),
            restamper: Restamper::default(),
        };
        (Self { inputs: inputs.1, notices: notices.1, earliest: clock::now() }, sender)
    }

    /// No input will be dated before this.
    pub fn earliest(&self) -> Instant {
        self.earliest
    }

    /// The next thing read, if any. Do not call it after the end or an error.
    pub fn poll(&mut self) -> Result<Option<Input>, IngestError> {
        match self.inputs.try_recv() {
            Ok(item) => item.map(Some),
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => Err(io::Error::other("its reader has gone"))?,
        }
    }

    /// News of encoders coming, going and being refused, in sentences for the operator.
    pub fn notices(&self) -> impl Iterator<Item = String> {
        self.notices.try_iter().take(NOTICES)
    }
}

/// One encoder's visit.
struct Session {
    stream: Box<dyn Source>,
    /// How it came, such as "over RTMP from 192.0.2.1:50000".
    route: String,
}

/// Where a listener hands over the encoders that it has let in.
#[derive(Clone)]
struct SessionQueue {
    sender: SyncSender<Session>,
    notices: SyncSender<String>,
}

impl SessionQueue {
    /// Waits for the encoder before to be finished with. Returns `false` if the input has ended.
    fn admit(&self, stream: impl Source, route: String) -> bool {
        self.sender.send(Session { stream: Box::new(stream), route }).is_ok()
    }

    fn notify(&self, notice: String) {
        let _ = self.notices.try_send(notice);
    }
}

/// The input thread's end.
struct IngestSender {
    inputs: SyncSender<Result<Input, IngestError>>,
    notices: SyncSender<String>,
    waker: Waker,
    damage: Damage,
    restamper: Restamper,
}

impl IngestSender {
    fn run(mut self, work: impl FnOnce(&mut Self) -> Result<(), IngestError> + Send + 'static) {
        thread::spawn(move || {
            let outcome = work(&mut self);
            self.send(outcome.map(|()| Input::End(self.damage)));
        });
    }

    fn send(&self, item: Result<Input, IngestError>) -> bool {
        self.inputs.send(item).map(|()| self.waker.wake_by_ref()).is_ok()
    }

    /// An encoder's mistake is its own: the broadcast waits for the next one.
    fn read_sessions(&mut self, admitted: &Receiver<Session>, end_after: Option<Duration>) {
        let mut patience = Duration::MAX;
        while let Ok(Session { stream, route }) = admitted.recv_timeout(patience) {
            let _ = self.notices.try_send(format!("An encoder connected {route}."));
            self.restamper.splice();
            let notice = match self.read(stream, None, false) {
                Ok(()) => "The encoder has gone; viewers wait for it to come back.".into(),
                Err(error) => format!("Dropped the encoder: {error}"),
            };
            let _ = self.notices.try_send(notice);
            patience = end_after.unwrap_or(patience);
        }
    }

    /// Reads to the end, or until nobody is listening. Unless it has `started`, it begins at the
    /// first keyframe: a player in mid-stream could make nothing of what comes before.
    fn read(
        &mut self,
        mut input: impl Source,
        mut schedule: Option<Schedule>,
        mut started: bool,
    ) -> Result<(), IngestError> {
        let (mut reader, began, earlier) =
            (TimestampedReader::default(), clock::now(), self.damage);
        loop {
            let (chunks, has_ended) = match input.next().transpose()? {
                Some(piece) => (reader.push(piece)?, false),
                None => (reader.finish()?, true),
            };
            let Damage { places, bytes } = reader.damage();
            self.damage = Damage { places: earlier.places + places, bytes: earlier.bytes + bytes };
            for (mut came, mut chunk) in chunks {
                if let Some(schedule) = &mut schedule {
                    came =
                        began + TimeDelta::micros(schedule.due(&chunk.packets).as_micros() as i64);
                    thread::sleep(clock::until(came));
                }
                started |= chunk.keyframe;
                if !started {
                    continue;
                }
                self.restamper.apply(&mut chunk.packets);
                if !self.send(Ok(Input::Packets(came, chunk, self.damage))) {
                    return Ok(());
                }
            }
            if has_ended {
                return Ok(());
            }
        }
    }
}

#[cfg(test)]
mod tests;
