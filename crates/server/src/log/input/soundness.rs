//! Checks that saved input can still be read, before the log that it stands in for is deleted.

use std::collections::BTreeMap;
use std::fs;
use std::ops::{Range, RangeInclusive};
use std::time::SystemTime;

use crate::log::disk::{Disk, Folder};
use crate::log::frame::{Piece, pieces};

/// Each segment is read once, so trimming the log reads about as much as it deletes.
#[derive(Default)]
pub struct Soundness {
    /// By number: the segment's length when it was read, and its [`Self::whole_bytes`].
    verdicts: BTreeMap<u64, (u64, Option<u64>)>,
}

impl Soundness {
    /// Whether those of the `segments` of `input` that were written `during` this time are
    /// undamaged. The log lags or leads the input a little, so one on each side counts too.
    pub fn holds(
        &mut self,
        input: &Folder,
        segments: Range<u64>,
        during: RangeInclusive<SystemTime>,
    ) -> bool {
        let segments = Vec::from_iter(segments);
        let finished_before =
            |time| segments.partition_point(|&it| input.written_at(it) < Some(time));
        let first = finished_before(*during.start()).saturating_sub(1);
        let end = segments.len().min(finished_before(*during.end()) + 2);
        let synced = input.ends().unwrap_or_default();
        segments[first.min(end)..end].iter().all(|number| {
            // Only `--retain` can have taken it, or its cover would not count.
            let Ok(len) = input.path_of(*number).metadata().map(|it| it.len()) else { return true };
            // A full disk leaves part of a record at the end of the last, which no cover counts on.
            let needed = if Some(number) == segments.last() { 0 } else { len };
            let needed = needed.max(synced.get(number).copied().unwrap_or(0));
            self.whole_bytes(input, *number, len).is_some_and(|whole| whole >= needed)
        })
    }

    /// The bytes of whole records in a segment of this `len`, unless it is damaged.
    fn whole_bytes(&mut self, input: &Folder, number: u64, len: u64) -> Option<u64> {
        if let Some(&(_, whole)) = self.verdicts.get(&number).filter(|it| it.0 == len) {
            return whole;
        }
        let add = |sum, piece: Piece| match piece {
            Piece::Record(_) => Some(sum + piece.span() as u64),
            Piece::Torn(_) => Some(sum),
            Piece::Damaged(_) => None,
        };
        let bytes = fs::read(input.path_of(number)).ok();
        let whole = bytes.and_then(|bytes| pieces(&bytes).try_fold(0, add));
        self.verdicts.insert(number, (len, whole));
        whole
    }
}
