//! An append-only sequence of opaque records, in segments, of which the oldest are deleted.

use std::collections::VecDeque;
use std::io;

use super::disk::Disk;
use super::frame::{Piece, frame, pieces};

/// Recovery and export read a segment whole, so none may be large.
pub const LARGEST_SEGMENT_BYTES: u64 = 16 << 20;
/// Retention lets go of one segment at a time, so of at most this fraction of the log.
const FEWEST_SEGMENTS: u64 = 8;

/// What an earlier run left behind.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Recovered {
    /// The newest intact record.
    pub last: Option<Vec<u8>>,
    /// Bytes that follow it and cannot be read. They are still there.
    pub damaged_bytes: u64,
    /// The bytes of a last write that never finished, which have been cut off.
    pub discarded_bytes: u64,
}

/// The writing end.
pub struct Segments<D> {
    disk: D,
    retention_bytes: u64,
    segment_bytes: u64,
    /// Each segment's number and length, oldest first.
    held: VecDeque<(u64, u64)>,
    /// The segment with the newest intact record, which tells the next run which epoch to exceed.
    spared: u64,
    /// The least number for a new segment. To use that of a lost one again would hide the loss.
    least_number: u64,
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
    /// Cuts off a last write that never finished. Whatever else cannot be read is left as it is:
    /// it may have been confirmed, and a repaired disk or another release may read it.
    pub fn recover(mut disk: D, retention_bytes: u64) -> io::Result<(Self, Recovered)> {
        let mut held = VecDeque::from(disk.list()?);
        let (mut recovered, ends) = (Recovered::default(), disk.ends().unwrap_or_default());
        let least_number = ends.last_key_value().map_or(0, |(number, _)| number.saturating_add(1));
        if let Some((number, _)) = held.pop_back() {
            let bytes = disk.read(number)?;
            // Part of a record that was confirmed is no unfinished write.
            if ends.get(&number).is_none_or(|&end| end <= bytes.len() as u64) {
                recovered.discarded_bytes = torn_bytes(&bytes);
            }
            let kept = bytes.len() as u64 - recovered.discarded_bytes;
            if last_record(&bytes).0.is_some() {
                // Synced even if whole: the last run may have been killed between write and sync.
                disk.truncate(number, kept)?;
                disk.sync()?;
            }
            match kept {
                0 => disk.remove(number)?,
                _ => held.push_back((number, kept)),
            }
        }
        let mut spared = held.back().map_or(0, |&(number, _)| number);
        for &(number, _) in held.iter().rev() {
            let bytes = disk.read(number)?;
            let (record, bytes_after) = last_record(&bytes);
            recovered.damaged_bytes += bytes_after;
            if let Some(record) = record {
                (recovered.last, spared) = (Some(record.to_vec()), number);
                break;
            }
        }
        let segment_bytes = (retention_bytes / FEWEST_SEGMENTS).min(LARGEST_SEGMENT_BYTES);
        let state = State::Fresh;
        Ok((
            Self { disk, retention_bytes, segment_bytes, held, spared, least_number, state },
            recovered,
        ))
    }

    pub fn set_segment_bytes(&mut self, bytes: u64) {
        self.segment_bytes = bytes;
    }

    pub fn disk_mut(&mut self) -> &mut D {
        &mut self.disk
    }

    /// The number that the next new segment will have.
    pub fn next_number(&self) -> u64 {
        let number = self.held.back().map_or(0, |&(number, _)| number.saturating_add(1));
        number.max(self.least_number)
    }

    /// The lowest segment that may yet be written to.
    pub fn open_number(&self) -> u64 {
        self.next_number() - u64::from(self.state == State::Writing)
    }

    /// Appends `records`, which become durable with the next commit.
    pub fn append(&mut self, records: impl IntoIterator<Item = Vec<u8>>) -> io::Result<()> {
        if self.state == State::Failed {
            return Err(io::Error::other("an earlier write failed"));
        }
        self.write(records.into_iter()).inspect_err(|_| self.state = State::Failed)
    }

    /// Appends `records`, and returns once they are durable. After one failure it always fails.
    pub fn commit(&mut self, records: impl Iterator<Item = Vec<u8>>) -> io::Result<()> {
        self.append(records)?;
        self.sync().inspect_err(|_| self.state = State::Failed)?;
        if let (State::Writing, Some(&(number, len))) = (self.state, self.held.back()) {
            self.disk.note_end(number, len);
        }
        Ok(())
    }

    fn write(&mut self, records: impl Iterator<Item = Vec<u8>>) -> io::Result<()> {
        for record in records {
            let framed = frame(&record);
            let filled = self.held.back().map_or(0, |&(_, len)| len) + framed.len() as u64;
            if self.state == State::Fresh || filled > self.segment_bytes {
                self.start_segment()?;
            }
            self.disk.append(&framed)?;
            let (number, len) = self.held.back_mut().expect("a segment was started");
            *len += framed.len() as u64;
            self.spared = *number;
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        if self.state == State::Writing { self.disk.sync() } else { Ok(()) }
    }

    /// Room is made first, so that the log never outgrows its retention.
    fn start_segment(&mut self) -> io::Result<()> {
        self.sync()?;
        let mut needed = self.held.iter().map(|&(_, len)| len).sum::<u64>() + self.segment_bytes;
        while let Some(&(oldest, len)) = self.held.front()
            && needed > self.retention_bytes
            && oldest < self.spared
        {
            self.held.pop_front();
            self.disk.remove(oldest)?;
            needed -= len;
        }
        let number = self.next_number();
        self.disk.create(number)?;
        self.disk.sync_names()?;
        self.held.push_back((number, 0));
        self.state = State::Writing;
        Ok(())
    }
}

/// The length of the unfinished write that a segment ends in. After damage, what looks like one
/// may be any bytes at all.
fn torn_bytes(segment: &[u8]) -> u64 {
    match Vec::from_iter(pieces(segment))[..] {
        [Piece::Torn(len)] | [.., Piece::Record(_), Piece::Torn(len)] => len as u64,
        _ => 0,
    }
}

/// The last intact record of a segment, and how many bytes follow it.
fn last_record(segment: &[u8]) -> (Option<&[u8]>, u64) {
    pieces(segment).fold((None, 0), |(last, bytes_after), piece| match piece {
        Piece::Record(record) => (Some(record), 0),
        _ => (last, bytes_after + piece.span() as u64),
    })
}
