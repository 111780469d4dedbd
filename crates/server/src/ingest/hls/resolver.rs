//! Where a playlist may send the origin.
//!
//! Whatever a playlist names is fetched and broadcast, and advertisers, a CDN or anyone on a plain
//! HTTP path may have written it. So no address may be more private than the server that the
//! operator named. Checking the addresses that are dialled covers redirections and names alike.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_proto::may_contact;
use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::NextTimeout;
use url::Url;

/// Clones share what is known of the operator's server.
#[derive(Clone, Debug)]
pub struct ScopedResolver {
    named_host: String,
    /// As that host was last resolved. It stays empty if a proxy does the resolving.
    named_addresses: Arc<Mutex<Vec<SocketAddr>>>,
}

impl ScopedResolver {
    /// For the playlist that the operator has `named`.
    pub fn new(named: &Url) -> Self {
        let named_host = named.host_str().unwrap_or_default().to_owned();
        Self { named_host, named_addresses: Arc::default() }
    }

    fn allows(&self, address: SocketAddr) -> bool {
        // A cloud's machines are given their credentials at a link-local address.
        let is_link_local =
            matches!(address.ip().to_canonical(), IpAddr::V4(ip) if ip.is_link_local());
        let is_within = |&named: &SocketAddr| may_contact(address, named);
        !is_link_local && self.named_addresses.lock().iter().any(is_within)
    }
}

impl Resolver for ScopedResolver {
    fn resolve(
        &self,
        uri: &Uri,
        config: &Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        let found = DefaultResolver::default().resolve(uri, config, timeout)?;
        let is_proxy = config.proxy().is_some_and(|it| it.uri().authority() == uri.authority());
        if uri.host() == Some(&self.named_host) {
            *self.named_addresses.lock() = found.to_vec();
        } else if !is_proxy && !found.iter().all(|&address| self.allows(address)) {
            let why = "it is more private than the server in --input, so it is not asked";
            return Err(io::Error::other(why).into());
        }
        Ok(found)
    }
}
