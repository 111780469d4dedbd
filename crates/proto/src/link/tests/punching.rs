//! Reaching suppliers behind NATs.

use super::world::Nat::{Open, Restricted, Symmetric};
use super::world::*;
use crate::{Contact, Net, Span};

fn behind(viewer: Nat, supplier: Nat) -> World {
    let mut world = World::new();
    (world.hosts[VIEWER].nat, world.hosts[SUPPLIER].nat) = (viewer, supplier);
    world
}

fn punch(world: &mut World) {
    let viewer = world.address(VIEWER);
    world.act(SUPPLIER, |net| net.punch(viewer));
}

#[test]
fn a_punch_opens_the_way_without_waiting_for_the_next_repeat() {
    for (viewer, supplier) in [(Open, Restricted), (Restricted, Restricted), (Open, Symmetric)] {
        let mut world = behind(viewer, supplier);
        let up = world.dial();
        world.run(Span::millis(50));
        assert_eq!(world.hosts[SUPPLIER].node.sent(), 0);
        punch(&mut world);
        let down = world.confirm(up);
        world.send(SUPPLIER, down, b"through");
        world.run(ONE_WAY);
        assert_eq!(world.heard(VIEWER), [message(up, b"through")]);
    }
}

#[test]
fn a_punch_just_before_the_dial_is_remembered_but_not_for_long() {
    for (lead, reaches) in [(Span::millis(900), true), (Span::millis(1_100), false)] {
        let mut world = behind(Open, Symmetric);
        punch(&mut world);
        world.run(lead);
        world.dial();
        world.run(ONE_WAY * 2);
        assert_eq!(matches!(world.heard(VIEWER)[..], [Heard::Dialled(..)]), reaches);
    }
}

#[test]
fn one_punch_is_enough_even_if_the_first_hello_after_it_is_lost() {
    let mut world = behind(Open, Symmetric);
    let link = world.dial();
    punch(&mut world);
    world.intercept();
    world.run(ONE_WAY);
    world.intercept();
    world.run(Span::millis(250));
    world.confirm(link);
}

#[test]
fn forged_punches_neither_amplify_nor_hide_the_true_address() {
    let mut world = World::new();
    punch(&mut world);
    let (forged, _) = (world.intercept(), world.intercept());
    let link = world.dial();
    world.intercept();
    for victim in 0..100 {
        world.inject(VIEWER, elsewhere(victim), &forged);
    }
    world.run(Span::millis(250));
    world.confirm(link);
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
    let absent = Contact { address: elsewhere(1_000), ..world.contact(SUPPLIER) };
    world.in_flight.clear();
    world.act(VIEWER, |net| net.dial(absent));
    world.run(Span::secs(3));
    let hellos = (0..=1_000).map(|place| world.sent_to(elsewhere(place)).count());
    assert_eq!(hellos.filter(|&count| count > 0).collect::<Vec<_>>(), [2, 2, 2, 5]);
}
