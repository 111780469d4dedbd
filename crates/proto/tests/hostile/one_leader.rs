//! The lead never moves back unprompted, though viewers are further from the origins than those are from each other.
//! See journal 5050.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::rc::Rc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmcast_proto::{Instant, TimeDelta};

use crate::failover::{assert_all_follow, pair_with};
use crate::rig::*;

/// How much longer a datagram takes to or from a viewer.
const FURTHER: TimeDelta = TimeDelta::millis(30);

/// Runs before, through and after a fault, and returns who has signed each term, in order. `is_lost` is told
/// whether the fault is in force.
fn leaders_through(
    swarm: &mut Swarm,
    mut is_lost: impl FnMut(bool, &Datagram) -> bool + 'static,
) -> Vec<SocketAddr> {
    let (in_force, sent) = (Rc::new(Cell::new(false)), Rc::new(RefCell::new(Vec::new())));
    let (is_in_force, tap) = (in_force.clone(), sent.clone());
    swarm.meddler = Some(Box::new(move |it| {
        if is_lost(is_in_force.get(), &it) {
            return vec![];
        }
        // An empty one stands for an answer over TCP, which the rig delivers by itself.
        let is_between = [it.from, it.to].iter().all(|end| [ORIGIN, STANDBY].contains(end));
        if is_between || it.bytes.is_empty() {
            return vec![it];
        }
        tap.borrow_mut().push(it);
        vec![]
    }));
    let mut held = VecDeque::<(Instant, Datagram)>::new();
    for (has_fault, span_s) in [(false, 8), (true, 15), (false, 5)] {
        in_force.set(has_fault);
        swarm.run_with(TimeDelta::secs(span_s), |swarm| {
            held.extend(sent.take().into_iter().map(|it| (swarm.now + FURTHER, it)));
            let due = held.partition_point(|&(leaves, _)| leaves <= swarm.now);
            held.drain(..due).for_each(|(_, datagram)| swarm.inject(datagram));
        });
    }
    let terms = BTreeSet::from_iter(swarm.promises.synced.keys().map(|it| it.term));
    terms.into_iter().map(|it| if it.is_standby() { STANDBY } else { ORIGIN }).collect()
}

/// Loses this `share` of the datagrams that `is_on_line` picks.
fn lossy(share: f64, is_on_line: fn(&Datagram) -> bool) -> impl FnMut(&Datagram) -> bool {
    let mut rng = ChaCha8Rng::seed_from_u64(share.to_bits());
    move |it| is_on_line(it) && rng.random_bool(share)
}

fn most_lost(swarm: &Swarm, since: Instant) -> TimeDelta {
    swarm.audience.iter().map(|&it| swarm.lost_since(it, since)).max().unwrap()
}

#[test]
fn an_origin_whose_uplink_drops_most_of_its_packets_loses_the_lead_once_and_for_good() {
    for (viewers, share) in [(4, 0.8), (4, 0.9), (4, 1.0), (12, 0.8), (12, 0.9), (12, 1.0)] {
        let mut swarm = pair_with(viewers, |_| {});
        let (since, mut is_lost) = (swarm.now, lossy(share, |it| it.from == ORIGIN));
        // The origin has one viewer more than the standby.
        let stray = swarm.audience[0];
        let leaders = leaders_through(&mut swarm, move |is_faulty, it| {
            [it.from, it.to] == [stray, STANDBY] || (is_faulty && is_lost(it))
        });
        assert_eq!(leaders, [ORIGIN, STANDBY], "{viewers} viewers, {share} lost");
        assert_eq!(most_lost(&swarm, since), TimeDelta::ZERO, "{viewers} viewers, {share} lost");
        assert_all_follow(&swarm, STANDBY);
    }
}

/// Whether any of these audiences loses a frame while the standby loses this `share` of all that is sent to it.
fn is_harmed_by_a_deaf_standby(share: f64, audiences: impl IntoIterator<Item = usize>) -> bool {
    audiences.into_iter().any(|viewers| {
        let mut swarm = pair_with(viewers, |_| {});
        let (since, mut is_lost) = (swarm.now, lossy(share, |it| it.to == STANDBY));
        leaders_through(&mut swarm, move |is_faulty, it| is_faulty && is_lost(it));
        swarm.assert_all_play();
        most_lost(&swarm, since) > TimeDelta::ZERO
    })
}

#[test]
fn a_standby_that_loses_half_of_what_is_sent_to_it_costs_no_frame() {
    assert!(!is_harmed_by_a_deaf_standby(0.5, [3, 6, 12]));
}

#[test]
fn nor_does_one_that_loses_nine_tenths() {
    assert!(!is_harmed_by_a_deaf_standby(0.9, 4..24));
}
