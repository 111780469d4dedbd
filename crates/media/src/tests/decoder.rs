//! What is mended in the input before a ladder's ffmpeg is given it.

use super::muxers::{GOP, USUAL, at, coded, muxed, sound};
use super::*;
use crate::ts::samples::{AUDIO_PID, VIDEO_PID, pes, tables, time_signal};

/// One read in so many milliseconds.
fn mended(reads: impl IntoIterator<Item = Vec<u8>>, step_ms: i64) -> Vec<Piece> {
    let mut splitter = Splitter::for_decoder();
    let pieces =
        (0..).zip(reads).flat_map(|(n, it)| splitter.push(at_ms(step_ms * n), &it).unwrap());
    [pieces.collect(), splitter.finish().unwrap()].concat()
}

fn bytes_of(pieces: &[Piece]) -> Vec<u8> {
    assert_eq!(
        pieces.iter().filter(|it| it.is_discontinuity).count(),
        1,
        "it needs another ffmpeg"
    );
    pieces.iter().flat_map(|it| it.bytes.clone()).collect()
}

/// `jump` says how many frames are added to the time of each picture, and of each frame of sound.
fn spliced(jump: impl Fn(u64) -> [i64; 2]) -> Vec<Vec<u8>> {
    let frame = |n: u64| {
        let [picture_at, sound_at] = jump(n).map(|it| at((10_000 + n).wrapping_add_signed(it)));
        let picture = pes(VIDEO_PID, n.is_multiple_of(GOP), picture_at, &coded(n));
        [tables(USUAL), picture, pes(AUDIO_PID, false, sound_at, &sound(n))].concat()
    };
    (0..200).map(frame).collect()
}

#[test]
fn a_jump_in_mpeg_ts_is_closed_whichever_track_makes_it_first() {
    let unbroken = spliced(|_| [0, 0]).concat();
    for jump in [-9_000, -375, -30, 1_400, 170_000] {
        for sound_jumps in [60, 103, 104, 150] {
            let input = spliced(|n| [103, sound_jumps].map(|it| jump * i64::from(n >= it)));
            assert!(bytes_of(&mended(input, 21)) == unbroken, "{jump} {sound_jumps}");
        }
    }
}

#[test]
fn so_is_one_that_only_one_track_makes_for_a_moment_or_for_good() {
    let unbroken = spliced(|_| [0, 0]).concat();
    for jump in [[0, -9_000], [0, 170_000], [-9_000, 0], [170_000, 0]] {
        for until in [21, 25, 200] {
            let input = spliced(|n| if (20..until).contains(&n) { jump } else { [0, 0] });
            assert!(bytes_of(&mended(input, 21)) == unbroken, "{jump:?} {until}");
        }
    }
}

#[test]
fn after_a_jump_the_sound_is_as_far_from_the_picture_as_the_encoder_says() {
    let input = spliced(|n| [-9_000 * i64::from(n >= 100), -8_990 * i64::from(n >= 120)]);
    assert!(bytes_of(&mended(input, 21)) == spliced(|n| [0, 10 * i64::from(n >= 120)]).concat());
}

#[test]
fn a_cue_moves_with_its_pictures() {
    let input = spliced(|n| [-9_000 * i64::from(n >= 100); 2]).concat();
    let mut splitter = Splitter::for_decoder();
    splitter.push(at_ms(0), &[input, time_signal(Some(at(1_300).unwrap().0), 0)].concat()).unwrap();
    assert_eq!(splitter.take_events()[0].time.ticks() as u64, at(10_300).unwrap().0);
}

#[test]
fn a_jump_is_closed_in_flv_and_in_fragmented_mp4() {
    for first_ms in [0, 3_600_000] {
        let before = Encoder { first_ms: 50_000, ..ENCODER };
        let after = Encoder { first_ms, ..ENCODER };
        let flv = [before.flv(), after.flv().split_off(25)].concat();
        let mp4 = read(TsHandling::Package, flv.clone()).unwrap().into_iter().map(|it| it.bytes);
        for pieces in [mended(flv, 40), mended(mp4, 160)] {
            let start = pieces.iter().find_map(|it| it.start.clone()).unwrap();
            let again = concat(&read(TsHandling::Package, vec![start, bytes_of(&pieces)]).unwrap());
            for (kind, count) in [(Kind::Video, 175), (Kind::Audio, 329)] {
                let frames = samples(&again, kind);
                assert_eq!(frames.len(), count);
                assert!(frames.windows(2).all(|it| (1..=3_600).contains(&(it[1].0 - it[0].0))));
            }
        }
    }
}

#[test]
fn sound_is_over_a_still_only_once_the_picture_has_stopped() {
    let reads = |has_picture: fn(u64) -> bool| {
        let video =
            move |n| pes(VIDEO_PID, n % GOP == 0, at(n), &coded(n)).repeat(has_picture(n).into());
        (0..200).map(move |n| muxed(USUAL, n..n + 1, video))
    };
    let still = mended(reads(|n| n < 25), 21);
    let first = still.iter().position(|it| it.is_still).unwrap();
    assert!((49..60).contains(&((still[first].heard.unwrap().ticks() - 90_000) / 1_920)));
    assert!(still.iter().enumerate().all(|(nth, it)| it.is_still == (nth >= first)));
    assert!(bytes_of(&still) == reads(|n| n < 25).flatten().collect::<Vec<_>>());
    assert!(mended(reads(|_| true), 21).iter().all(|it| !it.is_still));
    assert!(mended(reads(|n| n < 25), 0).iter().all(|it| !it.is_still), "a run of sound");
}

/// The usual encoder's stream, as Enhanced RTMP would have it with this codec's name.
fn enhanced(codec: &[u8; 4]) -> Vec<u8> {
    let mut out = flv::HEADER.to_vec();
    flv::Framer::default().push(at_ms(0), &ENCODER.flv().concat(), |it| match it.whole[11..] {
        [first, packet_type, ..] if it.is_video() => {
            let header = [0x80 | first & 0x70 | (3 * packet_type)];
            out.extend(tag(9, (it.dts / 90) as u32, &[&header, codec, it.coded().unwrap().data]));
        }
        _ => out.extend(it.whole),
    });
    out
}

#[test]
fn enhanced_rtmp_is_remuxed_whole_or_else_its_codec_is_named() {
    let through = |input: &[u8]| {
        let mut enhanced = EnhancedFlv::default();
        let reads = input.chunks(3).filter_map(|it| enhanced.push(at_ms(0), it.into()));
        (Vec::from_iter(reads.flat_map(|(_, bytes)| bytes)), enhanced.codecs_left())
    };
    let (remuxed, left) = through(&enhanced(b"avc1"));
    assert!(remuxed[0] == ts::SYNC && left.is_empty());
    let [got, sent] =
        [read(TsHandling::Package, vec![remuxed]).unwrap(), ENCODER.parts()].map(|parts| {
            [Kind::Video, Kind::Audio].map(|kind| {
                Vec::from_iter(samples(&concat(&parts), kind).into_iter().map(|it| it.2))
            })
        });
    // Keyframes have gained their parameter sets.
    let [got, sent] = [got, sent].map(|it| it.concat());
    assert!(
        got.len() == sent.len() && got.iter().zip(sent).all(|(got, sent)| got.ends_with(&sent))
    );
    let (passed, left) = through(&enhanced(b"av01"));
    assert!(passed == enhanced(b"av01") && left[0].name == "AV1");
    assert!(through(&ENCODER.flv().concat()) == (ENCODER.flv().concat(), Vec::new()));
}

#[test]
fn a_keyframe_of_h265_is_given_its_parameter_sets() {
    let record =
        [&[0; 21][..], b"\x03\x02\x21\0\x01\0\x02\x42\x01\x22\0\x01\0\x02\x44\x01"].concat();
    let picture = h265::Config::parse(&record).unwrap().annex_b(b"\0\0\0\x03\x26\x01\xaf", true);
    assert_eq!(
        h264::split_annex_b(&picture),
        [&b"\x46\x01\x50"[..], b"\x42\x01", b"\x44\x01", b"\x26\x01\xaf"]
    );
}
