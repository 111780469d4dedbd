//! The stream as immutable HTTP objects, for viewers whom the swarm does not reach in time.
//!
//! The origin keeps the latest objects in an [`ObjectStore`], and any HTTP cache may stand in front
//! of it. A viewer gets a lease on part of the budget from the origin, and then has its driver make
//! each [`Fetch`]. What comes back is checked like anything else. See `docs/broadcaster/edge.md`.

mod account;
mod admission;
mod budget;
mod commitments;
pub mod head_start;
pub(crate) mod lease_length;
mod leases;
mod leases_out;
pub(crate) mod object;
mod permit;
mod places;
mod published;
mod request_limit;
mod server;
mod starvation;
mod store;
pub(crate) mod tail;
#[cfg(test)]
mod tests;
mod ties;
mod usage;

use std::ops::Range;

pub(crate) use self::account::Account;
pub(crate) use self::admission::{ADMISSION_LIFE, Admission, EdgeTotal, LeaseUse};
pub(crate) use self::budget::{Budget, Standing};
pub(crate) use self::lease_length::longest_under;
pub use self::leases::EdgeStats;
pub(crate) use self::leases_out::LeasesOut;
pub use self::object::{ObjectName, max_object_len, span_for};
pub use self::permit::{DatedPermitKey, Permit, PermitKey};
pub(crate) use self::places::GRANTORS;
pub(crate) use self::published::{Price, Published};
pub use self::request_limit::{most_budget_for, requests_per_second};
pub(crate) use self::server::EdgeServer;
pub(crate) use self::server::for_players::LiveRendition;
pub use self::store::{Lookup, ObjectStore, object_key_prefix};
pub(crate) use self::store::{ObjectMaker, withhold_next_key};
pub(crate) use self::ties::Side;
pub use self::usage::Usage;
pub(crate) use crate::place_keys::{CurrentPlaceKeys, PlaceKeys};
use crate::tuning::GENERATION_TIME;
use crate::wire::Grant;
pub use crate::wire::{Purpose, Server, Span};
use crate::{Rate, StreamUrl, TimeDelta};

/// The budget of an edge that may send any amount. No audience comes near it.
pub const UNLIMITED: Rate = Rate::bytes_per_sec(1 << 52);
/// What a CDN is taken to charge for a million requests, unless the broadcaster says.
pub const PRICE_PER_MILLION_REQUESTS: f64 = 1.0;
/// A driver must abort a fetch that has not ended by then.
pub const FETCH_TIMEOUT: TimeDelta = TimeDelta::secs(3);
/// A server holds a request for an object that is still being made for at most this long.
pub const HOLD_TIME: TimeDelta = TimeDelta::millis(1_500);
/// The path at which an origin or an edge serves the playlist for plain HLS players.
pub const HLS_PLAYLIST: &str = "/hls/stream.m3u8";
/// The path at which they are given every rendition, and a share of the budget.
pub const HLS_MASTER: &str = "/hls/master.m3u8";

/// Whether `budget` is [`UNLIMITED`], or one of many streams' parts of that.
pub fn is_unlimited(budget: Rate) -> bool {
    budget >= UNLIMITED.scaled(0.001)
}

/// The time between generations to reckon with. That of `grant` may have been measured over a burst
/// of input, or over a pause.
pub(crate) fn interval_of(grant: &Grant) -> TimeDelta {
    grant.interval.clamp(TimeDelta::millis(5), GENERATION_TIME * 4)
}

/// Where a viewer's driver can fetch objects from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum HttpSources {
    /// Nowhere: it has no HTTP client.
    #[default]
    None,
    /// The link names no edge, so only the origin, and only if there is no other path.
    Origin,
    /// The edge that the link names, and the origin.
    Edge,
    /// The two edges that the link names, and the origin.
    TwoEdges,
}

impl HttpSources {
    /// Those of a driver that has an HTTP client.
    pub fn of(link: &StreamUrl) -> Self {
        match (&link.edge, &link.second_edge) {
            (None, _) => Self::Origin,
            (Some(_), None) => Self::Edge,
            (Some(_), Some(_)) => Self::TwoEdges,
        }
    }

    /// Whether there is at least one.
    pub fn has_edge(self) -> bool {
        matches!(self, Self::Edge | Self::TwoEdges)
    }
}

/// An HTTP GET, whose outcome goes to [`Viewer::on_fetched`](crate::Viewer::on_fetched).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fetch {
    /// Names this request.
    pub id: u32,
    /// Whom to ask.
    pub server: Server,
    /// If that is an edge, it is the link's second.
    pub is_at_second_edge: bool,
    /// Prints as the path, which follows the server's URL.
    pub name: ObjectName,
    /// The bytes to ask for in a `Range` header, if not all. It may reach beyond the object's end.
    pub range: Option<Range<usize>>,
    /// For the `Accept` header, if the edge is to be asked.
    pub permit: Option<Permit>,
}

impl Fetch {
    /// No response to any fetch has a longer body, so a driver need read no more.
    pub const MAX_BODY_LEN: usize = max_object_len(Span::WIDEST);

    /// The URL of the edge in `link` that is to be asked, or `None` for the origin.
    pub fn edge_in<'a>(&self, link: &'a StreamUrl) -> Option<&'a str> {
        let edge = if self.is_at_second_edge { &link.second_edge } else { &link.edge };
        edge.as_deref().filter(|_| self.server == Server::Edge)
    }

    /// No response to this one has a longer body.
    pub fn max_body_len(&self) -> usize {
        max_object_len(self.name.span)
    }

    /// The value of the `Range` header, if one is needed.
    pub fn range_header(&self) -> Option<String> {
        self.range.as_ref().map(|range| format!("bytes={}-{}", range.start, range.end - 1))
    }
}

/// What a server answered.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Response {
    /// The HTTP status, or 0 if the request failed or timed out.
    pub status: u16,
    /// The whole body.
    pub body: Vec<u8>,
}
