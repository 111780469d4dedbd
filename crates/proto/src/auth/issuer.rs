//! Counts the networks at which each ticket is exchanged for passes.

use std::collections::HashMap;
use std::net::IpAddr;

use super::first_seen::FirstSeen;
use super::{TicketChecker, TicketPolicy};
use crate::wire::Denial;
use crate::{Instant, SigningKey, TimeDelta};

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

pub(crate) struct CredentialIssuer {
    pub checker: TicketChecker,
    /// Where each ticket has been used, by its id.
    uses: HashMap<[u8; 8], Uses>,
    first_seen: FirstSeen,
}

/// An IPv4 address, or the /64 within which an IPv6 host picks addresses at will.
pub fn network_of(ip: IpAddr) -> u64 {
    match ip.to_canonical() {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => (ip.to_bits() >> 64) as u64,
    }
}

pub(super) fn beginning_of(holder: &[u8; 32]) -> [u8; 8] {
    *holder.first_chunk().expect("a key has 32 bytes")
}

impl CredentialIssuer {
    pub fn new(key: SigningKey, policy: TicketPolicy) -> Self {
        let checker = TicketChecker { key, delegation: None, policy };
        Self { checker, uses: HashMap::new(), first_seen: FirstSeen::default() }
    }

    /// Notes a sealed request in the name of `holder`, whether or not its address is proved.
    /// Returns the holder's home network.
    pub fn note_caller(&mut self, holder: &[u8; 32], from: IpAddr) -> u64 {
        let network = network_of(from);
        if self.checker.policy.required { self.first_seen.note(holder, network) } else { network }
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
        let is_its = |it: &&mut Use| it.holder == holder || Some(it.network) == home;
        uses.networks.iter_mut().filter(is_its).for_each(|it| it.seen = now);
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

    pub(super) fn forget_expired(&mut self, unix_s: u64) {
        self.uses.retain(|_, uses| uses.expires_s > unix_s);
    }
}

impl Uses {
    /// A holder counts once, wherever its requests come from. Where its pass is shown is counted apart, and a
    /// listener can have it seal the ticket for any number of the listener's addresses. See journal 322.
    fn add(&mut self, new: Use) -> Result<(), Denial> {
        let now = new.seen;
        if let Some(same) = self.networks.iter_mut().find(|it| it.holder == new.holder) {
            same.seen = now;
            return Ok(());
        }
        self.networks.retain(|it| it.network != new.network);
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
