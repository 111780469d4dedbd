//! The trackers, which the page knows by name and the node by address.

use std::net::SocketAddr;

use swarmcast_proto::webrtc::server_address;
use swarmcast_proto::{StreamUrl, Viewer};

use crate::Host;

struct Server {
    authority: String,
    address: SocketAddr,
}

/// The link's servers, and then those of the origin's list that the viewer has had need of.
#[derive(Default)]
pub struct Servers {
    all: Vec<Server>,
    /// See [`StreamUrl::path`].
    path: String,
    /// Some server has answered STUN. Until then one that refuses a connection may just not have started.
    pub has_stun_answer: bool,
    /// Whom the page was last told to ask for STUN.
    stun: Option<[SocketAddr; 2]>,
}

impl Servers {
    pub fn of(link: &StreamUrl) -> Self {
        let mut servers = Self { path: link.path(), ..Self::default() };
        for authority in std::iter::once(&link.origin).chain(&link.standby).chain(&link.trackers) {
            servers.add(authority);
        }
        servers
    }

    fn add(&mut self, authority: &str) -> usize {
        self.all.push(Server { authority: authority.into(), address: server_address(authority) });
        self.all.len() - 1
    }

    pub fn has(&self, address: SocketAddr) -> bool {
        self.all.iter().any(|it| it.address == address)
    }

    /// The number of the server at `address`, if the link or the `viewer`'s list has one there.
    pub fn find(&mut self, address: SocketAddr, viewer: &Viewer) -> Option<usize> {
        let known = self.all.iter().position(|it| it.address == address);
        known.or_else(|| Some(self.add(viewer.tracker_name(address)?.as_str())))
    }

    /// What comes between the scheme and `/signal`, for a server that has been found.
    pub fn name(&self, address: SocketAddr) -> String {
        let server = self.all.iter().find(|it| it.address == address);
        server.expect("only found servers are sent to").authority.clone() + &self.path
    }

    /// Has the page ask for STUN wherever the `viewer` calls.
    pub fn follow(&mut self, viewer: &Viewer, host: &Host) {
        let stun = [viewer.tracker(), viewer.next_tracker()];
        if self.stun.replace(stun) != Some(stun) {
            let [first, second] = stun.map(|it| self.find(it, viewer).unwrap_or(0));
            host.use_stun(&self.all[first].authority, &self.all[second].authority);
        }
    }
}
