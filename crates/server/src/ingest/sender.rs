//! The thread that reads one input.

use std::sync::mpsc::{Receiver, SyncSender};
use std::task::Waker;
use std::time::Duration;
use std::{io, iter, thread};

use swarmcast_media::ts::Restamper;
use swarmcast_media::{Container, Damage, InputError, InputReader, Part, TsHandling};
use swarmcast_proto::TimeDelta;

use super::source::{Source, TimestampedBytes};
use super::{IngestError, Rung, Session, ffmpeg};
use crate::clock;

/// What has been read is kept until something comes of it, in case ffmpeg must be given it instead.
const MAX_REPLAY_BYTES: usize = 32 << 20;

/// From an input's thread: a part, or `None` at the end, and the damage that it has met so far.
pub type Report = (usize, Result<(Option<Part>, Damage), IngestError>);

/// Who keeps an input in time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pacing {
    Writer,
    /// We do, by its timestamps.
    File,
}

pub struct IngestSender {
    pub index: usize,
    /// It is one of several inputs, so its first video track is the rendition of its `index`.
    pub is_one_of_several: bool,
    pub ladder: Vec<Rung>,
    pub reports: SyncSender<Report>,
    pub notices: SyncSender<String>,
    pub waker: Waker,
    pub damage: Damage,
    pub restamper: Restamper,
}

impl IngestSender {
    pub fn run(mut self, work: impl FnOnce(&mut Self) -> Result<(), IngestError> + Send + 'static) {
        thread::spawn(move || {
            let outcome = work(&mut self);
            self.send(outcome.map(|()| None));
        });
    }

    /// MPEG-TS from a pipe or a file is carried as it is, unless viewers must switch between renditions.
    pub fn pipe_handling(&self) -> TsHandling {
        if self.is_one_of_several { TsHandling::Package } else { TsHandling::Carry }
    }

    /// An encoder's mistake is its own: the broadcast waits for the next one.
    pub fn read_sessions(&mut self, admitted: &Receiver<Session>, end_after: Option<Duration>) {
        let mut patience = Duration::MAX;
        while let Ok(Session { stream, route }) = admitted.recv_timeout(patience) {
            let _ = self.notices.try_send(format!("An encoder connected {route}."));
            self.restamper.splice();
            let notice = match self.read_live(stream, TsHandling::Package) {
                Ok(()) => "The encoder has gone; viewers wait for it to come back.".into(),
                Err(error) => format!("Dropped the encoder: {error}"),
            };
            let _ = self.notices.try_send(notice);
            patience = end_after.unwrap_or(patience);
        }
    }

    /// ffmpeg comes between for a ladder, and for codecs that only MPEG-TS can carry for us.
    pub fn read_live(
        &mut self,
        mut input: Box<dyn Source>,
        ts: TsHandling,
    ) -> Result<(), IngestError> {
        let (mut replay, mut len) = (Vec::new(), 0);
        if self.ladder.is_empty() {
            let kept = input.by_ref().inspect(|read| {
                let Ok((came, bytes)) = read else { return };
                len += bytes.len();
                match len {
                    ..MAX_REPLAY_BYTES => replay.push((*came, bytes.clone())),
                    _ => replay = Vec::new(),
                }
            });
            match self.read(kept, ts, Pacing::Writer) {
                Err(IngestError::Format(InputError::UnsupportedCodec)) if len > 0 => {}
                outcome => return outcome,
            }
        }
        let converted = ffmpeg::convert(replay.into_iter().map(Ok).chain(input), &self.ladder)?;
        // With no ladder, packaging has failed once already.
        let ts = if self.ladder.is_empty() { TsHandling::Carry } else { TsHandling::Package };
        self.read(converted, ts, Pacing::Writer)
    }

    /// Reads to the end, or until nobody is listening.
    pub fn read(
        &mut self,
        input: impl Iterator<Item = io::Result<TimestampedBytes>>,
        ts: TsHandling,
        pacing: Pacing,
    ) -> Result<(), IngestError> {
        let (mut reader, began, earlier) = (InputReader::new(ts), clock::now(), self.damage);
        let after = |elapsed: Duration| began + TimeDelta::micros(elapsed.as_micros() as i64);
        for read in input.map(Some).chain(iter::once(None)) {
            let parts = match read.transpose()? {
                Some((came, bytes)) => reader.push(came, &bytes)?,
                None => reader.finish()?,
            };
            self.damage = earlier + reader.damage();
            for mut part in parts {
                if self.is_one_of_several && part.rendition > 0 {
                    continue;
                }
                part.rendition += self.index as u8;
                if pacing == Pacing::File {
                    part.came = after(part.start);
                    thread::sleep(clock::until(after(part.start + part.duration)));
                }
                if reader.container() == Container::Ts {
                    self.restamper.apply(&mut part.bytes);
                }
                if !self.send(Ok(Some(part))) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    fn send(&self, item: Result<Option<Part>, IngestError>) -> bool {
        let report = (self.index, item.map(|part| (part, self.damage)));
        self.reports.send(report).map(|()| self.waker.wake_by_ref()).is_ok()
    }
}
