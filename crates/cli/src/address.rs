//! Listening on addresses, and finding the ones that others can use.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};

use anyhow::{Result, anyhow};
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

/// Looks up `host:port`, in the family of `like` if given, and else preferring one that this
/// host has a route to, and then IPv4.
pub fn resolve(name: &str, like: Option<SocketAddr>) -> Result<SocketAddr> {
    let found = name
        .to_socket_addrs()
        .map_err(|error| anyhow!("cannot find {name}: {error}; check the link and the network"))?;
    found
        .filter(|address| like.is_none_or(|like| like.is_ipv4() == address.is_ipv4()))
        .min_by_key(|&address| (local_ip_towards(address).is_err(), address.is_ipv6()))
        .ok_or_else(|| anyhow!("{name} uses another version of IP; check the link and --listen"))
}

/// Whether `ip` is on this host or a private network, and so not out on the internet.
pub fn is_private(ip: IpAddr) -> bool {
    match ip.to_canonical() {
        IpAddr::V4(ip) => ip.is_loopback() || ip.is_private() || ip.is_link_local(),
        IpAddr::V6(ip) => ip.is_loopback() || ip.is_unique_local() || ip.is_unicast_link_local(),
    }
}
