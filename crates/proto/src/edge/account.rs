//! What an origin knows of one server's leases on the edge. That server may be its own frontend.

use std::collections::VecDeque;

use super::FETCH_TIMEOUT;
use super::admission::{ADMISSION_LIFE, Admission, LeaseUse, Moves};
use crate::{Instant, Rate, TimeDelta};

/// A tracker that has not answered so many orders is not hearing them.
const MOST_UNANSWERED: usize = 64;

/// What a server was using when it was last counted. Its leases may be drawn on `until` then.
#[derive(Clone, Copy, Default)]
struct Loss {
    /// All but its places, whose room goes with their holders.
    stranded: Rate,
    /// It had its ceiling from this origin, which therefore answers for that.
    is_ours: bool,
    until: Instant,
}

/// A tracker cannot know which of its holders went elsewhere while it was silent. See journal 1605.
#[derive(Clone, Copy)]
struct Silence {
    since: Instant,
    places: Rate,
    /// What had arrived at all servers by then.
    arrived: Rate,
    /// Each of those holders has renewed by then, here or elsewhere.
    until: Instant,
}

#[derive(Default)]
pub(crate) struct Account {
    pub leases: LeaseUse,
    /// It has been heard lately.
    pub is_heard: bool,
    /// It grants leases by this origin's orders.
    pub is_following: bool,
    /// The share of newcomers that is sent to it.
    pub weight: f64,
    /// What it is to be told next.
    pub admission: Admission,
    /// As much of its places as there has been room for. See journal 1361.
    pub(super) believed: Rate,
    reported: Instant,
    /// When it was last sent a ceiling above nothing, if ever.
    last_granted: Option<Instant>,
    /// The ceiling that it says it has, from either origin.
    ceiling: Rate,
    /// Those that it has been sent since, by the serial numbers of the orders.
    unanswered: VecDeque<(u32, Rate)>,
    /// Its moves as far as they have been followed, while its reports count.
    counted: Option<Moves>,
    loss: Loss,
    silence: Option<Silence>,
}

/// The room that has come into sight, or gone out of it.
pub(super) enum Change {
    None,
    /// Places have come to a server that is counted, or may have left it.
    Moved {
        arrived: Rate,
        left: Rate,
    },
    /// A server is counted again, or for the first time.
    Joined(Rate),
    /// Its holders may be drawing until then, and need not have called anyone.
    Lost {
        places: Rate,
        until: Instant,
    },
}

impl Account {
    /// It has had the orders up to `serial`, and has this `ceiling` and these `leases`.
    pub fn on_report(&mut self, now: Instant, serial: u32, ceiling: Rate, leases: LeaseUse) {
        self.unanswered.retain(|&(sent, _)| sent > serial);
        (self.reported, self.ceiling, self.leases) = (now, ceiling, leases);
    }

    pub fn on_sent(&mut self, now: Instant, serial: u32, mut ceiling: Rate) {
        self.last_granted = (ceiling > Rate::ZERO).then_some(now).or(self.last_granted);
        if self.unanswered.len() == MOST_UNANSWERED {
            ceiling = self.unanswered.pop_back().map_or(ceiling, |(_, last)| last.max(ceiling));
        }
        self.unanswered.push_back((serial, ceiling));
    }

    /// The most of the budget that it can be using.
    pub fn liability(&self) -> Rate {
        let sent = self.unanswered.iter().map(|&(_, ceiling)| ceiling);
        sent.fold(self.ceiling.max(self.leases.taken), Rate::max)
    }

    pub(super) fn is_counted(&self) -> bool {
        self.counted.is_some()
    }

    /// What it may be using besides places.
    pub(super) fn beyond_places(&self, now: Instant) -> Rate {
        match self.counted {
            Some(moves) => self.liability().less(moves.present),
            None if now < self.loss.until => self.loss.stranded,
            None => Rate::ZERO,
        }
    }

    /// Whether it is no longer counted, and the other origin answers for what it was using then.
    pub(super) fn is_the_partners(&self) -> bool {
        !self.is_counted() && !self.loss.is_ours
    }

    /// Those of its places that other servers may have as well.
    pub(super) fn doubtful(&self) -> Rate {
        self.silence.map_or(Rate::ZERO, |it| it.places)
    }

    /// See [`Admission::lost_for`].
    pub(super) fn lost_for(&self, now: Instant) -> Option<TimeDelta> {
        self.silence.filter(|it| it.places > Rate::ZERO).map(|it| now - it.since)
    }

    /// Call it in each tick. So much has `arrived` at all servers so far.
    pub(super) fn follow(&mut self, now: Instant, is_parted: bool, arrived: Rate) -> Change {
        let LeaseUse { moves, longest, .. } = self.leases;
        self.silence.take_if(|it| now >= it.until);
        if !self.is_heard {
            let (places, until) =
                (moves.present.max(self.doubtful()), now + longest + FETCH_TIMEOUT);
            let first = self.silence.filter(|it| it.since == self.reported);
            let arrived = first.map_or(arrived, |it| it.arrived);
            self.silence = Some(Silence { since: self.reported, places, arrived, until });
        }
        let counts = self.is_heard && (self.is_following || !is_parted);
        let stranded = self.beyond_places(now);
        match (std::mem::replace(&mut self.counted, counts.then_some(moves)), counts) {
            (None, false) => Change::None,
            (None, true) => {
                let moved = self.silence.map(|it| arrived.less(it.arrived).min(it.places));
                Change::Joined(moves.present.less(moved.unwrap_or_default()))
            }
            (Some(last), false) => {
                let until = self.reported + ADMISSION_LIFE + longest + FETCH_TIMEOUT;
                self.loss = Loss {
                    stranded,
                    is_ours: self.last_granted >= Some(self.reported - ADMISSION_LIFE),
                    until,
                };
                Change::Lost { places: last.present, until }
            }
            (Some(last), true) => Change::Moved {
                arrived: moves.arrived.less(last.arrived),
                left: moves.left.less(last.left),
            },
        }
    }
}
