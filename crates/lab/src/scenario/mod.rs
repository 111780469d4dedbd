//! A scenario: an audience, a network and what goes wrong. `docs/contributor/scenarios.md` describes the file.
//!
//! Moments are on the lab's clock, on which the run starts at [`Instant::ZERO`]. Regions and groups
//! are indices into [`Network::regions`] and [`Scenario::groups`].

mod expectation;
mod fault;
mod machine_faults;
mod parse;
mod rates;
mod traces;

use std::sync::Arc;

pub use expectation::{Bound, Expectation};
pub use fault::{Disk, Fault, FaultKind, Nodes, Pick, Quota, Servers, Victims, ViewerFault};
pub use machine_faults::{MachineFault, MachineFaultKind, MachineFaults};
pub use parse::ScenarioError;
pub use rates::Rates;
use serde::Deserialize;
pub use swarmcast_proto::WhenFull;
use swarmcast_proto::{Instant, Rate, TimeDelta};
pub use traces::{FrameTrace, LinkTrace, TraceError};

/// A checked scenario, with every default filled in. Make one with [`Self::parse`].
#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    /// Decides every random draw.
    pub seed: u64,
    /// How long the run lasts.
    pub duration: TimeDelta,
    /// What is broadcast.
    pub stream: Stream,
    /// The origin's host.
    pub origin: OriginHost,
    /// An HTTP cache near every viewer.
    pub edge: Option<Edge>,
    /// What lies between the hosts.
    pub network: Network,
    /// The audience, and then the broadcaster's relays.
    pub groups: Vec<Group>,
    /// What goes wrong, in the file's order.
    pub faults: Vec<Fault>,
    /// What befalls whole machines. It comes from a file of its own, if there is one.
    pub machine_faults: MachineFaults,
}

impl Scenario {
    /// When the run ends.
    pub fn end(&self) -> Instant {
        Instant::ZERO + self.duration
    }
}

/// A range to draw from. `low <= high`, and both belong to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Between<T> {
    /// The least value.
    pub low: T,
    /// The greatest value.
    pub high: T,
}

/// What is broadcast.
#[derive(Clone, Debug, PartialEq)]
pub struct Stream {
    /// The mean rate of the bytes that are played.
    pub bitrate: Rate,
    /// The rate of each rendition. The first is `bitrate`.
    pub renditions: Vec<Rate>,
    /// The time between keyframes.
    pub keyframe_every: TimeDelta,
    /// The share of the bytes that arrives with the keyframes.
    pub keyframe_share: f64,
    /// The deviation of the logarithm of each keyframe interval's size.
    pub swing: f64,
    /// Frames to replay, in place of the three fields above.
    pub frames: Option<Arc<FrameTrace>>,
    /// The origin knows the rates that the encoder is set to.
    pub is_declared: bool,
    /// How far behind the origin a generation may be played.
    pub max_delay: TimeDelta,
}

/// The origin's host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OriginHost {
    /// The most IP bytes that it may send in any second.
    pub cap: Rate,
    /// Where it is.
    pub region: usize,
    /// Separate trackers, beside the built-in one.
    pub trackers: usize,
    /// The stream is paid for, and every viewer has a ticket of its own.
    pub tickets: bool,
    /// There is a second origin like it, which is fed the same.
    pub standby: bool,
    /// What it does for newcomers when the swarm has nothing to spare.
    pub when_full: WhenFull,
    /// The cores that it, a standby and each tracker have. With `None`, their work costs nothing.
    pub cores: Option<usize>,
    /// It serves a page of so many bytes to each browser, on its first visit.
    pub page_bytes: Option<usize>,
}

/// An HTTP cache near every viewer, filled from the origin.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Edge {
    /// What the broadcaster will pay for. The origin is told it, and the lab does not enforce it.
    pub budget: Rate,
    /// The round trip to each viewer, besides the viewer's own access delay.
    pub rtt: TimeDelta,
    /// The price of 10⁹ bytes.
    pub price_per_gb: f64,
    /// The price of a million requests.
    pub price_per_million: f64,
}

/// What lies between the hosts.
#[derive(Clone, Debug, PartialEq)]
pub struct Network {
    /// The chance that a packet is lost, one way.
    pub loss: f64,
    /// The mean length of a sender's runs of losses; 1 means independent losses.
    pub loss_burst: f64,
    /// Tabs acknowledge each other in packets of their own, which wait in the uplink's queue.
    pub sctp_acks: bool,
    /// The most extra delay, one way.
    pub jitter: TimeDelta,
    /// The regions' names.
    pub regions: Vec<String>,
    /// The round trip between each pair of regions.
    pub rtt: Vec<Vec<TimeDelta>>,
}

/// Viewers whose links are drawn from the same distributions. A range is drawn from uniformly.
#[derive(Clone, Debug, PartialEq)]
pub struct Group {
    /// Its key in the report.
    pub name: String,
    /// How many viewers.
    pub count: usize,
    /// When each asks to watch.
    pub join: Between<Instant>,
    /// The uplink, before cross traffic.
    pub upload: Rates,
    /// When the uplink delivers, unless it does so evenly.
    pub uplink_trace: Option<Arc<LinkTrace>>,
    /// The downlink.
    pub download: Rates,
    /// The length of each link's drop-tail queue.
    pub buffer: Between<TimeDelta>,
    /// Delay added one way at this end.
    pub access: Between<TimeDelta>,
    /// The greatest share of the uplink that other traffic takes.
    pub cross_traffic: f64,
    /// The share of the time for which a TCP transfer fills the uplink.
    pub tcp_up: f64,
    /// The share of the time for which a TCP transfer fills the downlink.
    pub tcp_down: f64,
    /// Loss on this link, each way.
    pub extra_loss: f64,
    /// The highest rendition that they choose.
    pub max_bitrate: Option<Rate>,
    /// A throttle slows the downlink, and not the uplink.
    pub throttles_download: bool,
    /// The share of the group in each of the network's regions. They add up to 1.
    pub regions: Vec<f64>,
    /// What stands between a viewer and the network.
    pub nat: Nat,
    /// The share of the group whose NAT changes ports. A symmetric one always does.
    pub changed_ports: f64,
    /// The share of the group that also has IPv6, behind a stateful firewall.
    pub ipv6: f64,
    /// How many viewers share one public IPv4 address.
    pub per_address: u32,
    /// How many share one IPv4 /24 and one IPv6 /48. It is at least `per_address`.
    pub per_prefix: u32,
    /// Those who share an address also share a private network.
    pub lan: bool,
    /// An earlier group, in whose prefixes these viewers live in place of having any of their own.
    pub among: Option<usize>,
    /// The error of a viewer's wall clock.
    pub clock_error: Between<TimeDelta>,
    /// What these viewers do.
    pub behaviour: Behaviour,
    /// What carries their datagrams.
    pub transport: Transport,
}

/// What carries a viewer's datagrams.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Transport {
    /// It is the native program.
    Udp,
    /// It is a browser tab, which reaches its own kind by RTP.
    #[serde(rename = "webrtc")]
    WebRtc,
    /// It is a browser tab that has only the fallback, a data channel.
    #[serde(rename = "webrtc_channel")]
    WebRtcChannel,
}

/// A kind of address translation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Nat {
    /// A public address.
    None,
    /// One mapping, open only to addresses already sent to.
    Cone,
    /// One mapping, open to anyone.
    FullCone,
    /// A mapping for each destination.
    Symmetric,
    /// Only TCP gets out.
    NoUdp,
}

/// What a viewer does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Behaviour {
    /// Runs the shipped code.
    Honest,
    /// Uploads no stream data, and says so.
    Freeload,
    /// Promises everything and sends nothing.
    Blackhole,
    /// The same, but for one packet to each child, so that none reports it.
    BlackholeSly,
    /// Forwards as it should, and joins with others to report the best uploaders as black holes.
    Slander,
    /// A sly black hole that slanders.
    Collude,
    /// Corrupts every payload.
    Pollute,
    /// Earns trust, then corrupts a few payloads, and returns under a new key when banned.
    PolluteSly,
    /// Earns trust, then corrupts every payload that it does not mark verified.
    PolluteDeniably,
    /// Asks for everything and uploads nothing.
    Hog,
    /// Reports to its parents whatever will most lower what they give to others.
    LieFeedback,
    /// Takes no video, and tells trackers under 256 identities that it starves or has upload to
    /// spare.
    LieCapacity,
    /// Claims a strong uplink, seeks only the origin, and forwards nothing.
    Squat,
    /// Squats, and says that no other parent can feed it.
    LieShortfall,
    /// Replaces each number that it sends, one time in four.
    LieRandom,
    /// Is one of the broadcaster's relays, and was told to send no more than this.
    #[serde(skip)]
    Relay(Rate),
}

impl Behaviour {
    /// Whether the report's figures cover such a viewer.
    pub fn is_counted(self) -> bool {
        matches!(self, Self::Honest | Self::Freeload)
    }
}
