//! Each warning about the input comes when it should, and only then.

use super::*;

const LONG: Encoder = Encoder { frames: 250, ..ENCODER };

fn codes(parts: &[Part]) -> Vec<&'static str> {
    let mut health = InputHealth::default();
    parts.iter().for_each(|part| health.observe(part));
    let now = parts.iter().map(|part| part.came).max().unwrap();
    health.warnings(now).into_iter().map(|warning| warning.code).collect()
}

fn changed(parts: Vec<Part>, change: impl Fn(&mut Part)) -> Vec<Part> {
    parts.into_iter().map(|mut part| (change(&mut part), part).1).collect()
}

/// Twenty seconds.
fn twice(encoder: Encoder) -> Vec<Part> {
    [encoder.parts(), changed(encoder.parts(), |it| it.came += TimeDelta::secs(10))].concat()
}

#[test]
fn a_sound_ladder_gets_no_warning() {
    assert!(codes(&twice(Encoder { tracks: 3, keyframe_every: 100, ..LONG })).is_empty());
}

#[test]
fn rare_keyframes_silence_and_a_profile_that_browsers_lack_are_each_named() {
    assert_eq!(codes(&Encoder { keyframe_every: 200, ..LONG }.parts()), ["rare_keyframes"]);
    assert_eq!(codes(&Encoder { has_sound: false, ..LONG }.parts()), ["no_sound"]);
    let full_colour = changed(LONG.parts(), |part| {
        if let Some(at) = part.bytes.windows(4).position(|it| it == b"avcC") {
            part.bytes[at + 5] = 244;
        }
    });
    assert_eq!(codes(&full_colour), ["unplayable_codec"]);
}

#[test]
fn a_transport_streams_codecs_are_read_from_its_tables() {
    let bytes = ts::samples::tables(&[(0x24, 0x100)]);
    let part = Part { bytes, ..ENCODER.parts().remove(0) };
    assert_eq!(codes(&[part]), ["unplayable_codec", "no_sound"]);
}

#[test]
fn bursts_of_seconds_are_named_and_short_ones_are_not() {
    let in_bursts = |ms| {
        let round = |it: &mut Part| it.came = at_ms((it.came - at_ms(0)).as_millis() / ms * ms);
        codes(&changed(twice(LONG), round))
    };
    assert_eq!((in_bursts(500), in_bursts(3_000)), (vec![], vec!["bursty_input"]));
}

#[test]
fn renditions_that_do_not_align_or_that_stop_are_named() {
    let with_second = |keyframe_every, frames| {
        let second = Encoder { keyframe_every, frames, ..LONG }.parts();
        let first = Encoder { keyframe_every: 50, ..LONG }.parts();
        codes(&[first, changed(second, |part| part.rendition = 1)].concat())
    };
    assert!(with_second(25, 250).is_empty());
    assert_eq!(with_second(35, 250), ["unaligned_keyframes"]);
    assert_eq!(with_second(50, 100), ["rendition_stopped"]);
}

#[test]
fn keyframes_that_are_not_idr_pictures_are_named_in_either_container() {
    let open = changed(LONG.parts(), |part| {
        if let Some(at) = part.bytes.windows(6).position(|it| it == b"\0\0\x0b\xb8\x65\x80") {
            part.bytes[at + 4] = 0x41;
        }
    });
    assert_eq!(codes(&open), ["unplayable_codec"]);
    let carried = |parts: &[Part]| {
        let parts = read(TsHandling::Carry, as_ts(parts)).unwrap();
        changed(parts, |it| it.came = at_ms(it.start.as_millis() as i64))
    };
    assert_eq!(codes(&carried(&open)), ["unplayable_codec"]);
    assert!(codes(&carried(&LONG.parts())).is_empty());
}

#[test]
fn sound_that_is_declared_but_has_stopped_is_named() {
    let mut reads = LONG.flv();
    reads.extend(Encoder { has_sound: false, first_ms: 10_000, ..LONG }.flv().split_off(1));
    reads.extend(Encoder { has_sound: false, first_ms: 20_000, ..LONG }.flv().split_off(1));
    let parts = read(TsHandling::Package, reads).unwrap();
    let mut remuxer = Remuxer::new(Format::Ts);
    let mut carried = parts.clone();
    for part in &mut carried {
        part.bytes = remuxer.push_bytes(&part.bytes, part.keyframe, true).bytes.into_owned();
    }
    for parts in [parts, carried] {
        assert!(codes(&parts[..parts.len() / 2]).is_empty());
        assert_eq!(codes(&parts), ["no_sound"]);
    }
}

#[test]
fn a_busy_scene_whose_frames_come_on_time_is_no_burst() {
    let busy = changed(twice(LONG), |part| {
        if (at_ms(8_000)..at_ms(13_000)).contains(&part.came) {
            part.bytes.extend(mp4::boxes::write(b"free", &[&vec![0; 20 * part.bytes.len()]]));
        }
    });
    assert_eq!(codes(&busy), [""; 0]);
}
