//! What a broadcast has come to so far.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use swarmcast_node::clock;
use swarmcast_proto::TimeDelta;
use swarmcast_proto::edge::{Usage, requests_per_second, span_for};
use swarmcast_server::Snapshot;
use swarmcast_server::monitor::Figure;
use swarmcast_store::rewind::RewindStats;

use super::Prices;
use crate::audience::{self, RecentCounts};

/// About what the headers of a cache's response come to, in bytes.
const RESPONSE_HEADERS: u64 = 280;
const PEAK_TIME: TimeDelta = TimeDelta::secs(10);
/// Readings are a second apart. For any longer than this the process stood still, and served nobody.
const LONGEST_READING: TimeDelta = TimeDelta::secs(3);

/// The bytes that viewers played in some time, and those that all the broadcaster's servers sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Delivery {
    played_bytes: u64,
    sent_bytes: u64,
}

impl Delivery {
    pub fn offload(self) -> Option<f64> {
        let saved = self.played_bytes.saturating_sub(self.sent_bytes);
        (self.played_bytes > 0).then(|| saved as f64 / self.played_bytes as f64)
    }
}

/// Every field only ever rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Summary {
    /// When it was first and last on air, in Unix seconds.
    pub began: Option<u64>,
    pub last_on_air: Option<u64>,
    /// The signed date of its newest video, which can be well before that. Releases up to 0.7 did not note it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub video_until: Option<u64>,
    /// When an origin first ran for it, and last sent anything. Releases up to 0.6 noted neither.
    pub first_ran: Option<u64>,
    pub last_sent: Option<u64>,
    peak_viewers: u64,
    viewer_ms: u64,
    /// Of those, the ones whose video came too late to be played.
    missed_ms: u64,
    pub played_bytes: u64,
    pub sent_bytes: u64,
    /// What viewers booked from relays.
    pub relay_bytes: u64,
    pub edge_bytes: u64,
    pub edge_requests: u64,
    /// Those that an edge would have had, had it sent all that was played.
    requests_without_swarm: u64,
    /// What was sent for old video beyond what was played: headers, pages and the edge's copy. No swarm carries
    /// old video, so that would be paid for without one too.
    overhead_bytes: u64,
    /// The ten seconds in which most was played.
    pub peak: Delivery,
}

impl Summary {
    fn combine(self, other: Self, counts: fn(u64, u64) -> u64) -> Self {
        Self {
            began: self.began.into_iter().chain(other.began).min(),
            last_on_air: self.last_on_air.max(other.last_on_air),
            video_until: self.video_until.max(other.video_until),
            first_ran: self.first_ran.into_iter().chain(other.first_ran).min(),
            last_sent: self.last_sent.max(other.last_sent),
            peak_viewers: self.peak_viewers.max(other.peak_viewers),
            viewer_ms: counts(self.viewer_ms, other.viewer_ms),
            missed_ms: counts(self.missed_ms, other.missed_ms),
            played_bytes: counts(self.played_bytes, other.played_bytes),
            sent_bytes: counts(self.sent_bytes, other.sent_bytes),
            edge_bytes: counts(self.edge_bytes, other.edge_bytes),
            relay_bytes: counts(self.relay_bytes, other.relay_bytes),
            edge_requests: counts(self.edge_requests, other.edge_requests),
            requests_without_swarm: counts(
                self.requests_without_swarm,
                other.requests_without_swarm,
            ),
            overhead_bytes: counts(self.overhead_bytes, other.overhead_bytes),
            peak: self.peak.max(other.peak),
        }
    }

    /// With what another server, or another match, has come to.
    pub fn plus(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add)
    }

    /// What it has counted that `other` lacks.
    pub fn beyond(self, other: Self) -> Self {
        self.combine(other, u64::saturating_sub)
    }

    /// The most that either of two copies of one summary has of each figure.
    pub fn latest(self, other: Self) -> Self {
        self.combine(other, u64::max)
    }

    /// The copy that was made later, whose figures for the edge may have been [corrected](Tally::corrected).
    pub fn newer(self, other: Self) -> Self {
        match self.sent_bytes.cmp(&other.sent_bytes) {
            Ordering::Less => other,
            Ordering::Equal => self.latest(other),
            Ordering::Greater => self,
        }
    }

    pub fn has_begun(&self) -> bool {
        self.began.is_some()
    }

    /// Whether it is of more than a wait for the match.
    pub fn is_used(&self) -> bool {
        self.has_begun() || self.played_bytes > 0 || self.edge_bytes > 0
    }

    pub fn viewer_hours(&self) -> f64 {
        self.viewer_ms as f64 / 3.6e6
    }

    pub fn delivery(&self) -> Delivery {
        Delivery {
            played_bytes: self.played_bytes,
            sent_bytes: self.sent_bytes + self.relay_bytes + self.edge_bytes,
        }
    }

    pub fn cost(&self, prices: Prices) -> f64 {
        prices.of(self.delivery().sent_bytes, self.edge_requests)
    }

    pub fn cost_without_swarm(&self, prices: Prices) -> f64 {
        prices.of(self.played_bytes + self.overhead_bytes, self.requests_without_swarm)
    }

    pub fn saved_bytes(&self) -> u64 {
        (self.played_bytes + self.overhead_bytes).saturating_sub(self.delivery().sent_bytes)
    }

    fn saved_money(&self, price_per_gb: f64) -> f64 {
        self.saved_bytes() as f64 / 1e9 * price_per_gb
    }

    /// Those of several matches together. One that has cost more than it played takes nothing
    /// from what the others have saved.
    pub fn figures_of_all(matches: &[Self], prices: Prices) -> [Figure; 12] {
        let total = matches.iter().copied().fold(Self::default(), Self::plus);
        total.figures_with(matches.iter().map(Self::saved_bytes).sum(), prices)
    }

    pub fn figures(&self, prices: Prices) -> [Figure; 12] {
        self.figures_with(self.saved_bytes(), prices)
    }

    fn figures_with(&self, saved_bytes: u64, prices: Prices) -> [Figure; 12] {
        [
            Figure::new(
                "played_bytes_total",
                "Video that viewers have played, by an estimate",
                self.played_bytes as f64,
            ),
            Figure::new(
                "saved_bytes",
                "That, less what the server, relays and the edge sent",
                saved_bytes as f64,
            ),
            Figure::new(
                "saved_money",
                "What that would cost at --price-per-gb",
                prices.of(saved_bytes, 0),
            ),
            Figure::new(
                "bill_viewer_hours",
                "Watched in this match, by an estimate",
                self.viewer_hours(),
            ),
            Figure::new("bill_origin_bytes", "What the origin has sent", self.sent_bytes as f64),
            Figure::new("bill_relay_bytes", "What was booked from relays", self.relay_bytes as f64),
            Figure::new(
                "bill_edge_bytes",
                "An estimate of what was fetched from the edge",
                self.edge_bytes as f64,
            ),
            Figure::new(
                "bill_edge_requests",
                "An estimate of the requests to the edge",
                self.edge_requests as f64,
            ),
            Figure::new("bill_offload_ratio", "Of the whole match", self.delivery().offload()),
            Figure::new(
                "bill_peak_offload_ratio",
                "Of its busiest ten seconds",
                self.peak.offload(),
            ),
            Figure::new("bill_cost", "An estimate of what the match has cost", self.cost(prices)),
            Figure::new(
                "bill_cost_without_swarm",
                "The same had the edge sent everything",
                self.cost_without_swarm(prices),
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
            "viewer_hours": round(self.viewer_hours()),
            "on_time": on_time,
            "played_bytes": self.played_bytes,
            "sent_bytes": self.sent_bytes,
            "edge_bytes": self.edge_bytes,
            "saved_bytes": self.saved_bytes(),
            "saved_money": round(self.saved_money(price_per_gb)),
            "edge_is_estimate": true,
        })
    }
}

/// Adds one run of a server to a [`Summary`].
#[derive(Default)]
pub struct Tally {
    pub summary: Summary,
    /// Of those who are given video, the share who do not play it, as when they have paused.
    pub stopped_share: f64,
    /// At the last reading: the run's generations, its bytes sent, and all streams' old video.
    counts: [u64; 2],
    all_old_bytes: Option<u64>,
    /// Old video is billed to its own stream, so this much has yet to be taken off what the run sends.
    old_bytes_due: u64,
    /// The most that it has been known to have fetched from the edge.
    fetched: Usage,
    pub rewound: RewindTally,
    /// By how much later reports have shown that to be too high.
    overestimate: Usage,
    /// The length of each reading of the last [`PEAK_TIME`], and the totals before it.
    recent: VecDeque<(TimeDelta, Delivery)>,
    recent_counts: RecentCounts,
}

/// The bytes that a cache sends for this `usage`.
pub fn with_headers(usage: Usage) -> u64 {
    usage.bytes.saturating_add(usage.requests.saturating_mul(RESPONSE_HEADERS))
}

impl Tally {
    /// The summary by the latest reports. Unlike that, its figures for the edge can fall a little.
    pub fn corrected(&self) -> Summary {
        Summary {
            edge_bytes: self.summary.edge_bytes.saturating_sub(with_headers(self.overestimate)),
            edge_requests: self.summary.edge_requests.saturating_sub(self.overestimate.requests),
            ..self.summary
        }
    }

    /// Another run follows on the same socket, so all counts but its bytes begin again.
    pub fn begin_again(&mut self) {
        self.summary = self.corrected();
        (self.counts[0], self.fetched, self.overestimate) = Default::default();
    }

    /// Those who watch live or old video.
    pub fn watching(&self, snapshot: &Snapshot) -> usize {
        snapshot.audience.watching + audience::of_old_video(snapshot, self.stopped_share)
    }

    /// What is live video in these newly `sent` bytes, which have this `share` of all streams' old video.
    fn less_old_video(&mut self, sent: u64, all_old_bytes: u64, share: f64) -> u64 {
        let before = self.all_old_bytes.replace(all_old_bytes).unwrap_or(all_old_bytes);
        let due = self.old_bytes_due + ((all_old_bytes - before) as f64 * share) as u64;
        self.old_bytes_due = due.saturating_sub(sent);
        sent.saturating_sub(due)
    }

    pub fn add(&mut self, snapshot: &Snapshot, elapsed: TimeDelta) {
        let elapsed = elapsed.min(LONGEST_READING);
        // A match may be ended a day after its last video, and was not on air until then.
        let counts = [snapshot.stats.published - snapshot.stats.bare_ends, snapshot.sent];
        let before = std::mem::replace(&mut self.counts, counts);
        let [published, sent_bytes] = [0, 1].map(|nth| counts[nth].saturating_sub(before[nth]));
        let fetched = self.fetched.raise_to(snapshot.edge_leases.usage);
        let (edge_bytes, edge_requests) = (with_headers(fetched), fetched.requests);
        self.overestimate = self.fetched.less(snapshot.edge_leases.usage);
        let all_old_bytes = snapshot.pipeline.rewind.map_or(0, |it| it.all_sent_bytes);
        let sent_bytes = self.less_old_video(sent_bytes, all_old_bytes, snapshot.share_of_http);
        self.recent.push_back((elapsed, self.summary.delivery()));
        while self.recent.iter().skip(1).fold(TimeDelta::ZERO, |sum, it| sum + it.0) >= PEAK_TIME {
            self.recent.pop_front();
        }
        let overhead_bytes = if snapshot.is_replay { sent_bytes } else { 0 };
        let step =
            Summary { sent_bytes, edge_bytes, edge_requests, overhead_bytes, ..Summary::default() }
                .plus(self.rewound.step(snapshot.pipeline.rewind));
        let now = Some(clock::wall().as_secs());
        let last_sent = now.filter(|_| step != Summary::default());
        self.summary = self.summary.plus(Summary { first_ran: now, last_sent, ..step });
        let Snapshot { pipeline, is_active, .. } = snapshot;
        // Whoever comes just after the end is counted beside those who have only just left.
        let steady = match pipeline.has_ended && !snapshot.is_replay {
            true => self.recent_counts.last(),
            false => self.recent_counts.add(elapsed, self.watching(snapshot) as u64),
        };
        if self.summary.has_begun() {
            self.summary.peak_viewers = self.summary.peak_viewers.max(steady);
        }
        let awaits_fragment = *is_active
            && counts[0] > 0
            && pipeline.has_input
            && !pipeline.is_too_old
            && !snapshot.is_replay;
        if published == 0 && !awaits_fragment {
            return;
        }
        let video_until = snapshot.stats.video_until_s;
        let mut step = Summary { began: now, last_on_air: now, video_until, ..Summary::default() };
        // A standby has the same generations and hears the same viewers, and the two bills are added.
        for (rendition, swarm) in snapshot.renditions.iter().filter(|_| *is_active) {
            let viewers = swarm.watching as f64 * (1.0 - self.stopped_share);
            let on_time = swarm.on_time.unwrap_or(1.0);
            let viewer_ms = viewers * elapsed.as_millis() as f64;
            step.viewer_ms += viewer_ms as u64;
            step.missed_ms += (viewer_ms * (1.0 - on_time)) as u64;
            step.played_bytes += rendition.bitrate.scaled(viewers * on_time).bytes_in(elapsed);
            step.relay_bytes += swarm.relay_load.bytes_in(elapsed);
            let each = requests_per_second(rendition.bitrate, span_for(rendition.bitrate));
            step.requests_without_swarm += (viewer_ms / 1e3 * on_time * each).round() as u64;
        }
        self.summary = self.summary.plus(step);
        let (now, (_, then)) = (self.summary.delivery(), self.recent[0]);
        let latest = Delivery {
            played_bytes: now.played_bytes - then.played_bytes,
            sent_bytes: now.sent_bytes - then.sent_bytes,
        };
        self.summary.peak = self.summary.peak.max(latest);
    }
}

/// Puts on the bill the old video that the origin has sent, or has leased on the edge. Viewers may fetch less.
#[derive(Clone, Copy, Default)]
pub struct RewindTally(Summary);

impl RewindTally {
    /// What has been added since the last call.
    pub fn step(&mut self, stats: Option<RewindStats>) -> Summary {
        let RewindStats { edge_bytes, edge_requests, sent_bytes, watched, .. } =
            stats.unwrap_or_default();
        let from_edge = with_headers(Usage { bytes: edge_bytes, requests: edge_requests });
        // Where there is an edge, most of what the origin sends only fills its cache.
        let played_bytes = edge_bytes.max(sent_bytes);
        let total = Summary {
            viewer_ms: watched.as_millis() as u64,
            edge_bytes: from_edge,
            edge_requests,
            requests_without_swarm: edge_requests,
            sent_bytes,
            played_bytes,
            overhead_bytes: from_edge + sent_bytes - played_bytes,
            ..Summary::default()
        };
        total.beyond(std::mem::replace(&mut self.0, total))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_video_that_the_origin_sends_is_billed_once_and_to_its_own_match() {
        let stats = Some(RewindStats { sent_bytes: 900, ..RewindStats::default() });
        let mut replay = RewindTally::default();
        assert_eq!([(); 2].map(|()| replay.step(stats).sent_bytes), [900, 0]);

        // The only live match is charged with all HTTP, and the replay's is paced over two readings.
        let mut live = Tally::default();
        let readings = [(100, 0), (600, 900), (500, 900)];
        let billed = readings.map(|(sent, old)| live.less_old_video(sent, old, 1.0));
        assert_eq!(billed.iter().sum::<u64>(), 300);
    }

    #[test]
    fn a_replay_adds_its_hours_and_neither_saves_nor_wastes_money() {
        let (mut tally, mut snapshot) = (Tally::default(), crate::samples::snapshot(true));
        tally.add(&snapshot, TimeDelta::secs(1));
        let live = tally.summary;
        let (edge_bytes, sent_bytes, watched) = (9_000, 3_000, TimeDelta::secs(20));
        let stats =
            RewindStats { edge_bytes, edge_requests: 2, sent_bytes, watched, ..Default::default() };
        (snapshot.is_replay, snapshot.sent, snapshot.pipeline.rewind) = (true, 500, Some(stats));
        tally.add(&snapshot, TimeDelta::secs(1));
        assert_eq!(tally.summary.viewer_ms, live.viewer_ms + 20_000);
        assert_eq!(tally.summary.saved_bytes(), live.saved_bytes());
    }

    #[test]
    fn a_pair_bills_its_viewers_once_though_the_standby_hears_them_and_has_every_generation() {
        let bill_of = |is_active| {
            let mut tally = Tally::default();
            tally.add(&crate::samples::snapshot(is_active), TimeDelta::secs(1));
            tally.summary
        };
        let both = bill_of(true).plus(bill_of(false));
        assert_eq!((both.viewer_ms, both.played_bytes), (10_000, 10_000_000));
    }

    #[test]
    fn video_that_is_published_late_is_noted_by_its_signed_date() {
        let (mut tally, mut snapshot) = (Tally::default(), crate::samples::snapshot(true));
        snapshot.stats.video_until_s = Some(1_000);
        tally.add(&snapshot, TimeDelta::secs(1));
        assert_eq!(tally.summary.video_until, Some(1_000));
    }

    #[test]
    fn a_servers_savings_are_the_sum_of_its_matches_though_one_has_saved_nothing() {
        let of =
            |played_bytes, sent_bytes| Summary { played_bytes, sent_bytes, ..Summary::default() };
        let figures = Summary::figures_of_all(&[of(900, 100), of(100, 400)], Prices::default());
        assert_eq!((figures[1].name, figures[1].value), ("saved_bytes", Some(800.0)));
    }
}
