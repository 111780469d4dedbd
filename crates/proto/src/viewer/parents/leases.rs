//! Which parent carries each of a viewer's lanes, and which parents are worth keeping.

use super::parent::Parent;
use super::{MAX_PARENTS, ParentId, ParentSet, Parents, PerParent};
use crate::tuning::POOR_DELIVERY;
use crate::viewer::low_bandwidth;
use crate::{Instant, Lanes, TimeDelta};

/// A lane moves only for a gain of more than this, in the units of [`cost`].
const HYSTERESIS: f32 = 0.9;
/// A new parent has this long to give something.
const TRIAL: TimeDelta = TimeDelta::millis(1_200);
/// A data channel is slow to open and dear to replace, so its parent has this long.
const CHANNEL_TRIAL: TimeDelta = TimeDelta::secs(3);
/// A parent that ignores this many pulls in a row is replaced.
const MAX_TIMEOUTS: u8 = 4;
/// One stall of a browser's window makes several late at once.
const MAX_CHANNEL_TIMEOUTS: u8 = 12;
/// A data channel has usually opened by now, if it is going to.
const CHANNEL_HOPE: TimeDelta = TimeDelta::millis(2_200);
/// A tab keeps connections that could carry this many times its lanes, since new ones take seconds...
const TAB_RESERVE: f32 = 1.35;
/// ...but no more connections than this.
const MOST_TAB_PARENTS: usize = 20;

fn trial(parent: &Parent) -> TimeDelta {
    if parent.by_channel() { CHANNEL_TRIAL } else { TRIAL }
}

/// Whether a parent has yet to speak, but probably will.
pub(crate) fn is_hopeful(parent: &Parent, now: Instant) -> bool {
    let wait = if parent.by_channel() && !parent.is_connected() { CHANNEL_HOPE } else { TRIAL / 2 };
    parent.status().is_none() && now - parent.since() < wait
}

/// The lanes that a tab could count on from a parent.
fn breadth(parent: &Parent, now: Instant, thin: u8) -> f32 {
    match is_hopeful(parent, now) {
        true => opening_bid(thin).into(),
        false if parent.is_origin() => limit(parent, now, false, thin).into(),
        false => limit(parent, now, false, thin).min(2 * thin).into(),
    }
}

/// The lanes that a tab's connections could carry beyond its reserve, or fall short of that by.
fn surplus(parents: &Parents, now: Instant) -> f32 {
    let all: f32 = parents.iter().map(|(_, it)| breadth(it, now, parents.timers.thin)).sum();
    all - TAB_RESERVE * f32::from(parents.demand().count())
}

/// Asked of a parent before it has said what it can give.
fn opening_bid(thin: u8) -> u8 {
    thin * 3 / 4
}

/// How bad it is for a parent's `nth` lane to be with it. One unit is one more lane there.
fn cost(parent: &Parent, nth: u8, thin: u8) -> f32 {
    let Some(status) = parent.status() else { return f32::from(nth) + 2.0 };
    if parent.is_origin() {
        return -1.0;
    }
    if parent.is_relay() {
        // It can give thick leases, and is to be about as busy as viewers are. See journal 61.
        return f32::from(nth) / 8.0
            + 0.05 * f32::from(status.load)
            + 6.0 * (1.0 - parent.delivery());
    }
    let thick = if nth > thin { 2.0 } else { 0.0 };
    f32::from(nth) + thick + 0.03 * f32::from(status.load) + 6.0 * (1.0 - parent.delivery())
}

fn limit(parent: &Parent, now: Instant, connecting: bool, thin: u8) -> u8 {
    let offered = match parent.status() {
        None if parent.is_connected() && now - parent.since() < TRIAL / 2 => opening_bid(thin),
        Some(status)
            if parent.is_live(now)
                && (connecting || !parent.has_sent_data())
                && !parent.is_origin() =>
        {
            status.limit.min(thin.max(parent.lanes().count()))
        }
        Some(status) if parent.is_live(now) => status.limit,
        _ => 0,
    };
    parent.sctp_lanes().map_or(offered, |most| offered.min(most))
}

/// Gives back what parents will not grant, finds homes for free lanes, and moves a few to better ones.
pub(crate) fn assign(parents: &mut Parents, now: Instant) {
    let connecting =
        parents.iter().any(|(_, it)| !it.is_connected() && now - it.since() < TRIAL / 3);
    let (demand, thin) = (parents.demand(), parents.timers.thin);
    let mut limits = PerParent::default();
    let (mut free, mut changed) = (demand, ParentSet::EMPTY);
    for (slot, parent) in parents.iter_mut() {
        limits[slot] = limit(parent, now, connecting, thin);
        let kept = (parent.lanes() & demand).lowest(limits[slot]);
        if kept != parent.lanes() {
            parent.set_lanes(kept);
            changed.insert(slot);
        }
        free = free - parent.lanes();
    }

    // What the origin offers is taken all at once: the whole swarm may be waiting for it.
    let of_origin = parents.iter().filter(|(_, it)| it.is_origin());
    let seeds = of_origin.map(|(slot, it)| limits[slot] - it.lanes().count()).max();
    for _ in 0..free.count() + thin.max(seeds.unwrap_or(0)) {
        let open = parents.iter().filter(|(slot, it)| it.lanes().count() < limits[*slot]);
        let offers = open.map(|(slot, it)| (slot, cost(it, it.lanes().count() + 1, thin)));
        let Some((best, best_cost)) = offers.min_by(|a, b| a.1.total_cmp(&b.1)) else { break };
        if free == Lanes::NONE {
            let held = parents.iter_mut().filter(|(_, it)| it.lanes() != Lanes::NONE);
            let costs = held.map(|(slot, it)| (slot, cost(it, it.lanes().count(), thin), it));
            let worst = costs.max_by(|a, b| a.1.total_cmp(&b.1));
            let Some((slot, _, worst)) = worst.filter(|it| it.1 > best_cost + HYSTERESIS) else {
                break;
            };
            free = worst.lanes() - worst.lanes().lowest(worst.lanes().count() - 1);
            worst.set_lanes(worst.lanes() - free);
            changed.insert(slot);
        }
        if let Some(parent) = parents.get_mut(best) {
            parent.set_lanes(parent.lanes() | free.lowest(1));
            free = free - free.lowest(1);
            changed.insert(best);
        }
    }
    parents.due |= changed;
}

/// What a viewer lacks.
#[derive(Clone, Copy)]
pub(crate) struct Need {
    /// How many more parents to look for.
    pub parents: usize,
    /// Some lanes have no parent.
    pub urgent: bool,
}

/// How many parents to keep: fewer if the origin gives much.
fn target(parents: &Parents) -> usize {
    let direct: u8 =
        parents.iter().filter(|(_, it)| it.is_origin()).map(|(_, it)| it.lanes().count()).sum();
    let demand = parents.demand().count();
    (parents.timers.parents * usize::from(demand.saturating_sub(direct)))
        .div_ceil(demand.into())
        .max(3)
}

pub(crate) fn need(parents: &Parents, now: Instant) -> Need {
    let (mut counted, mut leased, mut thinly) = (0, 0, 0);
    let (demand, thin) = (parents.demand().count(), parents.timers.thin);
    for (_, parent) in parents.iter() {
        let hopeful = is_hopeful(parent, now);
        let lanes = if hopeful { opening_bid(thin) } else { parent.lanes().count() };
        counted += usize::from(hopeful || parent.is_live(now));
        leased += lanes;
        thinly += if parent.is_origin() || parent.is_relay() { lanes } else { lanes.min(thin) };
    }
    let short = usize::from(demand.saturating_sub(thinly)).div_ceil(opening_bid(thin).into());
    let wanted = target(parents).saturating_sub(counted).max(short);
    let wanted = if parents.in_tab {
        let small_mtu = (-surplus(parents, now) / f32::from(opening_bid(thin))).round() as usize;
        let most =
            if parents.is_low_bandwidth { low_bandwidth::MOST_PARENTS } else { MOST_TAB_PARENTS };
        wanted.max(small_mtu).min(most.saturating_sub(counted))
    } else {
        wanted
    };
    Need { parents: wanted.min(MAX_PARENTS - parents.iter().count()), urgent: leased < demand }
}

/// A parent that is better let go: one that cheats or lags far behind the rest, or is idle and
/// either has nothing to give or is not needed.
pub(crate) fn dispensable(parents: &Parents, now: Instant) -> Option<ParentId> {
    let tried = parents
        .iter()
        .filter(|(_, it)| it.is_connected() && !it.is_origin() && now - it.since() > trial(it));
    let count = parents.iter().count();
    let mean = parents.iter().map(|(_, it)| it.delivery()).sum::<f32>() / count as f32;
    let is_spare = |it: &Parent| {
        !parents.in_tab || surplus(parents, now) > breadth(it, now, parents.timers.thin)
    };
    let most_timeouts =
        |it: &Parent| if it.sctp_lanes().is_some() { MAX_CHANNEL_TIMEOUTS } else { MAX_TIMEOUTS };
    let bad = |it: &Parent| {
        it.consecutive_timeouts() >= most_timeouts(it)
            || it.delivery() < POOR_DELIVERY.min(mean - 0.2)
    };
    let idle = |it: &Parent| {
        it.lanes() == Lanes::NONE
            && ((count > target(parents) && is_spare(it))
                || it.status().is_some_and(|status| status.limit == 0))
    };
    let worst = tried
        .filter(|(_, it)| bad(it) || idle(it))
        .min_by(|a, b| a.1.delivery().total_cmp(&b.1.delivery()));
    worst.map(|(slot, _)| slot)
}
