//! Opening a connection, with TLS or without.

use std::io;
use std::sync::{Arc, LazyLock};

use hyper::Uri;
use swarmcast_proto::StreamUrl;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

pub(super) trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

pub(super) static TLS: LazyLock<TlsConnector> = LazyLock::new(|| Arc::new(tls_config()).into());

/// Mozilla's roots, and those in the file that `SSL_CERT_FILE` names.
pub(super) fn trusted_roots() -> RootCertStore {
    let mut roots = RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.into() };
    let own = std::env::var_os("SSL_CERT_FILE").map(CertificateDer::pem_file_iter);
    roots.add_parsable_certificates(own.into_iter().flatten().flatten().flatten());
    roots
}

/// For any client of a server that has a certificate.
pub fn tls_config() -> ClientConfig {
    #[allow(deprecated, reason = "see the gateway's provider")]
    ClientConfig::builder_with_provider(ring::default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("ring supports them")
        .with_root_certificates(trusted_roots())
        .with_no_client_auth()
}

/// Where an origin takes HTTP. Its own port always takes it in the clear, and port 443 may be a proxy's.
pub fn origin_url(authority: &str) -> String {
    format!("{}://{authority}", if authority.ends_with(":443") { "https" } else { "http" })
}

/// Whether nothing that a viewer of `link` says to its origin needs TLS.
pub(super) fn is_free(link: &StreamUrl) -> bool {
    !(link.paid || link.tls || link.ticket.is_some())
}

/// The same, unless `link` asks for TLS. Nothing falls back on plain HTTP then, or whoever is on
/// the path could bring that about.
pub fn origin_url_for(link: &StreamUrl, authority: &str) -> String {
    let server = if link.tls { format!("https://{authority}") } else { origin_url(authority) };
    server + &link.path()
}

pub(super) async fn connect(url: &Uri) -> io::Result<Box<dyn Stream>> {
    connect_with(url, || TLS.clone()).await
}

/// The same, but in the clear if TLS fails and the stream `is_free`. An origin with `--domain` takes that until it
/// has a certificate, as it does on every other port. A free stream has no secret, and its video is signed.
pub(super) async fn connect_to_origin(url: &Uri, is_free: bool) -> io::Result<Box<dyn Stream>> {
    let stream = connect_tcp(url).await?;
    if !is_secure(url) {
        return Ok(Box::new(stream));
    }
    match handshake(url, TLS.clone(), stream).await {
        Ok(stream) => Ok(Box::new(stream)),
        Err(_) if is_free => Ok(Box::new(connect_tcp(url).await?)),
        Err(error) => Err(error),
    }
}

fn is_secure(url: &Uri) -> bool {
    url.scheme_str() == Some("https")
}

fn host_of(url: &Uri) -> &str {
    url.host().unwrap_or_default().trim_matches(['[', ']'])
}

pub(super) async fn connect_tcp(url: &Uri) -> io::Result<TcpStream> {
    let port = url.port_u16().unwrap_or(if is_secure(url) { 443 } else { 80 });
    let stream = TcpStream::connect((host_of(url), port)).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

pub(super) async fn connect_with(
    url: &Uri,
    tls: impl FnOnce() -> TlsConnector,
) -> io::Result<Box<dyn Stream>> {
    Ok(match is_secure(url) {
        true => Box::new(connect_tls(url, tls()).await?),
        false => Box::new(connect_tcp(url).await?),
    })
}

pub(super) async fn connect_tls(url: &Uri, tls: TlsConnector) -> io::Result<TlsStream<TcpStream>> {
    handshake(url, tls, connect_tcp(url).await?).await
}

async fn handshake(
    url: &Uri,
    tls: TlsConnector,
    stream: TcpStream,
) -> io::Result<TlsStream<TcpStream>> {
    let name = ServerName::try_from(host_of(url).to_owned()).map_err(io::Error::other)?;
    tls.connect(name, stream).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_free_stream_goes_on_in_the_clear_when_its_origin_has_no_certificate() {
        let origin = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("https://{}/", origin.local_addr().unwrap()).parse().unwrap();
        std::thread::spawn(move || origin.incoming().for_each(drop));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let connects = |is_free| runtime.block_on(connect_to_origin(&url, is_free)).is_ok();
        assert_eq!([true, false].map(connects), [true, false]);
    }
}
