//! The one place where the origin's cap is divided. See `journal/216-one-ledger.md`.
//!
//! Every use of the cap is a demand with a [`Priority`], and what one does not need is lent to the
//! next. Seeders, the tracker, leases on the origin's own port and the drivers all read the result.

use crate::Rate;
use crate::fair_share::{Demand, divide};
use crate::origin::exchange::{CopyDemand, SwarmNeeds};
use crate::params::LedgerParams;

const UNLIMITED: Rate = Rate::bytes_per_sec(u64::MAX / 2);
/// Backfill has this share of the cap however many are waiting to watch.
const LEAST_BACKFILL_SHARE: f64 = 0.03;
/// The copy may take this much of the cap from viewers who have nowhere else to get the stream.
const SURE_COPY_SHARE: f64 = 1.0 / 3.0;
/// How many demands each swarm makes.
const STEPS: usize = 4;

/// What the cap is for, in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    /// Leases that are running, the edge's cache fills, and the least of the copy.
    Promised,
    /// What those who are watching cannot do without, and enough for joins to begin.
    Essential,
    /// What keeps those who are watching in their renditions. It comes out of the other swarms' shares alone.
    Counted,
    /// Letting more in: the joins themselves, and the seeding that a larger swarm needs.
    Growth,
    /// New leases. Each serves only one viewer.
    Leases,
    /// Seeding that makes a swarm quicker, or that rests on claims which may be false.
    Comfort,
    /// The rest of what the copy sends.
    Backfill,
}

/// All that is asked of the cap at one moment.
pub(super) struct Demands<'a> {
    pub params: &'static LedgerParams,
    /// What the origin can send in all.
    pub capacity: Rate,
    pub promised: Rate,
    /// What has lately gone to the tracker's replies, to pages and to browsers' handshakes.
    pub joins: Rate,
    pub swarms: &'a [SwarmNeeds],
    /// The seeding without which they would fall behind the present scene.
    pub sources: Rate,
    pub copy: CopyDemand,
}

/// How the cap is divided until the next tick.
#[derive(Clone, Debug, Default)]
pub(super) struct Ledger {
    /// What each swarm is given.
    pub swarms: Vec<Rate>,
    /// What nothing has asked for. Any swarm may use it, for repairs or for a newcomer.
    pub idle: Rate,
    /// What each swarm lacks of what it counts on.
    pub lacking: Vec<Rate>,
    /// What joins would be given if they asked for all.
    pub joins: Rate,
    /// What new leases would be given if they asked for all.
    pub leases: Rate,
    /// By how much what has been promised may rise, before it displaces a swarm's essential seeding.
    pub raises: Rate,
    /// What the copy may send. Of what nobody else asks for, half is left for viewers' bursts.
    pub copy: Rate,
}

impl Demands<'_> {
    pub fn ledger(&self) -> Ledger {
        let least_joins = self.capacity.scaled(self.params.least_join_share);
        Ledger {
            joins: self.serve(UNLIMITED, Rate::ZERO).joins,
            // A lease cannot be taken back, so it may not borrow what joins could need.
            leases: self.serve(self.joins.max(least_joins), UNLIMITED).leases,
            ..self.among_renditions(self.serve(self.joins, Rate::ZERO))
        }
    }

    /// Divides again what the swarms have together, so that none grows on what another counts on.
    fn among_renditions(&self, ledger: Ledger) -> Ledger {
        if self.swarms.len() < 2 {
            return ledger;
        }
        let total = ledger.swarms.iter().copied().sum::<Rate>() + ledger.idle;
        let granted = divide(total, &Vec::from_iter(self.of_swarms(|it| it.counted)));
        let swarms = sum_by_swarm(&granted);
        let idle = total.less(granted.into_iter().sum());
        let lacking = self.swarms.iter().zip(&swarms).map(|(it, &has)| it.counted.less(has));
        Ledger { lacking: lacking.collect(), swarms, idle, ..ledger }
    }

    /// Each swarm's [`STEPS`] demands, if this much of its needs is `counted` on.
    fn of_swarms(
        &self,
        counted: fn(&SwarmNeeds) -> Rate,
    ) -> impl Iterator<Item = Demand<Priority>> {
        use Priority::*;
        let weights = self.swarms.iter().map(|swarm| swarm.weight).sum::<f64>().max(f64::EPSILON);
        self.swarms.iter().flat_map(move |swarm| {
            let essential = self.with_vital(swarm);
            let counted = counted(swarm).max(essential);
            let steps: [_; STEPS] = [
                (Essential, essential),
                (Counted, counted.less(essential)),
                (Growth, swarm.growth.less(counted)),
                (Comfort, swarm.comfort.less(swarm.growth.max(counted))),
            ];
            let weight = (swarm.weight / weights).max(f64::EPSILON);
            steps.map(|(priority, wanted)| Demand { priority, wanted, weight })
        })
    }

    fn with_vital(&self, swarm: &SwarmNeeds) -> Rate {
        swarm.essential + swarm.vital.min(self.capacity.scaled(self.params.most_vital_share))
    }

    /// What joins are sure of. A step down is a join too, so a rendition that has a lower one must leave room
    /// for those, however few live on the origin's lanes there, or however short it is. See journal 5301.
    fn sure_joins(&self) -> Rate {
        let least = self.capacity.scaled(self.params.least_join_share);
        if self.swarms.iter().all(|it| it.firm.is_none()) {
            return least;
        }
        let firm: Rate = self.swarms.iter().map(|it| it.firm.unwrap_or(self.with_vital(it))).sum();
        let left = self.capacity.less(self.promised + self.least_copy() + firm);
        left.min(self.capacity.scaled(self.params.ladder_join_share)).max(least)
    }

    fn essential(&self) -> Rate {
        self.swarms.iter().map(|swarm| swarm.essential).sum()
    }

    /// What the copy is sure of. Its usual rate is never offered to viewers, so nobody comes to rely on that, and
    /// it always leaves the swarms their sources. For more it waits on those who are watching. See journals 5052 and 7106.
    fn least_copy(&self) -> Rate {
        let backfill = if self.copy.has_backlog { LEAST_BACKFILL_SHARE } else { 0.0 };
        let joins = self.capacity.scaled(self.params.least_join_share);
        let free = self.capacity.less(self.promised + joins);
        let sure = self.copy.usual.min(self.capacity.scaled(SURE_COPY_SHARE));
        let vital: Rate = self.swarms.iter().map(|swarm| swarm.vital).sum();
        // What is essential is a bare copy where there is an edge, and no swarm carries a busy scene on that.
        let growth =
            self.swarms.iter().filter(|_| self.copy.is_scene_busy).map(|it| it.growth).sum();
        let needed = (self.essential() + vital).max(growth);
        let most = sure.min(free.less(self.sources)).max(free.less(needed));
        (self.copy.live + self.capacity.scaled(backfill)).min(most)
    }

    /// What each would get, if joins and new leases asked for this much.
    fn serve(&self, joins: Rate, leases: Rate) -> Ledger {
        use Priority::*;
        let least_joins = joins.min(self.sure_joins());
        let least_copy = self.least_copy();
        let mut demands = vec![
            Demand::new(Promised, self.promised),
            Demand::new(Essential, least_joins),
            Demand::new(Growth, joins.less(least_joins)).weighing(self.params.join_weight),
            Demand::new(Leases, leases),
            Demand::new(Promised, least_copy),
            Demand::new(Backfill, self.copy.in_use.less(least_copy)),
        ];
        demands.extend(self.of_swarms(|_| Rate::ZERO));
        let granted = divide(self.capacity, &demands);
        let idle = self.capacity.less(granted.iter().copied().sum());
        let [_, least_joins, more_joins, leases, copy, backfill, ref swarms @ ..] = granted[..]
        else {
            unreachable!("there are six demands besides the swarms'");
        };
        let swarms = sum_by_swarm(swarms);
        let joins = least_joins + more_joins;
        let raises = self.capacity.less(self.promised).less(self.essential());
        let copy = copy + (backfill + idle).scaled(0.5);
        Ledger { swarms, idle, lacking: Vec::new(), joins, leases, raises, copy }
    }
}

fn sum_by_swarm(granted: &[Rate]) -> Vec<Rate> {
    granted.chunks(STEPS).map(|steps| steps.iter().copied().sum()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For a cap of 100 Mbit/s and one swarm. Rates are in Mbit/s.
    fn ledger(promised: u64, joins: u64, [essential, growth, comfort]: [u64; 3]) -> [u64; 4] {
        let mbps = |rate: u64| Rate::kbps(1_000 * rate);
        let swarm = SwarmNeeds {
            essential: mbps(essential),
            firm: None,
            counted: Rate::ZERO,
            growth: mbps(growth),
            comfort: mbps(comfort),
            vital: Rate::ZERO,
            weight: 1.0,
        };
        let (params, capacity) = (&LedgerParams::DEFAULT, mbps(100));
        let demands = Demands {
            params,
            capacity,
            promised: mbps(promised),
            joins: mbps(joins),
            swarms: &[swarm],
            sources: Rate::ZERO,
            copy: CopyDemand::default(),
        };
        let Ledger { swarms, idle, joins, leases, .. } = demands.ledger();
        [swarms[0], idle, joins, leases].map(|rate| (rate.as_kbps() + 500) / 1_000)
    }

    #[test]
    fn a_swarm_that_feeds_itself_leaves_the_cap_idle_and_free_for_leases() {
        assert_eq!(ledger(0, 1, [5, 10, 15]), [15, 84, 90, 80]);
    }

    #[test]
    fn a_swarm_that_runs_short_is_lent_all_that_joins_do_not_use() {
        let [swarm, idle, _, leases] = ledger(20, 1, [5, 500, 500]);
        assert_eq!([swarm, idle, leases], [79, 0, 0]);
    }

    #[test]
    fn a_crowd_in_one_rendition_takes_nothing_that_another_counts_on() {
        let shares = |counted| {
            let swarm = |counted, weight| SwarmNeeds {
                essential: Rate::kbps(10),
                firm: None,
                counted: Rate::kbps(counted),
                growth: Rate::kbps(500),
                comfort: Rate::kbps(500),
                vital: Rate::ZERO,
                weight,
            };
            let (params, capacity) = (&LedgerParams::DEFAULT, Rate::kbps(100));
            let (promised, joins) = (Rate::ZERO, Rate::ZERO);
            let swarms = &[swarm(counted, 1.0), swarm(0, 3.0)];
            let (sources, copy) = Default::default();
            let ledger =
                Demands { params, capacity, promised, joins, swarms, sources, copy }.ledger();
            [ledger.swarms[0], ledger.swarms[1], ledger.lacking[0]].map(Rate::as_kbps)
        };
        assert_eq!([shares(0), shares(50), shares(120)], [[30, 70, 0], [60, 40, 0], [90, 10, 30]]);
    }

    #[test]
    fn only_the_copys_usual_rate_goes_before_viewers_and_backfill_comes_after_all_else() {
        let shares = |sources, essential, growth| {
            let [sources, essential, growth, live, in_use] =
                [sources, essential, growth, 10, 50].map(Rate::kbps);
            let (counted, vital) = (Rate::ZERO, growth.less(essential));
            let (firm, comfort, weight) = (None, growth, 1.0);
            let swarms = &[SwarmNeeds { essential, firm, counted, growth, comfort, vital, weight }];
            let (params, capacity) = (&LedgerParams::DEFAULT, Rate::kbps(100));
            let (promised, joins) = (Rate::ZERO, Rate::ZERO);
            let copy = CopyDemand {
                live,
                usual: Rate::kbps(8),
                is_scene_busy: false,
                has_backlog: true,
                in_use,
            };
            let ledger =
                Demands { params, capacity, promised, joins, swarms, sources, copy }.ledger();
            [ledger.swarms[0], ledger.copy].map(Rate::as_kbps)
        };
        let crowded = [shares(86, 96, 96), shares(20, 96, 96), shares(20, 45, 500)];
        assert_eq!((crowded, shares(7, 7, 7)), ([[96, 4], [92, 8], [92, 8]], [7, 53]));
    }

    #[test]
    fn in_a_busy_scene_the_copy_catches_up_only_on_what_a_swarm_does_not_need() {
        let share = |growth, is_scene_busy| {
            let [essential, growth, live, usual] = [20, growth, 40, 20].map(Rate::kbps);
            let swarms = &[SwarmNeeds {
                essential,
                growth,
                comfort: growth,
                weight: 1.0,
                ..SwarmNeeds::default()
            }];
            let (params, capacity, sources) = (&LedgerParams::DEFAULT, Rate::kbps(100), essential);
            let (promised, joins, in_use) = Default::default();
            let copy = CopyDemand { live, usual, is_scene_busy, has_backlog: true, in_use };
            Demands { params, capacity, promised, joins, swarms, sources, copy }.ledger().copy
        };
        assert_eq!([share(150, true), share(150, false)], [20, 43].map(Rate::kbps));
        assert!(share(30, true) >= Rate::kbps(43));
    }

    #[test]
    fn a_failing_rendition_leaves_room_to_step_down_but_the_lowest_gives_up_nothing() {
        let joins = |lowest: u64| {
            let swarm = |essential, firm: Option<u64>| SwarmNeeds {
                essential: Rate::kbps(essential),
                firm: firm.map(Rate::kbps),
                weight: 1.0,
                ..SwarmNeeds::default()
            };
            let (params, capacity) = (&LedgerParams::DEFAULT, Rate::kbps(1_000));
            let (promised, joins, sources, copy) = Default::default();
            let swarms = &[swarm(5_000, Some(200)), swarm(lowest, None)];
            Demands { params, capacity, promised, joins, swarms, sources, copy }.ledger().joins
        };
        assert_eq!([50, 600, 900].map(joins), [350, 200, 100].map(Rate::kbps));
    }

    #[test]
    fn a_flood_of_joins_takes_nothing_that_was_promised_or_that_those_watching_need() {
        let [swarm, _, joins, _] = ledger(30, 900, [60, 60, 60]);
        assert_eq!([swarm, joins], [60, 10]);
    }
}
