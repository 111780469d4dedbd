//! Peers give what they can, and servers send the rest.

use swarmcast_lab::report::Report;

use crate::seeds::{simulate_seed, within};

fn simulate(seed: u64, stream: &str, viewers: &str, more: &str) -> Report {
    let scenario = format!(
        "duration_s = 40\nstream = {{ {stream} }}\norigin = {{ cap_kbps = 30_000, region = 'near' }}\n\
         network = {{ loss = 0.01, jitter_ms = 5, regions = ['near'], rtt_ms = [[30]] }}\n\
         viewers = [{viewers}]\n{more}"
    );
    simulate_seed(seed, &scenario)
}

const AMPLE_EDGE: &str = "edge.budget_kbps = 400_000";

#[test]
fn a_viewer_on_http_makes_at_most_two_requests_a_second_at_any_bitrate() {
    let television = "{ name = 'tv', count = 1, join_s = [0, 0], upload_kbps = [9000, 9000], \
        download_kbps = [90_000, 90_000], transport = 'webrtc', nat = 'no_udp' }";
    for kbps in [2_000, 3_000, 6_000, 10_000] {
        let report = simulate(1, &format!("bitrate_kbps = {kbps}"), television, AMPLE_EDGE);
        within(&report, "served", 0.9..=1.0).unwrap();
        within(&report, "edge.requests", 30.0..=80.0).unwrap();
    }
}
