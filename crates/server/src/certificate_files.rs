//! A certificate that another program, such as certbot, keeps in files.

use std::io;
use std::path::{Path, PathBuf};

use swarmcast_node::text_file;

use crate::gateway::Tls;
use crate::validity::{check_name, check_use};

/// The files of a certificate chain and its key, in PEM. They may be the same file.
pub struct CertificateFiles {
    paths: [PathBuf; 2],
    /// What viewers call this server.
    host: String,
    tls: Tls,
    chain_in_use: Vec<u8>,
    /// As last read, usable or not. `None` if they could not be read.
    contents: Option<[Vec<u8>; 2]>,
}

impl CertificateFiles {
    /// Reads the files, and installs them in `tls`.
    pub fn load(chain: &Path, key: &Path, host: &str, tls: Tls) -> io::Result<Self> {
        let paths = [chain.to_owned(), key.to_owned()];
        let [chain, key] = read(&paths)?;
        tls.install(&chain, &key)?;
        let chain_in_use = chain.clone();
        Ok(Self { paths, host: host.into(), tls, chain_in_use, contents: Some([chain, key]) })
    }

    /// Installs the files again if they have changed, or have become valid. Each refusal is told once.
    pub fn reload(&mut self) -> Option<io::Result<()>> {
        let files = read(&self.paths);
        let is_new = files.as_ref().ok() != self.contents.as_ref();
        if !is_new && files.as_ref().is_ok_and(|[chain, _]| *chain == self.chain_in_use) {
            return None;
        }
        self.contents = files.as_ref().ok().cloned();
        Some(files.and_then(|it| self.replace(it))).filter(|it| is_new || it.is_ok())
    }

    /// One for this host gives way only to one that viewers accept, even once it has expired.
    fn replace(&mut self, [chain, key]: [Vec<u8>; 2]) -> io::Result<()> {
        if check_name(&self.chain_in_use, &self.host).is_ok() {
            check_use(&chain, &self.host)?;
        }
        self.tls.install(&chain, &key)?;
        self.chain_in_use = chain;
        Ok(())
    }
}

fn read([chain, key]: &[PathBuf; 2]) -> io::Result<[Vec<u8>; 2]> {
    // A file with no last newline leaves two sections on one line when another is joined to it.
    let pem =
        |path| text_file::read(path).map(|it| it.replace("-----BEGIN", "\n-----BEGIN") + "\n");
    Ok([pem(chain)?.into(), pem(key)?.into()])
}

#[cfg(test)]
mod tests {
    use std::fs;

    use rcgen::{CertificateParams, KeyPair, date_time_ymd};
    use tokio_rustls::rustls::pki_types::CertificateDer;
    use tokio_rustls::rustls::pki_types::pem::PemObject;

    use super::*;

    /// A key, and then its certificate.
    fn issue(name: &str, [from, until]: [i32; 2]) -> String {
        let (key, mut params) =
            (KeyPair::generate().unwrap(), CertificateParams::new([name.into()]).unwrap());
        (params.not_before, params.not_after) =
            (date_time_ymd(from, 1, 1), date_time_ymd(until, 1, 1));
        key.serialize_pem() + &params.self_signed(&key).unwrap().pem()
    }

    #[test]
    fn a_good_certificate_gives_way_only_to_one_for_this_name_and_time() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, issue("live.test", [2000, 4000])).unwrap();
        let tls = Tls::without_certificate();
        let mut files = CertificateFiles::load(file.path(), file.path(), "live.test", tls).unwrap();
        for (name, years, is_taken) in [
            ("shop.test", [2000, 4000], false),
            ("live.test", [3000, 4000], false),
            ("live.test", [2000, 2001], false),
            ("live.test", [2001, 4000], true),
        ] {
            fs::write(&file, issue(name, years)).unwrap();
            assert_eq!(files.reload().unwrap().is_ok(), is_taken, "{name} {years:?}");
            assert!(files.reload().is_none());
        }
    }

    #[test]
    fn an_expired_certificate_is_warned_of_until_one_that_is_of_use_replaces_it() {
        let (file, tls) = (tempfile::NamedTempFile::new().unwrap(), Tls::without_certificate());
        fs::write(&file, issue("live.test", [2000, 2001])).unwrap();
        let mut files =
            CertificateFiles::load(file.path(), file.path(), "live.test", tls.clone()).unwrap();
        for (name, from, warns) in
            [("shop.test", 2000, true), ("live.test", 3000, true), ("live.test", 2000, false)]
        {
            fs::write(&file, issue(name, [from, 4000])).unwrap();
            files.reload();
            assert_eq!(tls.expiry_warning().is_some(), warns, "{name} {from}");
        }
    }

    #[test]
    fn a_chain_keeps_its_intermediate_however_the_two_were_joined() {
        let (file, pem) = (tempfile::NamedTempFile::new().unwrap(), issue("a.test", [2000, 4000]));
        let certificate = pem[pem.rfind("-----BEGIN").unwrap()..].trim();
        for joint in ["\n", "", "\n\u{feff}", "\r\n "] {
            fs::write(&file, [certificate, certificate].join(joint)).unwrap();
            let [chain, _] = read(&[file.path().into(), file.path().into()]).unwrap();
            assert_eq!(CertificateDer::pem_slice_iter(&chain).flatten().count(), 2, "{joint:?}");
        }
    }
}
