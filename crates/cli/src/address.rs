//! Listening on addresses, and finding the ones that others can use.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};

use anyhow::{Result, anyhow, ensure};
use swarmcast_node::{FAR_AWAY, Udp, local_ip_towards};

/// Reads a flag's `IP:PORT`.
pub fn parse(text: &str) -> Result<SocketAddr, &'static str> {
    text.parse().map_err(|_| "write IP:PORT, such as 0.0.0.0:7350 or 127.0.0.1:0")
}

/// Opens the swarm's socket.
pub fn listen(address: SocketAddr) -> Result<Udp> {
    Udp::bind(address).map_err(|error| cannot_listen(address, "--listen", &error))
}

/// Explains a failure to bind the address that `flag` sets.
pub fn cannot_listen(address: SocketAddr, flag: &str, error: &io::Error) -> anyhow::Error {
    let remedy = match error.kind() {
        ErrorKind::AddrInUse => "stop what is using the port, or choose another",
        ErrorKind::PermissionDenied => "choose a port above 1023",
        _ => "choose an address that this machine has",
    };
    anyhow!("cannot listen on {address}: {error}; {remedy} with {flag}")
}

/// Where others can reach a socket bound to `bound`, as far as this host can tell.
pub fn reachable(bound: SocketAddr) -> SocketAddr {
    let (far_away, loopback): (IpAddr, IpAddr) = match bound.ip() {
        ip if !ip.is_unspecified() => return bound,
        IpAddr::V4(_) => (FAR_AWAY[0], Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(_) => (FAR_AWAY[1], Ipv6Addr::LOCALHOST.into()),
    };
    (local_ip_towards((far_away, bound.port()).into()).unwrap_or(loopback), bound.port()).into()
}

/// Looks up `host:port`, and keeps the addresses that a socket `bound` there could send to. Those
/// that this host has a route to come first, and among them IPv4. There is at least one.
pub fn resolve(name: &str, bound: Option<SocketAddr>) -> Result<Vec<SocketAddr>> {
    let found = name
        .to_socket_addrs()
        .map_err(|error| anyhow!("cannot find {name}: {error}; check the link and the network"))?;
    let is_usable = |address: &SocketAddr| {
        bound.is_none_or(|it| it.is_ipv4() == address.is_ipv4() || it.ip() == Ipv6Addr::UNSPECIFIED)
    };
    let mut usable: Vec<_> = found.filter(is_usable).collect();
    usable.sort_by_cached_key(|&address| (local_ip_towards(address).is_err(), address.is_ipv6()));
    ensure!(!usable.is_empty(), "{name} uses another version of IP; check the link and --listen");
    Ok(usable)
}

/// One of a server's `addresses` that this host can reach by IPv6, if it calls `server` by IPv4.
pub fn second_route(server: SocketAddr, addresses: &[SocketAddr]) -> Option<SocketAddr> {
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
