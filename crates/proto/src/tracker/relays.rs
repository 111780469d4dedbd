//! The broadcaster's relays. They have a table of their own, since a draw among all viewers would
//! hardly ever find the few hosts that may hold half of the swarm's upload.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use super::peer_table::PeerTable;
use super::reachability::Caller;
use super::reachability::Supply;
use crate::params::{AdmissionParams, SenderParams};
use crate::tuning::LANES;
use crate::wire::{Announcement, RequestHeader};
use crate::{Instant, TimeDelta};

/// Relays are few and their room matters, so they call this often however large the audience.
const INTERVAL: TimeDelta = TimeDelta::millis(500);
/// A relay that nobody books for this long, while many viewers lag, is out of their reach. See journal 2307.
const IDLE_PATIENCE: TimeDelta = TimeDelta::secs(4);
/// It is counted again once it is booked. A settled swarm tries no new parents, so after this long just
/// enough of it is counted to let in a newcomer who will. See journal 2801.
const DOUBT_TIME: TimeDelta = TimeDelta::secs(180);

/// The relays that are out of reach, and their lanes. They are still named as parents.
#[derive(Default)]
struct Unreached {
    count: usize,
    capacity: u32,
    room: u32,
}

pub(super) struct Relays {
    pub table: PeerTable,
    /// The share of their upload that other trackers count on.
    pub others_share: f64,
    /// Those that nobody has booked since a time at which many viewers lagged.
    idle: BTreeMap<SocketAddr, Instant>,
    unreached: Unreached,
}

impl Relays {
    pub fn new(params: &'static AdmissionParams) -> Self {
        Self {
            table: PeerTable::of_relays(params),
            others_share: 0.0,
            idle: BTreeMap::new(),
            unreached: Unreached::default(),
        }
    }

    pub fn count(&self) -> usize {
        self.table.totals().viewers
    }

    /// Our share of their uplinks, in lanes.
    pub fn capacity(&self) -> u32 {
        let lanes = self.table.totals().capacity as f64 - f64::from(self.unreached.capacity);
        (lanes * (1.0 - self.others_share)) as u32
    }

    /// The lanes that nobody has booked.
    pub fn room(&self) -> u32 {
        let lanes = self.table.prefix_totals().all().room.saturating_sub(self.unreached.room);
        (f64::from(lanes) * (1.0 - self.others_share)) as u32
    }

    /// About how many are booked. A relay announces only the room that it has for newcomers.
    pub fn booked(&self, params: &SenderParams) -> u32 {
        ((self.capacity() as f32 * params.newcomer_load) as u32).saturating_sub(self.room())
    }

    /// How many of a caller's `count` parents should be relays, for them to be as busy as `viewers`.
    pub fn quota(&self, count: usize, caller: &Caller, viewers: Supply) -> usize {
        let ours = self.table.supply().weighted_upload(&caller.weights);
        let all = ours + viewers.weighted_upload(&caller.weights);
        (count as f32 * (ours / all.max(1.0))).ceil() as usize
    }

    /// Returns whether a relay has just fallen silent, or has turned out to be beyond viewers' reach.
    pub fn tick(&mut self, now: Instant, do_many_lag: bool, params: &SenderParams) -> bool {
        let mut has_lost_one = !self.table.sweep(now).is_empty();
        let (was_idle, before) =
            (std::mem::take(&mut self.idle), std::mem::take(&mut self.unreached));
        // Relays are each other's children too.
        let few = u32::from(LANES) * self.count().saturating_sub(1) as u32 + u32::from(LANES) / 4;
        for (address, capacity, room) in self.table.uplinks() {
            let booked = ((capacity as f32 * params.newcomer_load) as u32).saturating_sub(room);
            let since = was_idle.get(&address).copied().unwrap_or(now);
            let is_unreached = now - since >= IDLE_PATIENCE;
            let proof = few.min(capacity / 4);
            if booked >= proof || !(do_many_lag || is_unreached) {
                continue;
            }
            let is_on_trial = now - since >= DOUBT_TIME;
            let has_failed = is_on_trial && do_many_lag;
            has_lost_one |= has_failed;
            self.idle.insert(address, if has_failed { now - IDLE_PATIENCE } else { since });
            if is_unreached {
                let tried = if is_on_trial && !has_failed { proof + u32::from(LANES) } else { 0 };
                self.unreached.count += 1;
                self.unreached.capacity += capacity.saturating_sub(tried);
                self.unreached.room += room.saturating_sub(tried);
            }
        }
        has_lost_one || self.unreached.count > before.count
    }

    /// Returns when the relay is to call again.
    pub fn on_announce(
        &mut self,
        now: Instant,
        from: SocketAddr,
        header: &RequestHeader,
        announcement: Announcement,
    ) -> TimeDelta {
        self.table.announce(now, from, header, announcement, INTERVAL);
        INTERVAL
    }
}
