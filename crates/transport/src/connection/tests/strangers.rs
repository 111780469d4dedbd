//! Junk and forged sources.

use proptest::prelude::*;

use super::world::*;
use crate::{Net, PeerAddress, TimeDelta};

#[test]
fn a_dialler_cannot_prove_a_third_partys_address_with_its_own_answer() {
    let mut world = World::new();
    let up = world.connect();
    let init = world.in_flight[0].bytes.clone();
    world.inject(PARENT, elsewhere(1), &init);
    world.run(ONE_WAY * 2);
    world.send(VIEWER, up, b"first");
    let first = world.intercept();
    world.inject(PARENT, elsewhere(1), &first);
    let Heard::Answered(down) = world.heard(PARENT)[0] else { panic!("no link") };
    assert_eq!(world.act(PARENT, |net| net.address(down)), world.address(VIEWER));
}

#[test]
fn a_parent_cannot_aim_a_dialler_by_forging_its_answers_source() {
    let mut world = World::new();
    let up = world.connect();
    world.run(ONE_WAY);
    let answer = world.intercept();
    world.inject(VIEWER, elsewhere(1), &answer);
    world.confirm(up);
    assert_eq!(world.bytes_to(elsewhere(1)), 0);
}

#[test]
fn a_peer_cannot_move_its_link_to_an_address_where_it_does_not_receive() {
    let mut world = World::new();
    let (up, down) = world.establish();
    let (own, victim) = (elsewhere(1), elsewhere(2));
    world.send(VIEWER, up, b"");
    let packet = world.intercept();
    world.inject(PARENT, own, &packet);
    let challenge = world.intercept();
    world.inject(VIEWER, world.address(PARENT), &challenge);
    let response = world.intercept();
    world.inject(PARENT, victim, &response);
    for _ in 0..20 {
        world.send(VIEWER, up, b"");
        let packet = world.intercept();
        world.inject(PARENT, victim, &packet);
        world.send(PARENT, down, &[0; 1_000]);
        world.run(TimeDelta::millis(150));
    }
    assert!(world.bytes_to(victim) <= 3 * 20 * packet.len());
    assert_eq!(world.heard(VIEWER).len(), 20);
}

/// Noise with a plausible first byte and connection id, or a true datagram with an edit.
fn junk(genuine: &[Datagram], (pick, index, noise): (usize, usize, Vec<u8>)) -> Vec<u8> {
    let Some(datagram) = genuine.get(pick % (2 * genuine.len())) else {
        return [&[(index % 16) as u8, 0, 0][..], &noise].concat();
    };
    let mut bytes = datagram.bytes.clone();
    let start = index % bytes.len();
    let end = (start + noise.len() % 4).min(bytes.len());
    bytes.splice(start..end, noise.into_iter().take(pick % 4));
    bytes
}

proptest! {
    #[test]
    fn junk_is_never_heard_on_a_link_nor_amplified_nor_harmful(
        edits in prop::collection::vec(
            (0..1_000_usize, 0..1_000_usize, prop_oneof![
                9 => prop::collection::vec(any::<u8>(), 0..80),
                1 => prop::collection::vec(any::<u8>(), 1_200..1_400),
            ]),
            1..60,
        ),
    ) {
        let mut world = World::new();
        let (up, down) = world.establish();
        let absent = PeerAddress { address: elsewhere(1_000), ..world.contact(PARENT) };
        let pending = world.act(VIEWER, |net| net.connect(absent)).unwrap();
        world.act(PARENT, |net| net.punch(elsewhere(1_001)));
        let genuine = world.log.clone();
        let mut spent = Vec::new();
        for (edit, source) in edits.into_iter().zip(0..) {
            let bytes = junk(&genuine, edit);
            for host in [VIEWER, PARENT] {
                let from = elsewhere(2 * source + host as u32);
                world.inject(host, from, &bytes);
                spent.push((from, bytes.len()));
            }
        }
        world.run(TimeDelta::secs(6));
        for (from, len) in spent {
            prop_assert!(world.bytes_to(from) <= 3 * len);
        }
        world.send(VIEWER, up, b"up");
        world.send(PARENT, down, b"down");
        world.run(ONE_WAY);
        let mut heard = [world.heard(VIEWER), world.heard(PARENT)].concat();
        heard.retain(|heard| !matches!(heard, Heard::Unconnected(..)));
        prop_assert_eq!(heard, [Heard::Closed(pending), message(up, b"down"), message(down, b"up")]);
    }
}
