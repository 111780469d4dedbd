//! IP prefixes: the unit in which trust is rationed, since keys and ports cost nothing.

use std::net::{IpAddr, SocketAddr};

/// How a browser's stand-in address begins. The IETF has reserved the block, so no real host is in it.
pub(crate) const TAB_PREFIX: u16 = 0x157;
/// Limits on one prefix's share of a table always allow it at least this many entries.
pub const LEAST_SHARE: usize = 3;

/// A public /24 or /48. An IPv4 prefix is the last three bytes, after three zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct IpPrefix(pub [u8; 6]);

/// Whoever gets one vote or one share: a public prefix, or one socket on our own network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Principal {
    /// All the hosts in a public prefix.
    Prefix(IpPrefix),
    /// One address and port on a private network.
    Local(IpAddr, u16),
}

impl Principal {
    /// The one that `address` counts towards.
    pub fn of(address: SocketAddr) -> Self {
        IpPrefix::of(address).map_or(Self::Local(address.ip(), address.port()), Self::Prefix)
    }
}

/// The prefixes that servers have seen a node in: one for each version of IP.
#[derive(Clone, Copy, Debug, Default)]
pub struct HomePrefixes([Option<IpPrefix>; 2]);

impl HomePrefixes {
    /// A server has seen us at `address`.
    pub fn note(&mut self, address: SocketAddr) {
        self.0[usize::from(address.is_ipv6())] = IpPrefix::of(address);
    }

    /// Whether no server has seen us at a public address.
    pub fn is_empty(&self) -> bool {
        self.0 == [None; 2]
    }

    /// Whether `address` is in one of them.
    pub fn contains(&self, address: SocketAddr) -> bool {
        IpPrefix::of(address).is_some_and(|prefix| self.0.contains(&Some(prefix)))
    }

    /// The prefix that `address` is rationed by, which is `None` if it is one of ours. A prefix may
    /// feed itself freely, since a liar there can then hurt only those who share it.
    pub fn foreign(&self, address: SocketAddr) -> Option<IpPrefix> {
        IpPrefix::of(address).filter(|_| !self.contains(address))
    }
}

/// From where an address can be reached.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    /// It is not the address of a single host: multicast, reserved or unspecified.
    Nobody,
    Machine,
    Private,
    Public,
}

fn scope(ip: IpAddr) -> Scope {
    match ip.to_canonical() {
        ip if ip.is_loopback() => Scope::Machine,
        IpAddr::V4(ip) => match ip.octets() {
            [0 | 224.., ..] => Scope::Nobody,
            // The inside of a carrier's NAT.
            [100, 64..128, ..] => Scope::Private,
            _ if ip.is_private() || ip.is_link_local() => Scope::Private,
            _ => Scope::Public,
        },
        IpAddr::V6(ip) => match ip.segments()[0] {
            0x2000..0x4000 | TAB_PREFIX => Scope::Public,
            0xfc00..0xff00 => Scope::Private,
            _ => Scope::Nobody,
        },
    }
}

impl IpPrefix {
    /// Whether it is a /24.
    pub fn is_ipv4(self) -> bool {
        self.0[..3] == [0; 3]
    }

    /// The /16 or /32 that it is in. One owner may have all of that.
    pub fn block(self) -> Self {
        let len = if self.is_ipv4() { 5 } else { 4 };
        Self(std::array::from_fn(|index| if index < len { self.0[index] } else { 0 }))
    }

    /// Whether `address` is in a prefix with any of `others`.
    pub fn is_shared(address: SocketAddr, others: &[SocketAddr]) -> bool {
        Self::of(address)
            .is_some_and(|prefix| others.iter().any(|&other| Self::of(other) == Some(prefix)))
    }

    /// `None` for hosts on our own network, which are not limited. A browser is in the prefix of its
    /// real address.
    pub fn of(address: SocketAddr) -> Option<Self> {
        if is_tab(address) {
            return prefix_of_tab(address);
        }
        (scope(address.ip()) == Scope::Public).then(|| match address.ip().to_canonical() {
            IpAddr::V4(ip) => {
                let [a, b, c, _] = ip.octets();
                Self([0, 0, 0, a, b, c])
            }
            IpAddr::V6(ip) => Self(std::array::from_fn(|index| ip.octets()[index])),
        })
    }
}

/// Whether `address` stands for a tab, which only a data channel or a WebSocket reaches.
#[inline]
pub fn is_tab(address: SocketAddr) -> bool {
    matches!(address.ip(), IpAddr::V6(ip) if ip.segments()[0] == TAB_PREFIX)
}

/// Whether packets to `address` go by IPv6. A stand-in only looks as if they did.
pub fn is_ipv6(address: SocketAddr) -> bool {
    address.is_ipv6() && !is_tab(address)
}

/// Whether `address` is that of a real host on the internet.
pub fn is_public(address: SocketAddr) -> bool {
    !is_tab(address) && scope(address.ip()) == Scope::Public
}

/// The prefix of the real address that a tab's stands for, unless that is on a private network.
fn prefix_of_tab(address: SocketAddr) -> Option<IpPrefix> {
    let IpAddr::V6(ip) = address.ip() else { return None };
    let prefix = std::array::from_fn(|index| ip.octets()[2 + index]);
    (prefix != [0; 6]).then_some(IpPrefix(prefix))
}

/// Whether `address` is in the same private /24 as our own, `local`.
pub fn is_on_link(address: SocketAddr, local: SocketAddr) -> bool {
    let (SocketAddr::V4(address), SocketAddr::V4(local)) = (address, local) else { return false };
    let [a, b, c, host] = address.ip().octets();
    let is_unicast = host != 0 && host != u8::MAX && address.port() != 0;
    is_unicast && local.ip().is_private() && local.ip().octets().starts_with(&[a, b, c])
}

/// Whether we may send to an `address` that an untrusted node has named. It must be no more private
/// than the origin's, so that nobody on the internet can aim us at our own network.
pub fn may_contact(address: SocketAddr, origin: SocketAddr) -> bool {
    let least = match scope(origin.ip()) {
        // What is sent to the unspecified address reaches this machine.
        _ if origin.ip().is_unspecified() => Scope::Machine,
        // Something stands for it, as NAT64's `64:ff9b::/96` does, so it may be anywhere.
        Scope::Nobody => Scope::Public,
        known => known,
    };
    address.port() != 0 && scope(address.ip()) >= least
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_origin_behind_nat64_opens_no_private_address() {
        let allows = |address: &str, origin: &str| {
            may_contact(address.parse().unwrap(), origin.parse().unwrap())
        };
        for origin in ["[64:ff9b::c000:201]:443", "[64:ff9b:1::c000:201]:443"] {
            for private in ["127.0.0.1:53", "10.0.0.1:53", "[fd00::1]:53", "[64:ff9b::a00:1]:53"] {
                assert!(!allows(private, origin), "{private} by {origin}");
            }
            assert!(allows("[2001:db8::1]:7350", origin));
        }
    }
}
