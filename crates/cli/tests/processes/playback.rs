//! What a viewer at home plays with.

use std::fs;
use std::io::Read;
use std::process::{Command, Stdio};

use crate::rig::*;

#[test]
fn an_hls_player_shows_every_picture_up_to_the_end_of_the_broadcast() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit");
    let mut viewers = rig.viewers(1);
    let encoder = Encoder::start(&mut origin);
    watch_on(&viewers, 1);
    let mut hls = Screen::playing(&viewers[0].url().replace(".ts", ".m3u8"));
    wait_until("it has played for a while", || hls.pictures().len() > 200);
    encoder.finish();
    viewers[0].process.succeeds();
    hls.process.succeeds();
    assert_eq!(hls.process.said(), "");

    fs::write(rig.path("played.ts"), viewers[0].output()).unwrap();
    let mut whole = Screen::playing(rig.path("played.ts").to_str().unwrap());
    whole.process.succeeds();
    assert!(whole.pictures().ends_with(&hls.pictures()));
}

#[test]
fn the_player_option_opens_ffplay_which_plays_until_the_broadcast_ends() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit");
    let encoder = Encoder::start(&mut origin);
    let mut command = rig.command("watch data/link --player ffplay");
    command.envs([("SDL_VIDEODRIVER", "dummy"), ("SDL_AUDIODRIVER", "dummy")]);
    let mut viewer = Process::spawn(command.env("FFREPORT", "file=ffplay.log:level=40"));
    wait_until("ffplay has put up a picture", || {
        fs::read_to_string(rig.path("ffplay.log")).is_ok_and(|log| log.contains("320x180 texture"))
    });
    viewer.wait_to_say("s behind: in ");
    encoder.finish();
    viewer.succeeds();
    assert!(viewer.said().contains("The broadcast has ended"));

    let mut without_players = rig.command("watch data/link --player");
    Process::spawn(without_players.env("PATH", "")).fails_with("install mpv, VLC or ffplay");
}

#[test]
fn bash_completes_an_option_from_the_printed_script() {
    let rig = Rig::new();
    fs::write(rig.path("script"), rig.output_of("completions bash")).unwrap();
    let tab = "source ./script; COMP_WORDS=(swarmcast watch --max); COMP_CWORD=2; \
        _swarmcast swarmcast --max watch; echo ${COMPREPLY[@]}";
    let mut bash = Command::new("bash");
    let mut bash =
        Process::spawn(bash.args(["-c", tab]).current_dir(rig.path("")).stdout(Stdio::piped()));
    let mut offered = String::new();
    bash.child.stdout.take().unwrap().read_to_string(&mut offered).unwrap();
    assert_eq!(offered, "--max-upload\n");
}
