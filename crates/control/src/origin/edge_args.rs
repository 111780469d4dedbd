//! The flags that name an edge, and what it serves.

use std::path::PathBuf;

use swarmcast_proto::edge::UNLIMITED;
use swarmcast_proto::{Rate, StreamUrl};

use crate::quantity::parse_rate;

#[derive(clap::Args)]
#[group(id = "edge_args")]
pub struct Args {
    /// An HTTP cache or CDN in front of this origin, for those whom the swarm does not reach in time
    #[arg(long, value_name = "URL", requires = "edge_budget", value_parser = StreamUrl::parse_edge)]
    pub edge: Option<String>,
    /// Another, which viewers turn to when that one is late or fails. The budget is for both together
    #[arg(long, value_name = "URL", requires = "edge", value_parser = StreamUrl::parse_edge)]
    pub second_edge: Option<String>,
    /// The most that viewers will draw from the edge in any ten seconds, in kbit, Mbit or Gbit, or "unlimited"
    #[arg(long, value_name = "RATE", requires = "edge", value_parser = parse_budget)]
    pub edge_budget: Option<Rate>,
    /// Where an https:// edge keeps its PEM certificate chain, for the nginx file [default: where certbot does]
    #[arg(long, value_name = "PATH", requires = "edge", value_parser = parse_path_on_edge)]
    pub edge_tls_cert: Option<PathBuf>,
    /// The same for that certificate's key, unless it is in the same file
    #[arg(long, value_name = "PATH", requires = "edge_tls_cert", value_parser = parse_path_on_edge)]
    pub edge_tls_key: Option<PathBuf>,
    /// Also serve HLS, for televisions. Its players verify nothing and forward nothing
    #[arg(long)]
    pub hls: bool,
    /// Let the edge serve the low-latency playlist too, although its players are outside --edge-budget and the estimated bill
    #[arg(long)]
    pub hls_outside_budget: bool,
}

fn parse_budget(text: &str) -> Result<Rate, String> {
    if text.eq_ignore_ascii_case("unlimited") {
        return Ok(UNLIMITED);
    }
    parse_rate(text).map_err(|advice| format!("{advice}, or \"unlimited\""))
}

/// The file is on another machine, so all that can be checked is that nginx will read the path as it is meant.
fn parse_path_on_edge(text: &str) -> Result<PathBuf, &'static str> {
    let is_literal = !text.contains(|it: char| "${".contains(it) || it.is_control());
    let path = Some(PathBuf::from(text)).filter(|it| it.is_absolute() && is_literal);
    path.ok_or("write the whole path on the edge, such as /etc/ssl/edge.pem, with no $ or {")
}
