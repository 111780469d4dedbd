//! One origin's share of the edge's budget, while it cannot hear the other. See journal 4350.
//!
//! It cannot tell whether the other has died or is granting leases too. So each side has half of what all places
//! left free, and a place's room goes wherever the place goes. A side gains that room only when it sees the place
//! come, and loses it whenever the place may have gone. A place that is *tied* to a side takes no room to the
//! other, so its room can be given out again if its holder falls silent.

use serde::{Deserialize, Serialize};

use crate::{Rate, TimeDelta};

/// When a takeover parts the origins, viewers have this long to follow it before their places are tied.
pub(super) const MOVING_TIME: TimeDelta = TimeDelta::secs(10);

/// One of two parted origins, with the trackers that follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Side {
    Primary,
    Standby,
}

/// The side that a place was tied to, if any, and the place's date.
#[derive(Clone, Copy, Default)]
pub(super) struct Tie {
    pub side: Option<Side>,
    pub date: u64,
}

/// How one side ties places. Dates are in Unix seconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ties {
    pub(super) side: Side,
    /// It ties those that it issues from then on.
    pub(super) from: u64,
    /// When the other origin was last heard, or zero if it has not been since this one started.
    pub(super) heard: u64,
}

impl Ties {
    /// That of a place which is issued at this `date`.
    pub(super) fn at(self, date: u64) -> Tie {
        Tie { side: Some(self.side).filter(|_| date >= self.from), date }
    }

    /// Whether the room of such a place stays on this side, wherever its holder goes.
    pub(super) fn keeps(self, tie: Tie) -> bool {
        tie.side == Some(self.side) && tie.date >= self.from
    }

    /// Whether it stays on the other. A tie ends when the origins hear each other again.
    pub(super) fn is_foreign(self, tie: Tie) -> bool {
        tie.side.is_some_and(|it| it != self.side) && tie.date >= self.heard
    }
}

/// The peak rates of one server's places.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Moves {
    /// Those that have a lease, or whose room is being kept.
    pub present: Rate,
    /// All that have so far brought their room to it.
    pub arrived: Rate,
    /// All that may have taken it away.
    pub left: Rate,
}

/// The room that places have brought to this side, and taken away.
#[derive(Clone, Copy, Default)]
pub(crate) struct Carried {
    arrived: Rate,
    left: Rate,
}

impl Carried {
    /// Counts what has changed at one server since it was last `counted`. It has no `moves` unless it is on this side.
    pub fn follow(&mut self, counted: &mut Option<Moves>, moves: Option<Moves>) {
        let (arrived, left) = match (std::mem::replace(counted, moves), moves) {
            (None, None) => return,
            (None, Some(joined)) => (joined.present, Rate::ZERO),
            (Some(lost), None) => (Rate::ZERO, lost.present),
            (Some(old), Some(new)) => (new.arrived.less(old.arrived), new.left.less(old.left)),
        };
        (self.arrived, self.left) = (self.arrived + arrived, self.left + left);
    }
}

/// Rates are the peak rates of places, with what HTTP adds.
#[derive(Clone, Copy)]
pub(crate) struct Parting {
    pub ties: Ties,
    /// What all places on the edge came to when it began. If this origin has not been in touch with the other
    /// since it started, that may be the whole budget, and is taken to be.
    pub(super) all: Rate,
    /// By the origin's own frontend, as far as its moves have been `counted`.
    pub(super) carried: Carried,
    pub(super) counted: Option<Moves>,
}

impl Parting {
    /// How much of `budget` the other side is certainly not granting, with what separate `trackers` have carried.
    pub fn share_of(&self, budget: Rate, trackers: Carried) -> Rate {
        let (own, half) = (self.carried, budget.less(self.all).scaled(0.5));
        let share = (half + own.arrived + trackers.arrived).less(own.left + trackers.left);
        share.min(budget.less(half))
    }
}
