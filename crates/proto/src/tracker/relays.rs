//! The broadcaster's relays. They have a table of their own, since a draw among all viewers would
//! hardly ever find the few hosts that may hold half of the swarm's upload.

use std::net::SocketAddr;

use super::peer_table::PeerTable;
use super::reachability::Caller;
use super::reachability::Supply;
use crate::params::{AdmissionParams, SenderParams};
use crate::wire::{Announcement, RequestHeader};
use crate::{Instant, TimeDelta};

/// Relays are few and their room matters, so they call this often however large the audience.
const INTERVAL: TimeDelta = TimeDelta::millis(500);

pub(super) struct Relays {
    pub table: PeerTable,
    /// The share of their upload that other trackers count on.
    pub others_share: f64,
}

impl Relays {
    pub fn new(params: &'static AdmissionParams) -> Self {
        Self { table: PeerTable::of_relays(params), others_share: 0.0 }
    }

    pub fn count(&self) -> usize {
        self.table.totals().viewers
    }

    /// Our share of their uplinks, in lanes.
    pub fn capacity(&self) -> u32 {
        (self.table.totals().capacity as f64 * (1.0 - self.others_share)) as u32
    }

    /// The lanes that nobody has booked.
    pub fn room(&self) -> u32 {
        (f64::from(self.table.prefix_totals().all().room) * (1.0 - self.others_share)) as u32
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
