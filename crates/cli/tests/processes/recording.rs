//! The data folder: its link, its log, `verify` and `export`.

use std::fs;
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;

use crate::rig::*;

/// Broadcasts `input` to nobody, as fast as the origin takes it.
fn record(rig: &Rig, input: &[u8], flags: &str) -> Process {
    let mut origin = rig.origin(&format!("--listen 127.0.0.1:0 --cap 12Mbit {flags}"));
    origin.child.stdin.take().unwrap().write_all(input).unwrap();
    origin.succeeds();
    origin
}

#[test]
fn the_link_names_a_real_address_and_survives_a_restart_and_the_key_stays_private() {
    let rig = Rig::new();
    let origin = rig.origin("--listen 0.0.0.0:0 --cap 1Mbit");
    let (link, address) = (rig.link(), rig.address().parse::<SocketAddr>().unwrap());
    assert!(!address.ip().is_unspecified() && address.port() != 0);
    let key = rig.path("data/key");
    assert_eq!(key.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(!origin.said().contains(fs::read_to_string(key).unwrap().trim()));

    drop(origin);
    drop(rig.origin("--listen 0.0.0.0:0 --cap 1Mbit"));
    assert_eq!(rig.link(), link);

    drop(rig.origin("--listen 0.0.0.0:0 --cap 1Mbit --advertise tv.example --tracker t.example:9"));
    assert!(rig.link().ends_with(&format!("@tv.example:{},t.example:9", address.port())));
}

#[test]
fn damage_in_the_input_is_counted_and_the_rest_is_recorded_exactly() {
    let (rig, clip) = (Rig::new(), clip(3));
    let (before, after) = clip.split_at(1_000 * 188);
    let origin = record(&rig, &[before, &[0; 777], after].concat(), "");
    assert!(origin.said().contains("777 damaged input bytes"));
    assert!(rig.output_of("export data") == clip);
}

#[test]
fn a_file_is_broadcast_at_its_own_pace() {
    let (rig, clip) = (Rig::new(), clip(3));
    fs::write(rig.path("clip.ts"), &clip).unwrap();
    let mut origin =
        rig.spawn("origin --data data --listen 127.0.0.1:0 --cap 9Mbit --input clip.ts");
    origin.succeeds();
    assert!(rig.output_of("export data") == clip);
    let written = |name| rig.path(name).metadata().unwrap().modified().unwrap();
    let took = written(rig.segments().remove(0)).duration_since(written("data/link".into()));
    assert!(took.unwrap().as_secs_f64() > 2.5);
}

#[test]
fn a_log_cut_by_retention_still_exports_playable_video() {
    let (rig, clip) = (Rig::new(), clip(10));
    record(&rig, &clip, "--retain 1MB");
    let size: u64 = rig.segments().iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!((700_000..=1_000_000).contains(&size), "{size} bytes");
    let exported = rig.output_of("export data");
    assert!(clip.ends_with(&exported));
    assert_decodes(&exported);
}

#[test]
fn verify_finds_a_flipped_bit_and_export_goes_on_from_the_next_keyframe() {
    let (rig, clip) = (Rig::new(), clip(4));
    record(&rig, &clip, "");
    let segment = rig.segments().remove(0);
    let mut bytes = fs::read(&segment).unwrap();
    bytes[clip.len() * 3 / 8] ^= 1;
    fs::write(&segment, bytes).unwrap();

    rig.spawn("verify data").fails_with("swarmcast export");
    let exported = rig.output_of("export data");
    let same = exported.iter().zip(&clip).take_while(|(a, b)| a == b).count() / 188 * 188;
    assert!(same > clip.len() / 4 && exported.len() - same > clip.len() / 4);
    assert!(clip.ends_with(&exported[same..]));
    assert_decodes(&exported[same..]);
}

#[test]
fn verify_finds_segments_that_are_missing_or_repeated() {
    let rig = Rig::new();
    record(&rig, &clip(2), "--retain 1MB");
    let segments = rig.segments();
    let complaint = || String::from_utf8(rig.command("verify data").output().unwrap().stdout);
    fs::remove_file(&segments[1]).unwrap();
    assert!(complaint().unwrap().contains("missing"));
    fs::copy(&segments[0], &segments[1]).unwrap();
    assert!(complaint().unwrap().contains("repeated"));
}

#[test]
fn a_log_is_never_continued_with_another_key() {
    let rig = Rig::new();
    drop(rig.origin("--listen 127.0.0.1:0 --cap 1Mbit --key other"));
    record(&rig, &clip(1), "");
    let (link, origin) = (rig.link(), "origin --data data --listen 127.0.0.1:0 --cap 1Mbit");
    rig.spawn(&format!("{origin} --key other")).fails_with("use that key");
    rig.spawn(&format!("{origin} --key missing")).fails_with("name it with --key");
    assert_eq!(rig.link(), link);
}
