//! Using IPv6 beside IPv4, where this host and the broadcaster's both have it.

use std::net::SocketAddr;

use swarmcast_proto::Viewer;

use super::resolve::second_route;
use crate::{Driver, Socket, WebRtc, local_ip_towards};

/// The ways to a viewer's servers, besides the one address that it knows each by.
#[derive(Default)]
pub struct Routes {
    /// Those that it calls by IPv4, each with an IPv6 address that it has a route to.
    ipv6: Vec<(SocketAddr, SocketAddr)>,
    /// The name of each of the link's trackers, for calling it by WebSocket.
    pub trackers: Vec<(SocketAddr, String)>,
}

impl Routes {
    /// Notes the best of the `addresses` that the name of `server` stands for.
    pub(super) fn add(&mut self, server: SocketAddr, addresses: &[SocketAddr]) {
        self.ipv6.extend(second_route(server, addresses).map(|ipv6| (server, ipv6)));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.ipv6.is_empty()
    }

    /// Tells a viewer on `port` of them, and has it offer its own IPv6 address to browsers.
    pub fn apply(&self, driver: &mut Driver<Viewer, WebRtc<impl Socket>>, port: u16) {
        self.ipv6.iter().for_each(|&(server, ipv6)| driver.role_mut().set_ipv6_route(server, ipv6));
        let own = self.ipv6.first().and_then(|&(_, ipv6)| local_ip_towards(ipv6).ok());
        driver.socket_mut().set_candidates(own.map(|ip| (ip, port).into()));
    }
}
