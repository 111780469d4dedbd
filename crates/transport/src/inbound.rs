//! Parsing what has arrived from the network, with a diagnostic for whatever is not understood.

use std::net::SocketAddr;

use crate::diagnostics::{Diagnostic, PacketDrop};
use crate::wire::{Downstream, Skipped, TrackerMessage, Upstream};
use crate::{ConnectionId, Net};

/// Parses a message from the parent on `conn`.
#[inline]
pub fn downstream<'a>(
    bytes: &'a [u8],
    conn: ConnectionId,
    net: &mut impl Net,
) -> Option<Downstream<'a>> {
    receive(|skipped| Downstream::parse_counting(bytes, skipped), |net| net.address(conn), net)
}

/// Parses a message from the child on `conn`.
pub fn upstream(bytes: &[u8], conn: ConnectionId, net: &mut impl Net) -> Option<Upstream> {
    receive(|skipped| Upstream::parse_counting(bytes, skipped), |net| net.address(conn), net)
}

/// Parses a message that came outside any connection.
pub fn tracker_message(
    bytes: &[u8],
    from: SocketAddr,
    net: &mut impl Net,
) -> Option<TrackerMessage> {
    receive(|skipped| TrackerMessage::parse_counting(bytes, skipped), |_| from, net)
}

#[inline]
fn receive<M, N: Net>(
    parse: impl FnOnce(&mut Skipped) -> Option<M>,
    sender: impl FnOnce(&N) -> SocketAddr,
    net: &mut N,
) -> Option<M> {
    let mut skipped = Skipped::default();
    let message = parse(&mut skipped);
    if message.is_none() || skipped != Skipped::default() {
        log(sender(net), message.is_some(), skipped, net);
    }
    message
}

#[cold]
fn log(from: SocketAddr, parsed: bool, skipped: Skipped, net: &mut impl Net) {
    net.log(if skipped.kind {
        Diagnostic::PacketDropped { from, reason: PacketDrop::UnknownKind }
    } else if parsed {
        Diagnostic::FieldsSkipped { from, count: skipped.fields }
    } else {
        Diagnostic::PacketDropped { from, reason: PacketDrop::Malformed }
    });
}
