use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use rand::Rng;

use crate::fixtures::{address, at, rng};
use crate::params::AdmissionParams;
use crate::tracker::peer_table::{Entry, PeerTable};
use crate::tracker::reachability::Caller;
use crate::webrtc::tab_address;
use crate::wire::{Announcement, Nat, Reach, RequestHeader};
use crate::{Instant, PeerKey, TimeDelta};

const INTERVAL: TimeDelta = TimeDelta::secs(2);
const ASKER: u16 = 9_999;

fn member() -> RequestHeader {
    RequestHeader { upload_lanes: Some(60), admitted: true, ..RequestHeader::default() }
}

fn announce(table: &mut PeerTable, now: Instant, host: u16, header: RequestHeader, room: u16) {
    let (header, key) = (RequestHeader { token: host.into(), ..header }, PeerKey([host as u8; 32]));
    table.announce(
        now,
        address(host),
        &header,
        Announcement { key, room, defaulter: None, headcount: None },
        INTERVAL,
    );
}

/// A hundred viewers, each described by its number.
fn pool_of(describe: impl Fn(u16) -> (RequestHeader, u16)) -> PeerTable {
    let mut table = PeerTable::of_viewers([7; 16], &AdmissionParams::DEFAULT);
    for host in 0..100 {
        let (header, room) = describe(host);
        announce(&mut table, at(0), host, header, room);
    }
    table
}

/// The share of many draws that pass `test`.
fn share(table: &mut PeerTable, header: RequestHeader, test: impl Fn(&Entry) -> bool) -> f64 {
    let mut rng = rng();
    let drawn: Vec<_> = (0..100)
        .flat_map(|_| table.draw(at(1), &Caller::new(address(ASKER), &header), 8, false, &mut rng))
        .collect();
    assert!(drawn.len() > 700);
    drawn.iter().filter(|(entry, _)| test(entry)).count() as f64 / drawn.len() as f64
}

#[test]
fn a_draw_names_neither_the_asker_nor_anyone_twice_nor_anyone_without_room() {
    let mut table = pool_of(|host| (member(), if host < 4 { 30 } else { 0 }));
    let drawn = table.draw(at(1), &Caller::new(address(0), &member()), 16, false, &mut rng());
    let mut hosts: Vec<_> = drawn.iter().map(|(entry, _)| entry.token).collect();
    hosts.sort_unstable();
    assert_eq!(hosts, [1, 2, 3]);
}

#[test]
fn a_crowd_cannot_pile_onto_one_advert() {
    let (mut table, mut rng) = (pool_of(|host| (member(), if host == 0 { 20 } else { 0 })), rng());
    let draw = |_| table.draw(at(1), &Caller::new(address(ASKER), &member()), 1, true, &mut rng);
    assert!((2..=20).contains(&(0..100).flat_map(draw).count()));
}

#[test]
fn nobody_is_given_a_parent_that_its_nat_cannot_reach() {
    let mut table = pool_of(|host| {
        (RequestHeader { reach: Reach::ipv4(Nat::ALL[usize::from(host % 3)]), ..member() }, 30)
    });
    for nat in [Nat::Open, Nat::Cone, Nat::Symmetric] {
        assert_eq!(
            share(&mut table, RequestHeader { reach: Reach::ipv4(nat), ..member() }, |it| nat
                .can_reach(it.paths.reach.nat)),
            1.0
        );
    }
}

#[test]
fn most_parents_are_near_and_a_few_are_far() {
    let mut table =
        pool_of(|host| (RequestHeader { distance: (host % 2 * 60) as u8, ..member() }, 30));
    let near = share(&mut table, member(), |entry| entry.token % 2 == 0);
    assert!((0.65..0.99).contains(&near), "{near}");
}

#[test]
fn idle_uplinks_are_handed_out_before_busy_ones() {
    let mut table = pool_of(|host| (member(), if host % 2 == 0 { 45 } else { 5 }));
    assert!(share(&mut table, member(), |entry| entry.token % 2 == 0) > 0.7);
}

#[test]
fn a_viewer_that_misses_its_advert_is_not_handed_out_and_is_then_forgotten() {
    let mut table = pool_of(|_| (member(), 30));
    let overdue = at(0) + INTERVAL * 2;
    assert!(
        table
            .draw(overdue, &Caller::new(address(ASKER), &member()), 8, false, &mut rng())
            .is_empty()
    );
    announce(&mut table, at(60_000), 5, member(), 30);
    (0..60).for_each(|_| _ = table.sweep(at(60_000)));
    assert_eq!((table.totals().viewers, table.first_seen(address(5)).is_some()), (1, true));
}

#[test]
fn a_place_is_kept_only_for_the_token_that_it_was_given_to() {
    let (mut table, after_shedding) =
        (pool_of(|_| (member(), 0)), RequestHeader { token: 8, ..member() });
    assert!(table.contains(address(7), &RequestHeader { token: 7, ..member() }));
    assert!(!table.contains(address(7), &after_shedding));
    table.reserve(at(0), address(7), &after_shedding);
    assert!(table.contains(address(7), &after_shedding));
    assert_eq!((table.totals().viewers, table.totals().expected), (99, 1));
}

#[test]
fn the_totals_and_the_buckets_stay_true_through_any_comings_and_goings() {
    let (mut table, mut rng) = (PeerTable::of_viewers([7; 16], &AdmissionParams::DEFAULT), rng());
    // Each present viewer's uplink, and whether it has announced.
    let mut truth = BTreeMap::new();
    for _ in 0..5_000 {
        let (host, upload_lanes) = (rng.random_range(0..40u16), rng.random_range(0..100));
        let header =
            RequestHeader { upload_lanes: Some(upload_lanes), distance: rng.random(), ..member() };
        match rng.random_range(0..3) {
            0 => {
                table.reserve(
                    at(0),
                    address(host),
                    &RequestHeader { token: host.into(), ..header },
                );
                truth.entry(host).or_insert((upload_lanes, false));
            }
            1 => {
                announce(&mut table, at(0), host, header, upload_lanes / 4);
                truth.insert(host, (upload_lanes, true));
            }
            _ => {
                table.remove(address(host));
                truth.remove(&host);
            }
        }
        for (entry, _) in
            table.draw(at(0), &Caller::new(address(ASKER), &header), 1, true, &mut rng)
        {
            assert!(truth[&(entry.token as u16)].1);
        }
        let totals = table.totals();
        assert_eq!(totals.viewers, truth.values().filter(|it| it.1).count());
        assert_eq!(totals.viewers + totals.expected, truth.len());
        assert_eq!(totals.capacity, truth.values().map(|it| u64::from(it.0)).sum::<u64>());
    }
}

#[test]
fn a_tab_is_named_all_of_a_small_pool_however_far_and_the_roomiest_first() {
    let mut table = PeerTable::of_viewers([7; 16], &AdmissionParams::DEFAULT);
    for host in 0..8 {
        let header = RequestHeader { distance: host as u8 * 13, ..member() };
        announce(&mut table, at(0), host, header, 10 + host);
    }
    let tab = tab_address(&[0; 16], address(ASKER).ip());
    let drawn =
        table.draw(at(1), &Caller::new(tab, &RequestHeader::default()), 12, true, &mut rng());
    assert_eq!(drawn.iter().map(|(it, _)| it.token).collect::<Vec<_>>(), [7, 6, 5, 4, 3, 2, 1, 0]);
}

/// So many that some must share a print, about ten pairs.
#[test]
fn in_a_large_pool_nobody_is_taken_for_another() {
    let mut table = PeerTable::of_viewers([7; 16], &AdmissionParams::DEFAULT);
    let host = |nth: u32| (Ipv4Addr::from_bits(10 << 24 | nth), 7350).into();
    (0..300_000).for_each(|nth| table.reserve(at(0), host(nth), &member()));
    assert_eq!(table.totals().expected, 300_000);
    (0..300_000).step_by(2).for_each(|nth| table.remove(host(nth)));
    assert!((0..300_000).all(|nth| table.first_seen(host(nth)).is_some() == (nth % 2 == 1)));
}

#[test]
fn newcomers_testing_their_nats_do_not_use_up_the_open_parents() {
    let nat = |host| if host == 0 { Nat::Open } else { Nat::Cone };
    let mut table =
        pool_of(|host| (RequestHeader { reach: Reach::ipv4(nat(host)), ..member() }, 30));
    let cone = RequestHeader { reach: Reach::ipv4(Nat::Cone), ..member() };
    let newcomer = Caller { open_probes: 1, ..Caller::new(address(ASKER), &cone) };
    for _ in 0..50 {
        assert_eq!(table.draw(at(1), &newcomer, 1, true, &mut rng())[0].0.token, 0);
    }
}
