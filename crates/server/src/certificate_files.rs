//! A certificate that another program, such as certbot, keeps in files.

use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::gateway::Tls;

/// The files of a certificate chain and its key, in PEM. They may be the same file.
pub struct CertificateFiles {
    paths: [PathBuf; 2],
    tls: Tls,
    /// As last read, usable or not. `None` if they could not be read.
    contents: Option<[Vec<u8>; 2]>,
}

impl CertificateFiles {
    /// Reads the files, and installs them in `tls`.
    pub fn load(chain: &Path, key: &Path, tls: Tls) -> io::Result<Self> {
        let paths = [chain.to_owned(), key.to_owned()];
        let [chain, key] = read(&paths)?;
        tls.install(&chain, &key)?;
        Ok(Self { paths, tls, contents: Some([chain, key]) })
    }

    /// Installs the files again if they have changed since the last call, or else returns `None`.
    pub fn reload(&mut self) -> Option<io::Result<()>> {
        let files = read(&self.paths);
        if files.as_ref().ok() == self.contents.as_ref() {
            return None;
        }
        self.contents = files.as_ref().ok().cloned();
        Some(files.and_then(|[chain, key]| self.tls.install(&chain, &key)))
    }
}

fn read([chain, key]: &[PathBuf; 2]) -> io::Result<[Vec<u8>; 2]> {
    Ok([fs::read(chain)?, fs::read(key)?])
}
