//! Admits a viewer only if it can connect to enough upload, and keeps scarce parents for those who
//! have no others. See journals 78 and 79.

mod dedicated;
mod route;
mod supply;

use std::net::SocketAddr;

use self::dedicated::DedicatedSlots;
pub(super) use self::route::{Caller, Paths, Route};
use self::supply::ClassWeights;
pub(super) use self::supply::Supply;
use super::origin_slots::OriginSlots;
use super::peer_table::PeerTable;
use super::request::Request;
use crate::params::ReachParams;
use crate::slot_holder::SlotHolder;
use crate::tuning::LANES;
use crate::wire::{Nat, Reach, RequestHeader};
use crate::{Instant, TimeDelta};

/// A new origin has yet to hear of most upload, so for this long it sends no current viewer away.
const WARM_UP: TimeDelta = TimeDelta::secs(10);

pub(super) struct Reachability {
    params: &'static ReachParams,
    started: Instant,
    relays: Supply,
    /// For each class of caller.
    weights: [ClassWeights; Reach::COUNT],
    seeds: [bool; Reach::COUNT],
    dedicated: DedicatedSlots,
}

fn is_untested_at_origin(request: &Request) -> bool {
    let header = &request.header;
    header.fed_by_origin && header.nat_untested && request.reach() == Reach::ipv4(Nat::Cone)
}

impl Reachability {
    pub fn new(params: &'static ReachParams, now: Instant) -> Self {
        let (relays, dedicated) = (Supply::default(), DedicatedSlots::default());
        Self {
            params,
            started: now,
            relays,
            weights: relays.weights(params),
            seeds: [true; Reach::COUNT],
            dedicated,
        }
    }

    pub fn tick(&mut self, viewers: &PeerTable, relays: Supply) {
        self.relays = relays;
        self.weights = viewers.supply().with_upload_of(&relays).weights(self.params);
        self.seeds = viewers.supply().seeds(&self.weights);
    }

    /// Whether a viewer of class `reach` is worth one of the origin's slots.
    pub fn can_seed(&self, reach: Reach) -> bool {
        self.seeds[reach.index()]
    }

    /// Whether the origin feeds `viewer` a whole stream.
    pub fn is_dedicated(&self, viewer: SocketAddr) -> bool {
        self.dedicated.contains(viewer)
    }

    /// Whether the caller can be fed by those whom it can reach, or else by the origin alone. A
    /// current viewer is taken to have a path unless it is starving too.
    pub fn has_path(&mut self, request: &Request, table: &PeerTable, origin: &OriginSlots) -> bool {
        let Request { now, from, ref header, .. } = *request;
        let (reach, others) = (request.reach(), table.supply_without(from));
        let has_place = table.contains(from, header) && table.reach_of(from) == Some(reach);
        let is_current = has_place || (header.admitted && !header.provisional);
        let mut supply = others.with_upload_of(&self.relays);
        // Its own upload relieves its parents only if it has some.
        let upload = header.upload_lanes.filter(|_| others.audience_share(reach) > 0.0);
        supply.add(reach, 1, upload.unwrap_or(0).into());
        // Few of a crowded prefix are in that supply, but it may feed itself.
        let surplus_at_home = table.prefix_totals().balance_of(request.prefix()).doubted_surplus;
        let has_room = supply.has_room(reach, self.params)
            || (!reach.is_restricted() && surplus_at_home >= LANES.into());
        if has_room && !is_untested_at_origin(request) {
            self.dedicated.release(from);
        }
        if has_room || (is_current && !supply.is_short(reach)) || self.is_dedicated(from) {
            return true;
        }

        let is_incumbent = is_current && header.fed_by_origin;
        let can_judge = origin.upload().capacity > 0 && now - self.started > WARM_UP;
        self.dedicate(request, others.viewers(), is_incumbent, origin)
            || (is_current && !(header.lagging && can_judge))
    }

    /// A viewer that began to play before there was any peer to test its NAT with may have no other
    /// path, so the origin keeps its stream for it until that is known.
    pub fn on_announce(&mut self, request: &Request, table: &PeerTable, origin: &OriginSlots) {
        let is_dedicated = self.is_dedicated(request.from);
        if !is_untested_at_origin(request) {
            if is_dedicated && table.supply().has_room(request.reach(), self.params) {
                self.dedicated.release(request.from);
            }
        } else if !is_dedicated && request.header.sample.played > 0 {
            self.dedicate(request, table.supply_without(request.from).viewers(), true, origin);
        }
    }

    /// Gives the caller a whole stream from the origin, if an `audience` of so many others can spare
    /// it. One who is watching from the origin already may cut a stream into what is kept for them.
    fn dedicate(
        &mut self,
        request: &Request,
        audience: usize,
        is_incumbent: bool,
        origin: &OriginSlots,
    ) -> bool {
        // A crowd needs all of the origin, unless the caller would bring the stream to its own class.
        let is_crowd = audience > 2 * origin.slots();
        let brings_stream = !request.reach().is_restricted() && !is_incumbent;
        if !request.counts() || (is_crowd && !brings_stream) {
            return false;
        }
        let streams = f64::from(origin.upload().capacity) / f64::from(LANES);
        let (taken, params) = (self.dedicated.len(), self.params);
        // A swarm may yet come, however many can reach only the origin.
        let unseeded = audience.saturating_sub(taken).max(taken.min(1)) as f64;
        let kept = (unseeded.min(params.seed_streams) - f64::from(is_incumbent))
            .max((streams - 2.0 * params.seed_streams) * (1.0 - params.dedicated_share));
        // An origin is there to be watched, so however small it serves a lone viewer.
        let is_alone = streams > 0.0 && taken == 0 && kept <= 0.0;
        (is_alone || (taken + 1) as f64 + kept <= streams)
            && self.dedicated.take(request.now, request.from)
    }

    /// Says which classes of parent the viewer at `from` is to be named.
    pub fn caller(&self, from: SocketAddr, header: &RequestHeader) -> Caller {
        let mut caller = Caller::new(from, header);
        let reach = caller.paths.reach;
        caller.weights = self.weights[reach.index()];
        if header.nat_untested && reach.nat == Nat::Cone {
            caller.open_probes = self.params.open_probes;
            if reach.ipv6 {
                caller.weights[Reach::ipv4(Nat::Cone).index()] *= self.params.untested_weight;
            }
        }
        caller
    }

    /// Takes the origin's dedicated children out of `children`, and returns how many they are.
    /// Of the rest, those who now forward to few are to be the first to lose their slots.
    pub fn review(
        &mut self,
        now: Instant,
        children: &mut Vec<SlotHolder>,
        table: &PeerTable,
    ) -> usize {
        self.dedicated.tick(now, |holder| children.iter().any(|child| child.address == holder));
        let all = children.len();
        children.retain(|child| !self.is_dedicated(child.address));
        for child in children.iter_mut() {
            if table.reach_of(child.address).is_some_and(|reach| !self.can_seed(reach)) {
                child.upload_lanes = 0;
            }
        }
        all - children.len()
    }
}
