//! Reads a chunk: where its samples are, and when each is decoded and shown.

use std::ops::Range;
use std::time::Duration;

use super::boxes::{self, take_version_and_flags};
use super::init::{Defaults, Init, Kind, Track};
use crate::TimedEvent;
use crate::bytes::{take_u32, take_uint};
use crate::frame::TICKS_PER_S;

/// A run can claim any number of samples in a few bytes.
pub(super) const MAX_SAMPLES: usize = 4_096;
/// A longer chunk has a jump in its timestamps.
const MAX_DURATION: Duration = Duration::from_secs(30);
/// Thousands of years, and small enough that sums of times cannot overflow.
pub(super) const MAX_TICKS: i128 = 1 << 55;

/// The flags of `tfhd`.
const BASE_DATA_OFFSET: u32 = 0x01;
pub(super) const SAMPLE_DESCRIPTION_INDEX: u32 = 0x02;
pub(super) const DEFAULT_DURATION: u32 = 0x08;
const DEFAULT_SIZE: u32 = 0x10;
const DEFAULT_FLAGS: u32 = 0x20;
pub(super) const DEFAULT_BASE_IS_MOOF: u32 = 0x02_0000;
/// The flags of `trun`.
pub(super) const DATA_OFFSET: u32 = 0x01;
pub(super) const FIRST_SAMPLE_FLAGS: u32 = 0x04;
pub(super) const SAMPLE_DURATION: u32 = 0x100;
pub(super) const SAMPLE_SIZE: u32 = 0x200;
pub(super) const SAMPLE_FLAGS: u32 = 0x400;
pub(super) const COMPOSITION_OFFSET: u32 = 0x800;
/// A sample's flag.
pub(super) const NON_SYNC: u32 = 0x01_0000;

#[derive(Clone, Debug)]
pub struct Chunk {
    /// `moof` and `mdat`.
    pub bytes: Vec<u8>,
    /// The `emsg` boxes that came before them.
    pub event_boxes: Vec<u8>,
    pub samples: Vec<Sample>,
    /// It begins with a keyframe of the leading track.
    pub keyframe: bool,
}

/// Times are in ticks, whatever the track's own timescale.
#[derive(Clone, Debug)]
pub struct Sample {
    pub track_id: u32,
    pub kind: Kind,
    pub dts: i64,
    pub pts: i64,
    /// The next sample's decoding time.
    pub end: i64,
    pub keyframe: bool,
    pub data: Range<usize>,
}

impl Chunk {
    pub fn parse(mut bytes: Vec<u8>, init: &Init) -> Option<Self> {
        make_offsets_relative(&mut bytes);
        let samples = read_samples(&bytes, &init.tracks)?;
        let first = samples.iter().find(|sample| sample.kind == init.leading_kind());
        let keyframe = first.is_some_and(|sample| sample.keyframe);
        Some(Self { bytes, event_boxes: Vec::new(), samples, keyframe })
    }

    /// The samples of other `tracks` than the ones that it was parsed for.
    pub fn samples_of(&self, tracks: &[Track]) -> Vec<Sample> {
        read_samples(&self.bytes, tracks).unwrap_or_default()
    }

    /// When its first frame is shown.
    pub fn start(&self) -> i64 {
        self.samples.iter().map(|sample| sample.pts).min().unwrap_or(0)
    }

    pub fn events(&self) -> impl Iterator<Item = TimedEvent> {
        boxes::all(&self.event_boxes, b"emsg").filter_map(|it| TimedEvent::parse(it, self.start()))
    }

    /// The time and the ADTS frame of each of a track's [`TimedEvent::ADTS`].
    pub fn boxed_sound(&self, track_id: u32) -> impl Iterator<Item = (i64, Vec<u8>)> {
        let own = move |(id, ticks, adts)| (id == track_id).then_some((ticks, adts));
        self.all_boxed_sound().filter_map(own)
    }

    /// The same for every track, each frame with the id of its own. That may not have been declared yet.
    pub fn all_boxed_sound(&self) -> impl Iterator<Item = (u32, i64, Vec<u8>)> {
        let frames = self.events().filter(|it| it.scheme == TimedEvent::ADTS);
        frames.filter_map(|it| Some((it.value.parse().ok()?, it.time.ticks(), it.data)))
    }

    /// How long it takes to play.
    pub fn duration(&self, init: &Init) -> Duration {
        let ticks = self.span(init.leading_kind()).map_or(0, |span| span.end - span.start);
        super::duration(ticks).min(MAX_DURATION)
    }

    /// The decoding times that one track covers.
    pub fn span(&self, kind: Kind) -> Option<Range<i64>> {
        let of_kind = || self.samples.iter().filter(|sample| sample.kind == kind);
        Some(of_kind().next()?.dts..of_kind().next_back()?.end)
    }
}

/// How long the longest of these `moofs` takes to play, in a file that has this `start`.
pub fn longest_fragment(start: &[u8], moofs: impl Iterator<Item = Vec<u8>>) -> Option<Duration> {
    let init = Init::parse(start.to_vec(), 0)?;
    let lengths = moofs.filter_map(|mut bytes| {
        make_offsets_relative(&mut bytes);
        let samples = list_samples(&bytes, &init.tracks)?;
        Some(Chunk { bytes, event_boxes: Vec::new(), samples, keyframe: false }.duration(&init))
    });
    lengths.max()
}

fn list_samples(chunk: &[u8], tracks: &[Track]) -> Option<Vec<Sample>> {
    let mut reader = SampleReader { samples: Vec::new(), data_end: 0 };
    for traf in boxes::all(boxes::find(chunk, &[b"moof"])?, b"traf") {
        reader.read_traf(traf, tracks)?;
    }
    Some(reader.samples)
}

fn read_samples(chunk: &[u8], tracks: &[Track]) -> Option<Vec<Sample>> {
    let (samples, mdat) = (list_samples(chunk, tracks)?, boxes::find(chunk, &[b"mdat"])?);
    // Samples that overlapped could make a small chunk into any amount of video.
    let fits = samples.iter().all(|sample| sample.data.end <= chunk.len())
        && samples.iter().map(|it| it.data.len() as u64).sum::<u64>() <= mdat.len() as u64;
    fits.then_some(samples)
}

/// By default ffmpeg gives the `moof`'s place in the whole file, which means nothing to a viewer who
/// joins later, and browsers refuse it. The field becomes a `free` box, so that nothing else moves.
fn make_offsets_relative(bytes: &mut [u8]) {
    let trafs = boxes::all(boxes::find(bytes, &[b"moof"]).unwrap_or_default(), b"traf");
    let headers = trafs.filter_map(|traf| boxes::find(traf, &[b"tfhd"]));
    let rewritten = headers.filter_map(|tfhd| {
        let (_, flags) = take_version_and_flags(&mut &tfhd[..])?;
        let rest = tfhd.get(16..).filter(|_| flags & BASE_DATA_OFFSET != 0)?;
        let flags = flags & !BASE_DATA_OFFSET | DEFAULT_BASE_IS_MOOF;
        let header = boxes::write(b"tfhd", &[&flags.to_be_bytes(), &tfhd[4..8], rest]);
        let at = tfhd.as_ptr().addr() - bytes.as_ptr().addr() - 8;
        Some((at, [header, boxes::write(b"free", &[])].concat()))
    });
    for (at, replacement) in rewritten.collect::<Vec<_>>() {
        bytes[at..at + replacement.len()].copy_from_slice(&replacement);
    }
}

struct SampleReader {
    samples: Vec<Sample>,
    /// Where the last sample's data ended, from the start of the `moof`.
    data_end: usize,
}

impl SampleReader {
    fn read_traf(&mut self, traf: &[u8], tracks: &[Track]) -> Option<()> {
        let mut tfhd = boxes::find(traf, &[b"tfhd"])?;
        let ((_, flags), id) = (take_version_and_flags(&mut tfhd)?, take_u32(&mut tfhd)?);
        let Some(track) = tracks.iter().find(|track| track.id == id) else { return Some(()) };
        let mut field = |flag, default| optional(&mut tfhd, flags & flag, default);
        field(SAMPLE_DESCRIPTION_INDEX, 0)?;
        let defaults = Defaults {
            duration: field(DEFAULT_DURATION, track.defaults.duration)?,
            size: field(DEFAULT_SIZE, track.defaults.size)?,
            flags: field(DEFAULT_FLAGS, track.defaults.flags)?,
        };
        let base = if flags & DEFAULT_BASE_IS_MOOF == 0 { self.data_end } else { 0 };
        self.data_end = base;

        let mut tfdt = boxes::find(traf, &[b"tfdt"])?;
        let (version, _) = take_version_and_flags(&mut tfdt)?;
        let mut time = take_uint(&mut tfdt, if version == 0 { 4 } else { 8 })?.into();
        boxes::all(traf, b"trun")
            .try_for_each(|it| self.read_trun(it, track, defaults, base, &mut time))
    }

    fn read_trun(
        &mut self,
        mut trun: &[u8],
        track: &Track,
        defaults: Defaults,
        base: usize,
        time: &mut i128,
    ) -> Option<()> {
        let ((_, flags), count) = (take_version_and_flags(&mut trun)?, take_u32(&mut trun)?);
        if count as usize > MAX_SAMPLES - self.samples.len() {
            return None;
        }
        if flags & DATA_OFFSET != 0 {
            self.data_end = base.checked_add_signed(take_u32(&mut trun)? as i32 as isize)?;
        }
        let mut field = |flag, default| optional(&mut trun, flags & flag, default);
        let first_flags = field(FIRST_SAMPLE_FLAGS, defaults.flags)?;
        let ticks = |time: i128| {
            let ticks = time * i128::from(TICKS_PER_S) / i128::from(track.timescale);
            (ticks.abs() < MAX_TICKS).then_some(ticks as i64)
        };
        for nth in 0..count {
            let end = *time + i128::from(field(SAMPLE_DURATION, defaults.duration)?);
            let size = field(SAMPLE_SIZE, defaults.size)? as usize;
            let flags = field(SAMPLE_FLAGS, if nth == 0 { first_flags } else { defaults.flags })?;
            let offset = i128::from(field(COMPOSITION_OFFSET, 0)? as i32);
            let data = self.data_end..self.data_end.checked_add(size)?;
            self.data_end = data.end;
            self.samples.push(Sample {
                track_id: track.id,
                kind: track.kind,
                dts: ticks(*time)?,
                pts: ticks(*time + offset)?,
                end: ticks(end)?,
                keyframe: flags & NON_SYNC == 0,
                data,
            });
            *time = end;
        }
        Some(())
    }
}

/// A field that is there only if its flag is set.
fn optional(input: &mut &[u8], flag: u32, default: u32) -> Option<u32> {
    if flag == 0 { Some(default) } else { take_u32(input) }
}
