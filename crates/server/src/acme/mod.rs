//! Getting and renewing an origin's own certificate by ACME (RFC 8555). See journal 209.
//!
//! It runs on a thread of its own. No failure here stops a broadcast: the certificate in use stays,
//! the operator is warned, and the authority is asked again later.

mod config;
mod order;
mod ration;
mod store;

use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{io, thread};

pub use hyper::Uri;
use parking_lot::Mutex;

pub use self::config::AcmeConfig;
use self::ration::Ration;
use self::store::Store;
use crate::gateway::Tls;
use crate::monitor::Warning;
use crate::validity::Validity;
use crate::{Egress, clock};

/// The wait after a failure doubles from the first of these to the second. Let's Encrypt allows a
/// name five failed validations at once, and five more in each hour.
const RETRY: (Duration, Duration) = (Duration::from_secs(60), Duration::from_secs(3_600));
/// For one whole attempt, so that an authority that stops answering cannot stop renewals.
const ORDER_TIMEOUT: Duration = Duration::from_secs(120);
/// The calendar can be corrected while we wait, so it is read this often.
const CALENDAR_INTERVAL: Duration = Duration::from_secs(60);

/// A handle on the thread that keeps a certificate valid.
pub struct Acme {
    warning: Arc<Mutex<Option<Warning>>>,
}

impl Acme {
    /// Installs the stored certificate in `tls`. One that is missing or damaged is left for [`Self::start`] to replace.
    pub fn install_stored(config: &AcmeConfig, tls: &Tls) {
        let _ = Store::new(config).certificate().and_then(|pem| install(config, tls, &pem));
    }

    /// Gets `tls` a certificate if it has none, and replaces it whenever that is due.
    /// The gateway that uses `tls` must be listening, since the authority will call it.
    pub fn start(config: AcmeConfig, tls: Tls, egress: Egress) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (store, warning) = (Store::new(&config), Arc::<Mutex<_>>::default());
        let renewer = Renewer { config, store, tls, egress, warning: warning.clone() };
        let stored = renewer.tls.validity();
        thread::Builder::new()
            .name("acme".into())
            .spawn(move || runtime.block_on(renewer.run(stored)))?;
        Ok(Self { warning })
    }

    /// Why the last attempt failed, if it did.
    pub fn warning(&self) -> Option<Warning> {
        self.warning.lock().clone()
    }
}

/// `pem` holds both the chain and its key.
fn install(config: &AcmeConfig, tls: &Tls, pem: &[u8]) -> io::Result<Validity> {
    let validity = Validity::of(pem)?;
    tls.install(pem, pem)?;
    let (domain, expiry) = (&config.domain, validity.expiry());
    tracing::info!("The certificate for {domain} is valid until {expiry}.");
    Ok(validity)
}

struct Renewer {
    config: AcmeConfig,
    store: Store,
    tls: Tls,
    egress: Egress,
    warning: Arc<Mutex<Option<Warning>>>,
}

impl Renewer {
    async fn run(self, mut current: Option<Validity>) {
        let mut backoff = RETRY.0;
        self.wait_for_ration(current).await;
        loop {
            while let Some(wait) = current.and_then(|it| it.until_renewal(SystemTime::now())) {
                tokio::time::sleep(wait.min(CALENDAR_INTERVAL)).await;
            }
            let outcome = self.renew().await;
            *self.warning.lock() = outcome.as_ref().err().map(|why| self.describe(why, current));
            if let Ok(renewed) = outcome {
                current = Some(renewed);
                if renewed.until_renewal(SystemTime::now()).is_some() {
                    backoff = RETRY.0;
                    continue;
                }
                // Our calendar is wrong, so it is due already. That must not flood the authority.
            }
            let patience = current.and_then(|it| it.longest_retry(SystemTime::now()));
            tokio::time::sleep(patience.map_or(backoff, |it| it.min(backoff))).await;
            backoff = (backoff * 2).min(RETRY.1);
        }
    }

    /// An origin that keeps failing is started again and again, and each start would ask at once.
    async fn wait_for_ration(&self, current: Option<Validity>) {
        let wait = self.store.ration().wait(clock::wall());
        if wait.is_zero() {
            return;
        }
        let text = format!(
            "Asking for a certificate for {} has failed as often as an authority allows. \
             The next attempt is in {} s.",
            self.config.domain,
            wait.as_secs()
        );
        let code = if current.is_some() { "certificate_not_renewed" } else { "no_certificate" };
        *self.warning.lock() = Some(Warning { code, text });
        tokio::time::sleep(wait).await;
    }

    async fn renew(&self) -> Result<Validity, order::Failure> {
        let AcmeConfig { domain, directory, .. } = &self.config;
        let authority = directory.host().unwrap_or_default();
        tracing::info!(
            "Asking {authority} for a certificate for {domain}, under its terms of service."
        );
        let account_key = self.store.account_key().map_err(order::Failure::Storage)?;
        // Counted first, in case we do not live to see it fail. A disk that fails must not stop the order.
        let _ = self.store.save_ration(self.store.ration().after_attempt(clock::wall()));
        let order = order::place(&self.config, account_key, &self.tls, &self.egress);
        let pem = tokio::time::timeout(ORDER_TIMEOUT, order).await.map_err(io::Error::from)??;
        let _ = self.store.save_ration(Ration::default());
        if let Err(error) = self.store.save_certificate(pem.as_bytes()) {
            tracing::warn!("The certificate cannot be saved, so a restart will ask again: {error}");
        }
        Ok(install(&self.config, &self.tls, pem.as_bytes())?)
    }

    fn describe(&self, failure: &order::Failure, current: Option<Validity>) -> Warning {
        let (domain, remedy) = (&self.config.domain, failure.remedy(&self.config));
        let (code, effect) = match current.filter(|it| !it.has_expired(SystemTime::now())) {
            Some(old) => (
                "certificate_not_renewed",
                format!(
                    "The certificate for {domain} expires at {}, and renewing it failed",
                    old.expiry()
                ),
            ),
            None => (
                "no_certificate",
                format!("Browsers cannot watch, since {domain} has no valid certificate"),
            ),
        };
        // The reason is a stranger's text, which must not reach a terminal as commands.
        let reason = failure.to_string().replace(char::is_control, " ");
        let text = format!(
            "{effect}: {reason}. {remedy} It will be tried again, and sooner after a restart."
        );
        Warning { code, text }
    }
}
