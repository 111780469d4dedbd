//! Gives passes for tickets, and knows where each ticket is in use.

use std::net::IpAddr;

use super::first_seen::FirstSeen;
use super::network::network_of;
use super::ticket_uses::TicketUses;
use super::{TicketChecker, TicketPolicy};
use crate::SigningKey;

pub(crate) struct CredentialIssuer {
    pub checker: TicketChecker,
    pub uses: TicketUses,
    first_seen: FirstSeen,
}

pub(super) fn beginning_of(holder: &[u8; 32]) -> [u8; 8] {
    *holder.first_chunk().expect("a key has 32 bytes")
}

impl CredentialIssuer {
    pub fn new(key: SigningKey, policy: TicketPolicy) -> Self {
        let checker = TicketChecker { key, delegation: None, policy };
        Self { checker, uses: TicketUses::default(), first_seen: FirstSeen::default() }
    }

    /// Notes a sealed request in the name of `holder`, whether or not its address is proved.
    /// Returns the holder's home network.
    pub fn note_caller(&mut self, holder: &[u8; 32], from: IpAddr) -> u64 {
        let network = network_of(from);
        if self.checker.policy.required { self.first_seen.note(holder, network) } else { network }
    }
}
