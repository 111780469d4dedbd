//! What people see: real players, judged by the frame on their screens.

use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::containers::publishing_urls;
use crate::ingest::{go_live, listening};
use crate::rig::*;

const KEY: &str = "the-stream-key";
const PLAYERS: [&str; 3] = ["ffplay", "mpv", "vlc"];
/// How long screens are watched after an encoder's return, of which the origin may take 2 s to put it on air.
const WATCHED_S: f64 = 17.0;

/// A viewer, and the player that it opened on a display of its own.
struct Seat {
    name: String,
    viewer: Viewer,
    display: Display,
    _hls_player: Option<Process>,
}

impl Seat {
    fn with(rig: &Rig, player: &str) -> Self {
        let (display, flags) = (Display::start(), format!("--player {player}"));
        let viewer = Viewer::recording_with(display.attach(swarmcast()), &rig.link(), &flags);
        Self { name: player.into(), viewer, display, _hls_player: None }
    }

    fn with_hls(rig: &Rig, player: &str) -> Self {
        let (display, viewer) = (Display::start(), Viewer::recording(&rig.link(), ""));
        let mut command = display.attach(Command::new(player));
        command.arg(viewer.url().replace(".ts", ".m3u8")).stdin(Stdio::null());
        let _hls_player = Some(Process::spawn(command.stdout(Stdio::null())));
        Self { name: format!("{player} on HLS"), viewer, display, _hls_player }
    }
}

impl Drop for Seat {
    /// A viewer that is killed cannot close its player.
    fn drop(&mut self) {
        if self.viewer.process.child.try_wait().unwrap().is_none() {
            self.viewer.process.signal(Signal::CONT);
            self.viewer.process.signal(Signal::TERM);
            let _ = self.viewer.process.child.wait();
        }
    }
}

/// For each seat, the frames on its screen during `seconds`, and how far into that each appeared.
fn watch(seats: &[Seat], seconds: f64) -> Vec<Vec<(f64, u32)>> {
    let (began, mut seen) = (Instant::now(), vec![Vec::new(); seats.len()]);
    while began.elapsed().as_secs_f64() < seconds {
        for (seat, seen) in seats.iter().zip(&mut seen) {
            let is_new = |frame: &u32| seen.last().is_none_or(|(_, last)| last != frame);
            if let Some(frame) = seat.display.frame().filter(is_new) {
                seen.push((began.elapsed().as_secs_f64(), frame));
            }
        }
        thread::sleep(Duration::from_millis(20));
    }
    seen
}

fn wait_for_pictures(seats: &[Seat]) {
    for seat in seats {
        wait_until(&format!("{} shows a picture", seat.name), || seat.display.frame().is_some());
    }
}

/// The encoder is killed twice. It is replaced at once, and then after a long absence.
fn assert_the_picture_moves_when_the_encoder_returns(scheme: &str) {
    let (_turn, rig) = (take_turn(), Rig::new());
    let clips = [0, 4_000, 8_000].map(|first| NumberedClip::encode(&rig, first, 60));
    let (origin, url) =
        listening(&rig, &format!("--input {scheme}://127.0.0.1:0 --input-key {KEY}"));
    let url = url.replace("KEY", KEY);
    let returning = [&clips[1], &clips[2]].map(|clip| clip.cue(&url));
    let mut encoder = go_live(&origin, || clips[0].publisher(&url));
    let seats: Vec<_> = (PLAYERS.map(|player| Seat::with(&rig, player)).into_iter())
        .chain(PLAYERS.map(|player| Seat::with_hls(&rig, player)))
        .collect();
    wait_for_pictures(&seats);
    watch(&seats, 4.0);

    let mut frozen = Vec::new();
    for ((clip, next), absence) in clips[1..].iter().zip(returning).zip([0.0, 12.0]) {
        drop(encoder);
        watch(&seats, absence);
        encoder = next.start();
        for (seat, seen) in seats.iter().zip(watch(&seats, WATCHED_S)) {
            // A player may first show what it had in hand, which is not a freeze.
            let times = seen.iter().skip(1).map(|&(at, _)| at);
            let times: Vec<_> = [0.0].into_iter().chain(times).chain([WATCHED_S]).collect();
            let gaps = times.windows(2).map(|it| (it[1] - it[0], it[0]));
            let (freeze, from) = gaps.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap();
            let new = seen.iter().find(|it| it.1 >= clip.first).map(|it| it.0);
            let name = &seat.name;
            let line = format!(
                "{name}, away {absence} s: froze {freeze:.1} s from {from:.1}, new at {new:.1?}"
            );
            println!("{scheme}: {line}");
            frozen.extend((freeze > 3.0 || new.is_none()).then_some(line));
        }
    }
    assert!(frozen.is_empty(), "{frozen:#?}");
}

#[test]
fn the_picture_moves_within_3_s_of_an_rtmp_encoders_return() {
    assert_the_picture_moves_when_the_encoder_returns("rtmp");
}

#[test]
fn the_picture_moves_within_3_s_of_an_srt_encoders_return() {
    assert_the_picture_moves_when_the_encoder_returns("srt");
}

#[test]
fn the_readmes_pipe_into_ffplay_shows_a_picture_promptly() {
    let (_turn, rig, display) = (take_turn(), Rig::new(), Display::start());
    let clip = NumberedClip::encode(&rig, 0, 60);
    let (origin, url) = listening(&rig, &format!("--input rtmp://127.0.0.1:0 --input-key {KEY}"));
    let mut viewer = Viewer::piped(&rig.link());
    let readme = include_str!("../../../../docs/viewer/README.md");
    let flags = readme.split_once("| ffplay ").unwrap().1.lines().next().unwrap();
    let mut ffplay = display.attach(Command::new("ffplay"));
    ffplay.args(flags.split(' ')).stdin(viewer.process.child.stdout.take().unwrap());
    let _player = Process::spawn(&mut ffplay);
    let _encoder = go_live(&origin, || clip.publisher(&url.replace("KEY", KEY)));
    wait_until("there is a picture", || display.frame().is_some());

    // Judged by how much video it took, which does not depend on the machine's speed.
    let bytes: usize = viewer.played().iter().filter_map(|event| event.bytes).sum();
    let seconds = 8.0 * bytes as f64 / 700e3;
    println!("the picture came after {seconds:.1} s of video");
    assert!(seconds < 3.5);
}

#[test]
fn launched_players_win_back_the_delay_of_a_stall() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let clip = NumberedClip::encode(&rig, 0, 200);
    let (origin, url) = listening(&rig, &format!("--input rtmp://127.0.0.1:0 --input-key {KEY}"));
    let _encoder = go_live(&origin, || clip.publisher(&url.replace("KEY", KEY)));
    let began = Instant::now();
    let seats = PLAYERS.map(|player| Seat::with(&rig, player));
    wait_for_pictures(&seats);
    let on_screen = |seat: &Seat| {
        let frame = seat.display.frame().unwrap_or(0);
        began.elapsed().as_secs_f64() - f64::from(frame) / f64::from(FRAMES_PER_S)
    };
    let reported =
        |seat: &Seat| seat.viewer.played().last().unwrap().delay_ms.unwrap() as f64 / 1e3;
    let is_close = |seat: &Seat| {
        let (on_screen, reported) = (on_screen(seat), reported(seat));
        let (at, name) = (began.elapsed().as_secs(), &seat.name);
        println!("{at} s, {name}: {on_screen:.1} s behind on screen, {reported:.1} s reported");
        // The encoder, the remuxer and the player's decoder add about a second that no viewer sees.
        reported < 1.5 && (on_screen - reported).abs() < 2.0
    };
    watch(&seats, 10.0);
    seats.iter().for_each(|seat| _ = is_close(seat));

    seats.iter().for_each(|seat| seat.viewer.process.signal(Signal::STOP));
    watch(&seats, 4.0);
    seats.iter().for_each(|seat| seat.viewer.process.signal(Signal::CONT));
    wait_until("every picture is about as far behind as its viewer says", || {
        watch(&seats, 4.0);
        seats.iter().filter(|seat| is_close(seat)).count() == seats.len()
    });
}

#[test]
fn players_follow_their_viewers_to_another_rendition_when_theirs_stops() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let high = NumberedClip::encode(&rig, 0, 60);
    let low = high.with_other_settings();
    let inputs = "--input rtmp://127.0.0.1:0 --input rtmp://127.0.0.1:0";
    let (origin, _) = listening(&rig, &format!("{inputs} --input-key {KEY}"));
    let urls = publishing_urls(&origin);
    let [top, _bottom] = [(&high, &urls[0]), (&low, &urls[1])]
        .map(|(clip, url)| Process::spawn(&mut clip.publisher(url)));
    let seats = PLAYERS.map(|player| Seat::with(&rig, player));
    seats.iter().for_each(|seat| seat.viewer.process.wait_to_say("quality 1 of 2"));
    wait_for_pictures(&seats);

    drop(top);
    origin.wait_to_say("(rendition_stopped)");
    for seat in &seats {
        let is_in_low = || seat.viewer.played().last().unwrap().rendition == Some(1);
        wait_until("the viewer has switched", is_in_low);
    }
    watch(&seats, 4.0);
    for (seat, seen) in seats.iter().zip(watch(&seats, 4.0)) {
        assert!(seen.len() > 10 && seen.is_sorted_by_key(|it| it.1), "{}: {seen:?}", seat.name);
    }
}
