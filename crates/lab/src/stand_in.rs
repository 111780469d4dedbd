//! Cheap stand-ins for cryptography, so that a simulator can spend its time on the protocol.
//!
//! They cost the same bytes as the real thing and catch the same mix-ups: a wrong key, stream or
//! session, or a signed message that was changed. They keep nothing secret, and stop no attacker
//! who knows how they work.

use swarmcast_proto::connection::{
    Cipher, InitPayload, ResponsePayload, SealedInit, SealedResponse,
};
use swarmcast_proto::simulation::Signatures;
use swarmcast_proto::{PeerKey, Signature, StreamKey};

/// Stands in for Ed25519, with a 64-bit checksum of the key and the message.
#[derive(Clone, Copy, Debug)]
pub struct StandInSignatures;

impl Signatures for StandInSignatures {
    fn sign(&self, key: &[u8; 32], message: &[u8]) -> Option<Signature> {
        Some(padded(checksum(checksum(0, key), message), &[]))
    }
}

/// Stands in for Noise. Bodies are neither hidden nor read; four bytes of each tag are carried, to
/// tie the packet to its session, direction and counter.
#[derive(Clone, Copy, Debug)]
pub struct StandInCipher {
    key: PeerKey,
    stream: u64,
}

/// One end of a stand-in link.
#[derive(Clone, Copy, Debug)]
pub struct StandInSession {
    sending: u32,
    receiving: u32,
}

impl StandInSession {
    fn of_initiator(transcript: u64) -> Self {
        Self { sending: transcript as u32, receiving: (transcript >> 32) as u32 }
    }

    fn of_parent(transcript: u64) -> Self {
        Self::of_initiator(transcript.rotate_left(32))
    }
}

impl Cipher for StandInCipher {
    /// A checksum of the handshake so far.
    type Attempt = u64;
    type Session = StandInSession;

    const CARRIED_TAG_LEN: usize = size_of::<u32>();

    fn new(entropy: [u8; 32], stream: StreamKey) -> Self {
        Self { key: PeerKey(entropy), stream: checksum(0, &stream.0) }
    }

    fn key(&self) -> PeerKey {
        self.key
    }

    fn connect(
        &self,
        entropy: [u8; 32],
        to: PeerKey,
        text: InitPayload,
    ) -> Option<(u64, SealedInit)> {
        Some(write_box(checksum(self.stream, &to.0), &entropy, &text))
    }

    fn answer(
        &self,
        entropy: [u8; 32],
        hello: &SealedInit,
        text: ResponsePayload,
    ) -> Option<(StandInSession, InitPayload, SealedResponse)> {
        let (transcript, heard) = read_box(checksum(self.stream, &self.key.0), hello)?;
        let (transcript, answer) = write_box(transcript, &entropy, &text);
        Some((StandInSession::of_parent(transcript), heard, answer))
    }

    fn finish(
        connect: &mut u64,
        answer: &SealedResponse,
    ) -> Option<(StandInSession, ResponsePayload)> {
        let (transcript, heard) = read_box(*connect, answer)?;
        Some((StandInSession::of_initiator(transcript), heard))
    }

    #[inline]
    fn seal(session: &StandInSession, counter: u64, _: &[u8], _: &mut [u8], tag: &mut [u8]) {
        tag.copy_from_slice(&(session.sending ^ counter as u32).to_le_bytes());
    }

    #[inline]
    fn open(session: &StandInSession, counter: u64, _: &[u8], _: &mut [u8], tag: &[u8]) -> bool {
        tag == (session.receiving ^ counter as u32).to_le_bytes()
    }
}

/// A handshake message is the transcript's new checksum, the text, and the entropy.
fn write_box<const N: usize>(transcript: u64, entropy: &[u8; 32], text: &[u8]) -> (u64, [u8; N]) {
    let mut boxed = padded::<N>(0, text);
    boxed[N - entropy.len()..].copy_from_slice(entropy);
    let transcript = checksum(transcript, &boxed[8..]);
    boxed[..8].copy_from_slice(&transcript.to_le_bytes());
    (transcript, boxed)
}

fn read_box<const N: usize>(transcript: u64, boxed: &[u8]) -> Option<(u64, [u8; N])> {
    let (claimed, rest) = boxed.split_first_chunk()?;
    let transcript = checksum(transcript, rest);
    (*claimed == transcript.to_le_bytes()).then_some((transcript, *rest.first_chunk()?))
}

/// `word`, then `text`, then zeros.
fn padded<const N: usize>(word: u64, text: &[u8]) -> [u8; N] {
    let mut bytes = [0; N];
    bytes[..8].copy_from_slice(&word.to_le_bytes());
    bytes[8..][..text.len()].copy_from_slice(text);
    bytes
}

/// Every step is a bijection, so a change within one word always changes the result.
fn checksum(start: u64, bytes: &[u8]) -> u64 {
    let mix = |sum: u64, word: u64| {
        let product = (sum ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        product ^ product >> 32
    };
    let (words, tail) = bytes.as_chunks();
    let sum = words.iter().map(|&word| u64::from_le_bytes(word)).fold(start, mix);
    let tail = tail.iter().fold(0, |word, &byte| word << 8 | u64::from(byte));
    mix(mix(sum, tail), bytes.len() as u64)
}
