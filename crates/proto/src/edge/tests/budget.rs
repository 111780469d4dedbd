//! One origin's budget, with trackers that are only sums.

use proptest::prelude::*;

use crate::edge::{Account, Admission, Budget, EdgeTotal, LeaseUse, Side, Standing};
use crate::fixtures::at;
use crate::params::EdgeParams;
use crate::{Instant, Rate, TimeDelta};

const BUDGET: Rate = Rate::kbps(100_000);
const ALONE: Standing = Standing {
    whole: BUDGET,
    part: BUDGET,
    unix_s: 0,
    is_active: true,
    is_parted: false,
    partners: None,
    confirmed: None,
};

/// The origin's own frontend, and three trackers.
struct Rig {
    now: Instant,
    budget: Budget,
    standing: Standing,
    accounts: [Account; 4],
    leases: [LeaseUse; 4],
}

impl Rig {
    fn new(standing: Standing) -> Self {
        let budget = Budget::new(&EdgeParams::DEFAULT, Side::Primary, at(0));
        let leases = [LeaseUse { longest: TimeDelta::secs(25), ..LeaseUse::default() }; 4];
        let mut rig = Self { now: at(0), budget, standing, accounts: Default::default(), leases };
        for account in &mut rig.accounts {
            (account.is_heard, account.is_following, account.weight) = (true, true, 0.25);
        }
        rig.run(4);
        rig
    }

    fn divide(&mut self) {
        self.budget.divide(self.now, self.standing, &mut self.accounts.each_mut());
    }

    /// Those that are heard report once a second.
    fn run(&mut self, seconds: u32) -> Admission {
        for _ in 0..seconds {
            self.now += TimeDelta::secs(1);
            for (account, leases) in self.accounts.iter_mut().zip(self.leases) {
                if account.is_heard {
                    account.on_report(self.now, 0, Rate::ZERO, leases);
                }
            }
            self.divide();
        }
        self.accounts[0].admission
    }

    /// The server with this `index` takes on places of so many `percent` of the budget.
    fn add(&mut self, index: usize, percent: u64, have_moved: bool) {
        let (it, rate) = (&mut self.leases[index], Rate::kbps(percent * 1_000));
        (it.taken, it.places) = (it.taken + rate, it.places + rate);
        it.moves.present = it.places;
        it.moves.arrived = it.moves.arrived + if have_moved { rate } else { Rate::ZERO };
    }
}

fn percent(rate: Rate) -> u64 {
    rate.as_kbps() / 1_000
}

#[test]
fn a_lost_trackers_places_count_once_as_they_move_and_the_rest_until_its_leases_end() {
    let mut rig = Rig::new(ALONE);
    rig.add(1, 60, false);
    rig.run(1);
    rig.accounts[1].is_heard = false;
    assert_eq!(percent(rig.run(2).elsewhere.taken), 60);
    rig.add(2, 45, true);
    assert_eq!(percent(rig.run(28).elsewhere.taken), 60);
    assert_eq!(percent(rig.run(1).elsewhere.taken), 45);
}

#[test]
fn while_the_origins_are_parted_the_rest_count_until_they_meet_again() {
    let mut rig = Rig::new(Standing { partners: Some(EdgeTotal::default()), ..ALONE });
    rig.add(1, 60, false);
    rig.run(1);
    (rig.standing.is_parted, rig.accounts[1].is_following) = (true, false);
    rig.run(2);
    rig.add(2, 45, true);
    assert_eq!(percent(rig.run(100).pool), 45 + 20);
    (rig.standing.is_parted, rig.accounts[1].is_heard) = (false, false);
    assert_eq!(rig.run(1).pool, BUDGET);
}

#[test]
fn a_tracker_that_comes_back_with_places_that_have_moved_brings_no_room_for_them() {
    let mut rig = Rig::new(Standing { partners: Some(EdgeTotal::default()), ..ALONE });
    rig.add(1, 30, false);
    rig.add(3, 30, false);
    rig.run(1);
    (rig.standing.is_parted, rig.accounts[3].is_following) = (true, false);
    rig.accounts[1].is_heard = false;
    rig.run(2);
    rig.add(2, 30, true);
    rig.run(2);
    rig.accounts[1].is_heard = true;
    assert_eq!(percent(rig.run(100).pool), 30 + 20);
}

#[test]
fn a_standby_leaves_room_for_the_repairs_that_the_other_had_granted() {
    let theirs = EdgeTotal { places: BUDGET.scaled(0.2), others: BUDGET.scaled(0.7) };
    let mut rig = Rig::new(Standing { is_active: false, partners: Some(theirs), ..ALONE });
    (rig.standing.is_active, rig.standing.is_parted) = (true, true);
    let Admission { pool, elsewhere, .. } = rig.run(1);
    // They may have grown by a step since the last heartbeat.
    assert_eq!(percent(pool.less(elsewhere.taken)), 10 - 8);
    assert_eq!(percent(rig.run(35).pool), 40);
}

#[test]
fn a_restart_keeps_the_room_of_leases_with_no_place_too_until_they_have_ended() {
    let mut rig = Rig::new(ALONE);
    rig.add(0, 20, false);
    rig.leases[0].unplaced = BUDGET.scaled(0.3);
    rig.run(1);
    let mut restarted = Rig::new(ALONE);
    restarted.budget.follow_run(rig.budget.leases_out());
    assert_eq!([30, 10].map(|it| percent(restarted.run(it).elsewhere.taken)), [53, 0]);
}

proptest! {
    /// In each step one tracker grants or frees some leases, and its report and its orders may each be lost.
    #[test]
    fn ceilings_and_leases_stay_within_the_budget_whatever_is_lost(
        steps in prop::collection::vec((1..4usize, 0.0..=1.0, any::<[bool; 4]>()), 0..300),
    ) {
        let (mut rig, mut orders) = (Rig::new(ALONE), [(0, Rate::ZERO); 4]);
        for (serial, (index, load, [reports, hears, refuses, seems_lost])) in (1..).zip(steps) {
            let (leases, (answered, ceiling)) = (&mut rig.leases[index], orders[index]);
            leases.taken = ceiling.max(leases.taken).scaled(f64::sqrt(load).sqrt());
            (leases.is_refusing, leases.new_place) = (refuses, BUDGET.scaled(0.1));
            if reports {
                rig.accounts[index].on_report(rig.now, answered, ceiling, *leases);
            }
            rig.accounts[index].is_heard = reports || (rig.accounts[index].is_heard && !seems_lost);
            rig.divide();
            for account in rig.accounts[1..].iter_mut().filter(|it| it.is_heard) {
                account.on_sent(rig.now, serial, account.admission.ceiling);
            }
            if hears && rig.accounts[index].is_heard {
                orders[index] = (serial, rig.accounts[index].admission.ceiling);
            }
            orders[0].1 = rig.accounts[0].admission.ceiling;
            let in_use: Rate = orders.iter().zip(rig.leases).map(|(it, leases)| it.1.max(leases.taken)).sum();
            prop_assert!(in_use <= BUDGET, "{in_use:?}");
        }
    }
}
