//! The host candidates by which peers on one LAN find each other.
//!
//! A browser hides its private address behind an mDNS name, which only another browser on the same
//! LAN can resolve. A native node resolves no names. It offers its private address to browsers in its
//! own prefix, and learns theirs from their checks.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use swarmcast_proto::webrtc::{Candidate, Description};

use super::stand_in;

/// One host's place on a LAN.
#[derive(Clone, Copy)]
pub struct Lan {
    /// The address that the LAN shares, which tells it from every other.
    pub public: Ipv4Addr,
    pub local: SocketAddr,
}

impl Lan {
    /// A browser's candidate. Its name is as long as a real one, and holds what mDNS would answer.
    pub fn named_candidate(self) -> Candidate {
        let SocketAddr::V4(local) = self.local else { unreachable!("a LAN has only IPv4") };
        let host = format!("{:028x}{:08x}.local", self.public.to_bits(), local.ip().to_bits());
        Candidate { host, port: local.port() }
    }

    /// What a native node offers to `peer`.
    pub fn candidate_for(self, peer: SocketAddr) -> Option<Candidate> {
        let SocketAddr::V4(peer) = stand_in::real(peer) else { return None };
        (peer.ip().octets()[..3] == self.public.octets()[..3]).then(|| self.local.into())
    }

    /// The address behind the name in `description`, if its maker is on this LAN.
    pub fn resolve(self, description: &Description) -> Option<SocketAddr> {
        description.candidates.iter().find_map(|Candidate { host, port }| {
            let name = u128::from_str_radix(host.strip_suffix(".local")?, 16).ok()?;
            let address = SocketAddrV4::new(Ipv4Addr::from_bits(name as u32), *port);
            (name >> 32 == self.public.to_bits().into()).then_some(address.into())
        })
    }
}
