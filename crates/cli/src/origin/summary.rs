//! What a broadcast has come to so far.

use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use swarmcast_node::clock;
use swarmcast_proto::TimeDelta;
use swarmcast_server::Snapshot;
use swarmcast_server::monitor::Figure;

/// Every field only ever rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// When it was first and last on air, in Unix seconds.
    began: Option<u64>,
    last_on_air: Option<u64>,
    peak_viewers: u64,
    viewer_ms: u64,
    /// Of those, the ones whose video came too late to be played.
    missed_ms: u64,
    played_bytes: u64,
    sent_bytes: u64,
    edge_bytes: u64,
}

impl Summary {
    fn combine(self, other: Self, counts: fn(u64, u64) -> u64) -> Self {
        Self {
            began: self.began.into_iter().chain(other.began).min(),
            last_on_air: self.last_on_air.max(other.last_on_air),
            peak_viewers: self.peak_viewers.max(other.peak_viewers),
            viewer_ms: counts(self.viewer_ms, other.viewer_ms),
            missed_ms: counts(self.missed_ms, other.missed_ms),
            played_bytes: counts(self.played_bytes, other.played_bytes),
            sent_bytes: counts(self.sent_bytes, other.sent_bytes),
            edge_bytes: counts(self.edge_bytes, other.edge_bytes),
        }
    }

    /// With what another server, or another match, has come to.
    pub fn plus(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add)
    }

    /// The later of two copies of one summary.
    pub fn latest(self, other: Self) -> Self {
        self.combine(other, u64::max)
    }

    pub fn has_begun(&self) -> bool {
        self.began.is_some()
    }

    fn saved_bytes(&self) -> u64 {
        self.played_bytes.saturating_sub(self.sent_bytes + self.edge_bytes)
    }

    fn saved_money(&self, price_per_gb: f64) -> f64 {
        self.saved_bytes() as f64 / 1e9 * price_per_gb
    }

    pub fn figures(&self, price_per_gb: f64) -> [Figure; 3] {
        [
            Figure::new(
                "played_bytes_total",
                "Video that viewers have played",
                self.played_bytes as f64,
            ),
            Figure::new(
                "saved_bytes",
                "That, less what the server and the edge sent",
                self.saved_bytes() as f64,
            ),
            Figure::new(
                "saved_money",
                "What that would cost at --price-per-gb",
                self.saved_money(price_per_gb),
            ),
        ]
    }

    pub fn to_json(self, price_per_gb: f64) -> Value {
        let date = |unix_s| {
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(unix_s)).to_string()
        };
        let round = |value: f64| (value * 1e4).round() / 1e4;
        let on_time = (self.viewer_ms > 0)
            .then(|| round(1.0 - self.missed_ms as f64 / self.viewer_ms as f64));
        json!({
            "began": self.began.map(date),
            "last_on_air": self.last_on_air.map(date),
            "peak_viewers": self.peak_viewers,
            "viewer_hours": round(self.viewer_ms as f64 / 3.6e6),
            "on_time": on_time,
            "played_bytes": self.played_bytes,
            "sent_bytes": self.sent_bytes,
            "edge_bytes": self.edge_bytes,
            "saved_bytes": self.saved_bytes(),
            "saved_money": round(self.saved_money(price_per_gb)),
        })
    }
}

/// Adds one run of a server to a [`Summary`].
#[derive(Default)]
pub struct Tally {
    pub summary: Summary,
    /// The run's generations, its bytes sent and those drawn from the edge, at the last reading.
    counts: [u64; 3],
}

impl Tally {
    pub fn add(&mut self, snapshot: &Snapshot, elapsed: TimeDelta) {
        let counts =
            [snapshot.stats.published, snapshot.sent, snapshot.edge_leases.drawn.iter().sum()];
        let before = std::mem::replace(&mut self.counts, counts);
        let [published, sent_bytes, edge_bytes] =
            [0, 1, 2].map(|nth| counts[nth].saturating_sub(before[nth]));
        if published == 0 {
            return;
        }
        let (now, peak_viewers) =
            (Some(clock::wall().as_secs()), snapshot.audience.watching as u64);
        let mut step = Summary {
            began: now,
            last_on_air: now,
            peak_viewers,
            sent_bytes,
            edge_bytes,
            ..Summary::default()
        };
        for (rendition, swarm) in &snapshot.renditions {
            let (viewers, on_time) = (swarm.watching as f64, swarm.on_time.unwrap_or(1.0));
            let viewer_ms = viewers * elapsed.as_millis() as f64;
            step.viewer_ms += viewer_ms as u64;
            step.missed_ms += (viewer_ms * (1.0 - on_time)) as u64;
            step.played_bytes += rendition.bitrate.scaled(viewers * on_time).bytes_in(elapsed);
        }
        self.summary = self.summary.plus(step);
    }
}
