//! Connections in use: secrecy, replays, closing and moving.

use super::world::*;
use crate::connection::Node;
use crate::{CONNECTION_OVERHEAD, MAX_MESSAGE, Net, TimeDelta};

#[test]
fn messages_pass_both_ways_hidden_and_at_the_promised_cost() {
    let mut world = World::new();
    world.connect(); // So that the two ends have different ids for the connection.
    world.intercept();
    let (up, down) = world.establish();
    assert_ne!(up, down);
    for len in [0, 1, MAX_MESSAGE] {
        let text = vec![b'x'; len];
        let before = world.hosts[VIEWER].node.sent();
        world.send(VIEWER, up, &text);
        world.send(PARENT, down, &text);
        assert_eq!(world.hosts[VIEWER].node.sent() - before, 50 + len as u64);
        for datagram in &world.in_flight {
            assert_eq!(datagram.bytes.len(), len + CONNECTION_OVERHEAD);
            assert!(!datagram.bytes.windows(8).any(|run| run == b"xxxxxxxx"));
        }
        world.run(ONE_WAY);
        assert_eq!(world.heard(PARENT), [message(down, &text)]);
        assert_eq!(world.heard(VIEWER), [message(up, &text)]);
    }
}

#[test]
fn a_tracker_message_costs_one_byte() {
    let mut world = World::new();
    let to = world.address(PARENT);
    world.act(VIEWER, |net| net.send_unconnected(to, b"hi"));
    world.run(ONE_WAY);
    assert_eq!(world.heard(PARENT), [Heard::Unconnected(world.address(VIEWER), b"hi".to_vec())]);
    assert_eq!(world.bytes_to(to), 3);
}

#[test]
fn reordered_messages_arrive_once_each() {
    let mut world = World::new();
    let (up, down) = world.establish();
    for number in 0..64 {
        world.send(VIEWER, up, &[number]);
    }
    world.in_flight.make_contiguous().reverse();
    world.in_flight.extend(world.log.clone());
    world.run(TimeDelta::secs(1));
    let expected: Vec<_> = (0..64).rev().map(|number| message(down, &[number])).collect();
    assert_eq!(world.heard(PARENT), expected);
}

#[test]
fn a_changed_shortened_or_reflected_packet_is_ignored_and_does_no_harm() {
    let mut world = World::new();
    let (up, down) = world.establish();
    world.send(VIEWER, up, b"true");
    let (packet, viewer) = (world.intercept(), world.address(VIEWER));
    for index in 0..packet.len() {
        world.inject(PARENT, viewer, &packet[..index]);
        for change in 1..=255 {
            let mut changed = packet.clone();
            changed[index] ^= change;
            world.inject(PARENT, viewer, &changed);
        }
    }
    world.inject(VIEWER, world.address(PARENT), &packet);
    world.inject(PARENT, viewer, &packet);
    let mut heard = world.heard(PARENT);
    heard.retain(|heard| !matches!(heard, Heard::Unconnected(..)));
    assert_eq!(heard, [message(down, b"true")]);
    assert_eq!(world.heard(VIEWER), []);
}

#[test]
fn closing_tells_only_the_other_end_and_frees_both_ids_once() {
    let mut world = World::new();
    let (up, down) = world.establish();
    world.act(VIEWER, |net| net.close(up));
    world.act(VIEWER, |net| net.close(up));
    world.send(VIEWER, up, b"too late");
    assert_eq!(world.in_flight.len(), 1);
    world.run(ONE_WAY);
    assert_eq!((world.heard(VIEWER), world.heard(PARENT)), (vec![], vec![Heard::Closed(down)]));
    assert_eq!(world.establish(), (up, down));
    let another = world.establish();
    assert!(another.0 != up && another.1 != down);
}

#[test]
fn an_old_links_packets_and_expiry_do_not_touch_the_link_that_reuses_its_id() {
    let mut world = World::new();
    let (up, down) = world.establish();
    world.send(VIEWER, up, b"stale");
    world.act(VIEWER, |net| net.close(up));
    world.run(TimeDelta::secs(1));
    world.heard(PARENT);
    let old = world.log.clone();
    assert_eq!(world.establish(), (up, down));
    world.in_flight.extend(old);
    world.run(TimeDelta::secs(10));
    world.send(VIEWER, up, b"fresh");
    world.run(ONE_WAY);
    assert_eq!(world.heard(PARENT), [message(down, b"fresh")]);
}

#[test]
fn a_parent_that_hangs_up_at_once_is_spared_the_first_message() {
    let mut world = World::new();
    world.hosts[PARENT].node.role_mut().hangs_up = true;
    let conn = world.connect();
    world.run(ONE_WAY * 2);
    world.send(VIEWER, conn, b"first");
    world.run(ONE_WAY * 2);
    assert!(matches!(world.heard(PARENT)[..], [Heard::Answered(_)]));
    assert_eq!(world.heard(VIEWER).pop(), Some(Heard::Closed(conn)));
}

#[test]
fn shutting_down_says_goodbye_on_every_link() {
    let mut world = World::new();
    let connections = [(); 3].map(|()| Heard::Closed(world.establish().0));
    world.call(PARENT, Node::shut_down);
    world.run(ONE_WAY);
    assert_eq!(world.heard(VIEWER), connections);
}

#[test]
fn a_peer_whose_address_changes_carries_on_after_one_round_trip() {
    for (mover, stayer) in [(VIEWER, PARENT), (PARENT, VIEWER)] {
        let mut world = World::new();
        let connections = <[_; 2]>::from(world.establish());
        world.hosts[mover].address = elsewhere(1);
        world.send(mover, connections[mover], b"moved");
        world.run(ONE_WAY * 3);
        assert_eq!(world.heard(stayer), [message(connections[stayer], b"moved")]);
        assert_eq!(world.act(stayer, |net| net.address(connections[stayer])), elsewhere(1));
        world.send(stayer, connections[stayer], b"found you");
        world.run(ONE_WAY);
        assert_eq!(world.heard(mover), [message(connections[mover], b"found you")]);
    }
}

#[test]
fn a_lost_challenge_is_repeated_but_not_for_every_packet() {
    let mut world = World::new();
    let (up, down) = world.establish();
    world.hosts[VIEWER].address = elsewhere(1);
    for _ in 0..10 {
        world.send(VIEWER, up, b"moved");
    }
    world.run(ONE_WAY);
    world.intercept();
    assert_eq!(world.in_flight, []);
    world.run(TimeDelta::millis(100));
    world.send(VIEWER, up, b"still here");
    world.run(ONE_WAY * 3);
    assert_eq!(world.act(PARENT, |net| net.address(down)), elsewhere(1));
}

#[test]
fn a_straggler_from_an_old_address_is_heard_but_not_challenged() {
    let mut world = World::new();
    let (up, down) = world.establish();
    world.send(VIEWER, up, b"old");
    let straggler = world.intercept();
    world.send(VIEWER, up, b"new");
    world.run(ONE_WAY);
    world.inject(PARENT, elsewhere(1), &straggler);
    assert_eq!(world.heard(PARENT), [message(down, b"new"), message(down, b"old")]);
    assert_eq!(world.in_flight, []);
}

#[test]
fn a_link_closed_before_its_first_message_goes_unheard_and_its_id_is_safe_to_reuse() {
    let mut world = World::new();
    let up = world.connect();
    world.run(ONE_WAY * 2);
    world.act(VIEWER, |net| net.close(up));
    world.run(ONE_WAY);
    world.heard(VIEWER);
    let (up, down) = world.establish();
    world.run(TimeDelta::secs(10));
    world.send(VIEWER, up, b"alive");
    world.run(ONE_WAY);
    assert_eq!((down.0, world.heard(PARENT)), (0, vec![message(down, b"alive")]));
}
