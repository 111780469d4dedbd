//! The page's peer connections, which it knows by number and the node by address.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use swarmcast_proto::webrtc::{Description, Fallback, Route, is_tab};
use swarmcast_proto::{Carrier, Instant, LinkProfile};

use crate::Host;
use crate::sdp::{self, Kind};

struct Link {
    number: u32,
    /// Only if both ends have described RTP streams, or we have and await the answer.
    rtp: Option<Fallback>,
    /// What the node was last told carries it.
    reported: Option<Carrier>,
}

/// Numbers are never reused, so that late news of a closed connection is harmless.
#[derive(Default)]
pub struct Channels {
    links: BTreeMap<SocketAddr, Link>,
    peers: BTreeMap<u32, SocketAddr>,
    last: u32,
    /// Whether this browser can use RTP, and the broadcaster lets it.
    pub may_use_rtp: bool,
    /// Room for a datagram behind its header.
    framed: Vec<u8>,
}

pub fn carrier(is_by_rtp: bool) -> Carrier {
    if is_by_rtp { Carrier::Rtp } else { Carrier::DataChannel }
}

fn sdp_of(peer: SocketAddr, description: &Description, is_offer: bool) -> String {
    sdp::write(description, Kind { is_offer, is_native: !is_tab(peer) })
}

impl Channels {
    pub fn peer(&self, channel: u32) -> Option<SocketAddr> {
        self.peers.get(&channel).copied()
    }

    /// What carries the link to `peer`, if that is news. It is RTP only if that holds both ways.
    pub fn poll_carrier(&mut self, peer: SocketAddr) -> Option<Carrier> {
        let link = self.links.get_mut(&peer)?;
        let carrier =
            carrier(self.may_use_rtp && link.rtp.as_ref().is_some_and(Fallback::is_by_rtp));
        (link.reported.replace(carrier) != Some(carrier)).then_some(carrier)
    }

    /// A new node knows of no link's carrier.
    pub fn forget_reports(&mut self) {
        self.links.values_mut().for_each(|link| link.reported = None);
    }

    pub fn connect(
        &mut self,
        peer: SocketAddr,
        offer: Option<Description>,
        gathers: bool,
        host: &Host,
    ) {
        let streams = offer.as_ref().map(Description::rtp_streams);
        let has_rtp = self.may_use_rtp && !streams.as_ref().is_some_and(Vec::is_empty);
        self.last += 1;
        self.links.insert(
            peer,
            Link { number: self.last, rtp: has_rtp.then(Fallback::default), reported: None },
        );
        self.peers.insert(self.last, peer);
        let offer = offer.map(|offer| sdp_of(peer, &offer, true));
        host.connect(self.last, offer, gathers, has_rtp.then(|| streams.unwrap_or_default()));
    }

    pub fn accept(&mut self, peer: SocketAddr, answer: Description, host: &Host) {
        if let Some(link) = self.links.get_mut(&peer) {
            let streams = link.rtp.as_ref().map_or_else(Vec::new, |_| answer.rtp_streams());
            link.rtp.take_if(|_| streams.is_empty());
            host.accept(link.number, &sdp_of(peer, &answer, false), streams);
        }
    }

    pub fn hang_up(&mut self, peer: SocketAddr, host: &Host) {
        if let Some(link) = self.links.remove(&peer) {
            self.peers.remove(&link.number);
            host.hang_up(link.number);
        }
    }

    pub fn hang_up_all(&mut self, host: &Host) {
        while let Some(&peer) = self.links.keys().next() {
            self.hang_up(peer, host);
        }
    }

    /// Returns how many bytes it costs beyond the datagram's own.
    pub fn send(&mut self, now: Instant, peer: SocketAddr, datagram: &[u8], host: &Host) -> usize {
        let Some(link) = self.links.get_mut(&peer) else { return 0 };
        let (by_rtp, by_channel) = (LinkProfile::RTP.framing, LinkProfile::DATA_CHANNEL.framing);
        let Some(fallback) = &mut link.rtp else {
            host.send(link.number, datagram);
            return by_channel;
        };
        let (header, route) = fallback.on_send(now, datagram.len(), self.may_use_rtp);
        self.framed.clear();
        self.framed.push(header);
        self.framed.extend(datagram);
        if route != Route::Channel {
            host.send_by_rtp(link.number, &self.framed);
        }
        if route != Route::Rtp {
            host.send(link.number, &self.framed);
        }
        match route {
            Route::Rtp => by_rtp,
            Route::Channel => by_channel,
            Route::Both => by_rtp + by_channel + datagram.len(),
        }
    }

    /// The datagram in what has arrived from `peer`.
    pub fn receive<'a>(
        &mut self,
        now: Instant,
        peer: SocketAddr,
        arrived: &'a mut [u8],
        is_by_rtp: bool,
    ) -> Option<&'a mut [u8]> {
        match &mut self.links.get_mut(&peer)?.rtp {
            // A native node knows no policy. It leaves RTP when that goes unacknowledged.
            Some(fallback) => fallback.on_receive(now, arrived, is_by_rtp && self.may_use_rtp),
            None => Some(arrived),
        }
    }
}
