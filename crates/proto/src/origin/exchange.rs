//! The values that an origin's parts give each other. Those that concern a frontend also go to and
//! from separate trackers.

use crate::edge::{EdgeStats, EdgeTotal};
use crate::slot_holder::SlotHolder;
use crate::tracker::{OriginOffer, Reliance};
use crate::wire::{Cutoff, SwarmLoad};
use crate::{Instant, Manifest, Rate, Rendition, TimeDelta};

/// From the stream to the frontend, in each tick.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(super) struct StreamStatus {
    /// This is the origin that broadcasts.
    pub is_active: bool,
    pub is_partner_broadcasting: bool,
    /// It has published something lately.
    pub is_on_air: bool,
    /// It has been on air for long enough that a rendition which it lacks is not coming.
    pub has_every_rendition: bool,
    /// The last manifest of each rendition that has ended. They go to a tracker one by one.
    #[serde(skip)]
    pub last_manifests: Vec<Manifest>,
}

/// From the stream to the frontend: two origins share one edge's budget.
pub(super) struct PartnerStatus {
    pub is_heard: bool,
    /// It hears us as well. Otherwise it is leaving us a part of the budget, and we must do the same.
    pub is_in_touch: bool,
    /// When we sent the latest heartbeat that it is known to have had.
    pub confirmed: Instant,
    /// What it last gave as its [`LeaseStatus::on_edge`], if it has ever been heard.
    pub on_edge: Option<EdgeTotal>,
}

/// From the frontend to the stream, for its heartbeats.
pub(super) struct LeaseStatus {
    /// All servers' leases if this origin is broadcasting, and otherwise its own frontend's.
    pub on_edge: EdgeTotal,
    /// Somebody holds a lease, there or on the origin's own port.
    pub has_viewers: bool,
}

/// From the frontend to the stream, which judges by these whether it is being delivered.
#[derive(serde::Serialize, serde::Deserialize)]
pub(super) struct LeaseAsked {
    /// For a viewer that lives on a lease: the time since that was granted, and the video fetched meanwhile.
    pub intake: Option<(TimeDelta, TimeDelta)>,
}

/// From the frontend to the stream, which has the key: the requests that one signed time is to answer.
#[derive(serde::Serialize, serde::Deserialize)]
pub(super) struct TimeBatch {
    pub nonces: Vec<u64>,
}

/// From the frontend to the stream, in each tick.
pub(super) struct Audience {
    /// One for each rendition.
    pub swarms: Vec<SwarmAudience>,
    /// To be signed with each keyframe.
    pub loads: Vec<SwarmLoad>,
    /// How many more copies of the stream the edge could give.
    pub copies_at_edge: f64,
}

#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct SwarmAudience {
    pub reliance: Reliance,
    /// Its upload will carry a scene that exceeds the price by this share. `None` if it is unknown.
    pub bearable_excess: Option<f64>,
}

/// What one rendition's swarm asks for. Each of its steps, from `essential` to `comfort`, includes the one before.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SwarmNeeds {
    pub essential: Rate,
    /// With less than this its viewers would skip, and not just step down. `None` for the lowest rendition.
    pub firm: Option<Rate>,
    /// What admission counts on for those who have been let in. With much less, they step down.
    pub counted: Rate,
    pub growth: Rate,
    pub comfort: Rate,
    /// The part beyond the essential that watchers say they cannot do without. They may be lying.
    pub vital: Rate,
    /// Against the other renditions.
    pub weight: f64,
}

/// From the stream to the budget, for each rendition.
pub(super) struct SwarmDemand {
    pub needs: SwarmNeeds,
    /// Its recent rate, or zero if it has stopped.
    pub rate: Rate,
    /// What one of its lanes costs, or zero if it has stopped.
    pub lane_price: Rate,
    /// How much less its essential lanes cost just now than their price.
    pub discount: Rate,
    /// By how much the present scene exceeds `rate`.
    pub surge: Rate,
    /// The IP prefixes in its audience.
    pub prefixes: f64,
    /// It lacks no more upload than its latest arrivals will soon bring.
    pub feeds_itself: bool,
}

/// From the frontend to the budget.
pub(super) struct FrontendDemand {
    /// Leases that are running on the origin's own port, and the edge's cache fills.
    pub promised: Rate,
    /// What has lately gone to the tracker's replies, to pages and to browsers' handshakes.
    pub joins: Rate,
}

/// From the copy to the budget.
#[derive(Clone, Copy, Default)]
pub(super) struct CopyDemand {
    /// What keeps the other origin up with the generations that we sign.
    pub live: Rate,
    /// The same, with no busy scene and nothing to catch up on.
    pub usual: Rate,
    /// The present scene is well above the usual rate.
    pub is_scene_busy: bool,
    /// Older generations or saved input are waiting to be sent.
    pub has_backlog: bool,
    /// What it has lately sent, of both kinds.
    pub in_use: Rate,
}

/// From the budget to the stream, for each rendition.
pub(super) struct SwarmShare {
    /// What it may take bookings for.
    pub capacity: Rate,
    /// That, as a fraction of what all swarms have.
    pub fraction: f64,
    /// The part of `capacity` that higher renditions lack, so newcomers must not count on it.
    pub withheld: Rate,
    /// It may send at this rate, less whatever else the origin sends.
    pub pace: Rate,
}

/// From the budget to the frontend.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct FrontendShare {
    /// For letting viewers in.
    pub joins: Rate,
    /// As in its demand.
    pub promised: Rate,
    /// For new leases on the origin's own port.
    pub leases: Rate,
    /// For all leases there, if new ones are urgent. Swarms that feed themselves lend it.
    pub urgent_leases: Rate,
    /// By how much what has been promised may rise.
    pub raises: Rate,
}

/// From the stream to the frontend: what it can give one swarm, and who takes that now.
pub(super) struct SeedOffer {
    pub rendition: Rendition,
    pub offer: OriginOffer,
    pub children: Vec<SlotHolder>,
}

/// The frontend's answer to a [`SeedOffer`].
pub(super) struct SeedPlan {
    /// Marked with who has lost a slot, or the tracker's trust.
    pub children: Vec<SlotHolder>,
    /// Who is beyond capacity, if the swarm has run short.
    pub cutoff: Option<Cutoff>,
}

/// What the broadcaster has chosen, for the frontends of separate trackers.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(super) struct FrontendSettings {
    pub max_delay: TimeDelta,
    pub has_partner: bool,
    pub softens: bool,
    pub edge_budget: Option<Rate>,
    pub edge_request_limit: Option<u32>,
    pub permit_key: crate::edge::DatedPermitKey,
    /// Only for a tracker with a key, since an edge believes it about every stream of the server.
    pub hls: Option<HlsTerms>,
}

/// What a separate tracker's gateway needs to admit HLS players.
#[derive(Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct HlsTerms {
    /// By this it knows the edge, and players whom another server let in.
    pub secret: [u8; 32],
    /// By this the edge knows it, for a few minutes. It is a certificate and its key, in PEM.
    /// The public key that the edge must prove follows them.
    pub certificate: String,
}

/// From a separate tracker to both origins, in each tick, for each rendition.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct SwarmReport {
    pub audience: SwarmAudience,
    /// The lanes that its viewers take, and the lanes that they may.
    pub load: (u32, u32),
    /// See [`SeedPlan::cutoff`].
    #[serde(with = "crate::as_wire")]
    pub cutoff: Option<Cutoff>,
}

/// From a separate tracker, for the dashboard.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct FrontendFigures {
    /// On the edge, and on the origin's own port.
    pub leases: [EdgeStats; 2],
    pub awaiting_leases: u32,
    pub hls_players: u32,
}

/// An HLS player's address and session.
pub(super) type PlayerId = (std::net::IpAddr, u64);

/// An HLS player cannot carry the proof of its place, so frontends pass that to each other.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) enum PlayerMove {
    /// It was let in elsewhere, and has come to the sender.
    Came(PlayerId),
    /// The answer of a frontend where it had this place.
    Held(PlayerId, #[serde(with = "crate::as_wire")] crate::wire::Place),
}

/// The rate of one copy of every rendition.
#[derive(Clone, Copy)]
pub(super) struct StreamRate {
    pub live: Rate,
    /// If the broadcaster or the encoder has said it of them all.
    pub declared: Option<Rate>,
}
