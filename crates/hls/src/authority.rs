//! What an origin lends its trackers so that an edge will ask them about players. See journal 1900.

use std::io;

use swarmcast_proto::{HlsTerms, SigningKey};

use super::admission::AdmissionSecret;
use swarmcast_http::EdgeCertificate;

/// The trackers' certificate is replaced this often, in seconds, and lasts for one more such period.
const PERIOD_S: u64 = 240;

/// It never leaves an origin.
#[derive(Clone, Copy, Default)]
pub struct HlsAuthority {
    /// The part that trackers are given.
    pub admission: AdmissionSecret,
    signer: [u8; 32],
}

impl HlsAuthority {
    /// That of the server with this `key`.
    pub fn of(key: &SigningKey) -> Self {
        let derive = |context| blake3::derive_key(context, &key.sign(b"hls"));
        Self {
            admission: AdmissionSecret(derive("swarmcast hls admission")),
            signer: derive("swarmcast hls authority"),
        }
    }

    /// By this an origin knows our nginx. No tracker has it, since a CDN would pass it on for anyone.
    pub fn password(&self) -> String {
        AdmissionSecret(self.signer).password()
    }

    /// By this PEM an edge knows a tracker, before it shows it anyone's ticket.
    pub fn certificate(&self) -> io::Result<String> {
        Ok(EdgeCertificate::derive(&self.signer)?.authority)
    }

    /// By this a tracker knows the edge. Only the edge is given its private key.
    pub fn edges_own(&self) -> io::Result<EdgeCertificate> {
        EdgeCertificate::derive(&blake3::derive_key("swarmcast hls edge", &self.signer))
    }

    /// When the terms that are given at `unix_s` expire.
    pub(super) fn expiry_s(unix_s: u64) -> u64 {
        (unix_s / PERIOD_S + 2) * PERIOD_S
    }

    /// Each certificate has a key of its own, since anyone who calls a tracker is shown the certificate.
    pub(super) fn terms(&self, expires_s: u64) -> io::Result<HlsTerms> {
        let seed = blake3::keyed_hash(&self.signer, &expires_s.to_be_bytes());
        let issued = EdgeCertificate::issue(&self.signer, seed.as_bytes(), Some(expires_s))?;
        Ok(HlsTerms {
            secret: self.admission.0,
            certificate: issued.pair + &self.edges_own()?.public_key,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio_rustls::rustls::client::WebPkiServerVerifier;
    use tokio_rustls::rustls::client::danger::ServerCertVerifier;
    use tokio_rustls::rustls::pki_types::pem::PemObject;
    use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
    use tokio_rustls::rustls::{RootCertStore, crypto};

    use super::*;

    #[test]
    fn what_a_tracker_is_given_is_trusted_for_four_to_eight_minutes() {
        let authority = HlsAuthority::of(&SigningKey::from_bytes(&[1; 32]));
        let read = |pem: &str| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(read(&authority.certificate().unwrap())).unwrap();
        #[allow(deprecated, reason = "no keys are exchanged")]
        let provider = crypto::ring::default_provider().into();
        let edge = WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build();
        let (edge, name) = (edge.unwrap(), EdgeCertificate::NAME.try_into().unwrap());
        let given_at = |s| authority.terms(HlsAuthority::expiry_s(s)).unwrap().certificate;
        let key_at = |s| PrivateKeyDer::from_pem_slice(given_at(s).as_bytes()).unwrap();
        for given_s in (1_800_000_000..).step_by(37).take(20) {
            let is_trusted = |after_s| {
                let now = UnixTime::since_unix_epoch(Duration::from_secs(given_s + after_s));
                edge.verify_server_cert(&read(&given_at(given_s)), &[], &name, &[], now).is_ok()
            };
            assert_eq!([0, 240, 481].map(is_trusted), [true, true, false]);
            assert!(key_at(given_s) != key_at(given_s + PERIOD_S));
        }
    }
}
