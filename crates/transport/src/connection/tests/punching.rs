//! Reaching parents behind NATs.

use super::world::Nat::{Open, Restricted, Symmetric};
use super::world::*;
use crate::{Net, PeerAddress, TimeDelta};

fn behind(viewer: Nat, parent: Nat) -> World {
    let mut world = World::new();
    (world.hosts[VIEWER].nat, world.hosts[PARENT].nat) = (viewer, parent);
    world
}

fn punch(world: &mut World) {
    let viewer = world.address(VIEWER);
    world.act(PARENT, |net| net.punch(viewer));
}

#[test]
fn a_punch_opens_the_way_without_waiting_for_the_next_repeat() {
    for (viewer, parent) in [(Open, Restricted), (Restricted, Restricted), (Open, Symmetric)] {
        let mut world = behind(viewer, parent);
        let up = world.connect();
        world.run(TimeDelta::millis(50));
        assert_eq!(world.hosts[PARENT].node.sent(), 0);
        punch(&mut world);
        let down = world.confirm(up);
        world.send(PARENT, down, b"through");
        world.run(ONE_WAY);
        assert_eq!(world.heard(VIEWER), [message(up, b"through")]);
    }
}

#[test]
fn a_punch_just_before_the_dial_is_remembered_but_not_for_long() {
    for (lead, reaches) in [(TimeDelta::millis(900), true), (TimeDelta::millis(1_100), false)] {
        let mut world = behind(Open, Symmetric);
        punch(&mut world);
        world.run(lead);
        world.connect();
        world.run(ONE_WAY * 2);
        assert_eq!(matches!(world.heard(VIEWER)[..], [Heard::Dialled(..)]), reaches);
    }
}

#[test]
fn one_punch_is_enough_even_if_the_first_hello_after_it_is_lost() {
    let mut world = behind(Open, Symmetric);
    let conn = world.connect();
    punch(&mut world);
    world.intercept();
    world.run(ONE_WAY);
    world.intercept();
    world.run(TimeDelta::millis(250));
    world.confirm(conn);
}

#[test]
fn forged_punches_neither_amplify_nor_hide_the_true_address() {
    let mut world = World::new();
    punch(&mut world);
    let (forged, _) = (world.intercept(), world.intercept());
    let conn = world.connect();
    world.intercept();
    for victim in 0..100 {
        world.inject(VIEWER, elsewhere(victim), &forged);
    }
    world.run(TimeDelta::millis(250));
    world.confirm(conn);
    assert!((0..100).all(|victim| world.bytes_to(elsewhere(victim)) <= 3 * forged.len()));
}

#[test]
fn a_flood_of_punches_leaves_a_dial_with_few_routes_and_each_with_two_hellos() {
    let mut world = World::new();
    punch(&mut world);
    let forged = world.intercept();
    for victim in 0..1_000 {
        world.inject(VIEWER, elsewhere(victim), &forged);
    }
    let absent = PeerAddress { address: elsewhere(1_000), ..world.contact(PARENT) };
    world.in_flight.clear();
    world.act(VIEWER, |net| net.connect(absent));
    world.run(TimeDelta::secs(3));
    let hellos = (0..=1_000).map(|index| world.sent_to(elsewhere(index)).count());
    assert_eq!(hellos.filter(|&count| count > 0).collect::<Vec<_>>(), [2, 2, 2, 5]);
}
