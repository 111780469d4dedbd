//! Completing the swarm's copy of an object with a range from the CDN, which also shows that the two agree.

use std::ops::Range;

use crate::store::StoredObject;

/// A range includes this much of what the swarm brought.
const OVERLAP_BYTES: usize = 256;
/// And this much of an object that may be other video. See journals 632 and 820.
const CHECKED_BYTES: usize = 1_024;
/// With less of an object than this, asking for only the rest is not worth a second kind of request.
const LEAST_USEFUL_BYTES: usize = 8_192;

/// Offsets are within the object.
pub(crate) struct Splice {
    /// What the CDN is asked for.
    pub asked: Range<usize>,
    /// How many bytes it should send.
    expected_bytes: usize,
    /// What both have.
    overlap: Range<usize>,
}

pub(crate) enum Misfit {
    RangeIgnored,
    /// The origin fetched it before all of it was there.
    Longer,
    OtherBytes,
}

/// Whether the `CHECKED_BYTES` from `start` are mostly padding, which any two segments may have in common.
fn is_padding(bytes: &[u8], start: usize) -> bool {
    let mut is_seen = [false; 256];
    bytes[start..].iter().take(CHECKED_BYTES).for_each(|&byte| is_seen[usize::from(byte)] = true);
    is_seen.iter().filter(|&&it| it).count() < 128
}

/// Where the last stretch ends that is not.
fn end_of_coded_data(bytes: &[u8]) -> usize {
    let mut end = bytes.len();
    while end >= 2 * CHECKED_BYTES && is_padding(bytes, end - CHECKED_BYTES) {
        end -= CHECKED_BYTES;
    }
    end
}

impl Splice {
    /// `None` if the whole had better be fetched. An object that `is_byte_range` has its length from the playlist.
    pub fn plan(object: &StoredObject, is_doubtful: bool, is_byte_range: bool) -> Option<Self> {
        let missing = object.missing();
        let held = object.total - missing.len();
        if !missing.is_empty() && held < LEAST_USEFUL_BYTES {
            return None;
        }
        let overlap_bytes = held.min(if is_doubtful { CHECKED_BYTES } else { OVERLAP_BYTES });
        let beginning = &object.bytes[..missing.start];
        let checked = if is_doubtful { end_of_coded_data(beginning) } else { beginning.len() };
        let start = checked.saturating_sub(overlap_bytes);
        let end = match missing.is_empty() {
            true => checked,
            false => object.total.min(missing.end + overlap_bytes),
        };
        let overlap_start = if beginning.is_empty() { end - overlap_bytes } else { start };
        if is_doubtful && is_padding(&object.bytes, overlap_start) {
            return None;
        }
        // One byte more shows whether the CDN's begins alike, and is longer.
        let is_length_open = end == object.total && !is_byte_range;
        Some(Self {
            asked: start..end + usize::from(is_length_open),
            expected_bytes: end - start,
            overlap: overlap_start..overlap_start + overlap_bytes,
        })
    }

    /// Puts the CDN's `answer` into the object's `bytes`.
    pub fn complete(&self, bytes: &mut [u8], answer: &[u8]) -> Result<(), Misfit> {
        if answer.len() > self.asked.len() {
            return Err(Misfit::RangeIgnored);
        }
        let start = self.asked.start;
        if answer.len() < self.expected_bytes
            || !answer[self.overlap.start - start..].starts_with(&bytes[self.overlap.clone()])
        {
            return Err(Misfit::OtherBytes);
        }
        if answer.len() > self.expected_bytes {
            return Err(Misfit::Longer);
        }
        bytes[start..][..answer.len()].copy_from_slice(answer);
        Ok(())
    }
}
