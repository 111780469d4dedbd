//! Parsing what has arrived from the network, with a diagnostic for whatever is not understood.

use std::net::SocketAddr;

use super::{Downstream, Skipped, TrackerMessage, Upstream};
use crate::diagnostics::{Diagnostic, PacketDrop};
use crate::{ConnectionId, Net};

impl<'a> Downstream<'a> {
    #[inline]
    pub(crate) fn receive(bytes: &'a [u8], conn: ConnectionId, net: &mut impl Net) -> Option<Self> {
        let mut skipped = Skipped::default();
        let message = Self::parse_counting(bytes, &mut skipped);
        if message.is_none() || skipped != Skipped::default() {
            log(net.address(conn), message.is_some(), skipped, net);
        }
        message
    }
}

impl Upstream {
    pub(crate) fn receive(bytes: &[u8], conn: ConnectionId, net: &mut impl Net) -> Option<Self> {
        let mut skipped = Skipped::default();
        let message = Self::parse_counting(bytes, &mut skipped);
        if message.is_none() || skipped != Skipped::default() {
            log(net.address(conn), message.is_some(), skipped, net);
        }
        message
    }
}

impl TrackerMessage {
    pub(crate) fn receive(bytes: &[u8], from: SocketAddr, net: &mut impl Net) -> Option<Self> {
        let mut skipped = Skipped::default();
        let message = Self::parse_counting(bytes, &mut skipped);
        if message.is_none() || skipped != Skipped::default() {
            log(from, message.is_some(), skipped, net);
        }
        message
    }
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
