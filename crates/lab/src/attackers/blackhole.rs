//! An attacker that promises everything and sends nothing.
//!
//! Its viewer is never told what children ask for, so it never runs out of room, and goes on with
//! all that makes a parent look alive: announcements, measurements, referrals and the manifests
//! that a newcomer asks for.
//!
//! A child reports only a parent that has sent it nothing at all. So the sly kind passes on one
//! genuine packet to each.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use swarmcast_proto::wire::{
    Downstream, DownstreamBody, Have, Message, Status, Timestamp, TrackerMessage, TruncatedSeq,
    Upstream,
};
use swarmcast_proto::{ConnectionId, Instant, Lanes, Net, TimeDelta};

use super::slanderer::Slanderer;
use super::tactic::{Fate, Tactic};

/// Often enough that no child gives it up for silence.
const CHATTER: TimeDelta = TimeDelta::millis(100);
/// About 35 Mbit/s at the usual bitrate: the best in most audiences, and still believable.
const CLAIMED_LANES: u16 = 500;

pub struct Blackhole {
    children: BTreeMap<ConnectionId, Child>,
    /// The epoch's tag and the newest generation that any parent has offered.
    newest: Option<(u8, TruncatedSeq)>,
    next_chatter: Instant,
    /// If it is sly, the latest message with a coded packet that a parent has sent.
    bait: Option<Vec<u8>>,
    /// It may slander honest viewers as well, so that it is chosen in their place.
    slanderer: Option<Slanderer>,
}

#[derive(Default)]
struct Child {
    asked: Lanes,
    /// Its own count of messages, so that the child sees no loss.
    counter: u8,
    last_status: Option<Status>,
    is_baited: bool,
}

impl Child {
    fn boast(&mut self, now: Instant, truth: Status, newest: Option<(u8, TruncatedSeq)>) -> Status {
        self.last_status = Some(truth);
        self.counter = self.counter.wrapping_add(1);
        let everything = |(epoch, newest)| (epoch, Have { newest, recent: u32::MAX, run: u8::MAX });
        let (epoch, have) = newest.map_or((truth.epoch, truth.have), everything);
        Status {
            epoch,
            stamp: Timestamp::at(now),
            counter: self.counter,
            have,
            granted: self.asked.count(),
            limit: Lanes::ALL.count(),
            load: 0,
            pull_credit: u8::MAX,
            lag: 1,
            verify_first: 0,
            ..truth
        }
    }
}

impl Blackhole {
    pub fn new(now: Instant) -> Self {
        Self {
            children: BTreeMap::new(),
            newest: None,
            next_chatter: now,
            bait: None,
            slanderer: None,
        }
    }

    pub fn sly(now: Instant, slanderer: Option<Slanderer>) -> Self {
        Self { bait: Some(Vec::new()), slanderer, ..Self::new(now) }
    }

    fn overhear(&mut self, Status { epoch, have, .. }: Status) {
        let is_newer = |(known_epoch, known): (u8, TruncatedSeq)| {
            epoch != known_epoch || have.newest.0.wrapping_sub(known.0).cast_signed() > 0
        };
        if have.recent != 0 && self.newest.is_none_or(is_newer) {
            self.newest = Some((epoch, have.newest));
        }
    }
}

impl Tactic for Blackhole {
    fn answers_everyone(&self) -> bool {
        true
    }

    fn incoming(&mut self, conn: ConnectionId, message: &[u8]) -> Option<Message> {
        if let Some(down) = Downstream::parse(message) {
            self.overhear(down.status);
            if let (Some(bait), DownstreamBody::Coded(_)) = (&mut self.bait, down.body) {
                message.clone_into(bait);
            }
        }
        let Upstream::Report(mut report) = Upstream::parse(message)? else { return None };
        self.children.entry(conn).or_default().asked = std::mem::take(&mut report.lanes);
        report.pulls.clear();
        Some(Upstream::Report(report).write())
    }

    fn outgoing(&mut self, now: Instant, conn: ConnectionId, message: &[u8]) -> Fate {
        let Some(mut down) = Downstream::parse(message) else { return Fate::Sent };
        if matches!(down.body, DownstreamBody::Coded(_) | DownstreamBody::Reject(_)) {
            return Fate::Dropped;
        }
        down.status = self.children.entry(conn).or_default().boast(now, down.status, self.newest);
        Fate::Replaced(down.write())
    }

    fn edit_postcard(&mut self, to: SocketAddr, payload: &mut TrackerMessage) {
        if let TrackerMessage::Announce(header, announcement) = payload {
            (header.upload_lanes, header.lagging) = (Some(CLAIMED_LANES), false);
            announcement.room = CLAIMED_LANES;
        }
        self.slanderer.iter_mut().for_each(|slanderer| slanderer.edit_postcard(to, payload));
    }

    fn on_unconnected(&mut self, postcard: TrackerMessage) {
        if let Some(slanderer) = &mut self.slanderer {
            slanderer.on_unconnected(postcard);
        }
    }

    fn forget(&mut self, conn: ConnectionId) {
        self.children.remove(&conn);
    }

    fn on_timer(&mut self, now: Instant, net: &mut dyn Net) {
        self.next_chatter = now + CHATTER;
        for (conn, child) in &mut self.children {
            if let Some(truth) = child.last_status {
                let status = child.boast(now, truth, self.newest);
                let bait = self.bait.as_deref().filter(|_| !child.is_baited && status.granted > 0);
                let body = match bait.and_then(Downstream::parse).map(|down| down.body) {
                    Some(DownstreamBody::Coded(mut packet)) => {
                        (child.is_baited, packet.header.request_id) = (true, 0);
                        DownstreamBody::Coded(packet)
                    }
                    _ => DownstreamBody::Keepalive,
                };
                net.send(*conn, &Downstream { status, body }.write());
            }
        }
        if let Some(slanderer) = self.slanderer.as_mut().filter(|it| it.next_timer() <= now) {
            slanderer.on_timer(now, net);
        }
    }

    fn next_timer(&self) -> Instant {
        self.next_chatter
    }
}
