//! The edge sends what the swarm cannot. See journal 1303.
//!
//! A member for whom the swarm has too few lanes, for whatever reason, goes *on the edge* if that has
//! room: it fetches the whole stream, books nothing, and goes on uploading. It books lanes again when
//! its tracker has them.

use super::Subscription;
use super::edge_stay::Remainder;
use crate::tuning::{LANES, TICK};
use crate::viewer::discovery::Mesh;
use crate::viewer::discovery::join::JoinEvent;
use crate::viewer::host::Host;
use crate::wire::{AdmissionDecision, PeerResponse};
use crate::{Departure, Instant, Net, Rate, Refusal, TimeDelta};

impl Subscription {
    /// Whether the edge works, and has room for the whole of our stream.
    pub(super) fn edge_has_room(&self) -> bool {
        self.remainder.room >= self.flow.receiver.cache.contract()
            && self.edge.as_ref().is_some_and(|it| it.can_repair())
    }

    /// Whether it is a newcomer that is about to have parents, or whose uplink may yet get it some.
    /// Such a viewer does not step down for want of room at the edge.
    pub fn expects_swarm(&self, now: Instant) -> bool {
        let Mesh { join, parents, .. } = &self.mesh;
        let is_hopeful = if join.is_admitted() {
            !parents.is_on_edge
        } else {
            self.may_pay_its_way() && !join.is_unreachable()
        };
        is_hopeful && join.age(now) < self.remainder.params.start_patience
    }

    fn may_pay_its_way(&self) -> bool {
        self.uses_peers && self.flow.upload.presumed_upload_lanes() >= LANES.into()
    }

    /// Whether there are no lanes to wait for.
    pub(super) fn has_no_swarm(&self) -> bool {
        self.mesh.parents.is_on_edge
            || (self.mesh.join.is_turned_away()
                && (self.edge_has_room() || !self.may_pay_its_way()))
    }

    /// Whether to leave the edge, should the swarm have lanes. For a moment the stream then comes both
    /// ways, so a line that has no room for that stays where it is, for as long as the edge has room.
    pub(super) fn wants_lanes(&self, now: Instant) -> bool {
        let both = self.flow.receiver.cache.contract().scaled(2.0);
        let is_thin = self.edge.as_ref().is_some_and(|it| it.best_rate() < both)
            && self.flow.upload.upload_lanes() < Some((LANES / 3).into());
        now >= self.remainder.stays_until && !(is_thin && self.edge_has_room())
    }

    /// The swarm is short of lanes for us. Returns whether the edge feeds us instead.
    pub(super) fn turn_to_edge(&mut self, now: Instant) -> bool {
        if !self.mesh.parents.is_on_edge && self.mesh.join.is_admitted() && self.edge_has_room() {
            let Remainder { params, shortfall, stays_until, next_stay, .. } = &mut self.remainder;
            (*shortfall, *stays_until) = (TimeDelta::ZERO, now + *next_stay);
            *next_stay = (*next_stay * 2).min(params.max_fallback);
            self.mesh.parents.is_on_edge = true;
        }
        self.mesh.parents.is_on_edge
    }

    /// Takes in what a tracker says of the edge, before its decision is acted on.
    pub(super) fn follow_tracker(&mut self, now: Instant, answer: &PeerResponse) {
        self.remainder.is_reserve = answer.edge_is_reserve;
        self.remainder.room = Rate::kbps(answer.edge_room.into());
        // The edge's past and the swarm's present together would choke a thin line. See journal 5302.
        let starts_on_edge = self.edge_has_room() && !self.wants_lanes(now);
        let (is_member, is_on_edge) =
            (self.mesh.join.is_admitted(), &mut self.mesh.parents.is_on_edge);
        match answer.decision {
            AdmissionDecision::Admitted if !is_member => {
                *is_on_edge = answer.stay_on_edge || starts_on_edge;
                self.remainder.has_declined_lanes = starts_on_edge && !answer.stay_on_edge;
            }
            AdmissionDecision::AnnounceAck if now >= self.remainder.stays_until => {
                *is_on_edge &= answer.stay_on_edge
            }
            _ => {}
        }
    }

    /// Call it once in each tick.
    pub(super) fn choose_source(&mut self, now: Instant, host: &Host, net: &mut impl Net) {
        self.mesh.parents.is_on_edge &= self.mesh.join.is_admitted();
        if self.mesh.parents.is_on_edge && !self.edge.as_ref().is_some_and(|it| it.can_repair()) {
            self.mesh.parents.is_on_edge = false;
            // Unless it pays its way or was let in for lanes, it must ask for those like anyone else.
            if !self.may_pay_its_way() && !self.remainder.has_declined_lanes {
                self.leave(now, Departure::Refused(Refusal::Full), now, net);
                self.mesh.join.handle(now, JoinEvent::Withdrew);
            }
        }
        // Parents' packets get through a crowded line better than TCP does. See journal 1303.
        if self.edge.as_ref().is_some_and(|it| it.is_slow(now)) {
            // One that was let in only for its upload must not take lanes from those who came before it.
            let had_lanes = self.remainder.stays_until > Instant::LONG_AGO;
            let may_book = had_lanes || self.may_pay_its_way() || self.mesh.sees_plenty(now);
            self.mesh.parents.is_on_edge &= !may_book;
            self.remainder.shortfall = TimeDelta::ZERO;
        }
        // One that has been told to stop announcing has no tracker to ask for lanes.
        if self.mesh.parents.is_on_edge
            && self.mesh.registration.has_stopped_announcing()
            && self.wants_lanes(now)
        {
            self.mesh.parents.is_on_edge = !(self.may_pay_its_way() || self.mesh.sees_plenty(now));
        }
        let Self { edge: Some(edge), remainder, mesh, flow, .. } = self else { return };
        let overbooks = remainder.is_reserve && edge.can_repair() && !host.uplink.is_relay();
        flow.upload.overbooking = if overbooks { remainder.params.overbooking } else { 1.0 };

        if mesh.parents.is_on_edge {
            return;
        }
        // A parent on the edge is late for all its children, so those with the fewest go first.
        let streams = f64::from(flow.upload.presumed_upload_lanes()) / f64::from(LANES);
        let patience = remainder.params.shortfall_time.scaled((0.5 + streams).min(2.0));
        let is_short = mesh.join.is_admitted()
            && !mesh.join.is_unreachable()
            && edge.is_fetching(now)
            && !flow.download.is_strained();
        remainder.shortfall = (remainder.shortfall
            + if is_short { TICK } else { TimeDelta::ZERO - TICK })
        .clamp(TimeDelta::ZERO, patience);
        remainder.next_stay = (remainder.next_stay - TICK / 4).max(remainder.params.least_stay);
        if remainder.shortfall == patience {
            self.turn_to_edge(now);
        }
    }
}
