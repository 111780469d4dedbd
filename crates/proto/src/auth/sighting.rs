//! One use of a ticket, as it counts towards the ticket's five networks.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use super::network::network_of;
use crate::Ticket;

/// A good ticket that has been shown over HTTP, by an HLS player or for old video.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TicketUse {
    pub(super) ticket: [u8; 8],
    pub(super) expires_s: u64,
    pub(super) network: u64,
}

impl TicketUse {
    /// A `ticket` that `expires_s` then has come `from` there.
    pub fn new(ticket: &Ticket, expires_s: u64, from: IpAddr) -> Self {
        Self { ticket: super::ticket_id(ticket), expires_s, network: network_of(from) }
    }

    /// It has no key by which to know it at another network, so each network is a holder.
    pub(super) fn holder(self) -> [u8; 8] {
        self.network.to_be_bytes()
    }

    /// It counts both as an exchange, and as a pass that is shown.
    pub(super) fn sightings(self) -> [Sighting; 2] {
        let (Self { ticket, expires_s, network }, holder) = (self, self.holder());
        [Act::Exchange { expires_s }, Act::Show { pass: holder, is_home: true }]
            .map(|act| Sighting { ticket, network, holder, act })
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Sighting {
    /// The ticket's id.
    pub ticket: [u8; 8],
    pub network: u64,
    /// How the holder's key begins.
    pub holder: [u8; 8],
    pub act: Act,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Act {
    /// The ticket is exchanged for a pass. The network is the holder's home.
    Exchange { expires_s: u64 },
    /// The pass whose signature begins so is shown.
    Show { pass: [u8; 8], is_home: bool },
}

impl Sighting {
    /// What all sightings that have one answer have in common.
    pub fn subject(&self) -> ([u8; 8], u64, bool) {
        (self.ticket, self.network, matches!(self.act, Act::Exchange { .. }))
    }

    pub fn is_home(&self) -> bool {
        !matches!(self.act, Act::Show { is_home: false, .. })
    }
}
