//! HTTPS, without which a page that was itself loaded over HTTPS cannot reach a gateway.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use parking_lot::Mutex;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

/// The first byte of a TLS handshake, which begins no HTTP request.
pub(super) const HANDSHAKE: u8 = 22;

/// A certificate and its key, which can be renewed while in use. Clones share them.
#[derive(Clone)]
pub struct Tls {
    paths: [PathBuf; 2],
    current: Arc<Mutex<Current>>,
}

struct Current {
    acceptor: TlsAcceptor,
    /// Of the files as last read, usable or not. `None` if they could not be read.
    hash: Option<[blake3::Hash; 2]>,
}

impl Tls {
    /// Reads a certificate chain and its key from PEM files, which may be the same file.
    pub fn load(chain: &Path, key: &Path) -> io::Result<Self> {
        let paths = [chain.to_owned(), key.to_owned()];
        let files = read(&paths)?;
        let current = Current { acceptor: parse(&files)?, hash: Some(hash(&files)) };
        Ok(Self { paths, current: Arc::new(current.into()) })
    }

    /// Reads the files again, and returns `None` unless they have changed since the last call.
    /// If they cannot be used, as when the key is not the certificate's, the old pair stays.
    pub fn reload(&self) -> Option<io::Result<()>> {
        let files = read(&self.paths);
        let hash = files.as_ref().ok().map(hash);
        if std::mem::replace(&mut self.current.lock().hash, hash) == hash {
            return None;
        }
        let acceptor = files.and_then(|files| parse(&files));
        Some(acceptor.map(|acceptor| self.current.lock().acceptor = acceptor))
    }

    pub(super) fn acceptor(&self) -> TlsAcceptor {
        self.current.lock().acceptor.clone()
    }
}

fn read([chain, key]: &[PathBuf; 2]) -> io::Result<[Vec<u8>; 2]> {
    Ok([fs::read(chain)?, fs::read(key)?])
}

fn hash(files: &[Vec<u8>; 2]) -> [blake3::Hash; 2] {
    files.each_ref().map(|file| blake3::hash(file))
}

fn parse([chain, key]: &[Vec<u8>; 2]) -> io::Result<TlsAcceptor> {
    let chain: Result<_, _> = CertificateDer::pem_slice_iter(chain).collect();
    let key = PrivateKeyDer::from_pem_slice(key).map_err(io::Error::other)?;
    #[allow(deprecated, reason = "a post-quantum key share is 1.1 kB of the cap for each join")]
    let config = ServerConfig::builder_with_provider(ring::default_provider().into())
        .with_safe_default_protocol_versions()
        .map_err(io::Error::other)?
        .with_no_client_auth()
        .with_single_cert(chain.map_err(io::Error::other)?, key)
        .map_err(io::Error::other)?;
    Ok(Arc::new(config).into())
}
