//! Listening on addresses, and finding the ones that others can use.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::{Result, anyhow};
use swarmcast_node::bootstrap::BootstrapError;
pub use swarmcast_node::bootstrap::is_private;
#[cfg(unix)]
pub use swarmcast_node::bootstrap::resolve;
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
        ErrorKind::PermissionDenied => {
            "run it as root or as the service, or choose a port above 1023"
        }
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

/// What viewers know a server as, given its `--advertise` and the address that it is `bound` to.
#[cfg(unix)]
pub fn public_name(advertised: Option<&str>, bound: SocketAddr) -> String {
    match advertised.map(|host| (host, host.parse::<IpAddr>())) {
        None => reachable(bound).to_string(),
        Some((_, Ok(ip))) => SocketAddr::new(ip, bound.port()).to_string(),
        Some((host_and_port, _)) if host_and_port.contains(':') => host_and_port.to_owned(),
        Some((host, _)) => format!("{host}:{}", bound.port()),
    }
}

/// Words a failure to find the swarm for the command line.
pub fn explain(error: BootstrapError) -> anyhow::Error {
    match error {
        BootstrapError::Listen { address, source } => cannot_listen(address, "--listen", &source),
        other => anyhow!("{other}"),
    }
}
