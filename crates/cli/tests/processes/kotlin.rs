//! The Kotlin binding on a JVM, used as its README says. `make kotlin-test` builds it and runs this.

use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use crate::rig::*;

pub const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Runs `script` in the rig's folder.
#[track_caller]
pub fn sh(rig: &Rig, script: &str) -> String {
    let mut shell = Command::new("bash");
    let output =
        shell.args(["-ec", script]).env("ROOT", ROOT).current_dir(rig.path("")).output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success(), "{script}\n{said}");
    said
}

/// Builds the example in `folder`, which has the jar too, and plays from a swarm through it.
pub fn assert_the_example_plays(rig: &Rig, folder: &Path) {
    let readme = std::fs::read_to_string(folder.join("README.md")).unwrap();
    let steps: Vec<_> = readme.lines().filter(|line| line.starts_with("mvn ")).collect();
    sh(rig, &format!("cd {}\n{}", folder.display(), steps.join("\n")));
    let java = |link: &str| {
        let mut java = Command::new("java");
        java.args(["-cp", "example/target/classes:example/target/dependency/*", "WatchKt", link]);
        // Cargo points this at its own folder, where JNA would find a library before the jar's.
        java.env_remove("LD_LIBRARY_PATH");
        Process::spawn(java.current_dir(folder).stdin(Stdio::piped()))
    };
    java("https://example.org").fails_with("swarmcast://");

    let _turn = take_turn();
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 30Mbit");
    let _encoder = Encoder::start(&mut origin);
    let others = rig.viewers(3);
    watch_on(&others, 5);
    let mut app = java(&rig.link());
    app.wait_to_say("stream.m3u8");
    let url = app.said().split_whitespace().find(|it| it.starts_with("http")).unwrap().to_owned();
    let keyboard = app.child.stdin.take().unwrap();
    let type_in = |line: &str| writeln!(&keyboard, "{line}").unwrap();
    let screen = Screen::playing(&url);
    wait_until("HLS has pictures", || screen.pictures().len() > 50);
    type_in("stats");
    app.wait_to_say("parents=0,");
    type_in("agree");
    let wait_for_parents = || {
        let earlier = app.said().split("parents=").count();
        wait_until("it has parents", || {
            type_in("stats");
            app.said().split("parents=").skip(earlier).any(|count| !count.starts_with('0'))
        });
    };
    wait_for_parents();
    type_in("pause");
    watch_on(&others, 20);
    type_in("resume");
    // More than the player can have had in hand.
    let enough = screen.pictures().len() + 200;
    wait_until("the same player goes on", || screen.pictures().len() > enough);
    wait_for_parents();
    assert!(app.said().matches("Live\n").count() >= 2, "the listener hears each state");
    drop(keyboard);
    app.succeeds();
}

#[test]
#[ignore = "it needs `make bindings`"]
fn a_kotlin_program_plays_hls_from_a_swarm_and_goes_on_after_a_pause() {
    let rig = Rig::new();
    sh(&rig, "cp -r $ROOT/bindings/kotlin app; cp $ROOT/target/bindings/jar/swarmcast.jar app");
    assert_the_example_plays(&rig, &rig.path("app"));
}
