//! How far a viewer has got in joining, and why it was turned away or left. The viewer decides these, and
//! diagnostics report them.

use strum::IntoStaticStr;

use crate::TimeDelta;
use crate::wire::{Denial, VersionMismatch};

/// The steps of an admitted viewer, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum JoinStep {
    /// A tracker has let it in. It is connecting to the parents that were named.
    Admitted,
    /// It has a parent, and is asking for manifests.
    Connected,
    /// It knows the newest generation, and parents push from there on.
    Subscribed,
    /// It has verified a generation, and is fetching from the keyframe that it will start at.
    Receiving,
    /// The player has been given that keyframe.
    Playing,
}

impl JoinStep {
    /// In order.
    pub const ALL: [Self; 5] =
        [Self::Admitted, Self::Connected, Self::Subscribed, Self::Receiving, Self::Playing];
}

/// Where a viewer is in its join.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinState {
    /// No tracker has answered yet.
    Requesting,
    /// Waiting for room, for about this long if that is known. It may connect only to measure its uplink.
    Queued(Option<TimeDelta>),
    /// Turned away. It goes on asking, slowly.
    Refused(Refusal),
    /// A member of the swarm.
    Member(JoinStep),
}

/// Why a viewer was turned away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Refusal {
    /// The swarm has no upload to spare, and none is in sight.
    Full,
    /// Upload ran short, and this viewer was among the newest.
    Shed,
    /// Its parents and the origin together granted it less than a whole stream, so it gave up its place.
    Underfed,
    /// Its network lets it reach too few other viewers, and the origin cannot feed it alone.
    NoPath,
    /// Something is wrong with its ticket. Waiting is unlikely to help.
    Ticket(Denial),
    /// The origin has signed that it speaks none of this viewer's protocol versions.
    Version(VersionMismatch),
    /// Its own line cannot carry the stream, so it has left the swarm. It tries again by itself.
    DownlinkTooSlow,
    /// Its line has room for the stream but not for peers as well, so it keeps to HTTP for a while.
    NoRoomForPeers,
}

/// Why a viewer left a swarm, or its queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    /// It was turned away, or could not go on.
    Refused(Refusal),
    /// Its owner allows no peers.
    NoConsent,
    /// It no longer wants this rendition.
    Unsubscribed,
}

impl Departure {
    /// Its name in a log, such as `shed`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Refused(why) => why.into(),
            Self::NoConsent => "no_consent",
            Self::Unsubscribed => "unsubscribed",
        }
    }
}
