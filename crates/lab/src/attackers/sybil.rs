//! An attacker that takes no video, and lies to trackers under many identities.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use swarmcast_proto::wire::{Announcement, PeerResponse, RequestHeader, TrackerMessage};
use swarmcast_proto::{Instant, Net, PeerKey, TimeDelta};

use super::tactic::Tactic;
use crate::network::Rng;

/// Each of the 256 identities has its turn about once a second, so that none of them expires.
const TURN: TimeDelta = TimeDelta::millis(4);

/// Each identity has a port of its own, since that is how trackers tell viewers apart.
pub struct Sybil {
    trackers: Vec<SocketAddr>,
    /// By token. Each identity has a token for each tracker.
    cookies: BTreeMap<u64, u64>,
    /// Keeps its tokens apart from those of other attackers.
    salt: u32,
    /// Half of the attackers say that they are lagging, and the others boast of upload. Within one
    /// prefix the two claims would cancel out.
    lagging: bool,
    /// As many as a tracker has told of. Its identities are dealt round them.
    renditions: u8,
    /// The identity whose turn it is.
    identity: u8,
    next_turn: Instant,
}

impl Sybil {
    pub fn new(trackers: Vec<SocketAddr>, lagging: bool, mut rng: Rng, now: Instant) -> Self {
        let salt = u32::from_le_bytes(rng.bytes());
        Self {
            trackers,
            cookies: BTreeMap::new(),
            salt,
            lagging,
            renditions: 1,
            identity: 0,
            next_turn: now,
        }
    }
}

impl Tactic for Sybil {
    fn runs_a_viewer(&self) -> bool {
        false
    }

    fn socket(&self) -> u8 {
        self.identity
    }

    fn on_unconnected(&mut self, payload: TrackerMessage) {
        match payload {
            TrackerMessage::Cookie { token, cookie, .. } => _ = self.cookies.insert(token, cookie),
            TrackerMessage::PeerResponse(PeerResponse { swarms, .. }) => {
                self.renditions = self.renditions.max(swarms.len() as u8);
            }
            _ => {}
        }
    }

    fn on_timer(&mut self, now: Instant, net: &mut dyn Net) {
        (self.identity, self.next_turn) = (self.identity.wrapping_add(1), now + TURN);
        let lagging = self.lagging;
        let lanes = if lagging { 0 } else { u16::MAX };
        for (&tracker, index) in self.trackers.iter().zip(0..) {
            let token = u64::from(self.salt) << 32 | index << 8 | u64::from(self.identity);
            let header = RequestHeader {
                cookie: self.cookies.get(&token).copied().unwrap_or(0),
                token,
                rendition: self.identity % self.renditions,
                // Trackers match viewers by distance, so it claims to be near everyone in turn.
                distance: self.identity % 80,
                upload_lanes: Some(lanes),
                // The newest viewers are shed first.
                age_s: u16::MAX,
                admitted: true,
                lagging,
                ..RequestHeader::default()
            };
            let announcement = Announcement {
                key: PeerKey([self.identity; 32]),
                room: lanes,
                defaulter: None,
                headcount: None,
            };
            net.send_unconnected(tracker, &TrackerMessage::Announce(header, announcement).write());
            if lagging {
                // Each parent that is named is taken to have less room for real viewers.
                net.send_unconnected(
                    tracker,
                    &TrackerMessage::PeerRequest(header, PeerResponse::MAX_PARENTS as u8).write(),
                );
            }
        }
    }

    fn next_timer(&self) -> Instant {
        self.next_turn
    }
}
