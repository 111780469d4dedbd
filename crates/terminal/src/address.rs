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
    reachable_by(bound, |far| local_ip_towards((far, bound.port()).into()).ok())
}

/// `route` gives this host's address on the way to another, if there is a way.
fn reachable_by(bound: SocketAddr, route: impl Fn(IpAddr) -> Option<IpAddr>) -> SocketAddr {
    let ip = match bound.ip() {
        ip if !ip.is_unspecified() => return bound,
        IpAddr::V4(_) => route(FAR_AWAY[0]).unwrap_or(Ipv4Addr::LOCALHOST.into()),
        // Except on Windows, such a socket takes IPv4 too.
        IpAddr::V6(_) => route(FAR_AWAY[1])
            .or_else(|| route(FAR_AWAY[0]).filter(|_| cfg!(unix)))
            .unwrap_or(Ipv6Addr::LOCALHOST.into()),
    };
    (ip, bound.port()).into()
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

/// Which of `names`, each a `HOST:PORT`, leads to the socket that is bound to `bound`.
#[cfg(unix)]
pub fn own_among(names: &[String], bound: SocketAddr) -> Option<&str> {
    let is_own = |&found: &SocketAddr| match bound.ip().is_unspecified() {
        true => found.port() == bound.port() && local_ip_towards(found).ok() == Some(found.ip()),
        false => found == bound,
    };
    let leads_here = |name: &&str| resolve(name, Some(bound)).is_ok_and(|it| it.iter().any(is_own));
    names.iter().map(String::as_str).find(leads_here)
}

/// Words a failure to find the swarm for the command line.
pub fn explain(error: BootstrapError) -> anyhow::Error {
    match error {
        BootstrapError::Listen { address, source } => cannot_listen(address, "--listen", &source),
        other => anyhow!("{other}"),
    }
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn a_server_on_both_families_with_no_route_for_ipv6_goes_by_its_ipv4_address() {
        let own = IpAddr::from([192, 0, 2, 7]);
        let found = reachable_by("[::]:7351".parse().unwrap(), |far| far.is_ipv4().then_some(own));
        assert_eq!(found, (own, 7351).into());
    }

    #[test]
    fn a_server_knows_its_own_name_by_the_address_and_the_port() {
        let names = ["localhost:7352", "localhost:7351"].map(String::from);
        let own = |bound: &str| own_among(&names, bound.parse().unwrap());
        assert_eq!([own("127.0.0.1:7351"), own("0.0.0.0:7351")], [Some("localhost:7351"); 2]);
        assert_eq!([own("127.0.0.2:7351"), own("0.0.0.0:7353")], [None; 2]);
    }
}
