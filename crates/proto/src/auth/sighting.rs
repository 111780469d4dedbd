//! One use of a ticket, as it counts towards the ticket's five networks.

use serde::{Deserialize, Serialize};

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
