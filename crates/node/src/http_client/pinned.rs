//! TLS to an origin that has no public certificate, and is known by the `pin` in its link. See journal 2705.

use std::io;
use std::sync::Arc;

use hyper::Uri;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{CertificateError, DigitallySignedStruct, Error, SignatureScheme};

use super::connect::{Stream, connect_tcp, tls_config};

/// The name by which an origin is asked for the certificate that follows from its key. No such host can exist.
pub const PINNED_NAME: &str = "origin.swarmcast.invalid";

/// What a link says of the first certificate in this PEM.
pub fn pin_of_pem(pem: &str) -> Option<[u8; 16]> {
    pin_of(&CertificateDer::from_pem_slice(pem.as_bytes()).ok()?)
}

fn pin_of(certificate: &CertificateDer<'_>) -> Option<[u8; 16]> {
    let key = ParsedCertificate::try_from(certificate).ok()?.subject_public_key_info();
    blake3::hash(&key).as_bytes().first_chunk().copied()
}

/// Connects only to the holder of one key.
#[derive(Clone)]
pub(super) struct PinnedConnector(TlsConnector);

impl PinnedConnector {
    pub fn new(pin: [u8; 16]) -> Self {
        let mut config = tls_config();
        let algorithms = config.crypto_provider().signature_verification_algorithms;
        config.dangerous().set_certificate_verifier(Arc::new(Verifier { pin, algorithms }));
        Self(Arc::new(config).into())
    }

    pub async fn connect(&self, url: &Uri) -> io::Result<Box<dyn Stream>> {
        let name = ServerName::try_from(PINNED_NAME).map_err(io::Error::other)?;
        Ok(Box::new(self.0.connect(name, connect_tcp(url).await?).await?))
    }
}

#[derive(Debug)]
struct Verifier {
    pin: [u8; 16],
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        _issuers: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match pin_of(own) == Some(self.pin) {
            true => Ok(ServerCertVerified::assertion()),
            false => Err(CertificateError::UnknownIssuer.into()),
        }
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _own: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(Error::General("every origin has TLS 1.3".into()))
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, own, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}
