use swarmcast_proto::{Instant, TimeDelta};

use super::samples::whole_objects;
use super::*;
use crate::{InputHealth, Part};

const STEP_MS: i64 = 50;
const VIDEO: usize = 0;

fn at(millis: i64) -> Instant {
    Instant::from_micros(0) + TimeDelta::millis(millis)
}

fn object(name: &str, seconds: u64, len: usize) -> Object {
    let bytes = (0..len).map(|n| (n % 251 + name.len()) as u8).collect();
    Object {
        name: name.into(),
        digest: [7; 8],
        duration: Duration::from_secs(seconds),
        bytes,
        init: None,
    }
}

fn one_track() -> Pacer {
    Pacer::new(vec![Variant { bandwidth: 2_000_000, tracks: vec![VIDEO] }], at(0))
}

fn run(pacer: &mut Pacer, from_ms: i64, to_ms: i64) -> Vec<Part> {
    (from_ms / STEP_MS + 1..=to_ms / STEP_MS).flat_map(|n| pacer.poll(at(n * STEP_MS))).collect()
}

fn objects_of(parts: &[Part], rendition: u8) -> Vec<(String, Vec<u8>)> {
    let own = parts.iter().filter(|part| part.rendition == rendition);
    whole_objects(&own.flat_map(|part| part.bytes.clone()).collect::<Vec<_>>())
}

fn names(parts: &[Part], rendition: u8) -> Vec<String> {
    objects_of(parts, rendition).into_iter().map(|(name, _)| name).collect()
}

#[test]
fn a_segment_leaves_evenly_over_its_duration_and_byte_for_byte() {
    let (mut pacer, segment) = (one_track(), object("a.ts", 4, 1_000_000));
    pacer.push(VIDEO, segment.clone());
    let parts = run(&mut pacer, 0, 4_000);
    assert!(pacer.is_empty());
    assert!(parts.iter().all(|part| (12_400..12_600).contains(&part.bytes.len())));
    assert_eq!(objects_of(&parts, 0), [(segment.name, segment.bytes)]);
    let mut health = InputHealth::default();
    parts.iter().for_each(|part| health.observe(part));
    assert_eq!(health.warnings(at(4_000)), []);
}

#[test]
fn renditions_share_their_audio_and_have_keyframes_together() {
    let variant = |bandwidth, video| Variant { bandwidth, tracks: vec![video, 2] };
    let mut pacer = Pacer::new(vec![variant(900, 0), variant(300, 1)], at(0));
    for (track, name) in ["high", "low", "audio"].into_iter().enumerate() {
        pacer.push(track, object(name, 3, 6_000));
    }
    let parts = run(&mut pacer, 0, 3_100);
    assert_eq!(names(&parts, 0), ["high", "audio"]);
    assert_eq!(names(&parts, 1), ["low", "audio"]);
    assert!(parts.iter().all(|part| part.keyframe == (part.bytes[4..8] == *LADDER)));
    let keyframes: Vec<_> = parts.iter().filter(|it| it.keyframe).map(|it| it.came).collect();
    assert_eq!(keyframes, [50, 50, 1_050, 1_050, 2_050, 2_050].map(at));
}

#[test]
fn of_segments_that_come_all_at_once_only_the_newest_is_sent() {
    let mut pacer = one_track();
    ["1", "2", "3"].into_iter().for_each(|name| pacer.push(VIDEO, object(name, 4, 40_000)));
    assert_eq!(names(&run(&mut pacer, 0, 12_000), 0), ["3"]);
}

#[test]
fn a_late_segment_delays_only_the_next_few() {
    let (mut pacer, mut parts) = (one_track(), Vec::new());
    for (name, from, to) in [("1", 1_500, 4_000), ("2", 4_000, 8_000), ("3", 8_000, 12_000)]
        .into_iter()
        .chain((3..12).map(|n| ("later", 4_000 * n, 4_000 * (n + 1))))
    {
        pacer.poll(at(from));
        pacer.push(VIDEO, object(name, 4, 40_000));
        parts.extend(run(&mut pacer, from, to));
    }
    parts.extend(run(&mut pacer, 48_000, 48_200));
    assert_eq!(names(&parts, 0).len(), 12);
}

#[test]
fn a_pause_does_not_end_in_a_burst() {
    let mut pacer = one_track();
    pacer.push(VIDEO, object("a.ts", 4, 1_000_000));
    assert!(pacer.poll(at(3_000))[0].bytes.len() < 51_000);
}

/// `crates/loader` reads the same bytes.
#[test]
fn a_keyframe_is_written_as_the_specification_shows() {
    let mut pacer = one_track();
    let digest = [1, 2, 3, 4, 5, 6, 7, 8];
    pacer.push(VIDEO, Object { digest, bytes: b"video".into(), ..object("v/1.ts", 0, 0) });
    let written: String =
        pacer.poll(at(50))[0].bytes.iter().map(|it| format!("{it:02x}")).collect();
    let spec = include_str!("../../../../docs/spec/hls.md");
    let example = spec.split("```hex").nth(1).and_then(|it| it.split("```").next()).unwrap();
    assert_eq!(written, example.split_whitespace().collect::<String>());
}
