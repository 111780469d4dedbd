//! Working out what kind of NAT a viewer is behind, from where others see it.

use std::net::SocketAddr;

use crate::wire::Nat;

pub(crate) struct NatDetector {
    local: SocketAddr,
    /// Our public address, as a tracker sees it.
    public: Option<SocketAddr>,
    nat: Nat,
}

impl NatDetector {
    pub fn new(local: SocketAddr) -> Self {
        Self { local, public: None, nat: Nat::Open }
    }

    pub fn nat(&self) -> Nat {
        self.nat
    }

    pub fn on_seen_by_tracker(&mut self, reflexive_address: SocketAddr) {
        if self.public.replace(reflexive_address).is_none() {
            self.set_local(self.local);
        }
    }

    /// A parent other than the origin saw us at `reflexive_address`.
    pub fn on_seen(&mut self, reflexive_address: SocketAddr) {
        if self.nat != Nat::Open {
            self.nat =
                if self.public == Some(reflexive_address) { Nat::Cone } else { Nat::Symmetric };
        }
    }

    /// Anyone can dial us if trackers see us at `local`. IPv6 homes have no NAT to give them away,
    /// but they have firewalls, which need the same punching.
    pub fn set_local(&mut self, local: SocketAddr) {
        self.local = local;
        if self.public.is_none_or(|public| public == local && local.is_ipv4()) {
            self.nat = Nat::Open;
        } else if self.nat == Nat::Open {
            self.nat = Nat::Cone;
        }
    }
}
