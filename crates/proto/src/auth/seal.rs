//! Sealing a ticket to the stream's key, so that whoever hears it on its way cannot use it. See journal 317.
//!
//! The origin's cookie is the nonce, so a copy of the request opens from no other address. A holder
//! seals only one ticket, so a nonce that is used again gives nothing away.

use crate::connection::{TAG_LEN, aead};
use crate::wire::{CredentialRequest, SealedRequest, SealedTicket};
use crate::{SigningKey, StreamKey, Ticket};

/// The key that a holder and the origin share. Each has one `secret`, and the `other`'s public key.
fn shared_key(secret: &SigningKey, other: &StreamKey, holder: &[u8; 32]) -> Option<[u8; 32]> {
    let material = [secret.agree(other)?, *holder];
    Some(blake3::derive_key("swarmcast sealed ticket", material.as_flattened()))
}

fn nonce(cookie: u64) -> [u8; 12] {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&cookie.to_be_bytes());
    nonce
}

/// `None` if `stream` is no public key at all.
pub(super) fn seal(
    ticket: &Ticket,
    key: &SigningKey,
    stream: &StreamKey,
    cookie: u64,
) -> Option<SealedRequest> {
    let (holder, mut bytes) = (key.stream().0, ticket.as_str().as_bytes().to_vec());
    let tag = aead::seal(&shared_key(key, stream, &holder)?, nonce(cookie), &[], &mut bytes);
    bytes.extend(tag);
    Some(SealedRequest { holder, ticket: SealedTicket(bytes) })
}

/// `None` unless its holder sealed it to `key`, with this `cookie`.
pub(super) fn open(
    SealedRequest { holder, ticket }: &SealedRequest,
    key: &SigningKey,
    cookie: u64,
) -> Option<CredentialRequest> {
    let (text, &tag) = ticket.0.split_last_chunk::<TAG_LEN>()?;
    let (key, mut text) = (shared_key(key, &StreamKey(*holder), holder)?, text.to_vec());
    aead::open(&key, nonce(cookie), &[], &mut text, tag).then_some(())?;
    Some(CredentialRequest { holder: *holder, ticket: str::from_utf8(&text).ok()?.parse().ok()? })
}
