//! The smaller broadcasts of `scripts/everyday.py`, as rates. `make everyday` runs those of every size.

use std::collections::BTreeMap;
use std::process::Command;

use crate::gate::judge;

const SCRIPTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts");
/// Prints the broadcast that a family and a seed stand for, and then what is expected of it.
const DRAW: &str = "
import json, sys
from everyday_families import draw
cast = draw(sys.argv[1], int(sys.argv[2]))
print(json.dumps([cast.scenario(), cast.expect]))";

/// The row's seeds are the family's first with at most 20 viewers, or 48 where it has none so small.
/// `margin` is the least by which a figure is over what the broadcast expects of it.
#[track_caller]
fn judge_family(scenario: &str) {
    let family = scenario.strip_prefix("everyday_").unwrap();
    judge(scenario, |draw| {
        let arguments = ["-B", "-c", DRAW, family, &draw.seed.to_string()];
        let drawn = Command::new("python3").current_dir(SCRIPTS).args(arguments).output().unwrap();
        assert!(drawn.status.success(), "{}", String::from_utf8_lossy(&drawn.stderr));
        let (text, expected): (String, BTreeMap<String, f64>) =
            serde_json::from_slice(&drawn.stdout).unwrap();
        let figures = draw.figures(&text);
        let margins = expected.iter().map(|(key, least)| figures.get(key).unwrap_or(0.0) - least);
        let margin = margins.reduce(f64::min);
        figures.with("margin", margin)
    });
}

/// Whether the script succeeds, and what it prints.
fn everyday(folder: &str, arguments: &str) -> (bool, String) {
    let output = Command::new(format!("{SCRIPTS}/everyday.py"))
        .args(["--lab", env!("CARGO_BIN_EXE_swarmcast-lab"), "--jobs", "2"])
        .args(["--out", &format!("{}/everyday/{folder}", env!("CARGO_TARGET_TMPDIR"))])
        .args(arguments.split(' '))
        .output()
        .expect("python3 is installed");
    let printed = [&output.stdout[..], &output.stderr].concat();
    (output.status.success(), String::from_utf8_lossy(&printed).into_owned())
}

#[test]
fn homes_with_ample_upload_serve_each_other() {
    judge_family("everyday_swarm");
}

#[test]
fn so_they_do_among_black_holes() {
    judge_family("everyday_holes");
}

#[test]
fn an_ample_edge_serves_those_with_no_path() {
    judge_family("everyday_edge");
}

#[test]
fn relays_make_up_for_thin_uplinks() {
    judge_family("everyday_relays");
}

#[test]
fn a_ladder_serves_everyone_when_upload_is_short() {
    judge_family("everyday_ladder");
}

#[test]
fn a_campus_is_served_like_as_many_homes() {
    judge_family("everyday_campus");
}

#[test]
fn an_ample_cap_serves_those_with_no_path() {
    judge_family("everyday_origin");
}

#[test]
fn viewers_step_down_when_uplinks_slump() {
    judge_family("everyday_slump");
}

#[test]
fn offices_share_a_small_budget_at_a_low_rendition() {
    judge_family("everyday_budget");
}

#[test]
fn so_does_one_office_that_is_half_of_the_audience() {
    judge_family("everyday_office");
}

#[test]
fn the_origin_leaves_the_work_to_peers_who_can_do_it() {
    judge_family("everyday_idle");
}

#[test]
fn a_family_whose_runs_fail_does_not_hold() {
    let (holds, printed) =
        everyday("failing", "swarm --count 2 --most-viewers 20 --misses 2 --set no.such=1");
    assert!(!holds && printed.contains("swarm 0/2 SHORT"), "{printed}");
}

#[test]
fn a_family_whose_runs_meet_their_expectations_holds() {
    let (holds, printed) = everyday("holding", "origin --count 1 --most-viewers 20 --misses 0");
    assert!(holds && printed.contains("origin 1/1"), "{printed}");
}
