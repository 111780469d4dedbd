//! What viewers say of themselves, summed so that no IP prefix counts for much more than any other.
//!
//! A prefix with hundreds of viewers may be a carrier's NAT or one machine with many ports, and a
//! tracker cannot tell which. So every sum here has a *believed* part, to which one prefix can add
//! only about what one viewer does, and a *doubted* part, which is the rest. See journal 81.

use std::collections::BTreeMap;

use indexmap::IndexMap;

use crate::params::AdmissionParams;
use crate::prefix::Principal;
use crate::tuning::LANES;
use crate::{Instant, TimeDelta};

/// No viewer's claim counts for more lanes than this.
pub(super) const MAX_CLAIM: u16 = 10 * LANES as u16;
/// Bounds the memory that one prefix can take. Its further viewers watch without being counted.
const MAX_PREFIX_VIEWERS: u32 = 2_048;
/// Among fewer prefixes than this, nobody can be called an outlier.
const MIN_PREFIXES: usize = 20;
/// Shares are taken as if there were this many more viewers with nothing to report.
const PRIOR_VIEWERS: f64 = 10.0;
const SUMMARY_INTERVAL: TimeDelta = TimeDelta::millis(500);
/// A summary is of about this many prefixes, so that it costs the same for any audience.
const SAMPLE: usize = 4_096;
/// A block of prefixes is believed for the demand of this many viewers, or of this share of the prefixes that upload.
const BLOCK_DEMAND: (f64, f64) = (2.0, 0.02);

/// What one viewer has said, or the sum for several. Upload is in lanes.
#[derive(Clone, Copy, Default)]
pub(super) struct Claims {
    pub viewers: u32,
    pub capacity: u32,
    /// The sum of the squares of the uplinks, which says how much they may vary together.
    pub squares: u32,
    /// What newcomers could still book.
    pub room: u32,
    /// Too new for their uplinks to have been filled.
    pub untried: u32,
    pub lagging: u32,
    /// Playing no more than half of the stream.
    pub starved: u32,
}

impl Claims {
    /// These, and `other` so many `times`, which may be negative.
    fn plus(self, other: Self, times: i32) -> Self {
        let operation = |sum: u32, part: u32| sum.wrapping_add(part.wrapping_mul(times as u32));
        Self {
            viewers: operation(self.viewers, other.viewers),
            capacity: operation(self.capacity, other.capacity),
            squares: operation(self.squares, other.squares),
            room: operation(self.room, other.room),
            untried: operation(self.untried, other.untried),
            lagging: operation(self.lagging, other.lagging),
            starved: operation(self.starved, other.starved),
        }
    }
}

/// Those of a prefix's viewers who each stand for `weight`. They count as that many prefixes, all alike.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Row {
    pub prefix: Principal,
    pub weight: u32,
}

impl From<Principal> for Row {
    fn from(prefix: Principal) -> Self {
        Self { prefix, weight: 1 }
    }
}

/// Usable upload less demand, in lanes, for one prefix or for all.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Balance {
    pub believed: i64,
    /// Upload beyond that of any ordinary prefix.
    pub doubted_surplus: i64,
    /// Demand beyond that of one viewer for each prefix.
    pub doubted_deficit: i64,
    /// The prefixes that have a doubted deficit, or more viewers than are counted.
    pub crowds: i64,
    /// The upload that is believed.
    pub capacity: i64,
    /// The part of [`Claims::squares`] that goes with it.
    pub squares: i64,
    /// The percentage of each prefix's viewers that is untried.
    pub untried: i64,
}

impl Balance {
    fn add(&mut self, other: Self, sign: i64) {
        self.believed += sign * other.believed;
        self.doubted_surplus += sign * other.doubted_surplus;
        self.doubted_deficit += sign * other.doubted_deficit;
        self.crowds += sign * other.crowds;
        self.capacity += sign * other.capacity;
        self.squares += sign * other.squares;
        self.untried += sign * other.untried;
    }
}

/// Statistics in which every prefix has one vote.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Summary {
    pub lagging_share: f64,
    pub starved_share: f64,
    /// The median share of an uplink that newcomers could still book.
    pub room_share: f64,
    /// The upper quartile of viewers' uplinks, in lanes.
    pub strong_uplink: u32,
    /// The believed demand that comes from large blocks of prefixes, beyond each block's share. See journal 1366.
    pub crowded_blocks_demand: f64,
}

pub(super) struct PrefixTotals {
    params: &'static AdmissionParams,
    /// Each with its part of the balance, as it was last weighed.
    prefixes: IndexMap<Row, (Claims, Balance)>,
    /// How many prefixes those stand for.
    count: u32,
    all: Claims,
    balance: Balance,
    /// The most upload that one prefix is believed to bring.
    outlier_fence: i64,
    /// The most upload that one prefix can deliver to others, since viewers take few parents from each.
    deliverable: f64,
    summary: Summary,
    next_summary: Instant,
    summaries: usize,
}

impl PrefixTotals {
    pub fn new(params: &'static AdmissionParams) -> Self {
        Self {
            params,
            prefixes: IndexMap::new(),
            count: 0,
            all: Claims::default(),
            balance: Balance::default(),
            outlier_fence: MAX_CLAIM.into(),
            deliverable: MAX_CLAIM.into(),
            summary: Summary::default(),
            next_summary: Instant::LONG_AGO,
            summaries: 0,
        }
    }

    pub fn prefixes(&self) -> usize {
        self.count as usize
    }

    /// Every claim at face value.
    pub fn all(&self) -> Claims {
        self.all
    }

    /// Always up to date, so that a flash crowd is counted as it arrives.
    pub fn balance(&self) -> Balance {
        self.balance
    }

    pub fn balance_of(&self, prefix: Principal) -> Balance {
        self.balance_of_row(prefix.into())
    }

    /// That of each prefix that `row` stands for.
    pub fn balance_of_row(&self, row: Row) -> Balance {
        self.prefixes.get(&row).map_or_else(Balance::default, |it| it.1)
    }

    /// The share of the audience that is untried. Every prefix has one vote.
    pub fn untried_share(&self) -> f64 {
        self.balance.untried as f64 / 100.0 / self.prefixes().max(1) as f64
    }

    pub fn viewers_in(&self, prefix: Principal) -> u32 {
        self.prefixes.get(&Row::from(prefix)).map_or(0, |it| it.0.viewers)
    }

    pub fn summary(&self) -> Summary {
        self.summary
    }

    /// Counts a viewer's claims, unless its prefix is full.
    pub fn add(&mut self, row: impl Into<Row>, viewer: Claims) -> bool {
        let row = row.into();
        let entry = self.prefixes.entry(row);
        let (index, (claims, _)) = (entry.index(), entry.or_default());
        if claims.viewers >= MAX_PREFIX_VIEWERS {
            return false;
        }
        *claims = claims.plus(viewer, 1);
        self.all = self.all.plus(viewer, row.weight as i32);
        self.count += if claims.viewers == viewer.viewers { row.weight } else { 0 };
        self.reweigh(index);
        true
    }

    /// Undoes [`Self::add`].
    pub fn remove(&mut self, row: Row, viewer: Claims) {
        let (index, _, (claims, _)) = self.prefixes.get_full_mut(&row).expect("it was added");
        *claims = claims.plus(viewer, -1);
        self.all = self.all.plus(viewer, -(row.weight as i32));
        self.reweigh(index);
        if self.prefixes[index].0.viewers == 0 {
            self.prefixes.swap_remove_index(index);
            self.count -= row.weight;
        }
    }

    fn reweigh(&mut self, index: usize) {
        let balance = self.weigh(self.prefixes[index].0);
        let (row, (_, weighed)) = self.prefixes.get_index_mut(index).expect("it was just read");
        self.balance.add(std::mem::replace(weighed, balance), -i64::from(row.weight));
        self.balance.add(balance, row.weight.into());
    }

    /// A prefix's upload pays for its own viewers in full, since a lie there changes nothing for others.
    fn weigh(&self, claims: Claims) -> Balance {
        let usable = (f64::from(claims.capacity) * self.params.usable_share).round() as i64;
        let net = usable - i64::from(claims.viewers) * i64::from(LANES);
        let most = self.outlier_fence.min(self.deliverable as i64);
        let (believed, capacity) =
            (net.clamp(-i64::from(LANES), most), i64::from(claims.capacity).min(most));
        Balance {
            believed,
            doubted_surplus: (net - believed).max(0),
            doubted_deficit: (believed - net).max(0),
            crowds: (net < believed || claims.viewers >= MAX_PREFIX_VIEWERS).into(),
            capacity,
            untried: (100 * claims.untried / claims.viewers.max(1)).into(),
            squares: i64::from(claims.squares) * capacity / i64::from(claims.capacity.max(1)),
        }
    }

    /// Judging by some `rows`, each of which stands for `step` of them.
    fn crowded_blocks_demand<'a>(
        &self,
        rows: impl Iterator<Item = (&'a Row, &'a (Claims, Balance))>,
        step: usize,
    ) -> f64 {
        let (mut deficits, mut uploaders) = (BTreeMap::<_, i64>::new(), 0);
        for (row, (_, balance)) in rows {
            uploaders += if balance.capacity > 0 { row.weight * step as u32 } else { 0 };
            if let Principal::Prefix(prefix) = row.prefix {
                *deficits.entry(prefix.block()).or_default() -=
                    balance.believed * i64::from(row.weight);
            }
        }
        let share = BLOCK_DEMAND.0.max(BLOCK_DEMAND.1 * f64::from(uploaders)) * f64::from(LANES);
        deficits.values().map(|&it| (it as f64 * step as f64 - share).max(0.0)).sum()
    }

    /// Brings the summary and the outlier fence up to date, if it is time to.
    pub fn tick(&mut self, now: Instant) {
        if now < self.next_summary {
            return;
        }
        self.next_summary = now + SUMMARY_INTERVAL;
        self.summaries += 1;
        let step = self.prefixes.len() / SAMPLE + 1;
        let sample = (self.summaries % step..self.prefixes.len()).step_by(step);
        let rows = || sample.clone().filter_map(|index| self.prefixes.get_index(index));
        // Lighter rows are thinned, so that each one left stands for as many prefixes.
        let heaviest = rows().map(|(row, _)| row.weight).max().unwrap_or(1);
        let prefixes = || {
            let kept = rows().zip(0..).filter(|((row, _), nth)| nth % (heaviest / row.weight) == 0);
            kept.map(|((_, (claims, _)), _)| claims)
        };
        let viewers = f64::from(self.all.viewers);
        let share = |count: fn(&Claims) -> u32| {
            let votes: f64 = prefixes().map(|it| ratio(count(it), it.viewers)).sum();
            votes / prefixes().count().max(1) as f64 * viewers / (viewers + PRIOR_VIEWERS)
        };
        // A very weak uplink has too few lanes for its room to say much.
        let uploaders = || prefixes().filter(|it| it.capacity >= u32::from(LANES) / 2);
        self.summary = Summary {
            lagging_share: share(|it| it.lagging),
            starved_share: share(|it| it.starved),
            room_share: quantile(uploaders().map(|it| ratio(it.room, it.capacity)), 0.5),
            strong_uplink: quantile(prefixes().map(|it| ratio(it.capacity, it.viewers)), 0.75)
                as u32,
            crowded_blocks_demand: self.crowded_blocks_demand(rows(), step),
        };
        let upload = |share| quantile(uploaders().map(|it| it.capacity.into()), share);
        // Liars who are a tenth of the uploaders own the 90th percentile, but not the median.
        let robust = (upload(0.5) * self.params.median_factor).max(MAX_CLAIM.into());
        let fence = (upload(0.9) * self.params.outlier_factor).min(robust);
        let least = if uploaders().nth(MIN_PREFIXES).is_some() { 0 } else { MAX_CLAIM.into() };
        self.outlier_fence = (fence as i64).max(least);
        let demand = viewers * f64::from(LANES);
        self.deliverable = (demand * self.params.prefix_share).max(3.0 * f64::from(MAX_CLAIM));
        // The others are weighed again when they next announce.
        sample.for_each(|index| self.reweigh(index));
    }
}

fn ratio(part: u32, whole: u32) -> f64 {
    f64::from(part) / f64::from(whole)
}

/// Zero if there are no values.
fn quantile(values: impl Iterator<Item = f64>, share: f64) -> f64 {
    let mut values: Vec<_> = values.collect();
    let Some(last) = values.len().checked_sub(1) else { return 0.0 };
    *values.select_nth_unstable_by((last as f64 * share) as usize, f64::total_cmp).1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::prefix::IpPrefix;

    #[test]
    fn boasters_who_are_a_fifth_of_the_uploaders_do_not_set_the_outlier_fence() {
        let mut totals = PrefixTotals::new(&AdmissionParams::DEFAULT);
        for index in 0..50 {
            let (viewers, capacity) = if index < 10 { (256, MAX_CLAIM) } else { (1, 100) };
            let claims = Claims { viewers: 1, capacity: capacity.into(), ..Claims::default() };
            (0..viewers)
                .for_each(|_| _ = totals.add(Principal::Prefix(IpPrefix([index; 6])), claims));
        }
        totals.tick(Instant::ZERO);
        assert!(totals.balance().capacity <= 2 * 40 * 100, "{:?}", totals.balance());
    }
}
