//! Fetching from the broadcaster's HLS server.

use std::io::Read;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio_rustls::rustls::crypto::ring;
use ureq::http::{Response, StatusCode, header};
use ureq::tls::{PemItem, RootCerts, TlsConfig, parse_pem};
use ureq::unversioned::transport::{ConnectProxyConnector, Connector, RustlsConnector};
use ureq::{Agent, Body};
use url::Url;

use super::cookies::Cookies;
use super::playlist::{NotAPlaylist, Playlist, Variables};
use super::resolver::ScopedResolver;
use super::transport::MeteredConnector;
use crate::Egress;

/// A day's rewind window of 2 s segments.
const MAX_PLAYLIST_BYTES: u64 = 16 << 20;
const MAX_REDIRECTIONS: usize = 10;
const MAX_REDIRECTION_BYTES: u64 = 16 << 10;

/// Why something could not be had. None of these names an address, which may hold a token.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FetchError {
    #[error("its server answers {0}")]
    Status(StatusCode),
    #[error("its server is too slow to answer")]
    Timeout,
    #[error("its server did not send the byte range that was asked for")]
    Range,
    #[error("its server redirects for ever, or to no HTTP address")]
    Redirection,
    #[error("it is too large")]
    TooLarge,
    #[error(transparent)]
    Format(#[from] NotAPlaylist),
    #[error("its server cannot be reached ({0})")]
    Connection(String),
}

impl From<ureq::Error> for FetchError {
    fn from(error: ureq::Error) -> Self {
        match error {
            ureq::Error::Timeout(_) => Self::Timeout,
            ureq::Error::Io(error) => Self::Connection(error.to_string()),
            ureq::Error::BadUri(_) => Self::Connection("a bad address".into()),
            other => Self::Connection(other.to_string()),
        }
    }
}

/// An HTTP client that keeps its connections.
#[derive(Clone)]
pub struct Upstream {
    agent: Agent,
    cookies: Cookies,
}

impl Upstream {
    /// Trusts the certificates in the file that `SSL_CERT_FILE` names, or else Mozilla's.
    pub fn new(resolver: ScopedResolver, cookies: Cookies, egress: Egress) -> Self {
        let pem = std::env::var_os("SSL_CERT_FILE").and_then(|path| std::fs::read(path).ok());
        let roots = pem.map_or(RootCerts::WebPki, |pem| {
            RootCerts::from(parse_pem(&pem).filter_map(|item| match item {
                Ok(PemItem::Certificate(certificate)) => Some(certificate),
                _ => None,
            }))
        });
        #[allow(deprecated, reason = "see the gateway's provider")]
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(Arc::new(ring::default_provider()))
            .root_certs(roots);
        let config = Agent::config_builder()
            .tls_config(tls.build())
            .user_agent(concat!("swarmcast/", env!("CARGO_PKG_VERSION")))
            .max_redirects(0)
            .http_status_as_error(false);
        let connector = ().chain(ConnectProxyConnector::default());
        let connector = connector.chain(MeteredConnector(egress)).chain(RustlsConnector::default());
        Self { agent: Agent::with_parts(config.build(), connector, resolver), cookies }
    }

    /// The playlist at `url`, and where it came from after any redirection.
    pub fn playlist(
        &self,
        url: &Url,
        inherited: &Variables,
        timeout: Duration,
    ) -> Result<(Playlist, Url), FetchError> {
        let (response, source) = self.get(url, None, timeout)?;
        let text = read(response, MAX_PLAYLIST_BYTES)?;
        Ok((Playlist::parse(&String::from_utf8_lossy(&text), &source, inherited)?, source))
    }

    /// All the bytes at `url`, or exactly those in `range`, unless they are more than `limit`.
    pub fn media(
        &self,
        url: &Url,
        range: Option<&Range<u64>>,
        limit: usize,
        timeout: Duration,
    ) -> Result<Vec<u8>, FetchError> {
        let (response, _) = self.get(url, range, timeout)?;
        if range.is_some() != (response.status() == StatusCode::PARTIAL_CONTENT) {
            return Err(FetchError::Range);
        }
        let bytes = read(response, limit as u64)?;
        let is_exact = range.is_none_or(|range| bytes.len() as u64 == range.end - range.start);
        if is_exact { Ok(bytes) } else { Err(FetchError::Range) }
    }

    /// The answer, and where it came from. Each redirection may set cookies, and is sent its own.
    fn get(
        &self,
        url: &Url,
        range: Option<&Range<u64>>,
        timeout: Duration,
    ) -> Result<(Response<Body>, Url), FetchError> {
        let (mut url, began) = (url.clone(), Instant::now());
        for _ in 0..=MAX_REDIRECTIONS {
            let left = timeout.checked_sub(began.elapsed()).ok_or(FetchError::Timeout)?;
            let mut request =
                self.agent.get(url.as_str()).config().timeout_global(Some(left)).build();
            if let Some(Range { start, end }) = range {
                request = request
                    .header(header::RANGE, format!("bytes={start}-{}", end - 1))
                    .header(header::ACCEPT_ENCODING, "identity");
            }
            if let Some(cookies) = self.cookies.header_for(&url) {
                request = request.header(header::COOKIE, cookies);
            }
            let response = request.call()?;
            let values =
                |name| response.headers().get_all(name).iter().filter_map(|it| it.to_str().ok());
            values(header::SET_COOKIE).for_each(|it| self.cookies.set(it, &url));
            let location =
                values(header::LOCATION).next().filter(|_| response.status().is_redirection());
            url = match (response.status(), location) {
                (StatusCode::OK | StatusCode::PARTIAL_CONTENT, _) => return Ok((response, url)),
                (status, None) => return Err(FetchError::Status(status)),
                (_, Some(location)) => url.join(location).or(Err(FetchError::Redirection))?,
            };
            // Its connection is used again only if it has been read.
            _ = read(response, MAX_REDIRECTION_BYTES);
        }
        Err(FetchError::Redirection)
    }
}

/// The limit is on what the body inflates to.
fn read(response: Response<Body>, limit: u64) -> Result<Vec<u8>, FetchError> {
    let mut bytes = Vec::new();
    let mut body = response.into_body().into_reader().take(limit + 1);
    body.read_to_end(&mut bytes).map_err(ureq::Error::from)?;
    if bytes.len() as u64 > limit { Err(FetchError::TooLarge) } else { Ok(bytes) }
}
