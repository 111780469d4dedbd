//! The cryptography that links need, as a trait so that a simulator can stand in for it.

use crate::{LINK_OVERHEAD, LinkKey, StreamKey};

/// The bytes in the clear at the front of a sealed packet.
pub const HEADER_LEN: usize = 6;
/// The bytes that an authentication tag costs.
pub const TAG_LEN: usize = LINK_OVERHEAD - HEADER_LEN;
const EPHEMERAL_LEN: usize = 32;

/// What a dialler tells a supplier in the handshake.
pub type HelloText = [u8; 2];
/// What a supplier tells a dialler in the handshake.
pub type AnswerText = [u8; 20];
/// A [`HelloText`] that only the supplier can read.
pub type HelloBox = [u8; EPHEMERAL_LEN + size_of::<HelloText>() + TAG_LEN];
/// An [`AnswerText`] that only the supplier can have written.
pub type AnswerBox = [u8; EPHEMERAL_LEN + size_of::<AnswerText>() + TAG_LEN];

/// One node's identity, with a one-round-trip handshake and a packet cipher.
///
/// Each `entropy` is secret and fresh, and is all the randomness an implementation may use.
pub trait Cipher: Send + Sized {
    /// A dialler's state while it waits for the answer.
    type Dial: Send;
    /// One end's keys for a link.
    type Session: Send;

    /// How many of the [`TAG_LEN`] bytes travel. The rest are charged as omitted.
    const CARRIED_TAG_LEN: usize;

    /// An identity that shakes hands only with nodes of the same `stream`.
    fn new(entropy: [u8; 32], stream: StreamKey) -> Self;

    /// The public half of the identity.
    fn key(&self) -> LinkKey;

    /// Starts a handshake that only the owner of `to` can answer.
    fn dial(
        &self,
        entropy: [u8; 32],
        to: LinkKey,
        text: HelloText,
    ) -> Option<(Self::Dial, HelloBox)>;

    /// Answers a handshake, unless it was meant for another key or stream.
    fn answer(
        &self,
        entropy: [u8; 32],
        hello: &HelloBox,
        text: AnswerText,
    ) -> Option<(Self::Session, HelloText, AnswerBox)>;

    /// Ends a handshake. After a false answer, `dial` can still take the true one.
    fn finish(dial: &mut Self::Dial, answer: &AnswerBox) -> Option<(Self::Session, AnswerText)>;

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
