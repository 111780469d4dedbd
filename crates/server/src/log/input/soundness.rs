//! Checks that saved input can still be read, before the log that it stands in for is deleted.

use std::collections::BTreeMap;
use std::fs;
use std::ops::{Range, RangeInclusive};
use std::time::SystemTime;

use crate::log::disk::Folder;
use crate::log::frame::{Piece, pieces};

/// Each segment is read once, so trimming the log reads about as much as it deletes.
#[derive(Default)]
pub struct Soundness {
    /// By number: the segment's length when it was read, and whether it was sound.
    verdicts: BTreeMap<u64, (u64, bool)>,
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
        segments[first.min(end)..end].iter().all(|&number| self.is_sound(input, number))
    }

    fn is_sound(&mut self, input: &Folder, number: u64) -> bool {
        let path = input.path_of(number);
        // Only `--retain` can have taken it, or its cover would not count.
        let Ok(len) = path.metadata().map(|it| it.len()) else { return true };
        if let Some(&(_, verdict)) = self.verdicts.get(&number).filter(|it| it.0 == len) {
            return verdict;
        }
        // A full disk leaves part of a record at the end, which no cover counts on.
        let is_whole = |piece| matches!(piece, Piece::Record(_) | Piece::Torn(_));
        let bytes = fs::read(path);
        let verdict = bytes.as_ref().is_ok_and(|bytes| pieces(bytes).all(is_whole));
        self.verdicts.insert(number, (len, verdict));
        verdict
    }
}
