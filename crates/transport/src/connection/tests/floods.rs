//! Cookies, and the bounds on what a flood of hellos can cost.

use super::world::*;
use crate::connection::packet::{RESPONSE_LEN, RETRY_LEN};
use crate::connection::{NodeConfig, ORIGIN_CONNECTIONS};
use crate::{ConnectionId, Net, PeerAddress, Rate, TimeDelta};

fn valid_hello(world: &mut World) -> Vec<u8> {
    let conn = world.connect();
    world.act(VIEWER, |net| net.close(conn));
    world.intercept()
}

/// Sends the parent `init` from `per_ms` new addresses every millisecond.
fn flood(world: &mut World, init: &[u8], per_ms: u32, millis: u32) {
    for _ in 0..millis {
        let first = (world.now.as_micros() / 1_000) as u32 * per_ms;
        (first..first + per_ms).for_each(|source| world.inject(PARENT, elsewhere(source), init));
        world.run(TimeDelta::millis(1));
    }
}

fn count_of_len(world: &World, len: usize) -> usize {
    world.log.iter().filter(|datagram| datagram.bytes.len() == len).count()
}

fn ids_in_use(world: &mut World) -> usize {
    world.act(PARENT, |net| {
        (0..=u16::MAX).filter(|&id| net.address(ConnectionId(id)).port() != 0).count()
    })
}

#[test]
fn a_hello_from_a_forged_source_gets_one_small_answer_and_then_expires() {
    let mut world = World::new();
    let init = valid_hello(&mut world);
    world.inject(PARENT, elsewhere(1), &init);
    world.send(PARENT, ConnectionId(0), b"to a half-open link");
    assert_eq!(ids_in_use(&mut world), 1);
    world.run(TimeDelta::secs(5));
    assert_eq!((ids_in_use(&mut world), world.heard(PARENT)), (0, vec![]));
    assert_eq!(world.bytes_to(elsewhere(1)), RESPONSE_LEN);
}

#[test]
fn an_honest_dial_gets_through_a_flood_of_hellos_by_returning_a_cookie() {
    let mut world = World::new();
    let init = valid_hello(&mut world);
    for source in 0..200 {
        world.inject(PARENT, elsewhere(1_000_000 + source), &init);
    }
    let conn = world.connect();
    flood(&mut world, &init, 1, 80);
    let replies: Vec<_> =
        world.sent_to(world.address(VIEWER)).map(|sent| sent.bytes.len()).collect();
    assert_eq!(replies, [RETRY_LEN, RESPONSE_LEN]);
    world.confirm(conn);
}

#[test]
fn a_cookie_is_good_only_from_its_own_address_and_only_for_seconds() {
    let mut world = World::new();
    let load = valid_hello(&mut world);
    let parent = PeerAddress { address: elsewhere(1_000_000), ..world.contact(PARENT) };
    world.act(VIEWER, |net| net.connect(parent));
    let (plain, viewer) = (world.intercept(), elsewhere(1_000_001));
    let reply_under_load = |world: &mut World, from, init: &[u8]| {
        (0..100).for_each(|source| world.inject(PARENT, elsewhere(source), &load));
        world.inject(PARENT, from, init);
        assert_eq!(world.in_flight.back().unwrap().to, from);
        world.intercept()
    };
    let retry = reply_under_load(&mut world, viewer, &plain);
    world.inject(VIEWER, parent.address, &retry);
    let with_cookie = world.intercept();
    assert_eq!(reply_under_load(&mut world, elsewhere(1_000_002), &with_cookie).len(), RETRY_LEN);
    assert_eq!(reply_under_load(&mut world, viewer, &with_cookie).len(), RESPONSE_LEN);
    world.run(TimeDelta::secs(8));
    assert_eq!(reply_under_load(&mut world, viewer, &with_cookie).len(), RETRY_LEN);
}

#[test]
fn a_flood_costs_a_viewer_bounded_memory_and_work_and_leaves_its_links_alone() {
    let mut world = World::new();
    let (up, down) = world.establish();
    let init = valid_hello(&mut world);
    flood(&mut world, &init, 50, 3_000);
    assert_eq!(ids_in_use(&mut world), 1 + 128);
    assert!(count_of_len(&world, RESPONSE_LEN) <= 128 * 4);
    assert!(world.hosts[PARENT].node.sent() < 160_000);
    world.send(VIEWER, up, b"still here");
    world.run(TimeDelta::secs(5));
    assert_eq!(world.heard(PARENT), [message(down, b"still here")]);
    assert_eq!(ids_in_use(&mut world), 1);
}

#[test]
fn a_flood_takes_little_of_an_origins_cap() {
    let cap = Rate::kbps(12_000);
    let mut world = World::with_parent(NodeConfig {
        cap: Some(cap),
        max_connections: ORIGIN_CONNECTIONS,
        ..config(2)
    });
    let init = valid_hello(&mut world);
    flood(&mut world, &init, 50, 1_000);
    let before = world.hosts[PARENT].node.sent();
    flood(&mut world, &init, 50, 1_000);
    let share = Rate::bytes_per_sec(world.hosts[PARENT].node.sent() - before).ratio(cap);
    assert!((0.05..=0.081).contains(&share), "{share}");
}

#[test]
fn one_hello_repeated_without_end_gets_a_bounded_number_of_answers() {
    let mut world = World::new();
    let init = valid_hello(&mut world);
    (0..10_000).for_each(|_| world.inject(PARENT, elsewhere(1), &init));
    assert!(world.hosts[PARENT].node.sent() < 26_000);
}

#[test]
fn cookies_do_not_buy_unbounded_handshakes() {
    let mut world = World::new();
    let mut init = valid_hello(&mut world);
    for source in (0..400).map(elsewhere) {
        world.inject(PARENT, source, &init);
        if let Ok::<[u8; RETRY_LEN], _>(retry) = world.intercept().try_into() {
            init[9..17].copy_from_slice(&retry[9..]);
            world.inject(PARENT, source, &init);
        }
    }
    assert_eq!(count_of_len(&world, RESPONSE_LEN), 128);
}

#[test]
fn one_address_that_returns_its_cookies_cannot_keep_an_honest_dial_out() {
    let (mut world, flooder) = (World::new(), ([64, 0, 66, 1], 1).into());
    let mut plain = valid_hello(&mut world);
    // Its hellos do not decrypt, so none is remembered and each costs a handshake.
    plain[30] ^= 1;
    (0..100).for_each(|_| world.inject(PARENT, flooder, &plain));
    let mut with_cookie = plain.clone();
    with_cookie[9..17].copy_from_slice(&world.intercept()[9..]);
    for millis in 0..2_080 {
        if millis == 2_000 {
            world.connect();
        }
        for init in [&plain, &with_cookie].repeat(5) {
            world.inject(PARENT, flooder, init);
        }
        world.run(TimeDelta::millis(1));
    }
    let replies: Vec<_> =
        world.sent_to(world.address(VIEWER)).map(|sent| sent.bytes.len()).collect();
    assert_eq!(replies, [RETRY_LEN, RESPONSE_LEN]);
}

#[test]
fn a_hello_that_does_not_decrypt_leaves_nothing_behind() {
    let mut world = World::new();
    let mut init = valid_hello(&mut world);
    init[30] ^= 1;
    world.inject(PARENT, elsewhere(1), &init);
    assert_eq!((ids_in_use(&mut world), world.in_flight.len()), (0, 0));
}

#[test]
fn only_the_first_retry_is_answered_at_once() {
    let mut world = World::new();
    world.connect();
    let init = world.intercept();
    for cookie in 0..10 {
        world.inject(VIEWER, elsewhere(1), &[&[7], &init[1..9], &[cookie; 8]].concat());
    }
    assert_eq!(world.in_flight.len(), 1);
}
