//! Signing DTLS handshakes with `ring`. The library's own P-256 would be most of a handshake's time.

use dimpl::CryptoError;
use dimpl::CryptoOperation::Sign;
use dimpl::crypto::{Buf, HashAlgorithm, KeyProvider, SignatureAlgorithm, SigningKey};
use ring::rand::SystemRandom;
use ring::signature::{ECDSA_P256_SHA256_ASN1_SIGNING, EcdsaKeyPair};

/// Loads P-256 keys in PKCS #8.
#[derive(Debug)]
pub(super) struct RingKeys;

#[derive(Debug)]
struct Key(EcdsaKeyPair);

impl KeyProvider for RingKeys {
    fn load_private_key(&self, der: &[u8]) -> Result<Box<dyn SigningKey>, CryptoError> {
        let pair =
            EcdsaKeyPair::from_pkcs8(&ECDSA_P256_SHA256_ASN1_SIGNING, der, &SystemRandom::new());
        Ok(Box::new(Key(pair.map_err(|_| CryptoError::InvalidPrivateKey)?)))
    }
}

impl SigningKey for Key {
    fn sign(&mut self, data: &[u8], hash: HashAlgorithm, out: &mut Buf) -> Result<(), CryptoError> {
        let signature = self.0.sign(&SystemRandom::new(), data).ok();
        let signature = signature.filter(|_| hash == self.hash_algorithm());
        out.clear();
        out.extend_from_slice(signature.ok_or(CryptoError::OperationFailed(Sign))?.as_ref());
        Ok(())
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ECDSA
    }

    fn hash_algorithm(&self) -> HashAlgorithm {
        HashAlgorithm::SHA256
    }

    fn supported_hash_algorithms(&self) -> &[HashAlgorithm] {
        &[HashAlgorithm::SHA256]
    }
}
