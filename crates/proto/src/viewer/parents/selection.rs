//! How many parents a viewer needs, and which it can do without. See `journal/88-parents.md`.
//!
//! One rule serves every kind of viewer: its parents could carry its lanes and a reserve, in thin
//! bookings. A dozen do for that, unless they are nearly full or their connections are narrow.

use super::parent::{Parent, Place};
use super::{MAX_PARENTS, ParentId, Parents};
use crate::{Instant, Lanes, TimeDelta};

/// One parent that delivers this share shows that the fault with another is not ours.
const GOOD_DELIVERY: f32 = 0.8;
/// One of very few parents may send nothing for this long. A link takes half of it to fall back from RTP.
const LAPSE: TimeDelta = TimeDelta::secs(3);

/// What a viewer lacks.
#[derive(Clone, Copy)]
pub(crate) struct Need {
    /// How many more parents to look for.
    pub parents: usize,
    /// Some lanes have no parent.
    pub urgent: bool,
}

/// Whether a parent has yet to speak, but probably will.
pub(crate) fn is_expected(parents: &Parents, parent: &Parent, now: Instant) -> bool {
    let patience =
        if parent.is_connected() { parents.params.trial / 2 } else { parent.link().setup_time };
    parent.status().is_none() && now - parent.since() < patience
}

/// The lanes that can be counted on from a parent.
fn capacity(parents: &Parents, parent: &Parent, now: Instant) -> u8 {
    let thin = match parent.place {
        Place::Outside | Place::Junior => parents.timers.thin,
        Place::Senior => 3 * parents.timers.thin,
    };
    let offered =
        if is_expected(parents, parent, now) { thin } else { parent.offered(now).min(thin) };
    offered.min(parent.max_lanes())
}

/// The lanes that parents could carry beyond the reserve. What the origin gives needs none.
fn surplus(parents: &Parents, now: Instant) -> f32 {
    let (mut direct, mut others) = (0, 0.0);
    for (_, parent) in parents.iter() {
        match parent.is_origin() {
            true => direct += parent.lanes().count(),
            false => others += f32::from(capacity(parents, parent, now)),
        }
    }
    // In a small swarm it makes up what narrow links lack, which must not end the search.
    let direct = direct.min(parents.policy().origin_bookings.saturating_mul(parents.timers.thin));
    others - parents.params.reserve * f32::from(parents.demand().count().saturating_sub(direct))
}

fn most_for_reserve(parents: &Parents) -> usize {
    if parents.upstream().is_slim() {
        parents.timers.parents
    } else {
        parents.policy().most_for_reserve
    }
}

/// Where nearly every parent is full, so is everyone else, and each call would only use up more upload.
fn most(parents: &Parents, now: Instant) -> usize {
    let has_room = |it: &Parent| it.status().is_some_and(|it| it.load < parents.params.full_load);
    let live = parents.select(|it| it.is_live(now)).len();
    let with_room = parents.select(|it| it.is_live(now) && has_room(it)).len();
    if 4 * with_room < live { parents.policy().most_for_reserve } else { parents.params.most }
}

pub(crate) fn need(parents: &Parents, now: Instant) -> Need {
    let (params, thin) = (parents.params, parents.timers.thin);
    let (mut counted, mut booked) = (0, 0);
    for (_, parent) in parents.iter() {
        let is_expected = is_expected(parents, parent, now);
        counted += usize::from(is_expected || parent.is_live(now));
        booked +=
            usize::from(if is_expected { parents.opening_bid() } else { parent.lanes().count() });
    }
    let unbooked = usize::from(parents.demand().count()).saturating_sub(booked);
    let for_lanes = counted + unbooked.div_ceil(thin.into());
    let short = (-surplus(parents, now) / f32::from(thin)).round() as usize;
    let for_reserve = (counted + short).min(most_for_reserve(parents));
    let total = for_lanes.max(for_reserve).max(params.fewest).min(most(parents, now));
    let at_once = parents.spare_handshakes();
    Need {
        parents: total
            .saturating_sub(counted)
            .min(MAX_PARENTS - parents.iter().count())
            .min(at_once),
        urgent: unbooked > 0 && at_once > 0,
    }
}

/// A parent that has promised data for a whole trial and sent none while another has sent some, or
/// next to none while most deliver.
pub(crate) fn defaulter(parents: &Parents, now: Instant) -> Option<ParentId> {
    let patience = parents.params.trial.scaled(parents.timers.slowness);
    // Where most parents fail, the stream is short upstream, and none of them is to blame.
    let most_deliver = || {
        let good = parents.select(|it| it.is_tried() && it.delivery() > GOOD_DELIVERY);
        2 * good.len() >= parents.select(Parent::is_tried).len()
    };
    let has_pretended = |it: &Parent| {
        it.has_sent_data()
            && it.has_only_pretended()
            && !it.is_origin()
            && now - it.since() > patience
            && most_deliver()
    };
    let has_defaulted = |it: &Parent| {
        it.is_live(now) && (now - it.promised() > patience + it.lateness() || has_pretended(it))
    };
    let is_fed = || parents.iter().any(|(_, it)| it.has_verified_data());
    parents.select(has_defaulted).iter().next().filter(|_| is_fed())
}

/// A parent that is better let go: one that fails where the rest do not, or is idle and either has
/// nothing to give or is not needed. One that has ever been of use is kept while we look for more.
pub(crate) fn dispensable(parents: &Parents, now: Instant) -> Option<ParentId> {
    let (params, count, surplus) = (parents.params, parents.iter().count(), surplus(parents, now));
    let mean = parents.iter().map(|(_, it)| it.delivery()).sum::<f32>() / count as f32;
    let has_choice = need(parents, now).parents == 0;
    let is_poor = |it: &Parent| {
        ((has_choice || !it.has_verified_data())
            && it.delivery() < params.poor_delivery.min(mean - params.poor_margin))
            || it.consecutive_timeouts() >= params.max_timeouts
    };
    let is_spare = |it: &Parent| {
        let is_needed = count <= params.fewest
            || (count <= most_for_reserve(parents) && surplus < capacity(parents, it, now).into());
        it.lanes() == Lanes::NONE
            && (!is_needed || (!parents.is_on_edge && it.status().is_some_and(|it| it.limit == 0)))
    };
    let has_had_trial = |it: &Parent| {
        let trial = params.trial.max(it.link().least_life);
        it.is_connected() && !it.is_origin() && now - it.since() > trial
    };
    // Its trouble may pass within a second, and nobody is waiting for its place. See journal 861.
    let has_few = parents.select(Parent::is_connected).len() <= params.fewest;
    let is_irreplaceable =
        |it: &Parent| has_few && it.has_verified_data() && now - it.last_data() < LAPSE;
    let candidates = parents
        .iter()
        .filter(|(_, it)| has_had_trial(it) && !is_irreplaceable(it))
        .filter(|(_, it)| is_poor(it) || is_spare(it));
    let worth = |it: &Parent| it.delivery() + f32::from(it.place == Place::Senior);
    let worst = candidates.min_by(|a, b| worth(a.1).total_cmp(&worth(b.1)));
    worst.map(|(id, _)| id).filter(|_| !parents.is_idle())
}
