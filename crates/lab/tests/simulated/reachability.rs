//! Who can reach whom, shown by small simulated swarms behind each kind of NAT.

use std::num::NonZeroUsize;

use swarmcast_lab::report::Report;
use swarmcast_lab::sim;

/// The origin can send the stream four times, so most viewers must find each other.
const WORLD: &str = "
    duration_s = 70
    stream = { bitrate_kbps = 2000 }
    origin = { cap_kbps = 10000, region = 'near' }
    network = { loss = 0.02, jitter_ms = 10, regions = ['near'], rtt_ms = [[40]] }
";
const TAB: &str = "transport = 'webrtc'";

/// Each group is its name, its size, and more keys.
fn simulate(groups: &[(&str, u32, &[&str])]) -> Report {
    simulate_seed(1, groups)
}

fn simulate_seed(seed: u32, groups: &[(&str, u32, &[&str])]) -> Report {
    let tables = groups.iter().map(|(name, count, keys)| {
        let keys = keys.join("\n");
        let join = if keys.contains("join_s") { "" } else { "join_s = [0, 15]" };
        format!(
            "[[viewers]]\nname = '{name}'\ncount = {count}\n{join}\n\
             upload_kbps = [6000, 20000]\n{keys}\n"
        )
    });
    let scenario = format!("seed = {seed}{WORLD}{}", tables.collect::<String>()).parse().unwrap();
    let options = sim::Options { quiet: true, threads: NonZeroUsize::new(1), ..Default::default() };
    let report = sim::run(&scenario, &options).unwrap();
    assert_eq!(report.violations.total(), 0);
    report
}

fn figure(report: &Report, group: &str, key: &str) -> Option<f64> {
    report.figure(&format!("groups.{group}.{key}")).flatten()
}

#[track_caller]
fn assert_served(report: &Report, group: &str) {
    let [served, on_time] = ["served", "on_time"].map(|key| figure(report, group, key));
    assert!(served >= Some(0.97) && on_time >= Some(0.99), "{group}: {served:?}, {on_time:?}");
}

#[test]
fn tabs_behind_symmetric_nats_reach_each_other_by_ipv6() {
    assert_served(&simulate(&[("phones", 30, &[TAB, "nat = 'symmetric'", "ipv6 = 1"])]), "phones");
}

#[test]
fn a_tab_whose_network_blocks_udp_plays_nothing() {
    let report = simulate(&[("offices", 3, &[TAB, "nat = 'no_udp'"])]);
    assert_eq!(figure(&report, "offices", "served"), Some(0.0));
}

#[test]
fn native_viewers_behind_symmetric_nats_reach_each_other_by_ipv6() {
    assert_served(&simulate(&[("phones", 30, &["nat = 'symmetric'", "ipv6 = 1"])]), "phones");
}

#[test]
fn full_cones_are_found_and_feed_those_with_no_other_path() {
    ["", TAB].into_iter().for_each(assert_full_cones_feed_phones);
}

fn assert_full_cones_feed_phones(transport: &str) {
    let report = simulate(&[
        ("homes", 20, &[transport, "nat = 'cone'"]),
        ("full_cones", 10, &[transport, "nat = 'full_cone'"]),
        ("phones", 8, &[transport, "nat = 'symmetric'", "behaviour = 'freeload'"]),
    ]);
    ["homes", "full_cones"].iter().for_each(|group| assert_served(&report, group));
    // The first phones wait for the first full cones.
    let [served, on_time] = ["served", "on_time"].map(|key| figure(&report, "phones", key));
    assert!(served >= Some(0.85) && on_time >= Some(0.99), "{served:?}, {on_time:?}");
}

#[test]
fn a_third_with_no_path_harm_nobody_and_whoever_of_them_starts_keeps_playing() {
    // In the last, a phone starts to play before there is any peer to test its NAT with.
    for (transport, seed) in [("", 1), (TAB, 1), (TAB, 2)] {
        let report = simulate_seed(
            seed,
            &[
                ("homes", 24, &[transport, "nat = 'cone'"]),
                ("phones", 12, &[transport, "nat = 'symmetric'"]),
            ],
        );
        assert_served(&report, "homes");
        assert!(figure(&report, "phones", "on_time").is_none_or(|on_time| on_time >= 0.99));
    }
}

#[test]
fn viewers_with_no_path_are_told_so_within_ten_seconds() {
    let late = |keys: &[&'static str]| [keys, &["join_s = [60, 60]"]].concat();
    let report = simulate(&[
        ("homes", 40, &["nat = 'cone'"]),
        ("apps", 4, &late(&["nat = 'symmetric'"])),
        ("tabs", 4, &late(&[TAB, "nat = 'symmetric'"])),
        ("offices", 4, &late(&[TAB, "nat = 'no_udp'"])),
    ]);
    for group in ["apps", "tabs", "offices"] {
        assert_eq!(figure(&report, group, "viewers.refused"), Some(4.0), "{group}");
    }
}
