//! What the edge carried, and what that would cost.

use serde::Serialize;
use swarmcast_proto::TimeDelta;
use swarmcast_proto::edge::{requests_per_second, span_for};

use crate::metrics::{Metrics, Traffic};
use crate::scenario::{Edge, Scenario};

const GIGABYTE: f64 = 1e9;
const PEAK_WINDOW: TimeDelta = TimeDelta::secs(10);

/// The edge's bill, in the currency of the prices given.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct EdgeBill {
    /// IP bytes that it sent, in 10⁹.
    pub gigabytes: f64,
    /// Requests that it received.
    pub requests: u64,
    /// What those cost.
    pub cost: f64,
    /// The forecast for a thousand such viewers who watch for an hour.
    pub cost_per_1000_viewer_hours: Option<f64>,
    /// The same if the edge carried the whole stream to each, not counting headers.
    pub without_swarm_per_1000_viewer_hours: f64,
    /// The most that its bytes can cost in an hour, whatever the audience.
    pub ceiling_per_hour: f64,
}

impl EdgeBill {
    pub(super) fn new(edge: &Edge, scenario: &Scenario, metrics: &Metrics) -> Self {
        let Traffic { edge_bytes, edge_requests, .. } = &metrics.traffic;
        let gigabytes = edge_bytes.iter().sum::<u64>() as f64 / GIGABYTE;
        let cost =
            gigabytes * edge.price_per_gb + *edge_requests as f64 / 1e6 * edge.price_per_million;
        let hour_of = |rate: swarmcast_proto::Rate| {
            rate.bytes_in(TimeDelta::secs(3_600)) as f64 / GIGABYTE * edge.price_per_gb
        };
        let bitrate = scenario.stream.bitrate;
        let hour_of_requests = requests_per_second(bitrate, span_for(bitrate)) * 3_600.0 / 1e6
            * edge.price_per_million;
        let viewer_hours = metrics.connected_us as f64 / 3_600e6;
        Self {
            gigabytes,
            requests: *edge_requests,
            cost,
            cost_per_1000_viewer_hours: (viewer_hours > 0.0).then(|| cost / viewer_hours * 1e3),
            without_swarm_per_1000_viewer_hours: (hour_of(bitrate) + hour_of_requests) * 1e3,
            ceiling_per_hour: hour_of(edge.budget),
        }
    }
}

/// The most bytes in any ten seconds, over the budget's. A window takes in every bin that it touches.
pub(super) fn peak(edge: &Edge, traffic: &Traffic) -> f64 {
    let bins = (PEAK_WINDOW.as_micros() / Traffic::EDGE_BIN.as_micros()) as usize + 1;
    let (mut sum, mut most) = (0, 0);
    for (index, bytes) in traffic.edge_bytes.iter().enumerate() {
        sum = sum + bytes - index.checked_sub(bins).map_or(0, |left| traffic.edge_bytes[left]);
        most = most.max(sum);
    }
    most as f64 / edge.budget.bytes_in(PEAK_WINDOW) as f64
}
