//! The cap, over every sliding second.

use std::net::SocketAddr;

use proptest::prelude::*;

use super::world::*;
use crate::connection::NodeConfig;
use crate::{MAX_MESSAGE, Net, Rate, TimeDelta};

fn capped(cap: Rate, seed: u8) -> NodeConfig {
    NodeConfig { cap: Some(cap), ..config(seed) }
}

/// The most IP bytes that the parent sent in any one second, both ends included.
fn busiest_second(world: &World) -> u64 {
    let parent = world.address(PARENT);
    let sent: Vec<_> = world.log.iter().filter(|datagram| datagram.from == parent).collect();
    let cost = |sent: &Datagram| sent.bytes.len() as u64 + if sent.to.is_ipv6() { 48 } else { 28 };
    let (mut oldest, mut sum, mut most) = (0, 0, 0);
    for datagram in &sent {
        sum += cost(datagram);
        while datagram.at - sent[oldest].at > TimeDelta::secs(1) {
            sum -= cost(sent[oldest]);
            oldest += 1;
        }
        most = sum.max(most);
    }
    most
}

/// Posts until the gate shuts.
fn saturate(world: &mut World, to: SocketAddr, len: usize) {
    world.act(PARENT, |net| {
        let mut before = u64::MAX;
        while std::mem::replace(&mut before, net.sent()) != net.sent() {
            net.send_unconnected(to, &vec![0; len]);
        }
    });
}

proptest! {
    #[test]
    fn no_second_exceeds_the_cap_whatever_is_sent_and_however_often_the_node_restarts(
        kbps in prop_oneof![0..100_u64, 100..3_000_u64],
        steps in prop::collection::vec((0..60_000_i64, 0..=MAX_MESSAGE, 0..40), 50..150),
    ) {
        let cap = Rate::kbps(kbps);
        let mut world = World::with_parent(capped(cap, 2));
        for (wait_micros, len, dice) in steps {
            world.run(TimeDelta::micros(wait_micros) * if dice == 0 { 50 } else { 1 });
            let to = if dice % 2 == 0 { elsewhere(1) } else { "[2001:db8::1]:9".parse().unwrap() };
            saturate(&mut world, to, len);
            if dice < 3 {
                world.restart(PARENT, capped(cap, 3));
                saturate(&mut world, to, len);
            }
        }
        prop_assert!(busiest_second(&world) * 100 <= cap.as_bytes_per_sec() * 98);
    }
}

#[test]
fn a_greedy_role_gets_most_of_the_cap_even_a_tiny_one() {
    for (kbps, least) in [(12_000, 0.955), (1_000, 0.95), (100, 0.7)] {
        let mut world = World::with_parent(capped(Rate::kbps(kbps), 2));
        for _ in 0..1_000 {
            world.run(TimeDelta::millis(5));
            saturate(&mut world, elsewhere(1), MAX_MESSAGE);
        }
        let rate = Rate::of(world.hosts[PARENT].node.sent(), TimeDelta::secs(5));
        assert!(rate.ratio(Rate::kbps(kbps)) >= least, "{rate:?} of {kbps} kbit/s");
    }
}

#[test]
fn a_role_that_paces_itself_to_94_percent_loses_nothing() {
    let cap = Rate::kbps(12_000);
    let mut world = World::with_parent(capped(cap, 2));
    let (_, down) = world.establish();
    for _ in 0..200 {
        (0..11).for_each(|_| world.send(PARENT, down, &[0; MAX_MESSAGE]));
        world.run(cap.scaled(0.94).time_for(11 * 1_280));
    }
    world.run(ONE_WAY);
    assert_eq!(world.heard(VIEWER).len(), 2_200);
}

#[test]
fn messages_and_their_omitted_bytes_count_against_the_cap_and_drops_do_not_count_as_sent() {
    let mut world = World::with_parent(capped(Rate::bytes_per_sec(640_000), 2));
    let (_, down) = world.establish();
    world.run(TimeDelta::secs(1));
    let before = world.hosts[PARENT].node.sent();
    world.act(PARENT, |net| (0..100).for_each(|_| net.send_truncated(down, b"x", MAX_MESSAGE - 1)));
    assert_eq!(world.in_flight.len(), 10);
    assert_eq!(world.hosts[PARENT].node.sent() - before, 12_800);
}

#[test]
fn what_the_driver_adds_counts_as_sent_with_or_without_a_cap() {
    for config in [config(2), capped(Rate::kbps(1_000), 2)] {
        let node = &mut World::with_parent(config).hosts[PARENT].node;
        node.charge(700);
        assert_eq!(node.sent(), 700);
    }
}
