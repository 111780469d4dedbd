//! The smaller broadcasts of `scripts/everyday.py`, as rates. `make everyday` runs those of every size.

use std::process::{Command, Output};
use std::sync::LazyLock;

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/everyday.py");
/// The scenarios and reports stay here, for looking into a failure.
const FOLDER: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/everyday");

fn everyday(folder: &str, arguments: &str) -> (Output, String) {
    let output = Command::new(SCRIPT)
        .args(["--lab", env!("CARGO_BIN_EXE_swarmcast-lab"), "--jobs", "4"])
        .args(["--out", &format!("{FOLDER}/{folder}")])
        .args(arguments.split(' '))
        .output()
        .expect("python3 is installed");
    let printed = [&output.stdout[..], &output.stderr].concat();
    (output, String::from_utf8_lossy(&printed).into_owned())
}

/// Of the first `count` broadcasts with at most `viewers`, one may miss. None may break a promise.
#[track_caller]
fn assert_holds(family: &str, count: u32, viewers: u32) {
    let arguments = format!("{family} --count {count} --most-viewers {viewers} --misses 1");
    let (output, printed) = everyday(family, &arguments);
    assert!(output.status.success(), "{printed}");
}

#[test]
fn homes_with_ample_upload_serve_each_other() {
    assert_holds("swarm", 12, 20);
}

#[test]
fn so_they_do_among_black_holes() {
    assert_holds("holes", 12, 20);
}

#[test]
fn an_ample_edge_serves_those_with_no_path() {
    assert_holds("edge", 12, 20);
}

#[test]
fn relays_make_up_for_thin_uplinks() {
    assert_holds("relays", 12, 20);
}

#[test]
fn a_ladder_serves_everyone_when_upload_is_short() {
    assert_holds("ladder", 6, 48);
}

#[test]
fn a_campus_is_served_like_as_many_homes() {
    assert_holds("campus", 12, 20);
}

#[test]
fn an_ample_cap_serves_those_with_no_path() {
    assert_holds("origin", 12, 20);
}

#[test]
fn viewers_step_down_when_uplinks_slump() {
    assert_holds("slump", 6, 48);
}

#[test]
fn offices_share_a_small_budget_at_a_low_rendition() {
    assert_holds("budget", 6, 48);
}

/// Two of these nearly always miss. If one were allowed to, a lucky draw would pass for a cure.
static OFFICES: LazyLock<(Output, String)> =
    LazyLock::new(|| everyday("office", "office --count 6 --most-viewers 48 --misses 0"));

#[test]
#[should_panic = "known issue"]
fn so_does_one_office_that_is_half_of_the_audience() {
    let (output, printed) = &*OFFICES;
    let misses: Vec<&str> = printed.lines().filter(|line| line.starts_with("office-")).collect();
    // A line names each expectation that was missed, and then each broken promise, before its note.
    let only_waited = |line: &&str| {
        let missed = line.split(" (").next().and_then(|it| it.rsplit(": ").next());
        let served = missed.and_then(|it| it.strip_prefix("served=")?.parse::<f64>().ok());
        served.is_some_and(|it| it >= 0.94)
    };
    assert!(misses.len() <= 2 && misses.iter().all(only_waited), "{printed}");
    assert!(output.status.success(), "known issue: the last of an office wait to start: {printed}");
}

#[test]
#[should_panic = "known issue"]
fn such_an_office_skips_nothing() {
    let (_, printed) = &*OFFICES;
    let is_least = |share| printed.contains(&format!("least on_time {share}"));
    assert!(is_least("1.000") || is_least("0.999"), "{printed}");
    assert!(is_least("1.000"), "known issue: a stall soon after a cut costs video: {printed}");
}

#[test]
fn the_origin_leaves_the_work_to_peers_who_can_do_it() {
    assert_holds("idle", 6, 48);
}

#[test]
fn a_family_whose_runs_fail_does_not_hold() {
    let (output, printed) =
        everyday("failing", "swarm --count 2 --most-viewers 20 --misses 2 --set no.such=1");
    assert!(!output.status.success() && printed.contains("swarm 0/2 SHORT"), "{printed}");
}
