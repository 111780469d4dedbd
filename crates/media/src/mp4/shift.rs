//! Moves a chunk in time, without moving any of its bytes.

use super::boxes::{self, take_version_and_flags};
use super::init::Init;
use crate::bytes::{take_u32, take_uint};
use crate::frame::TICKS_PER_S;

/// A chunk and the `emsg` boxes before it, `ticks` later. `None` if a time no longer fits its field.
pub fn shifted(chunk: &[u8], init: &Init, ticks: i64) -> Option<Vec<u8>> {
    shifted_by_track(chunk, init, |_| ticks)
}

/// The same, by the `ticks` for each track's id. Events have none.
pub fn shifted_by_track(
    chunk: &[u8],
    init: &Init,
    ticks: impl Fn(Option<u32>) -> i64,
) -> Option<Vec<u8>> {
    let mut shifted = chunk.to_vec();
    let mut shift = |field: &[u8], timescale: u32, ticks: i64| {
        // Rounded up, so that no track steps back.
        let step = -(-i128::from(ticks) * i128::from(timescale)).div_euclid(TICKS_PER_S.into());
        let time = (i128::from(take_uint(&mut &field[..], field.len())?) + step).max(0);
        let (at, bytes) = (field.as_ptr().addr() - chunk.as_ptr().addr(), time.to_be_bytes());
        (time >> (8 * field.len()) == 0).then(|| {
            shifted[at..at + field.len()].copy_from_slice(&bytes[bytes.len() - field.len()..]);
        })
    };
    for traf in boxes::all(boxes::find(chunk, &[b"moof"])?, b"traf") {
        if let Some((id, field)) = decoding_time(traf)
            && let Some(timescale) = init.timescale_of(id)
        {
            shift(field, timescale, ticks(Some(id)))?;
        }
    }
    for (field, timescale) in boxes::all(chunk, b"emsg").filter_map(event_time) {
        shift(field, timescale, ticks(None))?;
    }
    Some(shifted)
}

/// A track's id, and the field that dates its part of a chunk.
fn decoding_time(traf: &[u8]) -> Option<(u32, &[u8])> {
    let id = take_u32(&mut boxes::find(traf, &[b"tfhd"])?.get(4..)?)?;
    let mut tfdt = boxes::find(traf, &[b"tfdt"])?;
    let (version, _) = take_version_and_flags(&mut tfdt)?;
    Some((id, tfdt.get(..if version == 0 { 4 } else { 8 })?))
}

/// The field that dates an event, and its timescale. One of version 0 is dated from its chunk, and moves with it.
fn event_time(mut emsg: &[u8]) -> Option<(&[u8], u32)> {
    take_version_and_flags(&mut emsg).filter(|&(version, _)| version == 1)?;
    let timescale = take_u32(&mut emsg)?;
    Some((emsg.get(..8)?, timescale))
}
