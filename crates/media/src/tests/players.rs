//! What players are given after skips, new encoders and switches.

use super::*;
use crate::frame::millis;
use crate::mp4::{Chunk, Init};
use crate::ts::{Packet, PcrStep, PcrTracker};

/// Generations of 5 kB at most, which cut chunks anywhere. Each has whether it is a keyframe.
fn generations(parts: &[Part]) -> Vec<(Vec<u8>, bool)> {
    let groups = parts.chunk_by(|_, next| !next.keyframe).map(concat);
    let cut = |it: Vec<u8>| {
        (0..).zip(it.chunks(5_000)).map(|(n, it)| (it.to_vec(), n == 0)).collect::<Vec<_>>()
    };
    groups.flat_map(cut).collect()
}

fn remux(format: Format, parts: &[Part], skipped: &[usize]) -> Vec<u8> {
    let (mut remuxer, mut out) = (Remuxer::new(format), Vec::new());
    for (nth, (bytes, keyframe)) in generations(parts).iter().enumerate() {
        if !skipped.contains(&nth) {
            let follows = !skipped.contains(&nth.wrapping_sub(1));
            out.extend(&*remuxer.push_bytes(bytes, *keyframe, follows).bytes);
        }
    }
    out
}

/// The track and number of each picture in a transport stream.
fn pictures(ts: &[u8]) -> Vec<(u8, u8)> {
    let mp4 = concat(&read(TsHandling::Package, vec![ts.into()]).unwrap());
    let slice = |sample: &[u8]| sample[sample.len() - 3_000..].to_vec();
    samples(&mp4, Kind::Video)
        .iter()
        .map(|it| slice(&it.2))
        .map(|it| (it[1] & 7, it[2] - 1))
        .collect()
}

fn longest_clock_step_ms(ts: &[u8]) -> Option<u128> {
    let mut pcr = PcrTracker::default();
    let steps = ts.as_chunks().0.iter().filter_map(|packet| pcr.push(Packet(packet)));
    let steps =
        steps.map(|it| if let PcrStep::Advance(step) = it { Some(step.as_millis()) } else { None });
    steps.collect::<Option<Vec<_>>>()?.into_iter().max()
}

#[test]
fn a_skip_ends_on_a_chunk_wherever_it_falls() {
    let parts = ENCODER.parts();
    let all = samples(&concat(&parts), Kind::Video);
    for skipped in 1..generations(&parts).len() {
        let left = samples(&remux(Format::Mp4, &parts, &[skipped]), Kind::Video);
        assert!(left.iter().all(|sample| all.contains(sample)));
        assert!([92, 95, 96, 99].contains(&left.len()), "{} frames are left", left.len());
    }
}

#[test]
fn the_clock_runs_on_through_a_new_encoder_and_a_long_skip() {
    let first_ms = [5_000, 0, 95_442_000, 3_600_000];
    let parts = first_ms.map(|first_ms| Encoder { first_ms, ..ENCODER }.parts()).concat();
    let ts = remux(Format::Ts, &parts, &Vec::from_iter(20..45));
    assert!(longest_clock_step_ms(&ts).is_some_and(|step| step < 100));
    assert!(pictures(&ts).ends_with(&Vec::from_iter((0..300).map(|n| (0, (n % 100) as u8)))));
}

/// The files that an export as MP4 gives.
fn export(parts: &[Part]) -> Vec<Vec<u8>> {
    let (mut exporter, mut files) = (Exporter::new(Format::Mp4), Vec::<Vec<u8>>::new());
    for (bytes, keyframe) in generations(parts) {
        for exported in exporter.push_bytes(&bytes, keyframe) {
            files.extend(exported.begins_file.map(|_| Vec::new()));
            files.last_mut().unwrap().extend(exported.bytes);
        }
    }
    files
}

#[test]
fn an_exported_file_runs_on_through_a_new_encoder_and_ends_where_its_settings_change() {
    let alike = [5_000, 0, 3_600_000].map(|first_ms| Encoder { first_ms, ..ENCODER }.parts());
    let silent = Encoder { has_sound: false, ..ENCODER }.parts();
    let files = export(&[alike.concat(), silent.clone()].concat());
    // A chunk keeps its number, which goes by its encoder's timestamps.
    let mut from_zero = ENCODER.parts();
    for (part, later) in from_zero.iter_mut().zip(&alike[0]) {
        let at = part.bytes.windows(4).position(|it| it == b"mfhd").unwrap() + 8;
        part.bytes[at..at + 4].copy_from_slice(&later.bytes[at..at + 4]);
    }
    assert!(files[0].starts_with(&remux(Format::Mp4, &from_zero, &[])));
    for (kind, count) in [(Kind::Video, 300), (Kind::Audio, 3 * 188)] {
        let track = samples(&files[0], kind);
        assert_eq!(track.len(), count);
        assert!(track.windows(2).all(|it| (0..millis(40)).contains(&(it[1].0 - it[0].1))));
    }
    assert!(files[1..] == [remux(Format::Mp4, &silent, &[])]);
}

#[test]
fn a_switch_at_a_keyframe_loses_no_picture_and_no_sound() {
    let parts = Encoder { tracks: 2, ..ENCODER }.parts();
    let is_chosen = |it: &Part| u64::from(it.rendition) == it.start.as_secs() % 2;
    let mut chosen: Vec<_> = parts.into_iter().filter(is_chosen).collect();
    chosen.sort_by_key(|part| part.start);
    let ts = remux(Format::Ts, &chosen, &[]);
    assert!(pictures(&ts).into_iter().eq((0..100).map(|n| (n / 25 % 2, n))));
    assert_eq!(longest_clock_step_ms(&ts), Some(40));
    let sound = samples(&concat(&read(TsHandling::Package, vec![ts]).unwrap()), Kind::Audio);
    assert!(sound.len() == 188 && sound.windows(2).all(|it| it[0].1 == it[1].0));
}

#[test]
fn a_browser_is_given_an_initialisation_segment_only_when_it_changes() {
    let parts = [ENCODER.parts(), ENCODER.parts(), Encoder { has_sound: false, ..ENCODER }.parts()];
    let (mut assembler, mut types, mut offsets) = (Assembler::default(), vec![], vec![]);
    for (bytes, keyframe) in generations(&parts.concat()) {
        assembler.push_bytes(&bytes, keyframe, true);
        for segment in assembler.segments() {
            match segment {
                Segment::Init { media_type, .. } => types.push(media_type),
                Segment::Chunk { offset_s, .. } => offsets.push(offset_s.round()),
                Segment::Captions { .. } | Segment::Event(_) => {}
            }
        }
    }
    let expected = ["avc1.42000a,mp4a.40.2", "avc1.42000a"];
    assert_eq!(types, expected.map(|it| format!("video/mp4; codecs=\"{it}\"")));
    offsets.dedup();
    assert_eq!(offsets, [1.0, 5.0, 9.0]);
}

#[test]
fn a_browser_is_not_kept_waiting_for_sound_that_has_stopped() {
    let encoder = Encoder { frames: 200, ..ENCODER };
    let silent = Encoder { has_sound: false, ..encoder }.flv();
    let mut reads = encoder.flv();
    reads[35..110].clone_from_slice(&silent[35..110]);
    let (mut assembler, mut changes, mut last_frame) = (Assembler::for_browser(), vec![], 0.0);
    for (bytes, keyframe) in generations(&read(TsHandling::Package, reads).unwrap()) {
        assembler.push_bytes(&bytes, keyframe, true);
        for segment in assembler.segments() {
            match segment {
                Segment::Init { media_type, .. } => {
                    changes.push((media_type.contains("mp4a"), f64::round(last_frame)));
                }
                Segment::Chunk { last_frame_s, .. } => last_frame = last_frame_s.unwrap(),
                Segment::Captions { .. } | Segment::Event(_) => {}
            }
        }
    }
    // The timeline begins at 1 s, so the sound is away from 2.4 s to 5.4 s.
    assert_eq!(changes, [(true, 0.0), (false, 4.0), (true, 6.0)]);
}

/// Of 40 s of sound with only these pictures: each media type that a browser is given, and how many
/// frames of sound it is given under it.
fn sound_by_type(has_picture: impl Fn(usize) -> bool) -> Vec<(String, usize)> {
    let encoder = Encoder { frames: 1_000, ..ENCODER };
    let mut reads = encoder.flv();
    let silent = Encoder { has_sound: false, ..encoder }.flv();
    for (nth, picture) in silent.iter().enumerate().filter(|(nth, _)| !has_picture(*nth)) {
        reads[nth].drain(..picture.len());
    }
    let (mut assembler, mut types, mut init) = (Assembler::for_browser(), vec![], None);
    for (bytes, keyframe) in generations(&read(TsHandling::Package, reads).unwrap()) {
        assembler.push_bytes(&bytes, keyframe, true);
        for segment in assembler.segments() {
            match segment {
                Segment::Init { media_type, bytes, .. } => {
                    types.push((media_type[..5].to_owned(), 0));
                    init = Init::parse(bytes, 0);
                }
                Segment::Chunk { bytes, keyframe, .. } => {
                    let samples = Chunk::parse(bytes, init.as_ref().unwrap()).unwrap().samples;
                    let (_, count) = types.last_mut().unwrap();
                    assert!(keyframe || *count > 0, "a source can begin with it");
                    *count += samples.iter().filter(|it| it.kind == Kind::Audio).count();
                }
                Segment::Captions { .. } | Segment::Event(_) => {}
            }
        }
    }
    types
}

#[test]
fn a_browser_is_not_kept_waiting_for_a_picture_that_has_stopped() {
    let seconds = |has_picture: fn(usize) -> bool| {
        let types = sound_by_type(has_picture).into_iter();
        Vec::from_iter(types.map(|(kind, frames)| format!("{kind} {}", (frames + 23) / 47)))
    };
    assert_eq!(seconds(|n| !(50..520).contains(&n)), ["video 7", "audio 14", "video 19"]);
    assert_eq!(seconds(|n| n < 75 || n % 75 == 0), ["video 40"], "slides are no stop");
    let far_apart = seconds(|n| n % 175 == 0);
    assert_eq!(far_apart, ["video 5", "audio 2", "video 5", "audio 28"]);
}
