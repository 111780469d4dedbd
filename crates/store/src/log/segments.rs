//! An append-only sequence of opaque records, in segments. It deletes no record.

use std::io;

use super::disk::Disk;
use super::ends::Ends;
use super::frame::{Piece, frame, pieces, unfinished_bytes};

/// Recovery and export read a segment whole, so none may be large.
pub const LARGEST_SEGMENT_BYTES: u64 = 16 << 20;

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
    segment_bytes: u64,
    /// The newest segment's number and length.
    newest: Option<(u64, u64)>,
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
    /// New segments will have up to `segment_bytes`, or [`LARGEST_SEGMENT_BYTES`] if that is less.
    pub fn recover(mut disk: D, segment_bytes: u64) -> io::Result<(Self, Recovered)> {
        let mut held = disk.list()?;
        let (mut recovered, ends) = (Recovered::default(), disk.ends());
        let last_end = ends.as_ref().and_then(Ends::last_key_value);
        let least_number = last_end.map_or(0, |(number, _)| number.saturating_add(1));
        if let Some((number, _)) = held.pop() {
            let bytes = disk.read(number)?;
            recovered.discarded_bytes = torn_bytes(&bytes, number, ends.as_ref()) as u64;
            let kept = bytes.len() as u64 - recovered.discarded_bytes;
            if last_record(&bytes).0.is_some() {
                // Synced even if whole: the last run may have been killed between write and sync.
                disk.truncate(number, kept)?;
                disk.sync()?;
            }
            match kept {
                0 => disk.remove(number)?,
                _ => held.push((number, kept)),
            }
        }
        for &(number, _) in held.iter().rev() {
            let bytes = disk.read(number)?;
            let (record, bytes_after) = last_record(&bytes);
            recovered.damaged_bytes += bytes_after;
            if let Some(record) = record {
                recovered.last = Some(record.to_vec());
                break;
            }
        }
        let segment_bytes = segment_bytes.min(LARGEST_SEGMENT_BYTES);
        let (newest, state) = (held.pop(), State::Fresh);
        Ok((Self { disk, segment_bytes, newest, least_number, state }, recovered))
    }

    pub fn set_segment_bytes(&mut self, bytes: u64) {
        self.segment_bytes = bytes;
    }

    pub fn disk_mut(&mut self) -> &mut D {
        &mut self.disk
    }

    /// The number that the next new segment will have.
    pub fn next_number(&self) -> u64 {
        let number = self.newest.map_or(0, |(number, _)| number.saturating_add(1));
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
        if let (State::Writing, Some((number, len))) = (self.state, self.newest) {
            self.disk.note_end(number, len);
        }
        Ok(())
    }

    /// Has the next record begin a segment.
    pub fn end_segment(&mut self) -> io::Result<()> {
        self.commit(std::iter::empty())?;
        self.state = State::Fresh;
        Ok(())
    }

    fn write(&mut self, records: impl Iterator<Item = Vec<u8>>) -> io::Result<()> {
        for record in records {
            let framed = frame(&record);
            let filled = self.newest.map_or(0, |(_, len)| len) + framed.len() as u64;
            if self.state == State::Fresh || filled > self.segment_bytes {
                self.start_segment()?;
            }
            self.disk.append(&framed)?;
            let (_, len) = self.newest.as_mut().expect("a segment was started");
            *len += framed.len() as u64;
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        if self.state == State::Writing { self.disk.sync() } else { Ok(()) }
    }

    fn start_segment(&mut self) -> io::Result<()> {
        self.sync()?;
        let number = self.next_number();
        self.disk.create(number)?;
        self.disk.sync_names()?;
        self.newest = Some((number, 0));
        self.state = State::Writing;
        Ok(())
    }
}

/// The length of the unfinished write at the end of the newest `segment`, which has this `number`.
/// Nothing that `ends` show to have been confirmed is one. Without them, zeros may have been.
pub fn torn_bytes(segment: &[u8], number: u64, ends: Option<&Ends>) -> usize {
    let len = unfinished_bytes(segment);
    let (kept, rest) = segment.split_at(segment.len() - len);
    let is_unconfirmed = match ends {
        Some(ends) => ends.get(&number).is_none_or(|&end| end <= kept.len() as u64),
        None => matches!(pieces(rest).next(), Some(Piece::Torn(_))),
    };
    if is_unconfirmed { len } else { 0 }
}

/// The last intact record of a segment, and how many bytes follow it.
fn last_record(segment: &[u8]) -> (Option<&[u8]>, u64) {
    pieces(segment).fold((None, 0), |(last, bytes_after), piece| match piece {
        Piece::Record(record) => (Some(record), 0),
        _ => (last, bytes_after + piece.span() as u64),
    })
}
