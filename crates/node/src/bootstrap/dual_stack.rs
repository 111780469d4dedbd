//! Using IPv6 beside IPv4, where this host and the broadcaster's both have it.

use std::net::SocketAddr;

use swarmcast_proto::Viewer;

use super::resolve::second_route;
use crate::{Driver, Socket, WebRtc, local_ip_towards};

/// The servers that a viewer calls by IPv4, each with an IPv6 address that it has a route to.
#[derive(Default)]
pub struct Ipv6Routes(Vec<(SocketAddr, SocketAddr)>);

impl Ipv6Routes {
    /// Notes the best of the `addresses` that the name of `server` stands for.
    pub(super) fn add(&mut self, server: SocketAddr, addresses: &[SocketAddr]) {
        self.0.extend(second_route(server, addresses).map(|ipv6| (server, ipv6)));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Tells a viewer on `port` of them, and has it offer its own IPv6 address to browsers.
    pub fn apply(&self, driver: &mut Driver<Viewer, WebRtc<impl Socket>>, port: u16) {
        self.0.iter().for_each(|&(server, ipv6)| driver.role_mut().set_ipv6_route(server, ipv6));
        let own = self.0.first().and_then(|&(_, ipv6)| local_ip_towards(ipv6).ok());
        driver.socket_mut().set_candidates(own.map(|ip| (ip, port).into()));
    }
}
