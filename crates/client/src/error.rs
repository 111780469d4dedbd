//! What can go wrong.

use std::io;
use std::net::SocketAddr;

use swarmcast_node::LEAST_UPLOAD_LIMIT;
use swarmcast_proto::State;

use crate::{BootstrapError, Refusal, SiteError, StreamUrlError};

/// Why a [`Client`](crate::Client) did not start, or stopped. Each message can be shown to a user.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The link is not a Swarmcast link.
    #[error(transparent)]
    InvalidLink(#[from] StreamUrlError),
    /// A setting of [`Builder::playlist`](crate::Builder::playlist) is wrong.
    #[error(transparent)]
    InvalidSite(#[from] SiteError),
    /// The upload limit would leave nothing for forwarding, once the stream has been asked for.
    #[error("allow at least {} kbit/s of upload, or none", LEAST_UPLOAD_LIMIT.as_kbps())]
    UploadLimitTooLow,
    /// The origin could not be looked up or routed to, or the UDP socket not opened.
    #[error(transparent)]
    Network(#[from] BootstrapError),
    /// The local HTTP server could not be opened.
    #[error("cannot serve players on {address}: {source}")]
    Serve {
        /// Where it was to listen.
        address: SocketAddr,
        /// What the operating system said.
        source: io::Error,
    },
    /// The broadcast turned this viewer away, and waiting will not help.
    #[error("{}", State::Refused(*.0).remedy().unwrap_or_default())]
    Refused(Refusal),
    /// The origin follows an HLS playlist, so its stream is that playlist's files and no video. It needs [`Builder::playlist`](crate::Builder::playlist).
    #[error(
        "this link carries a site's own HLS, which needs that playlist's address too, or the loader for hls.js; \
         give the address, as with `watch --playlist`, or open the broadcaster's page"
    )]
    NotVideo,
    /// The function given to [`Builder::on_video`](crate::Builder::on_video) failed.
    #[error("cannot write the stream: {0}")]
    Output(#[source] io::Error),
    /// The operating system could not start a thread.
    #[error("cannot start a thread: {0}")]
    Thread(#[source] io::Error),
}
