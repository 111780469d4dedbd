//! What broadcast feeds have, and a software encoder's seldom do.

use super::muxers::{GOP, USUAL, at, coded, contents, muxed, ordinary, packaged, sound};
use super::*;
use crate::ts::samples::{AAC, AUDIO_PID, H264, VIDEO_PID, described_tables, pes, tables};
use crate::ts::{PACKET_BYTES, Packet};

const PRIVATE: u8 = 0x06;
const TELETEXT: &[u8] = b"\x56\x05eng\x10\x88";
/// 720 by 576, interlaced, with pixels of 64:45.
const WIDE_SPS: &[u8] = b"\x67\x64\x00\x1e\xac\xd9\x40\xb4\x24\xdf\xf8\x02\x00\x01\x68\x80\x00\x00\x03\x00\x80\x00\x00\x19\x0f\x8a\x14\xcb";

fn with_tables(tables: &[u8]) -> Vec<u8> {
    let frame = |n: u64| {
        let picture = pes(VIDEO_PID, n.is_multiple_of(GOP), at(n), &coded(n));
        [
            tables.repeat(n.is_multiple_of(GOP).into()),
            picture,
            pes(AUDIO_PID, false, at(n), &sound(n)),
        ]
        .concat()
    };
    (0..40).flat_map(frame).collect()
}

fn warnings(parts: &[Part]) -> Vec<InputWarning> {
    let mut health = InputHealth::default();
    parts.iter().for_each(|part| health.observe(part));
    health.warnings(at_ms(0))
}

#[test]
fn pixels_that_are_not_square_are_declared() {
    let config = h264::Config::from_units(&[WIDE_SPS, b"\x68\xce\x38\x80"]).unwrap();
    let init = mp4::write_init(&config, &[]).unwrap();
    assert!(init.windows(12).any(|it| it == b"pasp\0\0\0\x40\0\0\0\x2d"));
    let header = mp4::boxes::find(&init, &[b"moov", b"trak", b"tkhd"]).unwrap();
    assert!(header.ends_with(&mp4::boxes::words(&[1_024 << 16, 576 << 16])));
    assert!(!concat(&ENCODER.parts()).windows(4).any(|it| it == b"pasp"));
}

#[test]
fn the_shape_of_pictures_is_read_in_each_codec_of_television() {
    let shape = |stream_type, header: &[u8]| {
        let keyframe = pes(VIDEO_PID, true, at(0), &[&[0, 0, 1], header].concat());
        let it =
            ts::keyframe_shape(&[tables(&[(stream_type, VIDEO_PID)]), keyframe].concat()).unwrap();
        (it.shown_width(), it.height, it.may_be_interlaced)
    };
    assert_eq!(shape(H264, WIDE_SPS), (1_024.0, 576, true));
    assert_eq!(shape(H264, &AVC_RECORD[8..15]), (128.0, 96, false));
    assert_eq!(shape(0x02, b"\xb3\x2d\x02\x40\x23"), (768.0, 576, true));
    let h265 = b"\x42\x01\x01\x01\x60\x00\x00\x03\x00\x90\x00\x00\x03\x00\x00\x03\x00\x5d\xa0\x02\x80\x80\x2d\x16\x59";
    assert_eq!(shape(0x24, h265), (1_280.0, 720, false));
}

#[test]
fn a_program_map_that_spans_packets_loses_no_track() {
    let expected = contents(&ordinary(USUAL, 0..40));
    for len in 0..=253 {
        let descriptor = [vec![0x80, len], vec![0; len.into()]].concat();
        let tables = described_tables(&[USUAL[1], USUAL[0]], &descriptor);
        let input = with_tables(&tables);
        assert!(contents(&input) == expected, "{len}");
        let mut splitter = Splitter::default();
        splitter.push(at_ms(0), &input).unwrap();
        assert!(
            splitter.sound_ids() == [u32::from(AUDIO_PID)] && splitter.tables() == tables,
            "{len}"
        );
    }
}

#[test]
fn a_new_decoder_is_given_all_of_an_association_table_that_spans_packets() {
    let tables = [&ts::samples::association(60), &tables(USUAL)[PACKET_BYTES..]].concat();
    let input = with_tables(&tables);
    assert!(contents(&input) == contents(&ordinary(USUAL, 0..40)));
    let mut splitter = Splitter::default();
    splitter.push(at_ms(0), &input).unwrap();
    assert!(splitter.tables() == tables);
}

#[test]
fn a_program_map_may_end_in_the_packet_where_the_next_begins() {
    let tables = described_tables(USUAL, &[vec![0x80, 98], vec![0; 98]].concat());
    let [association, first, second] = *tables.as_chunks::<PACKET_BYTES>().0 else { panic!() };
    let rest = 3 + usize::from(first[7]) - 183;
    let shared = [&first[..4], &[rest as u8], &second[4..4 + rest], &first[5..]].concat();
    let map = ts::program_map(&[&association, &first, &shared[..PACKET_BYTES]].concat());
    assert_eq!(Vec::from_iter(map.unwrap().streams()), USUAL);
}

#[test]
fn sound_that_dvb_lists_as_private_data_is_named_if_browsers_would_be_silent() {
    let said = |sounds: &[(u8, u16)], descriptor: &[u8]| {
        let bytes = described_tables(&[&USUAL[..1], sounds].concat(), descriptor);
        let part = Part { bytes, ..ENCODER.parts().remove(0) };
        warnings(&[part]).into_iter().map(|it| it.text).collect::<String>()
    };
    let alone = [(PRIVATE, AUDIO_PID)];
    assert!(said(&alone, b"\x6a\x01\0").contains("sound in AC-3"));
    assert!(said(&alone, b"\x7a\x01\0").contains("sound in E-AC-3"));
    assert!(said(&alone, b"\x05\x04BSSD").contains("sound in SMPTE 302M"));
    assert!(said(&alone, TELETEXT).contains("has no sound"));
    assert_eq!(said(&alone, b"\x05\x04Opus"), "");
    assert_eq!(said(&[alone[0], (AAC, 0x102)], b"\x6a\x01\0"), "");
}

#[test]
fn null_packets_are_dropped_or_else_warned_of() {
    let null = [&[ts::SYNC, 0x1f, 0xff, 0x10][..], &[0xff; 184]].concat();
    let plain = with_tables(&described_tables(&[USUAL[0], USUAL[1], (PRIVATE, 0x120)], TELETEXT));
    let padded =
        Vec::from_iter(plain.chunks(PACKET_BYTES).flat_map(|it| [it, &null.repeat(30)].concat()));
    assert!(concat(&packaged(&padded)) == plain);
    let carried = read(TsHandling::Carry, vec![padded.clone()]).unwrap();
    assert!(concat(&carried) == padded && warnings(&carried)[0].code == "padded_input");
}

#[test]
fn sound_that_drifts_or_has_holes_is_packaged_unbroken_and_ends_on_time() {
    let stamps: [fn(u64) -> Option<u64>; 3] =
        [|n| Some(1_880 * n), |n| Some(1_960 * n), |n| (n % 60 != 20).then_some(1_920 * n)];
    for stamp in stamps {
        let frame = |n: u64| {
            let sound = stamp(n)
                .map(|it| pes(AUDIO_PID, false, Some((90_000 + it, 90_000 + it)), &sound(n)));
            [
                tables(USUAL),
                pes(VIDEO_PID, n.is_multiple_of(GOP), at(n), &coded(n)),
                sound.unwrap_or_default(),
            ]
            .concat()
        };
        let mut reader = InputReader::new(TsHandling::Package);
        reader.keep_sound_in_step();
        let parts = reader.push(at_ms(0), &Vec::from_iter((0..250).flat_map(frame))).unwrap();
        let sound = samples(&concat(&[parts, reader.finish().unwrap()].concat()), Kind::Audio);
        assert!((0..).zip(&sound).all(|(n, it)| it.0 == 90_000 + 1_920 * n));
        let (last, _, data) = sound.last().unwrap();
        assert!(*data == [249; 20] && last.abs_diff(90_000 + stamp(249).unwrap() as i64) < 2_500);
    }
}

#[test]
fn sound_stays_whole_and_in_step_whenever_it_follows_the_picture_back() {
    for (back, sound_jumps) in
        [30, 375, 5_000].into_iter().flat_map(|it| [70, 99, 100, 110, 140].map(|n| (it, n)))
    {
        let frame = |n: u64| {
            let [picture_at, sound_at] =
                [100, sound_jumps].map(|it| at(n + back * u64::from(n < it)));
            let picture = pes(VIDEO_PID, n.is_multiple_of(GOP), picture_at, &coded(n));
            [tables(USUAL), picture, pes(AUDIO_PID, false, sound_at, &sound(n))].concat()
        };
        let times = |input: &[u8]| {
            let ts = as_ts(&packaged(input)).concat();
            let packets = ts.as_chunks().0.iter().map(Packet);
            Vec::from_iter(packets.filter_map(|it| Some((it.pid(), it.dts_and_pts()?.1))))
        };
        let got = times(&Vec::from_iter((0..200).flat_map(frame)));
        let unbroken =
            times(&muxed(USUAL, 0..200, |n| pes(VIDEO_PID, n % GOP == 0, at(n), &coded(n))));
        assert_eq!(got.len(), unbroken.len());
        // The picture before a jump is taken to last 40 ms.
        let is_near = |(got, right): (&(u16, i64), &(u16, i64))| {
            got.0 == right.0 && got.1.abs_diff(right.1) < 1_920
        };
        assert!(got.iter().zip(&unbroken).all(is_near), "{back} {sound_jumps}");
    }
}
