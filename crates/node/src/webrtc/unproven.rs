//! What a channel may send to an address before the DTLS handshake has proved it. See journal 238.
//!
//! ICE-lite makes no checks of its own, so whoever has made an offer can send a check and a hello in
//! anyone's name. As in QUIC (RFC 9000, section 8.1), an address gets three times what came from it.

use std::net::SocketAddr;

use swarmcast_proto::connection::ip_len;

const AMPLIFICATION: usize = 3;
/// A tab checks from each of its networks.
const MAX_PATHS: usize = 4;

/// The addresses that a tab's checks have come from.
#[derive(Default)]
pub(super) struct CheckedPaths {
    /// Each with the IP bytes that it may yet be sent.
    credits: Vec<(SocketAddr, usize)>,
    /// The latest datagram that had too little credit. It would otherwise wait for DTLS's next timeout.
    withheld: Option<(SocketAddr, Vec<u8>)>,
}

impl CheckedPaths {
    /// Returns whether there was room for another.
    pub fn add(&mut self, path: SocketAddr) -> bool {
        let has_room = self.credits.len() < MAX_PATHS;
        self.credits.extend(has_room.then_some((path, 0)));
        has_room
    }

    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.credits.iter().map(|&(path, _)| path)
    }

    fn credit(&mut self, path: SocketAddr) -> Option<&mut usize> {
        self.credits.iter_mut().find(|(known, _)| *known == path).map(|(_, credit)| credit)
    }

    /// A datagram of `len` has come `from` there.
    pub fn on_received(&mut self, from: SocketAddr, len: usize) {
        if let Some(credit) = self.credit(from) {
            *credit = credit.saturating_add(AMPLIFICATION * ip_len(from, len));
        }
    }

    /// Whether a datagram of `len` may go `to` there. If so, it is counted.
    pub fn take(&mut self, to: SocketAddr, len: usize) -> bool {
        let Some(credit) = self.credit(to) else { return false };
        credit.checked_sub(ip_len(to, len)).map(|left| *credit = left).is_some()
    }

    /// Keeps `datagram` until [`Self::poll`] finds credit for it.
    pub fn withhold(&mut self, to: SocketAddr, datagram: &[u8]) {
        self.withheld = Some((to, datagram.to_vec()));
    }

    /// What was withheld, if it may go now.
    pub fn poll(&mut self) -> Option<(SocketAddr, Vec<u8>)> {
        let (to, len) = self.withheld.as_ref().map(|(to, datagram)| (*to, datagram.len()))?;
        self.take(to, len).then(|| self.withheld.take())?
    }
}
