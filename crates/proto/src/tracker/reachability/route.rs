//! Which of their addresses two viewers should use to connect.

use std::net::{Ipv6Addr, SocketAddr, SocketAddrV4};

use super::supply::ClassWeights;
use crate::tracker::client_profile::ClientProfile;
use crate::webrtc::is_tab;
use crate::wire::{Nat, Reach, RequestHeader};

/// How a viewer can be reached, besides the address that it calls from. It is kept small, since
/// the table holds one for each viewer.
#[derive(Clone, Copy)]
pub(in crate::tracker) struct Paths {
    pub reach: Reach,
    pub nat_untested: bool,
    ipv6: Option<(Ipv6Addr, u16)>,
    private: Option<SocketAddrV4>,
}

/// A viewer that is to be named parents.
#[derive(Clone, Copy)]
pub(in crate::tracker) struct Caller {
    pub address: SocketAddr,
    pub client: &'static ClientProfile,
    pub paths: Paths,
    /// See [`RequestHeader::distance`].
    pub distance: u8,
    pub admitted: bool,
    pub weights: ClassWeights,
    /// This many of its parents are to be open, since only those can show a symmetric NAT at once.
    pub open_probes: usize,
}

/// The two ends of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::tracker) struct Route {
    pub child: SocketAddr,
    pub parent: SocketAddr,
    /// The parent must be told to expect the child. Setting up a data channel does that by itself.
    pub needs_punch: bool,
}

impl Paths {
    /// The header's IPv6 address must have been proved.
    pub fn new(from: SocketAddr, header: &RequestHeader) -> Self {
        let addresses = [Some(from), header.ipv6_address.map(|it| it.address)];
        let ipv6 = addresses.into_iter().find_map(|address| match address? {
            SocketAddr::V6(it) => Some((*it.ip(), it.port())),
            SocketAddr::V4(_) => None,
        });
        let private = match header.private_address {
            Some(SocketAddr::V4(address)) if address.ip().is_private() => Some(address),
            _ => None,
        };
        let reach = match is_tab(from) {
            true => header.reach,
            false if from.is_ipv6() => Reach { nat: Nat::Blocked, ipv6: true },
            false => Reach { ipv6: ipv6.is_some(), ..header.reach },
        };
        Self { reach, nat_untested: header.nat_untested, ipv6, private }
    }

    /// A native viewer's private address and its IPv6 address, if it has told of them.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.private.map(Into::into).into_iter().chain(self.ipv6.map(Into::into))
    }
}

impl Caller {
    /// A caller to whom all the classes that it can reach are alike.
    pub fn new(address: SocketAddr, header: &RequestHeader) -> Self {
        let paths = Paths::new(address, header);
        let mut weights = ClassWeights::default();
        Reach::all().for_each(|it| weights[it.index()] = paths.reach.can_reach(it).into());
        Self {
            address,
            client: ClientProfile::of(address),
            paths,
            distance: header.distance,
            admitted: header.admitted,
            weights,
            open_probes: 0,
        }
    }

    /// The same viewer, to be named a cone by IPv4. If that connects, its NAT is not symmetric.
    pub fn testing_nat(mut self) -> Self {
        self.weights = ClassWeights::default();
        for ipv6 in [false, !self.paths.reach.ipv6] {
            self.weights[Reach { nat: Nat::Cone, ipv6 }.index()] = 1.0;
        }
        self.paths = Paths { reach: Reach::ipv4(Nat::Cone), ipv6: None, ..self.paths };
        self
    }
}

impl Route {
    /// `None` if the two cannot connect.
    pub fn between(
        (child, ours): (SocketAddr, &Paths),
        (parent, theirs): (SocketAddr, &Paths),
    ) -> Option<Self> {
        let (our_nat, their_nat) = (ours.reach.nat, theirs.reach.nat);
        if is_tab(child) || is_tab(parent) {
            // ICE chooses the addresses. A native viewer sends no checks, so a tab never learns
            // the port that a symmetric NAT gave it.
            let is_hidden = |address, nat| !is_tab(address) && nat == Nat::Symmetric;
            let by_ipv4 = our_nat.can_reach(their_nat)
                && !is_hidden(child, our_nat)
                && !is_hidden(parent, their_nat);
            let connects = by_ipv4 || (ours.reach.ipv6 && theirs.reach.ipv6);
            return connects.then_some(Self { child, parent, needs_punch: false });
        }

        let punched = |child, parent| Self { child, parent, needs_punch: true };
        let by_ipv6 = ours.ipv6.zip(theirs.ipv6).map(|(a, b)| punched(a.into(), b.into()));
        let by_ipv4 = (our_nat.can_reach(their_nat)).then_some(Self {
            child,
            parent,
            needs_punch: their_nat != Nat::Open,
        });
        if child.ip() == parent.ip() {
            // Many NATs do not hairpin.
            let by_lan = ours.private.zip(theirs.private).map(|(a, b)| punched(a.into(), b.into()));
            by_ipv6.or(by_lan).or(by_ipv4)
        } else if their_nat != Nat::Open && (ours.nat_untested || theirs.nat_untested) {
            by_ipv6.or(by_ipv4)
        } else {
            by_ipv4.or(by_ipv6)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::ProvenAddress;

    /// The parent's address that a child is given. Each is its public address, NAT and others.
    fn dialled(child: (&str, Nat, &str), parent: (&str, Nat, &str)) -> Option<String> {
        let [child, parent] = [child, parent].map(|(from, nat, other)| {
            let (from, other) = (from.parse().unwrap(), other.parse::<SocketAddr>().ok());
            let header = RequestHeader {
                reach: Reach::ipv4(nat),
                ipv6_address: other.map(|address| ProvenAddress { address, cookie: 0 }),
                private_address: other,
                ..RequestHeader::default()
            };
            (from, Paths::new(from, &header))
        });
        Route::between((child.0, &child.1), (parent.0, &parent.1)).map(|it| it.parent.to_string())
    }

    #[test]
    fn ipv6_connects_those_whom_ipv4_cannot() {
        let parent = ("2.0.0.2:2", Nat::Cone, "[2001:db8::2]:2");
        let with = |nat, other| dialled(("1.0.0.1:1", nat, other), parent);
        assert_eq!(with(Nat::Cone, "[2001:db8::1]:1").unwrap(), parent.0);
        assert_eq!(with(Nat::Symmetric, "[2001:db8::1]:1").unwrap(), parent.2);
        assert_eq!(with(Nat::Symmetric, ""), None);
        assert_eq!(dialled(("[2001:db8::1]:1", Nat::Open, ""), parent).unwrap(), parent.2);
    }

    #[test]
    fn a_private_address_is_given_only_to_housemates() {
        let parent = ("2.0.0.2:2", Nat::Cone, "192.168.1.2:2");
        let from = |public| dialled((public, Nat::Cone, "192.168.1.3:3"), parent).unwrap();
        assert_eq!(from("2.0.0.2:3"), parent.2);
        assert_eq!(from("2.0.0.3:3"), parent.0);
    }
}
