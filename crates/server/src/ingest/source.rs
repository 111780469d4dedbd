//! An input, as bytes with the time at which they came.

use std::io::{self, ErrorKind, Read};
use std::os::fd::AsFd;

use swarmcast_proto::{Instant, TimeDelta};

use super::IngestTimestamper;
use crate::clock;

/// Small enough to pace a file smoothly.
pub const READ_BYTES: usize = 8 << 10;
/// Reads that may await the network thread. Beyond them, the writer is made to wait.
pub const QUEUE: usize = 256;

/// Some bytes, and the earliest that they can have come.
pub type TimestampedBytes = (Instant, Vec<u8>);

/// A whole input.
pub trait Source: Iterator<Item = io::Result<TimestampedBytes>> + Send + 'static {}

impl<T: Iterator<Item = io::Result<TimestampedBytes>> + Send + 'static> Source for T {}

/// Reads a pipe or a file.
pub struct PipeReader<R> {
    pub input: R,
    pub timestamper: IngestTimestamper,
}

impl<R: Read + AsFd> PipeReader<R> {
    /// Whether it can be read within `patience`. Time in which we stood still does not count.
    pub fn is_ready_within(&mut self, mut patience: TimeDelta) -> io::Result<bool> {
        const LONGEST_LOOK: TimeDelta = TimeDelta::millis(200);
        while patience > TimeDelta::ZERO {
            let before = clock::now();
            if self.timestamper.look(&self.input)? {
                return Ok(true);
            }
            patience = patience - (clock::now() - before).min(LONGEST_LOOK);
        }
        Ok(false)
    }

    fn read(&mut self) -> io::Result<Option<TimestampedBytes>> {
        let mut bytes = vec![0; READ_BYTES];
        loop {
            while !self.timestamper.look(&self.input)? {}
            match self.input.read(&mut bytes) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                len => bytes.truncate(len?),
            }
            return Ok((!bytes.is_empty()).then(|| (self.timestamper.earliest(), bytes)));
        }
    }
}

impl<R: Read + AsFd> Iterator for PipeReader<R> {
    type Item = io::Result<TimestampedBytes>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read().transpose()
    }
}
