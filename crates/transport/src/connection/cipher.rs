//! The cryptography that connections need, as a trait so that a simulator can stand in for it.

use crate::{CONNECTION_OVERHEAD, PeerKey, StreamKey};

/// The bytes in the clear at the front of a sealed packet.
pub const HEADER_LEN: usize = 6;
/// The bytes that an authentication tag costs.
pub const TAG_LEN: usize = CONNECTION_OVERHEAD - HEADER_LEN;
const EPHEMERAL_LEN: usize = 32;

/// What an initiator tells a parent in the handshake.
pub type InitPayload = [u8; 4];
/// What a parent tells an initiator in the handshake.
pub type ResponsePayload = [u8; 22];
/// An [`InitPayload`] that only the parent can read.
pub type SealedInit = [u8; EPHEMERAL_LEN + size_of::<InitPayload>() + TAG_LEN];
/// A [`ResponsePayload`] that only the parent can have written.
pub type SealedResponse = [u8; EPHEMERAL_LEN + size_of::<ResponsePayload>() + TAG_LEN];

/// One node's identity, with a one-round-trip handshake and a packet cipher.
///
/// Each `entropy` is secret and fresh, and is all the randomness an implementation may use.
pub trait Cipher: Send + Sized {
    /// An initiator's state while it waits for the response.
    type Attempt: Send;
    /// One end's keys for a connection.
    type Session: Send;

    /// How many of the [`TAG_LEN`] bytes are really sent. Only a simulator's cipher sends fewer,
    /// and the network is still charged for all.
    const CARRIED_TAG_LEN: usize;

    /// An identity that shakes hands only with nodes of the same `stream`.
    fn new(entropy: [u8; 32], stream: StreamKey) -> Self;

    /// The public half of the identity.
    fn key(&self) -> PeerKey;

    /// Starts a handshake that only the owner of `to` can answer.
    fn connect(
        &self,
        entropy: [u8; 32],
        to: PeerKey,
        payload: InitPayload,
    ) -> Option<(Self::Attempt, SealedInit)>;

    /// Answers a handshake, unless it was meant for another key or stream.
    fn answer(
        &self,
        entropy: [u8; 32],
        init: &SealedInit,
        payload: ResponsePayload,
    ) -> Option<(Self::Session, InitPayload, SealedResponse)>;

    /// Ends a handshake. After a forged response, the attempt can still take the true one.
    fn finish(
        attempt: &mut Self::Attempt,
        response: &SealedResponse,
    ) -> Option<(Self::Session, ResponsePayload)>;

    /// Encrypts `body` in place and writes the carried part of its `tag`.
    fn seal(session: &Self::Session, counter: u64, header: &[u8], body: &mut [u8], tag: &mut [u8]);

    /// Decrypts `body` in place, and says whether the other end of `session` sealed it.
    /// If not, `body` is left as rubbish.
    fn open(
        session: &Self::Session,
        counter: u64,
        header: &[u8],
        body: &mut [u8],
        tag: &[u8],
    ) -> bool;
}
