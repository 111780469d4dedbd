//! Servers that have so many cores, and pay for their work.

use swarmcast_lab::report::Report;
use swarmcast_lab::scenario::Scenario;

use crate::seeds::{at_least, simulate_seed, within};

/// Six apps are watching when 150 browsers come within 3 s. The `origin` has these keys too.
fn rush(origin: &str) -> String {
    format!(
        "duration_s = 16
        stream = {{ bitrate_kbps = 250 }}
        origin = {{ cap_kbps = 30_000, region = 'here'{origin} }}
        network = {{ loss = 0, regions = ['here'], rtt_ms = [[20]] }}
        viewers = [
            {{ name = 'watchers', count = 6, join_s = [0, 1], upload_kbps = [6000, 6000] }},
            {{ name = 'crowd', count = 150, join_s = [5, 8], upload_kbps = [6000, 6000], transport = 'webrtc' }},
        ]"
    )
}

fn usage(report: &Report, figure: &str) -> f64 {
    report.run.details["servers"][figure].as_f64().unwrap()
}

#[test]
fn servers_are_free_unless_they_are_given_cores_and_the_report_says_which() {
    assert_eq!(simulate_seed(1, &rush("")).run.details["servers"], "free");
    let report = simulate_seed(1, &rush(", cores = 1"));
    assert!(usage(&report, "handshakes") >= 150.0 && usage(&report, "stun_requests") >= 150.0);
    assert!((0.01..1.0).contains(&usage(&report, "busiest_cores")));
    at_least(&report, "groups.crowd.viewers.peak_playing", 150.0).unwrap();
}

/// Their pages would take all of the cap for 15 s.
#[test]
fn pages_come_out_of_the_cap_but_never_out_of_the_stream_and_a_seed_replays() {
    let [report, again] = [(); 2].map(|()| simulate_seed(1, &rush(", cores = 1, page_kb = 380")));
    within(&report, "groups.crowd.viewers.peak_playing", 1.0..=100.0).unwrap();
    within(&report, "origin_peak", 0.5..=1.0).unwrap();
    at_least(&report, "groups.watchers.on_time", 0.999).unwrap();
    assert_eq!(report.run.details, again.run.details);
}

#[test]
fn a_page_with_no_cores_to_serve_it_is_an_error() {
    let error = rush(", page_kb = 380").parse::<Scenario>().unwrap_err();
    assert!(error.to_string().contains("`cores`"), "{error}");
}
