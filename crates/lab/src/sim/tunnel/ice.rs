//! As much of ICE (RFC 8445) as decides who can connect, and by which addresses.
//!
//! A tab has one socket here, where a browser has one for each connection. A NAT treats the two
//! alike, since no two of a tab's connections have the same remote address.

use std::net::SocketAddr;

use swarmcast_proto::webrtc::Description;

use super::stand_in;

/// One connection's remote candidates.
pub struct Ice {
    /// These stand for the user name fragments, by which a check from an unknown address finds its
    /// connection.
    pub local_id: u32,
    pub remote_id: u32,
    /// The peer's IPv4 address as a server sees it, the others that it has described, and those
    /// that its checks have come from. Once one has worked, it is the only one.
    candidates: Vec<SocketAddr>,
    is_selected: bool,
}

impl Ice {
    pub fn new(peer: SocketAddr) -> Self {
        let candidates = vec![stand_in::real(peer)];
        Self { local_id: 0, remote_id: 0, candidates, is_selected: false }
    }

    /// The part of a description's password that tells it from its maker's others.
    pub fn id_of(description: &Description) -> u32 {
        let digits = description.password.get(16..).unwrap_or_default();
        u32::from_str_radix(digits, 16).unwrap_or_default()
    }

    pub fn on_remote_description(&mut self, description: &Description) {
        self.remote_id = Self::id_of(description);
        for candidate in &description.candidates {
            if let Ok(ip) = candidate.host.parse() {
                self.add_candidate(SocketAddr::new(ip, candidate.port));
            }
        }
    }

    /// Returns whether it is new, and could still be used.
    pub fn add_candidate(&mut self, address: SocketAddr) -> bool {
        let is_new = !self.is_selected && !self.candidates.contains(&address);
        self.candidates.extend(is_new.then_some(address));
        is_new
    }

    /// The handshake has moved on with a packet from `address`.
    pub fn select(&mut self, address: SocketAddr) {
        (self.candidates, self.is_selected) = (vec![address], true);
    }

    pub fn is_selected(&self) -> bool {
        self.is_selected
    }

    /// Where checks go.
    pub fn candidates(&self) -> &[SocketAddr] {
        &self.candidates
    }

    /// Where data goes.
    pub fn path(&self) -> SocketAddr {
        self.candidates[0]
    }
}
