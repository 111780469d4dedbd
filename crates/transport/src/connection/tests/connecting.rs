//! Making connections.

use super::world::*;
use crate::connection::NodeConfig;
use crate::wire::Versions;
use crate::{ConnectionId, Instant, Net, PeerAddress, PeerKey, StreamKey, TimeDelta};

#[test]
fn a_dial_takes_one_round_trip_and_tells_the_viewer_its_address() {
    for address in ["198.51.100.7:1234", "[2001:db8::7]:1234"] {
        let mut world = World::new();
        world.hosts[VIEWER].address = address.parse().unwrap();
        let conn = world.connect();
        world.run(ONE_WAY * 2);
        assert_eq!(world.heard(VIEWER), [Heard::Dialled(conn, address.parse().unwrap())]);
        assert_eq!(world.hosts[VIEWER].node.next_timer(), Instant::NEVER);
    }
}

#[test]
fn a_handshake_needs_a_common_version_and_fails_in_one_round_trip_without_one() {
    for (oldest, newest, connects) in [(1, 2, false), (1, 3, true), (4, 9, true), (5, 9, false)] {
        let mut world = World::new();
        world.restart_as(PARENT, Versions { oldest: 3, newest: 4 });
        world.restart_as(VIEWER, Versions { oldest, newest });
        let conn = world.connect();
        world.run(ONE_WAY * 2);
        let connected = Heard::Dialled(conn, world.address(VIEWER));
        assert_eq!(world.heard(VIEWER), [if connects { connected } else { Heard::Closed(conn) }]);
    }
}

#[test]
fn the_parent_hears_nothing_until_the_first_message() {
    let mut world = World::new();
    let conn = world.connect();
    world.run(TimeDelta::secs(3));
    assert_eq!(world.heard(PARENT), []);
    world.confirm(conn);
}

#[test]
fn an_unanswered_dial_tries_five_times_and_fails_after_two_seconds() {
    let mut world = World::new();
    world.hosts[PARENT].node.role_mut().ignores_dials = true;
    let conn = world.connect();
    world.run(TimeDelta::millis(1_999));
    assert_eq!(world.heard(VIEWER), []);
    world.run(TimeDelta::millis(1));
    assert_eq!(world.heard(VIEWER), [Heard::Closed(conn)]);
    world.run(TimeDelta::secs(10));
    let times: Vec<_> = world.log.iter().map(|sent| sent.at.as_micros() / 1_000).collect();
    assert_eq!(times, [0, 250, 500, 900, 1_400]);
}

#[test]
fn a_dial_that_wakes_late_does_not_send_the_hellos_it_missed() {
    let mut world = World::new();
    world.loss = 1.0;
    world.connect();
    world.now += TimeDelta::secs(1);
    world.run(TimeDelta::ZERO);
    assert_eq!(world.log.len(), 2);
}

#[test]
fn dials_get_through_five_percent_loss() {
    let mut world = World::new();
    world.loss = 0.05;
    let mut waits_ms = Vec::new();
    for _ in 0..1_000 {
        let (start, conn) = (world.now, world.connect());
        let heard = std::iter::repeat_with(|| {
            world.run(TimeDelta::millis(10));
            world.heard(VIEWER).pop()
        });
        assert_eq!(heard.flatten().next(), Some(Heard::Dialled(conn, world.address(VIEWER))));
        waits_ms.push((world.now - start).as_millis());
        world.act(VIEWER, |net| net.close(conn));
    }
    waits_ms.sort_unstable();
    assert_eq!(waits_ms[850], 40);
    assert_eq!(waits_ms[970], 290);
}

#[test]
fn a_dial_for_another_key_or_stream_gets_no_reply() {
    let other_stream = World::with_parent(NodeConfig { stream: StreamKey([9; 32]), ..config(2) });
    let its_key = other_stream.contact(PARENT).key;
    let cases = [
        (other_stream, its_key),
        (World::new(), PeerKey([5; 32])),
        (World::new(), PeerKey([0; 32])),
    ];
    for (mut world, key) in cases {
        let contact = PeerAddress { key, ..world.contact(PARENT) };
        let conn = world.act(VIEWER, |net| net.connect(contact));
        world.run(TimeDelta::secs(2));
        assert_eq!(world.heard(VIEWER), Vec::from_iter(conn.map(Heard::Closed)));
        assert_eq!(world.hosts[PARENT].node.sent(), 0);
    }
}

#[test]
fn a_repeated_hello_gets_the_same_answer() {
    let mut world = World::new();
    let conn = world.connect();
    world.run(ONE_WAY);
    let lost = world.intercept();
    world.run(TimeDelta::millis(250));
    assert_eq!(world.in_flight[0].bytes, lost);
    world.confirm(conn);
}

#[test]
fn a_forged_answer_does_not_spoil_the_dial() {
    let mut world = World::new();
    let conn = world.connect();
    world.run(ONE_WAY);
    let answer = world.in_flight[0].bytes.clone();
    for index in 0..answer.len() {
        let mut forged = answer.clone();
        forged[index] ^= 1;
        world.inject(VIEWER, world.address(PARENT), &forged);
    }
    assert_eq!(world.heard(VIEWER), []);
    world.confirm(conn);
}

#[test]
fn a_cancelled_dial_falls_silent_and_its_answer_is_not_taken_for_the_next() {
    let mut world = World::new();
    let conn = world.connect();
    world.act(VIEWER, |net| net.close(conn));
    assert_eq!(world.hosts[VIEWER].node.next_timer(), Instant::NEVER);
    let absent = PeerAddress { address: elsewhere(1), ..world.contact(PARENT) };
    assert_eq!(world.act(VIEWER, |net| net.connect(absent)), Some(conn));
    world.run(TimeDelta::secs(3));
    assert_eq!(world.heard(VIEWER), [Heard::Closed(conn)]);
    assert_eq!(world.sent_to(world.address(PARENT)).count(), 1);
}

#[test]
fn a_full_node_neither_dials_nor_answers_until_a_link_closes() {
    let mut world = World::with_parent(NodeConfig { max_connections: 8, ..config(2) });
    for _ in 0..8 {
        world.establish();
        world.run(TimeDelta::secs(1));
    }
    let viewer = world.contact(VIEWER);
    assert_eq!(world.act(PARENT, |net| net.connect(viewer)), None);
    let extra = world.connect();
    world.run(TimeDelta::secs(2));
    assert_eq!(world.heard(VIEWER), [Heard::Closed(extra)]);
    world.act(PARENT, |net| net.close(ConnectionId(3)));
    world.run(ONE_WAY);
    world.heard(VIEWER);
    assert_eq!(world.establish().1, ConnectionId(3));
}

#[test]
fn the_seed_alone_decides_every_byte() {
    let log = |seed| {
        let mut world = World::with_parent(config(seed));
        world.establish();
        world.log
    };
    assert_eq!(log(2), log(2));
    assert_ne!(log(2), log(3));
}
