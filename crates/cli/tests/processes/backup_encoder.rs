//! Two encoders of one stream both stay connected, and viewers see one at a time.

use rustix::process::Signal;

use crate::ingest::{go_live, listening};
use crate::rig::*;

/// Waits for two more seconds of `footage`, in pictures that are its own to the bit.
#[track_caller]
fn wait_to_show_more(screen: &Screen, footage: &Footage) {
    let count = || screen.pictures().iter().filter(|&it| footage.pictures.contains(it)).count();
    let before = count();
    wait_until("the footage is on the screen", || count() >= before + 50);
}

#[test]
fn a_backup_covers_for_a_main_encoder_that_hangs_and_yields_when_that_is_back() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (origin, url) = listening(&rig, "--input rtmp://127.0.0.1:0 --input-key the-stream-key");
    let (takes, viewers) = ([1, 2].map(|take| Footage::shoot(&rig, take)), rig.viewers(1));
    let main = || takes[0].publisher(&url.replace("KEY", "the-stream-key"));
    let first = go_live(&origin, main);
    let mut backup =
        Process::spawn(&mut takes[1].publisher(&url.replace("KEY", "the-stream-key-backup")));
    origin.wait_to_say("held in reserve");
    let screen = Screen::playing(&viewers[0].url());
    wait_to_show_more(&screen, &takes[0]);

    first.signal(Signal::STOP);
    wait_to_show_more(&screen, &takes[1]);
    let _second = Process::spawn(&mut main());
    wait_to_show_more(&screen, &takes[0]);
    assert!(backup.child.try_wait().unwrap().is_none(), "the backup was hung up on");
}

#[test]
fn a_second_srt_encoder_displaces_nobody_and_takes_over_when_the_first_dies() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let (origin, url) = listening(&rig, "--input srt://127.0.0.1:0 --input-key the-passphrase");
    let (takes, viewers) = ([1, 2].map(|take| Footage::shoot(&rig, take)), rig.viewers(1));
    let url = url.replace("KEY", "the-passphrase");
    let mut first = go_live(&origin, || takes[0].publisher(&url));
    let _second = Process::spawn(&mut takes[1].publisher(&url));
    origin.wait_to_say("held in reserve");
    let screen = Screen::playing(&viewers[0].url());
    wait_to_show_more(&screen, &takes[0]);
    assert!(first.child.try_wait().unwrap().is_none(), "the first was hung up on");
    drop(first);
    wait_to_show_more(&screen, &takes[1]);
}
