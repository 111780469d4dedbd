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
    assert_has_every_picture("frag_keyframe+empty_moov");
}

#[test]
fn so_does_one_whose_first_samples_are_listed_in_its_moov() {
    assert_has_every_picture("frag_keyframe");
}

fn assert_has_every_picture(movflags: &str) {
    let (_turn, rig) = (take_turn(), Rig::new());
    let footage = Footage::shoot(&rig, 1);
    let mux = format!("-c copy -movflags {movflags} -frag_duration 200000 -f mp4 -");
    let viewer = broadcast(&rig, ffmpeg(&format!("-re -i {} {mux}", footage.path.display())), "");
    assert_eq!(viewer.output()[0], 0x47);
    assert_eq!(pictures(&rig, &viewer.output()), footage.pictures);
    for export in crate::recording::EXPORTS {
        let exported = rig.output_of(&format!("{export} --format mp4"));
        assert_eq!(pictures(&rig, &exported), footage.pictures);
    }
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
fn encrypted_open_gops_in_cavlc_are_refused() {
    let rig = Rig::new();
    for (name, params) in
        [("closed", "cabac=0"), ("cabac", "open-gop=1"), ("open", "open-gop=1:cabac=0")]
    {
        let recipe = format!(
            "-f lavfi -i testsrc2=size=160x90 -t 1 -c:v libx264 -g 10 -x264-params b-adapt=0:{params} \
             -movflags frag_keyframe+empty_moov -encryption_scheme cenc-aes-ctr -encryption_key {KEY} \
             -encryption_kid {KEY} {}",
            rig.path(format!("{name}.mp4")).display()
        );
        Process::spawn(&mut recent_ffmpeg(&recipe)).succeeds();
        let mut origin = rig.spawn(&format!("{ORIGIN} --input {name}.mp4"));
        if name == "open" {
            origin.fails_with("turn off open GOPs");
        } else {
            origin.succeeds();
        }
    }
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
    for export in crate::recording::EXPORTS {
        let carried = rig.output_of(&format!("{export} --format mp4"));
        assert_eq!(&carried[4..8], b"ftyp");
        assert_eq!(pictures(&rig, &carried), footage.pictures, "{export}");
    }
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
pub fn publishing_urls(origin: &Process) -> Vec<String> {
    origin.wait_to_say("Watch with");
    let said = origin.said();
    let urls = said.split("Publish to ").skip(1).map(|it| it.split(' ').next().unwrap());
    urls.map(|url| url.replace("KEY", "the-stream-key")).collect()
}

/// ffmpeg's options for two renditions of one picture and its sound, 180 and 90 lines high.
const RUNGS: [&str; 2] = ["-b:v:0 900k", "-s:v:0 160x90 -b:v:0 300k"];
const LIVE: &str = "-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g 25 -c:a aac";
const CAMERA: &str =
    "-re -t 300 -f lavfi -i testsrc2=size=320x180,noise=alls=30:allf=t[out0];sine[out1]";

/// Viewers who pin each end of the ladder get pictures of those heights, and nothing is amiss.
fn assert_ladder_is_broadcast(rig: &Rig, origin: &Process) {
    let viewers =
        ["best", "300kbit"].map(|it| Viewer::recording(&rig.link(), &format!("--quality {it}")));
    for ((viewer, rank), height) in viewers.iter().zip(1..).zip([180, 90]) {
        viewer.process.wait_to_say(&format!("quality {rank} of 2"));
        watch_on(std::slice::from_ref(viewer), 15);
        fs::write(rig.path("played"), viewer.output()).unwrap();
        let probe = "-v error -select_streams v -show_entries frame=height -of default=nw=1 played";
        let mut ffprobe = Command::new("ffprobe");
        let output = ffprobe.args(probe.split(' ')).current_dir(rig.path("")).output().unwrap();
        assert!(output.stdout.ends_with(format!("height={height}\n").as_bytes()));
    }
    let recording = rig.output_of("export data --rendition 1");
    assert!(pictures(rig, &recording).len() > 25 && !rig.logged().is_empty());
    assert!(
        !origin.said().contains("(unaligned_keyframes)") && !origin.said().contains("(no_sound)")
    );
}

#[test]
fn a_ladder_is_made_from_one_input_and_hls_lists_it() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (origin, url) = listening(&rig, &format!("{RTMP} --ladder 1Mbit,90p:300kbit"));
    let publisher = format!("{CAMERA} {LIVE} -f flv {}", url.replace("KEY", "the-stream-key"));
    let _encoder = go_live(&origin, || ffmpeg(&publisher));
    assert_ladder_is_broadcast(&rig, &origin);

    // A player that keeps to the second variant moves its viewer there.
    let viewer = Viewer::recording(&rig.link(), "");
    viewer.process.wait_to_say("quality 1 of 2");
    let playlist = viewer.url().replace(".ts", ".m3u8");
    let _player = Process::spawn(&mut ffmpeg(&format!("-i {playlist} -map 0:p:1 -f null -")));
    viewer.process.wait_to_say("quality 2 of 2");
}

#[test]
fn multitrack_rtmp_is_a_ladder() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (origin, url) = listening(&rig, RTMP);
    let tracks =
        format!("-map 0:v -map 0:v -map 0:a {} {}", RUNGS[0], RUNGS[1].replace(":0", ":1"));
    let url = url.replace("KEY", "the-stream-key");
    let publisher = format!("{CAMERA} {tracks} {LIVE} -f flv {url}");
    let _encoder = go_live(&origin, || recent_ffmpeg(&publisher));
    assert_ladder_is_broadcast(&rig, &origin);
}

#[test]
fn named_pipes_in_two_containers_are_a_ladder_whichever_is_opened_first() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let pipes = ["high", "low"].map(|it| rig.path(it));
    Process::spawn(Command::new("mkfifo").args(&pipes)).succeeds();
    let origin = rig.spawn(&format!("{ORIGIN} --input high --input low"));
    let fragments = "-movflags frag_keyframe+empty_moov -frag_duration 100000 -f mp4";
    let low = format!("{} {LIVE} {fragments} {}", RUNGS[1], pipes[1].display());
    let high = format!("{} {LIVE} -f mpegts {}", RUNGS[0], pipes[0].display());
    let _encoder = Process::spawn(&mut ffmpeg(&format!("-y {CAMERA} {low} {high}")));
    origin.wait_to_say("Watch with");
    assert_ladder_is_broadcast(&rig, &origin);
}
