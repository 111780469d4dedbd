//! The real [`Cipher`]: a Noise NK handshake, then AES-256-GCM if both ends have hardware for it, and
//! otherwise ChaCha20-Poly1305. See journal 5254.

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha20Rng;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::{Builder, HandshakeState, types};

use super::aead::Aes;
use super::cipher::{Cipher, InitPayload, ResponsePayload, SealedInit, SealedResponse, TAG_LEN};
use super::{aead, x25519};
use crate::{PeerKey, StreamKey};

const PATTERN: &str = "Noise_NK_25519_ChaChaPoly_BLAKE2s";
const PROLOGUE_PREFIX: &[u8] = b"swarmcast link 1";

/// `Noise_NK_25519_ChaChaPoly_BLAKE2s`: the parent proves its key, and the initiator has none.
pub struct Noise {
    secret: [u8; 32],
    key: PeerKey,
    prologue: Vec<u8>,
    has_aes: bool,
}

/// A connection's two keys. They are taken out of `snow` because its transport can neither work in place
/// nor authenticate a header.
pub enum Keys {
    ChaCha { sending: [u8; 32], receiving: [u8; 32] },
    Aes(Box<AesKeys>),
}

/// Each has half a kilobyte of tables.
pub struct AesKeys {
    sending: Aes,
    receiving: Aes,
}

impl Keys {
    /// The `response` says which cipher they are for.
    fn of(handshake: &mut HandshakeState, response: &SealedResponse) -> Option<Self> {
        let (up, down) = handshake.dangerously_get_raw_split();
        let (sending, receiving) = if handshake.is_initiator() { (up, down) } else { (down, up) };
        Some(match x25519::is_marked(response) {
            true => Self::Aes(Box::new(AesKeys {
                sending: Aes::new(&sending)?,
                receiving: Aes::new(&receiving)?,
            })),
            false => Self::ChaCha { sending, receiving },
        })
    }
}

impl Noise {
    /// As on a processor that has no AES.
    #[cfg(test)]
    pub(super) fn without_aes(self) -> Self {
        Self { has_aes: false, ..self }
    }

    /// An end that `wants_aes` says so by marking its ephemeral key.
    fn builder(&self, entropy: [u8; 32], wants_aes: bool) -> Option<Builder<'_>> {
        let resolver = Box::new(SeededResolver { entropy, own_key: self.key, marks: wants_aes });
        Builder::with_resolver(PATTERN.parse().ok()?, resolver).prologue(&self.prologue).ok()
    }
}

impl Cipher for Noise {
    type Attempt = Box<HandshakeState>;
    type Session = Keys;

    const CARRIED_TAG_LEN: usize = TAG_LEN;

    fn new(secret: [u8; 32], stream: StreamKey) -> Self {
        let key = PeerKey(x25519::public_key(&secret));
        Self {
            secret,
            key,
            prologue: [PROLOGUE_PREFIX, &stream.0].concat(),
            has_aes: Aes::is_fast(),
        }
    }

    fn key(&self) -> PeerKey {
        self.key
    }

    fn connect(
        &self,
        entropy: [u8; 32],
        to: PeerKey,
        payload: InitPayload,
    ) -> Option<(Self::Attempt, SealedInit)> {
        let builder = self.builder(entropy, self.has_aes)?.remote_public_key(&to.0).ok()?;
        let mut handshake = Box::new(builder.build_initiator().ok()?);
        let init = write(&mut handshake, &payload)?;
        Some((handshake, init))
    }

    fn answer(
        &self,
        entropy: [u8; 32],
        init: &SealedInit,
        payload: ResponsePayload,
    ) -> Option<(Keys, InitPayload, SealedResponse)> {
        let builder = self.builder(entropy, self.has_aes && x25519::is_marked(init))?;
        let builder = builder.local_private_key(&self.secret).ok()?;
        let mut handshake = builder.build_responder().ok()?;
        let heard = read(&mut handshake, init)?;
        let answer = write(&mut handshake, &payload)?;
        Some((Keys::of(&mut handshake, &answer)?, heard, answer))
    }

    fn finish(
        handshake: &mut Self::Attempt,
        answer: &SealedResponse,
    ) -> Option<(Keys, ResponsePayload)> {
        let heard = read(handshake, answer)?;
        Some((Keys::of(handshake, answer)?, heard))
    }

    fn seal(keys: &Keys, counter: u64, header: &[u8], body: &mut [u8], tag: &mut [u8]) {
        tag.copy_from_slice(&match keys {
            Keys::ChaCha { sending, .. } => aead::seal(sending, nonce(counter), header, body),
            Keys::Aes(keys) => keys.sending.seal(nonce(counter), header, body),
        });
    }

    fn open(keys: &Keys, counter: u64, header: &[u8], body: &mut [u8], tag: &[u8]) -> bool {
        let Ok(tag) = tag.try_into() else { return false };
        match keys {
            Keys::ChaCha { receiving, .. } => {
                aead::open(receiving, nonce(counter), header, body, tag)
            }
            Keys::Aes(keys) => keys.receiving.open(nonce(counter), header, body, tag),
        }
    }
}

fn write<const N: usize>(handshake: &mut HandshakeState, payload: &[u8]) -> Option<[u8; N]> {
    let mut message = [0; N];
    (handshake.write_message(payload, &mut message).ok()? == N).then_some(message)
}

fn read<const N: usize>(handshake: &mut HandshakeState, message: &[u8]) -> Option<[u8; N]> {
    let mut payload = [0; N];
    (handshake.read_message(message, &mut payload).ok()? == N).then_some(payload)
}

fn nonce(counter: u64) -> [u8; 12] {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&counter.to_le_bytes());
    nonce
}

/// Gives `snow` its usual hash and cipher, our X25519, and our randomness in place of the system's.
pub(super) struct SeededResolver {
    pub entropy: [u8; 32],
    pub own_key: PeerKey,
    /// Whether the ephemeral key is [marked](x25519::is_marked).
    pub marks: bool,
}

struct SeededRandom(ChaCha20Rng);

impl types::Random for SeededRandom {
    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), snow::Error> {
        self.0.fill_bytes(bytes);
        Ok(())
    }
}

impl CryptoResolver for SeededResolver {
    fn resolve_rng(&self) -> Option<Box<dyn types::Random>> {
        Some(Box::new(SeededRandom(ChaCha20Rng::from_seed(self.entropy))))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn types::Dh>> {
        assert!(*choice == DHChoice::Curve25519);
        Some(Box::new(x25519::KeyPair::new(self.own_key.0, self.marks)))
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn types::Hash>> {
        // Naming the one hash that we use lets the linker leave out the others.
        let is_ours = *choice == HashChoice::Blake2s;
        is_ours.then(|| DefaultResolver.resolve_hash(&HashChoice::Blake2s))?
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn types::Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}
