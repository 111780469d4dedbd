//! Letting browsers reach an origin or a tracker.

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;

use anyhow::{Result, anyhow};
use swarmcast_node::WebRtc;
use swarmcast_node::gateway::{GatewayConfig, Page, Tls};
use swarmcast_proto::StreamUrl;

use crate::address;
use crate::status::Status;

#[derive(clap::Args)]
#[group(id = "browsers")]
pub struct Args {
    /// Serve the player page from this folder, which `make web` builds. It counts against --cap
    #[arg(long, value_name = "DIR")]
    page: Option<PathBuf>,
    /// A PEM certificate chain for the host name in the link. Pages on HTTPS sites need it
    #[arg(long, value_name = "FILE")]
    tls_cert: Option<PathBuf>,
    /// That certificate's key, unless it is in the same file
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
}

impl Args {
    /// Opens a gateway on the socket's port number. Viewers know this host as `name`.
    pub fn open(
        &self,
        socket: &mut WebRtc,
        name: &str,
        link: &StreamUrl,
        status: &Status,
    ) -> Result<()> {
        let bound = socket.beneath().local_addr()?;
        let (tls, page) = (self.load_tls()?, self.load_page(link)?);
        let listener = match TcpListener::bind(bound) {
            Ok(listener) => listener,
            Err(error) if tls.is_none() && page.is_none() => {
                status.note(format!("Browsers cannot join: TCP port {}: {error}.", bound.port()));
                return Ok(());
            }
            Err(error) => return Err(address::cannot_listen(bound, "--listen", &error)),
        };
        if page.is_some() {
            let scheme = if tls.is_some() { "https" } else { "http" };
            status.note(format!("Watch in a browser: {scheme}://{name}/"));
        }
        let is_named = name.parse::<SocketAddr>().is_err();
        let public = is_named.then(|| address::resolve(name, Some(bound)).ok()).flatten();
        Ok(socket.open_gateway(GatewayConfig { listener, public, tls, page })?)
    }

    fn load_tls(&self) -> Result<Option<Tls>> {
        let Some(chain) = &self.tls_cert else { return Ok(None) };
        let tls = Tls::load(chain, self.tls_key.as_ref().unwrap_or(chain));
        tls.map(Some).map_err(|error| anyhow!("check --tls-cert and --tls-key: {error}"))
    }

    fn load_page(&self, link: &StreamUrl) -> Result<Option<Page>> {
        let Some(folder) = &self.page else { return Ok(None) };
        // Whoever opens the page must bring their own ticket.
        let link = StreamUrl { ticket: None, ..link.clone() }.to_string();
        Page::load(folder, &link).map(Some).map_err(|error| {
            anyhow!("cannot read the page in {}: {error}; run make web", folder.display())
        })
    }
}
