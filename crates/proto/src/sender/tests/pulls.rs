//! Which pulls are served, and in what order.

use swarmcast_codec::MAX_BLOCKS;

use super::rig::*;
use crate::TimeDelta;
use crate::tuning::{PULL_LIFE, REPAIR};
use crate::wire::{DownstreamBody, Ranks, TruncatedSeq};

#[test]
fn large_pulls_are_served_whole_one_child_after_another() {
    let mut rig = Rig::new(400, &[0, 0]);
    rig.pull(0, 0, 20);
    rig.pull(1, 0, 20);
    rig.run(SECOND);
    assert_eq!(rig.recipients(), [[0; 20], [1; 20]].concat());
    assert!(rig.packets().iter().all(|(_, header)| header.verified && header.request_id == 7));
}

#[test]
fn repairs_go_before_pushes_and_pushes_before_large_pulls() {
    let mut rig = Rig::new(100, &[0, 2, 0]);
    rig.pull(0, 0, REPAIR + 1);
    rig.publish(1);
    rig.pull(2, 0, 1);
    rig.run(SECOND);
    assert_eq!(rig.recipients()[..4], [2, 1, 1, 0]);
}

#[test]
fn repairs_go_earliest_deadline_first() {
    let mut rig = Rig::new(100, &[0, 0, 0]);
    (1..=2).for_each(|seq| rig.publish(seq));
    [(0, 2), (1, 0), (2, 1)].into_iter().for_each(|(child, seq)| rig.pull(child, seq, 1));
    rig.run(SECOND);
    assert_eq!(rig.recipients(), [1, 2, 0]);
}

#[test]
fn what_is_not_verified_serves_only_a_repair_within_its_rank() {
    for (rank, count, served) in [(3, 3, 3), (3, 4, 0), (20, REPAIR + 1, 0)] {
        let mut rig = Rig::new(100, &[0]);
        rig.receive(rank);
        rig.pull(0, 1, count);
        rig.run(SECOND);
        assert_eq!(rig.count(0), served);
        assert_eq!(rig.heard().any(|(_, it)| it.body == DownstreamBody::Reject(7)), served == 0);
    }
}

#[test]
fn a_pull_that_waited_through_a_freeze_is_dropped() {
    let mut rig = Rig::new(100, &[0]);
    rig.pull(0, 0, 2);
    rig.now += PULL_LIFE * 2;
    rig.run(SECOND);
    assert_eq!(rig.count(0), 0);
}

#[test]
fn a_hog_gets_less_than_a_stream_and_takes_nothing_from_the_bookings_or_repairs_of_others() {
    let mut rig = Rig::new(100, &[0, 20, 0]);
    for seq in 1..=100 {
        rig.publish(seq);
        for tick in 0..15 {
            (0..8).for_each(|_| rig.pull(0, seq, if tick % 2 == 0 { REPAIR } else { 63 }));
            if tick == 7 && seq > 10 {
                rig.pull(2, seq, 1);
            }
            rig.run(TimeDelta::millis(10));
        }
    }
    assert!(rig.count(0) < 100 * MAX_BLOCKS, "{}", rig.count(0));
    assert_eq!([rig.count(1), rig.count(2)], [100 * 20, 90]);
}

#[test]
fn a_child_that_keeps_asking_past_its_allowance_loses_its_booking_and_is_not_even_declined() {
    let mut rig = Rig::new(100, &[20]);
    for _ in 0..300 {
        (0..8).for_each(|_| rig.pull(0, 0, REPAIR));
        rig.run(TimeDelta::millis(10));
    }
    assert!(rig.sender.booked() <= 1);
    rig.net.messages.clear();
    rig.pull(0, 0, REPAIR);
    assert!(rig.heard().all(|(_, down)| down.body == DownstreamBody::Keepalive));
}

#[test]
fn a_child_that_lists_its_ranks_is_told_ours_if_we_hold_part_of_what_it_lacks() {
    let told = |theirs: Vec<u8>| {
        let mut rig = Rig::new(100, &[0]);
        rig.receive(9);
        let ranks = Ranks { first: TruncatedSeq::of(1), ranks: theirs };
        rig.report(0, |report| report.ranks = Some(ranks));
        rig.heard().find_map(|(_, down)| match down.body {
            DownstreamBody::Ranks(ours) => Some(ours.ranks),
            _ => None,
        })
    };
    assert_eq!(told(vec![30, 0]), Some(vec![9]));
    assert_eq!(told(vec![MAX_BLOCKS as u8, 0]), None);
}
