//! How much of the edge's budget one origin may divide among its trackers. See journal 1132.
//!
//! That is all of it while the other origin is heard. Otherwise the other may be granting leases too. Each then
//! has the places from before whose holders stay on its side, and half of the rest, as in `edge/parting.rs`.

use super::message::SHARE_LIFE;
use super::remote::Remote;
use crate::{Instant, Rate, TimeDelta};

/// An origin that has just started takes the other for alive. By now it knows better.
const START_TIME: TimeDelta = TimeDelta::secs(5);

pub(super) struct EdgePool {
    started: Instant,
    /// What all trackers' places came to when the other origin was last heard.
    places_before: Rate,
    /// Those of them that are on this side.
    places: Rate,
    /// By then every holder has renewed on one side or the other. `None` once that has passed.
    settles: Option<Instant>,
    was_parted: bool,
    /// The most of the budget that any tracker remembers as this origin's, from before it restarted.
    former_share: Option<f32>,
    /// The budget, and how much of it would be certainly ours after a restart, besides some places.
    certain: (Rate, Rate),
    /// When there may last have been another giver of shares than this process.
    rival_at: Instant,
}

impl EdgePool {
    pub fn new(now: Instant) -> Self {
        Self {
            started: now,
            places_before: Rate::ZERO,
            places: Rate::ZERO,
            settles: None,
            was_parted: false,
            former_share: None,
            certain: Default::default(),
            rival_at: now,
        }
    }

    /// The origin is standing by.
    pub fn on_passive(&mut self, now: Instant) {
        self.rival_at = now;
    }

    /// Whether a share may rise. Just after a start, a takeover or the end of a partition, a tracker
    /// that is not heard may have one that this origin knows nothing of.
    pub fn may_raise(&self, now: Instant) -> bool {
        now - self.rival_at >= SHARE_LIFE
    }

    /// The share of the budget that would be ours if we restarted, and then heard nobody but `tracker`.
    pub fn share_to_remember(&self, tracker: &Remote) -> f32 {
        let ((budget, certain), is_divided) =
            (self.certain, self.was_parted || self.former_share.is_some());
        let places = if is_divided { Rate::ZERO } else { tracker.report.leases.places };
        ((certain + places).ratio(budget) as f32).next_down().clamp(0.0, 1.0)
    }

    /// This origin's part of `budget`, in this tick. If the other origin is not heard, its own frontend
    /// would have `parted`.
    pub fn update(
        &mut self,
        now: Instant,
        (budget, parted): (Rate, Option<Rate>),
        all: &mut [Remote],
    ) -> Rate {
        if std::mem::replace(&mut self.was_parted, parted.is_some()) && parted.is_none() {
            self.rival_at = now;
        }
        if parted.is_none() {
            all.iter_mut().for_each(|it| it.leases_before = it.report.leases);
            self.places_before =
                all.iter().filter(|it| it.is_alive).map(|it| it.report.leases.places).sum();
            self.settles = all.iter().map(|it| it.leases_end).max();
        }
        if self.settles.is_some() {
            let is_last = self.settles.take_if(|it| now >= *it).is_some();
            let from_before = |it: &Remote| {
                let (now, before) = (it.report.leases, it.leases_before);
                // The first misses those whom a swarm has taken over since, and the second those who
                // have come from a lost tracker. Neither counts any that went to the other side.
                let not_new = now.places.less(now.issued.less(before.issued));
                not_new.max(before.places.less(now.lapsed.less(before.lapsed)))
            };
            let counted = all.iter().filter(|it| it.is_alive || !is_last);
            self.places = counted.map(from_before).sum::<Rate>().min(self.places_before);
        }

        let remembered =
            all.iter().filter(|it| it.orders.0 == 0).flat_map(|it| it.report.parted_share);
        let may_be_parted = parted.is_some() || now - self.started < START_TIME;
        self.former_share =
            remembered.chain(self.former_share).reduce(f32::max).filter(|_| may_be_parted);
        let pool = parted.map_or(budget, |it| it + self.places);
        let pool = pool.min(budget.scaled(self.former_share.map_or(1.0, f64::from)));
        // A restart forgets what lost trackers may be using.
        let lost = all.iter().filter(|it| !it.is_alive).map(|it| it.liability.get()).sum();
        let certain = match parted.is_some() || self.former_share.is_some() {
            true => pool.less(lost),
            false => budget.less(self.places_before).scaled(0.5),
        };
        self.certain = (budget, certain);
        pool
    }
}
