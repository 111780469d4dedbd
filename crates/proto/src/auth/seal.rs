//! Sealing a ticket to the stream's key or a tracker's, so that whoever hears it on its way cannot use it. See journal 317.
//!
//! The origin's cookie is in the nonce, so a copy of the request opens from no other address. So is a
//! count of the holder's earlier tickets, so a nonce that is used again gives nothing away.

use super::HolderKey;
use crate::connection::{TAG_LEN, aead};
use crate::wire::{CredentialRequest, SealedRequest, SealedTicket};
use crate::{SigningKey, StreamKey, Ticket};

fn nonce(cookie: u64, renewals: u16) -> [u8; 12] {
    let mut nonce = [0; 12];
    nonce[2..4].copy_from_slice(&renewals.to_be_bytes());
    nonce[4..].copy_from_slice(&cookie.to_be_bytes());
    nonce
}

/// `None` if `server` is no public key at all.
pub(super) fn seal(
    ticket: &Ticket,
    key: &SigningKey,
    server: &StreamKey,
    cookie: u64,
) -> Option<SealedRequest> {
    let holder = key.stream().0;
    let (_, key) = HolderKey::agree_with_ticket_key(key, server, &holder)?;
    Some(seal_with(ticket, 0, holder, &key, cookie))
}

/// The same with a `key` that the `holder` has agreed with the server already.
pub(super) fn seal_with(
    ticket: &Ticket,
    renewals: u16,
    holder: [u8; 32],
    key: &[u8; 32],
    cookie: u64,
) -> SealedRequest {
    let mut bytes = ticket.as_str().as_bytes().to_vec();
    let tag = aead::seal(key, nonce(cookie, renewals), &[], &mut bytes);
    bytes.extend(tag);
    if renewals > 0 {
        bytes.extend(renewals.to_be_bytes());
    }
    SealedRequest { holder, ticket: SealedTicket(bytes) }
}

/// `None` unless its holder sealed it with `key` and this `cookie`.
pub(super) fn open(
    SealedRequest { holder, ticket }: &SealedRequest,
    key: &[u8; 32],
    cookie: u64,
) -> Option<CredentialRequest> {
    let open = |sealed: &[u8], renewals| {
        let (text, &tag) = sealed.split_last_chunk::<TAG_LEN>()?;
        let mut text = text.to_vec();
        aead::open(key, nonce(cookie, renewals), &[], &mut text, tag).then_some(text)
    };
    let (renewed, &renewals) = ticket.0.split_last_chunk()?;
    let text = open(&ticket.0, 0).or_else(|| open(renewed, u16::from_be_bytes(renewals)))?;
    Some(CredentialRequest { holder: *holder, ticket: str::from_utf8(&text).ok()?.parse().ok()? })
}
