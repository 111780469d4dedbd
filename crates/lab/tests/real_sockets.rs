//! `swarmcast-lab run`, as a user starts it. No test here needs the machine to be fast or idle.
//! The servers are the `swarmcast` that `cargo test --workspace` builds beside it.
#![cfg(target_os = "linux")]

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use swarmcast_lab::source::Source;
use tempfile::TempDir;

const AUDIENCE: &str = r#"
seed = 1
stream = { bitrate_kbps = 400, keyframe_every_s = 1 }
origin = { cap_kbps = 20_000, region = "here", trackers = 1 }
network = { loss = 0.05, jitter_ms = 5, regions = ["here"], rtt_ms = [[30]] }
viewers = [
    { name = "steady", count = 4, join_s = [0, 1], upload_kbps = [4000, 4000], nat = "cone" },
    { name = "unlucky", count = 4, join_s = [0, 1], upload_kbps = [4000, 4000] },
    { name = "late", count = 1, join_s = [13, 13], upload_kbps = [4000, 4000] },
]
"#;

const EVERY_FAULT: &str = r#"
duration_s = 30
faults = [
    { kind = "crash", during_s = [5, 5], share = 0.25, group = "unlucky", back_after_s = [1, 1] },
    { kind = "leave", during_s = [7, 7], share = 0.25, group = "unlucky", back_after_s = [0, 0] },
    { kind = "pause", during_s = [8, 8], share = 0.25, group = "unlucky", back_after_s = [9, 9] },
    { kind = "cut", during_s = [9, 9], share = 0.3, group = "unlucky", back_after_s = [2, 2] },
    { kind = "tracker_crash", during_s = [6, 6], share = 1, back_after_s = [1, 1] },
    { kind = "origin_crash", during_s = [11, 11], disk = "old", back_after_s = [1, 1] },
]
"#;

const ALL_FROZEN: &str = r#"
duration_s = 120
faults = [{ kind = "pause", during_s = [2, 2], share = 1 }]
"#;

/// The origin is gone before `late` comes, and those viewers can upload next to nothing.
const EVERY_SERVER: &str = r#"
seed = 1
duration_s = 40
stream = { bitrate_kbps = 400, renditions_kbps = [400, 200], keyframe_every_s = 1 }
origin = { cap_kbps = 20_000, region = "here", trackers = 1, standby = true, tickets = true }
edge = { budget_kbps = 50_000 }
network = { loss = 0.05, jitter_ms = 5, regions = ["here"], rtt_ms = [[30]] }
viewers = [
    { name = "early", count = 4, join_s = [0, 1], upload_kbps = [4000, 4000], nat = "cone" },
    { name = "late", count = 4, join_s = [18, 20], upload_kbps = [100, 100], nat = "symmetric" },
]
faults = [
    { kind = "origin_pause", during_s = [6, 6], back_after_s = [0.2, 0.2] },
    { kind = "edge_outage", during_s = [8, 8], back_after_s = [1, 1] },
    { kind = "origin_lost", during_s = [12, 12] },
]
"#;

fn start(folder: &Path, scenario: &str, viewers_per_process: &str) -> Child {
    fs::write(folder.join("scenario.toml"), scenario).unwrap();
    fs::create_dir(folder.join("disk")).unwrap();
    Command::new(env!("CARGO_BIN_EXE_swarmcast-lab"))
        .args(["run", "scenario.toml", "--report", "report.json", "--disk", "disk"])
        .args(["--viewers-per-process", viewers_per_process])
        .current_dir(folder)
        .stdout(Stdio::null())
        .spawn()
        .unwrap()
}

/// The state letter of every live process that works in `folder`.
fn processes_in(folder: &Path) -> Vec<char> {
    let state = |process: fs::DirEntry| {
        (fs::read_link(process.path().join("cwd")).ok()? == folder).then_some(())?;
        let stat = fs::read_to_string(process.path().join("stat")).ok()?;
        stat.rsplit_once(") ")?.1.chars().next()
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(state).collect()
}

fn wait_until(what: &str, is_so: impl Fn() -> bool) {
    let started = Instant::now();
    while !is_so() {
        assert!(started.elapsed() < Duration::from_secs(100), "never happened: {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn assert_nothing_is_left(folder: &Path) {
    assert_eq!(processes_in(folder), Vec::<char>::new());
    assert_eq!(fs::read_dir(folder.join("disk")).unwrap().count(), 0);
}

fn run_without_violation(scenario: &str, viewers_per_process: &str) -> Value {
    let folder = TempDir::new().unwrap();
    let status = start(folder.path(), scenario, viewers_per_process).wait().unwrap();
    let report = fs::read_to_string(folder.path().join("report.json")).unwrap();
    assert_eq!(status.code(), Some(0), "{report}");
    assert_nothing_is_left(folder.path());
    serde_json::from_str(&report).unwrap()
}

fn run_through_every_fault(viewers_per_process: &str) -> Value {
    let report = run_without_violation(&[AUDIENCE, EVERY_FAULT].concat(), viewers_per_process);
    assert_eq!(report["viewers"]["asked"], 11, "nine, and two that came back: {report:#}");
    for group in ["steady", "unlucky", "late"] {
        assert!(report["groups"][group]["served"].as_f64() > Some(0.0), "{group}: {report:#}");
    }
    report
}

#[test]
fn a_process_for_each_node_plays_the_stream_through_every_fault_and_breaks_no_promise() {
    let report = run_through_every_fault("1");
    assert_eq!(report["run"]["processes"], 11 + 2 + 2, "viewers, trackers and origins");
}

#[test]
fn so_do_viewers_that_share_processes() {
    let report = run_through_every_fault("5");
    assert_eq!(report["run"]["processes"], 2 + 2 + 2, "packs, trackers and origins");
}

#[test]
fn newcomers_play_a_paid_ladder_from_the_standby_and_nginx_once_the_origin_is_lost() {
    let report = run_without_violation(EVERY_SERVER, "4");
    for group in ["early", "late"] {
        assert!(report["groups"][group]["served"].as_f64() > Some(0.0), "{group}: {report:#}");
    }
    let (requests, gigabytes) = (&report["edge"]["requests"], &report["edge"]["gigabytes"]);
    let bytes_each = gigabytes.as_f64().unwrap() * 1e9 / requests.as_f64().unwrap();
    assert!(bytes_each > 2_000.0, "nginx sent no video: {report:#}");
    assert!(report["origin_peak"].as_f64() > Some(0.0), "{report:#}");
}

#[test]
fn the_source_is_video_that_ffmpeg_decodes_without_a_complaint() {
    let source = Source::new(&[AUDIENCE, EVERY_FAULT].concat().parse().unwrap()).as_video();
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, source.bytes(0..source.offset_of(source.frames()))).unwrap();
    let arguments = "-v warning -count_frames -show_entries stream=nb_read_frames -of json";
    let probe = Command::new("ffprobe").args(arguments.split(' ')).arg(file.path()).output();
    let probe = probe.unwrap();
    assert_eq!(String::from_utf8_lossy(&probe.stderr), "");
    let found: Value = serde_json::from_slice(&probe.stdout).unwrap();
    assert_eq!(found["streams"][0]["nb_read_frames"], source.frames().to_string());
}

/// Signals the run once it has really frozen a viewer, and returns its exit status.
fn stop_a_frozen_run(folder: &Path, signal: Signal) -> Option<i32> {
    let mut run = start(folder, &[AUDIENCE, ALL_FROZEN].concat(), "1");
    wait_until("a viewer is frozen", || processes_in(folder).contains(&'T'));
    kill_process(Pid::from_child(&run), signal).unwrap();
    run.wait().unwrap().code()
}

#[test]
fn ctrl_c_leaves_no_process_and_no_disk_behind() {
    let folder = TempDir::new().unwrap();
    assert_eq!(stop_a_frozen_run(folder.path(), Signal::INT), Some(3));
    assert_nothing_is_left(folder.path());
}

#[test]
fn even_frozen_nodes_do_not_outlive_a_killed_run() {
    let folder = TempDir::new().unwrap();
    stop_a_frozen_run(folder.path(), Signal::KILL);
    wait_until("every node has gone", || processes_in(folder.path()).is_empty());
}
