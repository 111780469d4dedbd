//! The account's key and the certificate on disk. Either can be replaced, so a damaged one is.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::time::Duration;

use instant_acme::Key;
use tokio_rustls::rustls::pki_types::PrivatePkcs8KeyDer;

use super::AcmeConfig;
use super::ration::Ration;
use crate::durable::{self, Readers};

const ACCOUNT_KEY: &str = "account.der";

pub(super) struct Store {
    /// Each authority has its own, so that a certificate from a rehearsal is not served for real.
    folder: PathBuf,
    certificate: String,
    ration: String,
}

impl Store {
    pub fn new(AcmeConfig { domain, directory, folder }: &AcmeConfig) -> Self {
        let folder = folder.join(directory.host().unwrap_or_default());
        Self { folder, certificate: format!("{domain}.pem"), ration: format!("{domain}.attempts") }
    }

    /// The chain and its key. They share a file, so that a crash cannot leave a mismatched pair.
    pub fn certificate(&self) -> io::Result<Vec<u8>> {
        fs::read(self.folder.join(&self.certificate))
    }

    pub fn save_certificate(&self, pem: &[u8]) -> io::Result<()> {
        self.replace(&self.certificate, pem)
    }

    pub fn ration(&self) -> Ration {
        let text = fs::read_to_string(self.folder.join(&self.ration)).unwrap_or_default();
        Ration { forgotten: Duration::from_secs(text.parse().unwrap_or(0)) }
    }

    pub fn save_ration(&self, ration: Ration) -> io::Result<()> {
        self.replace(&self.ration, ration.forgotten.as_secs().to_string().as_bytes())
    }

    /// The stored key, or else a new one.
    pub fn account_key(&self) -> io::Result<PrivatePkcs8KeyDer<'static>> {
        let stored = fs::read(self.folder.join(ACCOUNT_KEY)).unwrap_or_default();
        if Key::from_pkcs8_der(stored.as_slice().into()).is_ok() {
            return Ok(stored.into());
        }
        let (_, key) = Key::generate_pkcs8().map_err(io::Error::other)?;
        self.replace(ACCOUNT_KEY, key.secret_pkcs8_der())?;
        Ok(key)
    }

    /// The file appears whole or not at all, and only its owner can read it.
    fn replace(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
        durable::replace(&self.folder.join(name), contents, Readers::Owner)
    }
}
