//! A run on several hosts, all at loopback addresses. No test here needs the machine to be fast.
#![cfg(target_os = "linux")]

use std::collections::HashMap;
use std::fs;
use std::net::UdpSocket;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};
use tempfile::TempDir;

const SCENARIO: &str = r#"
duration_s = 32
stream = { bitrate_kbps = 400, keyframe_every_s = 1 }
origin = { cap_kbps = 20_000, region = "here" }
network = { loss = 0.05, jitter_ms = 5, regions = ["here"], rtt_ms = [[60]] }
viewers = [{ name = "all", count = 12, join_s = [0, 1], upload_kbps = [4000, 4000] }]
"#;

fn lab(folder: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_swarmcast-lab"));
    command.args(arguments.split(' ')).current_dir(folder);
    command
}

fn report(folder: &Path, arguments: &str) -> Value {
    let Output { status, stderr, .. } =
        lab(folder, &format!("{arguments} --report report.json")).output().unwrap();
    let report = fs::read_to_string(folder.join("report.json")).unwrap();
    assert!(status.success(), "{}{report}", String::from_utf8_lossy(&stderr));
    serde_json::from_str(&report).unwrap()
}

fn with_scenario() -> TempDir {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("scenario.toml"), SCENARIO).unwrap();
    folder
}

/// The origin's host and another, which has half of the viewers, fail together.
fn write_faults(folder: &Path, kind: &str, start_s: f64, end_s: f64) {
    let fault = |host| {
        format!("{{ host = {host}, kind = '{kind}', start_s = {start_s}, end_s = {end_s} }}")
    };
    let text = format!("hosts = 3\nfaults = [{}, {}]", fault(0), fault(2));
    fs::write(folder.join("faults.toml"), text).unwrap();
}

fn write_hosts(folder: &Path) {
    let sockets = [1, 2, 3].map(|last| UdpSocket::bind(format!("127.63.0.{last}:0")).unwrap());
    let lines = sockets.map(|socket| format!("{}\n", socket.local_addr().unwrap()));
    fs::write(folder.join("hosts"), lines.concat()).unwrap();
}

fn wall_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

#[test]
fn three_hosts_make_one_report_though_two_die_and_merge_says_what_is_amiss() {
    let folder = with_scenario();
    let folder = folder.path();
    write_hosts(folder);
    let start = (wall_s() + 4.0).floor();
    let launch = |host: u32| -> Child {
        let share = format!("--hosts hosts --host {host} --start {start} --record records/{host}");
        let arguments = format!("run scenario.toml {share} --bundle --viewers-per-process 2");
        lab(folder, &arguments).stdout(Stdio::null()).spawn().unwrap()
    };
    let reach = |run_s: f64| {
        std::thread::sleep(Duration::from_secs_f64((start + run_s - wall_s()).max(0.0)));
        wall_s() - start
    };
    let mut hosts = [0, 1, 2].map(launch);
    let died = reach(10.0);
    for host in [0, 2] {
        hosts[host].kill().unwrap();
        hosts[host].wait().unwrap();
    }
    write_faults(folder, "crash", died, reach(20.0));
    (hosts[0], hosts[2]) = (launch(0), launch(2));
    hosts.iter_mut().for_each(|host| assert!(host.wait().unwrap().success()));

    let excused = report(folder, "merge scenario.toml records --host-faults faults.toml --trace .");
    let mut rows = csv::Reader::from_path(folder.join("viewers.csv")).unwrap();
    let rows: Vec<HashMap<String, Option<f64>>> = rows.deserialize().map(Result::unwrap).collect();
    let played: Vec<_> = rows.iter().filter(|row| row["first_played"].is_some()).collect();
    assert_eq!(
        [rows.len(), played.len()],
        ["asked", "admitted"].map(|it| excused["viewers"][it].clone())
    );
    for row in played {
        let steps = ["asked", "heard_server", "first_verified", "first_played"];
        assert!(steps.map(|step| row[step].unwrap()).is_sorted(), "{row:?}");
    }
    assert_eq!(excused["viewers"]["asked"], 12 + 6, "{excused:#}");
    assert!(excused["viewers"]["admitted"].as_u64() > Some(12), "{excused:#}");
    assert_eq!(excused["run"]["stopped_hosts"], json!([]));

    let unexplained = report(folder, "merge scenario.toml records");
    assert_eq!(unexplained["run"]["stopped_hosts"], json!([0, 2]));
    assert!(unexplained["served"].as_f64() < Some(0.7), "{unexplained:#}");
    assert!(unexplained["served"].as_f64() < excused["served"].as_f64(), "{excused:#}");

    let short = report(folder, "merge scenario.toml records/0 records/2");
    assert_eq!(short["run"]["missing_hosts"], json!([1]));
    assert!(short["run"]["warnings"].to_string().contains("left no record"));

    for wrong in ["records --seed 9", "records/1 records/2", "records records/1"] {
        let status = lab(folder, &format!("merge scenario.toml {wrong}")).output().unwrap().status;
        assert_eq!(status.code(), Some(2), "{wrong}");
    }

    // As if the origin had sent generations that its disk then lost.
    for segment in fs::read_dir(folder.join("records/0/servers-0/origin/log")).unwrap() {
        let file = fs::File::options().write(true).open(segment.unwrap().path()).unwrap();
        file.set_len(file.metadata().unwrap().len() / 2).unwrap();
    }
    let merge = lab(folder, "merge scenario.toml records --report report.json").output().unwrap();
    assert_eq!(merge.status.code(), Some(1));
    let broken: Value =
        serde_json::from_slice(&fs::read(folder.join("report.json")).unwrap()).unwrap();
    assert!(broken["violations"]["sent_before_durable"].as_u64() > Some(0), "{broken:#}");
}

#[test]
fn dealt_viewers_each_play_on_one_host_and_none_can_go_missing_from_the_figures() {
    let folder = TempDir::new().unwrap();
    let folder = folder.path();
    let scenario = SCENARIO.replace("duration_s = 32", "duration_s = 20");
    fs::write(folder.join("scenario.toml"), scenario.replace("[0, 1]", "[0, 6]")).unwrap();
    write_hosts(folder);
    let start = (wall_s() + 4.0).floor();
    let launch = |host: u32| {
        let share = format!("--hosts hosts --host {host} --start {start} --record records/{host}");
        let arguments = format!("run scenario.toml {share} --deal --viewers-per-process 3");
        lab(folder, &arguments).stdout(Stdio::null()).spawn().unwrap()
    };
    [0, 1, 2].map(launch).iter_mut().for_each(|host| assert!(host.wait().unwrap().success()));

    let whole = report(folder, "merge scenario.toml records --trace .");
    assert_eq!(whole["viewers"]["asked"], 12, "{whole:#}");
    let mut rows = csv::Reader::from_path(folder.join("viewers.csv")).unwrap();
    let rows: Vec<HashMap<String, Option<f64>>> = rows.deserialize().map(Result::unwrap).collect();
    let on = |machine| {
        let rows = rows.iter().filter(|row| row["machine"] == Some(machine));
        rows.filter(|row| row["first_played"].is_some() && row["heard_viewer"].is_some()).count()
    };
    assert!(on(0.0) == 0 && on(1.0) > 0 && on(2.0) > 0, "{rows:?}");

    let short = lab(folder, "merge scenario.toml records/0 records/2").output().unwrap();
    assert_eq!(short.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&short.stderr).contains("host 1 did not last"));
}

#[test]
fn the_simulator_counts_the_origin_as_down_whatever_befalls_its_host_and_no_promise_breaks() {
    let folder = with_scenario();
    for (kind, asked) in [("crash", 18), ("pause", 12), ("cut", 12)] {
        write_faults(folder.path(), kind, 8.1, 17.5);
        let report = report(folder.path(), "sim scenario.toml --quiet --host-faults faults.toml");
        assert_eq!(report["viewers"]["asked"], asked, "{kind}");
        assert!(report["served"].as_f64() > Some(0.9), "{kind}: {report:#}");
        assert!(report["stalled"].as_f64() > Some(0.1), "{kind} went unnoticed: {report:#}");
    }
}

/// Reports on a swarm with little upload to spare, whose origin returns 50 ms before a keyframe.
fn tight_swarm_after(kind: &str, seed: u32) -> Value {
    let folder = TempDir::new().unwrap();
    let scenario = r#"
        duration_s = 50
        stream = { bitrate_kbps = 2000 }
        origin = { cap_kbps = 12_000, region = "here" }
        network = { loss = 0.05, regions = ["here"], rtt_ms = [[150]] }
        viewers = [{ name = "all", count = 150, join_s = [0, 8], upload_kbps = [500, 14_000] }]
    "#;
    fs::write(folder.path().join("scenario.toml"), scenario).unwrap();
    let fault = format!("{{ host = 0, kind = '{kind}', start_s = 21, end_s = 27.95 }}");
    fs::write(folder.path().join("faults.toml"), format!("hosts = 2\nfaults = [{fault}]")).unwrap();
    let flags = format!("--quiet --seed {seed} --host-faults faults.toml");
    report(folder.path(), &format!("sim scenario.toml {flags}"))
}

#[test]
fn a_tight_swarm_has_its_picture_back_from_the_first_keyframe_after_the_origin_returns() {
    for kind in ["crash", "cut"] {
        let report = tight_swarm_after(kind, 1);
        assert!(report["served"].as_f64() > Some(0.98), "{kind}: {report:#}");
        // Slow joins lower `served` on some seeds, with or without the fault.
        std::thread::scope(|scope| {
            for seeds in [2..=4, 5..=8, 9..=12] {
                scope.spawn(move || {
                    for seed in seeds {
                        let on_time = tight_swarm_after(kind, seed)["on_time"].as_f64();
                        assert!(on_time > Some(0.99), "{kind}, seed {seed}: {on_time:?}");
                    }
                });
            }
        });
    }
}
