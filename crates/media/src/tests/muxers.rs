//! Valid input that ffmpeg's muxers do not make by default.

use std::ops::Range;

use super::*;
use crate::frame::{Elementary, Frame};
use crate::ts::samples::{AAC, AUDIO_PID, H264, VIDEO_PID, pes, tables, time_signal};
use crate::ts::{PACKET_BYTES, Packet};

pub(super) const USUAL: &[(u8, u16)] = &[(H264, VIDEO_PID), (AAC, AUDIO_PID)];
const PARAMETER_SETS: &[u8] = b"\0\0\0\x01\x67\x42\0\x0a\xf8\x41\xa2\0\0\0\x01\x68\xce\x38\x80";
const RECOVERY_POINT: &[u8] = b"\0\0\0\x01\x06\x06\x01\xc4\x80";
/// How the first slices of an IDR picture, of another intra picture and of a predicted one begin.
const IDR: [u8; 2] = [0x65, 0x88];
const INTRA: [u8; 2] = [0x41, 0x88];
const PREDICTED: [u8; 2] = [0x41, 0x9a];
pub(super) const GOP: u64 = 10;

fn slice(start: [u8; 2], number: u64) -> Vec<u8> {
    [&[0, 0, 0, 1][..], &start, &[1 + number as u8; 400]].concat()
}

pub(super) fn coded(number: u64) -> Vec<u8> {
    match number % GOP {
        0 => [PARAMETER_SETS, &slice(IDR, number)].concat(),
        _ => slice(PREDICTED, number),
    }
}

/// One frame of sound lasts as long as one picture, near enough.
pub(super) fn at(number: u64) -> Option<(u64, u64)> {
    Some((90_000 + 1_920 * number, 90_000 + 1_920 * number))
}

pub(super) fn sound(number: u64) -> Vec<u8> {
    aac::Config::parse(AAC_RECORD).unwrap().adts(&[number as u8; 20]).unwrap()
}

/// The picture is on the first of `streams`, as `video` packs it, and the sound is on the second.
pub(super) fn muxed(
    streams: &[(u8, u16)],
    numbers: Range<u64>,
    video: impl Fn(u64) -> Vec<u8>,
) -> Vec<u8> {
    let frame = |n: u64| {
        let tables = if n.is_multiple_of(GOP) { tables(streams) } else { Vec::new() };
        [tables, video(n), pes(streams[1].1, false, at(n), &sound(n))].concat()
    };
    numbers.flat_map(frame).collect()
}

pub(super) fn ordinary(streams: &[(u8, u16)], numbers: Range<u64>) -> Vec<u8> {
    muxed(streams, numbers, |n| pes(streams[0].1, n % GOP == 0, at(n), &coded(n)))
}

pub(super) fn packaged(input: &[u8]) -> Vec<Part> {
    read(TsHandling::Package, input.chunks(1_316).map(Vec::from).collect()).unwrap()
}

/// The decoding times and bytes of the picture's samples, and of the sound's.
pub(super) fn contents(input: &[u8]) -> [Vec<(i64, i64, Vec<u8>)>; 2] {
    [Kind::Video, Kind::Audio].map(|kind| samples(&concat(&packaged(input)), kind))
}

#[test]
fn a_keyframe_that_is_not_an_idr_picture_is_known_by_any_sure_sign() {
    for (headers, start, is_flagged, expected) in [
        (RECOVERY_POINT, PREDICTED, false, 3),
        (PARAMETER_SETS, INTRA, false, 3),
        (&[], INTRA, true, 3),
        (&[], PREDICTED, true, 1),
        (PARAMETER_SETS, PREDICTED, false, 1),
    ] {
        let input = muxed(USUAL, 0..30, |n| match n {
            10 | 20 => pes(VIDEO_PID, is_flagged, at(n), &[headers, &slice(start, n)].concat()),
            _ => pes(VIDEO_PID, n == 0, at(n), &coded(n)),
        });
        let keyframes = packaged(&input).iter().filter(|it| it.keyframe).count();
        assert_eq!(keyframes, expected, "{headers:?} {start:?} {is_flagged}");
    }
}

#[test]
fn keyframes_that_fall_between_a_pat_and_its_pmt_are_places_to_start() {
    let tables = tables(USUAL);
    let (association, map) = tables.split_at(PACKET_BYTES);
    let frame = |n: u64| {
        let table = [association, &[], map, &[], &[]][n as usize % 5];
        [table, &pes(VIDEO_PID, n.is_multiple_of(GOP), at(n), &coded(n))].concat()
    };
    let input: Vec<_> = (5..35).flat_map(frame).collect();
    assert_eq!(contents(&input)[0].len(), 25);
    let carried = read(TsHandling::Carry, vec![input.clone()]).unwrap();
    let starts = Vec::from_iter(carried.iter().filter(|it| it.keyframe));
    assert!(starts.len() == 3 && starts.iter().all(|it| it.bytes.starts_with(association)));
    assert!(concat(&carried) == input);
}

#[test]
fn a_new_program_map_is_followed_with_nothing_lost() {
    let expected = contents(&ordinary(USUAL, 0..40));
    for streams in [[(H264, 0x200), (AAC, 0x201)], [(H264, AUDIO_PID), (AAC, VIDEO_PID)]] {
        let input = [ordinary(USUAL, 0..20), ordinary(&streams, 20..40)].concat();
        assert!(contents(&input) == expected, "{streams:?}");
    }
}

/// The tables, with a bit of the map flipped so many bytes before the end of its checksum.
fn damaged_tables(from_end: usize) -> Vec<u8> {
    let mut tables = tables(USUAL);
    let section = Packet(tables.last_chunk().unwrap()).payload();
    let at = tables.len() - section.len() + 4 + usize::from(section[3]) - from_end;
    tables[at] ^= 0x20;
    tables
}

#[test]
fn a_damaged_program_map_changes_nothing() {
    let expected = contents(&ordinary(USUAL, 0..40));
    // The picture's type and PID, and then the sound's.
    for from_end in [18, 16, 11, 9] {
        for at in [15, 20] {
            let mut rest = ordinary(USUAL, at..40);
            let replaced = if at % GOP == 0 { 2 * PACKET_BYTES } else { 0 };
            rest.splice(..replaced, damaged_tables(from_end));
            let input = [ordinary(USUAL, 0..at), rest].concat();
            assert!(contents(&input) == expected, "{from_end} at {at}");
            let pieces = Splitter::default().push(at_ms(0), &input).unwrap();
            assert_eq!(pieces.iter().filter(|it| it.is_discontinuity).count(), 1);
        }
    }
}

#[test]
fn a_muxer_whose_checksums_are_all_wrong_is_believed() {
    let gop = |n| [damaged_tables(1), ordinary(USUAL, n..n + GOP).split_off(2 * PACKET_BYTES)];
    let input = [0, 10, 20].map(gop).as_flattened().concat();
    assert!(contents(&input) == contents(&ordinary(USUAL, 0..30)));
}

#[test]
fn a_stream_is_carried_untouched_while_its_codecs_cannot_be_packaged() {
    let (hevc, ac3) = (0x24, 0x81);
    for streams in [[(hevc, VIDEO_PID), (AAC, AUDIO_PID)], [(H264, VIDEO_PID), (ac3, AUDIO_PID)]] {
        let middle = ordinary(&streams, 20..40);
        let input = [ordinary(USUAL, 0..20), middle.clone(), ordinary(USUAL, 40..60)].concat();
        let parts = packaged(&input);
        assert!(parts.is_sorted_by_key(|it| it.start));
        let runs = Vec::from_iter(parts.chunk_by(|a, b| a.container() == b.container()));
        assert!(runs.iter().all(|run| run[0].keyframe));
        let [before, carried, after] = runs[..] else { panic!("{} runs", runs.len()) };
        assert!(concat(carried) == middle);
        assert_eq!([before, after].map(|it| samples(&concat(it), Kind::Video).len()), [20; 2]);
    }
}

#[test]
fn a_transcoder_is_told_of_a_new_codec_on_an_old_pid() {
    let input = [ordinary(USUAL, 0..20), ordinary(&[USUAL[0], (0x81, AUDIO_PID)], 20..40)].concat();
    let pieces = Splitter::default().push(at_ms(0), &input).unwrap();
    assert_eq!(pieces.iter().filter(|it| it.is_discontinuity).count(), 2);
}

#[test]
fn a_picture_may_be_cut_into_pes_packets_anywhere() {
    let expected = contents(&ordinary(USUAL, 0..30));
    for len in [7, 21, 24, 100, 400] {
        let input = muxed(USUAL, 0..30, |n| {
            let bytes = coded(n);
            let piece = |(nth, piece)| {
                pes(VIDEO_PID, nth == 0 && n % GOP == 0, at(n).filter(|_| nth == 0), piece)
            };
            bytes.chunks(len).enumerate().flat_map(piece).collect()
        });
        assert!(contents(&input) == expected, "in pieces of {len}");
    }
}

#[test]
fn pictures_and_sound_with_no_timestamp_are_placed_between_those_that_have_one() {
    let frame = |n: u64| {
        let times = at(n).filter(|_| n.is_multiple_of(5));
        let picture = pes(VIDEO_PID, n.is_multiple_of(GOP), times, &coded(n));
        [tables(USUAL), picture, pes(AUDIO_PID, false, times, &sound(n))].concat()
    };
    let input: Vec<_> = (0..31).flat_map(frame).collect();
    assert!(contents(&input) == contents(&ordinary(USUAL, 0..31)));
}

#[test]
fn reordered_pictures_with_no_timestamp_are_carried_and_not_guessed_at() {
    let video = |n: u64| {
        let times = at(n).filter(|_| n.is_multiple_of(5)).map(|(pts, dts)| (pts + 3_840, dts));
        pes(VIDEO_PID, n.is_multiple_of(GOP), times, &coded(n))
    };
    let output = concat(&packaged(&muxed(USUAL, 0..30, video)));
    assert!(output.ends_with(&muxed(USUAL, 10..30, video)));
}

#[test]
fn repackaged_b_frames_with_no_timestamp_are_shown_at_their_own_times() {
    let shown = |n: u64| n - n % GOP + [0, 3, 1, 2, 6, 4, 5, 9, 7, 8][(n % GOP) as usize];
    let times = |n: u64| (at(shown(n) + 2).unwrap().0, at(n).unwrap().1);
    let coded = |n: u64| {
        // The order count has four bits, and follows a frame number of 0 and an IDR picture's id.
        let count = (2 * (shown(n) % GOP) % 16) as u8;
        let start = match n % GOP {
            0 => [PARAMETER_SETS, &[0, 0, 0, 1, 0x65, 0x88, 0x84, 0x3f]].concat(),
            _ => vec![0, 0, 0, 1, if shown(n) > n { 0x41 } else { 0x01 }, 0x9a, count << 1 | 1],
        };
        [start, vec![7; 400]].concat()
    };
    for every in [2, 3, 5, 7, 10, 20] {
        let stamp = |n: u64| (n.is_multiple_of(every) || n == 59).then(|| times(n));
        let input = muxed(USUAL, 0..60, |n| pes(VIDEO_PID, n % GOP == 0, stamp(n), &coded(n)));
        let ts = as_ts(&read(TsHandling::Repackage, vec![input]).unwrap()).concat();
        let video = ts.as_chunks().0.iter().map(Packet).filter(|it| it.pid() == VIDEO_PID);
        let got = Vec::from_iter(video.filter_map(Packet::dts_and_pts).map(|it| it.1 as u64));
        assert_eq!(got, Vec::from_iter((0..60).map(|n| times(n).0)), "stamped every {every}");
    }
}

#[test]
fn a_stream_whose_first_decoding_time_is_just_below_zero_keeps_its_first_pictures() {
    let input = muxed(USUAL, 0..20, |n| {
        let dts = ((1 << 33) + 1_920 * n - 3_840) % (1 << 33);
        pes(VIDEO_PID, n % GOP == 0, Some((1_920 * n, dts)), &coded(n))
    });
    assert_eq!(contents(&input)[0].len(), 20);
}

#[test]
fn a_program_that_lists_no_sound_does_not_wait_for_any() {
    let frame = |n| pes(VIDEO_PID, n == 0, at(n), &coded(n));
    let input = [tables(&USUAL[..1]), (0..GOP).flat_map(frame).collect()].concat();
    assert!(!InputReader::new(TsHandling::Package).push(at_ms(0), &input).unwrap().is_empty());
}

#[test]
fn negative_composition_offsets_give_mpeg_ts_whose_decoding_times_only_rise() {
    let mut packager = packager::Packager::default();
    packager.push(Elementary::VideoConfig(0, h264::Config::parse(AVC_RECORD).unwrap())).unwrap();
    let shown = |n: i64| n + [0, 3, 0, -2, -1][n as usize % 5];
    for n in 0..100 {
        let (dts, keyframe) = (3_600 * n, n % 25 == 0);
        let composition_offset = (3_600 * (shown(n) - n)) as i32;
        // Each is large enough to be a chunk, so nothing can be learnt by looking ahead.
        let data = picture(0, 0, keyframe).repeat(6);
        let frame = Frame { came: at_ms(0), dts, composition_offset, keyframe, data };
        packager.push(Elementary::Video(0, frame)).unwrap();
    }
    packager.finish().unwrap();
    let ts = as_ts(&packager.ready).concat();
    let times = Vec::from_iter(ts.as_chunks().0.iter().filter_map(|it| Packet(it).dts_and_pts()));
    assert!(times.is_sorted_by(|a, b| a.0 < b.0) && times.iter().all(|(dts, pts)| dts <= pts));
    assert!(times.iter().map(|it| (it.1 - times[0].1) / 3_600).eq((0..100).map(shown)));
}

#[test]
fn a_transcoder_of_flv_is_told_of_sound_only_with_sound_and_of_a_picture_that_begins_late() {
    let is_sound_header = |bytes: &[u8]| bytes.windows(4).any(|it| it == b"\xaf\0\x11\x90");
    let mut silent = Encoder { has_sound: false, ..ENCODER }.flv().concat();
    silent.splice(13..13, tag(8, 0, &[b"\xaf\0", AAC_RECORD]));
    let mut splitter = Splitter::default();
    let pieces = splitter.push(at_ms(0), &silent).unwrap();
    assert!(
        !pieces
            .iter()
            .flat_map(|it| it.start.iter().chain([&it.bytes]))
            .any(|it| is_sound_header(it))
    );
    let sound = tag(8, 4_000, &[b"\xaf\x01", &[7; 100]]);
    assert!(is_sound_header(&splitter.push(at_ms(0), &sound).unwrap()[0].bytes));

    let mut late = Encoder { first_ms: 4_000, ..ENCODER }.flv().concat();
    late.splice(13..13, sound.repeat(100));
    let pieces = Splitter::default().push(at_ms(0), &late).unwrap();
    assert!(pieces.iter().any(|it| it.is_discontinuity && it.start.is_some()));
}

#[test]
fn a_transcoder_of_flv_is_replaced_at_a_keyframe_and_never_meets_the_wrap() {
    let frame = |n: u32| {
        let ms = (u32::MAX - 70_499).wrapping_add(500 * n);
        ENCODER.video_tag(ms, n.is_multiple_of(4), 3, |_| picture(0, 0, true))
    };
    let input = [flv::HEADER, &Vec::from_iter((0..200).flat_map(frame))].concat();
    let pieces = Splitter::for_ffmpeg().push(at_ms(0), &input).unwrap();
    let time = |it: &Piece| u32::from_be_bytes([7, 4, 5, 6].map(|at| it.bytes[at]));
    let runs = Vec::from_iter(pieces.chunk_by(|_, next| !next.is_discontinuity));
    assert!(runs.len() == 3 && runs.iter().all(|run| run[0].start.is_some()));
    assert!(runs.iter().all(|run| run.is_sorted_by_key(time)));
    assert!(pieces.iter().all(|it| it.frames[0].ticks() == 90 * i64::from(time(it))));
}

#[test]
fn a_pictures_time_in_flv_does_not_depend_on_when_reading_began() {
    for edge in [0, 1 << 24, 1 << 31] {
        let frame = |n: u32| {
            let ms = u32::wrapping_sub(edge, 70_080).wrapping_add(500 * n);
            ENCODER.video_tag(ms, n.is_multiple_of(4), 3, |_| picture(0, 0, true))
        };
        let split = |mut splitter: Splitter, from| {
            let input = [flv::HEADER, &Vec::from_iter((from..200).flat_map(frame))].concat();
            splitter.push(at_ms(0), &input).unwrap()
        };
        for new in [Splitter::default, Splitter::for_ffmpeg, Splitter::for_decoder] {
            let last = |from| split(new(), from).pop().map(|it| (it.decode_times, it.bytes));
            assert!([100, 140, 160].into_iter().all(|from| last(from) == last(0)), "{edge}");
        }
        let all = split(Splitter::default(), 0);
        let step = |it: &[Piece]| it[1].decode_times[0].ticks_after(it[0].decode_times[0]);
        assert!(all.windows(2).all(|it| step(it) == 45_000 && !it[1].is_discontinuity), "{edge}");
    }
}

#[test]
fn no_sound_is_lost_at_the_wrap_of_flv_and_a_later_reader_counts_that_as_the_log_does() {
    let package = |first_ms: u32, from_ms: u32, sound_lead_ms: u32, log: &[Part]| {
        let mut stream = ENCODER.flv()[0].clone();
        for ms in (from_ms..6_000).step_by(40) {
            let (at, is_keyframe) = (first_ms.wrapping_add(ms), ms % 1_000 == 0);
            stream.extend(ENCODER.video_tag(at, is_keyframe, 1, |_| picture(0, 0, is_keyframe)));
            stream.extend(tag(8, at.wrapping_add(sound_lead_ms), &[b"\xaf\x01", b"a sound"]));
        }
        let (mut reader, logged) = (InputReader::new(TsHandling::Package), LoggedSound::default());
        log.iter().for_each(|it| logged.note(&it.bytes));
        reader.follow_log(logged);
        [reader.push(at_ms(0), &stream).unwrap(), reader.finish().unwrap()].concat()
    };
    let first_ms = 0_u32.wrapping_sub(2_500);
    for lead_ms in [0, 300, 0_u32.wrapping_sub(300)] {
        let parts = package(first_ms, 0, lead_ms, &[]);
        let sounds = |it: &Part| it.bytes.windows(7).filter(|it| it == b"a sound").count();
        assert_eq!(parts.iter().map(sounds).sum::<usize>(), 150, "{lead_ms}");
        let later = package(first_ms, 4_000, lead_ms, &parts);
        assert_eq!(later.last().unwrap().time, parts.last().unwrap().time);
    }
}

#[test]
fn a_reader_that_began_after_mpeg_ts_wrapped_counts_that_as_the_log_does() {
    let frames = |from: u64| {
        let mut stream = as_ts(&ENCODER.parts()).concat();
        let shift = |it| ts::shift_timestamps(it, (1 << 33) - 90 * from as i64);
        stream.as_chunks_mut().0.iter_mut().for_each(shift);
        stream
    };
    let package = |stream: &[u8], log: &[Part]| {
        let (mut reader, logged) = (InputReader::new(TsHandling::Package), LoggedSound::default());
        log.iter().for_each(|it| logged.note(&it.bytes));
        reader.follow_log(logged);
        reader.push(at_ms(0), stream).unwrap()
    };
    let whole = frames(1_500);
    let rest = &whole[whole.len() / PACKET_BYTES * 2 / 5 * PACKET_BYTES..];
    let (early, late) = (package(&whole, &[]), package(rest, &[]));
    let end = |parts: &[Part]| parts.last().unwrap().time;
    assert_eq!(end(&early).ticks() - end(&late).ticks(), 1 << 33, "only one has seen the wrap");
    assert_eq!(end(&package(rest, &early)), end(&early));
    assert_eq!(end(&package(&whole, &late)), end(&late));
}

#[test]
fn packets_that_are_lost_whole_count_as_damage() {
    let (stream, mut reader) =
        (as_ts(&ENCODER.parts()).concat(), InputReader::new(TsHandling::Carry));
    reader.push(at_ms(0), &stream[..500 * PACKET_BYTES]).unwrap();
    assert_eq!(reader.damage(), Damage::default());
    reader.push(at_ms(0), &stream[507 * PACKET_BYTES..]).unwrap();
    assert_eq!(reader.damage(), Damage { places: 1, bytes: 0 });
}

#[test]
fn the_same_immediate_cue_is_a_repeat_at_once_and_a_new_cue_at_the_next_break() {
    let mut reader = ts::CueReader::default();
    let [first, repeat, next] = [0, 20, 3_000].map(|n| {
        reader.read(&[pes(VIDEO_PID, false, at(n), &[]), time_signal(None, 0)].concat())[0].id
    });
    assert!(first == repeat && first != next);
}

#[test]
fn an_edit_list_moves_the_sound_in_mpeg_ts() {
    use crate::mp4::boxes::{find, words, write};
    let sound_start = |parts: &[Part]| {
        let ts = as_ts(parts).concat();
        let mut sound = ts.as_chunks().0.iter().map(Packet).filter(|it| it.pid() == AUDIO_PID);
        sound.find_map(Packet::dts_and_pts).unwrap().1
    };
    let mut parts = ENCODER.parts();
    let unedited = sound_start(&parts);
    // A second of nothing, and then the sound from 0.1 s in. Its track is the last box but `mvex`.
    let edits = words(&[0, 2, 1_000, u32::MAX, 1 << 16, 0, 4_800, 1 << 16]);
    let (edts, bytes) = (write(b"edts", &[&write(b"elst", &[&edits])]), &mut parts[0].bytes);
    let place = |kind| bytes.windows(4).rposition(|it| it == kind).unwrap() - 4;
    let [moov, trak, mvex] = [b"moov", b"trak", b"mvex"].map(place);
    for at in [moov, trak] {
        let len = u32::from_be_bytes(*bytes[at..].first_chunk().unwrap()) + edts.len() as u32;
        bytes[at..at + 4].copy_from_slice(&len.to_be_bytes());
    }
    bytes.splice(mvex..mvex, edts);
    assert!(find(bytes, &[b"moov", b"mvex"]).is_some());
    assert_eq!(sound_start(&parts) - unedited, 81_000);
}

#[test]
fn sound_goes_on_in_good_time_while_there_is_no_picture() {
    let (mut reader, mut parts) = (InputReader::new(TsHandling::Package), Vec::new());
    for n in 0..600_u64 {
        let now = at_ms(n as i64 * 64 / 3);
        let has_picture = !(20..500).contains(&n);
        let video =
            |n| pes(VIDEO_PID, n % GOP == 0, at(n), &coded(n % 200)).repeat(has_picture.into());
        let new = reader.push(now, &muxed(USUAL, n..n + 1, video)).unwrap();
        assert!(new.iter().all(|it| now - it.came < TimeDelta::millis(2_500)));
        parts.extend(new);
    }
    parts.extend(reader.finish().unwrap());
    assert_eq!(parts.last().unwrap().start.as_secs(), 12);
    let ts = as_ts(&parts).concat();
    let sound = ts.as_chunks().0.iter().map(Packet).filter(|it| it.pid() == AUDIO_PID);
    let times = sound.filter_map(Packet::dts_and_pts).map(|(_, pts)| pts);
    assert!(times.eq((0..600).map(|n| at(n).unwrap().0 as i64)));
}

#[test]
fn pictures_that_a_ladder_held_through_a_still_leave_no_gap_in_the_sound() {
    // It ends just after the sound has begun to go on alone, well after, or after a step that is taken for a jump.
    for end in [118, 300, 700] {
        let picture = |n| pes(VIDEO_PID, n % GOP == 0, at(n), &coded(n % 200));
        let input = muxed(USUAL, 0..800, |n| match n {
            _ if n == end => (17..26).flat_map(picture).collect(),
            _ if n == end + 1 => [26, n].map(picture).concat(),
            _ => picture(n).repeat((!(17..end).contains(&n)).into()),
        });
        let ts = as_ts(&packaged(&input)).concat();
        let sound = ts.as_chunks().0.iter().map(Packet).filter(|it| it.pid() == AUDIO_PID);
        let times = sound.filter_map(Packet::dts_and_pts).map(|(_, pts)| pts);
        assert!(times.eq((0..800).map(|n| at(n).unwrap().0 as i64)), "{end}");
    }
}

#[test]
fn slides_that_a_ladder_holds_for_longer_than_a_jump_keep_all_their_sound() {
    // A slide lasts this many frames of sound, which are 1, 2 and 5 s, and comes out five slides late.
    for lasts in [47, 94, 235] {
        let mut handover = crate::ts::SoundHandover::new(1, false);
        let mut output = Vec::new();
        for n in 0..=12 * lasts {
            if n >= 5 * lasts && n % lasts == 0 {
                let slide = pes(VIDEO_PID, true, at(n - 5 * lasts), &coded(0));
                output.extend(handover.apply(&[tables(USUAL), slide].concat()));
            }
            output.extend(handover.apply(&pes(AUDIO_PID, false, at(n), &sound(n))));
        }
        let [slides, sounds] = contents(&output).map(|it| it.len() as u64);
        assert_eq!([slides, sounds], [8, 12 * lasts + 1], "{lasts}");
    }
}

#[test]
fn sound_that_begins_long_after_the_slide_that_a_ladder_has_reached_is_kept() {
    let slide = |n| [tables(USUAL), pes(VIDEO_PID, true, at(n), &coded(0))].concat();
    let sounds = (700..750).flat_map(|n| pes(AUDIO_PID, false, at(n), &sound(n))).collect();
    assert_eq!(frames_in_ts(&from_ladder(&[slide(0), sounds, slide(94)].concat())), [2, 50]);
}

fn from_ladder(output: &[u8]) -> Vec<Part> {
    let mut reader = InputReader::new(TsHandling::Repackage);
    reader.expect_ladder();
    [reader.push(at_ms(0), output).unwrap(), reader.finish().unwrap()].concat()
}

/// When each frame on a PID is shown, in what a native player is given.
fn times_in_ts(parts: &[Part], pid: u16) -> Vec<i64> {
    let ts = as_ts(parts).concat();
    let packets = ts.as_chunks().0.iter().map(Packet).filter(|it| it.pid() == pid);
    packets.filter_map(Packet::dts_and_pts).map(|(_, pts)| pts).collect()
}

/// How many pictures a native player is given, and how many frames of sound.
fn frames_in_ts(parts: &[Part]) -> [usize; 2] {
    [VIDEO_PID, AUDIO_PID].map(|pid| times_in_ts(parts, pid).len())
}

/// Twelve slides that each last so many frames of sound, and come out five slides late.
fn slides_from_ladder(lasts: u64, has_sound: impl Fn(u64) -> bool) -> Vec<Part> {
    let (mut handover, mut output) = (crate::ts::SoundHandover::new(1, false), Vec::new());
    for n in 0..17 * lasts {
        if n >= 5 * lasts && n % lasts == 0 {
            let slide = pes(VIDEO_PID, true, at(n - 5 * lasts), &coded(0));
            output.extend(handover.apply(&[tables(USUAL), slide].concat()));
        }
        if n < 12 * lasts && has_sound(n) {
            output.extend(handover.apply(&pes(AUDIO_PID, false, at(n), &sound(n))));
        }
    }
    from_ladder(&output)
}

#[test]
fn a_ladders_slides_keep_their_times_and_all_their_sound_whenever_that_begins_or_pauses() {
    // The slides are 2, 5, 12 and 30 s apart.
    for lasts in [94, 235, 563, 1_406] {
        let brief = 6 * lasts..8 * lasts + 20;
        for silence in [0..0, brief.clone(), 0..9 * lasts + 20, 3 * lasts..10 * lasts + 20] {
            let parts = slides_from_ladder(lasts, |n| !silence.contains(&n));
            let sent = 12 * lasts - (silence.end - silence.start);
            assert_eq!(frames_in_ts(&parts), [12, sent as usize], "{lasts} {silence:?}");
            // Unless the sound has passed it, a step of over 10 s is a jump, and is closed.
            if silence.is_empty() || silence == brief || lasts < 469 {
                let times = times_in_ts(&parts, VIDEO_PID);
                let is_even = times.windows(2).all(|it| it[1] - it[0] == lasts as i64 * 1_920);
                assert!(is_even, "{lasts} {silence:?} {times:?}");
            }
        }
    }
}

#[test]
fn a_jump_forward_is_closed_though_the_sound_makes_it_first() {
    // Each picture lasts two frames of sound, so the jump comes both after a picture and between two frames.
    for (jump, lead) in [1_400, 170_000].into_iter().flat_map(|it| (0..30).map(move |n| (it, n))) {
        let frame = |n: u64| {
            let [picture_at, sound_at] =
                [n, n + lead].map(|it| at(n + jump * u64::from(it >= 100)));
            let picture = pes(VIDEO_PID, n.is_multiple_of(20), picture_at, &coded(n / 2));
            let sound = pes(AUDIO_PID, false, sound_at, &sound(n));
            [tables(USUAL), picture.repeat(n.is_multiple_of(2).into()), sound].concat()
        };
        let [before, after] = [0..100, 100..200].map(|it| Vec::from_iter(it.flat_map(frame)));
        // A ladder has a new ffmpeg from the picture's jump on.
        let ladder = [from_ladder(&before), from_ladder(&after)].concat();
        for (kind, parts) in [("plain", packaged(&[before, after].concat())), ("ladder", ladder)] {
            let times = times_in_ts(&parts, VIDEO_PID);
            let longest = times.windows(2).map(|it| it[1] - it[0]).max();
            assert_eq!(times.len(), 100);
            assert!(longest < Some(9_000), "{kind}, {jump}, {lead}: {longest:?}");
        }
    }
}

#[test]
fn a_transcoder_starts_afresh_at_the_keyframe_after_its_sound_has_gone_back() {
    let restarts = |picture_at: fn(u64) -> u64, sound_at: fn(u64) -> u64| {
        let frame = |n: u64| {
            let picture = pes(VIDEO_PID, n.is_multiple_of(GOP), at(picture_at(n)), &coded(n));
            [tables(USUAL), picture, pes(AUDIO_PID, false, at(sound_at(n)), &sound(n))].concat()
        };
        let input = Vec::from_iter((0..60).flat_map(frame));
        let pieces = crate::Splitter::default().push(at_ms(0), &input).unwrap();
        let firsts = pieces.iter().filter(|it| it.is_discontinuity).map(|it| it.frames[0].ticks());
        Vec::from_iter(firsts.map(|ticks| (ticks - 90_000) / 1_920 % 1_000))
    };
    fn goes_back<const AT: u64>(n: u64) -> u64 {
        n + 3_000 * u64::from(n < AT)
    }
    assert_eq!(restarts(goes_back::<20>, goes_back::<25>), [0, 20, 30], "the sound lags");
    assert_eq!(restarts(|n| n, |n| n + 3_000 * u64::from(n == 25)), [0, 30], "a stray time");
    assert_eq!(restarts(goes_back::<20>, goes_back::<20>), [0, 20]);
    assert_eq!(restarts(goes_back::<20>, goes_back::<15>), [0, 20]);
}

/// A keyframe every 100 pictures. The sound begins between the second and the third.
fn late_sound(is_live: bool, has_picture: fn(u64) -> bool) -> Vec<Part> {
    let frame = |n: u64| {
        let is_keyframe = n.is_multiple_of(100);
        let picture = pes(VIDEO_PID, is_keyframe, at(n), &coded((!is_keyframe).into()));
        let sound = pes(AUDIO_PID, false, at(n), &sound(n)).repeat((n >= 130).into());
        [tables(USUAL), picture.repeat(has_picture(n).into()), sound].concat()
    };
    let mut reader = InputReader::new(TsHandling::Package);
    if is_live {
        reader.keep_sound_in_step();
    }
    let parts = (0..=400).flat_map(|n| reader.push(at_ms(21 * n as i64), &frame(n)).unwrap());
    [parts.collect(), reader.finish().unwrap()].concat()
}

#[test]
fn sound_that_begins_between_keyframes_is_whole_in_mpeg_ts() {
    // It begins beside a moving picture, and over a still of 6 s.
    let both = |is_live| {
        [late_sound(is_live, |_| true), late_sound(is_live, |n| !(120..400).contains(&n))]
    };
    for parts in [false, true].into_iter().flat_map(both) {
        let times = times_in_ts(&parts, AUDIO_PID);
        assert_eq!(times.len(), 271);
        assert!((130..).zip(times).all(|(n, pts)| pts.abs_diff(at(n).unwrap().0 as i64) < 1_200));
        let ts = as_ts(&parts).concat();
        let before = ts.as_chunks().0.iter().map(Packet).take_while(|it| it.pid() != AUDIO_PID);
        let mut maps = ts::MapFinder::default();
        let map = before.filter_map(|it| maps.push(it)).last().unwrap();
        assert!(map.sound_streams().eq([(AAC, AUDIO_PID)]), "it is listed before it comes");
    }
}

#[test]
fn the_map_that_gives_a_late_tracks_language_has_a_new_version() {
    let mut packager = packager::Packager::default();
    let mut push = |item| packager.push(item).unwrap();
    push(Elementary::VideoConfig(0, h264::Config::parse(AVC_RECORD).unwrap()));
    push(Elementary::AudioDeclared(0, crate::frame::Language::from_letters(*b"fra").unwrap()));
    for n in 0..250 {
        let frame = |keyframe, data| Frame {
            came: at_ms(0),
            dts: 1_920 * n,
            composition_offset: 0,
            keyframe,
            data,
        };
        push(Elementary::Video(0, frame(n % 100 == 0, picture(0, 0, n % 100 == 0))));
        if n >= 130 {
            push(Elementary::AudioConfig(0, aac::Config::parse(AAC_RECORD).unwrap()));
            push(Elementary::Audio(0, frame(true, vec![0; 20])));
        }
    }
    let ts = as_ts(&packager.ready).concat();
    let maps = ts.as_chunks().0.iter().filter(|it| Packet(it).pid() == 0x1000);
    // Each section follows the packet's header and a pointer.
    let mut maps = Vec::from_iter(maps.map(|it| &it[5..]));
    maps.dedup();
    assert_eq!(maps.len(), 3, "no sound, sound, and sound with its language");
    assert!(maps.windows(2).all(|it| it[0][5] != it[1][5]), "players go by the version");
}

#[test]
fn sound_that_lags_behind_a_short_jump_back_is_not_put_seconds_late() {
    let longest_step = |back: u64| {
        let frame = |n: u64| {
            let [picture_at, sound_at] = [100, 110].map(|it| at(n + back * u64::from(n < it)));
            let picture = pes(VIDEO_PID, n.is_multiple_of(GOP), picture_at, &coded(n));
            [tables(USUAL), picture, pes(AUDIO_PID, false, sound_at, &sound(n))].concat()
        };
        let times = times_in_ts(&packaged(&Vec::from_iter((0..200).flat_map(frame))), AUDIO_PID);
        times.windows(2).map(|it| it[1].abs_diff(it[0])).max().unwrap()
    };
    assert!(longest_step(1_400) < 45_000, "a jump of 30 s only leaves a short gap");
    assert!(longest_step(375) < 45_000, "so does one of 8 s");
}

#[test]
fn a_browser_is_given_sound_that_begins_between_keyframes() {
    let (mut assembler, mut given) = (Assembler::for_browser(), Vec::new());
    for part in late_sound(true, |_| true) {
        assembler.push_bytes(&part.bytes, part.keyframe, true);
        for segment in assembler.segments() {
            match segment {
                Segment::Init { media_type, .. } => assert!(media_type.contains("mp4a")),
                Segment::Chunk { bytes, .. } => given.extend(bytes),
                _ => {}
            }
        }
    }
    let has = |n| given.windows(20).any(|it| it == [n; 20]);
    assert!((130..=210).all(has));
}

#[test]
fn sound_that_comes_back_long_into_a_still_is_whole() {
    let sounds = (0..20).chain(700..900).flat_map(|n| pes(AUDIO_PID, false, at(n), &sound(n)));
    let slide = |n| [tables(USUAL), pes(VIDEO_PID, true, at(n), &coded(0))].concat();
    let later = (1_500..1_700).flat_map(|n| pes(AUDIO_PID, false, at(n), &sound(n))).collect();
    let input = [slide(0), sounds.collect(), slide(900), later, slide(1_700)].concat();
    assert_eq!(frames_in_ts(&packaged(&input)), [3, 420]);
}

#[test]
fn a_stream_that_ends_over_a_still_keeps_the_end_of_its_sound() {
    for len in 200..210 {
        let slide = |n| pes(VIDEO_PID, true, at(0), &coded(0)).repeat((n == 0).into());
        let input = muxed(USUAL, 0..len, slide);
        assert_eq!(frames_in_ts(&packaged(&input)), [1, len as usize]);
    }
}

#[test]
fn an_mp4_export_has_sound_that_begins_between_keyframes() {
    let (parts, mut exporter) = (late_sound(false, |_| true), crate::Exporter::new(Format::Mp4));
    let exported = parts.iter().flat_map(|it| exporter.push_bytes(&it.bytes, it.keyframe));
    let bytes = Vec::from_iter(exported.flat_map(|it| it.bytes));
    let got = samples(&bytes, Kind::Audio).into_iter().map(|it| it.2[0]);
    assert_eq!(Vec::from_iter(got), Vec::from_iter((130..=400).map(|n| n as u8)));
}

#[test]
fn the_last_slides_that_a_ladder_held_keep_their_times() {
    let slide = |n| [tables(USUAL), pes(VIDEO_PID, true, at(n), &coded(0))].concat();
    let sounds = (0..1_800).flat_map(|n| pes(AUDIO_PID, false, at(n), &sound(n))).collect();
    let input = [slide(0), sounds, [560, 1_120, 1_680].map(slide).concat()].concat();
    let ts = as_ts(&packaged(&input)).concat();
    let pictures = ts.as_chunks().0.iter().map(Packet).filter(|it| it.pid() == VIDEO_PID);
    let times = Vec::from_iter(pictures.filter_map(Packet::dts_and_pts).map(|(_, pts)| pts));
    assert_eq!(times.len(), 4);
    let is_even = times.windows(2).all(|it| it[1] - it[0] == 560 * 1_920);
    assert!(is_even, "{times:?}");
}

#[test]
fn a_first_slide_that_does_not_give_its_length_keeps_the_start_of_its_sound() {
    let mut slide = pes(VIDEO_PID, true, at(0), &coded(0));
    let start = slide.windows(4).position(|it| it == [0, 0, 1, 0xe0]).unwrap();
    slide[start + 4..start + 6].fill(0);
    let input = muxed(USUAL, 0..60, |n| slide.repeat((n == 0).into()));
    assert_eq!(contents(&input).map(|it| it.len()), [1, 60]);
}

#[test]
fn a_transcoder_is_not_replaced_for_a_long_still_through_which_the_input_goes_on() {
    let jumps = |is_sent: fn(u64) -> bool| {
        let (mut splitter, mut pieces) = (Splitter::default(), Vec::new());
        for n in (0..800).filter(|&n| is_sent(n)) {
            let has_picture = !(20..700).contains(&n);
            let video =
                |n| pes(VIDEO_PID, n % GOP == 0, at(n), &coded(n % 200)).repeat(has_picture.into());
            let input = muxed(USUAL, n..n + 1, video);
            pieces.extend(splitter.push(at_ms(n as i64 * 64 / 3), &input).unwrap());
        }
        pieces.iter().skip(1).filter(|it| it.is_discontinuity).count()
    };
    assert_eq!([jumps(|_| true), jumps(|n| !(20..700).contains(&n))], [0, 1]);
}

#[test]
fn sound_that_is_lost_at_a_change_of_layout_is_reported() {
    let mut reads = ENCODER.flv();
    reads.insert(10, tag(8, 400, &[b"\xaf\0\x11\xb0"]));
    let mut reader = InputReader::new(TsHandling::Package);
    reader.push(at_ms(0), &reads.concat()).unwrap();
    assert!(reader.dropped_tracks()[0].contains("layout"));
}

/// The sound is in 5.1 from frame 13 to 37, and at another rate from 152. There is no picture from 40.
fn changing_sound() -> (Vec<Vec<u8>>, Vec<Part>) {
    let sound = |n: u64| {
        let record: &[u8] = match n {
            13..37 => b"\x11\xb0",
            152.. => b"\x12\x10",
            _ => AAC_RECORD,
        };
        aac::Config::parse(record).unwrap().adts(&[n as u8; 20]).unwrap()
    };
    let frame = |n: u64| {
        let picture =
            pes(VIDEO_PID, n.is_multiple_of(GOP), at(n), &coded(n)).repeat((n < 40).into());
        [tables(USUAL), picture, pes(AUDIO_PID, false, at(n), &sound(n))].concat()
    };
    ((0..200).map(sound).collect(), packaged(&Vec::from_iter((0..200).flat_map(frame))))
}

#[test]
fn sound_that_changes_its_layout_or_rate_between_keyframes_is_whole_in_mpeg_ts() {
    let (sent, parts) = changing_sound();
    let ts = as_ts(&parts).concat();
    let sound = ts.as_chunks().0.iter().map(Packet).filter(|it| it.pid() == AUDIO_PID);
    let got = Vec::from_iter(sound.clone().map(|it| it.payload()[14..].to_vec()));
    assert!(got.len() > 190 && sent.starts_with(&got), "{} frames", got.len());
    let times = sound.filter_map(Packet::dts_and_pts).map(|it| it.1 as u64);
    assert!((0..).zip(times).all(|(n, pts)| pts.abs_diff(at(n).unwrap().0) < 1_200));
}

#[test]
fn a_browser_is_given_sound_that_changes_its_layout_between_keyframes() {
    let ((sent, parts), mut browser) = (changing_sound(), Assembler::for_browser());
    let (mut given, mut init) = (Vec::new(), None);
    for part in parts {
        browser.push_bytes(&part.bytes, part.keyframe, true);
        for segment in browser.segments() {
            let (Segment::Init { bytes, .. } | Segment::Chunk { bytes, .. }) = segment else {
                panic!("a page is told of sound as an event")
            };
            if bytes[0] == 0xff {
                given.push(bytes);
                continue;
            }
            init = mp4::Init::parse(bytes.clone(), 0).or(init);
            let init = init.as_ref().unwrap();
            let mp4::Codec::Aac(config) = &init.track(Kind::Audio).unwrap().codec else { panic!() };
            let frames = samples(&[&init.bytes[..], &bytes].concat(), Kind::Audio);
            given.extend(frames.iter().map(|it| config.adts(&it.2).unwrap()));
        }
    }
    assert!(given.len() > 190 && sent.starts_with(&given), "{} frames", given.len());
}

#[test]
fn an_mp4_export_has_sound_that_changes_its_layout_between_keyframes() {
    let ((sent, parts), mut exporter) = (changing_sound(), crate::Exporter::new(Format::Mp4));
    let mut exported =
        Vec::from_iter(parts.iter().flat_map(|it| exporter.push_bytes(&it.bytes, it.keyframe)));
    exported.extend(exporter.finish());
    let mut got = Vec::new();
    for file in exported.chunk_by(|_, next| next.begins_file.is_none()) {
        let file = Vec::from_iter(file.iter().flat_map(|it| it.bytes.clone()));
        let init = mp4::Init::parse(file.clone(), 0).unwrap();
        let mp4::Codec::Aac(config) = &init.track(Kind::Audio).unwrap().codec else { panic!() };
        got.extend(samples(&file, Kind::Audio).iter().map(|it| config.adts(&it.2).unwrap()));
    }
    assert!(got.len() > 190 && sent.starts_with(&got), "{} frames", got.len());
}

#[test]
fn live_mp4_output_lacks_a_new_layout_only_until_the_next_keyframe() {
    let output = Vec::from_iter(changing_sound().1.into_iter().flat_map(|it| it.bytes));
    let has = |n| samples(&output, Kind::Audio).iter().any(|it| it.2 == [n; 20]);
    assert!((0..13).chain(20..37).all(has));
}

#[test]
fn sound_that_comes_long_after_the_first_pictures_is_whole() {
    let picture = |n: u64| {
        let is_keyframe = n.is_multiple_of(GOP);
        [tables(USUAL).repeat(is_keyframe.into()), pes(VIDEO_PID, is_keyframe, at(n), &coded(n))]
            .concat()
    };
    let sounds = (0..150).flat_map(|n| pes(AUDIO_PID, false, at(n), &sound(n)));
    let input =
        Vec::from_iter((0..150).flat_map(picture).chain(sounds).chain(ordinary(USUAL, 150..200)));
    let ts = as_ts(&read(TsHandling::Package, vec![input]).unwrap()).concat();
    let frames = ts.as_chunks().0.iter().filter(|it| Packet(it).pid() == AUDIO_PID).count();
    assert!(frames > 190, "{frames}");
}

#[test]
fn a_second_transcoder_is_given_parameter_sets_that_came_only_once() {
    let input = muxed(USUAL, 0..20, |n| match n {
        10 => pes(VIDEO_PID, true, at(n), &[RECOVERY_POINT, &slice(INTRA, n)].concat()),
        _ => pes(VIDEO_PID, n == 0, at(n), &coded(n)),
    });
    let pieces = Splitter::default().push(at_ms(0), &input).unwrap();
    let starts = Vec::from_iter(pieces.into_iter().filter_map(|it| it.start));
    assert_eq!(starts.len(), 2);
    let has_sets = starts[1].windows(PARAMETER_SETS.len()).any(|it| it == PARAMETER_SETS);
    assert!(has_sets && starts[0].is_empty());
}

#[test]
fn a_still_picture_in_several_pes_packets_is_whole_when_the_sound_goes_on_without_it() {
    let (bytes, none) = (coded(0), Vec::new());
    let split =
        [pes(VIDEO_PID, true, at(0), &bytes[..99]), pes(VIDEO_PID, false, None, &bytes[99..])];
    let input = muxed(USUAL, 0..200, |n| if n == 0 { split.concat() } else { none.clone() });
    assert_eq!(contents(&input)[0][0].2, contents(&ordinary(USUAL, 0..1))[0][0].2);
}

#[test]
fn a_picture_that_comes_back_in_a_chunk_with_no_sound_does_not_move_the_timeline() {
    let picture = |n| pes(VIDEO_PID, n % GOP == 0, at(n), &coded(n % 200));
    let alone = muxed(USUAL, 0..300, |n| picture(n).repeat((n < 20).into()));
    let parts = packaged(&[alone, tables(USUAL), (305..330).flat_map(picture).collect()].concat());
    let silent = parts
        .iter()
        .rposition(|it| it.keyframe && it.time.ticks() == at(310).unwrap().0 as i64)
        .unwrap();
    let last_alone = parts.iter().rposition(|it| it.frames == 0).unwrap();
    let ts = as_ts(&[&parts[..=last_alone], &parts[silent..]].concat()).concat();
    let last = ts.as_chunks().0.iter().rev().find_map(|it| Packet(it).dts_and_pts());
    assert_eq!(last.unwrap().1, at(329).unwrap().0 as i64);
}

#[test]
fn a_jump_forward_is_closed_though_its_sound_comes_before_its_picture() {
    let sounds =
        |numbers: Range<u64>| numbers.flat_map(|n| pes(AUDIO_PID, false, at(n), &sound(n)));
    let picture = |n| pes(VIDEO_PID, n % GOP == 0, at(n), &coded(n % 200));
    let is_closed = |parts: &[Part]| {
        let steps_are_short = |times: Vec<i64>| {
            times.windows(2).all(|it| (1..frame::millis(500)).contains(&(it[1] - it[0])))
        };
        [VIDEO_PID, AUDIO_PID].map(|pid| times_in_ts(parts, pid)).into_iter().all(steps_are_short)
    };
    for lead in [1, 16] {
        let before = [ordinary(USUAL, 0..40), sounds(9_000..9_000 + lead).collect()].concat();
        let frame =
            |n| [tables(USUAL), picture(n), sounds(n + lead..n + lead + 1).collect()].concat();
        let after = Vec::from_iter((9_000..9_040).flat_map(frame));
        let parts = packaged(&[&before[..], &after].concat());
        assert!(is_closed(&parts), "{lead}");
        assert_eq!(frames_in_ts(&parts), [80, 80 + lead as usize]);
        // A ladder's ffmpeg is given that sound, puts out the pictures that it held, and is replaced.
        let held = (40..45).flat_map(picture).collect();
        assert!(is_closed(&[[before, held].concat(), after].map(|it| from_ladder(&it)).concat()));
    }
}

#[test]
fn one_frame_of_sound_with_a_wild_timestamp_moves_nothing() {
    let wild = pes(AUDIO_PID, false, at(200_000), &sound(0));
    let input = [ordinary(USUAL, 0..25), wild, ordinary(USUAL, 25..60)].concat();
    for parts in [packaged(&input), from_ladder(&input)] {
        for pid in [VIDEO_PID, AUDIO_PID] {
            assert_eq!(
                times_in_ts(&parts, pid),
                times_in_ts(&packaged(&ordinary(USUAL, 0..60)), pid)
            );
        }
    }
}

#[test]
fn a_moment_of_sound_between_distant_slides_is_kept() {
    let slide = |n| [tables(USUAL), pes(VIDEO_PID, true, at(n), &coded(0))].concat();
    let sounds = (0..20).chain(700..710).flat_map(|n| pes(AUDIO_PID, false, at(n), &sound(n)));
    let input = [slide(0), sounds.collect(), slide(1_400)].concat();
    for parts in [packaged(&input), from_ladder(&input)] {
        assert_eq!(frames_in_ts(&parts), [2, 30]);
    }
}

#[test]
fn sound_does_not_go_back_when_an_encoder_starts_again_after_a_still() {
    let picture =
        |n| [tables(USUAL), pes(VIDEO_PID, n % GOP == 0, at(n), &coded(n % 200))].concat();
    let still = muxed(USUAL, 0..400, |n| picture(n).repeat((n < 20).into()));
    // The sound over the still was declared, or began after the keyframe.
    for first in [packaged(&still), late_sound(false, |n| n < 120)] {
        // The next encoder's first chunk has sound, or has none yet.
        for from in [9_000, 9_020] {
            let next =
                [(9_000..from).flat_map(picture).collect(), muxed(USUAL, from..9_060, picture)];
            let times = times_in_ts(&[first.clone(), packaged(&next.concat())].concat(), AUDIO_PID);
            assert!(
                times.windows(2).all(|it| (1_900..45_000).contains(&(it[1] - it[0]))),
                "{from}"
            );
        }
    }
}

#[test]
fn a_ladder_goes_on_though_more_sound_came_before_its_first_slide_than_can_wait() {
    let mut handover = crate::ts::SoundHandover::new(1, false);
    // Over half an hour, in frames of one packet each.
    let sounds = Vec::from_iter((0..90_000).flat_map(|n| pes(AUDIO_PID, false, at(n), &sound(n))));
    let slide = |n| [tables(USUAL), pes(VIDEO_PID, true, at(n), &coded(0))].concat();
    let output = [sounds, slide(0), slide(18_000)].map(|it| handover.apply(&it)).concat();
    let [slides, sounds] = frames_in_ts(&from_ladder(&output));
    assert!(slides == 2 && sounds > 0);
}

#[test]
fn slides_with_no_sound_that_are_five_seconds_apart_are_sent_with_their_times() {
    let slide = |n| [tables(&USUAL[..1]), pes(VIDEO_PID, true, at(n), &coded(0))].concat();
    let step = |runs: &[&[u64]]| {
        let run = |numbers: &&[u64]| {
            from_ladder(&Vec::from_iter(numbers.iter().copied().flat_map(slide)))
        };
        let times = times_in_ts(&Vec::from_iter(runs.iter().flat_map(run)), VIDEO_PID);
        (times[2] - times[1]) / 1_920
    };
    assert_eq!(step(&[&[0, 235, 470]]), 235);
}
