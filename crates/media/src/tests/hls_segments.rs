//! Segments that are each made alone must join into one stream.

use std::collections::BTreeMap;
use std::time::Duration;

use super::tracks::two_languages;
use super::*;
use crate::hls::{Probe, Selection, Source};

/// A source for every `count` parts, so that some begin between keyframes.
fn sources(parts: &[Part], count: usize) -> Vec<Source> {
    let source = |start: usize| {
        let keyframe = parts[..=start].iter().rposition(|it| it.keyframe).unwrap();
        let body = concat(&parts[start..parts.len().min(start + count)]);
        Source { lead_in: concat(&parts[keyframe..start]), body }
    };
    (0..parts.len()).step_by(count).map(source).collect()
}

/// Each stream's payloads. Their counters must not skip.
fn streams(sources: &[Source], selection: Selection) -> BTreeMap<u16, Vec<u8>> {
    let (mut streams, mut counters) = (BTreeMap::<_, Vec<u8>>::new(), BTreeMap::new());
    for segment in sources.iter().map(|it| it.transport_stream(selection).unwrap()) {
        assert!(ts::program_map(&segment[..2 * ts::PACKET_BYTES]).is_some());
        for packet in segment.as_chunks().0.iter().map(ts::Packet) {
            let (counter, step) = (packet.0[3] % 16, u8::from(!packet.payload().is_empty()));
            let last = counters.insert(packet.pid(), counter);
            assert!(last.is_none_or(|it| (it + step) % 16 == counter), "{packet:?}");
            streams.entry(packet.pid()).or_default().extend(packet.payload());
        }
    }
    streams
}

#[test]
fn segments_join_with_every_frame_and_no_gap_in_their_counters() {
    let parts = ENCODER.parts();
    let endless = concat(&read(TsHandling::Package, as_ts(&parts)).unwrap());
    assert_eq!(samples(&endless, Kind::Video).len(), 100);
    for count in [1, 3, 7] {
        let sources = sources(&parts, count);
        streams(&sources, Selection::All);
        let segments = sources.iter().map(|it| it.transport_stream(Selection::All).unwrap());
        let again = concat(&read(TsHandling::Package, segments.collect()).unwrap());
        for kind in [Kind::Video, Kind::Audio] {
            let frames = |mp4: &[u8]| Vec::from_iter(samples(mp4, kind).into_iter().map(|it| it.2));
            assert!(frames(&again) == frames(&endless), "{kind:?} in segments of {count}");
        }
    }
}

#[test]
fn the_picture_and_each_language_can_be_had_alone() {
    let sources = sources(&two_languages(), 5);
    let all = streams(&sources, Selection::All);
    for (selection, pid) in
        [(Selection::Picture, 0x100), (Selection::Sound(0), 0x101), (Selection::Sound(1), 0x102)]
    {
        let alone = streams(&sources, selection);
        assert_eq!(Vec::from_iter(alone.keys().copied()), [0, pid, 0x1000]);
        assert!(alone[&pid] == all[&pid]);
        let map = ts::program_map(&sources[1].transport_stream(selection).unwrap()).unwrap();
        assert_eq!(Vec::from_iter(map.streams().map(|it| it.1)), [pid]);
    }
}

#[test]
fn a_probe_finds_the_length_the_tracks_and_each_jump() {
    let (mut probe, mut parts) = (Probe::default(), two_languages());
    // The first picture's caption becomes a control code for CC2.
    let pair = parts[0].bytes.windows(3).position(|it| it == [0x41, 0xff, 0xfc]).unwrap() + 3;
    parts[0].bytes[pair] = 0x1c;
    let steps =
        Vec::from_iter(parts.iter().chain(&parts).map(|it| probe.push(&it.bytes, it.keyframe)));
    assert_eq!(steps.iter().map(|it| it.duration).sum::<Duration>(), Duration::from_secs(8));
    assert_eq!(Vec::from_iter((0..steps.len()).filter(|&it| steps[it].is_break)), [0, parts.len()]);
    let tracks = probe.description().unwrap();
    assert_eq!((tracks.codec.as_deref(), tracks.size), (Some("avc1.42000a"), Some((128, 96))));
    assert_eq!(Vec::from_iter(tracks.sounds.iter().map(|it| &*it.language)), ["eng", "fra"]);
    assert_eq!(tracks.captions, [false, true, false, false]);
}

#[test]
fn a_subtitle_is_in_each_segment_that_it_spans_and_never_shown_twice() {
    let mut parts = ENCODER.parts();
    let cue = TimedEvent {
        scheme: TimedEvent::WEBVTT.into(),
        value: "fr".into(),
        id: 1,
        time: MediaTime::from_ticks(45_000),
        duration: Some(90_000),
        data: "But !".into(),
    };
    parts.iter_mut().filter(|it| it.keyframe).take(2).for_each(|it| it.add_event(&cue));
    let groups = parts.chunk_by(|_, next| !next.keyframe);
    let sources = Vec::from_iter(groups.map(|it| Source { lead_in: Vec::new(), body: concat(it) }));
    let cues = |nth: usize, language| {
        sources[nth].subtitles(|it| it == language).split_once("\n\n").unwrap().1.trim().to_owned()
    };
    assert_eq!(cues(0, "fr"), "00:00:10.500 --> 00:00:11.000\nBut !");
    assert_eq!(cues(1, "fr"), "00:00:11.000 --> 00:00:11.500\nBut !");
    assert_eq!([cues(2, "fr"), cues(0, "de")], ["", ""]);
}

#[test]
fn segments_of_a_stream_with_no_sound_have_unbroken_silence() {
    let packaged = Encoder { has_sound: false, ..ENCODER }.parts();
    let carried = read(TsHandling::Carry, as_ts(&packaged)).unwrap();
    for parts in [packaged, carried] {
        let sources = sources(&parts, 5);
        streams(&sources, Selection::All);
        assert!(streams(&sources, Selection::Sound(1)).contains_key(&0x101));
        let segments = sources.iter().map(|it| it.transport_stream(Selection::All).unwrap());
        let again = concat(&read(TsHandling::Package, segments.collect()).unwrap());
        let sound = samples(&again, Kind::Audio);
        assert_eq!((samples(&again, Kind::Video).len(), sound.len()), (100, 188));
        assert!(sound.windows(2).all(|it| it[1].0 - it[0].0 == 1_920));
    }
}

#[test]
fn a_segment_in_which_a_listed_sound_brought_nothing_has_silence_on_that_track() {
    let parts = read(TsHandling::Carry, as_ts(&two_languages())).unwrap();
    let whole = concat(&parts);
    let packets = whole.as_chunks::<{ ts::PACKET_BYTES }>().0.iter();
    let body =
        Vec::from_iter(packets.filter(|it| ts::Packet(it).pid() != 0x102).flatten().copied());
    let [whole, mute] = [whole, body].map(|body| [Source { lead_in: Vec::new(), body }]);
    for selection in [Selection::All, Selection::Sound(1)] {
        assert!(streams(&mute, selection).contains_key(&0x102), "{selection:?}");
    }
    assert!(streams(&mute, Selection::Sound(0)) == streams(&whole, Selection::Sound(0)));
}

#[test]
fn segments_that_come_in_order_have_silence_in_a_gap_and_not_the_sound_that_was_held_through_it() {
    let parts = read(TsHandling::Carry, as_ts(&ENCODER.parts())).unwrap();
    let sound = |bytes: &[u8], is_sound| {
        let packets = bytes.as_chunks::<{ ts::PACKET_BYTES }>().0.iter();
        Vec::from_iter(
            packets.filter(|it| (ts::Packet(it).pid() == 0x101) == is_sound).flatten().copied(),
        )
    };
    let whole = Vec::from_iter(parts.chunk_by(|_, next| !next.keyframe).map(concat));
    let late = [sound(&whole[0], true), whole[2].clone()].concat();
    let (mut gaps, mut given) =
        (ts::SoundGaps::default(), [whole[0].clone(), sound(&whole[1], false), late]);
    given.iter_mut().for_each(|it| gaps.fill(it, false));
    assert!(given[0] == whole[0] && !sound(&given[1], true).is_empty());
    assert!(
        !sound(&given[2], true).is_empty()
            && sound(&whole[2], true).ends_with(&sound(&given[2], true))
    );
}

#[test]
fn sound_that_lags_by_a_segment_is_heard_again_after_a_gap() {
    let (mut muxer, mut gaps) = (ts::Muxer::default(), ts::SoundGaps::default());
    let heard = [true, false, true, true, true].into_iter().zip(10..).map(|(has_sound, second)| {
        let mut packets = Vec::new();
        muxer.write_plain_tables(0x1b, true, &mut packets);
        for ticks in (0..25).map(|frame| 90_000 * second + 3_600 * frame) {
            muxer.write_picture(&[0; 20], true, (ticks, ticks), &mut packets);
            if has_sound {
                muxer.write_sound(b"commentary", ticks - 108_000, &mut packets);
            }
        }
        gaps.fill(&mut packets, false);
        packets.windows(10).any(|it| it == b"commentary")
    });
    assert_eq!(Vec::from_iter(heard), [true, false, false, true, true]);
}

#[test]
fn a_probe_tells_where_sound_begins_or_ends() {
    let takes = [(0, true), (4_000, false), (8_000, true)]
        .map(|(first_ms, has_sound)| Encoder { first_ms, has_sound, ..ENCODER }.parts());
    let mut probe = Probe::default();
    let changes =
        takes.iter().flatten().filter(|it| probe.push(&it.bytes, it.keyframe).changes_sound);
    assert!(changes.eq([&takes[1][0], &takes[2][0]]));
}

#[test]
fn a_language_is_found_wherever_the_encoder_lists_it() {
    let sources = sources(&two_languages(), 5);
    for (code, unlabelled, pid) in [(b"fra", 0, 0x102), (b"eng", 1, 0x101), (b"deu", 1, 0x101)] {
        let alone = streams(&sources, Selection::Language { code: *code, nth: 0, unlabelled });
        assert_eq!(Vec::from_iter(alone.into_keys()), [0, pid, 0x1000]);
    }
}
