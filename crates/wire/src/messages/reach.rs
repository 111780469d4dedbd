//! Which viewers can connect to which. See `journal/78-reachability.md`.

use std::net::SocketAddr;

use crate::format::{Bits, wire_code, wire_struct};

wire_code! {
    /// What stands between a viewer and the IPv4 internet. Each kind can reach fewer than the last.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
    pub enum Nat: u8 as Bits<2> {
        /// Anyone can connect: a public address, a forwarded port or a full cone.
        #[default]
        Open = 0,
        /// One public address for everyone, open only to those it has sent to.
        Cone = 1,
        /// A different public address for each destination.
        Symmetric = 2,
        /// It has no UDP over IPv4.
        Blocked = 3,
    }
}

impl Nat {
    /// Whether hole punching can connect the two.
    pub fn can_reach(self, other: Self) -> bool {
        matches!(
            (self.min(other), self.max(other)),
            (Self::Open, Self::Open | Self::Cone | Self::Symmetric) | (Self::Cone, Self::Cone)
        )
    }
}

wire_struct! {
    /// A viewer's reachability class: what it has in each version of IP.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Reach {
        /// Its IPv4.
        pub nat: Nat,
        /// It has IPv6, which is taken to be behind a stateful firewall.
        pub ipv6: bool,
    }
}

impl Reach {
    /// How many classes there are.
    pub const COUNT: usize = 2 * Nat::ALL.len();

    /// The class of a viewer without IPv6.
    pub const fn ipv4(nat: Nat) -> Self {
        Self { nat, ipv6: false }
    }

    /// Every class, in the order of [`Self::index`].
    pub fn all() -> impl Iterator<Item = Self> {
        Nat::ALL.into_iter().flat_map(|nat| [false, true].map(|ipv6| Self { nat, ipv6 }))
    }

    /// A number below [`Self::COUNT`].
    pub fn index(self) -> usize {
        2 * self.nat as usize + usize::from(self.ipv6)
    }

    /// Whether the two can connect by either version of IP.
    pub fn can_reach(self, other: Self) -> bool {
        self.nat.can_reach(other.nat) || (self.ipv6 && other.ipv6)
    }

    /// Whether `wider` can reach everyone that this class can.
    pub fn is_within(self, wider: Self) -> bool {
        self.nat >= wider.nat && self.ipv6 <= wider.ipv6
    }

    /// Whether two viewers of this class cannot connect, so that it depends on the few open
    /// viewers.
    pub fn is_restricted(self) -> bool {
        !self.can_reach(self)
    }
}

wire_struct! {
    /// An address, and a tracker's cookie to prove that the viewer receives there.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct ProvenAddress {
        /// As that tracker saw it.
        pub address: SocketAddr,
        /// The cookie.
        pub cookie: u64,
    }
}
