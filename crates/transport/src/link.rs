//! What each kind of link costs, and how it behaves.
//!
//! This is the only place that knows the kinds. The rest of the core reads a [`LinkProfile`], so a
//! new carrier needs a profile here and a driver that speaks it.

use std::collections::VecDeque;
use std::net::SocketAddr;

use crate::prefix::is_tab;
use crate::{Profile, Rate, TimeDelta};

/// A page keeps no more peer connections than this, so no more carriers need be remembered.
const MAX_REPORTED: usize = 192;

/// What takes datagrams from one node to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Carrier {
    /// Plain UDP, between two native nodes.
    Udp,
    /// An RTP audio packet for each datagram. The browser adds no congestion control.
    Rtp,
    /// An unordered, unreliable WebRTC data channel. Every browser has it.
    DataChannel,
}

/// The properties of a link that the protocol must plan for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkProfile {
    /// The bytes that the carrier adds to each datagram, beyond IP and UDP.
    pub framing: usize,
    /// The bytes that our end sends back for each datagram that it receives, on average.
    pub ack_bytes: usize,
    /// Coded packets must be of the shorter kind to fit in one of the carrier's packets.
    pub needs_small_mtu: bool,
    /// The most packets that a new link sends back to back, if the carrier limits that.
    pub first_burst: Option<u8>,
    /// The carrier has a congestion window of its own, which halves at every loss.
    pub has_window: bool,
    /// A child sends a routine report once in this many keepalive intervals.
    pub report_spacing: u8,
    /// A handshake that is going to succeed has usually done so in this time.
    pub setup_time: TimeDelta,
    /// A handshake is abandoned after this time.
    pub setup_limit: TimeDelta,
    /// The round trips that a handshake takes.
    pub setup_round_trips: u8,
    /// What a handshake takes of the uplink while it lasts, if that is worth counting.
    pub setup_rate: Rate,
    /// The bytes that a go-between passes on to set the link up.
    pub signalling_bytes: usize,
    /// A link is not replaced before it has been open this long, given what it cost to open.
    pub least_life: TimeDelta,
    /// The carrier chooses the addresses and opens the NATs. So nobody need be told to punch, and
    /// our own handshake shows nothing of either NAT.
    pub traverses_nats: bool,
}

impl LinkProfile {
    /// Between two native nodes.
    pub const UDP: Self = Self {
        framing: 0,
        ack_bytes: 0,
        needs_small_mtu: false,
        first_burst: None,
        has_window: false,
        report_spacing: 1,
        setup_time: TimeDelta::millis(600),
        setup_limit: TimeDelta::secs(2),
        setup_round_trips: 1,
        setup_rate: Rate::ZERO,
        signalling_bytes: 0,
        least_life: TimeDelta::ZERO,
        traverses_nats: false,
    };

    /// An RTP header, a byte of our own and an SRTP tag. What goes back is ICE's consent checks and RTCP.
    pub const RTP: Self = Self {
        framing: 12 + 1 + 10,
        ack_bytes: 8,
        needs_small_mtu: true,
        first_burst: Some(10),
        has_window: false,
        report_spacing: 2,
        setup_time: TimeDelta::millis(2_200),
        // A download beside us can make each round trip take most of a second. See journal 95.
        setup_limit: TimeDelta::secs(7),
        setup_round_trips: 7,
        setup_rate: Rate::kbps(14),
        signalling_bytes: 500,
        least_life: TimeDelta::secs(3),
        traverses_nats: true,
    };

    /// Between two browsers: a DTLS record and an SCTP chunk, acknowledged on a lossy path.
    pub const DATA_CHANNEL: Self =
        Self { framing: 37 + 28, ack_bytes: 75, has_window: true, ..Self::RTP };

    /// The link between nodes at these addresses, as far as the addresses tell.
    #[inline]
    pub fn between(ends: &[SocketAddr]) -> &'static Self {
        if ends.iter().copied().any(is_tab) { &Self::RTP } else { &Self::UDP }
    }

    /// The profile of a link by `carrier`. Our end may be `in_browser`, and the other too.
    pub fn of(carrier: Carrier, in_browser: bool, to_browser: bool) -> Self {
        match carrier {
            Carrier::Udp => Self::UDP,
            Carrier::Rtp => Self::RTP,
            // A native node's SCTP lets neither direction's window close, and acknowledges along with data.
            Carrier::DataChannel => Self {
                ack_bytes: if in_browser { Self::DATA_CHANNEL.ack_bytes } else { 20 },
                has_window: in_browser && to_browser,
                ..Self::DATA_CHANNEL
            },
        }
    }
}

/// Chooses the profile of each of one node's links.
pub struct Links {
    in_browser: bool,
    /// What our driver tries first, if it is a browser's. A native node speaks whichever it is offered.
    preferred: Carrier,
    /// The carriers that the driver has reported for open links, oldest first.
    reported: VecDeque<(SocketAddr, Carrier)>,
}

impl Links {
    /// For a node of this kind.
    pub fn new(profile: Profile) -> Self {
        let in_browser = profile == Profile::Browser;
        Self { in_browser, preferred: Carrier::DataChannel, reported: VecDeque::new() }
    }

    /// Our driver, in a browser, tries `carrier` first.
    pub fn prefer(&mut self, carrier: Carrier) {
        self.preferred = carrier;
    }

    /// The link to `peer` has opened with this carrier, or has changed to it.
    pub fn report(&mut self, peer: SocketAddr, carrier: Carrier) {
        self.reported.retain(|&(known, _)| known != peer);
        if self.reported.len() == MAX_REPORTED {
            self.reported.pop_front();
        }
        self.reported.push_back((peer, carrier));
    }

    /// The link to `peer`, or if there is none yet, the one that is expected.
    pub fn to(&self, peer: SocketAddr) -> LinkProfile {
        let expected = match (self.in_browser, is_tab(peer)) {
            (false, false) => Carrier::Udp,
            (true, _) => self.preferred,
            // A native driver reports no carriers, so we plan for the dearer one.
            (false, true) => Carrier::DataChannel,
        };
        let reported = self.reported.iter().find(|&&(known, _)| known == peer);
        LinkProfile::of(reported.map_or(expected, |&(_, it)| it), self.in_browser, is_tab(peer))
    }

    /// The link to another node of our own kind.
    pub fn own(&self) -> LinkProfile {
        if self.in_browser { LinkProfile::of(self.preferred, true, true) } else { LinkProfile::UDP }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_browser_expects_its_own_carrier_from_a_native_node_until_the_link_says_otherwise() {
        let (mut links, origin) = (Links::new(Profile::Browser), ([192, 0, 2, 1], 7350).into());
        links.prefer(Carrier::Rtp);
        assert_eq!(links.to(origin), LinkProfile::RTP);
        links.report(origin, Carrier::DataChannel);
        assert_eq!(links.to(origin).framing, LinkProfile::DATA_CHANNEL.framing);
    }
}
