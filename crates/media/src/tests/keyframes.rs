//! What two origins compare of their keyframes.

use super::*;
use crate::ts::samples::{AAC, AUDIO_PID, H264, VIDEO_PID, frame, tables};

fn pictures(parts: &[Part]) -> Vec<Vec<u8>> {
    let mut reader = KeyframeReader::default();
    parts.iter().filter_map(|part| reader.push(part)).map(|(_, picture)| picture).collect()
}

#[test]
fn a_packaged_keyframe_is_the_same_whenever_the_connection_began() {
    let expected = [0, 25, 50, 75].map(|number| picture(0, number, true));
    for first_ms in [0, 61_000] {
        assert_eq!(pictures(&Encoder { first_ms, ..ENCODER }.parts()), expected);
    }
}

#[test]
fn a_keyframe_in_mpeg_ts_is_the_same_however_it_is_read() {
    let interval = |unit| {
        let (key, sound) = (frame(VIDEO_PID, true, unit), frame(AUDIO_PID, false, 0));
        let (first, rest) = key.split_at(2 * 188);
        let tables = tables(&[(AAC, AUDIO_PID), (H264, VIDEO_PID)]);
        [&tables, first, &sound, rest, &frame(VIDEO_PID, false, 0x41)].concat()
    };
    let stream = [interval(0x65), interval(0x25)].concat();
    let [whole, in_pieces] = [stream.len(), 188].map(|len| {
        pictures(&read(TsHandling::Carry, stream.chunks(len).map(Vec::from).collect()).unwrap())
    });
    assert_eq!(whole, in_pieces);
    assert!(whole.iter().map(|it| (it[4], it.len())).eq([(0x65, 909), (0x25, 909)]));
}

#[test]
fn each_frames_size_is_read_in_either_container_and_a_keyframes_is_left_out() {
    let sizes = |parts: &[Part]| {
        let mut reader = crate::FrameSizeReader::default();
        Vec::from_iter(parts.iter().flat_map(|part| reader.push(part)))
    };
    let packaged = sizes(&ENCODER.parts());
    assert!(packaged.len() > 75);
    assert!(packaged.iter().zip(0..).all(|(size, nth)| *size == (nth % 25 > 0).then_some(3_004)));

    let tables = tables(&[(AAC, AUDIO_PID), (H264, VIDEO_PID)]);
    let (sound, picture) = (frame(AUDIO_PID, false, 0), frame(VIDEO_PID, false, 0x41));
    let interval = [tables, frame(VIDEO_PID, true, 0x65), picture.clone(), sound, picture].concat();
    let carried = sizes(&read(TsHandling::Carry, vec![interval.repeat(2)]).unwrap());
    let size = carried[1].filter(|it| (909..940).contains(it));
    assert!(size.is_some() && carried == [None, size, size, None, size], "{carried:?}");
}

const X264_SPS: &[u8] =
    b"\x67\x42\xc0\x0a\xda\x25\xb0\x11\0\0\x03\0\x01\0\0\x03\0\x32\x0f\x12\x26\xa0";
const X264_PPS: &[u8] = b"\x68\xce\x3c\x80";

#[test]
fn a_frame_that_is_coded_more_coarsely_counts_as_larger() {
    use crate::frame_sizes::size_at_usual_quality;
    // These are x264's, with the slices at quantisers of 24 and 36.
    let config = crate::h264::Config::from_units(&[X264_SPS, X264_PPS]).unwrap();
    let sizes = [[0xa8, 0xb0], [0x28, 0x8b]].map(|end| {
        let slice = [&[0x41, 0x9a, 0x20][..], &end, &[0xaa; 991]].concat();
        let sample = crate::h264::length_prefixed(&[&slice]);
        size_at_usual_quality(&sample, config.quantiser_reader().as_ref())
    });
    assert_eq!(sizes, [1_000, 4_000]);
}

fn quantiser(pps: &[u8], slice: &[u8]) -> Option<i32> {
    let reader = crate::h264::Config::from_units(&[X264_SPS, pps])?.quantiser_reader()?;
    reader.read(&crate::h264::length_prefixed(&[slice]))
}

#[test]
fn a_slice_whose_quantiser_would_overflow_has_none() {
    assert_eq!(quantiser(X264_PPS, b"\x41\x9a\x20\0\0\x03\0\x07\xff\xff\xff\xf5\xaa"), None);
}

#[test]
fn a_parameter_set_with_slice_groups_is_not_parsed() {
    let slice = b"\x41\x9a\x20\xa8\xb0\xaa\xaa";
    assert_eq!([X264_PPS, b"\x68\xc4\xb1\xe4"].map(|it| quantiser(it, slice)), [Some(24), None]);
}
