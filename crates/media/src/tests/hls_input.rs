//! The video of a run that followed an HLS playlist.

use std::ops::Range;
use std::time::Duration;

use super::*;
use crate::objects::{Label, Listings, Object, Pacer, RecordingReader, Variant};

/// Segments of a second each, with their initialisation section.
fn objects(segments: Vec<Vec<u8>>, init: Option<Vec<u8>>) -> Vec<Object> {
    let object = |(bytes, nth): (Vec<u8>, u8)| Object {
        name: nth.to_string(),
        digest: [nth ^ bytes[0]; 8],
        duration: Duration::from_secs(1),
        bytes,
        init: init.clone().map(|it| ([1; 8], it)),
    };
    segments.into_iter().zip(0..).map(object).collect()
}

fn in_ts(encoder: Encoder) -> Vec<Object> {
    let parts = encoder.parts();
    let mut packets = as_ts(&parts).into_iter();
    let groups = parts.chunk_by(|_, next| !next.keyframe);
    objects(groups.map(|it| packets.by_ref().take(it.len()).flatten().collect()).collect(), None)
}

fn in_mp4(encoder: Encoder) -> Vec<Object> {
    let parts = encoder.parts();
    let len = parts[0].bytes.windows(4).position(|it| it == b"moof").unwrap() - 4;
    let groups = parts.chunk_by(|_, next| !next.keyframe);
    objects(groups.map(|it| concat(it)[len..].into()).collect(), Some(parts[0].bytes[..len].into()))
}

fn packed_sound() -> Vec<Object> {
    let frame = aac::Config::parse(AAC_RECORD).unwrap().adts(&[7; 100]).unwrap();
    let tag =
        b"ID3\x04\0\0\0\0\0\x3fPRIV\0\0\0\x35\0\0com.apple.streaming.transportStreamTimestamp\0";
    let segment = |nth: i64| {
        [&tag[..], &(90_000 + nth * 47 * 1_920).to_be_bytes(), &frame.repeat(47)].concat()
    };
    objects((0..4).map(segment).collect(), None)
}

fn exported(tracks: &[Vec<Object>]) -> ([usize; 2], Vec<String>) {
    exported_runs(&[sent(tracks, 0..120)])
}

/// What an origin sends in these `ticks` of 50 ms. It begins with the newest segment.
fn sent(tracks: &[Vec<Object>], ticks: Range<usize>) -> Vec<Part> {
    let variant = Variant { bandwidth: 0, tracks: (0..tracks.len()).collect() };
    let mut pacer = Pacer::new(vec![variant], at_ms(50 * ticks.start as i64));
    let (period, mut parts) = (tracks[0][0].duration.as_millis() as usize / 50, Vec::new());
    for tick in ticks.clone() {
        let is_due = tick % period == 0 || tick == ticks.start;
        for (number, track) in tracks.iter().enumerate().filter(|_| is_due) {
            track.get(tick / period).into_iter().for_each(|it| pacer.push(number, it.clone()));
        }
        parts.extend(pacer.poll(at_ms(50 * tick as i64)));
    }
    parts
}

fn exported_runs(runs: &[Vec<Part>]) -> ([usize; 2], Vec<String>) {
    let (mut reader, mut parts) = (RecordingReader::default(), Vec::new());
    for (number, run) in runs.iter().enumerate() {
        assert_eq!(reader.resume(run[0].bytes.chunks(1_500).next().unwrap()), number > 0);
        for sent in run {
            for (nth, bytes) in sent.bytes.chunks(1_000).enumerate() {
                parts.extend(reader.push(sent.came, bytes, sent.keyframe && nth == 0));
            }
        }
    }
    let (rest, omissions) = reader.finish();
    let mp4 = concat(&[parts, rest].concat());
    let counts = [Kind::Video, Kind::Audio].map(|kind| samples(&mp4, kind).len());
    (counts, omissions.iter().map(ToString::to_string).collect())
}

#[test]
fn every_frame_is_found_in_either_container_with_the_sound_in_it_or_apart() {
    for container in [in_ts, in_mp4] {
        let silent = container(Encoder { has_sound: false, ..ENCODER });
        for tracks in [vec![container(ENCODER)], vec![silent, packed_sound()]] {
            assert_eq!(exported(&tracks), ([100, 188], vec![]));
        }
    }
}

#[test]
fn a_segment_that_is_fetched_again_after_a_restart_counts_once() {
    let silent = in_mp4(Encoder { has_sound: false, ..ENCODER });
    for tracks in [vec![in_ts(ENCODER)], vec![silent, packed_sound()]] {
        let stalled = Vec::from_iter(tracks.iter().map(|it| it[..2].to_vec()));
        let runs = [sent(&stalled, 0..60), sent(&stalled, 20..25), sent(&tracks, 20..120)];
        assert_eq!(exported_runs(&runs), ([100, 188], vec![]));
    }
}

#[test]
fn a_segment_that_is_played_again_counts_each_time() {
    let track = vec![in_ts(ENCODER).remove(0); 3];
    assert_eq!(exported(&[track]).0[0], 75);
}

#[test]
fn a_restart_within_a_long_segment_loses_none_of_it() {
    let lengthen = |it| Object { duration: Duration::from_secs(6), ..it };
    let tracks = [Vec::from_iter(in_ts(ENCODER).into_iter().map(lengthen))];
    for tick in [130, 180, 230] {
        let runs = [sent(&tracks, 0..tick), sent(&tracks, tick + 6..700)];
        assert_eq!(exported_runs(&runs), ([100, 188], vec![]), "{tick}");
    }
}

#[test]
fn an_initialisation_section_that_comes_late_serves_the_segments_before_it() {
    let mut track = in_mp4(ENCODER);
    track[..2].iter_mut().for_each(|it| it.init.as_mut().unwrap().1.clear());
    assert_eq!(exported(&[track]), ([100, 188], vec![]));
}

#[test]
fn segments_that_cannot_be_read_are_counted() {
    let (mut bare, mut encrypted) = (in_mp4(ENCODER), in_ts(ENCODER));
    bare[0].init = None;
    encrypted[0].bytes.fill(0x99);
    for (track, why) in [(bare, "EXT-X-MAP"), (encrypted, "encrypted")] {
        let ([pictures, _], said) = exported(&[track]);
        assert!(pictures == 75 && said[0].starts_with("1 of") && said[0].contains(why), "{said:?}");
    }
}

#[test]
fn other_sound_has_its_own_initialisation_section_from_its_segments_first_picture() {
    let mut track = in_ts(ENCODER);
    let header = aac::Config::parse(AAC_RECORD).unwrap().adts(&[7; 100]).unwrap();
    let advert = &mut track[1].bytes;
    for at in 0..advert.len() {
        // The next lower sample rate.
        if advert[at..].starts_with(&header[..3]) {
            advert[at + 2] += 4;
        }
    }
    let (mut reader, mut parts) = (RecordingReader::default(), Vec::new());
    for it in sent(&[track], 0..120) {
        parts.extend(reader.push(it.came, &it.bytes, it.keyframe));
    }
    parts.extend(reader.finish().0);
    let mut exporter = crate::Exporter::new(crate::Format::Mp4);
    let mut written =
        Vec::from_iter(parts.iter().flat_map(|it| exporter.push_bytes(&it.bytes, it.keyframe)));
    written.extend(exporter.finish());
    let pictures = written.chunk_by(|_, next| next.begins_file.is_none()).map(|file| {
        samples(&Vec::from_iter(file.iter().flat_map(|it| it.bytes.clone())), Kind::Video).len()
    });
    assert_eq!(Vec::from_iter(pictures), [25, 25, 50]);
}

fn label(nth: usize) -> Label {
    let (sequence, date) = (nth as u64, Duration::from_secs(nth as u64));
    Label {
        tracks: 1,
        sequence,
        date,
        digest: sequence + 2,
        ends_segment: true,
        ..Label::default()
    }
}

/// As release 0.6 wrote it, with this number for its kind.
fn of_kind(kind: u8, label: Label, bytes: &[u8]) -> Vec<u8> {
    let mut written = label.write(&[], bytes);
    written[8] = kind;
    written
}

/// These `numbers` of a `track`, as release 0.6 saved them.
fn saved(track: &[Object], numbers: Range<usize>) -> Vec<u8> {
    let write = |nth: usize| {
        let Object { init, bytes, .. } = &track[nth];
        let label = Label { map: init.is_some().into(), ..label(nth) };
        label.write(&init.clone().unwrap_or_default().1, bytes)
    };
    numbers.flat_map(write).collect()
}

/// How many pictures there are, and what is said of the rest.
fn exported_sessions(sessions: &[Vec<u8>]) -> (usize, Vec<String>) {
    let mut listings = Listings::default();
    sessions.iter().for_each(|it| listings.push(it, true));
    let timeline = listings.finish();
    let jumps = Vec::from_iter(timeline.jumps.iter().map(|it| format!("{it:?}")));
    let sessions = Vec::from_iter(sessions.iter().map(|it| [Label::HEADERS, it].concat()));
    let (mut reader, mut parts) =
        (RecordingReader::of(&sessions[0], timeline.into()).unwrap(), Vec::new());
    for (nth, session) in sessions.iter().enumerate() {
        assert!(nth == 0 || reader.resume(session));
        parts.extend(session.chunks(1_000).flat_map(|it| reader.push(at_ms(0), it, false)));
    }
    let (rest, omissions) = reader.finish();
    let pictures = samples(&concat(&[parts, rest].concat()), Kind::Video).len();
    (pictures, omissions.iter().map(ToString::to_string).chain(jumps).collect())
}

#[test]
fn saved_segments_count_once_though_a_restart_cuts_one_short_or_meets_a_stale_playlist() {
    let track = in_ts(ENCODER);
    let mut cut = saved(&track, 0..3);
    cut.pop();
    for from in 0..3 {
        assert_eq!(exported_sessions(&[cut.clone(), saved(&track, from..4)]), (100, vec![]));
    }
}

#[test]
fn an_initialisation_section_that_comes_after_a_restart_serves_the_segments_before_it() {
    let mut track = in_mp4(ENCODER);
    track[..2].iter_mut().for_each(|it| it.init.as_mut().unwrap().1.clear());
    assert_eq!(exported_sessions(&[saved(&track, 0..2), saved(&track, 2..4)]), (100, vec![]));
}

#[test]
fn a_segment_that_was_noted_as_missing_is_named_unless_it_comes_later() {
    let track = in_ts(ENCODER);
    let start = [saved(&track, 0..1), of_kind(2, label(1), &[])].concat();
    assert_eq!(exported_sessions(&[[start.clone(), saved(&track, 1..4)].concat()]), (100, vec![]));
    let (pictures, said) = exported_sessions(&[[start, saved(&track, 2..4)].concat()]);
    assert!(pictures == 75 && said[0].contains("kind: Gap"), "{pictures} {said:?}");
}

#[test]
fn a_whole_segment_adds_only_what_follows_the_parts_that_were_saved() {
    let track = in_ts(ENCODER);
    let part = Label { part: 1, digest: 99, ends_segment: false, ..label(1) };
    let part = of_kind(0, part, &track[1].bytes[..20 * crate::ts::PACKET_BYTES]);
    let whole = of_kind(1, label(1), &track[1].bytes);
    let session = [saved(&track, 0..1), part, whole, saved(&track, 2..4)].concat();
    assert_eq!(exported_sessions(&[session]), (100, vec![]));
}

#[test]
fn a_segment_that_was_saved_early_counts_once_whether_or_not_its_turn_came() {
    let track = in_ts(ENCODER);
    let early = of_kind(3, label(2), &track[2].bytes);
    let start = [saved(&track, 0..1), early].concat();
    assert_eq!(exported_sessions(&[[start.clone(), saved(&track, 1..4)].concat()]), (100, vec![]));
    assert_eq!(exported_sessions(&[start.clone(), saved(&track, 3..4)]).0, 75);
    assert_eq!(exported_sessions(&[start]).0, 50);
}

#[test]
fn segments_that_a_stale_playlist_brings_again_count_once() {
    let track = in_ts(ENCODER);
    let session = [saved(&track, 0..3), saved(&track, 0..4)].concat();
    assert_eq!(exported_sessions(&[session]), (100, vec![]));
}
