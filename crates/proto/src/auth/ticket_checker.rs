//! The costly half of issuing a pass: a key agreement, a signature checked and a signature made.
//!
//! It keeps no state, so any thread can do it. Counting a ticket's networks is the [`issuer`](super::issuer)'s part.

use super::{HolderKey, TicketPolicy, seal};
use crate::wire::{Credential, Delegation, Denial, SealedRequest, SignedExtensions, pass_fields};
use crate::{Claims, SigningKey, StreamKey};

/// A ticket that has been opened.
pub(super) struct Opened {
    pub key: HolderKey,
    /// A hash of the ticket.
    pub id: [u8; 8],
    pub claims: Result<Claims, Denial>,
}

#[derive(Clone)]
pub(crate) struct TicketChecker {
    /// The stream's, or else the one in `delegation`.
    pub key: SigningKey,
    pub delegation: Option<Delegation>,
    pub policy: TicketPolicy,
}

impl TicketChecker {
    /// `None` unless the ticket's holder sealed it to our key, with this `cookie`.
    pub(super) fn open(
        &self,
        sealed: &SealedRequest,
        cookie: u64,
        (stream, unix_s): (&StreamKey, u64),
    ) -> Option<Opened> {
        let holder = &sealed.holder;
        let (key, ticket_key) =
            HolderKey::agree_with_ticket_key(&self.key, &StreamKey(*holder), holder)?;
        let ticket = seal::open(sealed, &ticket_key, cookie)?.ticket;
        let id = super::ticket_id(&ticket);
        Some(Opened { key, id, claims: self.policy.check(&ticket, stream, unix_s) })
    }

    pub(super) fn key_with(&self, holder: &[u8; 32]) -> Option<HolderKey> {
        HolderKey::agree(&self.key, &StreamKey(*holder), holder)
    }

    /// A pass for a `holder` that was first heard from the network `home`.
    pub(super) fn sign(
        &self,
        opened: &Opened,
        (holder, home): ([u8; 32], u64),
        (stream, issued_s): (&StreamKey, u64),
    ) -> Result<Credential, Denial> {
        let &Claims { expires_s, relay, .. } = opened.claims.as_ref().map_err(|&why| why)?;
        let (mut extensions, paid) = (SignedExtensions::default(), self.policy.required);
        if paid {
            extensions.set(pass_fields::TICKET_ID, &opened.id);
            extensions.set(pass_fields::HOME, &opened.key.home_tag(home));
        }
        self.delegation.inspect(|it| extensions.set(pass_fields::DELEGATION, it));
        let signature = [0; 64];
        let pass = Credential { holder, issued_s, expires_s, relay, paid, extensions, signature };
        Ok(Credential { signature: self.key.sign(&pass.signed_bytes(stream)), ..pass })
    }
}
