//! The page's peer connections, which it knows by number and the node by address.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use swarmcast_proto::webrtc::{Description, is_tab};

use crate::Host;
use crate::sdp::{self, Kind};
use crate::tab::UNRESOLVED_PORT;

/// Numbers are never reused, so that late news of a closed connection is harmless.
#[derive(Default)]
pub struct Channels {
    numbers: BTreeMap<SocketAddr, u32>,
    peers: BTreeMap<u32, SocketAddr>,
    last: u32,
}

fn sdp_of(peer: SocketAddr, mut description: Description, is_offer: bool) -> String {
    let is_native = !is_tab(peer);
    if is_native && peer.port() != UNRESOLVED_PORT {
        description.candidates.push(peer.into());
    }
    sdp::write(&description, Kind { is_offer, is_native })
}

impl Channels {
    pub fn peer(&self, channel: u32) -> Option<SocketAddr> {
        self.peers.get(&channel).copied()
    }

    pub fn connect(
        &mut self,
        peer: SocketAddr,
        offer: Option<Description>,
        gathers: bool,
        host: &Host,
    ) {
        self.last += 1;
        self.numbers.insert(peer, self.last);
        self.peers.insert(self.last, peer);
        host.connect(self.last, offer.map(|offer| sdp_of(peer, offer, true)), gathers);
    }

    pub fn accept(&self, peer: SocketAddr, answer: Description, host: &Host) {
        if let Some(&channel) = self.numbers.get(&peer) {
            host.accept(channel, &sdp_of(peer, answer, false));
        }
    }

    pub fn hang_up(&mut self, peer: SocketAddr, host: &Host) {
        if let Some(channel) = self.numbers.remove(&peer) {
            self.peers.remove(&channel);
            host.hang_up(channel);
        }
    }

    pub fn send(&self, peer: SocketAddr, datagram: &[u8], host: &Host) {
        if let Some(&channel) = self.numbers.get(&peer) {
            host.send(channel, datagram);
        }
    }
}
