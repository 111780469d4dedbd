//! The seam between the protocol and whatever carries its messages.

use std::net::{IpAddr, SocketAddr};

use crate::diagnostics::Diagnostic;
use crate::wire::{StandingCard, Versions};
use crate::{Instant, PeerAddress, PeerKey, Profile, TimeDelta};

/// Names one connection of a node. Ids are small, so they can index a table, and are reused once closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConnectionId(pub u16);

/// What a role can do to the network.
///
/// A *connection* is authenticated and encrypted, and may lose or reorder messages but never repeats one.
/// It runs from the viewer that initiates it to the parent that responds. A *tracker message* is a single
/// datagram in the clear, for talking to trackers; its sender's address may be forged.
pub trait Net {
    /// This node's own key.
    fn key(&self) -> PeerKey;

    /// IP bytes sent so far, handshakes included.
    fn sent(&self) -> u64;

    /// Starts a connection, which ends in [`Role::on_connected`] or [`Role::on_closed`]. `None` if there
    /// are too many.
    fn connect(&mut self, contact: PeerAddress) -> Option<ConnectionId>;

    /// Opens our NAT to a viewer that is about to connect, and shows it the address to use.
    fn punch(&mut self, viewer: SocketAddr);

    /// Ends a connection or a handshake, and tells the other end. [`Role::on_closed`] is not called for it.
    fn close(&mut self, conn: ConnectionId);

    /// Where the other end of a connection is now.
    fn address(&self, conn: ConnectionId) -> SocketAddr;

    /// Sends on a connection.
    #[inline]
    fn send(&mut self, conn: ConnectionId, message: &[u8]) {
        self.send_truncated(conn, message, 0);
    }

    /// Sends the start of a message whose other `omitted` bytes a simulator only charges for.
    #[doc(hidden)]
    fn send_truncated(&mut self, conn: ConnectionId, message: &[u8], omitted: usize);

    /// Sends a tracker message, which costs one byte more than UDP does.
    fn send_unconnected(&mut self, to: SocketAddr, payload: &[u8]);

    /// Whether the message in hand is one of a batch that has waited, so that `now` is when it came. The role's
    /// timer is looked at after the last, and whatever can wait until then is better done once, at the true time.
    #[inline]
    fn is_in_batch(&self) -> bool {
        false
    }

    /// Records why something was done, for the driver to print or count.
    fn log(&mut self, _event: Diagnostic) {}
}

/// One of the protocol's state machines. Roles time out their own silent connections.
pub trait Role {
    /// The protocol versions that it speaks. They never change.
    fn versions(&self) -> Versions {
        Versions::SUPPORTED
    }

    /// What kind of machine it runs on. It never changes.
    fn profile(&self) -> Profile {
        Profile::Native
    }

    /// Whether to accept a connection from this address.
    fn should_accept(&self, from: SocketAddr) -> bool;

    /// A viewer has connected and proved its address. Its first message follows at once.
    fn on_accepted(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net);

    /// Our handshake has completed. The parent saw it come from `reflexive_address`.
    fn on_connected(
        &mut self,
        now: Instant,
        conn: ConnectionId,
        reflexive_address: SocketAddr,
        net: &mut impl Net,
    );

    /// A handshake failed, or the other end closed the connection.
    fn on_closed(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net);

    /// A message arrived on a connection.
    fn on_message(&mut self, now: Instant, conn: ConnectionId, message: &[u8], net: &mut impl Net);

    /// A tracker message arrived.
    fn on_unconnected(
        &mut self,
        now: Instant,
        from: SocketAddr,
        payload: &[u8],
        net: &mut impl Net,
    );

    /// A tab's socket to `tracker` has opened. What was sent there before it did has been dropped.
    fn on_tracker_connected(&mut self, _now: Instant, _tracker: SocketAddr) {}

    /// The driver takes browsers' connections to cards that follow from this one.
    fn set_standing_card(&mut self, _card: StandingCard) {}

    /// A driver with several threads may show this each datagram first.
    fn preparer(&self) -> Option<Preparer> {
        None
    }

    /// A tracker message that has just been handled came from `tab`, whose real address is `ip`.
    fn on_tab_located(&mut self, _now: Instant, _tab: SocketAddr, _ip: IpAddr) {}

    /// A punch has come from `peer`, whether or not we are connecting to it.
    fn on_punch(&mut self, _peer: PeerAddress) {}

    /// The driver has sent this many bytes on top of the role's own.
    fn on_overhead(&mut self, _bytes: u64) {}

    /// The driver has had work waiting for this long: it was running, or waiting for a processor.
    fn on_busy(&mut self, _time: TimeDelta) {}

    /// A timer has fired this late. It is for a driver that can see no more of its processor than that,
    /// and whose packets wait for other threads too. It counts as [busy](Self::on_busy).
    fn on_late_timer(&mut self, _lateness: TimeDelta) {}

    /// More time may have passed than `now` has counted, as when a virtual machine has been paused.
    fn on_time_lost(&mut self) {}

    /// The node is about to be dropped. Whatever is sent now is its last word.
    fn on_shut_down(&mut self, _now: Instant, _net: &mut impl Net) {}

    /// The time named by [`Self::next_timer`] has come. Calling it early or late is harmless.
    fn on_timer(&mut self, now: Instant, net: &mut impl Net);

    /// When [`Self::on_timer`] should next be called. Any `&mut` call may change it.
    fn next_timer(&self) -> Instant;
}

/// Does costly work on a datagram, on any thread, so that its role need not. It changes no answer.
/// Returns whether there was such work, of which a driver must allow each caller only a little.
pub type Preparer = std::sync::Arc<dyn Fn(&[u8]) -> bool + Send + Sync>;
