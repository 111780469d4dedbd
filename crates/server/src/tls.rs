//! HTTPS, without which a page that was itself loaded over HTTPS cannot reach a gateway.

use std::io;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::rustls::server::{Acceptor, ClientHello, NoClientAuth, ResolvesServerCert};
use tokio_rustls::rustls::sign::CertifiedKey;
use tokio_rustls::server::TlsStream;

use crate::edge_proof::EdgeVerifier;
use crate::monitor::Warning;
use crate::validity::Validity;
use swarmcast_http::EdgeCertificate;

/// The first byte of a TLS handshake, which begins no HTTP request.
pub(crate) const HANDSHAKE: u8 = 22;
/// A certificate authority asks for this protocol to see that the name is ours (RFC 8737).
const ACME_PROTOCOL: &[u8] = b"acme-tls/1";

/// A gateway's certificate, which can be replaced while in use. Clones share it.
#[derive(Clone)]
pub struct Tls {
    config: Arc<ServerConfig>,
    /// It gives no tickets. In a crowd, a session is forgotten long before it could be resumed.
    for_crowds: Arc<ServerConfig>,
    /// At a tracker, it asks whoever calls by the edge's name to prove that it is the edge. No browser is asked.
    for_edge: Arc<Mutex<Option<Arc<ServerConfig>>>>,
    certificates: Arc<Certificates>,
}

#[derive(Debug, Default)]
struct Certificates {
    for_viewers: Mutex<Option<Arc<CertifiedKey>>>,
    /// Of the one for viewers, if its dates can be read.
    validity: Mutex<Option<Validity>>,
    for_authority: Mutex<Option<Arc<CertifiedKey>>>,
    for_edge: Mutex<Option<Arc<CertifiedKey>>>,
}

impl ResolvesServerCert for Certificates {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        if hello.server_name() == Some(EdgeCertificate::NAME) {
            return self.for_edge.lock().clone();
        }
        let is_authority = hello.alpn().is_some_and(|offered| offered.eq([ACME_PROTOCOL]));
        if is_authority { &self.for_authority } else { &self.for_viewers }.lock().clone()
    }
}

impl Tls {
    /// Handshakes fail until a certificate is [installed](Self::install).
    pub fn without_certificate() -> Self {
        let certificates = Arc::new(Certificates::default());
        let mut config = server_config(certificates.clone(), Arc::new(NoClientAuth));
        config.alpn_protocols = vec![b"http/1.1".into(), b"http/1.0".into(), ACME_PROTOCOL.into()];
        let usual = Arc::new(config.clone());
        config.send_tls13_tickets = 0;
        Self { config: usual, for_crowds: config.into(), for_edge: Arc::default(), certificates }
    }

    /// Gives new connections this chain and key, both in PEM. If they cannot be used, as when the
    /// key is not the certificate's, the old pair stays.
    pub fn install(&self, chain: &[u8], key: &[u8]) -> io::Result<()> {
        let pair = parse(chain, key)?;
        pair.keys_match().map_err(io::Error::other)?;
        *self.certificates.for_viewers.lock() = Some(pair.into());
        *self.certificates.validity.lock() = Validity::of(chain).ok();
        Ok(())
    }

    /// That of the certificate in use.
    pub(crate) fn validity(&self) -> Option<Validity> {
        *self.certificates.validity.lock()
    }

    /// A warning, if the certificate in use has expired.
    pub fn expiry_warning(&self) -> Option<Warning> {
        let expiry = self.validity().filter(|it| it.has_expired(SystemTime::now()))?.expiry();
        let text = format!(
            "Browsers cannot watch until the certificate is renewed. It expired at {expiry}."
        );
        Some(Warning { code: "no_certificate", text })
    }

    /// Sets the certificate that answers an authority's challenge. No viewer is ever shown it.
    pub(crate) fn install_challenge(&self, certificate: &[u8], key: &[u8]) -> io::Result<()> {
        *self.certificates.for_authority.lock() = Some(parse(certificate, key)?.into());
        Ok(())
    }

    /// The edge's own public key may follow the `pair`, if it is to prove that.
    pub(crate) fn install_for_edge(&self, pair: &str) -> io::Result<()> {
        let pair = pair.as_bytes();
        *self.certificates.for_edge.lock() = Some(parse(pair, pair)?.into());
        *self.for_edge.lock() = EdgeVerifier::of(pair)
            .map(|it| server_config(self.certificates.clone(), Arc::new(it)).into());
        Ok(())
    }

    /// Whether the edge is known by its key, and not by a password alone.
    pub(crate) fn needs_edges_proof(&self) -> bool {
        self.for_edge.lock().is_some()
    }

    /// For RTMPS, with whichever certificate viewers are shown at the time of each handshake.
    pub(crate) fn for_encoders(&self) -> Arc<ServerConfig> {
        let mut config = server_config(self.certificates.clone(), Arc::new(NoClientAuth));
        // An encoder connects too seldom to gain from resuming.
        config.send_tls13_tickets = 0;
        config.into()
    }

    /// Completes a handshake. If the caller has shown a certificate, it is the edge.
    pub(crate) async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
        is_crowded: bool,
        buffer_bytes: usize,
    ) -> io::Result<TlsStream<S>> {
        let start = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        let is_by_edges_name = start.client_hello().server_name() == Some(EdgeCertificate::NAME);
        let for_edge = is_by_edges_name.then(|| self.for_edge.lock().clone()).flatten();
        let usual = if is_crowded { &self.for_crowds } else { &self.config };
        let config = for_edge.unwrap_or_else(|| usual.clone());
        start.into_stream_with(config, |it| it.set_buffer_limit(Some(buffer_bytes))).await
    }
}

fn server_config(
    certificates: Arc<Certificates>,
    verifier: Arc<dyn ClientCertVerifier>,
) -> ServerConfig {
    #[allow(deprecated, reason = "a post-quantum key share is 1.1 kB of the cap for each join")]
    ServerConfig::builder_with_provider(ring::default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("ring supports them")
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(certificates)
}

fn parse(chain: &[u8], key: &[u8]) -> io::Result<CertifiedKey> {
    let chain: Result<_, _> = CertificateDer::pem_slice_iter(chain).collect();
    let key = PrivateKeyDer::from_pem_slice(key).map_err(io::Error::other)?;
    let key = ring::sign::any_supported_type(&key).map_err(io::Error::other)?;
    Ok(CertifiedKey::new(chain.map_err(io::Error::other)?, key))
}
