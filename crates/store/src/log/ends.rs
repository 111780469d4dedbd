//! How far each run of the origin has recorded. Without that, a log that has lost its end would look
//! like the log of an origin that was killed there.
//!
//! Each run has one slot in the file, which it overwrites after every sync of the log: a framed record
//! of a segment's number and its length, both u64 LE. The slots are not synced. After a power cut they
//! may therefore say less than the log holds, but never more.
//!
//! Each run's slot follows a [mark](NOTES_DELETIONS), until a release that writes none has had the folder.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::finding::{Finding, Flaw};
use super::frame::{HEADER_BYTES, Piece, frame, pieces};

const SLOT_BYTES: usize = HEADER_BYTES + 16;
/// The record which says that no segment has ever been deleted here without a note. Releases up to
/// 0.5 deleted the oldest with none, and pass over a record of this length.
const NOTES_DELETIONS: &[u8] = b"notes deletions";

/// The least length of each segment in which a run stopped, by the segment's number.
pub type Ends = BTreeMap<u64, u64>;

/// The file `log.ends`, beside the folder `log`.
pub struct EndsFile {
    segments: PathBuf,
    path: PathBuf,
    /// The open file, and the offset of this run's slot.
    slot: Option<(File, u64)>,
}

impl EndsFile {
    pub fn beside(segments: &Path) -> Self {
        Self { segments: segments.into(), path: segments.with_extension("ends"), slot: None }
    }

    /// Makes the file if it is missing, so that no crash leaves a log without one.
    pub fn create(&self) -> io::Result<()> {
        let file = File::create_new(&self.path)?;
        if fs::read_dir(&self.segments)?.next().is_none() {
            // Without it, a missing beginning is merely not called a flaw.
            let _ = file.write_all_at(&frame(NOTES_DELETIONS), 0);
        }
        File::open(std::path::absolute(&self.path)?.with_file_name(""))?.sync_all()
    }

    /// What its intact slots say, unless the file cannot be read.
    pub fn read(&self) -> Option<Ends> {
        let end_in = |slot| {
            let Piece::Record(record) = pieces(slot).next()? else { return None };
            let (segment, len) = record.split_first_chunk()?;
            Some((u64::from_le_bytes(*segment), u64::from_le_bytes(len.try_into().ok()?)))
        };
        let bytes = fs::read(&self.path).ok()?;
        Some(bytes.chunks(SLOT_BYTES).filter_map(end_in).collect())
    }

    /// Whether the oldest segments can have been deleted on purpose only if a note says so.
    pub fn notes_deletions(&self) -> bool {
        let (bytes, mark) = (fs::read(&self.path).unwrap_or_default(), frame(NOTES_DELETIONS));
        !bytes.is_empty() && bytes.chunks(2 * SLOT_BYTES).all(|run| run.starts_with(&mark))
    }

    /// A finding for each slot that cannot be read. One of zeros is a write that a power cut undid.
    pub fn damage(&self) -> Vec<Finding> {
        // A running origin may be overwriting its slot, which then differs from one read to the next.
        let [bytes, again] = [(); 2].map(|()| fs::read(&self.path).unwrap_or_default());
        let slots = bytes.chunks(SLOT_BYTES).zip(again.chunks(SLOT_BYTES)).enumerate();
        let damaged = slots.filter(|(_, (slot, again))| {
            let is_damaged = matches!(pieces(slot).next(), Some(Piece::Damaged(_)));
            is_damaged && slot == again && slot.iter().any(|&byte| byte != 0)
        });
        Vec::from_iter(damaged.map(|(nth, (slot, _))| Finding::Flawed {
            file: self.path.clone(),
            offset: nth * SLOT_BYTES,
            flaw: Flaw::Damaged(slot.len()),
        }))
    }

    pub fn write(&mut self, segment: u64, len: u64) -> io::Result<()> {
        let (file, offset) = match &self.slot {
            Some(slot) => slot,
            None => {
                let file = File::options().write(true).open(&self.path)?;
                let mut offset = file.metadata()?.len().next_multiple_of(SLOT_BYTES as u64);
                if offset.is_multiple_of(2 * SLOT_BYTES as u64) && self.notes_deletions() {
                    file.write_all_at(&frame(NOTES_DELETIONS), offset)?;
                    offset += SLOT_BYTES as u64;
                }
                self.slot.insert((file, offset))
            }
        };
        file.write_all_at(&frame(&[segment, len].map(u64::to_le_bytes).concat()), *offset)
    }
}
