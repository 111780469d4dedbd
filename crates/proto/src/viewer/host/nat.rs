//! Works out a viewer's [`Reach`] from what becomes of its packets. See `journal/78-reachability.md`.
//!
//! Until there is evidence, a NAT is taken for a cone, as most are.

use std::net::SocketAddr;

use crate::prefix::{Principal, is_ipv6};
use crate::wire::{Nat, Reach};

/// Agreeing peers count up to this many, so that a liar or a stale address cannot outvote them.
const MAX_VOTES: i8 = 3;

/// Connections to this many peers by IPv4 show a path, though a browser may not say how they were
/// made. One could be a housemate.
const ENOUGH_PEERS: usize = 2;
/// Bounds the memory for peers, which are only counted against failures.
const MAX_PEERS: usize = 32;

/// Something that a connection attempt has shown. A browser's driver reports these, since only it
/// can see ICE; a native viewer sees them for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathEvent {
    /// A server has told us of a public address of ours.
    PublicAddress {
        /// It is an IPv6 address.
        ipv6: bool,
    },
    /// A peer saw us at the IPv4 address that servers see.
    SameMapping,
    /// A peer saw us at another.
    DifferentMapping,
    /// A peer's packet got through our NAT before we had sent it anything.
    Unsolicited,
    /// We and a peer had each other's addresses, and nothing got through.
    Failed,
}

#[derive(Clone)]
pub(crate) struct NatDetector {
    local: SocketAddr,
    /// Our IPv4 address, as a tracker sees it.
    public: Option<SocketAddr>,
    has_ipv4: bool,
    has_ipv6: bool,
    admits_strangers: bool,
    /// Peers who saw the same mapping, less those who saw another.
    votes: i8,
    /// How many attempts to connect have failed.
    failures: u8,
    pub has_connected: bool,
    /// The first few other viewers that we have connected to, one for each prefix.
    peers: Vec<Principal>,
}

impl NatDetector {
    pub fn new(local: SocketAddr) -> Self {
        Self {
            local,
            public: None,
            has_ipv4: false,
            has_ipv6: false,
            admits_strangers: false,
            votes: 0,
            failures: 0,
            has_connected: false,
            peers: Vec::new(),
        }
    }

    pub fn reach(&self) -> Reach {
        let has_udp = self.has_ipv4 || (self.has_connected && !self.has_ipv6);
        // A peer that has crashed fails us too. Some successes may have been by IPv6, but then we have a path anyway.
        let mostly_fails = usize::from(self.failures) > self.peers.len();
        let nat = match self.votes {
            _ if self.is_open() => Nat::Open,
            _ if self.local.is_ipv6() => Nat::Blocked,
            ..0 => Nat::Symmetric,
            0 if mostly_fails && has_udp => Nat::Symmetric,
            0 if mostly_fails => Nat::Blocked,
            _ => Nat::Cone,
        };
        Reach { nat, ipv6: self.has_ipv6 }
    }

    fn is_open(&self) -> bool {
        self.admits_strangers || self.public == Some(self.local)
    }

    /// Whether the NAT's kind is more than a guess.
    pub fn is_tested(&self) -> bool {
        let has_ipv4_path = !self.has_ipv6 && self.peers.len() >= ENOUGH_PEERS;
        self.votes != 0 || has_ipv4_path || self.is_open() || self.local.is_ipv6()
    }

    pub fn has_public_address(&self) -> bool {
        self.has_ipv4 || self.has_ipv6
    }

    /// Where viewers behind the same NAT can reach us.
    pub fn private_address(&self) -> Option<SocketAddr> {
        self.public.is_some_and(|public| public.ip() != self.local.ip()).then_some(self.local)
    }

    pub fn on_event(&mut self, event: PathEvent) {
        match event {
            PathEvent::PublicAddress { ipv6: true } => self.has_ipv6 = true,
            PathEvent::PublicAddress { ipv6: false } => self.has_ipv4 = true,
            PathEvent::SameMapping => self.votes = (self.votes + 1).min(MAX_VOTES),
            PathEvent::DifferentMapping => self.votes = (self.votes - 1).max(-1),
            PathEvent::Unsolicited => self.admits_strangers = true,
            PathEvent::Failed => self.failures = self.failures.saturating_add(1),
        }
    }

    pub fn on_seen_by_tracker(&mut self, reflexive_address: SocketAddr) {
        self.has_ipv6 |= is_ipv6(reflexive_address);
        if reflexive_address.is_ipv4() {
            (self.has_ipv4, self.public) = (true, Some(reflexive_address));
        }
    }

    /// A peer saw us at `reflexive_address`.
    pub fn on_seen_by_peer(&mut self, reflexive_address: SocketAddr) {
        if self.public == Some(reflexive_address) {
            self.on_event(PathEvent::SameMapping);
        } else if reflexive_address.is_ipv4() && reflexive_address != self.local {
            self.on_event(PathEvent::DifferentMapping);
        }
    }

    /// A handshake has completed, with the origin or with another viewer at `peer`.
    pub fn on_connected(&mut self, peer: Option<SocketAddr>) {
        self.has_connected = true;
        let is_new = |peer: &Principal| self.peers.len() < MAX_PEERS && !self.peers.contains(peer);
        if let Some(peer) = peer.map(Principal::of).filter(is_new) {
            self.peers.push(peer);
        }
    }

    pub fn set_local(&mut self, local: SocketAddr) {
        self.local = local;
    }
}

#[cfg(test)]
mod tests {
    use super::PathEvent::*;
    use super::*;
    use crate::fixtures::address;

    const IPV4: PathEvent = PublicAddress { ipv6: false };
    const IPV6: PathEvent = PublicAddress { ipv6: true };

    fn after(events: &[PathEvent]) -> Reach {
        let mut detector = NatDetector::new(([192, 168, 1, 2], 7).into());
        events.iter().for_each(|&event| detector.on_event(event));
        detector.reach()
    }

    #[test]
    fn failure_means_a_symmetric_nat_only_until_a_peer_shows_otherwise() {
        assert_eq!(after(&[IPV4]).nat, Nat::Cone);
        assert_eq!(after(&[IPV4, Failed]).nat, Nat::Symmetric);
        assert_eq!(after(&[IPV4, Failed, SameMapping, Failed]).nat, Nat::Cone);
    }

    #[test]
    fn a_tab_that_reaches_two_different_peers_needs_no_other_test() {
        let mut detector = NatDetector::new(([192, 168, 1, 2], 7).into());
        let mut is_tested_after = |peer: Option<u16>| {
            detector.on_connected(peer.map(address));
            detector.is_tested()
        };
        let peers = [None, None, Some(1), Some(1), Some(2)];
        assert_eq!(peers.map(&mut is_tested_after), [false, false, false, false, true]);
        let mut nat_after_a_failure = |()| {
            detector.on_event(Failed);
            detector.reach().nat
        };
        assert_eq!([(); 3].map(&mut nat_after_a_failure), [Nat::Cone, Nat::Cone, Nat::Symmetric]);
    }

    #[test]
    fn one_failure_does_not_outweigh_many_connections_of_a_viewer_with_ipv6() {
        let mut detector = NatDetector::new(([192, 168, 1, 2], 7).into());
        (1..=5).for_each(|host| detector.on_connected(Some(address(host))));
        [IPV4, IPV6, Failed].into_iter().for_each(|event| detector.on_event(event));
        assert_eq!(detector.reach().nat, Nat::Cone);
    }

    #[test]
    fn a_lie_about_our_address_is_outvoted() {
        assert_eq!(after(&[IPV4, DifferentMapping]).nat, Nat::Symmetric);
        assert_eq!(after(&[IPV4, SameMapping, SameMapping, DifferentMapping]).nat, Nat::Cone);
        assert_eq!(after(&[IPV4, DifferentMapping, DifferentMapping, SameMapping]).nat, Nat::Cone);
    }

    #[test]
    fn each_version_of_ip_is_judged_alone() {
        assert_eq!(after(&[Failed]), Reach::ipv4(Nat::Blocked));
        assert_eq!(after(&[IPV6, Failed]), Reach { nat: Nat::Blocked, ipv6: true });
        assert_eq!(after(&[IPV4, IPV6, Unsolicited]), Reach { nat: Nat::Open, ipv6: true });
    }
}
