use std::collections::BTreeSet;

use crate::fixtures::{address, at};
use crate::params::OriginSlotParams;
use crate::prefix::Principal;
use crate::slot_holder::SlotHolder;
use crate::tracker::origin_slots::{OriginOffer, OriginSlots};
use crate::tracker::prefix_totals::Summary;
use crate::tuning::{STRONG, TICK};
use crate::{ConnectionId, Instant, PeerKey, TimeDelta};

const SLOTS: usize = 16;

/// An origin whose invitations are all taken up at once.
struct Lottery {
    slots: OriginSlots,
    /// Each child's host, which is also its connection's number, and its claim.
    children: Vec<(u16, u16)>,
    starved_share: f64,
    is_sending: bool,
    top_up: u32,
    age: TimeDelta,
    now: Instant,
}

fn prefix(host: u16) -> Principal {
    Principal::of(address(host))
}

impl Lottery {
    fn new() -> Self {
        let slots = OriginSlots::new(&OriginSlotParams::DEFAULT, [3; 16], at(0));
        Self {
            slots,
            children: Vec::new(),
            starved_share: 0.0,
            is_sending: true,
            top_up: 0,
            age: TimeDelta::secs(60),
            now: at(0),
        }
    }

    /// For `seconds`, each of `viewers`, with its claim, calls at every tick.
    fn run(&mut self, seconds: i64, viewers: &[(u16, u16)]) -> BTreeSet<u16> {
        let end = self.now + TimeDelta::secs(seconds);
        while self.now < end {
            self.tick();
            for &(host, lanes) in viewers {
                if self.slots.invite(self.now, prefix(host), lanes, self.age).is_some() {
                    self.slots.on_connected(prefix(host));
                    self.children.push((host, lanes));
                }
            }
        }
        self.tick();
        self.children.iter().map(|it| it.0).collect()
    }

    fn tick(&mut self) {
        self.now += TICK;
        let offer = OriginOffer {
            lane_price: crate::Rate::ZERO,
            others_relay_share: 0.0,
            withheld: 0,
            for_top_ups: 0,
            excess: Default::default(),
            present_excess: 0.0,
            copies_at_edge: 0.0,
            key: PeerKey([1; 32]),
            capacity: 128,
            room: 0,
            slots: SLOTS,
            is_queue_full: false,
            is_sending: self.is_sending,
            top_up: self.top_up,
        };
        let holders =
            self.children.iter().zip(0..).map(|(&(host, upload_lanes), conn)| SlotHolder {
                conn: ConnectionId(conn),
                address: address(host),
                prefix: prefix(host),
                upload_lanes,
                has_slot: true,
                is_discredited: false,
            });
        let (starved_share, strong_uplink) = (self.starved_share, STRONG.into());
        let audience = Summary { starved_share, strong_uplink, ..Summary::default() };
        let mut holders: Vec<_> = holders.collect();
        self.slots.tick(self.now, offer, &mut holders, audience);
        let has_slot = |conn| holders.iter().any(|it| it.conn == conn && it.has_slot);
        let mut conns = (0..).map(ConnectionId);
        self.children.retain(|_| has_slot(conns.next().unwrap()));
    }
}

fn strong(hosts: std::ops::Range<u16>) -> Vec<(u16, u16)> {
    hosts.map(|host| (host, STRONG)).collect()
}

#[test]
fn coming_first_asking_often_and_boasting_win_a_prefix_no_more_than_its_share() {
    let mut lottery = Lottery::new();
    let squatters: Vec<_> = (0..20).map(|host| (host, u16::MAX)).cycle().take(200).collect();
    lottery.run(2, &squatters);
    lottery.run(60, &[squatters, strong(20..400)].concat());
    let squatting = lottery.children.iter().filter(|it| it.0 < 20).count();
    assert!(lottery.children.len() >= SLOTS && squatting <= 3, "{:?}", lottery.children);
}

#[test]
fn strong_uplinks_win_most_slots_and_then_keep_them() {
    let mut lottery = Lottery::new();
    let viewers: Vec<_> =
        (0..400).map(|host| (host, if host < 100 { STRONG } else { 20 })).collect();
    let winners = lottery.run(60, &viewers);
    assert!(winners.iter().filter(|&&host| host >= 100).count() <= 2, "{winners:?}");
    assert_eq!(lottery.run(20, &viewers), winners);
}

#[test]
fn the_slots_are_drawn_again_if_the_audience_starves_but_not_if_there_is_nothing_to_send() {
    let (mut lottery, viewers) = (Lottery::new(), strong(0..400));
    let first = lottery.run(60, &viewers);
    (lottery.starved_share, lottery.is_sending) = (0.9, false);
    assert_eq!(lottery.run(10, &viewers), first);
    lottery.is_sending = true;
    assert!(lottery.run(7, &viewers).intersection(&first).count() <= 4);
}

#[test]
fn newcomers_displace_no_child_and_others_only_a_few_at_a_time() {
    let mut lottery = Lottery::new();
    let first = lottery.run(2, &strong(0..SLOTS as u16));
    lottery.age = TimeDelta::secs(1);
    assert_eq!(lottery.run(10, &strong(0..400)), first);
    lottery.age = TimeDelta::secs(60);
    assert!((1..=SLOTS / 2).contains(&lottery.run(3, &strong(0..400)).difference(&first).count()));
}

#[test]
fn a_full_origin_accepts_only_those_that_it_invited() {
    let mut lottery = Lottery::new();
    lottery.run(2, &strong(0..100));
    assert!(!lottery.slots.is_expected(prefix(500)));
    lottery.slots.expect(lottery.now, prefix(500));
    assert!(lottery.slots.is_expected(prefix(500)));
    lottery.slots.on_connected(prefix(500));
    assert!(!lottery.slots.is_expected(prefix(500)));
}

#[test]
fn weak_viewers_alone_fill_every_slot() {
    let weak: Vec<_> = (0..SLOTS as u16).map(|host| (host, 5)).collect();
    assert_eq!(Lottery::new().run(1, &weak).len(), SLOTS);
}

#[test]
fn one_prefix_that_says_it_lags_cannot_use_up_the_offer_of_top_ups() {
    let mut lottery = Lottery { top_up: 40, ..Lottery::new() };
    for _ in 0..2 {
        lottery.tick();
        let slots = &mut lottery.slots;
        let to_one = (0..1_000).filter(|_| slots.take_top_up(prefix(66))).count();
        assert_eq!(to_one, 10, "an office alone is still offered all of it");
        assert_eq!(slots.top_up(), 32, "a whole stream is left for a viewer with no other path");
        assert_eq!((100..200).filter(|&host| slots.take_top_up(prefix(host))).count(), 8);
    }
}
