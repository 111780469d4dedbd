//! Which machine plays each viewer, when newcomers go to the machines that have time for them.
//!
//! The last machine is the *dealer*. The others tell it how busy they are, and for each second of
//! the run it fixes a *round*: every machine's share of those who first join in that second. Rounds
//! never change, and are fetched until they come, so all machines agree. See journal 6500.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use swarmcast_proto::{Instant, TimeDelta};

use crate::network::{HostId, Placement, World};

/// A round is fixed this long before it begins, so that a machine that stalls has it in time.
const LEAD: TimeDelta = TimeDelta::secs(3);
/// A machine that has not reported for this long gets nobody.
const SILENCE: TimeDelta = TimeDelta::secs(3);
/// Nor does one that is this much busier than the median.
const MOST_EXCESS: f32 = 0.15;
/// The share of a machine that is as busy as the median.
const EVEN_SHARE: f32 = 100.0;
/// A machine that is quick now may not be later, so it gets no more than this.
const MOST_SHARE: f32 = 150.0;
const UNDEALT: u32 = u32::MAX;

/// A share for each machine that plays viewers, in the order of the list. At least one is over 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Round(Vec<u8>);

/// Where each host is, as far as this machine knows.
pub struct Seats {
    /// By host.
    machines: Vec<AtomicU32>,
    first_machine: u32,
    /// By round. Empty if every host has a fixed place.
    newcomers: Vec<Vec<HostId>>,
    rounds: Mutex<Vec<Round>>,
}

impl Seats {
    /// Apps have no place yet if they are to be `dealt`.
    pub fn new(world: &World, placement: Placement, dealt: bool) -> Self {
        let mut newcomers: Vec<Vec<HostId>> = Vec::new();
        let seat = |host| {
            if !dealt || world.group_of(host).is_none() || world.is_tab(host) {
                return placement.machine_of(host);
            }
            let starts = world.host(host).starts.clamp(Instant::ZERO, world.scenario.end());
            let round = (starts - Instant::ZERO).as_secs_f64() as usize;
            newcomers.resize(newcomers.len().max(round + 1), Vec::new());
            newcomers[round].push(host);
            UNDEALT
        };
        let machines = world.hosts().map(seat).map(AtomicU32::new).collect();
        let first_machine = placement.first_for_viewers();
        Self { machines, first_machine, newcomers, rounds: Mutex::default() }
    }

    /// `None` until its round has come.
    pub fn machine_of(&self, host: HostId) -> Option<u32> {
        let machine = self.machines.get(host.index())?.load(Relaxed);
        (machine != UNDEALT).then_some(machine)
    }

    /// The number of the first round that is missing, if one is.
    pub fn next_round(&self) -> Option<usize> {
        Some(self.rounds.lock().len()).filter(|&next| next < self.newcomers.len())
    }

    pub fn round(&self, number: usize) -> Option<Round> {
        self.rounds.lock().get(number).cloned()
    }

    /// Seats that round's newcomers, unless it is not the next.
    pub fn add(&self, number: usize, round: Round) {
        if self.next_round() != Some(number) {
            return;
        }
        let mut total = 0.0;
        let running_total = |&share: &u8| {
            total += f64::from(share);
            total
        };
        let ends: Vec<f64> = round.0.iter().map(running_total).collect();
        // Without this, the few newcomers of a quiet second would always go to the same machines.
        let phase = (number as f64 * std::f64::consts::SQRT_2).fract();
        let newcomers = &self.newcomers[number];
        for (nth, host) in newcomers.iter().enumerate() {
            let point = (nth as f64 + phase) / newcomers.len() as f64 * total;
            let place = ends.partition_point(|&end| end <= point) as u32;
            self.machines[host.index()].store(self.first_machine + place, Relaxed);
        }
        self.rounds.lock().push(round);
    }
}

/// Fixes the rounds.
pub struct Dealer {
    first_machine: u32,
    /// How busy each machine that plays viewers last said it was, and when.
    reports: Vec<(f32, Instant)>,
}

impl Dealer {
    /// The first rounds are fixed before anyone has reported, and are even.
    pub fn new(placement: Placement) -> Self {
        let reports = vec![(0.0, Instant::ZERO); placement.viewers_machines() as usize];
        Self { first_machine: placement.first_for_viewers(), reports }
    }

    pub fn hear(&mut self, machine: u32, busy: f32, now: Instant) {
        let place = machine.checked_sub(self.first_machine);
        if let Some(report) = place.and_then(|place| self.reports.get_mut(place as usize)) {
            *report = (busy, now);
        }
    }

    /// Adds the rounds that are due to `seats`.
    pub fn deal(&self, seats: &Seats, now: Instant) {
        let is_due = |number: &usize| Instant::ZERO + TimeDelta::secs(*number as i64) - LEAD <= now;
        while let Some(number) = seats.next_round().filter(is_due) {
            seats.add(number, self.shares(now));
        }
    }

    fn shares(&self, now: Instant) -> Round {
        let if_fresh = |&(busy, at): &(f32, Instant)| (now - at < SILENCE).then_some(busy);
        let mut all: Vec<f32> = self.reports.iter().filter_map(if_fresh).collect();
        all.sort_by(f32::total_cmp);
        let share = |report| match (all.get(all.len() / 2), if_fresh(report)) {
            (None, _) => EVEN_SHARE,
            (_, None) => 0.0,
            (Some(median), Some(busy)) => EVEN_SHARE * (1.0 + (median - busy) / MOST_EXCESS),
        };
        Round(self.reports.iter().map(|it| share(it).clamp(0.0, MOST_SHARE) as u8).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SCENARIO: &str = r#"
        seed = 1
        duration_s = 100
        stream = { bitrate_kbps = 500 }
        origin = { cap_kbps = 9000, region = "here" }
        network = { loss = 0.0, regions = ["here"], rtt_ms = [[30]] }
        viewers = [{ name = "all", count = 9000, join_s = [0, 90], upload_kbps = [900, 900] }]"#;

    /// How many viewers each of five machines ends with, if it can hold so many. One that can hold
    /// none never reports.
    fn crowds(capacities: [f32; 5]) -> [f32; 5] {
        let world = World::new(&SCENARIO.parse().unwrap());
        let placement = Placement::new(&world, 6);
        let [seats, copy] = [(); 2].map(|()| Seats::new(&world, placement, true));
        let (mut dealer, mut crowds) = (Dealer::new(placement), [0.0; 5]);
        for (second, newcomers) in seats.newcomers.iter().enumerate() {
            let now = Instant::ZERO + TimeDelta::secs(second as i64);
            for place in (0..5).filter(|&place| capacities[place] > 0.0) {
                dealer.hear(place as u32 + 1, crowds[place] / capacities[place], now);
            }
            dealer.deal(&seats, now);
            // Rounds may come early, and twice.
            for number in [second + 1, second, second] {
                seats.round(number).into_iter().for_each(|round| copy.add(number, round));
            }
            for &host in newcomers {
                assert_eq!(copy.machine_of(host), seats.machine_of(host));
                crowds[seats.machine_of(host).unwrap() as usize - 1] += 1.0;
            }
        }
        assert_eq!(crowds.iter().sum::<f32>(), 9000.0);
        crowds
    }

    #[test]
    fn a_slow_machine_is_not_filled_while_others_have_time() {
        let capacities = [3600.0, 3600.0, 1200.0, 3600.0, 3600.0];
        let crowds = crowds(capacities);
        assert!(crowds.iter().zip(capacities).all(|(it, most)| it / most < 0.75), "{crowds:?}");
    }

    #[test]
    fn a_silent_machine_gets_only_its_share_of_the_first_rounds() {
        let crowds = crowds([3600.0, 0.0, 3600.0, 3600.0, 3600.0]);
        assert!(crowds[1] < 150.0, "{crowds:?}");
    }
}
