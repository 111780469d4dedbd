//! Checks that saved input can still be read, before the log that it stands in for is deleted.
//!
//! Nothing says exactly which input a segment of the log was made from, so all of its cover's must
//! be sound. See journal 1702.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;

use crate::log::disk::{Disk, Folder};
use crate::log::frame::{Piece, pieces};

/// What is known of some input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Sound,
    Unsound,
    /// More of it has to be read.
    Pending,
}

/// A segment is read again only if its file has changed.
#[derive(Default)]
pub struct Soundness {
    readings: BTreeMap<u64, Reading>,
}

struct Reading {
    /// The file's length, and the seconds and nanoseconds of its last change.
    version: (u64, i64, i64),
    /// The bytes of its whole records, unless it is damaged.
    whole_bytes: Option<u64>,
}

impl Soundness {
    /// Judges these `segments` of `input`. It takes what it reads from `allowance`, and stops when
    /// that is spent.
    pub fn check(&mut self, input: &Folder, segments: Range<u64>, allowance: &mut u64) -> Verdict {
        let synced = input.ends().unwrap_or_default();
        for number in segments.clone() {
            let Ok(file) = input.path_of(number).metadata() else { return Verdict::Unsound };
            let version = (file.len(), file.ctime(), file.ctime_nsec());
            if self.readings.get(&number).is_none_or(|it| it.version != version) {
                if *allowance == 0 {
                    return Verdict::Pending;
                }
                *allowance = allowance.saturating_sub(file.len());
                // A failure may pass, as a lack of descriptors does, so it is not remembered.
                let Ok(bytes) = fs::read(input.path_of(number)) else { return Verdict::Unsound };
                self.readings.insert(number, Reading { version, whole_bytes: whole_bytes(&bytes) });
            }
            // A full disk leaves part of a record at the end of the last, which no cover counts on.
            let needed = if number + 1 == segments.end { 1 } else { file.len().max(1) };
            let needed = needed.max(synced.get(&number).copied().unwrap_or(0));
            if self.readings[&number].whole_bytes < Some(needed) {
                return Verdict::Unsound;
            }
        }
        Verdict::Sound
    }

    /// The segments below this one have been deleted.
    pub fn forget_below(&mut self, segment: u64) {
        self.readings = self.readings.split_off(&segment);
    }
}

fn whole_bytes(segment: &[u8]) -> Option<u64> {
    pieces(segment).try_fold(0, |sum, piece| match piece {
        Piece::Record(_) => Some(sum + piece.span() as u64),
        Piece::Torn(_) => Some(sum),
        Piece::Damaged(_) => None,
    })
}
