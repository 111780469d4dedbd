//! What a driver needs of the network.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use swarmcast_proto::Preparer;
use swarmcast_proto::connection::Transmit;
use swarmcast_proto::wire::StandingCard;

/// Carries datagrams. [`Udp`](crate::Udp) is the real thing; the lab wraps it in emulated links.
pub trait Socket {
    /// Blocks until there may be something to receive, or for `timeout`. It may return early.
    fn wait(&mut self, timeout: Duration) -> io::Result<()>;

    /// Hands over a bounded batch of the datagrams that have arrived, without blocking.
    fn receive(&mut self, deliver: impl FnMut(SocketAddr, &mut [u8])) -> io::Result<()>;

    /// The tabs whose tracker messages were in the last batch, each with its real address.
    fn located_tabs(&self) -> &[(SocketAddr, IpAddr)] {
        &[]
    }

    /// Sends without blocking. What cannot be sent is lost, as it might be anywhere on the way.
    fn send<'a>(&mut self, datagrams: impl Iterator<Item = Transmit<'a>>);

    /// A `browser` has passed a check, so what it sends from that address is for this socket.
    fn claim_path(&self, _browser: SocketAddr) {}

    /// If streams share its port: the IP bytes that it has sent, and that all of them have.
    fn sent_on_shared_port(&self) -> (u64, u64) {
        (0, 0)
    }

    /// Has its other threads, if it has any, show this what they receive.
    fn set_preparer(&mut self, _preparer: Option<Preparer>) {}

    /// What lets browsers connect to it with no signals, if they can.
    fn standing_card(&self) -> Option<StandingCard> {
        None
    }

    /// The next batch may connect to a tab that was named `by` this peer, who can pass an offer on to it.
    fn introduce(&mut self, _tab: SocketAddr, _by: SocketAddr) {}

    /// The IP bytes that it has used since the last call, beyond those of the datagrams given to it.
    fn take_overhead(&mut self) -> u64 {
        0
    }

    /// The IP bytes that had really been sent by that call, if it counts them. Overhead is no
    /// measure of those, since it includes room that was only kept free.
    fn sent(&self) -> Option<u64> {
        None
    }
}
