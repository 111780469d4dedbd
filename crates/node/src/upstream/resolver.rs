//! Where a playlist may send an origin, or a viewer's proxy.
//!
//! Whatever a playlist names is fetched, and advertisers, a CDN or anyone on a plain
//! HTTP path may have written it. So no address may be more private than the server that the
//! operator named, or nearer to this machine. Checking the addresses that are dialled covers redirections and names alike.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use ipnet::IpNet;
use parking_lot::Mutex;
use swarmcast_proto::{IpPrefix, may_contact};
use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::NextTimeout;
use url::Url;

/// How far from this machine an address is. A public one may be near: a firewall does not see what a
/// machine sends to itself, and in IPv6 a LAN's addresses are public too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Distance {
    Machine,
    Network,
    Beyond,
}

impl Distance {
    /// `own` has each of this machine's addresses, with the length of its subnet.
    fn of(address: SocketAddr, own: &[IpNet]) -> Self {
        let ip = address.ip().to_canonical();
        if ip.is_loopback() || own.iter().any(|it| it.addr() == ip) {
            Self::Machine
        } else if IpPrefix::of(address).is_none() || own.iter().any(|it| it.contains(&ip)) {
            Self::Network
        } else {
            Self::Beyond
        }
    }
}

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

    fn allows(&self, address: SocketAddr, own: &[IpNet]) -> bool {
        // A cloud's machines are given their credentials at a link-local address.
        let is_link_local =
            matches!(address.ip().to_canonical(), IpAddr::V4(ip) if ip.is_link_local());
        let is_within = |&named: &SocketAddr| {
            may_contact(address, named) && Distance::of(address, own) >= Distance::of(named, own)
        };
        !is_link_local && self.named_addresses.lock().iter().any(is_within)
    }
}

#[cfg(not(any(target_os = "android", target_os = "ios", target_os = "tvos")))]
fn own_networks() -> io::Result<Vec<IpNet>> {
    Ok(getifs::interface_addrs()?.iter().map(|it| it.net()).collect())
}

/// These systems may not list their interfaces to an app, so the addresses that it would send from stand in.
#[cfg(any(target_os = "android", target_os = "ios", target_os = "tvos"))]
fn own_networks() -> io::Result<Vec<IpNet>> {
    let own = crate::FAR_AWAY.iter().filter_map(|&ip| crate::local_ip_towards((ip, 1).into()).ok());
    Ok(own.map(|ip| IpNet::new_assert(ip, if ip.is_ipv4() { 32 } else { 64 })).collect())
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
        } else if !is_proxy {
            let own = own_networks()?;
            if !found.iter().all(|&address| self.allows(address, &own)) {
                let why = "it is more private than the playlist's own server, so it is not asked";
                return Err(io::Error::other(why).into());
            }
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allows(named: &str, target: &str) -> bool {
        let address = |ip: &str| SocketAddr::new(ip.parse().unwrap(), 80);
        let own = ["64.0.1.2/24", "10.0.0.2/24", "2001:db8:1::2/64"].map(|it| it.parse().unwrap());
        let resolver = ScopedResolver::new(&"http://cdn.example/".parse().unwrap());
        resolver.named_addresses.lock().push(address(named));
        resolver.allows(address(target), &own)
    }

    #[test]
    fn a_playlist_may_name_nothing_nearer_than_its_own_server() {
        let machine = ["127.0.0.1", "64.0.1.2", "::ffff:64.0.1.2", "10.0.0.2", "2001:db8:1::2"];
        let (network, beyond) = (["64.0.1.3", "2001:db8:1::3", "10.9.0.3"], "65.0.0.1");
        for target in machine {
            assert!(!allows(beyond, target) && !allows("10.0.0.3", target), "{target}");
            assert!(allows("127.0.0.1", target), "{target}");
        }
        for target in network {
            assert!(!allows(beyond, target) && allows("10.0.0.3", target), "{target}");
        }
        assert!(allows("66.0.0.1", beyond) && allows("64.0.1.3", beyond));
    }
}
