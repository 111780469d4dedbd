//! Servers that have so many cores, and pay for their work.

use swarmcast_lab::scenario::Scenario;

use crate::gate::{Draw, judge};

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

#[test]
fn servers_are_free_unless_they_are_given_cores_and_the_report_says_which() {
    assert_eq!(Draw::first_of(1).simulate(&rush("")).run.details["servers"], "free");
    judge("one_core", |draw| draw.figures(&rush(", cores = 1")));
}

/// Their pages would take all of the cap for 15 s.
#[test]
fn pages_come_out_of_the_cap_but_never_out_of_the_stream_and_a_seed_replays() {
    let text = rush(", cores = 1, page_kb = 380");
    let [report, again] = [(); 2].map(|()| Draw::first_of(1).simulate(&text));
    assert_eq!(report.run.details, again.run.details);
    judge("pages_in_the_cap", |draw| draw.figures(&text));
}

#[test]
fn a_page_with_no_cores_to_serve_it_is_an_error() {
    let error = rush(", page_kb = 380").parse::<Scenario>().unwrap_err();
    assert!(error.to_string().contains("`cores`"), "{error}");
}
