//! SRT's encryption (draft-sharabayko-srt-01, sections 3.2.2 and 6).
//!
//! The encoder draws its own keys, and sends them wrapped under a key that is derived from the
//! passphrase. The wrapping has an integrity check, so keys that unwrap prove the passphrase.

use std::num::NonZeroU32;

use aes::cipher::consts::U16;
use aes::cipher::{BlockCipherDecrypt, KeyInit, KeyIvInit, StreamCipher};
use aes::{Aes128, Aes192, Aes256};
use aes_kw::{AesKw, IV_LEN};
use ctr::Ctr128BE;
use ring::{aead, pbkdf2};

/// The version, the type of message and the signature.
const PREFIX: [u8; 3] = [0x12, 0x20, 0x29];
/// Where a key material message names its cipher.
const CIPHER_AT: usize = 8;
const ITERATIONS: NonZeroU32 = NonZeroU32::new(2_048).unwrap();

/// How an encoder encrypts its packets. Its choice is not authenticated, so a port takes only one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Cipher {
    /// AES-CTR, which every encoder has. Someone on the path can alter its packets.
    #[default]
    Ctr = 2,
    /// AES-GCM as libsrt 1.5.4 sends it, which authenticates each packet. See journal 800.
    Gcm = 4,
}

impl Cipher {
    /// The one that a key material message names, if we have it. We have no GCM with 192 bits.
    pub(super) fn of(message: &[u8]) -> Option<Self> {
        let header = message.first_chunk::<16>()?;
        let named = [Self::Ctr, Self::Gcm].into_iter().find(|&it| it as u8 == header[CIPHER_AT]);
        named.filter(|&it| it == Self::Ctr || 4 * usize::from(header[15]) != 24)
    }
}

/// Keys that unwrapped under our passphrase. There is no other way to make this.
pub struct Keys {
    salt: [u8; 16],
    /// The even key and the odd key.
    keys: [Option<Vec<u8>>; 2],
}

impl Keys {
    /// From a key material message. It takes about a millisecond of processor.
    pub fn unwrap(message: &[u8], passphrase: &str) -> Option<Self> {
        let (header, rest) = message.split_first_chunk::<16>()?;
        let (&salt, wrapped) = rest.split_first_chunk::<16>()?;
        let (present, key_len) = (header[3] & 3, 4 * usize::from(header[15]));
        let unwrapped_len = present.count_ones() as usize * key_len;
        let is_well_formed = header.starts_with(&PREFIX)
            && Cipher::of(message).is_some()
            && present != 0
            && wrapped.len() == unwrapped_len + IV_LEN;
        let unwrap = match key_len {
            16 if is_well_formed => unwrap_with::<Aes128>,
            24 if is_well_formed => unwrap_with::<Aes192>,
            32 if is_well_formed => unwrap_with::<Aes256>,
            _ => return None,
        };
        let (mut wrapping_key, secret) = (vec![0; key_len], passphrase.as_bytes());
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA1, ITERATIONS, &salt[8..], secret, &mut wrapping_key);
        let unwrapped = unwrap(&wrapping_key, wrapped)?;
        let mut each = unwrapped.chunks(key_len).map(<[u8]>::to_vec);
        let keys = [1, 2].map(|flag| if present & flag == 0 { None } else { each.next() });
        Some(Self { salt, keys })
    }

    /// The part of the salt that cannot be changed without the passphrase. Each connection has its own.
    pub fn fingerprint(&self) -> [u8; 8] {
        *self.salt.last_chunk().expect("a salt has 16 bytes")
    }

    /// A key that `newer` leaves out is kept, for packets that are still to be retransmitted.
    pub fn update(&mut self, newer: Self) {
        self.salt = newer.salt;
        for (held, new) in self.keys.iter_mut().zip(newer.keys) {
            *held = new.or(held.take());
        }
    }

    fn key(&self, named: u8) -> Option<&[u8]> {
        self.keys.get(usize::from(named).checked_sub(1)?)?.as_deref()
    }

    /// For [`Cipher::Gcm`]. `None` unless the encoder sent just this `header` and `payload`.
    pub fn open(&self, seq: u32, key: u8, header: [u8; 16], payload: &[u8]) -> Option<Vec<u8>> {
        let (key, nonce) = self.gcm(seq, key)?;
        let mut bytes = payload.to_vec();
        let len = key.open_in_place(nonce, aead::Aad::from(header), &mut bytes).ok()?.len();
        bytes.truncate(len);
        Some(bytes)
    }

    pub(super) fn gcm(&self, seq: u32, key: u8) -> Option<(aead::LessSafeKey, aead::Nonce)> {
        let key = self.key(key)?;
        let algorithm = if key.len() == 16 { &aead::AES_128_GCM } else { &aead::AES_256_GCM };
        let nonce = (u128::from_be_bytes(self.salt) ^ u128::from(seq) << 32).to_be_bytes();
        let nonce = aead::Nonce::assume_unique_for_key(*nonce.first_chunk()?);
        Some((aead::LessSafeKey::new(aead::UnboundKey::new(algorithm, key).ok()?), nonce))
    }

    /// For [`Cipher::Ctr`]. `None` if the packet is not encrypted, or names a key that we do not have.
    pub fn decrypt(&self, seq: u32, key: u8, payload: &[u8]) -> Option<Vec<u8>> {
        let key = self.key(key)?;
        let nonce = (u128::from_be_bytes(self.salt) >> 16 ^ u128::from(seq)) << 16;
        let apply = match key.len() {
            16 => apply_keystream::<Ctr128BE<Aes128>>,
            24 => apply_keystream::<Ctr128BE<Aes192>>,
            _ => apply_keystream::<Ctr128BE<Aes256>>,
        };
        apply(key, &nonce.to_be_bytes(), payload.to_vec())
    }
}

fn unwrap_with<C>(wrapping_key: &[u8], wrapped: &[u8]) -> Option<Vec<u8>>
where
    C: KeyInit + BlockCipherDecrypt<BlockSize = U16>,
{
    let mut keys = vec![0; wrapped.len() - IV_LEN];
    AesKw::<C>::new_from_slice(wrapping_key).ok()?.unwrap_key(wrapped, &mut keys).ok()?;
    Some(keys)
}

fn apply_keystream<C>(key: &[u8], nonce: &[u8], mut bytes: Vec<u8>) -> Option<Vec<u8>>
where
    C: KeyIvInit + StreamCipher,
{
    C::new_from_slices(key, nonce).ok()?.apply_keystream(&mut bytes);
    Some(bytes)
}
