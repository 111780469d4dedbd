//! ChaCha20-Poly1305, by `ring`'s assembly where there is any, and in portable Rust in WebAssembly.
//! AES-256-GCM, by `ring` alone.
//!
//! The portable crate took a third of a busy origin's time (`journal/32-cost.md`).

#[cfg(not(target_family = "wasm"))]
pub use assembly::{Aes, open, seal};
#[cfg(target_family = "wasm")]
pub use {
    no_aes::Aes,
    portable::{open, seal},
};

type Key = [u8; 32];
type Nonce = [u8; 12];
type Tag = [u8; super::cipher::TAG_LEN];

const SHORT: &str = "a datagram is far below the cipher's length limit";

#[cfg(not(target_family = "wasm"))]
mod assembly {
    use ring::aead::{self, Aad, CHACHA20_POLY1305, LessSafeKey, UnboundKey};

    use super::{Key, Nonce, SHORT, Tag};

    /// The key is built for every packet. That is only a copy, whereas keeping a `LessSafeKey`,
    /// which has room for AES's tables, would add a kilobyte to each connection.
    fn cipher(key: &Key) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("the key has 32 bytes"))
    }

    /// Encrypts `body` in place, and returns a tag that covers `header` too.
    pub fn seal(key: &Key, nonce: Nonce, header: &[u8], body: &mut [u8]) -> Tag {
        seal_with(&cipher(key), nonce, header, body)
    }

    /// Decrypts `body` in place, and returns whether `tag` is right.
    pub fn open(key: &Key, nonce: Nonce, header: &[u8], body: &mut [u8], tag: Tag) -> bool {
        open_with(&cipher(key), nonce, header, body, tag)
    }

    fn seal_with(key: &LessSafeKey, nonce: Nonce, header: &[u8], body: &mut [u8]) -> Tag {
        let nonce = aead::Nonce::assume_unique_for_key(nonce);
        let tag = key.seal_in_place_separate_tag(nonce, Aad::from(header), body);
        tag.expect(SHORT).as_ref().try_into().expect("a tag has 16 bytes")
    }

    fn open_with(
        key: &LessSafeKey,
        nonce: Nonce,
        header: &[u8],
        body: &mut [u8],
        tag: Tag,
    ) -> bool {
        let (nonce, header) = (aead::Nonce::assume_unique_for_key(nonce), Aad::from(header));
        key.open_in_place_separate_tag(nonce, header, tag.into(), body, 0..).is_ok()
    }

    /// A key for AES-256-GCM, with its tables.
    pub struct Aes(LessSafeKey);

    impl Aes {
        /// Whether this processor has instructions for it. It then takes a third of ChaCha20-Poly1305's time.
        pub fn is_fast() -> bool {
            #[cfg(target_arch = "x86_64")]
            return is_x86_feature_detected!("aes") && is_x86_feature_detected!("pclmulqdq");
            #[cfg(target_arch = "aarch64")]
            return std::arch::is_aarch64_feature_detected!("aes");
            #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
            return false;
        }

        /// `None` in a browser.
        pub fn new(key: &Key) -> Option<Self> {
            UnboundKey::new(&aead::AES_256_GCM, key).ok().map(LessSafeKey::new).map(Self)
        }

        /// As [`seal`].
        pub fn seal(&self, nonce: Nonce, header: &[u8], body: &mut [u8]) -> Tag {
            seal_with(&self.0, nonce, header, body)
        }

        /// As [`open`].
        pub fn open(&self, nonce: Nonce, header: &[u8], body: &mut [u8], tag: Tag) -> bool {
            open_with(&self.0, nonce, header, body, tag)
        }
    }
}

#[cfg(target_family = "wasm")]
#[expect(missing_docs, reason = "it stands in for the native type")]
mod no_aes {
    use super::{Key, Nonce, Tag};

    pub enum Aes {}

    impl Aes {
        pub fn is_fast() -> bool {
            false
        }

        pub fn new(_: &Key) -> Option<Self> {
            None
        }

        pub fn seal(&self, _: Nonce, _: &[u8], _: &mut [u8]) -> Tag {
            match *self {}
        }

        pub fn open(&self, _: Nonce, _: &[u8], _: &mut [u8], _: Tag) -> bool {
            match *self {}
        }
    }
}

#[cfg(any(test, target_family = "wasm"))]
mod portable {
    use chacha20poly1305::{AeadInOut, ChaCha20Poly1305, KeyInit};

    use super::{Key, Nonce, SHORT, Tag};

    /// Encrypts `body` in place, and returns a tag that covers `header` too.
    pub fn seal(key: &Key, nonce: Nonce, header: &[u8], body: &mut [u8]) -> Tag {
        let cipher = ChaCha20Poly1305::new(key.into());
        cipher.encrypt_inout_detached(&nonce.into(), header, body.into()).expect(SHORT).into()
    }

    /// Decrypts `body` in place, and returns whether `tag` is right.
    pub fn open(key: &Key, nonce: Nonce, header: &[u8], body: &mut [u8], tag: Tag) -> bool {
        let cipher = ChaCha20Poly1305::new(key.into());
        cipher.decrypt_inout_detached(&nonce.into(), header, body.into(), &tag.into()).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_browser_and_a_native_node_seal_alike_and_refuse_alike(
            key: Key, nonce: Nonce, header: [u8; 6],
            text in prop::collection::vec(any::<u8>(), 0..1300),
        ) {
            let (mut sealed, mut twin) = (text.clone(), text.clone());
            let tag = assembly::seal(&key, nonce, &header, &mut sealed);
            prop_assert_eq!(tag, portable::seal(&key, nonce, &header, &mut twin));
            prop_assert_eq!(&sealed, &twin);
            for open in [assembly::open, portable::open] {
                prop_assert!(!open(&key, nonce, &header[1..], &mut sealed.clone(), tag));
                let mut opened = sealed.clone();
                prop_assert!(open(&key, nonce, &header, &mut opened, tag) && opened == text);
            }
        }
    }
}
