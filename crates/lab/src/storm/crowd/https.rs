//! HTTPS from a browser's own address.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use http_body_util::{BodyExt, Full};
use hyper::body::Bytes;
use hyper::client::conn::http1::{self, SendRequest};
use hyper::{Method, Request, Response, header};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use swarmcast_node::clock;
use swarmcast_proto::Instant;
use tokio::net::TcpSocket;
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
/// Those that Chromium puts in every request, beside that and the host.
const HEADERS: [(&str, &str); 10] = [
    ("connection", "keep-alive"),
    ("sec-ch-ua-platform", "\"Linux\""),
    ("sec-ch-ua", "\"Chromium\";v=\"156\", \"Not A Brand\";v=\"24\""),
    ("sec-ch-ua-mobile", "?0"),
    ("accept", "*/*"),
    ("sec-fetch-site", "same-origin"),
    ("sec-fetch-mode", "cors"),
    ("sec-fetch-dest", "empty"),
    ("accept-encoding", "gzip, deflate, br, zstd"),
    ("accept-language", "en-US,en;q=0.9"),
];

type Sender = SendRequest<Full<Bytes>>;

/// What all of a process's browsers connect with.
pub struct Client {
    tls: TlsConnector,
    /// How often this machine could not make a socket.
    pub local_errors: AtomicU64,
    pub connections_tried: AtomicU64,
    pub connections_opened: AtomicU64,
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
        let (local_errors, connections_tried, connections_opened) = Default::default();
        Ok(Self {
            tls: Arc::new(config).into(),
            local_errors,
            connections_tried,
            connections_opened,
        })
    }
}

/// When a browser first ended each of a connection's two.
#[derive(Default)]
pub struct Handshakes {
    pub tcp: OnceLock<Instant>,
    pub tls: OnceLock<Instant>,
}

struct Pool {
    client: Arc<Client>,
    from: Ipv4Addr,
    idle: Mutex<Vec<(SocketAddrV4, Sender)>>,
    handshakes: Handshakes,
}

/// One browser's. A request takes one that is idle, or else opens another. Only servers close them.
pub struct Connections(Arc<Pool>);

impl Connections {
    pub fn new(client: &Arc<Client>, from: Ipv4Addr) -> Self {
        let (idle, handshakes) = Default::default();
        Self(Arc::new(Pool { client: client.clone(), from, idle, handshakes }))
    }

    pub fn to(&self, server: SocketAddrV4) -> Route {
        Route { pool: self.0.clone(), to: server }
    }

    pub fn handshakes(&self) -> &Handshakes {
        &self.0.handshakes
    }

    pub fn has_idle(&self) -> bool {
        let mut idle = self.0.idle.lock();
        idle.retain(|(_, sender)| !sender.is_closed());
        !idle.is_empty()
    }

    pub fn close_idle(&self) {
        self.0.idle.lock().clear();
    }
}

/// The way from one browser to one server.
pub struct Route {
    pool: Arc<Pool>,
    to: SocketAddrV4,
}

impl Route {
    /// Returns the response once all of it has come. Only a POST's body is kept.
    pub async fn fetch(
        &self,
        method: Method,
        path: &str,
        body: Vec<u8>,
    ) -> Result<Response<Vec<u8>>> {
        let (keeps_body, body) = (method == Method::POST, Bytes::from(body));
        let (response, sender) = loop {
            let idle = self.take_idle();
            let is_reused = idle.is_some();
            let mut sender = match idle {
                Some(sender) => sender,
                // Boxed, so that a request that is held does not hold room for a handshake.
                None => Box::pin(self.connect()).await?,
            };
            let request = self.request(method.clone(), path, body.clone())?;
            let sent = async {
                sender.ready().await?;
                sender.send_request(request).await
            };
            match sent.await {
                Ok(response) => break (response, sender),
                // The server may have been closing it, so a browser tries again.
                Err(_) if is_reused => {}
                Err(error) => return Err(error.into()),
            }
        };
        let ((head, mut frames), mut kept) = (response.into_parts(), Vec::new());
        while let Some(frame) = frames.frame().await.transpose()? {
            kept.extend(frame.data_ref().filter(|_| keeps_body).into_iter().flatten());
        }
        if head.headers.get(header::CONNECTION).is_none_or(|it| it != "close") {
            self.pool.idle.lock().push((self.to, sender));
        }
        Ok(Response::from_parts(head, kept))
    }

    fn take_idle(&self) -> Option<Sender> {
        let mut idle = self.pool.idle.lock();
        let index = idle.iter().rposition(|(to, sender)| *to == self.to && !sender.is_closed())?;
        Some(idle.remove(index).1)
    }

    async fn connect(&self) -> Result<Sender> {
        let Pool { client, from, handshakes, .. } = &*self.pool;
        client.connections_tried.fetch_add(1, Relaxed);
        let bound = TcpSocket::new_v4().and_then(|it| it.bind((*from, 0).into()).map(|()| it));
        let socket = bound.inspect_err(|_| _ = client.local_errors.fetch_add(1, Relaxed))?;
        socket.set_nodelay(true)?;
        let stream = socket.connect(self.to.into()).await?;
        handshakes.tcp.get_or_init(clock::now);
        let stream = client.tls.connect((*self.to.ip()).into(), stream).await?;
        handshakes.tls.get_or_init(clock::now);
        client.connections_opened.fetch_add(1, Relaxed);
        let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        Ok(sender)
    }

    fn request(&self, method: Method, path: &str, body: Bytes) -> Result<Request<Full<Bytes>>> {
        let mut request = (Request::builder().method(&method).uri(path))
            .header(header::HOST, self.to.to_string())
            .header(header::USER_AGENT, USER_AGENT);
        if method == Method::POST {
            request = request.header(header::ORIGIN, format!("https://{}", self.to));
        }
        let request = HEADERS.into_iter().fold(request, |it, (name, value)| it.header(name, value));
        Ok(request.body(body.into())?)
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
