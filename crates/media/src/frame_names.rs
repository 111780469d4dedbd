//! Names each picture and each frame of sound by its coded bytes, alike in every container. It only reads, so
//! an export can be checked by it. See journal 7200.

use std::hash::{DefaultHasher, Hasher};

use memchr::memmem;
use swarmcast_proto::Instant;

use crate::bytes::take_uint;
use crate::mp4::{self, Codec, Kind, Unit};
use crate::ts::{self, Packet};
use crate::{Container, MediaTime, aac, flv, h264};

/// A slice is known by its length, and by this much of each end.
const HASHED_BYTES: usize = 256;
/// A frame of MPEG-TS that never ends takes no more memory than this.
const MAX_FRAME_BYTES: usize = 32 << 20;

/// A picture of the first video track, or a frame of the first track of sound.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NamedFrame {
    /// It holds within one process.
    pub name: u64,
    /// When it is decoded, by the stream's own timestamps.
    pub due: MediaTime,
    /// Or else it is a picture.
    pub is_sound: bool,
    /// Its container says that a player can begin at this picture.
    pub is_keyframe: bool,
    /// It is said so, but refers to earlier pictures, so a packager may begin later.
    pub is_predicted: bool,
}

/// Follows one unbroken stream of FLV, MPEG-TS or fragmented MP4, from its first keyframe.
#[derive(Default)]
pub struct FrameNamer {
    /// The first bytes, until they show the container.
    start: Vec<u8>,
    reader: Option<Reader>,
    has_begun: bool,
}

enum Reader {
    Flv(flv::Framer),
    Ts(Box<TsReader>),
    Mp4(Box<mp4::Framer>),
}

#[derive(Clone, Copy)]
enum Coding {
    H264,
    H265,
    Other,
}

impl FrameNamer {
    /// The frames that these `bytes` complete. `None` ends the stream.
    pub fn push(&mut self, bytes: Option<&[u8]>) -> Vec<NamedFrame> {
        let mut frames = Vec::new();
        match (&mut self.reader, bytes) {
            (None, _) => return self.begin(bytes.unwrap_or_default()),
            (Some(Reader::Ts(reader)), _) => reader.push(bytes, &mut frames),
            (_, None) => {}
            (Some(Reader::Flv(tags)), Some(bytes)) => {
                tags.push(Instant::ZERO, bytes, |it| _ = read_tag(it, &mut frames));
            }
            (Some(Reader::Mp4(chunks)), Some(bytes)) => read_chunks(chunks, bytes, &mut frames),
        }
        frames.retain(|it| {
            self.has_begun |= it.is_keyframe;
            self.has_begun || it.is_sound
        });
        frames
    }

    fn begin(&mut self, bytes: &[u8]) -> Vec<NamedFrame> {
        self.start.extend(bytes);
        if self.start.len() < crate::input::SIGNATURE_BYTES {
            return Vec::new();
        }
        let start = std::mem::take(&mut self.start);
        self.reader = Some(match Container::of(&start) {
            _ if start.starts_with(flv::SIGNATURE) => Reader::Flv(flv::Framer::default()),
            Container::Ts => Reader::Ts(Box::default()),
            Container::Mp4 => Reader::Mp4(Box::default()),
        });
        self.push(Some(&start))
    }
}

fn read_tag(tag: flv::Tag, frames: &mut Vec<NamedFrame>) -> Option<()> {
    let flv::Role::Frame { keyframe, .. } = tag.role() else { return None };
    let coded = tag.coded().filter(|it| !it.data.is_empty())?;
    let coding = match coded.codec.as_ref() {
        Some(b"avc1") => Coding::H264,
        Some(b"hvc1") => Coding::H265,
        _ => Coding::Other,
    };
    match tag.is_video() {
        true => {
            read_pictures(coding, coded.data, prefixed(coded.data), (tag.dts, keyframe), frames)
        }
        false => frames.push(sound(coded.data, tag.dts)),
    }
    Some(())
}

fn read_chunks(chunks: &mut mp4::Framer, bytes: &[u8], frames: &mut Vec<NamedFrame>) {
    chunks.push(bytes);
    while let Some(unit) = chunks.next_of_encoder() {
        let (Unit::Chunk(chunk), Some(init)) = (unit, &chunks.init) else { continue };
        for sample in &chunk.samples {
            let data = chunk.bytes.get(sample.data.clone()).unwrap_or_default();
            let time = (sample.dts, sample.keyframe);
            match (sample.kind, init.track(Kind::Video).map(|it| &it.codec)) {
                (Kind::Audio, _) => frames.push(sound(data, sample.dts)),
                (_, Some(Codec::H264(config))) => {
                    read_pictures(Coding::H264, data, config.units(data), time, frames);
                }
                (_, Some(Codec::Other(name))) if [b"hvc1", b"hev1"].contains(&name) => {
                    read_pictures(Coding::H265, data, prefixed(data), time, frames);
                }
                _ => read_pictures(Coding::Other, data, prefixed(data), time, frames),
            }
        }
    }
}

#[derive(Default)]
struct TsReader {
    chunks: ts::Reader,
    /// The picture's, and the first sound's.
    tracks: [Option<TsTrack>; 2],
}

struct TsTrack {
    stream: (u8, u16),
    /// Of the frame that has yet to end: its timestamp, and whether it is a keyframe.
    time: Option<(i64, bool)>,
    bytes: Vec<u8>,
}

impl TsReader {
    fn push(&mut self, bytes: Option<&[u8]>, frames: &mut Vec<NamedFrame>) {
        let chunks = match bytes {
            Some(bytes) => self.chunks.push(bytes),
            None => self.chunks.finish(),
        };
        for ts::Chunk { packets, mut keyframe } in chunks.unwrap_or_default() {
            if let Some(map) = keyframe.then(|| ts::program_map(&packets)).flatten() {
                let picture = ts::leading_stream(&packets).filter(|_| map.lists_video());
                self.choose([picture, map.sound_streams().next()], frames);
            }
            for packet in packets.as_chunks().0.iter().map(Packet) {
                let is_own = |it: &Option<TsTrack>| {
                    it.as_ref().is_some_and(|it| it.stream.1 == packet.pid())
                };
                let Some(nth) = self.tracks.iter().position(is_own) else { continue };
                let track = self.tracks[nth].as_mut().expect("it was just found");
                if let Some((dts, _)) = packet.dts_and_pts() {
                    track.end_frame(nth == 1, frames);
                    track.time = Some((dts, nth == 0 && std::mem::take(&mut keyframe)));
                }
                let header = packet.payload().get(8).filter(|_| packet.starts_pes());
                let body = packet.payload().get(header.map_or(0, |&it| 9 + usize::from(it))..);
                if track.bytes.len() < MAX_FRAME_BYTES {
                    track.bytes.extend_from_slice(body.unwrap_or_default());
                }
            }
        }
        if bytes.is_none() {
            self.choose([None; 2], frames);
        }
    }

    fn choose(&mut self, streams: [Option<(u8, u16)>; 2], frames: &mut Vec<NamedFrame>) {
        for (nth, (track, stream)) in self.tracks.iter_mut().zip(streams).enumerate() {
            if track.as_ref().map(|it| it.stream) != stream {
                track.iter_mut().for_each(|it| it.end_frame(nth == 1, frames));
                *track = stream.map(|stream| TsTrack { stream, time: None, bytes: Vec::new() });
            }
        }
    }
}

impl TsTrack {
    fn end_frame(&mut self, is_sound: bool, frames: &mut Vec<NamedFrame>) {
        let mut bytes = &self.bytes[..];
        match (self.time.take(), self.stream.0) {
            (None, _) => {}
            (Some((dts, _)), ts::AAC_STREAM) => {
                while let Some((_, coded)) = aac::take_adts(&mut bytes) {
                    frames.push(sound(coded, dts));
                }
            }
            (Some((dts, _)), _) if is_sound => frames.push(sound(bytes, dts)),
            (Some(time), stream_type) => {
                let coding = match stream_type {
                    ts::H264_STREAM => Coding::H264,
                    ts::H265_STREAM => Coding::H265,
                    _ => Coding::Other,
                };
                let first = frames.len();
                read_pictures(coding, bytes, delimited(bytes), time, frames);
                if let (Some(first), true, Coding::H264) = (frames.get_mut(first), time.1, coding) {
                    first.is_predicted =
                        h264::is_predicted(delimited(bytes).filter(|it| !it.is_empty()));
                }
            }
        }
        self.bytes.clear();
    }
}

/// Names the pictures in the `whole` of a frame by its slices, since muxers differ in its other `units`.
fn read_pictures<'a>(
    coding: Coding,
    whole: &[u8],
    units: impl Iterator<Item = &'a [u8]>,
    (dts, is_keyframe): (i64, bool),
    frames: &mut Vec<NamedFrame>,
) {
    let mut add = |name, is_keyframe| {
        let due = MediaTime::from_ticks(dts);
        frames.push(NamedFrame { name, due, is_sound: false, is_keyframe, is_predicted: false });
    };
    if let Coding::Other = coding {
        return add(hash(0, whole), is_keyframe);
    }
    // An export may change a slice's header, to mark a gap before it.
    let slices = units.filter_map(|unit| match (coding, unit) {
        (Coding::H264, [header, body @ ..]) if h264::is_slice(*header) => Some(body),
        (Coding::H265, [header, _, body @ ..]) if header >> 1 < 32 => Some(body),
        _ => None,
    });
    let (mut name, mut is_keyframe) = (None, is_keyframe);
    for slice in slices {
        let begins_picture = slice.first().is_some_and(|it| it & 0x80 != 0);
        if let Some(name) = name.take_if(|_| begins_picture) {
            add(name, std::mem::take(&mut is_keyframe));
        }
        name = Some(hash(name.unwrap_or(0), slice));
    }
    name.into_iter().for_each(|it| add(it, is_keyframe));
}

fn sound(coded: &[u8], dts: i64) -> NamedFrame {
    let (name, due) = (hash(0, coded), MediaTime::from_ticks(dts));
    NamedFrame { name, due, is_sound: true, is_keyframe: false, is_predicted: false }
}

/// Zeros at the end are padding, or the next unit's start code.
fn hash(earlier: u64, bytes: &[u8]) -> u64 {
    let bytes = &bytes[..bytes.iter().rposition(|&it| it != 0).map_or(0, |last| last + 1)];
    let (start, rest) = bytes.split_at(bytes.len().min(HASHED_BYTES));
    let mut hasher = DefaultHasher::new();
    hasher.write_u64(earlier ^ bytes.len() as u64);
    hasher.write(start);
    hasher.write(&rest[rest.len().saturating_sub(HASHED_BYTES)..]);
    hasher.finish()
}

/// The units of a sample, each of which follows four bytes of length.
fn prefixed(mut sample: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let len = take_uint(&mut sample, 4)? as usize;
        sample.split_off(..len)
    })
}

/// The units that follow start codes.
fn delimited(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut codes = memmem::find_iter(bytes, &[0, 0, 1]).peekable();
    std::iter::from_fn(move || {
        let start = codes.next()? + 3;
        Some(&bytes[start..codes.peek().copied().unwrap_or(bytes.len())])
    })
}
