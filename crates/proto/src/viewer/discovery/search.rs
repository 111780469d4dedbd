//! Whom to ask for parents, trackers or neighbours, and whom to tell of our room.

use rand::Rng;

use super::Mesh;
use crate::tuning::LANES;
use crate::viewer::host::Host;
use crate::viewer::parents::{ParentId, selection};
use crate::wire::RequestHeader;
use crate::{Instant, Net, PeerAddress, PeerKey, TimeDelta};

/// With fewer parents than this, there are too few to ask for more.
const FEWEST_TO_ASK: usize = 2;
/// A viewer whose stream has gone stale looks for this many parents, even if it lacks none.
const FRESH_PARENTS: usize = 3;
/// A viewer that has changed rendition calls its former parents no more often than this.
const RECALL_PAUSE: TimeDelta = TimeDelta::millis(600);

impl Mesh {
    /// Asks trackers for what we lack, or neighbours if trackers are no help, and offers our `room`.
    pub fn discover(
        &mut self,
        now: Instant,
        header: RequestHeader,
        room: u32,
        host: &mut Host,
        rng: &mut impl Rng,
        net: &mut impl Net,
    ) {
        self.log_reach(host, net);
        self.registration.probe_ipv6(now, &mut host.trackers, header, net);
        self.call_former_parents(now, host, net);
        let mut need = selection::need(&self.parents, now);
        if self.join.is_lost() {
            // It may be they who have gone.
            need = selection::Need { parents: need.parents.max(FRESH_PARENTS), urgent: true };
        }
        if self.is_stale(now) && !self.parents.is_yielding {
            need.parents = need.parents.max(FRESH_PARENTS);
        }
        // An origin that has fallen silent may be back already, with a new key.
        let (mut is_child, mut is_heard) = ([false; 2], [false; 2]);
        for (_, origin) in self.parents.iter().filter(|(_, it)| it.is_origin()) {
            let is_passive = usize::from(!host.trackers.is_origin(origin.contact().address));
            is_child[is_passive] = true;
            is_heard[is_passive] |= now < origin.quiet_at();
        }
        if is_child[0] && !is_heard[0] {
            self.registration.call_origin_soon(&host.trackers);
        }
        self.registration.is_child_of_passive = is_heard[1];
        // Until it has played here, a tracker would take an old viewer for a starving one.
        let age = if header.provisional { self.join.age(now) } else { self.join.seniority(now) };
        let header = RequestHeader {
            fed_by_origin: is_heard[0],
            lagging: header.lagging || self.lacks_lanes(now),
            reach: host.reach(),
            nat_untested: !host.nat.is_tested(),
            private_address: host.nat.private_address(),
            provisional: header.provisional
                && self.join.is_admitted()
                && self.registration.is_provisional(host.reach().nat),
            admitted: self.join.is_admitted(),
            age_s: (age.as_millis() / 1_000).min(u16::MAX.into()) as u16,
            ..header
        };
        if self.join.is_fed_by_edge() {
            // It would like a place in the swarm, but nobody is waiting for a picture.
            self.registration.qoe.end_wait(now);
        }
        self.request_peers(now, host, rng, net);
        let wants_pass = !host.trackers.may_call_origin();
        if !header.admitted
            || header.provisional
            || wants_pass
            || self.may_ask_tracker(now, net.key())
        {
            self.registration.ask(now, &mut host.trackers, need, header, net);
        }
        if !header.admitted && self.registration.qoe.has_misses() {
            self.registration.announce(now, &mut host.trackers, header, 0, net);
        }
        if !self.join.is_admitted() || header.provisional {
            return;
        }
        if self.has_found_parents(now) && header.upload_lanes.is_some() {
            let room = room.min(u16::MAX.into());
            self.registration.announce(now, &mut host.trackers, header, room as u16, net);
            if self.leans_on_neighbours(now) {
                let offer = (host.reach(), room);
                self.pex.announce(now, &self.parents, offer, rng, net);
            }
        }
    }

    fn call_former_parents(&mut self, now: Instant, host: &Host, net: &mut impl Net) {
        let is_due = match self.next_recall.filter(|_| !self.join.is_lost()) {
            Some(time) => now >= time && selection::need(&self.parents, now).urgent,
            None => self.join.awaits_first_parent(),
        };
        if is_due && self.join.is_admitted() {
            self.next_recall = self.next_recall.map(|_| now + RECALL_PAUSE);
            let former: Vec<_> = self.former.reachable(now).collect();
            former.into_iter().for_each(|peer| self.connect_to_peer(now, peer, host, net));
        }
    }

    /// Whether to ask neighbours first, to spare the trackers.
    fn leans_on_neighbours(&self, now: Instant) -> bool {
        self.parents.policy().asks_neighbours || self.registration.is_tracker_overloaded(now)
    }

    /// Asks parents for the others that we need, if trackers are to be spared or are no help.
    pub fn request_peers(
        &mut self,
        now: Instant,
        host: &Host,
        rng: &mut impl Rng,
        net: &mut impl Net,
    ) {
        if self.join.is_admitted()
            && (self.leans_on_neighbours(now) || self.registration.is_stuck())
        {
            let need = selection::need(&self.parents, now);
            self.pex.ask(now, &self.parents, (host.reach(), need), rng, net);
        }
    }

    /// A viewer that no longer announces has closed its socket, and another would cost a TLS handshake.
    fn spares_tracker(&self, now: Instant) -> bool {
        self.registration.is_tracker_overloaded(now) || self.registration.has_stopped_announcing()
    }

    fn may_ask_tracker(&self, now: Instant, key: PeerKey) -> bool {
        let neighbours = self
            .parents
            .select(|it| it.is_live(now) || selection::is_expected(&self.parents, it, now));
        // With parents that serve us, it is most likely the whole swarm that is late.
        let is_served = neighbours.len() >= FEWEST_TO_ASK && self.parents.granted() >= LANES / 2;
        !self.spares_tracker(now)
            || self.watchdog.has_expired(now, is_served.then_some(key))
            || (neighbours.len() < FEWEST_TO_ASK
                && !self.join.is_lost()
                && self.next_recall.is_none())
    }

    pub fn on_pex_response(
        &mut self,
        now: Instant,
        slot: ParentId,
        contacts: &[PeerAddress],
        host: &mut Host,
        net: &mut impl Net,
    ) {
        let wanted = self.parents.get(slot).map_or(0, |it| self.pex.on_answer(it.conn()));
        self.connect(now, contacts, wanted, host, net);
    }
}
