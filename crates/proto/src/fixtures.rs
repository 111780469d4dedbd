//! What the tests of the core's parts share: a signed stream, and a network that only takes notes.

use std::net::SocketAddr;

pub use swarmcast_wire::fixtures::*;

use crate::stream::cache::GenerationCache;
use crate::*;

pub fn verify(cache: &mut GenerationCache, generation: Generation) {
    cache.add_manifest(generation.manifest().clone());
    cache.add_generation(generation);
}

/// Keeps what is sent, and delivers nothing.
#[derive(Default)]
pub struct Notepad {
    pub messages: Vec<(ConnectionId, Vec<u8>)>,
    pub payloads: Vec<wire::TrackerMessage>,
    /// The same as they were sent, with any MAC, which parsing leaves out.
    pub unparsed: Vec<Vec<u8>>,
    /// Where each of those went.
    pub destinations: Vec<SocketAddr>,
    pub closed: Vec<ConnectionId>,
    /// Every connection leads to a tab.
    pub to_tabs: bool,
    /// Messages are dropped, as by a node that has reached its cap.
    pub is_over_cap: bool,
    sent: u64,
    connects: u16,
}

impl Net for Notepad {
    fn key(&self) -> PeerKey {
        PeerKey([0xff; 32])
    }

    fn sent(&self) -> u64 {
        self.sent
    }

    fn connect(&mut self, _: PeerAddress) -> Option<ConnectionId> {
        self.connects += 1;
        Some(ConnectionId(self.connects - 1))
    }

    fn punch(&mut self, _: SocketAddr) {}

    fn close(&mut self, conn: ConnectionId) {
        self.closed.push(conn);
    }

    fn address(&self, conn: ConnectionId) -> SocketAddr {
        let real = address(conn.0);
        if self.to_tabs { webrtc::tab_address(&[0; 16], real.ip()) } else { real }
    }

    fn send_truncated(&mut self, conn: ConnectionId, message: &[u8], omitted: usize) {
        if self.is_over_cap {
            return;
        }
        self.sent += (message.len() + omitted + CONNECTION_OVERHEAD + UDP_OVERHEAD) as u64;
        self.messages.push((conn, message.to_vec()));
    }

    fn send_unconnected(&mut self, to: SocketAddr, payload: &[u8]) {
        self.destinations.push(to);
        self.payloads.extend(wire::TrackerMessage::parse(payload));
        self.unparsed.push(payload.to_vec());
    }
}
