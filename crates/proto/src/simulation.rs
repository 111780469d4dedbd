//! What a simulator may stand in for. Only the `simulation` feature gives access to it, and no
//! product turns that on.

use std::ops::Range;

use crate::edge::object::records;
pub use crate::stream::fidelity::{Fidelity, Signatures};
use crate::wire::Denial;
use crate::{Claims, IssuerKey, MalformedTicket, Params, SigningKey, StreamKey, Ticket};

impl Params {
    /// The same tunables, for nodes that work with this `fidelity`.
    pub const fn with_fidelity(self, fidelity: Fidelity) -> Self {
        Self { fidelity, ..self }
    }
}

impl Fidelity {
    /// The bytes that `range` of an `object` stands for.
    pub fn object_len(self, object: &[u8], range: Range<usize>) -> usize {
        let mut end = 0;
        let omitted = records(object, self).filter_map(|(manifest, blocks)| {
            end += manifest.encoded_len() + blocks.len();
            let within = range.end.min(end).saturating_sub(range.start.max(end - blocks.len()));
            let layout = manifest.layout(self)?;
            Some(within / layout.shape.block_len() * usize::from(layout.omitted))
        });
        omitted.sum::<usize>() + range.len()
    }

    /// [`Ticket::mint`], with these signatures.
    pub fn mint_ticket(
        self,
        claims: &Claims,
        stream: &StreamKey,
        key: &SigningKey,
    ) -> Result<Ticket, MalformedTicket> {
        Ticket::mint_with(claims, stream, key, self)
    }

    /// [`Ticket::check`], with these signatures.
    pub fn check_ticket(
        self,
        ticket: &Ticket,
        stream: &StreamKey,
        issuers: &[IssuerKey],
        unix_s: u64,
    ) -> Result<Claims, Denial> {
        ticket.check_with(stream, issuers, unix_s, self)
    }
}
