//! Real ffmpeg feeds each container and each kind of ladder, and judges what comes out.

use std::fs;
use std::process::Command;

use crate::ingest::{go_live, listening};
use crate::rig::*;

const ORIGIN: &str = "origin --data data --listen 127.0.0.1:0 --cap 12Mbit";
const RTMP: &str = "--input rtmp://127.0.0.1:0 --input-key the-stream-key";
const KEY: &str = "00112233445566778899aabbccddeeff";

/// Broadcasts all that `encoder` writes, and returns a viewer that was there from the start.
fn broadcast(rig: &Rig, mut encoder: Command, viewer_flags: &str) -> Viewer {
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit");
    let mut viewer = Viewer::recording(&rig.link(), viewer_flags);
    origin.wait_to_say("to 1 directly");
    Process::spawn(encoder.stdout(origin.child.stdin.take().unwrap())).succeeds();
    drop(encoder);
    viewer.process.succeeds();
    viewer
}

/// The pictures in a stream, which must decode without complaint.
fn pictures(rig: &Rig, stream: &[u8]) -> Vec<String> {
    fs::write(rig.path("played"), stream).unwrap();
    let mut screen = Screen::playing(rig.path("played").to_str().unwrap());
    screen.process.succeeds();
    assert_eq!(screen.process.said(), "");
    screen.pictures()
}

#[test]
fn fragmented_mp4_as_ffmpeg_writes_it_by_default_comes_out_as_mpeg_ts_with_every_picture() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let footage = Footage::shoot(&rig, 1);
    let mux = "-c copy -movflags frag_keyframe+empty_moov -frag_duration 200000 -f mp4 -";
    let viewer = broadcast(&rig, ffmpeg(&format!("-re -i {} {mux}", footage.path.display())), "");
    assert_eq!(viewer.output()[0], 0x47);
    assert_eq!(pictures(&rig, &viewer.output()), footage.pictures);
    assert_eq!(pictures(&rig, &rig.output_of("export data --format mp4")), footage.pictures);
}

#[test]
fn common_encryption_comes_out_untouched() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (footage, locked) = (Footage::shoot(&rig, 1), rig.path("locked.mp4"));
    let mux = format!(
        "-c copy -movflags frag_keyframe+empty_moov+default_base_moof+skip_trailer \
         -encryption_scheme cenc-aes-ctr -encryption_key {KEY} -encryption_kid {KEY}"
    );
    let recipe = format!("-i {} {mux} {}", footage.path.display(), locked.display());
    Process::spawn(&mut recent_ffmpeg(&recipe)).succeeds();
    let mut cat = Command::new("cat");
    cat.arg(&locked);
    let output = broadcast(&rig, cat, "").output();
    assert!(output.windows(4).any(|it| it == b"senc") && output == fs::read(locked).unwrap());
}

#[test]
fn rtmp_is_carried_as_cmaf_and_needs_no_ffmpeg() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let footage = Footage::shoot(&rig, 1);
    let mut command = rig.command(&format!("{ORIGIN} {RTMP} --end-after 0"));
    let mut origin = Process::spawn(command.env("PATH", ""));
    let url = publishing_urls(&origin).remove(0);
    let publisher = format!("-re -i {} -c copy -f flv {url}", footage.path.display());
    Process::spawn(&mut ffmpeg(&publisher)).succeeds();
    origin.succeeds();
    let carried = rig.output_of("export data --format mp4");
    assert_eq!(&carried[4..8], b"ftyp");
    assert_eq!(pictures(&rig, &carried), footage.pictures);
}

#[test]
fn rtmp_with_mp3_is_carried_as_mpeg_ts_and_a_stream_that_browsers_cannot_play_is_warned_of() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (origin, url) = listening(&rig, RTMP);
    let viewers = [Viewer::recording(&rig.link(), "--format mp4")];
    let publisher = format!(
        "-re -f lavfi -i testsrc2=size=160x90 -f lavfi -i sine -t 300 -c:v libx264 -pix_fmt yuv444p \
         -tune zerolatency -c:a mp3 -f flv {}",
        url.replace("KEY", "the-stream-key")
    );
    let _encoder = go_live(&origin, || ffmpeg(&publisher));
    origin.wait_to_say("(unplayable_codec)");
    origin.wait_to_say("(rare_keyframes)");
    watch_on(&viewers, 5);
    assert_eq!(viewers[0].output()[0], 0x47);
}

/// Where to publish, for each of an origin's inputs.
fn publishing_urls(origin: &Process) -> Vec<String> {
    origin.wait_to_say("Watch with");
    let said = origin.said();
    let urls = said.split("Publish to ").skip(1).map(|it| it.split(' ').next().unwrap());
    urls.map(|url| url.replace("KEY", "the-stream-key")).collect()
}
