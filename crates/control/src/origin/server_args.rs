//! The flags that `origin` and `serve` share.

use std::net::SocketAddr;
use std::path::PathBuf;

use swarmcast_node::Egress;
use swarmcast_proto::{Rate, SigningKey, StreamUrl, TimeDelta};
use swarmcast_store::log::{DEFAULT_RETENTION_BYTES, LEAST_RETENTION_BYTES};
use swarmcast_store::rewind::RewindBudget;

use super::{dashboard, domain, edge_args, rewind, rtp, standby, when_full};
use crate::quantity::{parse_rate, parse_retention};
use crate::{address, browsers, log};

/// The flags that are the same for one stream as for many.
#[derive(clap::Args)]
pub struct ServerArgs {
    /// The folder for the key, the watch link and the recording. It is made if missing
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    /// The address to listen on: UDP, and TCP for browsers. Port 0 picks a free one, and keeps it across restarts
    /// [default: 0.0.0.0:7350, or with --domain port 443 of every address]
    #[arg(long, value_name = "IP:PORT", value_parser = address::parse)]
    pub(super) listen: Option<SocketAddr>,
    #[command(flatten)]
    pub domain: domain::Args,
    /// The most to send in any second, headers and control included, in kbit, Mbit or Gbit
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    pub cap: Rate,
    /// When there is no room for everyone: queue newcomers, or first soften the picture of those
    /// watching, by moving them to a lower rendition
    #[arg(long, value_name = "CHOICE", default_value = "queue")]
    pub(super) when_full: when_full::WhenFull,
    /// The address to put in the link, if viewers cannot reach the one listened on
    #[arg(long, value_name = "HOST[:PORT]")]
    pub(super) advertise: Option<String>,
    /// A separate tracker to list in the link; repeat it for more. On a free stream it needs no key
    #[arg(long = "tracker", value_name = "HOST:PORT")]
    pub(super) trackers: Vec<String>,
    /// The most disk that the saved input and the log may take together, in MB, GB or TB; the
    /// oldest video is deleted first [default: delete nothing, and stop recording when the disk is full]
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| parse_retention(text, LEAST_RETENTION_BYTES))]
    pub(super) retain: Option<u64>,
    /// Let viewers pause, go back this far, such as 3h, and watch a replay after the end
    #[arg(long, value_name = "LENGTH", value_parser = rewind::parse_window)]
    pub rewind: Option<TimeDelta>,
    /// No viewer plays further behind than this; a lower bound skips more when the swarm is in trouble
    #[arg(long, value_name = "SECONDS", default_value_t = 8)]
    #[arg(value_parser = clap::value_parser!(u8).range(4..=8))]
    pub(super) max_delay: u8,
    /// Which browsers use RTP, which is faster than a data channel. "tested" is Chromium and Firefox on computers
    #[arg(long, value_name = "BROWSERS", default_value = "tested")]
    pub(super) rtp: rtp::Rtp,
    #[command(flatten)]
    pub browsers: browsers::Args,
    #[command(flatten)]
    pub edge: edge_args::Args,
    #[command(flatten)]
    pub standby: standby::Args,
    #[command(flatten)]
    pub dashboard: dashboard::Args,
    #[command(flatten)]
    pub log: log::Args,
}

impl ServerArgs {
    /// Where browsers and players find the first server of `link`, with the stream's path.
    pub fn address_of(&self, link: &StreamUrl) -> String {
        match self.has_certificate() {
            true => format!("https://{}{}", link.origin.trim_end_matches(":443"), link.path()),
            false => format!("http://{}{}", link.origin, link.path()),
        }
    }

    /// The host in our own `name`, if the operator has chosen it.
    pub fn advertised_host<'a>(&self, name: &'a str) -> Option<&'a str> {
        self.advertised().and(name.rsplit_once(':')).map(|(host, _port)| host)
    }

    pub fn has_certificate(&self) -> bool {
        self.browsers.has_certificate(self.domain.acme(&self.data).as_ref())
    }

    pub fn max_delay(&self) -> TimeDelta {
        TimeDelta::secs(self.max_delay.into())
    }

    pub fn rewind_setup(&self, server_key: &SigningKey, egress: &Egress) -> Option<rewind::Setup> {
        Some(rewind::Setup {
            window: self.rewind?,
            budget: RewindBudget::new(self.cap, self.edge.edge_budget),
            egress: egress.clone(),
            server_key: server_key.clone(),
            partner: self.standby.other(),
            is_standby: self.standby.is_standby(),
        })
    }

    pub(super) fn retention_bytes(&self) -> u64 {
        self.retain.unwrap_or(DEFAULT_RETENTION_BYTES)
    }

    pub(super) fn advertised(&self) -> Option<String> {
        self.domain.public_name().or(self.advertise.clone())
    }
}
