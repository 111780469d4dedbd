//! The certificate that an origin shows to its edge, and to nobody else. See journal 315.

use std::io;

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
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
}

impl EdgeCertificate {
    /// The name that an edge asks for. No such host can exist.
    pub const NAME: &str = "origin.swarmcast.invalid";

    /// The one that `secret` defines.
    pub fn derive(secret: &[u8; 32]) -> io::Result<Self> {
        let derive = || {
            let der = PrivatePkcs8KeyDer::from([&PKCS8_PREFIX[..], secret].concat());
            let key = KeyPair::try_from(&der)?;
            let mut authority = CertificateParams::default();
            authority.distinguished_name.push(DnType::CommonName, "Swarmcast stream");
            authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
            let mut own = CertificateParams::new([Self::NAME.to_owned()])?;
            own.distinguished_name.push(DnType::CommonName, Self::NAME);
            own.serial_number = Some(1.into());
            let own = own.signed_by(&key, &Issuer::from_params(&authority, &key))?;
            let authority = authority.self_signed(&key)?.pem();
            Ok(Self { authority, pair: own.pem() + &key.serialize_pem() })
        };
        derive().map_err(|error: rcgen::Error| io::Error::other(error))
    }
}
