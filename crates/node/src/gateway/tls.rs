//! HTTPS, without which a page that was itself loaded over HTTPS cannot reach a gateway.

use std::io;
use std::path::Path;
use std::sync::Arc;

use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

/// The first byte of a TLS handshake, which begins no HTTP request.
pub(super) const HANDSHAKE: u8 = 22;

/// A certificate and its key.
#[derive(Clone)]
pub struct Tls(pub(super) TlsAcceptor);

impl Tls {
    /// Reads a certificate chain and its key from PEM files, which may be the same file.
    pub fn load(chain: &Path, key: &Path) -> io::Result<Self> {
        let chain = CertificateDer::pem_file_iter(chain).and_then(Iterator::collect);
        let key = PrivateKeyDer::from_pem_file(key).map_err(io::Error::other)?;
        #[allow(deprecated, reason = "a post-quantum key share is 1.1 kB of the cap for each join")]
        let provider = ring::default_provider();
        let config = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_no_client_auth()
            .with_single_cert(chain.map_err(io::Error::other)?, key)
            .map_err(io::Error::other)?;
        Ok(Self(Arc::new(config).into()))
    }
}
