//! Counts the networks at which each ticket is used, whether for passes, for HLS or for old video.

use std::collections::HashMap;

use super::network;
use super::sighting::TicketUse;
use crate::wire::Denial;
use crate::{Instant, TimeDelta};

/// A ticket works from this many networks: enough for one person's home and phone, and too few for
/// a ticket that has been published.
pub const NETWORKS_PER_TICKET: usize = 5;
/// How long a silent caller is remembered. It is longer than any interval between a viewer's
/// requests.
pub(super) const MEMORY: TimeDelta = TimeDelta::secs(90);
/// A ticket's silent networks give way to new ones no more often than this. Browsers in a large swarm
/// watch in silence, so a published ticket gains a viewer each time. See journal 806.
const LAPSE_INTERVAL: TimeDelta = TimeDelta::secs(300);
/// The most tickets whose use is tracked. Once the table is full, sharing is no longer detected.
const MAX_TICKETS: usize = 1 << 21;

struct Uses {
    expires_s: u64,
    networks: Vec<Use>,
    next_lapse: Instant,
}

struct Use {
    network: u64,
    /// How the key of the last holder there begins.
    holder: [u8; 8],
    /// When that holder last called, or any whose home it is.
    seen: Instant,
}

/// Where each of a stream's tickets has been used.
#[derive(Default)]
pub struct TicketUses {
    /// By a ticket's id.
    uses: HashMap<[u8; 8], Uses>,
}

impl TicketUses {
    /// Counts a use, while no origin runs to do so.
    pub fn note(&mut self, now: Instant, it: TicketUse) -> Result<(), Denial> {
        self.note_exchange(now, (it.ticket, it.expires_s), it.holder(), it.network)
    }

    /// Whether that ticket has been accepted before.
    pub fn knows(&self, it: TicketUse) -> bool {
        self.uses.contains_key(&it.ticket)
    }

    /// A `holder` has shown its pass for a `ticket`, perhaps at its `home`.
    pub(super) fn note_use(
        &mut self,
        now: Instant,
        ticket: [u8; 8],
        holder: [u8; 8],
        home: Option<u64>,
    ) {
        let Some(uses) = self.uses.get_mut(&ticket) else { return };
        let home = home.and_then(|it| uses.find(it)).map(|(index, _)| index);
        for (index, it) in uses.networks.iter_mut().enumerate() {
            if it.holder == holder || Some(index) == home {
                it.seen = now;
            }
        }
    }

    /// A `ticket` that `expires_s` then is to be exchanged, for a `holder` at its `home`.
    pub(super) fn note_exchange(
        &mut self,
        now: Instant,
        (ticket, expires_s): ([u8; 8], u64),
        holder: [u8; 8],
        home: u64,
    ) -> Result<(), Denial> {
        if self.uses.len() >= MAX_TICKETS && !self.uses.contains_key(&ticket) {
            return Ok(());
        }
        let unused = Uses { expires_s, networks: Vec::new(), next_lapse: now };
        self.uses.entry(ticket).or_insert(unused).add(Use { network: home, holder, seen: now })
    }

    /// Undoes that.
    pub(super) fn forget(&mut self, ticket: [u8; 8], home: u64) {
        self.uses.entry(ticket).and_modify(|uses| uses.networks.retain(|it| it.network != home));
    }

    /// Drops the tickets that have expired by `unix_s`.
    pub fn forget_expired(&mut self, unix_s: u64) {
        self.uses.retain(|_, uses| uses.expires_s > unix_s);
    }
}

impl Uses {
    fn find(&self, new: u64) -> Option<(usize, u64)> {
        network::find(self.networks.iter().map(|it| it.network), new)
    }

    /// A holder counts once, wherever its requests come from. Where its pass is shown is counted apart, and a
    /// listener can have it seal the ticket for any number of the listener's addresses. See journal 322.
    fn add(&mut self, new: Use) -> Result<(), Denial> {
        let now = new.seen;
        if let Some(same) = self.networks.iter_mut().find(|it| it.holder == new.holder) {
            same.seen = now;
            return Ok(());
        }
        if let Some((index, network)) = self.find(new.network) {
            self.networks[index] = Use { network, ..new };
            return Ok(());
        }
        if self.networks.len() == NETWORKS_PER_TICKET {
            self.networks.sort_by_key(|it| it.seen);
            if now - self.networks[0].seen < MEMORY || now < self.next_lapse {
                return Err(Denial::Shared);
            }
            self.networks.remove(0);
            self.next_lapse = now + LAPSE_INTERVAL;
        }
        self.networks.push(new);
        Ok(())
    }
}
