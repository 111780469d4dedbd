//! Junk, floods and forged sources.

use proptest::prelude::*;

use super::world::*;
use crate::link::packet::{ANSWER_LEN, RETRY_LEN};
use crate::link::{NodeConfig, ORIGIN_LINKS};
use crate::{Contact, LinkId, Net, Rate, Span};

fn valid_hello(world: &mut World) -> Vec<u8> {
    let link = world.dial();
    world.act(VIEWER, |net| net.close(link));
    world.intercept()
}

/// Sends the supplier `hello` from `per_ms` new addresses every millisecond.
fn flood(world: &mut World, hello: &[u8], per_ms: u32, millis: u32) {
    for _ in 0..millis {
        let first = (world.now.as_micros() / 1_000) as u32 * per_ms;
        (first..first + per_ms).for_each(|source| world.inject(SUPPLIER, elsewhere(source), hello));
        world.run(Span::millis(1));
    }
}

fn count_of_len(world: &World, len: usize) -> usize {
    world.log.iter().filter(|datagram| datagram.bytes.len() == len).count()
}

fn ids_in_use(world: &mut World) -> usize {
    world.act(SUPPLIER, |net| {
        (0..=u16::MAX).filter(|&id| net.address(LinkId(id)).port() != 0).count()
    })
}

#[test]
fn a_hello_from_a_forged_source_gets_one_small_answer_and_then_expires() {
    let mut world = World::new();
    let hello = valid_hello(&mut world);
    world.inject(SUPPLIER, elsewhere(1), &hello);
    world.send(SUPPLIER, LinkId(0), b"to a half-open link");
    assert_eq!(ids_in_use(&mut world), 1);
    world.run(Span::secs(5));
    assert_eq!((ids_in_use(&mut world), world.heard(SUPPLIER)), (0, vec![]));
    assert_eq!(world.bytes_to(elsewhere(1)), ANSWER_LEN);
}

#[test]
fn a_dialler_cannot_prove_a_third_partys_address_with_its_own_answer() {
    let mut world = World::new();
    let up = world.dial();
    let hello = world.in_flight[0].bytes.clone();
    world.inject(SUPPLIER, elsewhere(1), &hello);
    world.run(ONE_WAY * 2);
    world.send(VIEWER, up, b"first");
    let first = world.intercept();
    world.inject(SUPPLIER, elsewhere(1), &first);
    let Heard::Answered(down) = world.heard(SUPPLIER)[0] else { panic!("no link") };
    assert_eq!(world.act(SUPPLIER, |net| net.address(down)), world.address(VIEWER));
}

#[test]
fn a_supplier_cannot_aim_a_dialler_by_forging_its_answers_source() {
    let mut world = World::new();
    let up = world.dial();
    world.run(ONE_WAY);
    let answer = world.intercept();
    world.inject(VIEWER, elsewhere(1), &answer);
    world.confirm(up);
    assert_eq!(world.bytes_to(elsewhere(1)), 0);
}

#[test]
fn a_peer_cannot_move_its_link_to_an_address_where_it_does_not_receive() {
    let mut world = World::new();
    let (up, down) = world.connect();
    let (own, victim) = (elsewhere(1), elsewhere(2));
    world.send(VIEWER, up, b"");
    let packet = world.intercept();
    world.inject(SUPPLIER, own, &packet);
    let challenge = world.intercept();
    world.inject(VIEWER, world.address(SUPPLIER), &challenge);
    let response = world.intercept();
    world.inject(SUPPLIER, victim, &response);
    for _ in 0..20 {
        world.send(VIEWER, up, b"");
        let packet = world.intercept();
        world.inject(SUPPLIER, victim, &packet);
        world.send(SUPPLIER, down, &[0; 1_000]);
        world.run(Span::millis(150));
    }
    assert!(world.bytes_to(victim) <= 3 * 20 * packet.len());
    assert_eq!(world.heard(VIEWER).len(), 20);
}

#[test]
fn an_honest_dial_gets_through_a_flood_of_hellos_by_returning_a_cookie() {
    let mut world = World::new();
    let hello = valid_hello(&mut world);
    for source in 0..200 {
        world.inject(SUPPLIER, elsewhere(1_000_000 + source), &hello);
    }
    let link = world.dial();
    flood(&mut world, &hello, 1, 80);
    let replies: Vec<_> =
        world.sent_to(world.address(VIEWER)).map(|sent| sent.bytes.len()).collect();
    assert_eq!(replies, [RETRY_LEN, ANSWER_LEN]);
    world.confirm(link);
}

#[test]
fn a_cookie_is_good_only_from_its_own_address_and_only_for_seconds() {
    let mut world = World::new();
    let load = valid_hello(&mut world);
    let supplier = Contact { address: elsewhere(1_000_000), ..world.contact(SUPPLIER) };
    world.act(VIEWER, |net| net.dial(supplier));
    let (plain, viewer) = (world.intercept(), elsewhere(1_000_001));
    let reply_under_load = |world: &mut World, from, hello: &[u8]| {
        (0..100).for_each(|source| world.inject(SUPPLIER, elsewhere(source), &load));
        world.inject(SUPPLIER, from, hello);
        assert_eq!(world.in_flight.back().unwrap().to, from);
        world.intercept()
    };
    let retry = reply_under_load(&mut world, viewer, &plain);
    world.inject(VIEWER, supplier.address, &retry);
    let with_cookie = world.intercept();
    assert_eq!(reply_under_load(&mut world, elsewhere(1_000_002), &with_cookie).len(), RETRY_LEN);
    assert_eq!(reply_under_load(&mut world, viewer, &with_cookie).len(), ANSWER_LEN);
    world.run(Span::secs(8));
    assert_eq!(reply_under_load(&mut world, viewer, &with_cookie).len(), RETRY_LEN);
}

#[test]
fn a_flood_costs_a_viewer_bounded_memory_and_work_and_leaves_its_links_alone() {
    let mut world = World::new();
    let (up, down) = world.connect();
    let hello = valid_hello(&mut world);
    flood(&mut world, &hello, 50, 3_000);
    assert_eq!(ids_in_use(&mut world), 1 + 128);
    assert!(count_of_len(&world, ANSWER_LEN) <= 128 * 4);
    assert!(world.hosts[SUPPLIER].node.sent() < 160_000);
    world.send(VIEWER, up, b"still here");
    world.run(Span::secs(5));
    assert_eq!(world.heard(SUPPLIER), [message(down, b"still here")]);
    assert_eq!(ids_in_use(&mut world), 1);
}

#[test]
fn a_flood_takes_little_of_an_origins_cap() {
    let cap = Rate::kbps(12_000);
    let mut world =
        World::with_supplier(NodeConfig { cap: Some(cap), max_links: ORIGIN_LINKS, ..config(2) });
    let hello = valid_hello(&mut world);
    flood(&mut world, &hello, 50, 1_000);
    let before = world.hosts[SUPPLIER].node.sent();
    flood(&mut world, &hello, 50, 1_000);
    let share = Rate::bytes_per_sec(world.hosts[SUPPLIER].node.sent() - before).ratio(cap);
    assert!((0.05..=0.081).contains(&share), "{share}");
}

/// Noise with a plausible first byte and link id, or a true datagram with an edit.
fn junk(genuine: &[Datagram], (pick, place, noise): (usize, usize, Vec<u8>)) -> Vec<u8> {
    let Some(datagram) = genuine.get(pick % (2 * genuine.len())) else {
        return [&[(place % 16) as u8, 0, 0][..], &noise].concat();
    };
    let mut bytes = datagram.bytes.clone();
    let start = place % bytes.len();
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
        let (up, down) = world.connect();
        let absent = Contact { address: elsewhere(1_000), ..world.contact(SUPPLIER) };
        let pending = world.act(VIEWER, |net| net.dial(absent)).unwrap();
        world.act(SUPPLIER, |net| net.punch(elsewhere(1_001)));
        let genuine = world.log.clone();
        let mut spent = Vec::new();
        for (edit, source) in edits.into_iter().zip(0..) {
            let bytes = junk(&genuine, edit);
            for host in [VIEWER, SUPPLIER] {
                let from = elsewhere(2 * source + host as u32);
                world.inject(host, from, &bytes);
                spent.push((from, bytes.len()));
            }
        }
        world.run(Span::secs(6));
        for (from, len) in spent {
            prop_assert!(world.bytes_to(from) <= 3 * len);
        }
        world.send(VIEWER, up, b"up");
        world.send(SUPPLIER, down, b"down");
        world.run(ONE_WAY);
        let mut heard = [world.heard(VIEWER), world.heard(SUPPLIER)].concat();
        heard.retain(|heard| !matches!(heard, Heard::Postcard(..)));
        prop_assert_eq!(heard, [Heard::Closed(pending), message(up, b"down"), message(down, b"up")]);
    }
}
