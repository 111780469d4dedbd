//! An HTTP client that keeps its connections and its cookies, and goes only where a playlist may send it.

use std::io::Read;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio_rustls::rustls::crypto::ring;
use ureq::http::{HeaderName, Response, StatusCode, header};
use ureq::tls::{PemItem, RootCerts, TlsConfig, parse_pem};
use ureq::unversioned::transport::{ConnectProxyConnector, Connector, RustlsConnector};
use ureq::{Agent, Body};
use url::Url;

use super::playlist::NotAPlaylist;
use super::transport::{Meter, MeteredConnector};
use super::{Cookies, ScopedResolver};

/// A day's rewind window of 2 s segments.
pub const MAX_PLAYLIST_BYTES: u64 = 16 << 20;
const MAX_REDIRECTIONS: usize = 10;
const MAX_REDIRECTION_BYTES: u64 = 16 << 10;

/// Why something could not be had. None of these names an address, which may hold a token.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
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

/// How long a request may take.
#[derive(Clone, Copy, Debug)]
pub enum Patience {
    /// Up to the last byte of its body.
    InAll(Duration),
    /// Between two signs of life. Whoever reads its body may pause for as long as they like.
    OfSilence(Duration),
}

/// Clones share connections and cookies.
#[derive(Clone)]
pub struct Client {
    agent: Agent,
    cookies: Cookies,
}

impl Client {
    /// Trusts the certificates in the file that `SSL_CERT_FILE` names, or else Mozilla's.
    /// Each connection is given a `meter`.
    pub fn new<M: Meter>(
        resolver: ScopedResolver,
        cookies: Cookies,
        meter: impl Fn(SocketAddr) -> M + Send + Sync + 'static,
    ) -> Self {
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
        let connector = connector.chain(MeteredConnector(meter)).chain(RustlsConnector::default());
        Self { agent: Agent::with_parts(config.build(), connector, resolver), cookies }
    }

    /// The answer, whatever its status, and where it came from. Each redirection may set cookies, and is sent its
    /// own, with the `headers` for its address.
    pub fn get(
        &self,
        url: &Url,
        headers: impl Fn(&Url) -> Vec<(HeaderName, String)>,
        patience: Patience,
    ) -> Result<(Response<Body>, Url), FetchError> {
        let (mut url, began) = (url.clone(), Instant::now());
        for _ in 0..=MAX_REDIRECTIONS {
            let call = |is_fresh| self.call(&url, headers(&url), (patience, began), is_fresh);
            // A server may close a kept connection just as it is used. Players then ask again too.
            let response = call(false).or_else(|error| match error {
                FetchError::Connection(_) => call(true),
                other => Err(other),
            })?;
            let values =
                |name| response.headers().get_all(name).iter().filter_map(|it| it.to_str().ok());
            values(header::SET_COOKIE).for_each(|it| self.cookies.set(it, &url));
            let location =
                values(header::LOCATION).next().filter(|_| response.status().is_redirection());
            let Some(location) = location else { return Ok((response, url)) };
            url = url.join(location).or(Err(FetchError::Redirection))?;
            // Its connection is used again only if it has been read.
            _ = read_body(response, MAX_REDIRECTION_BYTES);
        }
        Err(FetchError::Redirection)
    }

    /// One exchange of a request that `began` then, on a new connection if it `is_fresh`.
    fn call(
        &self,
        url: &Url,
        headers: Vec<(HeaderName, String)>,
        (patience, began): (Patience, Instant),
        is_fresh: bool,
    ) -> Result<Response<Body>, FetchError> {
        let config = self.agent.get(url.as_str()).config();
        let config = match patience {
            Patience::InAll(limit) => config.timeout_global(Some(
                limit.checked_sub(began.elapsed()).ok_or(FetchError::Timeout)?,
            )),
            Patience::OfSilence(limit) => config
                .timeout_resolve(Some(limit))
                .timeout_connect(Some(limit))
                .timeout_per_write(Some(limit))
                .timeout_per_read(Some(limit)),
        };
        let mut request =
            if is_fresh { config.max_idle_age(Duration::ZERO) } else { config }.build();
        let cookies = self.cookies.header_for(url).map(|it| (header::COOKIE, it));
        for (name, value) in headers.into_iter().chain(cookies) {
            request = request.header(name, value);
        }
        Ok(request.call()?)
    }
}

/// The limit is on what the body inflates to.
pub fn read_body(response: Response<Body>, limit: u64) -> Result<Vec<u8>, FetchError> {
    let mut bytes = Vec::new();
    let mut body = response.into_body().into_reader().take(limit + 1);
    body.read_to_end(&mut bytes).map_err(ureq::Error::from)?;
    if bytes.len() as u64 > limit { Err(FetchError::TooLarge) } else { Ok(bytes) }
}
