//! Real ExoPlayer under Robolectric, bare and in the Android library's example. `make android-test` runs these.

use std::io::Write;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use crate::ingest::listening;
use crate::kotlin::ROOT;
use crate::rig::*;

/// Bare ExoPlayer used to give up on a wait for the first video after 35 s, and on a break after 10.
const LONG_WAIT: Duration = Duration::from_secs(45);

pub struct ExoPlayer(pub Process);

impl ExoPlayer {
    pub fn command(address: &str) -> Command {
        let mut command = Command::new(format!("{ROOT}/scripts/exoplayer.sh"));
        command.args([address, "600"]).stdin(Stdio::piped()).stdout(Stdio::null());
        command
    }

    pub fn run(command: &mut Command) -> Self {
        let process = Process::spawn(command);
        process.wait_to_say("pictures=");
        Self(process)
    }

    /// The latest figure of this `name`.
    pub fn count(&self, name: &str) -> u64 {
        let said = self.0.said();
        let after = said.rsplit_once(&format!("{name}=")).map_or("", |it| it.1);
        after.split(|it: char| !it.is_ascii_digit()).next().unwrap().parse().unwrap_or(0)
    }

    /// For ten seconds, which is more than it can have had in hand.
    #[track_caller]
    pub fn plays_on(&self) {
        let (pictures, sound) = (self.count("pictures"), self.count("sound"));
        wait_until("ExoPlayer plays on", || {
            self.count("pictures") > pictures + 250 && self.count("sound") > sound + 250
        });
    }

    pub fn errors(&self) -> usize {
        self.0.said().matches("FATAL").count()
    }

    fn type_in(&mut self, command: &str) {
        writeln!(self.0.child.stdin.as_mut().unwrap(), "{command}").unwrap();
    }
}

#[test]
#[ignore = "it needs `make android`"]
fn exoplayer_waits_for_kick_off_and_lives_through_half_time_with_no_error() {
    let rig = Rig::new();
    let footage = Footage::shoot(&rig, 1);
    let (_origin, input) = listening(&rig, "--input rtmp://127.0.0.1:0 --input-key the-stream-key");
    let input = input.replace("KEY", "the-stream-key");
    let watch = Viewer::recording(&rig.link(), "");
    let local = watch.url().replace("stream.ts", "stream.m3u8");
    let players = [local, rig.link()].map(|it| ExoPlayer::run(&mut ExoPlayer::command(&it)));
    for _half in 0..2 {
        thread::sleep(LONG_WAIT);
        let _encoder = Process::spawn(&mut footage.publisher(&input));
        players.iter().for_each(ExoPlayer::plays_on);
    }
    assert_eq!(players.each_ref().map(ExoPlayer::errors), [0, 0]);
}

#[test]
#[ignore = "it needs `make android`"]
fn exoplayer_on_the_origins_hls_waits_for_kick_off_and_lives_through_half_time() {
    let rig = Rig::new();
    let footage = Footage::shoot(&rig, 1);
    let (_origin, input) =
        listening(&rig, "--hls --input rtmp://127.0.0.1:0 --input-key the-stream-key");
    let url = format!("http://{}/hls/master.m3u8", rig.address());
    let mut players = vec![ExoPlayer::run(ExoPlayer::command(&url).arg("-Drecovers"))];
    for _half in 0..2 {
        players.push(ExoPlayer::run(&mut ExoPlayer::command(&url)));
        thread::sleep(LONG_WAIT);
        let _encoder =
            Process::spawn(&mut footage.publisher(&input.replace("KEY", "the-stream-key")));
        players.iter().for_each(ExoPlayer::plays_on);
        players.push(ExoPlayer::run(&mut ExoPlayer::command(&url)));
        players.last().unwrap().plays_on();
    }
    assert_eq!(players.iter().map(ExoPlayer::errors).sum::<usize>(), 0);
}

/// The `app` was started on the link of a live broadcast with other viewers.
pub fn assert_plays_from_peers_and_returns_from_the_background(mut app: ExoPlayer) {
    app.plays_on();
    wait_until("it has parents", || app.count("parents") > 0);
    app.type_in("stop");
    app.0.wait_to_say("exoplayer: idle");
    app.type_in("start");
    app.plays_on();
    assert_eq!(app.errors(), 0);
}

#[test]
#[ignore = "it needs `make android`"]
fn the_example_plays_from_peers_and_returns_from_the_background() {
    let rig = Rig::new();
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 30Mbit");
    let _encoder = Encoder::start(&mut origin);
    let _others = rig.viewers(3);
    let app = ExoPlayer::run(&mut ExoPlayer::command(&rig.link()));
    assert_plays_from_peers_and_returns_from_the_background(app);
}

#[test]
#[ignore = "it needs `make android`"]
fn the_example_goes_on_after_a_pause_that_outlasts_the_playlist() {
    let rig = Rig::new();
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 30Mbit");
    let _encoder = Encoder::start(&mut origin);
    let mut app = ExoPlayer::run(&mut ExoPlayer::command(&rig.link()));
    app.plays_on();
    app.type_in("pause");
    // ExoPlayer loads on until it has 50 s, and the playlist then leaves it behind.
    thread::sleep(2 * LONG_WAIT);
    app.type_in("play");
    (0..7).for_each(|_| app.plays_on());
    assert!(app.0.said().contains("BEHIND_LIVE_WINDOW"), "the helper was not put to the test");
}

#[test]
fn the_android_readme_shows_the_example_which_has_ten_lines() {
    let read = |name| std::fs::read_to_string(format!("{ROOT}/bindings/android/{name}")).unwrap();
    let example = read("example/WatchActivity.kt");
    let class = example.split_once("\n\n").unwrap().1;
    assert!(read("README.md").contains(class) && class.lines().count() <= 10);
}
