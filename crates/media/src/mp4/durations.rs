//! Changes how long a track's samples are said to last, without moving any of a chunk's bytes.

use super::boxes::{self, take_version_and_flags};
use super::chunk::{
    DATA_OFFSET, DEFAULT_DURATION, FIRST_SAMPLE_FLAGS, SAMPLE_DESCRIPTION_INDEX, SAMPLE_DURATION,
};
use crate::bytes::take_u32;

/// The flags of `trun` that each add a field to every sample.
const SAMPLE_FIELDS: u32 = 0xf00;

/// A parsed `chunk`, with one `duration` for all of a track's samples. `None` if it has no field for some.
pub fn with_durations(chunk: &[u8], track_id: u32, duration: u32) -> Option<Vec<u8>> {
    let (mut changed, bytes_of) = (chunk.to_vec(), |flags: u32| 4 * flags.count_ones() as usize);
    let mut set = |fields: &[u8]| {
        let at = fields.get(..4)?.as_ptr().addr() - chunk.as_ptr().addr();
        changed[at..at + 4].copy_from_slice(&duration.to_be_bytes());
        Some(())
    };
    for traf in boxes::all(boxes::find(chunk, &[b"moof"])?, b"traf") {
        let mut tfhd = boxes::find(traf, &[b"tfhd"])?;
        let ((_, defaults), id) = (take_version_and_flags(&mut tfhd)?, take_u32(&mut tfhd)?);
        for mut trun in boxes::all(traf, b"trun").filter(|_| id == track_id) {
            let (_, flags) = take_version_and_flags(&mut trun)?;
            if flags & SAMPLE_DURATION == 0 {
                let field = tfhd.get(bytes_of(defaults & SAMPLE_DESCRIPTION_INDEX)..);
                set(field.filter(|_| defaults & DEFAULT_DURATION != 0)?)?;
            } else {
                let samples =
                    trun.get(4 + bytes_of(flags & (DATA_OFFSET | FIRST_SAMPLE_FLAGS))..)?;
                samples.chunks_exact(bytes_of(flags & SAMPLE_FIELDS)).try_for_each(&mut set)?;
            }
        }
    }
    Some(changed)
}
