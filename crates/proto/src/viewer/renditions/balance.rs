//! Moving viewers and their upload between swarms, with no coordinator. See journal 114.
//!
//! Every viewer sees the same loads, so if each took the move that is best for it, all would move at
//! once. Instead each works out how many such moves would fit, and takes its share of the chance, as
//! in the selfish load balancing of Berenbrink and others.

use super::ladder::{Ladder, Rung};
use crate::Rate;
use crate::params::RenditionParams;

/// A change that a viewer could make.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Move {
    Switch(u8),
    /// Carry this rendition too, on this share of the uplink.
    Help(u8, f64),
    StopHelping,
}

/// A viewer that is playing `own`, and what it knows.
pub(crate) struct Balancer<'a> {
    pub params: &'a RenditionParams,
    pub ladder: &'a Ladder,
    pub own: &'a Rung,
    pub uplink: Rate,
    /// The one by which trackers lessen a swarm's supply.
    pub safety_margin: f64,
}

impl Balancer<'_> {
    /// The chance with which each viewer should make a move of which `count` would fit.
    fn chance(&self, count: f64) -> f64 {
        (self.params.gain * count / self.own.demand.max(1.0)).clamp(0.0, 1.0)
    }

    /// The room that our swarm would lose with us. Its supply is stated less a margin against the loss
    /// of its strongest. The more of the swarm we are, the more of that margin goes with us.
    fn counted_surplus(&self) -> f64 {
        let streams = self.uplink.ratio(self.own.price());
        let part = streams / (streams + self.own.supply).max(f64::EPSILON);
        self.own.surplus(self.uplink) - self.safety_margin * streams * part
    }

    /// Up to each rendition within `ceiling`, highest first, as far as both swarms can afford it.
    pub fn steps_up(&self, ceiling: Rate) -> impl Iterator<Item = (Move, f64)> {
        let limit = self.params.target_load;
        // The last to leave a swarm lets nobody down.
        let taken = if self.own.demand > 1.5 { self.counted_surplus() } else { 0.0 };
        let fits = |room: f64, each: f64| if each > 0.0 { (room / each).floor() } else { f64::MAX };
        let higher = self
            .ladder
            .live()
            .filter(move |it| self.own.bitrate < it.bitrate && it.bitrate <= ceiling);
        higher.map(move |to| {
            let joins = fits(to.room_with_edge(limit), -to.surplus(self.uplink));
            (
                Move::Switch(to.id),
                self.chance(joins.min(fits(self.own.room_with_edge(limit), taken))),
            )
        })
    }

    /// Down from a swarm that is overloaded, if that relieves it.
    pub fn step_down(&self) -> Option<(Move, f64)> {
        let limit = self.params.overload;
        let (excess, relief) = (-self.own.room_with_edge(limit), -self.own.surplus(self.uplink));
        let to = self.ladder.best(
            self.own.bitrate.scaled(0.99),
            self.uplink,
            self.params.target_load,
        )?;
        (excess > 0.0 && relief > 0.0 && to.bitrate < self.own.bitrate)
            .then(|| (Move::Switch(to.id), self.chance(excess / relief)))
    }

    /// Down to the lowest rendition, if our uplink would let in some of those who queue for it.
    pub fn make_room(&self) -> Option<(Move, f64)> {
        let to = self.ladder.live().next_back().filter(|it| it.id != self.own.id)?;
        let (queue, relief) = (-to.room_with_edge(1.0), to.surplus(self.uplink));
        // Our own swarm loses a supplier with each, and needs time to send its weakest down too.
        let chance = self.chance(queue / relief).min(self.params.gain / 2.0);
        (queue >= 1.0 && relief > 0.0).then_some((Move::Switch(to.id), chance))
    }

    /// The demand of a lower rendition that is to be provided for.
    fn with_standby(&self, rung: &Rung) -> Rung {
        let is_lowest = self.ladder.live().next_back().is_some_and(|it| it.id == rung.id);
        let affordable = self.params.standby_cost * self.own.bitrate.ratio(rung.bitrate);
        let share = affordable.min(1.0).max(self.params.standby_share);
        let standby = if is_lowest { self.own.demand * share } else { 0.0 };
        Rung { demand: rung.demand + standby, ..*rung }
    }

    /// To carry the most loaded of the lower renditions, with upload that our own swarm can spare.
    pub fn start_helping(&self) -> Option<(Move, f64)> {
        let params = self.params;
        let lower = self
            .ladder
            .live()
            .filter(|it| it.bitrate < self.own.bitrate)
            .map(|it| self.with_standby(it));
        let to = lower.max_by(|a, b| a.load().total_cmp(&b.load()))?;
        let offer = self.uplink.scaled(params.help_share);
        let needed = -to.room(params.help_load) / to.surplus(offer);
        let spared = self.own.room(1.0) / offer.ratio(self.own.price());
        let is_worthwhile =
            offer.ratio(to.price()) >= params.help_gain && to.load() > self.own.load();
        is_worthwhile.then(|| {
            (
                Move::Help(to.id, params.help_share),
                self.chance((needed * params.help_urgency / params.gain).min(spared.floor())),
            )
        })
    }

    /// To stop carrying a rendition whose swarm would do without us, or when our own needs us more.
    pub fn stop_helping(&self, helped: &Rung) -> Option<(Move, f64)> {
        let helped = self.with_standby(helped);
        let given = helped.surplus(self.uplink.scaled(self.params.help_share));
        let is_relieved =
            helped.load() < self.params.relieved_load && helped.room(self.params.help_load) > given;
        let is_needed = self.own.load() > helped.load().max(1.0);
        let is_idle = helped.demand < 1.5 || helped.has_stopped();
        (is_relieved || is_needed || is_idle)
            .then_some((Move::StopHelping, (self.params.gain / 2.0).min(1.0)))
    }
}
