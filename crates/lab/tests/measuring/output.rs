//! What a run leaves behind: the table, the files and the exit status.

use std::fs;
use std::process::Command;

use swarmcast_lab::job::{Job, Outcome};
use swarmcast_lab::observation::{Stamped, ViewerObservation};
use swarmcast_lab::report::{Report, Table};
use swarmcast_lab::scenario::Expectation;
use tempfile::TempDir;

use crate::script::{Broadcast, SCENARIO, ms};

/// Half the frames are served, and the rest are never verified.
fn half_served() -> Report {
    let mut broadcast = Broadcast::whole();
    broadcast.viewer(0).plays(0..130).stays();
    broadcast.report()
}

fn job(scenario: &str) -> (TempDir, Job) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("cup<tie>.toml");
    fs::write(&path, scenario).unwrap();
    (folder, Job { scenario: path, ..Job::default() })
}

#[test]
fn the_table_judges_expectations_and_an_infinite_figure_meets_none() {
    let expected = "# expect: groups.fans.served >= 0.5, on_time >= 0.6, ready_s.p99 <= 1e9";
    let expectations = Expectation::all_in(expected).unwrap();
    let table = Table { report: &half_served(), expectations: &expectations }.to_string();
    let lines: Vec<_> = table.lines().rev().take(4).collect();
    assert_eq!(lines[3], "ok    groups.fans.served = 0.50000 (>= 0.5)");
    assert_eq!(lines[2], "SHORT on_time = 0.50000 (>= 0.6)");
    assert!(lines[1].starts_with("SHORT ready_s.p99"));
    assert!(lines[0].starts_with("served=0.5000 ") && lines[0].ends_with(" violations=0 met=1/3"));
}

#[test]
fn a_job_writes_the_report_the_page_the_series_and_the_charts() {
    let fault = "[[faults]]\nkind = \"origin_crash\"\nduring_s = [9, 9]";
    let (folder, job) = job(&format!("{SCENARIO}{fault}"));
    let file = |name| Some(folder.path().join(name));
    let (report, html, series, svg) = (file("r.json"), file("r.html"), file("r.csv"), file("svg"));
    let outcome = Job { report, html, series, svg, seed: Some(42), ..job }.execute(|scenario| {
        assert_eq!(scenario.seed, 42);
        Ok(half_served())
    });
    assert_eq!(outcome, Outcome::Kept);
    let read = |name| fs::read_to_string(folder.path().join(name)).unwrap();
    let json: serde_json::Value = serde_json::from_str(&read("r.json")).unwrap();
    let keys = "served served_p1 on_time on_time_p1 on_time_worst_10s join_s/p50 ready_s/p99 delay_s/max \
                stalled wasted wire_cost origin_peak uplink_queue_ms/p99 supply viewers/asked \
                violations/reissued groups/fans/viewers/peak_playing run/peak_rss_mb";
    for key in keys.split(' ') {
        assert!(json.pointer(&format!("/{key}")).is_some(), "{key} is missing");
    }
    let page = read("r.html");
    assert_eq!(page.matches("<svg").count(), 9);
    assert!(page.contains("cup&lt;tie&gt;") && page.contains("origin crash: kept disk"));
    assert!(page.contains(&read("svg/served.svg")));
    assert_eq!(read("r.csv").lines().count(), 1 + 60);
}

#[test]
fn a_violation_or_a_failed_run_shows_in_the_exit_status() {
    let mut broadcast = Broadcast::whole();
    broadcast.viewer(0).plays_at(9_000, 0).stays();
    let (_folder, job) = job(SCENARIO);
    assert_eq!(job.execute(|_| Ok(broadcast.report())) as u8, 1);
    assert_eq!(job.execute(|_| Err("no sockets".into())) as u8, 3);
}

#[test]
fn a_path_that_cannot_be_written_is_found_before_the_run() {
    let (folder, job) = job(SCENARIO);
    let job = Job { report: Some(folder.path().join("nowhere/r.json")), ..job };
    assert_eq!(job.execute(|_| unreachable!()), Outcome::BadInput);
}

#[test]
fn the_program_exits_with_2_on_a_bad_scenario() {
    let (_folder, job) = job(&SCENARIO.replace("loss = 0", "loss = 7"));
    let output = Command::new(env!("CARGO_BIN_EXE_swarmcast-lab"))
        .arg("check")
        .arg(job.scenario)
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("line 9: `network.loss`"));
}

#[test]
fn an_observation_survives_being_written_down() {
    let stamped = Stamped::new(ms(5), Broadcast::whole().played(3));
    let line = serde_json::to_string(&stamped).unwrap();
    assert_eq!(serde_json::from_str::<Stamped<ViewerObservation>>(&line).unwrap(), stamped);
}
