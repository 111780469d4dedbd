//! What the operator can tell a running server.

use swarmcast_proto::webrtc::RtpPolicy;
use swarmcast_proto::{IssuerKey, Rate, StreamKey, TrackerPolicy, WhenFull};

/// A setting that can change on air.
#[derive(Clone)]
pub enum Change {
    /// The most that the server may send.
    Cap(Rate),
    /// See [`swarmcast_proto::Origin::set_when_full`].
    WhenFull(WhenFull),
    /// The rates of the first renditions, which override what the input declares.
    Bitrates(Vec<Rate>),
    /// See [`swarmcast_proto::Origin::set_edge_budget`].
    EdgeBudget(Rate),
    /// See [`swarmcast_proto::Origin::set_ticket_issuers`].
    TicketIssuers(Vec<IssuerKey>),
    /// See [`swarmcast_proto::Origin::set_ticket_groups`].
    TicketGroups(Vec<StreamKey>),
    /// See [`swarmcast_proto::Origin::set_tracker_policy`].
    TrackerPolicy(TrackerPolicy),
    /// See [`swarmcast_proto::Origin::set_rtp_policy`].
    Rtp(RtpPolicy),
}
