//! X25519, which is nearly all of a handshake's time. See journal 5251.
//!
//! Where the processor can run them, it uses the proven assembly routines in `graviola`, which take half as long.

use snow::types::{Dh, Random};

type Key = [u8; 32];

/// The top bit of a public key's last byte. X25519 ignores it and Noise authenticates it, so it can carry a flag.
const MARK: u8 = 0x80;

/// Whether the public key that begins a handshake's `message` has its spare bit set.
pub(super) fn is_marked<const N: usize>(message: &[u8; N]) -> bool {
    message[size_of::<Key>() - 1] & MARK != 0
}

/// A secret for `snow`. The public key of one that is [set](Dh::set) is left out, since we know our own.
pub(super) struct KeyPair {
    secret: Key,
    public: Key,
    /// The public key of the only secret that will be set.
    own_public: Key,
    /// Whether a key that is generated is [marked](is_marked).
    marks: bool,
}

impl KeyPair {
    pub fn new(own_public: Key, marks: bool) -> Self {
        Self { secret: [0; 32], public: [0; 32], own_public, marks }
    }
}

impl Dh for KeyPair {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        size_of::<Key>()
    }

    fn priv_len(&self) -> usize {
        size_of::<Key>()
    }

    fn set(&mut self, secret: &[u8]) {
        self.secret.copy_from_slice(secret);
        self.public = self.own_public;
    }

    fn generate(&mut self, rng: &mut dyn Random) -> Result<(), snow::Error> {
        rng.try_fill_bytes(&mut self.secret)?;
        self.public = public_key(&self.secret);
        self.public[size_of::<Key>() - 1] |= if self.marks { MARK } else { 0 };
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public
    }

    fn privkey(&self) -> &[u8] {
        &self.secret
    }

    fn dh(&self, theirs: &[u8], out: &mut [u8]) -> Result<(), snow::Error> {
        let theirs = theirs.first_chunk().ok_or(snow::Error::Dh)?;
        *out.first_chunk_mut().ok_or(snow::Error::Dh)? = shared_secret(&self.secret, theirs);
        Ok(())
    }
}

pub(super) fn public_key(secret: &Key) -> Key {
    #[cfg(target_arch = "x86_64")]
    if assembly::can_run() {
        return assembly::public_key(secret);
    }
    portable::public_key(secret)
}

fn shared_secret(secret: &Key, theirs: &Key) -> Key {
    #[cfg(target_arch = "x86_64")]
    if assembly::can_run() {
        return assembly::shared_secret(secret, theirs);
    }
    portable::shared_secret(secret, theirs)
}

mod portable {
    use curve25519_dalek::MontgomeryPoint;

    use super::Key;

    pub fn public_key(secret: &Key) -> Key {
        MontgomeryPoint::mul_base_clamped(*secret).0
    }

    pub fn shared_secret(secret: &Key, theirs: &Key) -> Key {
        MontgomeryPoint(*theirs).mul_clamped(*secret).0
    }
}

#[cfg(target_arch = "x86_64")]
mod assembly {
    use std::arch::is_x86_feature_detected as has;

    use graviola::key_agreement::x25519::{PublicKey, StaticPrivateKey};

    use super::Key;

    /// The library panics without any of these.
    pub fn can_run() -> bool {
        has!("adx")
            && has!("aes")
            && has!("avx2")
            && has!("bmi1")
            && has!("bmi2")
            && has!("pclmulqdq")
    }

    pub fn public_key(secret: &Key) -> Key {
        StaticPrivateKey::from_array(secret).public_key().as_bytes()
    }

    /// A point of low order gives zeros, which Noise allows and the library calls an error.
    pub fn shared_secret(secret: &Key, theirs: &Key) -> Key {
        let shared =
            StaticPrivateKey::from_array(secret).diffie_hellman(&PublicKey::from_array(theirs));
        shared.map_or([0; 32], |it| it.as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_processor_gets_the_same_keys_even_from_bad_points(secret: Key, any: Key) {
            prop_assert_eq!(public_key(&secret), portable::public_key(&secret));
            for theirs in [any, [0; 32], [0xff; 32], std::array::from_fn(|at| u8::from(at == 0))] {
                prop_assert_eq!(
                    shared_secret(&secret, &theirs),
                    portable::shared_secret(&secret, &theirs)
                );
            }
        }
    }
}
