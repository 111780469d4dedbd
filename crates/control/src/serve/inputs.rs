//! The listeners that all streams' encoders share, and the addresses that they are given.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use swarmcast_node::Egress;
use swarmcast_server::EncoderDirectory;
use swarmcast_server::gateway::Tls;

use crate::origin::input::{self, EncoderArgs, Protocols, Scheme, Source};

/// Where one server takes encoders by one protocol.
#[derive(Clone, Serialize, Deserialize)]
pub struct Inlet {
    pub scheme: Scheme,
    /// `HOST:PORT`.
    pub at: String,
}

pub fn parse(text: &str) -> Result<(Scheme, SocketAddr)> {
    match input::parse_source(text) {
        Ok(Source::Encoder(scheme, address)) if scheme != Scheme::Udp => Ok((scheme, address)),
        _ => bail!(
            "write where to listen with rtmps://, srt:// or rtmp://, such as srt://0.0.0.0:9000"
        ),
    }
}

/// What is needed to open the listeners.
pub struct Context<'a> {
    pub data: &'a Path,
    pub is_standby: bool,
    pub advertised: Option<&'a str>,
    pub tls: Option<&'a Tls>,
    pub egress: &'a Egress,
}

/// Opens the `listeners` for `streams`. It also returns where they listen for TCP.
pub fn listen(
    listeners: &[(Scheme, SocketAddr)],
    args: &EncoderArgs,
    Context { data, is_standby, advertised, tls, egress }: Context,
    streams: &EncoderDirectory,
) -> Result<(Vec<Inlet>, Vec<SocketAddr>)> {
    args.check(&Vec::from_iter(listeners.iter().map(|&(scheme, at)| Source::Encoder(scheme, at))))?;
    let (mut protocols, mut inlets, mut on_tcp) =
        (Protocols::new(args, data, is_standby, tls), Vec::<Inlet>::new(), Vec::new());
    for &(scheme, address) in listeners {
        ensure!(
            inlets.iter().all(|it| it.scheme != scheme),
            "one listener of each kind takes every stream; check --input"
        );
        let bound = protocols.keyed(scheme, egress)?.listen(address, streams.clone())?;
        on_tcp.extend((scheme != Scheme::Srt).then_some(bound));
        inlets.push(Inlet { scheme, at: scheme.public_address(bound, advertised) });
    }
    Ok((inlets, on_tcp))
}

/// One of the encoders of one stream.
pub struct Encoder<'a> {
    pub stream: &'a str,
    pub key: &'a str,
    pub is_backup: bool,
    pub feeds_standby: bool,
}

impl Inlet {
    /// The same port on the server whose `HOST:PORT` is `server`.
    pub fn on(&self, server: &str) -> Self {
        let (host, port) = (
            server.rsplit_once(':').unwrap_or_default().0,
            self.at.rsplit_once(':').unwrap_or_default().1,
        );
        Self { scheme: self.scheme, at: format!("{host}:{port}") }
    }

    pub fn url_for(
        &self,
        Encoder { stream, key, is_backup, feeds_standby }: Encoder,
        args: &EncoderArgs,
    ) -> String {
        let url = |key: &str| args.publish_url(self.scheme, &self.at, key, feeds_standby);
        match (self.scheme, is_backup) {
            (Scheme::Srt, false) => format!("{}&streamid={stream}", url(key)),
            (Scheme::Srt, true) => {
                format!("{}&streamid={}", url(key), EncoderDirectory::backup_stream_id(stream))
            }
            (_, false) => url(key),
            (_, true) => url(&EncoderDirectory::backup_key(key)),
        }
    }
}
