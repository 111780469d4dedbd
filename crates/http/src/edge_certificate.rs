//! The certificate that an origin shows to its edge, and to apps whose link pins it. See journals 315 and 2705.

use std::io;
use std::time::Duration;

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use swarmcast_node::http_client::{PINNED_NAME, pin_of_pem};
use tokio_rustls::rustls::pki_types::PrivatePkcs8KeyDer;

/// What precedes the seed of an Ed25519 key in PKCS #8 (RFC 8410, section 10.3).
const PKCS8_PREFIX: [u8; 16] =
    [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

/// It follows from a secret, so an origin and its standby have the same one, and it is never renewed.
#[derive(Clone)]
pub struct EdgeCertificate {
    /// What the edge is to trust, in PEM. An authority is matched by its name and key, so this stays
    /// good if a later release encodes the certificate differently.
    pub authority: String,
    /// The certificate and its key, in PEM.
    pub pair: String,
    /// The public half of that key, in PEM.
    pub public_key: String,
}

impl EdgeCertificate {
    /// The name that an edge asks for. No such host can exist.
    pub const NAME: &str = PINNED_NAME;

    /// The one that `secret` defines.
    pub fn derive(secret: &[u8; 32]) -> io::Result<Self> {
        Self::issue(secret, secret, None)
    }

    /// See [`StreamUrl::pin`](swarmcast_proto::StreamUrl::pin).
    pub fn pin(&self) -> Option<[u8; 16]> {
        pin_of_pem(&self.pair)
    }

    /// The certificate of the key with this `seed`, from the authority that `secret` defines.
    pub fn issue(secret: &[u8; 32], seed: &[u8; 32], expires_s: Option<u64>) -> io::Result<Self> {
        let key_of = |seed: &[u8]| {
            KeyPair::try_from(&PrivatePkcs8KeyDer::from([&PKCS8_PREFIX[..], seed].concat()))
        };
        let issue = || {
            let (signer, key) = (key_of(secret)?, key_of(seed)?);
            let mut authority = CertificateParams::default();
            authority.distinguished_name.push(DnType::CommonName, "Swarmcast stream");
            authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
            let mut own = CertificateParams::new([Self::NAME.to_owned()])?;
            own.distinguished_name.push(DnType::CommonName, Self::NAME);
            own.serial_number = Some(expires_s.unwrap_or(1).into());
            if let Some(expires_s) = expires_s {
                own.not_after = rcgen::date_time_ymd(1970, 1, 1) + Duration::from_secs(expires_s);
            }
            let own = own.signed_by(&key, &Issuer::from_params(&authority, &signer))?;
            let authority = authority.self_signed(&signer)?.pem();
            Ok(Self {
                authority,
                pair: own.pem() + &key.serialize_pem(),
                public_key: key.public_key_pem(),
            })
        };
        issue().map_err(|error: rcgen::Error| io::Error::other(error))
    }
}
