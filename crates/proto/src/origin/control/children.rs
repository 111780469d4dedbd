//! Each of the origin's children is one tracker's viewer, and that tracker says whether it keeps its slot.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use super::message::{Child, Outgoing, ToTracker, Verdict};
use crate::prefix::Principal;
use crate::slot_holder::SlotHolder;
use crate::{ConnectionId, Instant, TimeDelta};

/// A tracker is reminded of each child this often, and forgets it after three reminders are lost.
const REMINDER: TimeDelta = TimeDelta::secs(1);
const CHILD_LIFE: TimeDelta = TimeDelta::millis(4_500);
/// A verdict is repeated in each tick for as long as it holds.
const VERDICT_LIFE: TimeDelta = TimeDelta::millis(450);
/// An invited viewer may connect for this long. A browser's data channel can take seconds to open.
const INVITATION_LIFE: TimeDelta = TimeDelta::secs(10);
/// A standby must know whose its children are when it takes over, and they may seldom announce.
const CLAIM_LIFE: TimeDelta = TimeDelta::secs(90);
/// Bounds what one tracker can have an origin remember.
const MOST_CLAIMS: usize = 1 << 15;

/// The origin's record of one tracker's viewers, of those who are or may become its children.
#[derive(Default)]
pub(super) struct ClaimedChildren {
    /// When the tracker last claimed each, and until when that is remembered.
    claims: BTreeMap<SocketAddr, (Instant, Instant)>,
    /// How many connections each prefix has been told to make for a rendition, and by when.
    invited: BTreeMap<(u8, Principal), (u16, Instant)>,
    /// What the tracker was last told of each child, when, and when it was last a child.
    told: BTreeMap<u16, (Child, Instant, Instant)>,
    verdicts: BTreeMap<u16, (Verdict, Instant)>,
}

impl ClaimedChildren {
    pub fn claim(&mut self, now: Instant, viewer: SocketAddr) {
        if self.claims.len() < MOST_CLAIMS {
            self.claims.insert(viewer, (now, now + CLAIM_LIFE));
        }
    }

    pub fn claimed_at(&self, viewer: SocketAddr) -> Option<Instant> {
        self.claims.get(&viewer).map(|&(claimed, _)| claimed)
    }

    pub fn invite(&mut self, now: Instant, rendition: u8, viewer: SocketAddr) {
        self.claim(now, viewer);
        if self.invited.len() < MOST_CLAIMS {
            let entry = self.invited.entry((rendition, Principal::of(viewer))).or_insert((0, now));
            *entry = (entry.0.saturating_add(1), now + INVITATION_LIFE);
        }
    }

    pub fn expects(&self, rendition: u8, from: SocketAddr) -> bool {
        self.invited.get(&(rendition, Principal::of(from))).is_some_and(|&(count, _)| count > 0)
    }

    /// An expected viewer has connected. A NAT may have given it another port than the tracker saw.
    pub fn on_connected(&mut self, now: Instant, rendition: u8, from: SocketAddr) {
        self.claims.insert(from, (now, now + CLAIM_LIFE));
        let entry = self.invited.entry((rendition, Principal::of(from)));
        entry.and_modify(|(count, _)| *count = count.saturating_sub(1));
    }

    pub fn on_verdict(&mut self, now: Instant, verdict: Verdict) {
        self.verdicts.insert(verdict.conn, (verdict, now + VERDICT_LIFE));
    }

    /// Marks a child as the tracker last judged it, and tells the tracker of it if that is due.
    pub fn review(
        &mut self,
        now: Instant,
        rendition: u8,
        child: &mut SlotHolder,
        to: &mut Outgoing,
    ) {
        let SlotHolder { conn: ConnectionId(conn), address, upload_lanes, .. } = *child;
        self.claims.entry(address).and_modify(|(_, until)| *until = now + CLAIM_LIFE);
        let new = Child { conn, rendition, address, upload_lanes };
        let (old, told, seen) = self.told.entry(conn).or_insert((new, Instant::LONG_AGO, now));
        let is_alike = (old.rendition, old.address) == (rendition, address)
            && old.upload_lanes.abs_diff(upload_lanes) <= upload_lanes / 4;
        *seen = now;
        if !is_alike || now - *told >= REMINDER {
            (*old, *told) = (new, now);
            to.push(&ToTracker::Child(new));
        }
        if let Some((verdict, _)) = self.verdicts.get(&conn).filter(|it| it.0.address == address) {
            (child.has_slot, child.is_discredited) = (verdict.has_slot, verdict.is_discredited);
            child.upload_lanes = if verdict.passes_nothing_on { 0 } else { upload_lanes };
        }
    }

    /// Ends a tick: those who were not [reviewed](Self::review) in it have left.
    pub fn sweep(&mut self, now: Instant, to: &mut Outgoing) {
        self.told.retain(|&conn, &mut (_, _, seen)| {
            if seen < now {
                to.push(&ToTracker::ChildLeft(conn));
            }
            seen >= now
        });
        self.claims.retain(|_, &mut (_, until)| now < until);
        self.invited.retain(|_, &mut (_, until)| now < until);
        self.verdicts.retain(|_, &mut (_, until)| now < until);
    }
}

/// A tracker's record of those of its viewers who are the origin's children.
#[derive(Default)]
pub(in crate::origin) struct KnownChildren(BTreeMap<u16, (Child, Instant)>);

impl KnownChildren {
    /// Returns whether it is new.
    pub fn note(&mut self, now: Instant, child: Child) -> bool {
        let old = self.0.insert(child.conn, (child, now + CHILD_LIFE));
        old.is_none_or(|(old, _)| (old.address, old.rendition) != (child.address, child.rendition))
    }

    pub fn remove(&mut self, conn: u16) {
        self.0.remove(&conn);
    }

    pub fn of_rendition(&mut self, now: Instant, rendition: u8) -> Vec<SlotHolder> {
        self.0.retain(|_, &mut (_, until)| now < until);
        let holder = |&(Child { conn, address, upload_lanes, .. }, _): &(Child, _)| SlotHolder {
            conn: ConnectionId(conn),
            address,
            prefix: Principal::of(address),
            upload_lanes,
            has_slot: true,
            is_discredited: false,
        };
        self.0.values().filter(|(it, _)| it.rendition == rendition).map(holder).collect()
    }

    /// What the origin must be told of a child that the tracker has marked so, if anything.
    pub fn verdict(&self, marked: &SlotHolder) -> Option<Verdict> {
        let SlotHolder { conn: ConnectionId(conn), address, has_slot, is_discredited, .. } =
            *marked;
        let passes_nothing_on = marked.upload_lanes < self.0.get(&conn)?.0.upload_lanes;
        (!has_slot || is_discredited || passes_nothing_on).then_some(Verdict {
            conn,
            address,
            has_slot,
            is_discredited,
            passes_nothing_on,
        })
    }
}
