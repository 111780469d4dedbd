//! Players that stop reading, and viewers that are paused or killed.

use std::io::Read;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rustix::process::Signal;

use crate::rig::*;

fn read_on(mut player: impl Read + Send + 'static) -> JoinHandle<Vec<u8>> {
    thread::spawn(move || {
        let mut bytes = Vec::new();
        player.read_to_end(&mut bytes).map(|_| bytes).unwrap()
    })
}

#[test]
fn players_that_stop_reading_get_skips_and_hold_up_nobody() {
    let (_turn, rig) = (take_turn(), Rig::new());
    // The origin can serve three, so the rest depend on viewers whose players are all stuck.
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 8Mbit");
    let mut viewers: Vec<_> = (0..8).map(|_| Viewer::piped(&rig.link())).collect();
    let stuck_on_http = viewers[0].fetch();
    let encoder = Encoder::start(&mut origin);
    wait_until("every player has missed something", || {
        viewers.iter().all(|viewer| viewer.has_reported("skipped"))
            && viewers[0].has_reported("http_skipped")
    });

    let pipes = viewers.iter_mut().map(|viewer| viewer.process.child.stdout.take().unwrap());
    let outputs: Vec<_> = pipes.map(read_on).collect();
    let over_http = read_on(stuck_on_http);
    watch_on(&viewers, 20);
    let tape = encoder.finish();

    for (viewer, output) in viewers.iter_mut().zip(outputs) {
        viewer.process.succeeds();
        viewer.assert_kept_its_promises(&output.join().unwrap(), &tape);
        let mut events = viewer.events();
        assert!(events.iter().flat_map(|event| &event.reason).all(|why| why == "slow_player"));
        events.retain(|event| event.event != "http_skipped");
        let resumed = events.windows(2).filter(|pair| pair[0].event == "skipped");
        for event in resumed.map(|pair| &pair[1]).filter(|event| event.event == "played") {
            assert_eq!(event.keyframe, Some(true));
        }
    }
    let over_http = over_http.join().unwrap();
    assert!(!tape.bytes.ends_with(&over_http), "it must have had a gap");
    assert!(tape.bytes.ends_with(&over_http[over_http.len() - 188_000..]), "and then caught up");
}

#[test]
fn a_paused_viewer_plays_nothing_late_on_waking_and_the_others_miss_nothing() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 8Mbit");
    let encoder = Encoder::start(&mut origin);
    let mut viewers = rig.viewers(10);
    watch_on(&viewers, 20);
    drop(viewers.remove(0));
    viewers[..2].iter().for_each(|viewer| viewer.process.signal(Signal::STOP));
    thread::sleep(Duration::from_secs(10));
    viewers[..2].iter().for_each(|viewer| viewer.process.signal(Signal::CONT));
    watch_on(&viewers, 30);
    let tape = encoder.finish();

    for (index, viewer) in viewers.iter_mut().enumerate() {
        viewer.process.succeeds();
        viewer.assert_kept_its_promises(&viewer.output(), &tape);
        assert_eq!(viewer.has_reported("skipped"), index < 2, "viewer {index}");
    }
}

#[test]
fn a_viewer_leaves_when_its_player_is_closed() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 8Mbit");
    let _encoder = Encoder::start(&mut origin);
    let mut viewer = Viewer::piped(&rig.link());
    drop(viewer.process.child.stdout.take());
    viewer.process.succeeds();
}
