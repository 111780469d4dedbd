//! The parents that a viewer can name to its children. See `journal/43-neighbours-as-trackers.md`.
//!
//! A tracker can reach only the tabs that have a socket to it, and pays dearly for every offer that it
//! passes on. A neighbour can reach it at any time, knows its room as it is now, and is near it.

use std::net::SocketAddr;

use rand::Rng;

use crate::viewer::parents::Parents;
use crate::wire::{Nat, PexAnnounce, Reach, Upstream};
use crate::{ConnectionId, Instant, LinkProfile, Net, PeerAddress, TimeDelta};

/// The most contacts in one response.
pub(crate) const MAX_PEX_ENTRIES: u8 = 8;
const MOST_ANNOUNCEMENTS: usize = 48;
/// After this an announcement is likelier to mislead than to help.
const ANNOUNCEMENT_LIFE: TimeDelta = TimeDelta::secs(3);
/// An announcement counts for no more lanes than this, so that a liar cannot crowd out the rest.
const MOST_ROOM: f32 = 60.0;
/// Each time that an announcement is handed out, it is taken to lose this many lanes.
const DEBIT: f32 = 1.5;
/// A parent tells only its load, and all its children name it, so it counts as an uplink this small.
const USUAL_UPLINK: f32 = 20.0;
/// A parent that has this percentage booked is not named, so that a shortage causes no futile connections.
const FULL_LOAD: u8 = 80;
/// Neighbours nearer than this are all alike.
const NEAR: TimeDelta = TimeDelta::millis(70);

/// A neighbour that could supply someone.
#[derive(Clone, Copy)]
struct PexEntry {
    conn: ConnectionId,
    contact: PeerAddress,
    reach: Reach,
    room: f32,
    rtt: TimeDelta,
    is_child: bool,
}

impl PexEntry {
    /// What a connection between browsers can carry falls with its round trip.
    fn score(&self) -> f32 {
        let nearness = (NEAR.as_secs_f64() / self.rtt.max(NEAR).as_secs_f64()) as f32;
        self.room * nearness.powi(5)
    }
}

#[derive(Default)]
pub(crate) struct PexCache {
    /// The announcements that children have sent, oldest first, each with when it lapses.
    announced: Vec<(Instant, PexEntry)>,
}

impl PexCache {
    pub fn insert(
        &mut self,
        now: Instant,
        conn: ConnectionId,
        announcement: PexAnnounce,
        net: &impl Net,
    ) {
        self.announced.retain(|&(lapses, it)| now < lapses && it.conn != conn);
        if self.announced.len() == MOST_ANNOUNCEMENTS {
            self.announced.remove(0);
        }
        let entry = PexEntry {
            conn,
            contact: PeerAddress { address: net.address(conn), key: announcement.key },
            reach: announcement.reach,
            room: f32::from(announcement.room).min(MOST_ROOM),
            rtt: TimeDelta::from_4ms(announcement.distance),
            is_child: true,
        };
        self.announced.push((now + ANNOUNCEMENT_LIFE, entry));
    }

    /// Up to `count` of our parents and children that have room for a `child` of class `reach`, drawn
    /// by their scores. Those that must punch are told to expect it.
    pub fn refer(
        &mut self,
        now: Instant,
        (child, reach, count): (ConnectionId, Reach, u8),
        parents: &Parents,
        rng: &mut impl Rng,
        net: &mut impl Net,
    ) -> Vec<PeerAddress> {
        let address = net.address(child);
        let ours = parents.iter().filter_map(|(_, it)| {
            let status = it.status().filter(|status| status.limit > status.granted)?;
            (status.load < FULL_LOAD
                && it.is_live(now)
                && it.has_verified_data()
                && !it.is_origin())
            .then(|| PexEntry {
                conn: it.conn(),
                contact: it.contact(),
                reach: Reach::ipv4(status.nat),
                room: (parents.policy().newcomer_load - f32::from(status.load) / 100.0).max(0.01)
                    * USUAL_UPLINK,
                rtt: it.min_rtt(),
                is_child: false,
            })
        });
        // Only a parent can be told to punch. Some carriers need no telling.
        let finds_path =
            |it: &PexEntry| LinkProfile::between(&[address, it.contact.address]).traverses_nats;
        // Between native viewers, we can pass on only the addresses that they use with us.
        let connects = |it: &PexEntry| match (address, it.contact.address) {
            _ if finds_path(it) => reach.can_reach(it.reach),
            (SocketAddr::V4(_), SocketAddr::V4(_)) => reach.nat.can_reach(it.reach.nat),
            (ours, theirs) => ours.is_ipv6() && theirs.is_ipv6(),
        };
        let needs_punch = |it: &PexEntry| {
            !finds_path(it) && (it.reach.nat != Nat::Open || it.contact.address.is_ipv6())
        };
        let announced = self
            .announced
            .iter()
            .filter(|(lapses, it)| now < *lapses && it.room > 0.0 && !needs_punch(it));
        let candidates: Vec<(f32, PexEntry)> = (ours.chain(announced.map(|&(_, it)| it)))
            .filter(|it| it.contact.address != address && connects(it))
            .map(|it| (-(1.0 - rng.random::<f32>()).ln() / it.score(), it))
            .collect();
        let mut candidates = crate::sorting::sorted_by(&candidates, |a, b| a.0.total_cmp(&b.0));
        candidates.truncate(count.min(MAX_PEX_ENTRIES).into());
        for (_, drawn) in &candidates {
            if drawn.is_child {
                let same = self.announced.iter_mut().filter(|(_, it)| it.conn == drawn.conn);
                same.for_each(|(_, it)| it.room -= DEBIT);
            } else if needs_punch(drawn) {
                net.send(drawn.conn, &Upstream::PunchRequest(address).write());
            }
        }
        candidates.into_iter().map(|(_, it)| it.contact).collect()
    }
}
