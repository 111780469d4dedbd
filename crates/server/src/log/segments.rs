//! An append-only sequence of opaque records, in segments, of which the oldest are deleted.

use std::collections::VecDeque;
use std::io;

use super::disk::Disk;
use super::frame::{Piece, frame, pieces};

/// Recovery and export read a segment whole, so none may be large.
const LARGEST_SEGMENT_BYTES: u64 = 16 << 20;
/// Retention lets go of one segment at a time, so of at most this fraction of the log.
const FEWEST_SEGMENTS: u64 = 8;

/// What an earlier run left behind.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Recovered {
    /// The newest intact record.
    pub last: Option<Vec<u8>>,
    /// Torn or damaged bytes that followed it, and have been cut off.
    pub discarded_bytes: u64,
}

/// The writing end.
pub struct Segments<D> {
    disk: D,
    retention_bytes: u64,
    /// Each segment's number and length, oldest first.
    held: VecDeque<(u64, u64)>,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// Each run starts a segment of its own, and so never rewrites a sector of an earlier one.
    Fresh,
    Writing,
    /// After a failed sync the kernel may drop the data and let the next sync succeed.
    Failed,
}

impl<D: Disk> Segments<D> {
    /// Cuts off whatever follows the last intact record. Damage further back is left as it is.
    pub fn recover(mut disk: D, retention_bytes: u64) -> io::Result<(Self, Recovered)> {
        let mut held = VecDeque::from(disk.list()?);
        let mut recovered = Recovered::default();
        while let Some((number, len)) = held.pop_back() {
            let bytes = disk.read(number)?;
            let Some((record, end)) = last_record(&bytes) else {
                recovered.discarded_bytes += len;
                disk.remove(number)?;
                continue;
            };
            // Synced even if whole: the last run may have been killed between write and sync.
            disk.truncate(number, end)?;
            disk.sync()?;
            held.push_back((number, end));
            recovered.discarded_bytes += len.saturating_sub(end);
            recovered.last = Some(record.to_vec());
            break;
        }
        Ok((Self { disk, retention_bytes, held, state: State::Fresh }, recovered))
    }

    /// Appends `records`, and returns once they are durable. After one failure it always fails.
    pub fn commit(&mut self, records: impl Iterator<Item = Vec<u8>>) -> io::Result<()> {
        if self.state == State::Failed {
            return Err(io::Error::other("an earlier write failed"));
        }
        self.write(records).inspect_err(|_| self.state = State::Failed)
    }

    fn write(&mut self, records: impl Iterator<Item = Vec<u8>>) -> io::Result<()> {
        for record in records {
            let framed = frame(&record);
            let filled = self.held.back().map_or(0, |&(_, len)| len) + framed.len() as u64;
            if self.state == State::Fresh || filled > self.segment_bytes() {
                self.start_segment()?;
            }
            self.disk.append(&framed)?;
            self.held.back_mut().expect("a segment was started").1 += framed.len() as u64;
        }
        self.sync()
    }

    fn sync(&mut self) -> io::Result<()> {
        if self.state == State::Writing { self.disk.sync() } else { Ok(()) }
    }

    /// Room is made first, so that the log never outgrows its retention. The newest segment is
    /// spared, because it tells the next run which epoch to exceed.
    fn start_segment(&mut self) -> io::Result<()> {
        self.sync()?;
        let mut needed = self.held.iter().map(|&(_, len)| len).sum::<u64>() + self.segment_bytes();
        while needed > self.retention_bytes && self.held.len() > 1 {
            let (oldest, len) = self.held.pop_front().expect("more than one is held");
            self.disk.remove(oldest)?;
            needed -= len;
        }
        let number = self.held.back().map_or(0, |&(number, _)| number.saturating_add(1));
        self.disk.create(number)?;
        self.disk.sync_names()?;
        self.held.push_back((number, 0));
        self.state = State::Writing;
        Ok(())
    }

    fn segment_bytes(&self) -> u64 {
        (self.retention_bytes / FEWEST_SEGMENTS).min(LARGEST_SEGMENT_BYTES)
    }
}

/// The last intact record of a segment, and where it ends.
fn last_record(segment: &[u8]) -> Option<(&[u8], u64)> {
    let mut end = 0;
    let records = pieces(segment).filter_map(|piece| {
        end += piece.span() as u64;
        if let Piece::Record(record) = piece { Some((record, end)) } else { None }
    });
    records.last()
}
