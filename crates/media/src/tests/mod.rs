//! Hand-made FLV, through the origin's side and out of the viewer's. Real encoders and players are
//! in the tests of the program.

mod decoder;
mod headers;
mod health;
mod hls_input;
mod hls_segments;
mod keyframes;
mod muxers;
mod names;
mod players;
mod settings;
mod television;
mod tracks;

use swarmcast_proto::{Instant, TimeDelta};

use crate::mp4::{Framer, Kind, Unit};
use crate::*;

/// A baseline picture of 128 by 96.
const AVC_RECORD: &[u8] =
    b"\x01\x42\0\x0a\xff\xe1\0\x07\x67\x42\0\x0a\xf8\x41\xa2\x01\0\x04\x68\xce\x38\x80";
/// Stereo at 48 kHz, whose frames last 21.3 ms.
const AAC_RECORD: &[u8] = b"\x11\x90";

/// What an encoder sends: 25 frames a second, each of which holds its number.
#[derive(Clone, Copy)]
struct Encoder {
    first_ms: u32,
    frames: u32,
    keyframe_every: u32,
    /// With more than one, each is in every tag, as Enhanced RTMP allows.
    tracks: u8,
    has_sound: bool,
}

const ENCODER: Encoder =
    Encoder { first_ms: 0, frames: 100, keyframe_every: 25, tracks: 1, has_sound: true };

fn tag(kind: u8, ms: u32, body: &[&[u8]]) -> Vec<u8> {
    let (body, [high, low @ ..]) = (body.concat(), ms.to_be_bytes());
    [&[kind][..], &(body.len() as u32).to_be_bytes()[1..], &low, &[high, 0, 0, 0], &body, &[0; 4]]
        .concat()
}

fn picture(track: u8, number: u32, keyframe: bool) -> Vec<u8> {
    let unit = [if keyframe { 0x65 } else { 0x41 }, 0x80 | track, 1 + (number % 255) as u8];
    [&3_000_u32.to_be_bytes()[..], &unit, &[0xaa; 2_997]].concat()
}

impl Encoder {
    fn video_tag(
        self,
        ms: u32,
        keyframe: bool,
        packet_type: u8,
        body: impl Fn(u8) -> Vec<u8>,
    ) -> Vec<u8> {
        let frame_type = if keyframe { 0x10 } else { 0x20 };
        if self.tracks == 1 {
            return tag(9, ms, &[&[frame_type | 7, packet_type.min(1), 0, 0, 0], &body(0)]);
        }
        let with_header = |track| {
            let body = body(track);
            [&[track], &(body.len() as u32).to_be_bytes()[1..], &body].concat()
        };
        let tracks: Vec<_> = (0..self.tracks).flat_map(with_header).collect();
        tag(9, ms, &[&[0x86 | frame_type, 0x10 | packet_type], b"avc1", &tracks])
    }

    /// The bytes of each 40 ms.
    fn flv(self) -> Vec<Vec<u8>> {
        let mut start = b"FLV\x01\x05\0\0\0\x09\0\0\0\0".to_vec();
        start.extend(self.video_tag(0, true, 0, |_| AVC_RECORD.into()));
        if self.has_sound {
            start.extend(tag(8, 0, &[b"\xaf\0", AAC_RECORD]));
        }
        let frames = (0..self.frames).map(|n| {
            let key = n % self.keyframe_every == 0;
            let mut bytes = std::mem::take(&mut start);
            bytes.extend(self.video_tag(self.first_ms + 40 * n, key, 3, |it| picture(it, n, key)));
            for sound in
                ((n * 15).div_ceil(8)..(n * 15 + 15).div_ceil(8)).filter(|_| self.has_sound)
            {
                bytes.extend(tag(8, self.first_ms + sound * 64 / 3, &[b"\xaf\x01", &[7; 100]]));
            }
            bytes
        });
        frames.collect()
    }

    fn parts(self) -> Vec<Part> {
        read(TsHandling::Package, self.flv()).unwrap()
    }
}

fn at_ms(ms: i64) -> Instant {
    Instant::ZERO + TimeDelta::millis(ms)
}

/// One read every 40 ms.
fn read(handling: TsHandling, reads: Vec<Vec<u8>>) -> Result<Vec<Part>, InputError> {
    let (mut reader, mut parts) = (InputReader::new(handling), Vec::new());
    for (nth, bytes) in (0..).zip(reads) {
        parts.extend(reader.push(at_ms(40 * nth), &bytes)?);
    }
    parts.extend(reader.finish()?);
    Ok(parts)
}

fn concat(parts: &[Part]) -> Vec<u8> {
    parts.iter().flat_map(|part| part.bytes.clone()).collect()
}

/// What a native player is given for each part.
fn as_ts(parts: &[Part]) -> Vec<Vec<u8>> {
    let mut remuxer = Remuxer::new(Format::Ts);
    parts.iter().map(|it| remuxer.push_bytes(&it.bytes, it.keyframe, true).bytes.to_vec()).collect()
}

/// The decoding time, end and bytes of each sample of one kind.
fn samples(mp4: &[u8], kind: Kind) -> Vec<(i64, i64, Vec<u8>)> {
    let (mut framer, mut samples) = (Framer::default(), Vec::new());
    framer.push(mp4);
    while let Some(unit) = framer.next_unit() {
        let Unit::Chunk(chunk) = unit else { continue };
        let of_kind = chunk.samples.iter().filter(|it| it.kind == kind);
        samples.extend(of_kind.map(|it| (it.dts, it.end, chunk.bytes[it.data.clone()].to_vec())));
    }
    assert!(framer.is_empty() && framer.damage == Damage::default(), "it is not whole chunks");
    samples
}

#[test]
fn every_frame_is_packaged_and_each_follows_the_last_exactly() {
    let mp4 = concat(&ENCODER.parts());
    let [video, audio] = [Kind::Video, Kind::Audio].map(|kind| samples(&mp4, kind));
    assert!(video.iter().map(|it| it.2.clone()).eq((0..100).map(|n| picture(0, n, n % 25 == 0))));
    assert_eq!(audio.len(), 188);
    assert!([video, audio].iter().all(|track| track.windows(2).all(|it| it[0].1 == it[1].0)));
}

#[test]
fn each_keyframe_brings_the_initialisation_segment_and_is_dated_by_its_first_byte() {
    let starts =
        ENCODER.parts().into_iter().filter(|it| Container::of(&it.bytes) == Container::Mp4);
    let starts: Vec<_> = starts.map(|part| (part.keyframe, part.came)).collect();
    assert_eq!(starts, [0, 1_000, 2_000, 3_000].map(|ms| (true, at_ms(ms))));
}

#[test]
fn how_the_input_is_split_into_reads_changes_nothing() {
    let bytes = ENCODER.flv().concat();
    let parts = read(TsHandling::Package, bytes.chunks(7).map(Vec::from).collect()).unwrap();
    assert!(concat(&parts) == concat(&ENCODER.parts()));
}

#[test]
fn the_same_video_has_the_same_count_of_frames_in_every_container() {
    let (packaged, mut remuxer) = (ENCODER.parts(), Remuxer::new(Format::Ts));
    let remux = |part: &Part| remuxer.push_bytes(&part.bytes, part.keyframe, true).bytes.to_vec();
    let ts = read(TsHandling::Carry, packaged.iter().map(remux).collect()).unwrap();
    let mp4 = read(TsHandling::Carry, vec![concat(&packaged)]).unwrap();
    let frames = |parts: Vec<Part>| parts.iter().map(|it| it.frames).sum::<u32>();
    assert_eq!([packaged, ts, mp4].map(frames), [ENCODER.frames; 3]);
}

#[test]
fn each_video_track_becomes_a_rendition_with_all_of_the_sound() {
    let parts = Encoder { tracks: 3, ..ENCODER }.parts();
    for track in 0..3 {
        let own: Vec<_> = parts.iter().filter(|it| it.rendition == track).cloned().collect();
        let video = samples(&concat(&own), Kind::Video);
        assert_eq!((video.len(), &video[99].2), (100, &picture(track, 99, false)));
        assert_eq!(samples(&concat(&own), Kind::Audio).len(), 188);
    }
}

#[test]
fn another_codec_is_reported_before_anything_is_packaged() {
    let mut reads = Encoder { has_sound: false, ..ENCODER }.flv();
    let mp3 = tag(8, 0, &[b"\x2f", &[0; 100]]);
    reads.insert(10, mp3);
    let mut reader = InputReader::new(TsHandling::Package);
    let mut outcomes = reads.iter().map(|bytes| reader.push(at_ms(0), bytes));
    assert_eq!(outcomes.find(|it| it != &Ok(vec![])), Some(Err(InputError::UnsupportedCodec)));
}

#[test]
fn fragmented_mp4_passes_untouched_and_damage_in_it_costs_only_a_chunk() {
    let mut parts = ENCODER.parts();
    let pass = |parts: &[Part]| {
        let reads = concat(parts).chunks(1_000).map(Vec::from).collect();
        concat(&read(TsHandling::Carry, reads).unwrap())
    };
    assert!(pass(&parts) == concat(&parts));
    parts[3].bytes[..8].fill(0xff);
    let passed = pass(&parts);
    parts.remove(3);
    assert!(passed == concat(&parts));
}

#[test]
fn mp4_that_is_not_fragmented_is_refused() {
    let mut bytes = concat(&ENCODER.parts()[..2]);
    let at = bytes.windows(4).position(|it| it == b"mvex").unwrap();
    bytes[at..at + 4].copy_from_slice(b"free");
    assert_eq!(read(TsHandling::Carry, vec![bytes]).err(), Some(InputError::NotFragmented));
}

#[test]
fn sound_that_comes_between_two_renditions_keyframes_is_on_the_same_side_of_both() {
    use crate::frame::{Elementary, Frame, millis};
    let frame = |ms, keyframe| Frame {
        came: at_ms(ms),
        dts: millis(ms),
        composition_offset: 0,
        keyframe,
        data: picture(0, 0, keyframe),
    };
    let mut packager = packager::Packager::default();
    let mut push = |item| packager.push(item).unwrap();
    push(Elementary::AudioConfig(0, aac::Config::parse(AAC_RECORD).unwrap()));
    (0..2)
        .for_each(|it| push(Elementary::VideoConfig(it, h264::Config::parse(AVC_RECORD).unwrap())));
    for n in 0..40 {
        push(Elementary::Video(0, frame(40 * n, n % 25 == 0)));
        push(Elementary::Audio(0, frame(40 * n, true)));
        push(Elementary::Video(1, frame(40 * n, n % 25 == 0)));
    }
    let sound_start = |rendition| {
        let part = packager.ready.iter().rfind(|it| it.keyframe && it.rendition == rendition);
        let mut framer = Framer::default();
        framer.push(&part.unwrap().bytes);
        std::iter::from_fn(|| framer.next_unit()).find_map(|unit| match unit {
            Unit::Chunk(chunk) => Some(chunk.span(Kind::Audio)?.start),
            _ => None,
        })
    };
    assert_eq!([sound_start(0), sound_start(1)], [Some(millis(1_000)); 2]);
}
