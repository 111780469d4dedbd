//! Looking up servers, and choosing among their addresses.

use std::net::{IpAddr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use swarmcast_proto::StreamUrl;

use super::error::BootstrapError;
use crate::{any_port_like, local_ip_towards};

const DISCARD_PORT: u16 = 9;
/// Once one origin has been found, the other's name is waited for this long. A name whose DNS
/// servers have gone takes ten seconds or more to fail.
const SECOND_NAME_PATIENCE: Duration = Duration::from_millis(500);

/// Stands in for an origin whose name cannot be found yet, in the same version of IP as `like`.
/// What is sent there does not leave this host.
pub fn nowhere(like: SocketAddr) -> SocketAddr {
    SocketAddr::new(any_port_like(like).ip(), DISCARD_PORT)
}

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

/// The addresses of the link's origin and of its standby. Either list may be empty, but not both.
pub(super) fn resolve_origins(
    link: &StreamUrl,
    bound: Option<SocketAddr>,
) -> Result<[Vec<SocketAddr>; 2], BootstrapError> {
    let Some(standby) = &link.standby else {
        return Ok([resolve(&link.origin, bound)?, Vec::new()]);
    };
    let (sender, answers) = mpsc::channel();
    for (index, name) in [link.origin.clone(), standby.clone()].into_iter().enumerate() {
        let sender = sender.clone();
        thread::spawn(move || sender.send((index, resolve(&name, bound))));
    }
    let (index, first) = answers.recv().expect("a sender is held here");
    let patience = if first.is_ok() { SECOND_NAME_PATIENCE } else { Duration::MAX };
    let second = answers.recv_timeout(patience).ok().and_then(|(_, answer)| answer.ok());
    let first = if second.is_some() { first.unwrap_or_default() } else { first? };
    let mut found = [first, second.unwrap_or_default()];
    found.swap(0, index);
    Ok(found)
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
