//! The page's peer connections, which it knows by number and the node by address.

use std::net::SocketAddr;

use swarmcast_proto::webrtc::{Description, Fallback, Pairing, Purpose, Route, is_tab};
use swarmcast_proto::{Carrier, Instant, LinkProfile};

use crate::Host;
use crate::sdp::{self, Kind};

/// Lower numbers are the ids of cards.
const FIRST_CALL: u32 = 1 << 30;

struct Link {
    peer: SocketAddr,
    number: u32,
    /// Only if both ends have described RTP streams, or we have and await the answer.
    rtp: Option<Fallback>,
    /// What the node was last told carries it.
    reported: Option<Carrier>,
}

/// Numbers are never reused, so that late news of a closed connection is harmless.
#[derive(Default)]
pub struct Channels {
    /// They are few, and two maps would add kilobytes to the player's download.
    links: Vec<Link>,
    calls: u32,
    /// Whether this browser can use RTP, and the broadcaster lets it.
    pub may_use_rtp: bool,
    /// Room for a datagram behind its header.
    framed: Vec<u8>,
}

pub fn carrier(is_by_rtp: bool) -> Carrier {
    if is_by_rtp { Carrier::Rtp } else { Carrier::DataChannel }
}

fn link_to(links: &mut [Link], peer: SocketAddr) -> Option<&mut Link> {
    links.iter_mut().find(|it| it.peer == peer)
}

impl Channels {
    pub fn peer(&self, channel: u32) -> Option<SocketAddr> {
        self.links.iter().find(|it| it.number == channel).map(|it| it.peer)
    }

    /// What carries the link to `peer`, if that is news. It is RTP only if that holds both ways.
    pub fn poll_carrier(&mut self, peer: SocketAddr) -> Option<Carrier> {
        let link = link_to(&mut self.links, peer)?;
        let carrier =
            carrier(self.may_use_rtp && link.rtp.as_ref().is_some_and(Fallback::is_by_rtp));
        (link.reported.replace(carrier) != Some(carrier)).then_some(carrier)
    }

    /// A new node knows of no link's carrier.
    pub fn forget_reports(&mut self) {
        self.links.iter_mut().for_each(|link| link.reported = None);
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
        self.calls += 1;
        let number = FIRST_CALL + self.calls;
        self.add(peer, number, has_rtp);
        let offer = offer.map(|offer| sdp::write(&offer, Kind::Offer, !is_tab(peer)));
        host.connect(number, offer, gathers, has_rtp.then(|| streams.unwrap_or_default()));
    }

    fn add(&mut self, peer: SocketAddr, number: u32, has_rtp: bool) {
        self.links.retain(|it| it.peer != peer);
        self.links.push(Link {
            peer,
            number,
            rtp: has_rtp.then(Fallback::default),
            reported: None,
        });
    }

    pub fn make_card(&self, id: u32, purpose: Purpose, host: &Host) {
        let nobody = (purpose == Purpose::Child).then(|| {
            let (ufrag, password) = ("none".into(), "0".repeat(24));
            let nobody = Description { ufrag, password, fingerprint: [0; 32], candidates: vec![] };
            sdp::write(&nobody, Kind::Client, false)
        });
        host.make_card(id, nobody, self.may_use_rtp);
    }

    pub fn pair(&mut self, Pairing { card, purpose, peer, ours, theirs }: Pairing, host: &Host) {
        self.add(peer, card, !ours.rtp_streams().is_empty());
        let kind = if purpose == Purpose::Parent { Kind::Server } else { Kind::Client };
        self.accept(peer, &theirs, kind, host);
    }

    pub fn accept(&mut self, peer: SocketAddr, answer: &Description, kind: Kind, host: &Host) {
        if let Some(link) = link_to(&mut self.links, peer) {
            let streams = link.rtp.as_ref().map_or_else(Vec::new, |_| answer.rtp_streams());
            link.rtp.take_if(|_| streams.is_empty());
            host.accept(link.number, &sdp::write(answer, kind, !is_tab(peer)), streams);
        }
    }

    pub fn hang_up(&mut self, peer: SocketAddr, host: &Host) {
        if let Some(place) = self.links.iter().position(|it| it.peer == peer) {
            host.hang_up(self.links.swap_remove(place).number);
        }
    }

    pub fn hang_up_all(&mut self, host: &Host) {
        self.links.drain(..).for_each(|link| host.hang_up(link.number));
    }

    /// Returns how many bytes it costs beyond the datagram's own.
    pub fn send(&mut self, now: Instant, peer: SocketAddr, datagram: &[u8], host: &Host) -> usize {
        let Some(link) = link_to(&mut self.links, peer) else { return 0 };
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
        match &mut link_to(&mut self.links, peer)?.rtp {
            // A native node knows no policy. It leaves RTP when that goes unacknowledged.
            Some(fallback) => fallback.on_receive(now, arrived, is_by_rtp && self.may_use_rtp),
            None => Some(arrived),
        }
    }
}
