//! Tells a stream's old video what its live viewers leave, and keeps them off what it has taken.

use swarmcast_proto::{Instant, Origin, TimeDelta, edge};

use super::Change;
use super::shared_budget::Member;
use crate::rewind::{LiveUse, Rewind};

const INTERVAL: TimeDelta = TimeDelta::millis(50);
/// A swarm may be lent the whole cap to grow on, and then no edge could ever fetch old video. So this
/// share of what strangers may take counts as room too. None of that is what those watching rely on.
const OF_STRANGERS: f64 = 0.4;
const OF_STRANGERS_BESIDE_A_QUEUE: f64 = 0.1;

/// It lasts as long as the origin runs.
pub(super) struct RewindShare {
    rewind: Rewind,
    next_update: Instant,
}

impl RewindShare {
    pub fn new(rewind: Rewind, origin: &mut Origin) -> Self {
        rewind.ticket_counter().hand_over(origin, true);
        Self { rewind, next_update: Instant::LONG_AGO }
    }

    pub fn end(self, origin: &mut Origin) {
        self.rewind.ticket_counter().hand_over(origin, false);
    }

    /// So many live viewers are `waiting` for a lease.
    pub fn update(
        &mut self,
        now: Instant,
        origin: &mut Origin,
        member: Option<&mut Member>,
        waiting: usize,
    ) {
        self.rewind.ticket_counter().ask(now, origin);
        if now < self.next_update {
            return;
        }
        self.next_update = now + INTERVAL;
        let (leased, demand) =
            (origin.own_leases().map(|(_, rate)| rate).sum(), origin.demand_on_edge(now, waiting));
        let is_anyone_waiting = waiting > 0 || origin.audience().queued >= 1.0;
        let share = if is_anyone_waiting { OF_STRANGERS_BESIDE_A_QUEUE } else { OF_STRANGERS };
        let for_leases = origin.edge_stats(edge::Server::Origin).budget.less(leased);
        let live = LiveUse {
            room_on_cap: for_leases.max(origin.stranger_budget().scaled(share)),
            on_edge: demand.in_use.max(demand.needed),
            for_partner: origin.edge_kept_for_partner(),
        };
        // No takeover follows a death in a break, so old video must not wait for one.
        let has_leader = origin.is_partner_broadcasting() && origin.hears_partner(now);
        let left = self.rewind.note_live(live, origin.is_active(), has_leader);
        match (member, left) {
            (Some(member), _) => member.left_of_edge = left,
            (None, Some(left)) => origin.set_edge_part(left),
            (None, None) => {}
        }
    }
}

impl Change {
    /// Tells old video of a setting that has changed.
    pub fn apply_to(&self, rewind: &Rewind) {
        match self {
            Change::Cap(cap) => rewind.budget().set_cap(*cap),
            Change::EdgeBudget(budget) => rewind.budget().set_edge_budget(*budget),
            Change::TicketIssuers(issuers) => rewind.set_sellers(issuers),
            Change::TicketGroups(groups) => rewind.tickets().groups.clone_from(groups),
            _ => {}
        }
    }
}

impl Drop for RewindShare {
    fn drop(&mut self) {
        self.rewind.note_stop();
    }
}
