//! Which pulls are served, and in what order.

use swarmcast_codec::MAX_BLOCKS;

use super::rig::*;
use crate::TimeDelta;
use crate::tuning::{PULL_LIFE, REPAIR};
use crate::wire::DownstreamBody;

#[test]
fn large_pulls_are_served_whole_one_child_after_another() {
    let mut shop = Shop::new(400, &[0, 0]);
    shop.pull(0, 0, 20);
    shop.pull(1, 0, 20);
    shop.run(SECOND);
    assert_eq!(shop.recipients(), [[0; 20], [1; 20]].concat());
    assert!(shop.packets().iter().all(|(_, header)| header.verified && header.request_id == 7));
}

#[test]
fn repairs_go_before_pushes_and_pushes_before_large_pulls() {
    let mut shop = Shop::new(100, &[0, 2, 0]);
    shop.pull(0, 0, REPAIR + 1);
    shop.publish(1);
    shop.pull(2, 0, 1);
    shop.run(SECOND);
    assert_eq!(shop.recipients()[..4], [2, 1, 1, 0]);
}

#[test]
fn a_pull_of_what_is_not_verified_is_declined() {
    let mut shop = Shop::new(100, &[0]);
    shop.receive(20);
    shop.pull(0, 1, 2);
    shop.run(SECOND);
    assert!(shop.heard().any(|(_, down)| down.body == DownstreamBody::Reject(7)));
    assert_eq!(shop.count(0), 0);
}

#[test]
fn a_pull_that_waited_through_a_freeze_is_dropped() {
    let mut shop = Shop::new(100, &[0]);
    shop.pull(0, 0, 2);
    shop.now += PULL_LIFE * 2;
    shop.run(SECOND);
    assert_eq!(shop.count(0), 0);
}

#[test]
fn a_hog_gets_less_than_a_stream_and_takes_nothing_from_the_leases_or_repairs_of_others() {
    let mut shop = Shop::new(100, &[0, 20, 0]);
    for seq in 1..=100 {
        shop.publish(seq);
        for tick in 0..15 {
            (0..8).for_each(|_| shop.pull(0, seq, if tick % 2 == 0 { REPAIR } else { 63 }));
            if tick == 7 && seq > 10 {
                shop.pull(2, seq, 1);
            }
            shop.run(TimeDelta::millis(10));
        }
    }
    assert!(shop.count(0) < 100 * MAX_BLOCKS, "{}", shop.count(0));
    assert_eq!([shop.count(1), shop.count(2)], [100 * 20, 90]);
}

#[test]
fn a_child_that_keeps_asking_past_its_allowance_loses_its_lease_and_is_not_even_declined() {
    let mut shop = Shop::new(100, &[20]);
    for _ in 0..300 {
        (0..8).for_each(|_| shop.pull(0, 0, REPAIR));
        shop.run(TimeDelta::millis(10));
    }
    assert!(shop.sender.leased() <= 1);
    shop.net.messages.clear();
    shop.pull(0, 0, REPAIR);
    assert!(shop.heard().all(|(_, down)| down.body == DownstreamBody::Keepalive));
}
