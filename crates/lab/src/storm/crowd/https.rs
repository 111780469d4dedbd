//! TLS connections from a browser's own address.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use http_body_util::{BodyExt, Empty};
use hyper::body::Bytes;
use hyper::client::conn::http1::{self, SendRequest};
use hyper::http::{request, response};
use hyper::{Method, Request, header};
use hyper_util::rt::TokioIo;
use swarmcast_node::clock;
use swarmcast_proto::Instant;
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, SignatureScheme,
};

const USER_AGENT: &str = "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) \
    SwarmcastStorm/1.0 Safari/537.36";

pub type TlsStream = tokio_rustls::client::TlsStream<TcpStream>;

/// Clones share the count of errors.
#[derive(Clone)]
pub struct Client {
    tls: TlsConnector,
    local_errors: Arc<AtomicU64>,
}

impl Client {
    /// It trusts only the `certificate` in this file.
    pub fn new(certificate: &Path) -> Result<Self> {
        let pinned = Pinned(CertificateDer::from_pem_file(certificate)?);
        // It is what browsers agree on with our servers. The library's first choice costs several times more.
        let kx_groups = vec![ring::kx_group::X25519];
        // It is the first choice of Chromium and of Firefox.
        let cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
        #[allow(deprecated, reason = "servers take no post-quantum key share")]
        let provider = CryptoProvider { kx_groups, cipher_suites, ..ring::default_provider() };
        let mut config = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(pinned))
            .with_no_client_auth();
        // Or one browser would resume another's session.
        config.resumption = Resumption::disabled();
        config.alpn_protocols = vec![b"http/1.1".into()];
        Ok(Self { tls: Arc::new(config).into(), local_errors: Arc::default() })
    }

    /// How often this machine could not make a socket.
    pub fn local_errors(&self) -> u64 {
        self.local_errors.load(Relaxed)
    }
}

/// The way from one browser to one server.
#[derive(Clone)]
pub struct Route {
    pub client: Client,
    pub from: Ipv4Addr,
    pub to: SocketAddrV4,
    pub handshakes: Arc<Handshakes>,
}

/// When a connection first ended each of its two.
#[derive(Default)]
pub struct Handshakes {
    pub tcp: OnceLock<Instant>,
    pub tls: OnceLock<Instant>,
}

impl Route {
    pub async fn connect(&self) -> Result<TlsStream> {
        let bound = TcpSocket::new_v4().and_then(|it| it.bind((self.from, 0).into()).map(|()| it));
        let socket = bound.inspect_err(|_| _ = self.client.local_errors.fetch_add(1, Relaxed))?;
        socket.set_nodelay(true)?;
        let stream = socket.connect(self.to.into()).await?;
        self.handshakes.tcp.get_or_init(clock::now);
        let stream = self.client.tls.connect((*self.to.ip()).into(), stream).await?;
        self.handshakes.tls.get_or_init(clock::now);
        Ok(stream)
    }

    /// With the headers that a browser puts in every one.
    pub fn request(&self) -> request::Builder {
        Request::builder()
            .header(header::HOST, self.to.to_string())
            .header(header::USER_AGENT, USER_AGENT)
            .header(header::ACCEPT_ENCODING, "gzip, deflate, br, zstd")
            .header(header::ACCEPT_LANGUAGE, "en-US,en;q=0.9")
    }
}

/// Makes requests one after another, on one connection for as long as the server keeps that.
pub struct Http {
    route: Route,
    sender: Option<SendRequest<Empty<Bytes>>>,
}

impl Http {
    pub fn new(route: &Route) -> Self {
        Self { route: route.clone(), sender: None }
    }

    /// Returns the response's head once its whole body has come.
    pub async fn fetch(&mut self, method: Method, path: &str) -> Result<response::Parts> {
        let mut kept = self.sender.take();
        if let Some(sender) = &mut kept
            && sender.ready().await.is_err()
        {
            kept = None;
        }
        let sender = self.sender.insert(match kept {
            Some(sender) => sender,
            None => {
                let stream = TokioIo::new(Box::pin(self.route.connect()).await?);
                let (sender, connection) = http1::handshake(stream).await?;
                tokio::spawn(connection);
                sender
            }
        });
        let request = self.route.request().method(method).uri(path).body(Empty::new())?;
        let (head, mut body) = sender.send_request(request).await?.into_parts();
        while body.frame().await.transpose()?.is_some() {}
        Ok(head)
    }
}

/// Takes only the plan's own certificate, and saves the generator the cost of checking signatures.
#[derive(Debug)]
struct Pinned(CertificateDer<'static>);

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verified = (*shown == self.0).then(ServerCertVerified::assertion);
        verified.ok_or(CertificateError::UnknownIssuer.into())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ECDSA_NISTP256_SHA256]
    }
}
