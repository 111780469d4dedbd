//! Looking up servers, and choosing among their addresses.

use std::net::{IpAddr, Ipv6Addr, SocketAddr, ToSocketAddrs};

use super::BootstrapError;
use crate::local_ip_towards;

/// Looks up `host:port`, and keeps the addresses that a socket `bound` there could send to. Those
/// that this host has a route to come first, and among them IPv4. There is at least one.
pub fn resolve(name: &str, bound: Option<SocketAddr>) -> Result<Vec<SocketAddr>, BootstrapError> {
    let found = name
        .to_socket_addrs()
        .map_err(|source| BootstrapError::Resolve { name: name.into(), source })?;
    let is_usable = |address: &SocketAddr| {
        bound.is_none_or(|it| it.is_ipv4() == address.is_ipv4() || it.ip() == Ipv6Addr::UNSPECIFIED)
    };
    let mut usable: Vec<_> = found.filter(is_usable).collect();
    usable.sort_by_cached_key(|&address| (local_ip_towards(address).is_err(), address.is_ipv6()));
    if usable.is_empty() {
        Err(BootstrapError::IpVersion { name: name.into() })
    } else {
        Ok(usable)
    }
}

/// One of a server's `addresses` that this host can reach by IPv6, if it calls `server` by IPv4.
pub(super) fn second_route(server: SocketAddr, addresses: &[SocketAddr]) -> Option<SocketAddr> {
    let is_second = |it: &SocketAddr| server.is_ipv4() && it.is_ipv6();
    addresses.iter().copied().filter(is_second).find(|&it| local_ip_towards(it).is_ok())
}

/// Whether `ip` is on this host or a private network, and so not out on the internet.
pub fn is_private(ip: IpAddr) -> bool {
    match ip.to_canonical() {
        IpAddr::V4(ip) => ip.is_loopback() || ip.is_private() || ip.is_link_local(),
        IpAddr::V6(ip) => ip.is_loopback() || ip.is_unique_local() || ip.is_unicast_link_local(),
    }
}
