//! What the protocol is for, each shown by a small simulated swarm on a lossy network.

use std::path::PathBuf;

use swarmcast_lab::sim;

use crate::gate::{Draw, Figures, judge};

const WORLD: &str = "
    duration_s = 60
    stream = { bitrate_kbps = 2000 }
    origin = { cap_kbps = 12000, region = 'near', trackers = 1 }
    network = { loss = 0.05, jitter_ms = 10, regions = ['near', 'far'], rtt_ms = [[30, 110], [110, 50]] }
";
const HOMES: &str = "upload_kbps = [500, 20000]";

fn group(name: &str, count: u32, join_s: [u32; 2], keys: &str) -> String {
    format!("[[viewers]]\nname = '{name}'\ncount = {count}\njoin_s = {join_s:?}\n{keys}\n")
}

/// Far more than the origin could supply by itself.
fn audience() -> String {
    group("audience", 100, [0, 10], HOMES)
}

fn simulate(draw: Draw, tables: &[String], trace: Option<PathBuf>) -> Figures {
    let options = sim::Options { trace, ..draw.options() };
    let report = draw.simulate_with(&format!("{WORLD}{}", tables.concat()), &options);
    assert_eq!(report.run.details["shunned"]["innocent"], 0, "an honest viewer was banned");
    Figures::from(&report)
}

#[track_caller]
fn judge_attack(scenario: &str, behaviour: &str) {
    let attackers = group("attackers", 15, [5, 15], &format!("{HOMES}\nbehaviour = '{behaviour}'"));
    let tables = [audience(), attackers];
    judge(scenario, |draw| simulate(draw, &tables, None));
}

#[test]
fn five_viewers_are_enough_for_a_swarm() {
    judge("five_viewers", |draw| simulate(draw, &[group("audience", 5, [0, 5], HOMES)], None));
}

#[test]
fn viewers_carry_the_stream_mostly_by_recoding_generations_that_they_cannot_yet_decode() {
    judge("recoding", |draw| {
        let folder = tempfile::tempdir().unwrap();
        let trace = folder.path().join("trace");
        let figures = simulate(draw, &[audience()], Some(trace.clone()));
        let text = std::fs::read_to_string(trace).unwrap();
        let [received, forwarded, recoded] =
            ["received: ", "forwarded: ", "recoded: "].map(|key| {
                let value =
                    |line: &str| line.split_once(key)?.1.split_once(',')?.0.parse::<f64>().ok();
                text.lines().filter(|line| line.starts_with("t=55 ")).filter_map(value).sum::<f64>()
            });
        figures
            .with("share_forwarded", forwarded / received)
            .with("share_recoded", recoded / forwarded)
    });
}

#[test]
fn lines_too_slow_for_the_stream_are_not_flooded_and_cost_the_others_little() {
    let slow = "upload_kbps = [200, 600]\ndownload_kbps = [800, 1900]";
    let tables = [audience(), group("slow", 20, [10, 20], slow)];
    judge("slow_lines", |draw| simulate(draw, &tables, None));
}

#[test]
fn polluters_are_shunned_and_cost_no_playback() {
    judge_attack("polluters", "pollute");
}

#[test]
fn sly_polluters_are_shunned_and_cost_no_playback() {
    judge_attack("sly_polluters", "pollute_sly");
}

#[test]
fn polluters_that_can_never_be_convicted_cost_no_playback() {
    judge_attack("deniable_polluters", "pollute_deniably");
}

#[test]
fn blackholes_cost_no_playback() {
    judge_attack("black_holes", "blackhole");
}

#[test]
fn nor_do_those_that_send_each_child_one_packet() {
    judge_attack("sly_black_holes", "blackhole_sly");
}

#[test]
fn slanderers_cost_no_playback() {
    judge_attack("slanderers", "slander");
}

#[test]
fn nor_do_black_holes_that_slander_together() {
    judge_attack("colluders", "collude");
}

#[test]
fn hogs_cost_no_playback() {
    judge_attack("hogs", "hog");
}

#[test]
fn most_of_a_weak_crowd_waits_so_that_nobody_who_is_watching_suffers() {
    let crowd = group("crowd", 400, [20, 25], "upload_kbps = [200, 600]");
    let tables = [audience(), crowd];
    judge("weak_crowd_waits", |draw| simulate(draw, &tables, None));
}

#[test]
fn the_mesh_mends_itself_when_the_tracker_and_a_fifth_of_the_audience_crash_together() {
    let crash = |kind, share| {
        format!("[[faults]]\nkind = '{kind}'\nduring_s = [25, 25]\nshare = {share}\n")
    };
    let tables = [audience(), crash("tracker_crash", 1.0), crash("crash", 0.2)];
    judge("tracker_and_a_fifth_crash", |draw| simulate(draw, &tables, None));
}

#[test]
fn nothing_is_lost_when_every_viewer_that_the_origin_supplies_crashes_at_once() {
    let audience = group("audience", 300, [0, 12], "upload_kbps = [500, 16000]");
    let crash =
        "[[faults]]\nkind = 'crash'\nduring_s = [30, 30]\nshare = 1\npick = 'origin_neighbours'";
    let tables = [audience, crash.into()];
    judge("origins_children_crash", |draw| simulate(draw, &tables, None));
}
