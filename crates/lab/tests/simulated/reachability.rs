//! Who can reach whom, shown by small simulated swarms behind each kind of NAT.

use swarmcast_lab::report::Report;

use crate::seeds::{self, Outcome, assert_at_most_two_miss, at_least};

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

fn simulate_seed(seed: u64, groups: &[(&str, u32, &[&str])]) -> Report {
    let tables = groups.iter().map(|(name, count, keys)| {
        let keys = keys.join("\n");
        let join = if keys.contains("join_s") { "" } else { "join_s = [0, 15]" };
        format!(
            "[[viewers]]\nname = '{name}'\ncount = {count}\n{join}\n\
             upload_kbps = [6000, 20000]\n{keys}\n"
        )
    });
    seeds::simulate_seed(seed, &format!("{WORLD}{}", tables.collect::<String>()))
}

fn figure(report: &Report, group: &str, key: &str) -> Option<f64> {
    report.figure(&format!("groups.{group}.{key}")).flatten()
}

fn is_served(report: &Report, group: &str) -> Outcome {
    at_least(report, &format!("groups.{group}.served"), 0.97)?;
    at_least(report, &format!("groups.{group}.on_time"), 0.99)
}

#[track_caller]
fn assert_served(report: &Report, group: &str) {
    is_served(report, group).unwrap();
}

#[test]
fn tabs_behind_symmetric_nats_reach_each_other_by_ipv6() {
    assert_served(&simulate(&[("phones", 30, &[TAB, "nat = 'symmetric'", "ipv6 = 1"])]), "phones");
}

#[test]
fn a_tab_whose_network_blocks_udp_is_fed_by_an_origin_with_room_for_it() {
    let report = simulate(&[("offices", 1, &[TAB, "nat = 'no_udp'"])]);
    at_least(&report, "served", 0.9).and(at_least(&report, "on_time", 1.0)).unwrap();
}

#[test]
fn more_such_tabs_than_it_has_room_for_do_not_harm_those_that_it_feeds() {
    let report = simulate(&[("offices", 3, &[TAB, "nat = 'no_udp'"])]);
    at_least(&report, "viewers.peak_playing", 1.0).and(at_least(&report, "on_time", 1.0)).unwrap();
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
    // In some, a phone starts to play before there is any peer to test its NAT with.
    assert_at_most_two_miss(36, |seed| {
        let transport = if seed > 24 { "" } else { TAB };
        let report = simulate_seed(
            seed,
            &[
                ("homes", 24, &[transport, "nat = 'cone'"]),
                ("phones", 12, &[transport, "nat = 'symmetric'"]),
            ],
        );
        is_served(&report, "homes")?;
        match figure(&report, "phones", "on_time") {
            Some(_) => at_least(&report, "groups.phones.on_time", 0.99),
            None => Ok(()),
        }
    });
}

#[test]
fn viewers_with_no_path_are_told_so_within_ten_seconds() {
    let late = |keys: &[&'static str]| [keys, &["join_s = [60, 60]"]].concat();
    let untold = |seed| {
        let report = simulate_seed(
            seed,
            &[
                ("homes", 40, &["nat = 'cone'"]),
                ("apps", 4, &late(&["nat = 'symmetric'"])),
                ("tabs", 4, &late(&[TAB, "nat = 'symmetric'"])),
                ("offices", 4, &late(&[TAB, "nat = 'no_udp'"])),
            ],
        );
        let of_group = |group| 4.0 - figure(&report, group, "viewers.refused").unwrap();
        ["apps", "tabs", "offices"].map(of_group).iter().sum::<f64>()
    };
    let untold: Vec<f64> = (1..=20).map(untold).collect();
    assert!(untold.iter().all(|&it| it == 0.0), "some are told later: {untold:?}");
}
