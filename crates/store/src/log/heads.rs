//! Goes through a segment of generations, reading only the start of each record.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use swarmcast_proto::Manifest;
use swarmcast_proto::wire::manifest_fields::CLOCK_ZERO_S;

use super::frame::{HEADER_BYTES, Piece, pieces, record_len};

/// A frame's header and the longest manifest.
const HEAD_BYTES: usize = 512;

/// Each manifest, unchecked, with where its record lies. It ends at the first frame that cannot be read.
pub fn heads_in(segment: &File) -> impl Iterator<Item = (Range<u64>, Manifest)> {
    let (mut offset, mut head) = (0, [0; HEAD_BYTES]);
    let next = move || {
        let read = segment.read_at(&mut head, offset).ok()?;
        let bytes = offset..offset + (HEADER_BYTES + record_len(&head[..read])?) as u64;
        offset = bytes.end;
        Some(Manifest::of_record(&head[HEADER_BYTES..read]).map(|it| (bytes, it)))
    };
    std::iter::from_fn(next).flatten()
}

/// The signed date of the first intact keyframe, since 1970. It may be up to a second early.
pub fn first_keyframes_date(segment: &File) -> Option<Duration> {
    let manifest = heads_in(segment).filter(|(_, it)| it.keyframe).find_map(|(bytes, _)| {
        let mut framed = vec![0; (bytes.end - bytes.start) as usize];
        segment.read_exact_at(&mut framed, bytes.start).ok()?;
        let Piece::Record(record) = pieces(&framed).next()? else { return None };
        Manifest::of_record(record)
    })?;
    let zero = manifest.extensions.value(CLOCK_ZERO_S).unwrap_or(manifest.id.epoch.count);
    let micros = zero.checked_mul(1_000_000)?.checked_add_signed(manifest.time.as_micros());
    micros.map(Duration::from_micros)
}
