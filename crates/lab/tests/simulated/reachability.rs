//! Who can reach whom, shown by small simulated swarms behind each kind of NAT.

use crate::gate::{Draw, Figures, judge};

/// The origin can send the stream four times, so most viewers must find each other.
const WORLD: &str = "
    duration_s = 70
    stream = { bitrate_kbps = 2000 }
    origin = { cap_kbps = 10000, region = 'near' }
    network = { loss = 0.02, jitter_ms = 10, regions = ['near'], rtt_ms = [[40]] }
";
const TAB: &str = "transport = 'webrtc'";

/// Each group is its name, its size, and more keys.
fn simulate(draw: Draw, groups: &[(&str, u32, &[&str])]) -> Figures {
    let tables = groups.iter().map(|(name, count, keys)| {
        let keys = keys.join("\n");
        let join = if keys.contains("join_s") { "" } else { "join_s = [0, 15]" };
        format!(
            "[[viewers]]\nname = '{name}'\ncount = {count}\n{join}\n\
             upload_kbps = [6000, 20000]\n{keys}\n"
        )
    });
    draw.figures(&format!("{WORLD}{}", tables.collect::<String>()))
}

#[test]
fn tabs_behind_symmetric_nats_reach_each_other_by_ipv6() {
    let keys = [TAB, "nat = 'symmetric'", "ipv6 = 1"];
    judge("tabs_by_ipv6", |draw| simulate(draw, &[("phones", 30, &keys)]));
}

#[test]
fn a_tab_whose_network_blocks_udp_is_fed_by_an_origin_with_room_for_it() {
    judge("one_tab_with_no_udp", |draw| {
        simulate(draw, &[("offices", 1, &[TAB, "nat = 'no_udp'"])])
    });
}

#[test]
fn more_such_tabs_than_it_has_room_for_do_not_harm_those_that_it_feeds() {
    judge("three_tabs_with_no_udp", |draw| {
        simulate(draw, &[("offices", 3, &[TAB, "nat = 'no_udp'"])])
    });
}

#[test]
fn native_viewers_behind_symmetric_nats_reach_each_other_by_ipv6() {
    let keys = ["nat = 'symmetric'", "ipv6 = 1"];
    judge("apps_by_ipv6", |draw| simulate(draw, &[("phones", 30, &keys)]));
}

#[test]
fn full_cones_are_found_and_feed_those_with_no_other_path() {
    // The first phones wait for the first full cones, so their limit is lower.
    for (name, transport) in [("full_cone_apps", ""), ("full_cone_tabs", TAB)] {
        judge(name, |draw| {
            simulate(
                draw,
                &[
                    ("homes", 20, &[transport, "nat = 'cone'"]),
                    ("full_cones", 10, &[transport, "nat = 'full_cone'"]),
                    ("phones", 8, &[transport, "nat = 'symmetric'", "behaviour = 'freeload'"]),
                ],
            )
        });
    }
}

#[test]
fn a_third_with_no_path_harm_nobody_and_whoever_of_them_starts_keeps_playing() {
    // In some, a phone starts to play before there is any peer to test its NAT with.
    judge("a_third_with_no_path", |draw| {
        let transport = if draw.seed > 24 { "" } else { TAB };
        let figures = simulate(
            draw,
            &[
                ("homes", 24, &[transport, "nat = 'cone'"]),
                ("phones", 12, &[transport, "nat = 'symmetric'"]),
            ],
        );
        let on_time = figures.get("groups.phones.on_time").unwrap_or(1.0);
        figures.with("on_time_of_phones_that_start", on_time)
    });
}

#[test]
fn viewers_with_no_path_are_told_so_within_ten_seconds() {
    let late = |keys: &[&'static str]| [keys, &["join_s = [60, 60]"]].concat();
    judge("told_of_no_path", |draw| {
        simulate(
            draw,
            &[
                ("homes", 40, &["nat = 'cone'"]),
                ("apps", 4, &late(&["nat = 'symmetric'"])),
                ("tabs", 4, &late(&[TAB, "nat = 'symmetric'"])),
                ("offices", 4, &late(&[TAB, "nat = 'no_udp'"])),
            ],
        )
    });
}
