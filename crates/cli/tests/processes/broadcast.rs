//! Broadcasts in which nothing goes wrong.

use std::io::Read;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Instant;

use rustix::process::Signal;

use crate::rig::*;

/// What a process says at its exit that it has sent, in bytes.
fn sent_by(process: &Process) -> f64 {
    let said = process.said();
    let words: Vec<_> = said.lines().last().unwrap().split(' ').collect();
    let amount = words.windows(2).find(|pair| pair[1].starts_with("MB")).unwrap()[0];
    amount.parse::<f64>().unwrap() * 1e6
}

#[test]
fn thirty_viewers_get_exactly_the_input_from_an_origin_that_could_serve_five() {
    let (_turn, rig, began) = (take_turn(), Rig::new(), Instant::now());
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 12000kbit");
    let encoder = Encoder::start(&mut origin);
    let mut viewers = rig.viewers(30);
    watch_on(&viewers, 100);
    let tape = encoder.finish();
    let allowed_bytes = began.elapsed().as_secs_f64() * 12e6 / 8.0;
    origin.succeeds();

    let mut outputs = Vec::new();
    for viewer in &mut viewers {
        viewer.process.succeeds();
        let output = viewer.output();
        assert!(!viewer.has_reported("skipped"), "{:?}", viewer.events());
        assert!(tape.bytes.ends_with(&output));
        viewer.assert_kept_its_promises(&output, &tape);
        outputs.push(output);
    }
    let watched_bytes = outputs.iter().map(Vec::len).sum::<usize>() as f64;
    assert!(sent_by(&origin) < allowed_bytes && allowed_bytes < watched_bytes);

    outputs.sort_by_key(Vec::len);
    outputs.dedup();
    outputs.iter().for_each(|output| assert_decodes(output));
}

#[test]
fn an_origin_that_could_serve_all_thirty_viewers_leaves_the_work_to_them() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 200Mbit");
    let encoder = Encoder::start(&mut origin);
    let mut viewers = rig.viewers(30);
    // It feeds them all as they arrive, which is counted too.
    watch_on(&viewers, 600);
    encoder.finish();
    origin.succeeds();

    let mut watched_bytes = 0;
    for viewer in &mut viewers {
        viewer.process.succeeds();
        watched_bytes += viewer.output().len();
    }
    let share = sent_by(&origin) / watched_bytes as f64;
    println!("The origin sent {share:.3} of the {watched_bytes} bytes that were played.");
    assert!(share < 0.25);
}

#[test]
fn players_that_arrive_over_http_in_mid_stream_start_at_a_keyframe_and_see_the_end() {
    let (_turn, rig) = (take_turn(), Rig::new());
    let mut origin = rig.origin("--listen 127.0.0.1:0 --cap 12Mbit");
    let encoder = Encoder::start(&mut origin);
    let mut viewers = rig.viewers(1);
    wait_until("it is past its second keyframe", || {
        viewers[0].played().iter().filter(|event| event.keyframe == Some(true)).count() >= 2
    });
    let mut body = viewers[0].fetch();
    let raw = thread::spawn(move || {
        let mut bytes = Vec::new();
        body.read_to_end(&mut bytes).map(|_| bytes).unwrap()
    });
    let (mut ffmpeg, progress) = (Command::new("ffmpeg"), rig.path("progress"));
    ffmpeg.arg("-progress").arg(&progress);
    ffmpeg.args(["-v", "error", "-xerror", "-i", &viewers[0].url(), "-f", "null", "-"]);
    let mut player = Process::spawn(ffmpeg.env_remove("http_proxy").stdin(Stdio::null()));
    wait_until("ffmpeg plays", || progress.metadata().is_ok_and(|file| file.len() > 0));
    watch_on(&viewers, 40);
    let tape = encoder.finish();

    viewers[0].process.succeeds();
    player.succeeds();
    assert_eq!(player.said(), "");
    let raw = raw.join().unwrap();
    assert!(tape.bytes.ends_with(&raw));
    // It starts exactly at a keyframe, and not at the first.
    let (played, mut left) = (viewers[0].played(), viewers[0].output().len());
    let start = played.iter().position(|event| {
        let is_start = left == raw.len();
        left -= event.bytes.unwrap();
        is_start
    });
    assert!(start.is_some_and(|start| start > 0 && played[start].keyframe == Some(true)));
    assert_decodes(&raw);
}

#[test]
fn a_separate_tracker_answers_and_viewers_keep_to_their_upload_limits() {
    let (_turn, rig, began) = (take_turn(), Rig::new(), Instant::now());
    let address = own_address();
    let mut origin = rig.origin(&format!("--listen 127.0.0.1:0 --cap 7Mbit --tracker {address}"));
    let mut tracker = rig.spawn(&format!("tracker data/link --listen {address}"));
    tracker.wait_to_say("Tracking");
    let _encoder = Encoder::start(&mut origin);
    let mut viewers = rig.viewers(6);
    let limited = ["--no-upload", "--max-upload 800kbit"];
    viewers.extend(limited.map(|flag| Viewer::recording(&rig.link(), flag)));
    watch_on(&viewers, 60);
    wait_until("the tracker has answered", || {
        tracker.said().lines().any(|line| line.contains(" answers") && !line.contains(" 0 answers"))
    });

    let everyone = viewers.iter_mut().map(|viewer| &mut viewer.process);
    let signals = [Signal::INT, Signal::TERM].into_iter().cycle();
    for (process, signal) in everyone.chain([&mut tracker, &mut origin]).zip(signals) {
        process.signal(signal);
        process.succeeds();
    }
    // Asking for the stream takes some upload too: a tenth of the stream is ample.
    for (viewer, kbps) in viewers[6..].iter().zip([200.0, 1_000.0]) {
        assert!(sent_by(&viewer.process) < kbps * 125.0 * began.elapsed().as_secs_f64());
    }
}
