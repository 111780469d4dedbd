//! What a tab's dealings with trackers ask of its driver.

use std::net::SocketAddr;

use crate::TimeDelta;
use crate::wire::Description;

/// Whom a card is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// This end will be the DTLS client.
    Parent,
    /// This end will be the DTLS server.
    Child,
}

/// What the driver is to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PostStep {
    /// Make a peer connection with this id and an offer, and [say](super::Posts::on_card) what came of it.
    MakeCard(u32, Purpose),
    /// Close one that has no peer.
    DropCard(u32),
    /// Give one its peer.
    Pair(Box<Pairing>),
    /// Make a request, and give its [reply](super::Posts::on_reply) or its [failure](super::Posts::on_failure).
    Post {
        /// Never used again.
        id: u32,
        /// Whom it is for.
        tracker: SocketAddr,
        /// How long the reply may be held.
        hold: TimeDelta,
        /// The rest of the body: see [`parts`](super::parts).
        parts: Vec<u8>,
    },
    /// Send a datagram on the channel to this origin.
    Send(SocketAddr, Vec<u8>),
    /// Give up the request with this id.
    Abort(u32),
    /// Call [`Role::on_tracker_connected`](crate::Role::on_tracker_connected), since datagrams may have been dropped.
    Connected(SocketAddr),
    /// A new connection to this tracker has failed.
    Refused(SocketAddr),
}

/// A card, and the description that it is to take as its answer. [`Signalling`](super::Signalling) has the call already.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pairing {
    /// The card's id.
    pub card: u32,
    /// What the peer is to us.
    pub purpose: Purpose,
    /// The address by which the node knows the peer.
    pub peer: SocketAddr,
    /// Our card.
    pub ours: Description,
    /// The peer's.
    pub theirs: Description,
}
