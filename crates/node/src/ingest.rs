//! Reads the origin's input on a thread of its own.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::task::Waker;
use std::thread;
use std::time::{Duration, Instant};

use crate::ts::{Chunk, Damage, Packet, Reader, TsError};

/// Small enough to pace a file smoothly.
const READ_BYTES: usize = 8 << 10;
/// Reads that may await the network thread. Beyond them, the writer is made to wait.
const QUEUE: usize = 256;
/// A program clock that moves further than this between readings has been reset.
const LONGEST_CLOCK_STEP: Duration = Duration::from_secs(2);

/// What the input has yielded.
#[derive(Debug, PartialEq, Eq)]
pub enum Input {
    /// More of the stream, and the damage met so far.
    Packets(Chunk, Damage),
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
    #[error("cannot read the input: {0}; it must be a pipe or a file of MPEG-TS")]
    Read(#[from] io::Error),
}

/// The receiving end of the input thread.
pub struct Ingest(Receiver<Result<Input, IngestError>>);

impl Ingest {
    /// Starts reading. A pipe is paced by its writer, and a file by its own program clock.
    /// `waker` is woken whenever there is something to [poll](Self::poll).
    pub fn start(input: File, waker: Waker) -> Self {
        let (sender, receiver) = mpsc::sync_channel(QUEUE);
        thread::spawn(move || {
            let send = |item| sender.send(item).map(|()| waker.wake_by_ref()).is_ok();
            let outcome = read(input, |chunk, damage| send(Ok(Input::Packets(chunk, damage))));
            send(outcome.map(Input::End));
        });
        Self(receiver)
    }

    /// The next thing read, if any. Do not call it again after the end, or an error.
    pub fn poll(&self) -> Result<Option<Input>, IngestError> {
        match self.0.try_recv() {
            Ok(item) => item.map(Some),
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => Err(io::Error::other("its reader has gone").into()),
        }
    }
}

/// Reads to the end, or until `deliver` says that nobody is listening.
fn read(mut input: File, deliver: impl Fn(Chunk, Damage) -> bool) -> Result<Damage, IngestError> {
    let mut schedule = input.metadata()?.is_file().then(Schedule::default);
    let (mut reader, mut buffer, began) = (Reader::default(), [0; READ_BYTES], Instant::now());
    loop {
        let len = match input.read(&mut buffer) {
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            len => len?,
        };
        for chunk in if len == 0 { reader.finish()? } else { reader.push(&buffer[..len])? } {
            if let Some(schedule) = &mut schedule {
                thread::sleep(schedule.due(&chunk.packets).saturating_sub(began.elapsed()));
            }
            if !deliver(chunk, reader.damage()) {
                return Ok(reader.damage());
            }
        }
        if len == 0 {
            return Ok(reader.damage());
        }
    }
}

/// Follows the first program clock in a file.
#[derive(Default)]
struct Schedule {
    last_reading: Option<(u16, Duration)>,
    elapsed: Duration,
}

impl Schedule {
    /// How long after the beginning these packets would have been live.
    fn due(&mut self, packets: &[u8]) -> Duration {
        for packet in packets.as_chunks().0.iter().map(Packet) {
            let Some(reading) = packet.clock() else { continue };
            let (pid, last) = self.last_reading.get_or_insert((packet.pid(), reading));
            if *pid == packet.pid() {
                let step = reading.checked_sub(*last).filter(|&step| step <= LONGEST_CLOCK_STEP);
                self.elapsed += step.unwrap_or_default();
                *last = reading;
            }
        }
        self.elapsed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ts::samples::clock_reading;

    #[test]
    fn a_file_is_paced_by_its_clock_and_carries_on_across_jumps() {
        let mut schedule = Schedule::default();
        let due_ms = [5_000, 5_040, 5_100, 0, 50, 900_000, 900_025]
            .map(|ms| schedule.due(&clock_reading(ms * 90)).as_millis());
        assert_eq!(due_ms, [0, 40, 100, 100, 150, 150, 175]);
    }
}
