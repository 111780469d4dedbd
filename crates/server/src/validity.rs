//! When a certificate is valid, and so when to replace it.

use std::io;
use std::time::{Duration, SystemTime};

use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::server::ParsedCertificate;
use x509_cert::Certificate;
use x509_cert::der::Decode;

const SHORTEST_RETRY: Duration = Duration::from_secs(1);

/// Fails if a viewer would refuse the first certificate in `pem` for its dates, or as not of `host`.
pub(crate) fn check_use(pem: &[u8], host: &str) -> io::Result<()> {
    let Validity { from, until } = Validity::of(pem)?;
    if !(from..=until).contains(&SystemTime::now()) {
        let [from, until] = [from, until].map(humantime::format_rfc3339_seconds);
        return Err(io::Error::other(format!("the file's is valid only from {from} to {until}")));
    }
    check_name(pem, host)
}

/// The same, whatever its dates.
pub(crate) fn check_name(pem: &[u8], host: &str) -> io::Result<()> {
    let der = CertificateDer::from_pem_slice(pem).map_err(io::Error::other)?;
    let name = ServerName::try_from(host).map_err(io::Error::other)?;
    ParsedCertificate::try_from(&der)
        .and_then(|it| verify_server_name(&it, &name))
        .map_err(|_| io::Error::other(format!("the file's is not for {host}")))
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Validity {
    from: SystemTime,
    until: SystemTime,
}

impl Validity {
    /// Of the first certificate in `pem`.
    pub fn of(pem: &[u8]) -> io::Result<Self> {
        let der = CertificateDer::from_pem_slice(pem).map_err(io::Error::other)?;
        let certificate = Certificate::from_der(&der).map_err(io::Error::other)?;
        let dates = certificate.tbs_certificate().validity();
        let [from, until] = [dates.not_before, dates.not_after]
            .map(|date| SystemTime::UNIX_EPOCH + date.to_unix_duration());
        Ok(Self { from, until })
    }

    /// `None` once it is due, which is with a third of its life left, as Let's Encrypt advises.
    pub fn until_renewal(self, now: SystemTime) -> Option<Duration> {
        let life = self.until.duration_since(self.from).unwrap_or_default();
        (self.until - life / 3).duration_since(now).ok()
    }

    /// The longest wait after a failure that leaves several more attempts. `None` once it is too late.
    pub fn longest_retry(self, now: SystemTime) -> Option<Duration> {
        self.until.duration_since(now).ok().map(|left| (left / 4).max(SHORTEST_RETRY))
    }

    pub fn has_expired(self, now: SystemTime) -> bool {
        now > self.until
    }

    pub fn expiry(self) -> impl std::fmt::Display {
        humantime::format_rfc3339_seconds(self.until)
    }
}
