//! A fragmented MP4 may list its first samples in its `moov`, as ffmpeg's does without `empty_moov`.
//! Those tables would be false before any other chunk, so they are made into a `moof`.

use std::iter;

use super::boxes::{self, FourCc, take_version_and_flags, words, write};
use super::chunk::{
    COMPOSITION_OFFSET, DATA_OFFSET, DEFAULT_BASE_IS_MOOF, MAX_SAMPLES, SAMPLE_DURATION,
    SAMPLE_FLAGS, SAMPLE_SIZE,
};
use super::init::word_after_dates;
use super::write::{DEPENDENT, INDEPENDENT, VERSION_1, empty_tables};
use crate::bytes::{take_u32, take_uint};

const TABLES: &[&FourCc] = &[b"mdia", b"minf", b"stbl"];

fn traks(init: &[u8]) -> impl Iterator<Item = &[u8]> {
    boxes::all(boxes::find(init, &[b"moov"]).unwrap_or_default(), b"trak")
}

fn sample_count(trak: &[u8]) -> Option<u32> {
    take_u32(&mut boxes::find(boxes::find(trak, TABLES)?, &[b"stsz"])?.get(8..)?)
}

/// Whether this `ftyp` and `moov` list any.
pub fn are_in(init: &[u8]) -> bool {
    traks(init).any(|it| sample_count(it) > Some(0))
}

/// The same with empty tables, and with no duration, which was only that of the listed samples.
pub fn removed_from(init: &[u8]) -> Vec<u8> {
    emptied(init, &[b"moov", b"trak", b"mdia", b"minf"])
}

/// `path` leads from these boxes to the parent of the tables.
fn emptied(bytes: &[u8], path: &[&FourCc]) -> Vec<u8> {
    let rewrite = |(kind, body): (FourCc, &[u8])| {
        let mut body = match &kind {
            kind if path.first() == Some(&kind) => emptied(body, &path[1..]),
            b"stbl" => {
                let kept = boxes::children(body).filter(|it| matches!(&it.0, b"stsd" | b"sgpd"));
                kept.flat_map(|(kind, body)| write(&kind, &[body])).chain(empty_tables()).collect()
            }
            _ => body.to_vec(),
        };
        let duration = match (&kind, body.first()) {
            (b"mvhd" | b"mdhd", Some(0)) => 16..20,
            (b"mvhd" | b"mdhd", _) => 24..32,
            (b"tkhd", Some(0)) => 20..24,
            (b"tkhd", _) => 28..36,
            _ => 0..0,
        };
        body.get_mut(duration).unwrap_or_default().fill(0);
        write(&kind, &[&body])
    };
    boxes::children(bytes).flat_map(rewrite).collect()
}

/// The `moof` for the `mdat` that follows this `init`. `None` if the tables make no sense, or the samples are encrypted.
pub fn as_moof(init: &[u8]) -> Option<Vec<u8>> {
    let moof = |moof_len: usize| {
        let mut body = write(b"mfhd", &[&[0; 8]]);
        for trak in traks(init).filter(|it| sample_count(it) > Some(0)) {
            body.extend(traf(trak, |place| place.checked_sub(init.len())?.checked_add(moof_len))?);
        }
        Some(write(b"moof", &[&body]))
    };
    // The offsets count from the `moof`, whose length does not depend on them.
    moof(moof(0)?.len())
}

/// `moved` gives the place in the chunk of a place in the file.
fn traf(trak: &[u8], moved: impl Fn(usize) -> Option<usize>) -> Option<Vec<u8>> {
    let (stbl, count) = (boxes::find(trak, TABLES)?, sample_count(trak)? as usize);
    if count > MAX_SAMPLES || boxes::find(stbl, &[b"saiz"]).is_some() {
        return None;
    }
    let (mut stsz, keyframes) = (boxes::find(stbl, &[b"stsz"])?.get(4..)?, rows(stbl, b"stss", 4));
    let (common_size, _) = (take_u32(&mut stsz)?, take_u32(&mut stsz)?);
    let for_each_sample = |kind| {
        let runs = rows::<2>(stbl, kind, 4).unwrap_or_default().into_iter();
        runs.flat_map(|[count, value]| iter::repeat_n(value as u32, count))
    };
    let (mut durations, mut offsets) = (for_each_sample(b"stts"), for_each_sample(b"ctts"));
    let mut samples = Vec::new();
    for number in 1..=count {
        let size = if common_size > 0 { common_size } else { take_u32(&mut stsz)? };
        let is_keyframe = keyframes.as_ref().is_none_or(|it| it.contains(&[number]));
        let flags = if is_keyframe { INDEPENDENT } else { DEPENDENT };
        samples.push([durations.next()?, size, flags, offsets.next().unwrap_or(0)]);
    }

    let id = word_after_dates(boxes::find(trak, &[b"tkhd"])?)?;
    let mut body = write(b"tfhd", &[&words(&[DEFAULT_BASE_IS_MOOF, id])]);
    body.extend(write(b"tfdt", &[&words(&[VERSION_1, 0, 0])]));
    let places = rows(stbl, b"stco", 4).or_else(|| rows(stbl, b"co64", 8))?;
    let (run_lengths, mut rest) = (rows(stbl, b"stsc", 4)?, &samples[..]);
    for (number, [place]) in (1..).zip(places) {
        let [_, len, _] = *run_lengths.iter().rfind(|[first, _, _]| *first <= number)?;
        let fields = SAMPLE_DURATION | SAMPLE_SIZE | SAMPLE_FLAGS | COMPOSITION_OFFSET;
        let (run, offset) = (rest.split_off(..len)?, i32::try_from(moved(place)?).ok()?);
        let header = words(&[VERSION_1 | DATA_OFFSET | fields, len as u32, offset as u32]);
        body.extend(write(b"trun", &[&header, &words(run.as_flattened())]));
    }
    rest.is_empty().then(|| write(b"traf", &[&body]))
}

/// Those of the table of this `kind`, whose `N` fields each have so many `bytes`.
fn rows<const N: usize>(stbl: &[u8], kind: &FourCc, bytes: usize) -> Option<Vec<[usize; N]>> {
    let mut table = boxes::find(stbl, &[kind])?;
    let (_, count) = (take_version_and_flags(&mut table)?, take_u32(&mut table)? as usize);
    let rows = table.chunks_exact(N * bytes).take(count.min(MAX_SAMPLES));
    Some(
        rows.map(|mut it| [(); N].map(|()| take_uint(&mut it, bytes).unwrap_or(0) as usize))
            .collect(),
    )
}
