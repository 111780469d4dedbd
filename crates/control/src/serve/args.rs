//! The flags of `swarmcast serve`.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use swarmcast_proto::IssuerKey;

use super::inputs;
use crate::origin::input::{EncoderArgs, Scheme};
use crate::origin::{ServerArgs, reload};
use crate::ticket;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub server: ServerArgs,
    /// Where to listen for every stream's encoders: rtmps://IP:PORT, srt:// or rtmp://. Repeat it for each protocol
    #[arg(long, value_name = "URL", default_value = "srt://0.0.0.0:9000", value_parser = inputs::parse)]
    pub input: Vec<(Scheme, SocketAddr)>,
    #[command(flatten)]
    pub encoders: EncoderArgs,
    /// What callers of the API must show. A standby needs the same one
    /// [default: $SWARMCAST_API_TOKEN, or else a random one, kept in DIR/api-token]
    #[arg(long, value_name = "SECRET")]
    pub api_token: Option<String>,
    /// Paid streams also accept tickets signed by the Ed25519 public key in this PEM file; repeat it for more
    #[arg(long = "ticket-issuer", value_name = "FILE")]
    ticket_issuers: Vec<PathBuf>,
}

impl Args {
    fn issuers(&self) -> Result<Vec<IssuerKey>> {
        self.ticket_issuers.iter().map(|path| ticket::read_issuer(path)).collect()
    }

    /// `arguments` are those that it was parsed from.
    pub fn settings(&self, arguments: Vec<OsString>) -> Result<reload::Settings> {
        Ok(reload::Settings::new(
            (&self.server, &self.encoders),
            &[],
            Some(self.issuers()?),
            arguments,
        ))
    }
}
