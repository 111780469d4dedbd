//! Events, captions and languages, from the origin's side to each kind of player.

use std::collections::BTreeSet;

use super::*;
use crate::frame::{Elementary, Frame, Language};
use crate::packager::Packager;

/// A `splice_insert` for 10 s on the encoder's clock, of which 1 s is its adjustment, with a break of 30 s.
const CUE: &[u8] = b"\xfc\x30\x25\0\0\0\x01\x5f\x90\0\xff\xf0\x14\x05\0\0\0\x07\x7f\xef\
    \xfe\0\x0c\x5c\x10\xfe\0\x29\x32\xe0\0\x01\0\0\0\0crc!";

/// Four seconds from 8 s on, with two languages whose frames hold their numbers, and pictures that
/// come in pairs in reverse. Each picture has a pair of caption bytes, which hold its place.
pub(super) fn two_languages() -> Vec<Part> {
    spelt([b"eng", b"fra"])
}

fn spelt(codes: [&[u8; 3]; 2]) -> Vec<Part> {
    let mut packager = Packager::default();
    let mut push = |item| packager.push(item).unwrap();
    push(Elementary::VideoConfig(0, h264::Config::parse(AVC_RECORD).unwrap()));
    for (track, code) in (0..).zip(codes) {
        push(Elementary::AudioDeclared(track, Language::from_letters(*code).unwrap()));
        push(Elementary::AudioConfig(track, aac::Config::parse(AAC_RECORD).unwrap()));
    }
    let frame = |dts, composition_offset, keyframe, data| Frame {
        came: at_ms(0),
        dts,
        composition_offset,
        keyframe,
        data,
    };
    for n in 0..100_u8 {
        let (shown, dts, keyframe) = (n ^ 1, 720_000 + 3_600 * i64::from(n), n % 50 == 0);
        let sei = [
            b"\0\0\0\x12\x06\x04\x0e",
            captions::SIGNATURE,
            &[0x41, 0xff, 0xfc, 1, shown, 0xff, 0x80],
        ];
        let data = [sei.concat(), picture(0, n.into(), keyframe)].concat();
        push(Elementary::Video(
            0,
            frame(dts, 3_600 * (1 + i32::from(shown) - i32::from(n)), keyframe, data),
        ));
        (0..2)
            .for_each(|track| push(Elementary::Audio(track, frame(dts, 0, true, vec![track; 9]))));
    }
    packager.finish().unwrap();
    packager.ready
}

fn in_a_browser(
    parts: &[Part],
    mut before_each: impl FnMut(&mut Assembler, usize),
) -> Vec<Segment> {
    let mut assembler = Assembler::for_browser();
    let play = |(nth, part): (usize, &Part)| {
        before_each(&mut assembler, nth);
        assembler.push_bytes(&part.bytes, part.keyframe, true);
        assembler.segments()
    };
    parts.iter().enumerate().flat_map(play).collect()
}

/// Each event, with its time in milliseconds after the first frame is decoded.
fn events(parts: &[Part]) -> Vec<(i64, TimedEvent)> {
    let event = |segment| match segment {
        Segment::Event(event) => Some((event.time.ticks() / 90 - 1_000, event)),
        _ => None,
    };
    in_a_browser(parts, |_, _| {}).into_iter().filter_map(event).collect()
}

#[test]
fn a_browser_is_given_one_language_and_changes_it_at_a_keyframe() {
    let segments =
        in_a_browser(&two_languages(), |it, nth| it.choose_audio(usize::from(nth > 2), ""));
    let bytes = segments.iter().flat_map(|segment| match segment {
        Segment::Init { bytes, languages, .. } => {
            assert_eq!(languages, &["eng", "fra"]);
            assert_eq!(bytes.windows(4).filter(|it| it == b"trak").count(), 2);
            bytes.clone()
        }
        Segment::Chunk { bytes, .. } => {
            assert_eq!(bytes.windows(4).filter(|it| it == b"traf").count(), 2);
            bytes.clone()
        }
        Segment::Captions { .. } | Segment::Event(_) => Vec::new(),
    });
    let heard = samples(&Vec::from_iter(bytes), Kind::Audio);
    assert_eq!(Vec::from_iter(heard.iter().map(|it| it.2[0])), [[0; 50], [1; 50]].concat());
}

#[test]
fn a_language_is_found_in_another_place_and_one_that_is_gone_leaves_the_place() {
    let heard = |index, language: &'static str| {
        let segments =
            in_a_browser(&spelt([b"eng", b"fre"]), |it, _| it.choose_audio(index, language));
        let bytes = segments.into_iter().flat_map(|segment| match segment {
            Segment::Init { bytes, .. } | Segment::Chunk { bytes, .. } => bytes,
            Segment::Captions { .. } | Segment::Event(_) => Vec::new(),
        });
        samples(&Vec::from_iter(bytes), Kind::Audio)[0].2[0]
    };
    assert_eq!([heard(0, "fra"), heard(2, "fra"), heard(1, "eng"), heard(1, "deu")], [1, 1, 0, 1]);
    assert_eq!(heard(0, "fre"), 1);
}

#[test]
fn a_browser_is_told_one_code_for_a_language_that_has_two() {
    let segments = in_a_browser(&spelt([b"ger", b"wel"]), |_, _| {});
    assert!(
        matches!(&segments[0], Segment::Init { languages, .. } if languages == &["deu", "cym"])
    );
}

#[test]
fn captions_that_are_only_in_cea_708_are_noticed() {
    let config = h264::Config::parse(AVC_RECORD).unwrap();
    let has_only_cea708 = |cea608: [u8; 2]| {
        let entries = [0x42, 0xff, 0xfc, cea608[0], cea608[1], 0xfe, b'H', b'i', 0xff, 0x80];
        let sample = [b"\0\0\0\x15\x06\x04\x11", captions::SIGNATURE, &entries].concat();
        let mut census = captions::CaptionCensus::default();
        (0..50).for_each(|_| census.push(&config, &sample));
        census.has_only_cea708()
    };
    let (padding, text) = ([0x80, 0x80], *b"Hi");
    assert!(has_only_cea708(padding) && !has_only_cea708(text));
}

#[test]
fn captions_come_in_the_order_in_which_they_are_shown() {
    let pairs = in_a_browser(&two_languages(), |_, _| {}).into_iter().flat_map(|it| match it {
        Segment::Captions { pairs, .. } => pairs,
        _ => Vec::new(),
    });
    assert_eq!(Vec::from_iter(pairs.map(|it| it.bytes[1])), Vec::from_iter(0..99));
}

#[test]
fn languages_and_cues_outlast_mpeg_ts_for_a_native_player_and_are_warned_of_if_it_is_carried() {
    let (mut parts, time) = (two_languages(), MediaTime::from_ticks(900_000));
    let (scheme, value, data) = (TimedEvent::SCTE35.into(), String::new(), CUE.into());
    parts[3].add_event(&TimedEvent { scheme, value, id: 1, time, duration: None, data });
    let mut remuxer = Remuxer::default();
    let remux =
        |part: &Part| remuxer.push_bytes(&part.bytes, part.keyframe, true).bytes.into_owned();
    let ts = Vec::from_iter(parts.iter().map(remux));

    let again = read(TsHandling::Package, ts.clone()).unwrap();
    let [(ms, cue)] = &events(&again)[..] else { panic!("there should be one cue") };
    assert_eq!((*ms, cue.duration, &cue.data[9..36]), (2_000, Some(30 * 90_000), &CUE[9..36]));
    let segments = in_a_browser(&again, |it, _| it.choose_audio(1, ""));
    assert!(
        matches!(&segments[0], Segment::Init { languages, .. } if languages == &["eng", "fra"])
    );

    let mut carrier = InputReader::new(TsHandling::Carry);
    carrier.push(at_ms(0), &ts.concat()).unwrap();
    assert!(carrier.dropped_tracks()[0].contains("--repackage"));
}

#[test]
fn repackaging_is_not_advised_for_a_codec_that_cannot_be_packaged() {
    let tables = ts::samples::tables(&[(0x24, 0x100), (0x0f, 0x101), (0x0f, 0x102)]);
    let hevc = [tables, ts::samples::frame(0x100, true, 0x40)].concat().repeat(4);
    for handling in [TsHandling::Carry, TsHandling::Package, TsHandling::Repackage] {
        let mut reader = InputReader::new(handling);
        reader.push(at_ms(0), &hevc).unwrap();
        let [advice] = reader.dropped_tracks()[..] else { panic!("a language is dropped") };
        assert!(advice.ends_with("unless the encoder sends H.264 and AAC"), "{advice}");
    }
}

#[test]
fn an_encoders_emsg_of_either_version_reaches_a_browser_and_goes_round_a_transcoder() {
    let emsg = |fields: &[&[u8]]| mp4::boxes::write(b"emsg", fields);
    let (names, words) = (b"urn:x\0goal\0", mp4::boxes::words);
    let relative = emsg(&[&[0; 4], names, &words(&[1_000, 500, 2_000, 7]), b"1-0"]);
    let absolute = emsg(&[&words(&[1 << 24, 10, 0, 35, u32::MAX, 8]), names, b"2-0"]);
    let mut reads = Vec::from_iter(ENCODER.parts().into_iter().map(|part| part.bytes));
    reads.insert(1, [relative, absolute].concat());

    let found = events(&read(TsHandling::Carry, reads.clone()).unwrap());
    let summary = found.iter().map(|(ms, it)| (*ms, it.duration, it.id, &*it.value, &it.data[..]));
    assert_eq!(
        Vec::from_iter(summary),
        [(660, Some(180_000), 7, "goal", &b"1-0"[..]), (3_500, None, 8, "goal", b"2-0")]
    );
    let mut splitter = Splitter::default();
    splitter.push(at_ms(0), &reads.concat()).unwrap();
    assert_eq!(splitter.take_events().len(), 2);
}

/// Six seconds with a keyframe every two, and languages that each begin at some picture.
/// Each frame of sound holds its track's number.
fn late_languages(begin: &[(&[u8; 3], i64)]) -> Vec<u8> {
    let mut packager = Packager::default();
    let mut push = |item| packager.push(item).unwrap();
    push(Elementary::VideoConfig(0, h264::Config::parse(AVC_RECORD).unwrap()));
    for (track, &(code, _)) in (0..).zip(begin) {
        push(Elementary::AudioDeclared(track, Language::from_letters(*code).unwrap()));
    }
    for n in 0..150 {
        let frame = |keyframe, data| Frame {
            came: at_ms(40 * n),
            dts: 3_600 * n,
            composition_offset: 0,
            keyframe,
            data,
        };
        push(Elementary::Video(0, frame(n % 50 == 0, picture(0, n as u32, n % 50 == 0))));
        for (track, _) in (0..).zip(begin).filter(|(_, it)| n >= it.1) {
            push(Elementary::AudioConfig(track, aac::Config::parse(AAC_RECORD).unwrap()));
            push(Elementary::Audio(track, frame(true, vec![track; 9])));
        }
    }
    packager.finish().unwrap();
    as_ts(&packager.ready).concat()
}

#[test]
fn each_track_keeps_one_pid_in_whatever_order_they_begin() {
    let starts = [0, 60, 70, 110];
    for codes in [[b"eng", b"deu", b"fra"], [b"eng", b"deu", b"und"], [b"und"; 3]] {
        for draw in 0..64 {
            let begin = [0, 1, 2].map(|nth| (codes[nth], starts[draw >> (2 * nth) & 3]));
            let ts = late_languages(&begin);
            let sounds =
                ts.as_chunks().0.iter().filter(|it| (0x101..0x109).contains(&ts::Packet(it).pid()));
            let pairs = BTreeSet::from_iter(sounds.map(|it| (ts::Packet(it).pid(), it[187])));
            assert_eq!(pairs.len(), 3, "{begin:?}: {pairs:?}");
        }
    }
}

#[test]
fn a_map_that_gives_a_late_track_its_language_has_a_new_version() {
    let ts = late_languages(&[(b"eng", 0), (b"fra", 60), (b"deu", 70)]);
    let maps = ts.as_chunks().0.iter().map(ts::Packet).filter(|it| it.pid() == 0x1000);
    let mut maps = Vec::from_iter(maps.map(ts::Packet::payload));
    maps.dedup();
    assert!(maps.len() == 4 && maps.windows(2).all(|it| it[0][6] != it[1][6]));
}
