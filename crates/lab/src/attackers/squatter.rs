//! An attacker that occupies the origin's slots and forwards nothing.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use swarmcast_proto::wire::{
    Announcement, Downstream, Message, PeerResponse, ReceiverReport, RequestHeader, Status,
    TrackerMessage, Upstream, Wants,
};
use swarmcast_proto::{ConnectionId, Instant, Lanes, Net, PeerAddress, PeerKey, TimeDelta};

use super::tactic::Tactic;
use crate::network::Rng;

/// As often as a tracker answers one prefix before it counts it as a flood.
const TURN: TimeDelta = TimeDelta::millis(125);
/// As many as the origin allows one prefix, and one more to take the first that falls free.
const LINKS: usize = 4;
/// A link on which the origin has said nothing for this long is given up.
const SILENCE: TimeDelta = TimeDelta::secs(2);

/// Claims a strong uplink and no room, so that the origin wants it and no viewer finds it out.
pub struct Squatter {
    origin: SocketAddr,
    /// From the first invitation.
    origin_key: Option<PeerKey>,
    header: RequestHeader,
    /// What it tells the origin that no other parent can carry.
    shortfall: u8,
    conns: BTreeMap<ConnectionId, Link>,
    now: Instant,
    next_turn: Instant,
}

struct Link {
    is_open: bool,
    heard: Instant,
    status: Status,
}

impl Squatter {
    pub fn new(origin: SocketAddr, shortfall: u8, mut rng: Rng, now: Instant) -> Self {
        let header = RequestHeader {
            token: u64::from_le_bytes(rng.bytes()),
            upload_lanes: Some(u16::MAX),
            age_s: u16::MAX,
            admitted: true,
            ..RequestHeader::default()
        };
        let conns = BTreeMap::new();
        Self { origin, origin_key: None, header, shortfall, conns, now, next_turn: now }
    }
}

impl Tactic for Squatter {
    fn runs_a_viewer(&self) -> bool {
        false
    }

    fn on_connected(&mut self, conn: ConnectionId) {
        self.conns.entry(conn).and_modify(|it| (it.is_open, it.heard) = (true, self.now));
    }

    fn incoming(&mut self, conn: ConnectionId, message: &[u8]) -> Option<Message> {
        let (conn, down) = (self.conns.get_mut(&conn)?, Downstream::parse(message)?);
        (conn.heard, conn.status) = (self.now, down.status);
        None
    }

    fn on_unconnected(&mut self, payload: TrackerMessage) {
        match payload {
            TrackerMessage::Cookie { cookie, .. } => self.header.cookie = cookie,
            TrackerMessage::PeerResponse(PeerResponse { origin: Some(key), .. }) => {
                self.origin_key = Some(key)
            }
            _ => {}
        }
    }

    fn forget(&mut self, conn: ConnectionId) {
        self.conns.remove(&conn);
    }

    fn on_timer(&mut self, now: Instant, net: &mut dyn Net) {
        (self.now, self.next_turn) = (now, now + TURN);
        // It goes on asking once it has slots, since each invitation is one that no viewer gets.
        let announcement =
            Announcement { key: net.key(), room: 0, defaulter: None, headcount: None };
        net.send_unconnected(
            self.origin,
            &TrackerMessage::Announce(self.header, announcement).write(),
        );

        if let Some(key) = self.origin_key.filter(|_| self.conns.len() < LINKS)
            && let Some(conn) = net.connect(PeerAddress { address: self.origin, key })
        {
            self.conns.insert(conn, Link { is_open: false, heard: now, status: Status::default() });
        }
        self.conns.retain(|&id, conn| {
            if conn.is_open && now - conn.heard > SILENCE {
                net.close(id);
                return false;
            }
            let mut wants = Wants { from: conn.status.have.newest, except: 0 };
            // To an origin that has no stream, it pretends to be getting one from the other origin.
            if conn.status.epoch == 0 {
                wants.except = now.as_micros() as u32;
            }
            let report = ReceiverReport {
                epoch: conn.status.epoch,
                lanes: Lanes::ALL,
                wants,
                upload_lanes: u16::MAX,
                shortfall: self.shortfall,
                ..ReceiverReport::default()
            };
            if conn.is_open {
                net.send(id, &Upstream::Report(report).write());
            }
            true
        });
    }

    fn next_timer(&self) -> Instant {
        self.next_turn
    }
}
