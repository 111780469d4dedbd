//! What the protocol is for, each shown by a small simulated swarm on a lossy network.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use swarmcast_lab::report::Report;
use swarmcast_lab::sim;

const WORLD: &str = "
    seed = 1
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

fn simulate(tables: &[String], trace: Option<PathBuf>) -> Report {
    let scenario = format!("{WORLD}{}", tables.concat()).parse().unwrap();
    let threads = NonZeroUsize::new(1);
    let options = sim::Options { quiet: true, threads, trace, ..Default::default() };
    let report = sim::run(&scenario, &options).unwrap();
    assert_eq!(report.violations.total(), 0);
    assert_eq!(report.run.details["shunned"]["innocent"], 0);
    report
}

#[track_caller]
fn assert_watched_undisturbed(report: &Report) {
    for (key, least) in [("groups.audience.on_time", 0.99), ("groups.audience.served", 0.95)] {
        let figure = report.figure(key).flatten().unwrap();
        assert!(figure >= least, "{key} is {figure}");
    }
}

/// Returns how often an attacker was banned.
#[track_caller]
fn assert_harmless(behaviour: &str) -> u64 {
    let attackers = group("attackers", 15, [5, 15], &format!("{HOMES}\nbehaviour = '{behaviour}'"));
    let report = simulate(&[audience(), attackers], None);
    assert_watched_undisturbed(&report);
    report.run.details["shunned"]["polluters"].as_u64().unwrap()
}

#[test]
fn five_viewers_are_enough_for_a_swarm() {
    assert_watched_undisturbed(&simulate(&[group("audience", 5, [0, 5], HOMES)], None));
}

#[test]
fn viewers_carry_the_stream_mostly_by_recoding_generations_that_they_cannot_yet_decode() {
    let folder = tempfile::tempdir().unwrap();
    let trace = folder.path().join("trace");
    assert_watched_undisturbed(&simulate(&[audience()], Some(trace.clone())));
    let text = std::fs::read_to_string(trace).unwrap();
    let [received, forwarded, recoded] = ["received: ", "forwarded: ", "recoded: "].map(|key| {
        let value = |line: &str| line.split_once(key)?.1.split_once(',')?.0.parse::<f64>().ok();
        text.lines().filter(|line| line.starts_with("t=55 ")).filter_map(value).sum::<f64>()
    });
    assert!(forwarded > 0.9 * received, "{forwarded} forwarded of {received} received");
    assert!(recoded > 0.5 * forwarded, "{recoded} recoded of {forwarded} forwarded");
}

#[test]
fn lines_too_slow_for_the_stream_are_not_flooded_and_cost_the_others_little() {
    let slow = "upload_kbps = [200, 600]\ndownload_kbps = [800, 1900]";
    let report = simulate(&[audience(), group("slow", 20, [10, 20], slow)], None);
    assert_watched_undisturbed(&report);
    for (key, most) in [("groups.slow.overrun.p90", 1.1), ("wire_cost", 1.35)] {
        let figure = report.figure(key).flatten().unwrap();
        assert!(figure <= most, "{key} is {figure}");
    }
}

#[test]
fn polluters_are_shunned_and_cost_no_playback() {
    assert!(assert_harmless("pollute") > 0);
}

#[test]
fn sly_polluters_are_shunned_and_cost_no_playback() {
    assert!(assert_harmless("pollute_sly") > 0);
}

#[test]
fn polluters_that_can_never_be_convicted_cost_no_playback() {
    assert_eq!(assert_harmless("pollute_deniably"), 0);
}

#[test]
fn blackholes_cost_no_playback() {
    assert_harmless("blackhole");
}

#[test]
fn nor_do_those_that_send_each_child_one_packet() {
    assert_harmless("blackhole_sly");
}

#[test]
fn slanderers_cost_no_playback() {
    assert_harmless("slander");
}

#[test]
fn nor_do_black_holes_that_slander_together() {
    assert_harmless("collude");
}

#[test]
fn hogs_cost_no_playback() {
    assert_harmless("hog");
}

#[test]
fn most_of_a_weak_crowd_waits_so_that_nobody_who_is_watching_suffers() {
    let crowd = group("crowd", 400, [20, 25], "upload_kbps = [200, 600]");
    let report = simulate(&[audience(), crowd], None);
    assert_watched_undisturbed(&report);
    let admitted = report.figure("groups.crowd.viewers.admitted").flatten().unwrap();
    assert!((1.0..200.0).contains(&admitted), "{admitted} were admitted");
    assert!(report.figure("groups.crowd.on_time").flatten() >= Some(0.99));
}

#[test]
fn the_mesh_mends_itself_when_the_tracker_and_a_fifth_of_the_audience_crash_together() {
    let crash = |kind, share| {
        format!("[[faults]]\nkind = '{kind}'\nduring_s = [25, 25]\nshare = {share}\n")
    };
    let tables = [audience(), crash("tracker_crash", 1.0), crash("crash", 0.2)];
    assert_watched_undisturbed(&simulate(&tables, None));
}

#[test]
fn nothing_is_lost_when_every_viewer_that_the_origin_supplies_crashes_at_once() {
    let audience = group("audience", 300, [0, 12], "upload_kbps = [500, 16000]");
    let crash =
        "[[faults]]\nkind = 'crash'\nduring_s = [30, 30]\nshare = 1\npick = 'origin_neighbours'";
    let report = simulate(&[audience, crash.into()], None);
    let worst = report.figure("on_time_worst_10s").flatten().unwrap();
    assert!(worst >= 0.99, "{worst}");
}
