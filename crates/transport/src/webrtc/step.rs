//! What signalling asks of its driver.

use std::net::SocketAddr;

use super::signal::Description;

/// What the driver is to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Make a connection, as an answer if there is an offer, and say when it is
    /// [described](super::Signalling::on_described).
    Connect(SocketAddr, Option<Description>),
    /// The peer has answered our offer.
    Answered(SocketAddr, Description),
    /// Close the connection.
    HangUp(SocketAddr),
    /// Send a datagram to a peer or a go-between.
    Send(SocketAddr, Vec<u8>),
    /// Pass on a stranger's datagram, but only to someone that we are already in touch with.
    Relay(SocketAddr, Vec<u8>),
}
