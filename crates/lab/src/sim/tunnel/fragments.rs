//! A browser splits a datagram that does not fit one SCTP packet, and losing either part loses it.

use std::net::SocketAddr;

use swarmcast_proto::{Instant, LinkProfile};

use super::Wire;
use super::channel::FRAGMENT;

/// The longest datagram that Chromium sends in one packet (journal 41). The protocol has its own
/// idea of this, which must not be used here: the two could then share a mistake.
const LONGEST_UNSPLIT: usize = 1_160;

/// A datagram on its way into a peer connection.
pub struct Message {
    pub datagram: Vec<u8>,
    /// Its framing, and the bytes that a stand-in payload left out.
    pub extra: usize,
    pub is_split: bool,
}

/// Whether a browser's data channel splits a datagram of this length.
pub fn is_split(len: usize) -> bool {
    len > LONGEST_UNSPLIT
}

/// As [`Wire::send`], in two packets if `is_split`. One carries the bytes and the other only costs
/// its framing, which comes to the same.
pub fn send(
    wire: &mut impl Wire,
    to: SocketAddr,
    datagram: &[u8],
    extra: usize,
    is_split: bool,
) -> Option<Instant> {
    if is_split {
        wire.count_split();
        if wire.send(to, &[FRAGMENT], LinkProfile::DATA_CHANNEL.framing - 1).is_none() {
            wire.send(to, &[FRAGMENT], datagram.len() + extra - 1);
            return None;
        }
    }
    wire.send(to, datagram, extra)
}
