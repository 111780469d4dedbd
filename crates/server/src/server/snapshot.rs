//! How a server stands at one moment, as plain values.

use swarmcast_media::{Damage, InputWarning};
use swarmcast_proto::diagnostics::DropCounters;
use swarmcast_proto::edge::EdgeStats;
use swarmcast_proto::{
    MAX_RENDITIONS, OriginStats, Rate, Rendition, SwarmStats, TimeDelta, TrackerStatus,
};

use super::catch_up::CopyStatus;

/// All that a server knows of itself.
#[derive(Default)]
pub struct Snapshot {
    /// Its input and its log.
    pub pipeline: PipelineSnapshot,
    /// It is the origin that broadcasts.
    pub is_active: bool,
    /// The other origin, if the broadcast has a standby.
    pub partner: Option<PartnerSnapshot>,
    /// Its separate trackers. The figures below include theirs.
    pub trackers: Vec<TrackerStatus>,
    /// The other origin is broadcasting.
    pub stands_by: bool,
    /// What it has published, and to how many.
    pub stats: OriginStats,
    /// The whole audience.
    pub audience: SwarmStats,
    /// Each rendition, with its swarm.
    pub renditions: Vec<(Rendition, SwarmStats)>,
    /// Viewers who had been refused a lease at the last survey, and had nothing to play.
    pub awaiting_leases: usize,
    /// HLS players that hold leases.
    pub hls_players: usize,
    /// Those who watched old video at the last survey.
    pub old_video: crate::rewind::OldVideoAudience,
    /// The broadcast is over, and only its replay is served.
    pub is_replay: bool,
    /// The leases on the edge.
    pub edge_leases: EdgeStats,
    /// The leases on its own port.
    pub own_leases: EdgeStats,
    /// The delay bound that it signs.
    pub max_delay: TimeDelta,
    /// The most that it may send.
    pub cap: Rate,
    /// All the bytes that it has sent.
    pub sent: u64,
    /// The share of the server's HTTP that is being counted in those. Other streams have the rest.
    pub share_of_http: f64,
    /// What it has dropped, and why.
    pub drops: DropCounters,
}

/// The other origin.
pub struct PartnerSnapshot {
    /// Its `HOST:PORT`.
    pub name: String,
    /// Its heartbeats are arriving.
    pub is_heard: bool,
    /// While the two do not hear each other: how much of the edge's budget is left to it.
    pub kept_of_edge: Rate,
    /// It has a feed.
    pub has_input: bool,
    /// How the two folders stand.
    pub copy: CopyStatus,
}

/// One stream's input, log and objects.
#[derive(Default)]
pub struct PipelineSnapshot {
    /// The input has run out.
    pub has_ended: bool,
    /// All the bytes that have come in.
    pub read_bytes: u64,
    /// More have come lately, or its next fragment is not yet overdue.
    pub has_input: bool,
    /// Null packets are coming. They count in the rate, but are not input.
    pub has_padding: bool,
    /// How many encoders are connected, if it takes any by SRT or RTMP.
    pub encoders: Option<usize>,
    /// What was lost of the bytes.
    pub damage: Damage,
    /// How late live video comes, by its timestamps.
    pub input_lag: Option<TimeDelta>,
    /// It comes too late to be sent to viewers.
    pub is_too_old: bool,
    /// What is wrong with the input.
    pub input_warnings: Vec<InputWarning>,
    /// By rendition.
    pub declared_rates: [Option<DeclaredRate>; MAX_RENDITIONS],
    /// The disk is holding the broadcast up.
    pub is_disk_slow: bool,
    /// If viewers may rewind.
    pub rewind: Option<crate::rewind::RewindStats>,
    /// Why the disk is not fit to record on.
    pub disk_fault: Option<String>,
}

/// The rate that a rendition's encoder is said to be set to. See journal 178.
#[derive(Clone, Copy)]
pub struct DeclaredRate {
    /// By the operator's word, or else the input's.
    pub rate: Rate,
    /// At the last survey the input was well above it, so it is ignored.
    pub is_outrun: bool,
}
