//! Single blocking requests, for finding out what is wrong with a server.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Bytes;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::{HeaderMap, Uri};
use hyper_util::rt::TokioIo;
use tokio_rustls::rustls::client::WebPkiServerVerifier;
use tokio_rustls::rustls::client::danger::ServerCertVerifier;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime, alg_id};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::time_provider::TimeProvider;
use tokio_rustls::rustls::{CertificateError, Error};

use super::connect::{TLS, connect, connect_tls, connect_with, tls_config, trusted_roots};
pub use super::connect::{origin_url, origin_url_for};
use super::get_request;
use crate::clock;

const TIMEOUT: Duration = Duration::from_secs(4);
const MAX_BODY_BYTES: usize = 64 << 10;

/// What a server answered.
pub struct Reply {
    /// The HTTP status.
    pub status: u16,
    headers: HeaderMap,
    /// The body.
    pub body: Vec<u8>,
}

impl Reply {
    /// The value of a header, which is empty if there is none.
    pub fn header(&self, name: &str) -> &str {
        self.headers.get(name).and_then(|it| it.to_str().ok()).unwrap_or_default()
    }
}

/// What a TLS handshake showed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Certificate {
    /// It is trusted, and is for this name.
    Good,
    /// The server does not speak TLS, or could not be reached.
    None,
    /// Its time is past.
    Expired,
    /// It is for some other name.
    WrongName,
    /// It is refused for this other reason, such as an unknown issuer.
    Untrusted(String),
}

fn block_on<T>(timeout: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(async { tokio::time::timeout(timeout, work).await });
    // It may still be looking up a name.
    runtime.shutdown_background();
    outcome.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()))
}

/// Fetches `url` once.
pub fn get(url: &str) -> io::Result<Reply> {
    send(Call {
        method: "GET",
        url,
        authorization: None,
        body: Vec::new(),
        timeout: TIMEOUT,
        max_reply_bytes: MAX_BODY_BYTES,
    })
}

/// One request.
pub struct Call<'a> {
    /// Such as `PUT`.
    pub method: &'a str,
    /// Where it goes.
    pub url: &'a str,
    /// Its `Authorization` header.
    pub authorization: Option<&'a str>,
    /// Its body.
    pub body: Vec<u8>,
    /// For all of it, and the reply.
    pub timeout: Duration,
    /// A longer reply is an error.
    pub max_reply_bytes: usize,
}

/// Makes a `call` once.
pub fn send(call: Call) -> io::Result<Reply> {
    let url: Uri = call.url.parse().map_err(io::Error::other)?;
    block_on(call.timeout, async { exchange(&mut open(&url).await?, &url, &call).await })
}

pub(super) type Connection = SendRequest<Full<Bytes>>;

pub(super) async fn open(url: &Uri) -> io::Result<Connection> {
    let stream = TokioIo::new(connect(url).await?);
    let (connection, task) = handshake(stream).await.map_err(io::Error::other)?;
    tokio::spawn(task);
    Ok(connection)
}

pub(super) async fn exchange(
    connection: &mut Connection,
    url: &Uri,
    call: &Call<'_>,
) -> io::Result<Reply> {
    let mut request = get_request(url).method(call.method);
    if let Some(authorization) = call.authorization {
        request = request.header(hyper::header::AUTHORIZATION, authorization);
    }
    let request = request.body(call.body.clone().into()).map_err(io::Error::other)?;
    connection.ready().await.map_err(io::Error::other)?;
    let response = connection.send_request(request).await.map_err(io::Error::other)?;
    let (head, body) = response.into_parts();
    let body =
        Limited::new(body, call.max_reply_bytes).collect().await.map_err(io::Error::other)?;
    Ok(Reply { status: head.status.as_u16(), headers: head.headers, body: body.to_bytes().into() })
}

#[derive(Debug)]
struct ClockAhead(Duration);

impl TimeProvider for ClockAhead {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(clock::wall() + self.0))
    }
}

/// Judges the certificate at an HTTPS `url` as it will be after this much `time`.
pub fn certificate_after(url: &str, time: Duration) -> Certificate {
    let Ok(url) = url.parse() else { return Certificate::None };
    let mut config = tls_config();
    config.time_provider = Arc::new(ClockAhead(time));
    let Err(error) = block_on(TIMEOUT, connect_with(&url, || Arc::new(config).into())) else {
        return Certificate::Good;
    };
    error.get_ref().and_then(|it| it.downcast_ref()).map_or(Certificate::None, verdict_of)
}

/// Whether the server at an HTTPS `url` shows a trusted certificate whose key is RSA.
pub fn has_rsa_key(url: &str) -> bool {
    let key = || {
        let stream = block_on(TIMEOUT, connect_tls(&url.parse().ok()?, TLS.clone())).ok()?;
        let own = stream.get_ref().1.peer_certificates()?.first()?;
        Some(ParsedCertificate::try_from(own).ok()?.subject_public_key_info())
    };
    let rsa = alg_id::RSA_ENCRYPTION;
    key().is_some_and(|key| key.windows(rsa.len()).any(|it| it == &rsa[..]))
}

/// Judges the PEM chain in `file` as an app would that was shown it by `host`.
pub fn certificate_in(file: &Path, host: &str) -> Certificate {
    let chain: Vec<_> =
        CertificateDer::pem_file_iter(file).into_iter().flatten().map_while(Result::ok).collect();
    let Some((own, issuers)) = chain.split_first() else { return Certificate::None };
    let Ok(name) = ServerName::try_from(host.trim_matches(['[', ']'])) else {
        return Certificate::WrongName;
    };
    let provider = tls_config().crypto_provider().clone();
    WebPkiServerVerifier::builder_with_provider(trusted_roots().into(), provider)
        .build()
        .expect("there are roots")
        .verify_server_cert(own, issuers, &name, &[], UnixTime::since_unix_epoch(clock::wall()))
        .map_or_else(|error| verdict_of(&error), |_| Certificate::Good)
}

fn verdict_of(error: &Error) -> Certificate {
    let Error::InvalidCertificate(why) = error else { return Certificate::None };
    match why {
        CertificateError::Expired | CertificateError::ExpiredContext { .. } => Certificate::Expired,
        CertificateError::NotValidForName | CertificateError::NotValidForNameContext { .. } => {
            Certificate::WrongName
        }
        other => Certificate::Untrusted(other.to_string()),
    }
}
