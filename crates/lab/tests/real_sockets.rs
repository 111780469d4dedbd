//! `swarmcast-lab run`, as a user starts it. No test here needs the machine to be fast or idle.
#![cfg(target_os = "linux")]

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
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

fn start(folder: &Path, faults: &str, viewers_per_process: &str) -> Child {
    fs::write(folder.join("scenario.toml"), [AUDIENCE, faults].concat()).unwrap();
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
    assert_eq!(processes_in(folder), []);
    assert_eq!(fs::read_dir(folder.join("disk")).unwrap().count(), 0);
}

fn run_through_every_fault(viewers_per_process: &str) -> Value {
    let folder = TempDir::new().unwrap();
    let status = start(folder.path(), EVERY_FAULT, viewers_per_process).wait().unwrap();
    let report = fs::read_to_string(folder.path().join("report.json")).unwrap();
    assert_eq!(status.code(), Some(0), "{report}");
    assert_nothing_is_left(folder.path());
    let report: Value = serde_json::from_str(&report).unwrap();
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

/// Signals the run once it has really frozen a viewer, and returns its exit status.
fn stop_a_frozen_run(folder: &Path, signal: Signal) -> Option<i32> {
    let mut run = start(folder, ALL_FROZEN, "1");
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
