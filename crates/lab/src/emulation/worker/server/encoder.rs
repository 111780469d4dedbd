//! Feeds an origin the lab's source in real time, by a named pipe for each rendition.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;

use rustix::fs::{CWD, Mode, OFlags, mkfifoat};
use swarmcast_proto::{Instant, TimeDelta};

use crate::scenario::Scenario;
use crate::source::Source;

pub struct Encoder {
    outputs: Vec<Output>,
    next_frame: u32,
    worst_lag: TimeDelta,
}

struct Output {
    source: Source,
    path: PathBuf,
    pipe: File,
    /// What waits for an origin that is not reading.
    unsent: VecDeque<u8>,
}

/// A pipe would hold up whoever copies the run's records.
impl Drop for Output {
    fn drop(&mut self) {
        let _ = std::fs::remove_file(&self.path);
    }
}

impl Encoder {
    /// Makes the `pipes`. The source never waits for an origin to start, so it begins at `first_frame`.
    pub fn open(scenario: &Scenario, pipes: &[PathBuf], first_frame: u32) -> io::Result<Self> {
        let open = |(rendition, path): (usize, &PathBuf)| {
            mkfifoat(CWD, path, Mode::RUSR | Mode::WUSR)?;
            // Opened both ways, a pipe need not wait for its reader.
            let flags = OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC;
            let pipe = rustix::fs::open(path, flags, Mode::empty())?.into();
            let source = Source::of_rendition(scenario, rendition).as_video();
            Ok(Output { source, path: path.clone(), pipe, unsent: VecDeque::new() })
        };
        let outputs = pipes.iter().enumerate().map(open).collect::<io::Result<_>>()?;
        Ok(Self { outputs, next_frame: first_frame, worst_lag: TimeDelta::ZERO })
    }

    /// Writes the frames that are due.
    pub fn poll(&mut self, now: Instant) -> io::Result<()> {
        let due = self.next_frame..Source::frame_from(now).min(self.outputs[0].source.frames());
        if !due.is_empty() {
            self.worst_lag = self.worst_lag.max(now - Source::time_of(due.start));
            self.next_frame = due.end;
        }
        for Output { source, pipe, unsent, .. } in &mut self.outputs {
            unsent.extend(due.clone().flat_map(|frame| source.frame(frame)));
            while !unsent.is_empty() {
                match pipe.write(unsent.make_contiguous()) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                    written => drop(unsent.drain(..written?)),
                }
            }
        }
        Ok(())
    }

    /// The longest that a frame has waited for the lab, since the last call.
    pub fn take_worst_lag(&mut self) -> TimeDelta {
        std::mem::take(&mut self.worst_lag)
    }
}
