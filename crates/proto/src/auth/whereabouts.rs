//! Where each ticket's passes are being shown. Counting only where a ticket is exchanged would let
//! its buyer fetch passes for any number of friends. See journal 647.

use std::collections::HashMap;
use std::net::IpAddr;

use super::issuer::{NETWORKS_PER_TICKET, network_of};
use crate::Instant;
use crate::wire::Denial;

/// The most tickets that are followed. Once the table is full, sharing is no longer detected.
const MAX_TICKETS: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Whereabouts {
    /// By a ticket's id, each of its networks and when a pass last came from there.
    networks: HashMap<[u8; 8], Vec<(u64, Instant)>>,
}

impl Whereabouts {
    /// Notes a pass that is shown `now`, unless too many other networks have shown one `since` then.
    pub fn note(
        &mut self,
        ticket: [u8; 8],
        from: IpAddr,
        now: Instant,
        since: Instant,
    ) -> Result<(), Denial> {
        if self.networks.len() >= MAX_TICKETS && !self.networks.contains_key(&ticket) {
            return Ok(());
        }
        let (networks, network) = (self.networks.entry(ticket).or_default(), network_of(from));
        networks.retain(|&(other, seen)| other != network && seen > since);
        if networks.len() == NETWORKS_PER_TICKET {
            return Err(Denial::Shared);
        }
        networks.push((network, now));
        Ok(())
    }

    pub fn forget_before(&mut self, since: Instant) {
        self.networks.retain(|_, networks| networks.iter().any(|&(_, seen)| seen > since));
    }
}
