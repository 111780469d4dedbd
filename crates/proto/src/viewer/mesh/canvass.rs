//! Whom to ask for suppliers, trackers or neighbours, and whom to tell of our room.

use rand::Rng;

use super::{Mesh, STALE};
use crate::viewer::leases;
use crate::wire::Caller;
use crate::{Contact, Instant, Net, Span};

/// While we lean on neighbours, trackers are asked only when no new supplier has been named for this long.
const NEIGHBOURS_TURN: Span = Span::millis(2_500);
/// Until it has this many suppliers, a viewer also asks a tracker that is not busy.
const MANY_SUPPLIERS: u32 = 8;
/// Recoded, this many lanes are new to each of many children, so a viewer can start to give.
const ENOUGH_TO_GIVE: u8 = 6;
/// A viewer whose stream has gone stale looks for this many suppliers, even if it lacks none.
const FRESH_SUPPLIERS: usize = 3;

impl Mesh {
    /// Asks trackers for what we lack, or neighbours if trackers are no help, and offers our `room`.
    pub fn canvass(
        &mut self,
        now: Instant,
        caller: Caller,
        room: u32,
        rng: &mut impl Rng,
        net: &mut impl Net,
    ) {
        let mut need = leases::need(&self.suppliers, now);
        if self.is_stale(now) {
            need.suppliers = need.suppliers.max(FRESH_SUPPLIERS);
        }
        // An origin that has fallen silent may be back already, with a new key.
        let origin = self.suppliers.select(|it| it.is_origin);
        let silent = self.suppliers.select(|it| it.is_origin && now >= it.quiet_at);
        if origin != 0 && origin == silent {
            self.membership.call_origin_soon();
        }
        let caller = Caller {
            fed_by_origin: origin != silent,
            starving: caller.starving || (need.urgent && self.membership.has_settled(now)),
            ..self.membership.introduce(now, caller)
        };
        self.inquire(now, rng, net);
        // Suppliers that are as cut off as we are can name nobody better.
        if !self.can_spare_trackers(now) || (self.is_stale(now) && now - self.helped > STALE) {
            self.membership.ask(now, need, caller, net);
        }
        if !self.membership.is_admitted() {
            return;
        }
        if self.heard.is_some() && caller.strength.is_some() {
            // A tab's suppliers come slowly, so the first one must do.
            let enough = if self.suppliers.in_tab { ENOUGH_TO_GIVE / 2 } else { ENOUGH_TO_GIVE };
            let room =
                if self.suppliers.granted() >= enough { room.min(u16::MAX.into()) } else { 0 };
            self.membership.advertise(now, caller, room as u16, net);
            if self.leans_on_neighbours(now) {
                let offer = (self.membership.nat(), room);
                self.inquiries.give_notice(now, &self.suppliers, offer, rng, net);
            }
        }
        if self.membership.is_stuck()
            && need.suppliers > 0
            && self.inquiries.may_fall_back(now)
            && let Some(link) = self.any_supplier(now, rng)
        {
            self.inquiries.fall_back(now, link, self.membership.nat(), need, net);
        }
    }

    /// Whether trackers are too dear to be asked first.
    fn leans_on_neighbours(&self, now: Instant) -> bool {
        self.suppliers.are_among_tabs() || self.membership.is_tracker_crushed(now)
    }

    /// Asks suppliers for the others that we need, if we lean on them.
    pub fn inquire(&mut self, now: Instant, rng: &mut impl Rng, net: &mut impl Net) {
        if self.membership.is_admitted() && self.leans_on_neighbours(now) {
            let need = leases::need(&self.suppliers, now);
            if need.suppliers == 0 && !self.is_stale(now) {
                self.helped = now;
            }
            self.inquiries.ask(now, &self.suppliers, (self.membership.nat(), need), rng, net);
        }
    }

    /// Whether neighbours are finding us suppliers, or soon will, so that trackers can be spared.
    fn can_spare_trackers(&self, now: Instant) -> bool {
        let useful = self.suppliers.select(|it| it.is_live(now) || leases::is_hopeful(it, now));
        self.membership.is_admitted()
            && self.leans_on_neighbours(now)
            && useful.count_ones()
                >= if self.membership.is_tracker_busy() { 2 } else { MANY_SUPPLIERS }
            && now - self.helped < NEIGHBOURS_TURN
    }

    pub fn on_referrals(
        &mut self,
        now: Instant,
        slot: usize,
        contacts: &[Contact],
        net: &mut impl Net,
    ) {
        let wanted = self.suppliers.get(slot).map_or(0, |it| self.inquiries.on_answer(it.link));
        self.dial(now, contacts, wanted, net);
    }
}
