//! A ticket that is shown over HTTP, with one request, where there may be no tracker to give a pass.

use std::net::IpAddr;

use super::sighting::TicketUse;
use super::{HolderKey, TicketPolicy, seal};
use crate::wire::{Denial, SealedRequest, SealedTicket};
use crate::{SigningKey, StreamKey, Ticket};

/// Whoever hears a proof can repeat its request, but make no other.
fn cookie_for(request: &str) -> u64 {
    let hash = blake3::derive_key("swarmcast request with a ticket", request.as_bytes());
    u64::from_be_bytes(*hash.first_chunk().expect("a hash has 32 bytes"))
}

/// Seals `ticket` to the origins of `stream`. The `entropy` must be fresh.
pub fn prove_ticket(
    ticket: &Ticket,
    stream: &StreamKey,
    request: &str,
    entropy: &[u8; 32],
) -> Option<Vec<u8>> {
    let sealed = seal::seal(ticket, &SigningKey::from_bytes(entropy), stream, cookie_for(request))?;
    Some([&sealed.holder[..], &sealed.ticket.0].concat())
}

impl TicketPolicy {
    /// What to count, if `proof` was made for this `request` from a ticket that is good at `unix_s`.
    pub fn check_proof(
        &self,
        key: &SigningKey,
        (proof, request): (&[u8], &str),
        from: IpAddr,
        unix_s: u64,
    ) -> Result<TicketUse, Denial> {
        let open = || {
            let (&holder, ticket) = proof.split_first_chunk()?;
            let (_, secret) = HolderKey::agree_with_ticket_key(key, &StreamKey(holder), &holder)?;
            let sealed = SealedRequest { holder, ticket: SealedTicket(ticket.to_vec()) };
            seal::open(&sealed, &secret, cookie_for(request))
        };
        let why = if proof.is_empty() { Denial::Missing } else { Denial::Invalid };
        let ticket = open().ok_or(why)?.ticket;
        let claims = self.check(&ticket, &key.stream(), unix_s)?;
        Ok(TicketUse::new(&ticket, claims.expires_s, from))
    }
}
