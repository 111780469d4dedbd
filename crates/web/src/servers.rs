//! The page's WebSockets, which it knows by number and the node by address.

use std::net::SocketAddr;

use swarmcast_proto::webrtc::{SocketAction, TrackerSocket, server_address};
use swarmcast_proto::{Instant, StreamUrl, Viewer};

use crate::Host;

pub struct Server {
    authority: String,
    pub address: SocketAddr,
    pub socket: TrackerSocket,
}

/// The link's servers, and then those of the origin's list that the viewer has had need of.
#[derive(Default)]
pub struct Servers {
    pub all: Vec<Server>,
    /// See [`StreamUrl::path`].
    path: String,
    /// Some server has answered STUN. Until then one that refuses a socket may just not have started.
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
        let (address, socket) = (server_address(authority), TrackerSocket::default());
        self.all.push(Server { authority: authority.into(), address, socket });
        self.all.len() - 1
    }

    /// The number of the server at `address`, if the link or the `viewer`'s list has one there.
    pub fn find(&mut self, address: SocketAddr, viewer: &Viewer) -> Option<usize> {
        let known = self.all.iter().position(|it| it.address == address);
        known.or_else(|| Some(self.add(viewer.tracker_name(address)?.as_str())))
    }

    pub fn send(&mut self, now: Instant, index: usize, datagram: &[u8], host: &Host) {
        let server = &mut self.all[index];
        server.socket.may_be_absent = !self.has_stun_answer;
        match server.socket.on_send(now, datagram) {
            SocketAction::Send => host.send_to_tracker(index, datagram),
            SocketAction::Open => self.open(index, host),
            SocketAction::Wait => {}
        }
    }

    pub fn open(&self, index: usize, host: &Host) {
        host.open_socket(index, &(self.all[index].authority.clone() + &self.path));
    }

    /// Closes idle sockets, and has the page ask for STUN wherever the `viewer` calls.
    pub fn tick(&mut self, now: Instant, viewer: &Viewer, host: &Host) {
        for (index, server) in self.all.iter_mut().enumerate() {
            if server.socket.poll_close(now) {
                host.close_socket(index);
            }
        }
        let stun = [viewer.tracker(), viewer.next_tracker()];
        if self.stun.replace(stun) != Some(stun) {
            let [first, second] = stun.map(|it| self.find(it, viewer).unwrap_or(0));
            host.use_stun(&self.all[first].authority, &self.all[second].authority);
        }
    }
}
