//! What the lab says about a run that went badly: what lay idle, why viewers waited, and what came
//! into a building.

use std::num::NonZeroUsize;

use swarmcast_lab::report::Report;
use swarmcast_lab::sim;

use crate::gate::{assert_safe, judge};

/// The lines of `thin` are too slow for the stream, so they go without whatever else is idle.
const SCENARIO: &str = "
    duration_s = 40
    stream = { bitrate_kbps = 1000 }
    origin = { cap_kbps = 50_000, region = 'here' }
    edge = { budget_kbps = 30_000 }
    network = { loss = 0.01, regions = ['here'], rtt_ms = [[40]] }
    viewers = [
        { name = 'homes', count = 4, join_s = [0, 1], upload_kbps = [5000, 5000] },
        { name = 'takers', count = 1, join_s = [0, 1], upload_kbps = [90_000, 90_000], behaviour = 'freeload' },
        { name = 'thin', count = 2, join_s = [10, 10], upload_kbps = [100, 100], download_kbps = [100, 100] },
    ]
    relays = [{ name = 'rented', count = 1, cap_kbps = 10_000, upload_kbps = [80_000, 80_000] }]
";

fn simulate(scenario: &str, options: sim::Options) -> Report {
    let report =
        sim::run(&scenario.parse().unwrap(), &sim::Options { quiet: true, ..options }).unwrap();
    assert_safe(&report);
    report
}

#[test]
fn each_second_in_which_someone_goes_without_lists_what_was_left_unused() {
    let report = simulate(SCENARIO, sim::Options::default());
    let second = report.idle.by_second.iter().find(|second| second.time_s == 20).unwrap();
    assert_eq!(second.unserved, 2.0);
    let unused = second.unused;
    assert!((unused.cap_kbps.unwrap() + report.series.0[20].origin_kbps - 50_000.0).abs() < 1e-6);
    // The others play 5 Mbit/s between them, and the freeloader's uplink is not to be had.
    for (kbps, limit) in [
        (unused.budget_kbps, 30_000.0),
        (unused.relay_kbps, 10_000.0),
        (unused.upload_kbps, 20_200.0),
    ] {
        assert!((limit - 8_000.0..=limit).contains(&kbps.unwrap()), "{unused:?}");
    }
    assert!(unused.upload_kbps < Some(20_200.0));
    assert_eq!(report.idle.broadcaster_could_serve, Some(1.0));
    let seconds = report.idle.by_second.iter().map(|second| second.time_s);
    assert!(seconds.filter(|&time_s| time_s >= 5).eq(10..32));
}

#[test]
fn the_account_of_a_wait_names_the_slowest_viewers_and_adds_up_to_what_the_lab_measured() {
    let why_on = |threads| {
        let threads = NonZeroUsize::new(threads);
        let options =
            sim::Options { why: Some(2), why_host: vec![1], threads, ..Default::default() };
        simulate(SCENARIO, options).run.why.unwrap()
    };
    let why = why_on(1);
    let hosts: Vec<_> = why.lines().filter_map(|line| line.strip_prefix("host ")).collect();
    for (host, start) in hosts.iter().zip(["1 of homes", "6 of thin", "7 of thin"]) {
        assert!(host.starts_with(start), "{why}");
    }
    assert!(why.contains("asked at 10.00 s; no steady picture"), "{why}");
    assert!(why.contains("a steady picture begins"), "{why}");
    assert!(why.contains("slowest 10% (1): 30.00 = "), "{why}");
    assert_eq!(why, why_on(2));
}

#[test]
fn a_viewer_that_skips_is_named_with_the_reason() {
    let starved = "
        duration_s = 45
        stream = { bitrate_kbps = 1000 }
        origin = { cap_kbps = 5000, region = 'here' }
        network = { loss = 0.01, regions = ['here'], rtt_ms = [[40]] }
        viewers = [{ name = 'lone', count = 1, join_s = [0, 0], upload_kbps = [5000, 5000] }]
        faults = [{ kind = 'hiccup', during_s = [15, 15], back_after_s = [12, 12] }]
    ";
    let why =
        simulate(starved, sim::Options { why: Some(1), ..Default::default() }).run.why.unwrap();
    let (_, missed) = why.split_once("== Missed most\nhost 1 of lone").expect(&why);
    assert!(missed.contains("skips begin: "), "{why}");
}

/// Viewers with these keys on one LAN, and an origin that could feed only six.
fn building(keys: &str) -> String {
    format!(
        "duration_s = 40
        stream = {{ bitrate_kbps = 1000 }}
        origin = {{ cap_kbps = 8000, region = 'here' }}
        network = {{ loss = 0, regions = ['here'], rtt_ms = [[40]] }}
        viewers = [{{ name = 'desks', join_s = [10, 10], upload_kbps = [3000, 3000], nat = 'cone', per_address = 12, lan = true, {keys} }}]"
    )
}

#[test]
fn one_viewer_alone_on_a_lan_draws_one_copy_and_its_overhead() {
    judge("alone_on_a_lan", |draw| draw.figures(&building("count = 1")));
}

#[test]
fn what_crosses_a_lan_is_not_a_copy_that_came_in_and_threads_change_none_of_it() {
    let on = |threads| {
        let options = sim::Options { threads: NonZeroUsize::new(threads), ..Default::default() };
        Report { run: Default::default(), ..simulate(&building("count = 12"), options) }
    };
    assert!(on(1) == on(3));
    judge("twelve_on_a_lan", |draw| draw.figures(&building("count = 12")));
}

#[test]
fn browsers_and_apps_on_one_lan_feed_each_other_in_every_pairing() {
    for (name, givers, takers) in [
        ("lan_tabs_to_tabs", "webrtc", "webrtc"),
        ("lan_apps_to_tabs", "udp", "webrtc"),
        ("lan_tabs_to_apps", "webrtc", "udp"),
    ] {
        let guests = format!(
            "count = 2, transport = '{givers}' }},
            {{ name = 'guests', among = 'desks', count = 4, join_s = [15, 15], upload_kbps = [3000, 3000], \
               nat = 'cone', behaviour = 'freeload', transport = '{takers}'"
        );
        // Without the LAN each would draw 1.2 copies, for five sixths of the time or more.
        judge(name, |draw| {
            let figures = draw.figures(&building(&guests));
            let [playing, copies_in] = ["viewers.peak_playing", "groups.desks.copies_in"]
                .map(|key| figures.get(key).unwrap());
            figures.with("copies_each", copies_in / playing)
        });
    }
}

#[test]
fn the_origin_sends_rtp_to_a_browser_that_speaks_it() {
    let [rtp, channel] = ["webrtc", "webrtc_channel"].map(|transport| {
        let alone = building(&format!("count = 1, transport = '{transport}'"));
        simulate(&alone, sim::Options::default()).wire_cost.unwrap()
    });
    // A channel adds 42 bytes more to each datagram of about 1,100, and 67 more come back.
    assert!(channel - rtp > 0.07, "{rtp} by RTP, and {channel} by a channel");
}

#[test]
fn a_coded_packet_fits_in_one_packet_of_a_data_channel() {
    let browsers = SCENARIO.replace("count = 4", "count = 12, transport = 'webrtc_channel'");
    let details = simulate(&browsers.replace("1000 }", "2000 }"), Default::default()).run.details;
    let [split, packets] = ["split_datagrams", "packets"].map(|key| details[key].as_u64().unwrap());
    // Probes and batches of manifests may be longer.
    assert!(split * 100 < packets, "{split} of {packets}");
}

#[test]
fn the_download_of_a_page_delays_browsers_alone_and_counts_in_their_wait() {
    let scenario = "
        duration_s = 25
        stream = { bitrate_kbps = 250 }
        origin = { cap_kbps = 20_000, region = 'here' }
        network = { loss = 0, regions = ['here'], rtt_ms = [[40]] }
        viewers = [
            { name = 'apps', count = 3, join_s = [3, 5], upload_kbps = [900, 900], download_kbps = [2000, 2000] },
            { name = 'tabs', count = 3, join_s = [3, 5], upload_kbps = [900, 900], download_kbps = [2000, 2000], transport = 'webrtc' },
        ]";
    let waits = |page_bytes| {
        let report = simulate(scenario, sim::Options { page_bytes, ..Default::default() });
        let figures = serde_json::to_value(report).unwrap();
        ["apps", "tabs"].map(|name| figures["groups"][name]["join_s"]["p50"].as_f64().unwrap())
    };
    // A megabyte takes these links 4 s.
    let ([_, cached], [apps, loading]) = (waits(None), waits(Some(1_000_000)));
    assert!(apps < 2.0 && (3.0..6.0).contains(&(loading - cached)), "{apps} {cached} {loading}");
}
