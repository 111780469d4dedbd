//! Finding the other origin by its name, and noticing when the two change places.

use std::net::SocketAddr;

use swarmcast_node::bootstrap::{DnsRefresh, nowhere, resolve};
use swarmcast_proto::Origin;

use crate::clock;

/// Follows the other origin of a pair.
pub struct PartnerWatch {
    name: String,
    dns: DnsRefresh,
    was_active: bool,
}

impl PartnerWatch {
    /// Looks `name` up, for a socket that is `bound` here. Either origin may start first, so the name need not exist yet.
    pub fn find(name: String, bound: SocketAddr) -> (SocketAddr, Self) {
        let address = resolve(&name, Some(bound)).map_or(nowhere(bound), |found| found[0]);
        let dns = DnsRefresh::new(&name, address, clock::now());
        (address, Self { name, dns, was_active: false })
    }

    pub(super) fn name(&self) -> &str {
        &self.name
    }

    /// Looks the name up again while the partner or its copy is not heard, since it may have moved.
    /// Heartbeats are answered wherever they come from, so they alone do not show that the address is right.
    pub(super) fn follow_address(&mut self, origin: &mut Origin) {
        let now = clock::now();
        if origin.hears_partner(now) && origin.copier().is_some_and(|it| it.is_linked(now)) {
            self.dns.postpone(now);
        }
        if let Some((address, _)) = self.dns.poll(now) {
            origin.set_partner(address);
        }
    }

    /// Whether `origin` is active, if that has changed since the last call.
    pub(super) fn poll_change(&mut self, origin: &Origin) -> Option<bool> {
        let is_active = origin.is_active();
        (std::mem::replace(&mut self.was_active, is_active) != is_active).then_some(is_active)
    }
}
