//! Letting browsers reach an origin or a tracker.

use std::io::ErrorKind;
use std::net::{IpAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};
use ipnet::IpNet;
use swarmcast_node::WebRtc;
use swarmcast_node::http_client::probe;
use swarmcast_proto::StreamUrl;
use swarmcast_server::CertificateFiles;
use swarmcast_server::acme::{Acme, AcmeConfig};
use swarmcast_server::gateway::{
    Callers, Gateway, GatewayConfig, Objects, Page, PublicStatus, Tls,
};
use swarmcast_server::monitor::Reading;

use crate::address;
use crate::own_name::OwnName;
use crate::status::Status;

/// The files of the player page, by name. Only a released program has them.
const BUILT_IN_PAGE: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/page.rs"));
const CERTIFICATE_CHECK_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[group(id = "browsers")]
pub struct Args {
    /// Serve the player page from this folder, which `make web` builds. It counts against --cap
    /// [default: the page that a released program has built in]
    #[arg(long, value_name = "DIR")]
    page: Option<PathBuf>,
    /// Serve no page, for a broadcast that plays on a site of its own
    #[arg(long, conflicts_with = "page")]
    pub no_page: bool,
    /// A PEM certificate chain for the host name in the link. Pages on HTTPS sites need it. It is read again when it changes
    #[arg(long, value_name = "FILE")]
    tls_cert: Option<PathBuf>,
    /// That certificate's key, unless it is in the same file
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// A reverse proxy whose X-Forwarded-For header says who is calling; repeat it for more. All who come through any other count as one
    #[arg(long = "trusted-proxy", value_name = "IP[/BITS]", value_parser = parse_network)]
    trusted_proxies: Vec<IpNet>,
}

fn parse_network(text: &str) -> Result<IpNet, &'static str> {
    let network = text.parse().or(text.parse::<IpAddr>().map(IpNet::from));
    network.or(Err("write an address or a network, such as 127.0.0.1 or 10.0.0.0/8"))
}

/// A server's certificate, if it is to have one. [`Args::open`] keeps it fresh.
pub struct Certificate {
    pub tls: Option<Tls>,
    acme: Option<AcmeConfig>,
    files: Option<CertificateFiles>,
}

impl Args {
    /// Whether a paid link should send apps to `name` by TLS. They never fall back, so with a
    /// certificate that they refuse, those who need HTTP would get nothing. See journal 1048.
    pub fn offers_apps_tls(&self, name: &str, status: &Status) -> bool {
        let Some(file) = &self.tls_cert else { return false };
        let (host, port) = name.rsplit_once(':').unwrap_or((name, ""));
        let (flaw, remedy) = match probe::certificate_in(file, host) {
            // There apps use TLS whatever the link says.
            _ if port == "443" => return true,
            probe::Certificate::WrongName => {
                (format!("is not for {host}"), "Give its name to --advertise")
            }
            probe::Certificate::Untrusted(_) => (
                "is not from a trusted authority".into(),
                "Give the whole chain, and set SSL_CERT_FILE to a private authority's here and for apps",
            ),
            // A renewal on air cures an expired one, and the link must outlast that.
            _ => return true,
        };
        let who = if self.has_proxy() { "Apps" } else { "Apps of release 0.5" };
        status.note(format!(
            "{who} that need HTTP will fetch this paid stream in the clear, since --tls-cert {flaw}. {remedy}."
        ));
        false
    }

    pub fn has_proxy(&self) -> bool {
        !self.trusted_proxies.is_empty()
    }

    /// With `acme`, the server gets its own.
    pub fn has_certificate(&self, acme: Option<&AcmeConfig>) -> bool {
        acme.is_some() || self.tls_cert.is_some()
    }

    /// Loads the one on disk for `name`. That comes before any listener, or its first callers would be refused.
    pub fn certificate(&self, name: &str, acme: Option<AcmeConfig>) -> Result<Certificate> {
        let tls = self.has_certificate(acme.as_ref()).then(Tls::without_certificate);
        if let Some((acme, tls)) = acme.as_ref().zip(tls.as_ref()) {
            Acme::install_stored(acme, tls);
        }
        Ok(Certificate { files: self.load_certificate(name, &tls)?, tls, acme })
    }

    /// Opens a gateway on the socket's port number. Viewers know this host as `name`.
    pub fn open(
        &self,
        socket: &mut WebRtc,
        name: &str,
        (link, objects): (&StreamUrl, Option<Objects>),
        Certificate { tls, acme, files }: Certificate,
        status: &Status,
    ) -> Result<Renewals> {
        let bound = socket.beneath().local_addr()?;
        let page = match self.load_page(link)? {
            Some(page) if objects.as_ref().is_some_and(|it| it.status.serves_hls) => {
                Some(page.using_hls()?)
            }
            page => page,
        };
        let listener = match TcpListener::bind(bound) {
            Ok(listener) => listener,
            Err(error)
                if tls.is_none()
                    && self.page.is_none()
                    && (link.edge.is_none() || objects.is_none()) =>
            {
                status.note(format!("Browsers cannot join: TCP port {}: {error}.", bound.port()));
                return Ok(Renewals::default());
            }
            Err(error) => return Err(address::cannot_listen(bound, "--listen", &error)),
        };
        if page.is_some() {
            let scheme = if tls.is_some() { "https" } else { "http" };
            let host = name.strip_suffix(":443").filter(|_| tls.is_some()).unwrap_or(name);
            // A page that came by HTTPS can call no server without it, and one that did not is less safe.
            let serves_page =
                |edge: &&String| objects.is_some() && edge.starts_with(&format!("{scheme}:"));
            let own = format!("{scheme}://{host}");
            let address = link.edge.as_ref().filter(serves_page).unwrap_or(&own);
            status.note(format!("Watch in a browser: {address}/"));
        } else if acme.is_some() && !self.no_page {
            status.note("This build has no page in it. Run make web, and add --page web/dist.");
        }
        let public_status =
            objects.as_ref().map_or_else(|| PublicStatus::of(link), |it| it.status.clone());
        let callers =
            Callers { trusted_proxies: self.trusted_proxies.clone(), ..Callers::default() };
        let addresses = Addresses {
            name: OwnName::start(name, bound),
            is_public: callers.is_public.clone(),
            status: public_status.clone(),
        };
        addresses.apply(socket);
        let gateway = Gateway::open(
            socket,
            GatewayConfig {
                listener,
                status: public_status,
                tls: tls.clone(),
                page,
                objects,
                callers,
            },
        )?;
        if let Some((name, site)) = link.name.as_ref().zip(gateway.sites().get("")) {
            gateway.sites().insert(name, site);
        }
        let acme = acme.zip(tls.clone());
        let acme = acme.map(|(acme, tls)| Acme::start(acme, tls, socket.egress().clone()));
        Ok(Renewals {
            of_files: files.map(watch_certificate),
            acme: acme.transpose()?,
            tls,
            addresses: Some(addresses),
            gateway: Some(gateway),
        })
    }

    fn load_certificate(&self, name: &str, tls: &Option<Tls>) -> Result<Option<CertificateFiles>> {
        let (Some(chain), Some(tls)) = (&self.tls_cert, tls) else { return Ok(None) };
        let host = name.rsplit_once(':').map_or(name, |(host, _)| host).trim_matches(['[', ']']);
        let files = CertificateFiles::load(
            chain,
            self.tls_key.as_ref().unwrap_or(chain),
            host,
            tls.clone(),
        );
        files.map(Some).map_err(|error| anyhow!("check --tls-cert and --tls-key: {error}"))
    }

    fn load_page(&self, link: &StreamUrl) -> Result<Option<Page>> {
        // A server's own link lists its unlisted streams, and plays none.
        if link.is_of_server() {
            return Ok(None);
        }
        // Whoever opens the page must bring their own ticket.
        let link = StreamUrl { ticket: None, ..link.clone() }.to_string();
        let Some(folder) = &self.page else {
            let read = |name: &str| {
                let file = BUILT_IN_PAGE.iter().find(|file| file.0 == name);
                Ok(file.ok_or(ErrorKind::NotFound)?.1.to_vec())
            };
            let is_served = !self.no_page && !BUILT_IN_PAGE.is_empty();
            return Ok(is_served.then(|| Page::read(read, &link)).transpose()?);
        };
        Page::load(folder, &link).map(Some).map_err(|error| {
            anyhow!("cannot read the page in {}: {error}; run make web", folder.display())
        })
    }
}

/// What browsers need that can go stale: the certificate, and the addresses that they are given.
#[derive(Default)]
pub struct Renewals {
    of_files: Option<Receiver<String>>,
    acme: Option<Acme>,
    tls: Option<Tls>,
    addresses: Option<Addresses>,
    gateway: Option<Arc<Gateway>>,
}

impl Renewals {
    pub fn update(&mut self, socket: &mut WebRtc, status: &Status) {
        self.of_files.iter().flat_map(Receiver::try_iter).for_each(|note| status.note(note));
        if let Some(addresses) = &mut self.addresses
            && addresses.name.poll()
        {
            addresses.apply(socket);
        }
    }

    /// Adds its warnings to `reading`.
    pub fn read(&self, reading: &mut Reading) {
        let expired = self.tls.as_ref().and_then(Tls::expiry_warning);
        // The authority's own reason says more, unless it dates from before the expiry.
        let of_acme = self.acme.as_ref().and_then(Acme::warning);
        let of_acme =
            of_acme.filter(|it| expired.as_ref().is_none_or(|other| other.code == it.code));
        reading.warnings.extend(of_acme.or(expired));
        reading.warnings.extend(self.addresses.as_ref().and_then(|it| it.name.warning()));
    }

    pub fn gateway(&self) -> Option<Arc<Gateway>> {
        self.gateway.clone()
    }

    /// What the gateway answers at `/status`, if there is a gateway.
    pub fn public_status(&self) -> Option<&PublicStatus> {
        self.addresses.as_ref().map(|it| &it.status)
    }
}

/// The server's name, and all that depends on what it stands for.
struct Addresses {
    name: OwnName,
    is_public: Arc<AtomicBool>,
    status: PublicStatus,
}

impl Addresses {
    fn apply(&self, socket: &mut WebRtc) {
        let candidates = self.name.candidates();
        self.is_public.store(self.name.is_public(), Ordering::Relaxed);
        self.status.set_candidates(&candidates);
        socket.set_candidates(candidates);
    }
}

/// Reads on a thread of its own, because a disk can stall.
fn watch_certificate(mut files: CertificateFiles) -> Receiver<String> {
    let (notes, receiver) = mpsc::channel();
    thread::spawn(move || {
        loop {
            thread::sleep(CERTIFICATE_CHECK_INTERVAL);
            let note = match files.reload() {
                None => continue,
                Some(Ok(())) => "Now using the renewed TLS certificate.".into(),
                Some(Err(error)) => format!(
                    "Keeping the old TLS certificate: {error}; check --tls-cert and --tls-key."
                ),
            };
            if notes.send(note).is_err() {
                return;
            }
        }
    });
    receiver
}
