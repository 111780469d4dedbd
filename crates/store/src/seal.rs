//! Encrypts what two servers tell each other, under a secret that both have.

use std::io;

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use crate::fresh_seed;

const SALT_LEN: usize = 32;

/// A key for whole messages.
pub struct Seal(pub [u8; 32]);

impl Seal {
    /// Each message has a key of its own, so its nonce need not vary.
    fn key(&self, salt: &[u8]) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&CHACHA20_POLY1305, blake3::keyed_hash(&self.0, salt).as_bytes());
        (
            LessSafeKey::new(key.expect("a hash has 32 bytes")),
            Nonce::assume_unique_for_key([0; NONCE_LEN]),
        )
    }

    /// `message`, which can be opened only with the same `context`.
    pub fn close(&self, mut message: Vec<u8>, context: &[u8]) -> io::Result<Vec<u8>> {
        let salt = fresh_seed()?;
        let (key, nonce) = self.key(&salt);
        let sealed = key.seal_in_place_append_tag(nonce, Aad::from(context), &mut message);
        sealed
            .map(|()| [&salt[..], &message].concat())
            .map_err(|_| io::ErrorKind::FileTooLarge.into())
    }

    /// The message in `sealed`, unless it is forged or has another `context`.
    pub fn open(&self, sealed: &[u8], context: &[u8]) -> Option<Vec<u8>> {
        let (salt, body) = sealed.split_at_checked(SALT_LEN)?;
        let (key, nonce) = self.key(salt);
        Some(key.open_in_place(nonce, Aad::from(context), &mut body.to_vec()).ok()?.to_vec())
    }

    /// What no other message has. As the context of a reply, it shows that the reply is fresh.
    pub fn id_of(sealed: &[u8]) -> &[u8] {
        sealed.get(..SALT_LEN).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_opens_only_whole_and_with_its_own_key_and_context() {
        let sealed = Seal([1; 32]).close(b"text".to_vec(), b"request").unwrap();
        assert_eq!(Seal([1; 32]).open(&sealed, b"request").unwrap(), b"text");
        assert_eq!(Seal([1; 32]).open(&sealed, b"reply"), None);
        assert_eq!(Seal([2; 32]).open(&sealed, b"request"), None);
        assert!(
            (0..sealed.len()).all(|len| Seal([1; 32]).open(&sealed[..len], b"request").is_none())
        );
    }
}
