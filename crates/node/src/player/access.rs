//! Who may fetch the stream from a viewer.
//!
//! Any web page that the viewer's owner visits can make their browser call this port, from a local
//! address. So the address alone proves nothing, and the request's headers are checked too.

use std::net::{IpAddr, Ipv6Addr};

/// Who may fetch the stream.
#[derive(Clone, Debug)]
pub struct Access {
    /// Whether to serve a client at this address.
    pub admits: fn(IpAddr) -> bool,
    /// The web origins, such as `https://example.org`, whose pages may read the stream (CORS).
    pub origins: Vec<String>,
}

impl Access {
    /// Checks a request's `Host` and `Origin` headers.
    pub(super) fn allows(&self, host: Option<&str>, origin: Option<&str>) -> bool {
        let is_allowed =
            |origin: &str| self.origins.iter().any(|it| it.eq_ignore_ascii_case(origin));
        host.is_none_or(is_outside_public_dns) && origin.is_none_or(is_allowed)
    }
}

/// A site that points its own name at this machine (DNS rebinding) counts as the same origin, and
/// only `Host` gives it away. No site owns an IP address, a single label or a name for local use.
fn is_outside_public_dns(host: &str) -> bool {
    if let Some((address, _port)) = host.strip_prefix('[').and_then(|it| it.split_once(']')) {
        return address.split('%').next().is_some_and(|it| it.parse::<Ipv6Addr>().is_ok());
    }
    let name = host.split(':').next().unwrap_or_default().to_ascii_lowercase();
    name.parse::<IpAddr>().is_ok()
        || !name.contains('.')
        || [".localhost", ".local", ".home.arpa"].iter().any(|suffix| name.ends_with(suffix))
}
