//! Shared-bottleneck detection by vote, after RFC 8382.
//!
//! All of a node's paths cross its own access link, so congestion there shows on all of them. A
//! peer's slow line or a peer's lie shows on few. A quantile over paths keeps the first and ignores
//! the rest.

use crate::{ConnectionId, IpPrefix};

/// Whoever has one vote. Connections cost nothing to make, so children vote by IP prefix.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Voter {
    Prefix([u8; 6]),
    /// A child on a private network.
    Child(ConnectionId),
}

impl Voter {
    pub fn of(conn: ConnectionId, prefix: Option<IpPrefix>) -> Self {
        prefix.map_or(Self::Child(conn), |prefix| Self::Prefix(prefix.0))
    }
}

/// The value below which the share `rank` of the votes' weight lies. Votes are `(value, weight)`.
pub(super) fn weighted_quantile(votes: &[(f64, f64)], rank: f64) -> Option<f64> {
    let votes = crate::sorting::sorted_by(votes, |a, b| a.0.total_cmp(&b.0));
    let mut left = rank * votes.iter().map(|(_, weight)| weight).sum::<f64>();
    let reached = votes.iter().find(|(_, weight)| {
        left -= weight;
        left <= 0.0
    });
    reached.or(votes.last()).map(|&(value, _)| value)
}
