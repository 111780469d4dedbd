//! What can go wrong before the first datagram is sent.

use std::io;
use std::net::SocketAddr;

/// Why the swarm cannot even be looked for.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each variant's sentence covers its fields")]
pub enum BootstrapError {
    /// Neither the origin's name nor its standby's could be looked up.
    #[error("cannot find {name}: {source}; check the link and the network")]
    Resolve { name: String, source: io::Error },
    /// The origin has no address in the version of IP that the socket is to listen on.
    #[error("{name} uses another version of IP; check the link and the address to listen on")]
    IpVersion { name: String },
    /// The UDP socket could not be opened.
    #[error("cannot listen on {address}: {source}")]
    Listen { address: SocketAddr, source: io::Error },
    /// This host is offline, or lacks the origin's version of IP.
    #[error("there is no route to {origin}: {source}; check the link and the network")]
    NoRoute { origin: SocketAddr, source: io::Error },
    /// The operating system failed at something else.
    #[error(transparent)]
    Io(#[from] io::Error),
}
