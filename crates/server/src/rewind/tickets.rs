//! Who may fetch a paid stream's old video. No tracker need be running, so this counts networks by itself.

use std::collections::HashMap;
use std::net::IpAddr;

use swarmcast_proto::wire::Denial;
use swarmcast_proto::{Instant, NETWORKS_PER_TICKET, TimeDelta, network_of};

/// A network that has asked for nothing for this long no longer counts.
const MEMORY: TimeDelta = TimeDelta::secs(90);

#[derive(Default)]
pub struct TicketUses {
    /// By a ticket's hash: each network that has shown it, and when it last did.
    networks: HashMap<[u8; 32], Vec<(u64, Instant)>>,
    swept: Instant,
}

impl TicketUses {
    pub fn note(&mut self, now: Instant, ticket: [u8; 32], from: IpAddr) -> Result<(), Denial> {
        let is_recent = |&(_, seen): &(u64, Instant)| now - seen < MEMORY;
        if now - self.swept > MEMORY {
            self.swept = now;
            self.networks.retain(|_, networks| networks.iter().any(is_recent));
        }
        let networks = self.networks.entry(ticket).or_default();
        networks.retain(|it| is_recent(it) && it.0 != network_of(from));
        if networks.len() == NETWORKS_PER_TICKET {
            return Err(Denial::Shared);
        }
        networks.push((network_of(from), now));
        Ok(())
    }
}
