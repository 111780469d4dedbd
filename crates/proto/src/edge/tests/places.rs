//! Who keeps a place, at a server whose viewers ask once a second and fetch nothing.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;

use crate::edge::object::record_cost;
use crate::edge::ties::Ties;
use crate::edge::{
    Account, Admission, Budget, EdgeServer, EdgeTotal, ObjectMaker, Price, Purpose, Server, Side,
    Standing, Usage,
};
use crate::fixtures::*;
use crate::params::EdgeParams;
use crate::wire::{EdgeDecision, EdgeRequest, Place};
use crate::{Epoch, Instant, Rate, TimeDelta};

/// Room for nine viewers.
const BUDGET: Rate = Rate::kbps(26_000);
/// Under this one, nginx allows 1,160 requests a minute.
const LIMITED_BUDGET: Rate = Rate::kbps(30_000);
/// What a new rig has already made.
const BACKLOG: Usage = Usage { bytes: 2_250, requests: 2 };
const INSIDE: Range<u16> = 0..9;
const QUEUE: Range<u16> = 100..130;
const OFFICE: Range<u16> = 300..320;

struct Rig {
    now: Instant,
    server: EdgeServer,
    objects: ObjectMaker,
    epoch: Epoch,
    seq: u32,
    /// The rate of each rendition.
    rates: Vec<Rate>,
    /// What the cap has for leases on the origin's own port.
    own_room: Rate,
    /// What it has besides for those that have been promised.
    raises: Rate,
    /// See [`Price::excess`].
    excess: f64,
    /// What each viewer has been given.
    places: BTreeMap<u16, Place>,
    /// If it is one of a pair: its origin's budget, its own account there, and how that origin stands.
    pair: Option<(Budget, Account, Standing)>,
}

/// The viewers in `OFFICE` share one address.
fn address_of(viewer: u16) -> SocketAddr {
    if OFFICE.contains(&viewer) {
        (address(OFFICE.start).ip(), viewer).into()
    } else {
        address(viewer)
    }
}

fn server(now: Instant, budget: Option<Rate>) -> EdgeServer {
    let mut server = EdgeServer::new(&EdgeParams::DEFAULT, &key(), MAX_DELAY, now);
    server.budget = budget;
    server
}

impl Rig {
    fn empty(budget: Option<Rate>, own_room: Rate) -> Self {
        let (now, rates, places) = (at(0), vec![BITRATE], BTreeMap::new());
        let server = server(now, budget);
        let (epoch, raises, excess) = (EPOCH, Rate::ZERO, 0.0);
        let objects = ObjectMaker::new(&key(), MAX_DELAY);
        let mut rig = Self {
            now,
            server,
            objects,
            epoch,
            seq: 0,
            rates,
            own_room,
            raises,
            excess,
            places,
            pair: None,
        };
        rig.run(1, []);
        rig
    }

    /// The viewers `INSIDE` have been let in, in that order, and there is room for no more.
    fn full(budget: Option<Rate>) -> Self {
        let own_room = if budget.is_some() { Rate::ZERO } else { Rate::kbps(22_000) };
        let mut rig = Self::empty(budget, own_room);
        assert!(rig.run(10, [INSIDE, QUEUE]).into_iter().eq(INSIDE));
        rig
    }

    fn request(&self, viewer: u16, purpose: Option<Purpose>) -> EdgeRequest {
        EdgeRequest {
            holder: 0,
            server: Server::Edge,
            drawn: 0,
            requests: 0,
            unbilled_bytes: 0,
            unbilled_requests: 0,
            lost_bytes: 0,
            whole_stream: true,
            is_behind: false,
            purpose,
            waited: 0,
            place: self.places.get(&viewer).copied(),
            is_served: false,
        }
    }

    fn send(&mut self, viewer: u16, rendition: u8, request: EdgeRequest) -> bool {
        let caller = (address_of(viewer), viewer.into());
        let reply = self.server.on_request(self.now, caller, rendition, request);
        if reply.revoked.is_some() {
            self.give_back(viewer);
        }
        self.places.extend(reply.place.map(|place| (viewer, place)));
        matches!(reply.decision, EdgeDecision::Granted(_))
    }

    fn give_back(&mut self, viewer: u16) {
        self.places.remove(&viewer);
        self.send(viewer, 0, self.request(viewer, None));
    }

    /// In each second, these viewers ask in this order. Returns those who were granted in the last.
    fn run<const N: usize>(&mut self, seconds: u32, viewers: [Range<u16>; N]) -> Vec<u16> {
        let mut granted = Vec::new();
        for _ in 0..seconds {
            self.now += TimeDelta::secs(1);
            for (rendition, &rate) in (0..).zip(&self.rates) {
                let epoch = Epoch { rendition, ..self.epoch };
                let price = Price { rate, excess: self.excess, least: rate };
                for seq in self.seq..self.seq + 10 {
                    self.server.push(self.objects.push(&generation(epoch, seq, 100), price));
                }
            }
            self.seq += if self.rates.is_empty() { 0 } else { 10 };
            self.divide();
            let spare = self.own_room.less(self.server.own_leased());
            self.server.tick(self.now, spare, spare + self.raises);
            while let Some((_, notice)) = self.server.poll_notice() {
                self.give_back(notice.token as u16);
            }
            granted = viewers.clone().into_iter().flatten().collect();
            granted.retain(|&it| self.send(it, 0, self.request(it, Some(Purpose::NoPath))));
        }
        granted.sort();
        granted
    }

    /// An empty server with a second rendition, at this `share` of the first one's rate.
    fn with_ladder(budget: Rate, share: f64) -> Self {
        let mut rig = Self::empty(Some(budget), Rate::ZERO);
        rig.rates.push(BITRATE.scaled(share));
        (rig.server, rig.seq) = (server(rig.now, rig.server.budget), 0);
        rig.objects = ObjectMaker::new(&key(), MAX_DELAY);
        rig.run(1, []);
        rig
    }

    /// The viewer asks for the whole of a rendition.
    fn ask(&mut self, viewer: u16, rendition: u8) -> bool {
        self.send(viewer, rendition, self.request(viewer, Some(Purpose::NoPath)))
    }

    fn divide(&mut self) {
        let Some((budget, account, standing)) = &mut self.pair else { return };
        let whole = self.server.budget.unwrap_or_default();
        let unix_s = self.server.date(self.now);
        account.on_report(self.now, 0, Rate::ZERO, self.server.lease_use(self.now));
        budget.divide(
            self.now,
            Standing { whole, part: whole, unix_s, ..*standing },
            &mut [account],
        );
        self.server.set_admission(self.now, account.admission);
    }

    /// It is one of a pair, and has heard this of its `partners` leases, if anything.
    fn pair_up(&mut self, partners: Option<EdgeTotal>) {
        let side = if self.epoch == EPOCH { Side::Primary } else { Side::Standby };
        let mut account = Account::default();
        (account.is_heard, account.is_following, account.weight) = (true, true, 1.0);
        let (is_active, is_parted) = (side == Side::Primary, partners.is_none());
        let (whole, part) = Default::default();
        let standing =
            Standing { whole, part, unix_s: 0, is_active, is_parted, partners, confirmed: None };
        self.pair = Some((Budget::new(&EdgeParams::DEFAULT, side, self.now), account, standing));
        self.divide();
    }

    /// It has been in touch with the other origin, whose places came to `theirs`, and now loses it.
    fn part(&mut self, theirs: Rate) {
        self.pair_up(Some(EdgeTotal { places: theirs, others: Rate::ZERO }));
        let (_, _, standing) = self.pair.as_mut().unwrap();
        (standing.is_active, standing.is_parted) = (true, true);
        self.divide();
    }

    fn restart(&mut self) {
        (self.server, self.epoch, self.seq) = (server(self.now, self.server.budget), NEXT_EPOCH, 0);
        self.objects = ObjectMaker::new(&key(), MAX_DELAY);
        self.server.expect_places();
    }
}

#[test]
fn after_a_restart_places_are_kept_even_for_those_who_come_back_last() {
    for budget in [Some(BUDGET), None] {
        let mut rig = Rig::full(budget);
        rig.restart();
        assert_eq!(rig.run(15, [QUEUE, 0..2]), [0, 1]);
        assert!(rig.run(30, [QUEUE, INSIDE]).into_iter().eq(INSIDE));
    }
}

#[test]
fn a_place_is_kept_through_a_cut_and_goes_to_the_queue_in_the_end() {
    for budget in [Some(BUDGET), None] {
        let mut rig = Rig::full(budget);
        rig.run(30, [QUEUE, 1..9]);
        assert!(rig.run(1, [QUEUE, INSIDE]).into_iter().eq(INSIDE));
        rig.run(60, [QUEUE, 1..9]);
        assert!(rig.run(1, [INSIDE, QUEUE]).into_iter().eq((1..9).chain([QUEUE.start])));
    }
}

#[test]
fn a_place_is_kept_through_a_long_outage_of_the_encoder_for_those_who_wait() {
    for budget in [Some(BUDGET), None] {
        let mut rig = Rig::full(budget);
        rig.rates.clear();
        assert!(rig.run(120, [QUEUE, 1..9]).is_empty());
        rig.rates.push(BITRATE);
        assert!(rig.run(3, [QUEUE, 1..9]).into_iter().eq((1..9).chain([QUEUE.start])));
    }
}

#[test]
fn a_place_is_kept_through_a_step_down() {
    let mut rig = Rig::full(Some(BUDGET));
    rig.rates.push(BITRATE.scaled(0.5));
    rig.restart();
    rig.run(30, [INSIDE]);
    rig.send(8, 0, rig.request(8, None));
    for newcomer in QUEUE {
        rig.send(newcomer, 1, rig.request(newcomer, Some(Purpose::NoPath)));
    }
    assert!(rig.send(8, 1, EdgeRequest { holder: 1, ..rig.request(8, Some(Purpose::NoPath)) }));
}

#[test]
fn a_place_that_is_forged_or_borrowed_lets_nobody_in() {
    // A tenth lease would fit as a renewal, but not as a newcomer's.
    let mut rig = Rig::full(Some(BUDGET.scaled(1.06)));
    let borrowed = EdgeRequest { holder: 1, ..rig.request(0, Some(Purpose::NoPath)) };
    assert!(!rig.send(200, 0, borrowed));
    rig.restart();
    rig.run(1, []);
    let place = borrowed.place.map(|it| Place { seniority: 1, ..it });
    assert!(!rig.send(200, 0, EdgeRequest { place, ..borrowed }));
}

#[test]
fn when_the_cap_is_lowered_just_enough_of_the_newest_go_though_there_has_been_a_restart() {
    let mut rig = Rig::full(None);
    rig.restart();
    rig.run(10, [5..9, 0..5]);
    rig.own_room = Rate::kbps(10_000);
    rig.server.on_cap_lowered(rig.now, rig.own_room);
    assert_eq!(rig.server.own_leases().count(), 4);
    assert_eq!(rig.run(5, [QUEUE, 5..9, 0..5]), [0, 1, 2, 3]);
}

#[test]
fn when_the_cap_is_lowered_a_long_way_those_who_stay_miss_no_renewal() {
    let mut rig = Rig::full(None);
    rig.own_room = Rate::kbps(5_000);
    rig.server.on_cap_lowered(rig.now, rig.own_room);
    for second in 0..60 {
        assert_eq!(rig.run(1, [QUEUE, 2..9, 0..2]), [0, 1], "second {second}");
    }
}

#[test]
fn leases_that_were_all_taken_on_one_place_do_not_outlast_a_lowered_cap() {
    let mut rig = Rig::full(Some(BUDGET));
    rig.own_room = Rate::kbps(22_000);
    rig.run(1, [INSIDE]);
    let request = EdgeRequest { server: Server::Origin, ..rig.request(0, Some(Purpose::NoPath)) };
    for holder in 1..7 {
        assert!(rig.send(200 + holder, 0, EdgeRequest { holder: holder.into(), ..request }));
    }
    rig.server.on_cap_lowered(rig.now, Rate::kbps(7_500));
    assert_eq!(rig.server.own_leases().count(), 3);
}

#[test]
fn a_place_that_lapsed_long_ago_takes_no_viewers_lease_after_a_restart() {
    let mut rig = Rig::full(Some(BUDGET));
    let watching = 100..109;
    assert!(rig.run(120, [QUEUE]).into_iter().eq(watching.clone()));
    rig.restart();
    for _ in 0..30 {
        let granted = rig.run(1, [INSIDE, QUEUE]);
        assert!(granted.iter().copied().eq(watching.clone()), "the leases went to {granted:?}");
    }
}

#[test]
fn nor_after_a_long_outage_or_by_a_wrong_clock_when_every_place_seems_old() {
    for (outage, clock_error) in [(600, 0), (0, 3_600)] {
        let mut rig = Rig::full(Some(BUDGET));
        rig.run(120, [QUEUE]);
        rig.now += TimeDelta::secs(outage);
        rig.restart();
        rig.server.set_wall_clock(at(0), clock_error);
        assert!(rig.run(5, [INSIDE, 109..130, 100..109]).into_iter().eq(100..109));
    }
}

#[test]
fn when_the_edges_budget_is_lowered_the_newest_go_and_the_rest_miss_no_renewal() {
    let mut rig = Rig::full(Some(BUDGET));
    rig.server.budget = Some(BUDGET.scaled(0.5));
    for _ in 0..60 {
        assert_eq!(rig.run(1, [QUEUE, 4..9, 0..4]), [0, 1, 2, 3]);
    }
}

#[test]
fn when_the_stream_outgrows_the_leases_the_newest_go_and_the_rest_are_whole() {
    for budget in [Some(BUDGET), None] {
        let mut rig = Rig::full(budget);
        rig.rates[0] = BITRATE.scaled(2.0);
        assert_eq!(rig.run(15, [5..9, 0..5]), [0, 1, 2, 3]);
        assert!(rig.places.values().all(|it| it.rate > rig.rates[0]));
    }
}

#[test]
fn a_revoked_place_leaves_its_room_on_the_edge_once_its_holder_has_moved_to_the_origins_port() {
    let mut rig = Rig::full(Some(BUDGET));
    (rig.rates[0], rig.own_room) = (BITRATE.scaled(2.0), Rate::kbps(100_000));
    rig.server.tick(rig.now, rig.own_room, rig.own_room);
    let on_edge = |rig: &Rig| rig.server.stats(Server::Edge).leases[Purpose::NoPath as usize];
    let price = Price { rate: rig.rates[0], excess: 0.0, least: rig.rates[0] };
    rig.server.push(rig.objects.push(&generation(EPOCH, rig.seq, 100), price));
    rig.now += TimeDelta::secs(1);
    rig.server.tick(rig.now, rig.own_room, rig.own_room);
    // Browsers get no notices, so the newest asks as if its place stood.
    let request = rig.request(8, Some(Purpose::NoPath));
    let reply = rig.server.on_request(rig.now, (address_of(8), 8), 0, request);
    let EdgeDecision::Granted(grant) = reply.decision else { panic!("the cap has room") };
    assert!(grant.server == Server::Origin && grant.terms.duration < TimeDelta::secs(3));
    // That answer may be lost, and then it is still fetching from the edge.
    assert!(rig.send(8, 0, request));
    assert_eq!(on_edge(&rig), 9);
    assert!(rig.ask(8, 0));
    assert_eq!(on_edge(&rig), 8);
}

#[test]
fn an_edge_is_a_source_only_while_its_viewers_say_that_it_works() {
    let mut rig = Rig::full(Some(BUDGET));
    assert_eq!(rig.server.copies_at_edge(rig.now, Rate::ZERO), 0.0);
    rig.send(0, 0, EdgeRequest { is_served: true, ..rig.request(0, Some(Purpose::NoPath)) });
    rig.run(8, [1..5, 5..9]);
    assert!(rig.server.fill_rate(rig.now) > BITRATE);
    rig.run(3, [INSIDE]);
    assert_eq!(rig.server.fill_rate(rig.now), Rate::ZERO);
}

/// Five have places when the origins are parted, of whom those that have `moved` go to the standby.
/// Returns how many the first origin and the standby then serve, each with a queue of its own.
fn served_after_a_parting(moved: Range<u16>) -> [usize; 2] {
    let before = || {
        let mut rig = Rig::full(Some(BUDGET));
        let staying = 0..5;
        rig.run(60, [staying]);
        rig
    };
    let (mut first, mut standby) = (before(), before());
    let places = first.server.places_on_edge();
    first.part(Rate::ZERO);
    standby.restart();
    standby.part(places);
    [first.run(120, [moved.end..5, QUEUE]).len(), standby.run(120, [moved, 200..230]).len()]
}

#[test]
fn parted_origins_each_keep_the_places_that_come_to_them_and_half_of_the_rest() {
    for moved in [0, 2, 5] {
        let [first, standby] = served_after_a_parting(0..moved);
        let moved = usize::from(moved);
        assert!(first > 5 - moved && standby > moved, "{first} and {standby}");
        assert!(first + standby <= INSIDE.len(), "{first} and {standby}");
    }
}

#[test]
fn a_standby_that_takes_over_a_full_edge_fills_the_places_that_fall_free_whatever_the_clocks_say() {
    for (first_clock, standbys_clock) in [(0, 0), (3_600, 0), (0, 3_600)] {
        let mut rig = Rig::full(Some(BUDGET));
        rig.server.set_wall_clock(at(0), first_clock);
        rig.run(1, [INSIDE]);
        let places = rig.server.places_on_edge();
        rig.restart();
        rig.server.set_wall_clock(at(0), standbys_clock);
        rig.part(places);
        assert!(rig.run(5, [QUEUE, INSIDE]).into_iter().eq(INSIDE));
        assert!(rig.run(90, [QUEUE]).len() >= INSIDE.len() - 1);
    }
}

/// The standby cannot tell that the other is dead, and not granting the rest.
#[test]
#[should_panic = "known issue"]
fn an_origin_whose_partner_is_dead_uses_the_whole_of_its_edge() {
    let mut rig = Rig::empty(Some(BUDGET), Rate::ZERO);
    rig.part(Rate::ZERO);
    let served = rig.run(600, [INSIDE]).len();
    assert!(served >= INSIDE.len() / 2, "{served}");
    assert_eq!(served, INSIDE.len(), "known issue: half of the budget lies idle");
}

#[test]
fn an_origin_that_has_never_heard_its_partner_has_half_of_any_rise_in_the_budget() {
    let mut rig = Rig::empty(Some(BUDGET), Rate::ZERO);
    rig.pair_up(None);
    assert!(rig.run(10, [INSIDE]).is_empty());
    rig.server.budget = Some(BUDGET.scaled(3.0));
    assert!(rig.run(10, [INSIDE, QUEUE]).into_iter().eq(INSIDE));
}

/// It has no share on its disk, and the other may hold every place.
#[test]
#[should_panic = "known issue"]
fn an_origin_that_has_never_heard_its_partner_lets_newcomers_on_the_edge() {
    let mut rig = Rig::empty(Some(BUDGET), Rate::ZERO);
    rig.pair_up(None);
    assert!(!rig.run(600, [INSIDE]).is_empty(), "known issue: all of the budget lies idle");
}

#[test]
fn a_place_that_is_kept_is_not_given_away_as_the_first_lease() {
    let mut rig = Rig::empty(None, Rate::ZERO);
    rig.server.urgent_room = BITRATE.scaled(1.5);
    rig.raises = BITRATE.scaled(1.5);
    assert_eq!(rig.run(10, [0..1, QUEUE]), [0]);
    // It is cut off for longer than its lease lasts, which leaves the room free again.
    rig.server.urgent_room = BITRATE.scaled(1.5);
    rig.run(25, [QUEUE]);
    assert_eq!(rig.run(1, [QUEUE, 0..1]), [0]);
}

/// The share of `budget` that the places on the edge come to.
fn share_of(rig: &Rig, budget: Rate) -> f64 {
    rig.server.places_on_edge().ratio(budget)
}

#[test]
fn an_office_behind_one_address_keeps_a_third_of_the_edge_and_others_get_the_rest() {
    for budget in [24_000, 30_000, 90_000].map(Rate::kbps) {
        let mut rig = Rig::empty(Some(budget), Rate::ZERO);
        let inside = rig.run(60, [OFFICE]);
        assert!((0.2..=1.0 / 3.0).contains(&share_of(&rig, budget)), "{inside:?}");
        for _ in 0..60 {
            let granted = rig.run(1, [QUEUE, OFFICE]);
            assert!(granted.ends_with(&inside) && share_of(&rig, budget) > 0.8, "{granted:?}");
        }
    }
}

/// See journal 841.
#[test]
fn an_office_keeps_the_last_of_its_third_for_the_lowest_rendition() {
    let mut rig = Rig::with_ladder(Rate::kbps(90_000), 0.25);
    let mut granted = [0, 0];
    for viewer in OFFICE {
        let request = rig.request(viewer, Some(Purpose::NoPath));
        if let Some(rendition) = (0..2).find(|&it| rig.send(viewer, it, request)) {
            granted[usize::from(rendition)] += 1;
        }
    }
    assert!(granted[0] > 1 && granted[0] + granted[1] >= 16, "{granted:?}");
}

/// See journal 7720.
#[test]
fn an_office_that_has_its_third_is_lent_the_idle_cap_for_the_lowest_rendition_only() {
    let admitted = |rendition, copies: f64| {
        let mut rig = Rig::with_ladder(BUDGET, 0.25);
        (rig.own_room, rig.raises) = (Rate::ZERO, BITRATE.scaled(4.0));
        rig.run(1, []);
        rig.server.urgent_room = BITRATE.scaled(copies);
        OFFICE.filter(|&it| rig.send(it, rendition, rig.request(it, Some(Purpose::NoPath)))).count()
    };
    assert!(admitted(1, 2.0) > admitted(1, 0.0));
    assert_eq!(admitted(0, 2.0), admitted(0, 0.0));
}

/// By the figures in `docs/broadcaster/offices.md`.
#[test]
fn a_whole_office_is_served_by_a_budget_of_three_times_its_need_or_by_the_cap() {
    let need = Rate::kbps(3_300).scaled(OFFICE.len() as f64);
    let cap = BITRATE.scaled(2.0 * OFFICE.len() as f64);
    for (budget, own_room) in [(need.scaled(3.0), Rate::ZERO), (BUDGET, cap)] {
        let mut rig = Rig::empty(Some(budget), own_room);
        for _ in 0..60 {
            assert!(rig.run(1, [OFFICE]).into_iter().eq(OFFICE), "{budget:?}");
        }
    }
}

#[test]
#[should_panic = "known issue"]
fn an_office_has_no_more_than_a_third_of_the_edge_after_the_streams_rate_has_risen() {
    let budget = BUDGET.scaled(3.0);
    let mut rig = Rig::empty(Some(budget), Rate::ZERO);
    let inside = rig.run(10, [OFFICE]);
    rig.rates[0] = BITRATE.scaled(1.5);
    assert_eq!(rig.run(60, [OFFICE]), inside);
    let share = share_of(&rig, budget);
    assert!(share <= 1.0 / 3.0, "known issue: it has {share}");
}

#[test]
fn leases_that_a_busy_scene_has_raised_keep_out_nobody_for_whom_there_is_a_place() {
    let let_in = |is_behind| {
        // The scene runs at `BITRATE`, which is what the reserve is for.
        let mut rig = Rig::empty(Some(Rate::kbps(20_500)), Rate::ZERO);
        (rig.rates, rig.excess) = (vec![BITRATE.scaled(1.3_f64.recip())], 0.3);
        rig.run(1, [0..2, 2..4]);
        for viewer in 0..4 {
            let request = EdgeRequest { is_behind, ..rig.request(viewer, Some(Purpose::NoPath)) };
            assert!(rig.send(viewer, 0, request));
        }
        rig.run(1, [QUEUE]).len()
    };
    assert_eq!([let_in(false), let_in(true)], [2, 2]);
}

#[test]
fn an_edge_that_limits_requests_gets_no_more_viewers_than_those_can_feed() {
    // This is what nginx allows under `LIMITED_BUDGET`. A viewer makes about 60 at 500 kbit/s, and 115 from 1 Mbit/s.
    let limit = 1_160;
    for (kbps, requests_each) in [(500, 60), (1_000, 115), (2_000, 115)] {
        let mut rig = Rig::empty(Some(LIMITED_BUDGET), Rate::ZERO);
        (rig.rates, rig.server.request_limit) = (vec![Rate::kbps(kbps)], Some(limit));
        let requests = requests_each * rig.run(10, [QUEUE]).len() as u32;
        assert!((limit * 3 / 4..limit).contains(&requests), "{requests} at {kbps} kbit/s");
    }
}

#[test]
fn the_origin_lends_the_room_of_the_edges_copy_only_if_it_can_carry_all_who_are_there() {
    let carried = |copies: f64| {
        let mut rig = Rig::full(Some(BUDGET));
        rig.raises = BUDGET;
        rig.run(1, [INSIDE]);
        rig.server.lend(rig.now, BITRATE.scaled(copies * EdgeParams::DEFAULT.overhead));
        let fails_over = |&viewer: &u16| {
            let request = rig.request(viewer, Some(Purpose::NoPath));
            rig.send(viewer, 0, EdgeRequest { server: Server::Origin, ..request })
        };
        INSIDE.filter(fails_over).count()
    };
    assert_eq!([1.5, 3.5, 9.5].map(carried), [0, 2, 9]);
}

/// What neighbours have drawn counts for a while after they have left, which takes the office over its third.
#[test]
fn an_office_that_is_watching_keeps_its_quality_while_neighbours_come_and_go() {
    let mut rig = Rig::with_ladder(Rate::kbps(90_000), 0.25);
    let (first, neighbours) = (OFFICE.start..OFFICE.start + 4, OFFICE.start + 4..OFFICE.end);
    rig.run(30, [0..3, first.clone()]);
    for second in 0..30 {
        assert_eq!(rig.run(1, [0..3, first.clone()]).len(), 3 + first.len());
        neighbours.clone().for_each(|it| _ = rig.ask(it, 1));
        if second >= 20 {
            let leaver = neighbours.start + second - 20;
            rig.send(leaver, 1, EdgeRequest { drawn: u64::MAX, ..rig.request(leaver, None) });
        }
        let request = rig.request(first.start, Some(Purpose::NoPath));
        let reply = rig.server.on_request(rig.now, (address_of(first.start), 0), 0, request);
        assert_eq!(reply.best, Some(0));
    }
}

#[test]
#[should_panic = "known issue"]
fn a_viewer_whom_the_edge_has_failed_is_told_to_step_down_only_if_the_origin_could_then_carry_it() {
    let named = |copies: f64| {
        let mut rig = Rig::with_ladder(BUDGET, 0.25);
        rig.run(5, [0..1, 1..2]);
        rig.server.urgent_room = BITRATE.scaled(copies);
        let request = rig.request(0, Some(Purpose::NoPath));
        let request = EdgeRequest { server: Server::Origin, ..request };
        let reply = rig.server.on_request(rig.now, (address_of(0), 0), 0, request);
        assert_eq!(reply.decision, EdgeDecision::Full);
        reply.best
    };
    assert_eq!(named(0.5), Some(1));
    assert_eq!(named(0.1), Some(0), "known issue: it is sent down for nothing");
}

/// A viewer makes about 115 requests a minute at this rate, so the limit feeds ten.
#[test]
fn an_edge_that_tells_of_its_limit_after_a_crowd_has_come_keeps_the_first_whom_it_can_feed() {
    for early in [5, 9, 18] {
        let mut rig = Rig::empty(Some(LIMITED_BUDGET), Rate::ZERO);
        rig.rates = vec![Rate::kbps(1_000)];
        let first = 0..early;
        assert!(rig.run(1, [first.clone()]).len() >= usize::from(early.min(16)));
        rig.server.request_limit = Some(1_160);
        for _ in 0..30 {
            let granted = rig.run(1, [QUEUE, first.clone()]);
            assert!(granted.starts_with(&Vec::from_iter(0..early.min(9))), "{granted:?}");
            assert!(granted.len() <= 10, "{granted:?}");
        }
        assert_eq!(rig.run(1, [QUEUE, first]).len(), 9);
    }
}

#[test]
fn a_budget_that_is_raised_without_the_edges_limit_lets_in_no_more_than_that_can_feed() {
    // This is what nginx allows under `LIMITED_BUDGET`. A viewer makes about 300 at 6 Mbit/s.
    let mut rig = Rig::empty(Some(LIMITED_BUDGET.scaled(3.0)), Rate::ZERO);
    (rig.rates, rig.server.request_limit) = (vec![Rate::kbps(6_000)], Some(1_160));
    assert_eq!(rig.run(10, [QUEUE]).len(), 3);
}

/// A viewer makes about 60 requests a minute at the first rate, and 115 at the second.
#[test]
fn when_a_slow_stream_outgrows_the_edges_limit_on_requests_the_newest_go() {
    let mut rig = Rig::empty(Some(LIMITED_BUDGET), Rate::ZERO);
    (rig.rates, rig.server.request_limit) = (vec![Rate::kbps(500)], Some(1_160));
    assert!(rig.run(10, [QUEUE]).len() > 10);
    rig.rates[0] = Rate::kbps(1_000);
    let served = rig.run(60, [QUEUE]).len();
    assert!(served <= 10, "{served} have places");
}

/// A viewer may have a second lease in order to step down, and need not give the first one back.
#[test]
#[should_panic = "known issue"]
fn a_network_that_pretends_to_step_down_has_no_more_than_a_third_of_the_edge() {
    let budget = BUDGET.scaled(3.0);
    let mut rig = Rig::with_ladder(budget, 0.75);
    for _ in 0..60 {
        for viewer in rig.run(1, [OFFICE]) {
            let request = rig.request(viewer, Some(Purpose::NoPath));
            let place = request.place.unwrap();
            rig.send(viewer, 1, EdgeRequest { holder: 1, ..request });
            rig.places.insert(viewer, place);
        }
    }
    let share = share_of(&rig, budget);
    assert!(share <= 1.0 / 3.0, "known issue: it has {share}");
}

#[test]
fn between_reports_a_place_is_billed_for_the_video_that_is_made() {
    let mut rig = Rig::empty(Some(BUDGET), Rate::ZERO);
    rig.send(0, 0, rig.request(0, Some(Purpose::NoPath)));
    let lengths = [[100; 8], [30_000; 8]].concat();
    let made =
        Vec::from_iter((rig.seq..).zip(lengths).map(|(seq, len)| generation(EPOCH, seq, len)));
    made.iter().for_each(|it| rig.server.push(rig.objects.push(it, Price::default())));
    let bytes = made.iter().map(|it| record_cost(it.manifest()) as u64).sum();
    assert_eq!(rig.server.stats(Server::Edge).usage, BACKLOG + Usage { bytes, requests: 4 });
}

#[test]
fn what_was_fetched_between_two_runs_is_billed_once_and_only_as_far_as_a_place_allows() {
    let mut rig = Rig::full(Some(BUDGET));
    rig.restart();
    rig.run(1, []);
    let mut claim = |viewer, (unbilled_bytes, unbilled_requests)| {
        let before = rig.server.stats(Server::Edge).usage;
        let request = rig.request(viewer, Some(Purpose::NoPath));
        rig.send(viewer, 0, EdgeRequest { unbilled_bytes, unbilled_requests, ..request });
        rig.server.stats(Server::Edge).usage.less(before)
    };
    assert_eq!(claim(0, (500_000, 7)), Usage { bytes: 500_000, requests: 7 });
    assert_eq!(claim(0, (500_000, 7)), Usage::default());
    assert_eq!(claim(QUEUE.start, (500_000, 7)), Usage::default());
    let lie = claim(1, (u32::MAX, u32::MAX));
    assert!(lie.bytes < BITRATE.bytes_in(TimeDelta::secs(90)) && lie.requests < 4_000, "{lie:?}");
}

#[test]
fn a_viewer_is_not_offered_a_better_rendition_that_lags() {
    let offered = |lower_ahead_by: u32| {
        let mut rig = Rig::with_ladder(BUDGET, 0.25);
        let (epoch, rate) = (Epoch { rendition: 1, ..EPOCH }, rig.rates[1]);
        for seq in rig.seq..rig.seq + lower_ahead_by {
            let price = Price { rate, excess: 0.0, least: rate };
            rig.server.push(rig.objects.push(&generation(epoch, seq, 100), price));
        }
        let request = rig.request(0, Some(Purpose::NoPath));
        rig.server.on_request(rig.now, (address_of(0), 0), 1, request).best
    };
    assert_eq!([2, 40].map(offered), [Some(0), Some(1)]);
}

#[test]
fn a_viewer_that_has_turned_to_the_origin_is_billed_no_further_at_the_edge() {
    let mut rig = Rig::empty(Some(BUDGET), BUDGET);
    let mut ask = |server, drawn, lost_bytes| {
        let request = rig.request(0, Some(Purpose::NoPath));
        assert!(rig.send(0, 0, EdgeRequest { server, drawn, lost_bytes, ..request }));
        let billed = rig.server.stats(Server::Edge).usage.bytes;
        rig.run(1, []);
        billed
    };
    assert_eq!(ask(Server::Edge, 0, 0), BACKLOG.bytes);
    assert_eq!(ask(Server::Origin, 5_000, 2_000), 3_000);
    assert_eq!(ask(Server::Origin, 9_000, 2_000), 3_000);
    assert_eq!(ask(Server::Edge, 20_000, 2_500), 3_000);
    assert_eq!(ask(Server::Edge, 21_000, 2_500), 4_000);
}

#[test]
fn a_lost_trackers_viewer_is_billed_for_the_time_since_that_was_heard() {
    let mut rig = Rig::empty(Some(BUDGET), Rate::ZERO);
    rig.send(0, 0, rig.request(0, Some(Purpose::NoPath)));
    rig.server = server(at(0), Some(BUDGET));
    rig.server.set_place_keys((&key()).into(), 1);
    rig.run(4, []);
    let lost_for = Some(TimeDelta::secs(2));
    rig.server
        .set_admission(rig.now, Admission { lost_for, is_shared: true, ..Admission::alone() });
    assert!(rig.send(0, 0, rig.request(0, Some(Purpose::NoPath))));
    let bytes = 20 * record_cost(generation(EPOCH, 1, 100).manifest()) as u64;
    let billed = rig.server.stats(Server::Edge).usage;
    assert!(
        billed.bytes.abs_diff(bytes) < bytes / 20 && billed.requests == 5,
        "{billed:?} {bytes}"
    );
}

fn repair(rig: &Rig, viewer: u16, whole_stream: bool) -> EdgeRequest {
    EdgeRequest { whole_stream, ..rig.request(viewer, Some(Purpose::Repair)) }
}

#[test]
fn a_repair_takes_the_room_that_is_kept_for_repairs_and_not_the_last_place() {
    let mut rig = Rig::empty(Some(BUDGET), Rate::ZERO);
    let mut inside = Vec::new();
    for _ in 0..15 {
        assert!([500, 501].into_iter().all(|it| rig.send(it, 0, repair(&rig, it, false))));
        inside = rig.run(1, [INSIDE, QUEUE]);
    }
    assert!(inside.into_iter().eq(INSIDE));
}

#[test]
fn a_member_that_needs_more_than_a_repair_gets_some_of_what_a_full_edge_has_left() {
    let mut rig = Rig::full(Some(BUDGET));
    let [part, more] = [false, true].map(|whole_stream| {
        let request = repair(&rig, 500, whole_stream);
        match rig.server.on_request(rig.now, (address(500), 0), 0, request).decision {
            EdgeDecision::Granted(grant) => grant.terms.rate,
            _ => Rate::ZERO,
        }
    });
    assert!(part > Rate::ZERO && more > part.scaled(2.0), "{part:?}, and then {more:?}");
}

#[test]
fn a_tracker_wants_room_for_as_long_as_one_whom_it_refused_may_take_to_ask_again() {
    let mut rig = Rig::full(Some(BUDGET));
    let request = EdgeRequest { waited: u8::MAX, ..rig.request(500, Some(Purpose::NoPath)) };
    assert!(!rig.send(500, 0, request));
    let wants_room = [37, 3].map(|seconds| {
        rig.run(seconds, [INSIDE]);
        rig.server.lease_use(rig.now).is_refusing
    });
    assert_eq!(wants_room, [true, false]);
}

#[test]
fn parted_origins_keep_to_the_budget_though_viewers_move_between_them() {
    let [mut one, mut other] = [false, true].map(|is_later| {
        let mut rig = Rig::empty(Some(BUDGET), Rate::ZERO);
        if is_later {
            rig.restart();
            rig.epoch.nonce |= 1 << 63;
        }
        rig.part(Rate::ZERO);
        rig
    });
    assert!(one.run(6, [INSIDE]).len() + other.run(6, [QUEUE]).len() <= INSIDE.len());
    other.places.append(&mut one.places);
    let served = one.run(60, [QUEUE]).len() + other.run(60, [INSIDE, QUEUE]).len();
    assert!(served <= INSIDE.len(), "{served} have places");
}

#[test]
fn a_tracker_that_changes_sides_keeps_no_place_that_the_side_it_left_has_renewed_since() {
    let tied_to = |side, pool| {
        let mut ties = Ties::new(side, 0, true);
        ties.begin_by(0);
        Admission { ties: Some(ties), pool, ..Admission::alone() }
    };
    let [mut tracker, mut origin] = [(); 2].map(|()| Rig::empty(Some(BUDGET), Rate::ZERO));
    tracker.server.set_place_keys((&key()).into(), 1);
    for rig in [&mut tracker, &mut origin] {
        rig.server.set_admission(rig.now, tied_to(Side::Primary, BUDGET));
    }
    assert_eq!(tracker.run(3, [0..1, 1..2]), [0, 1]);
    tracker.server.set_admission(tracker.now, tied_to(Side::Standby, Rate::ZERO));
    origin.run(3, []);
    origin.places.insert(0, tracker.places[&0]);
    assert!(origin.run(3, [0..1, 0..0]).contains(&0));
    tracker.places.append(&mut origin.places);
    tracker.run(3, []);
    assert_eq!(tracker.run(1, [0..1, 1..2]), [1]);
}

#[test]
fn a_holder_comes_back_to_the_edge_from_the_origins_port_though_no_newcomer_would_fit() {
    let mut rig = Rig::full(Some(BUDGET));
    (rig.own_room, rig.excess) = (Rate::kbps(4_000), 0.3);
    let others = 0..8;
    for _ in 0..20 {
        rig.run(1, [others.clone()]);
        let request =
            EdgeRequest { server: Server::Origin, ..rig.request(8, Some(Purpose::NoPath)) };
        assert!(rig.send(8, 0, request));
    }
    rig.run(1, [INSIDE]);
    assert_eq!(rig.places[&8].server, Server::Edge);
}

#[test]
fn a_quick_start_is_billed_for_its_backlog_until_it_reports() {
    let mut rig = Rig::empty(Some(BUDGET), Rate::ZERO);
    let request = rig.request(0, Some(Purpose::Start));
    assert!(rig.send(0, 0, request));
    assert_eq!(rig.server.stats(Server::Edge).usage, BACKLOG);
    rig.send(0, 0, EdgeRequest { purpose: None, drawn: 700, requests: 0, ..request });
    assert_eq!(rig.server.stats(Server::Edge).usage, Usage { bytes: 700, requests: 0 });
}

#[test]
fn a_holder_that_left_a_paused_tracker_is_billed_there_up_to_the_pause() {
    let mut rig = Rig::empty(Some(BUDGET), Rate::ZERO);
    assert!(rig.send(0, 0, rig.request(0, Some(Purpose::NoPath))));
    rig.run(4, []);
    let at_pause = rig.server.stats(Server::Edge).usage;
    rig.server.note_absence(rig.now);
    rig.run(60, []);
    assert_eq!(rig.server.stats(Server::Edge).usage, at_pause);
}

#[test]
#[should_panic = "known issue"]
fn one_liar_cannot_have_the_origin_count_on_an_edge_that_fails_everyone_else() {
    let mut rig = Rig::empty(Some(BUDGET), Rate::ZERO);
    rig.run(20, [1..3, 3..5]);
    assert_eq!(rig.server.room(rig.now), Rate::ZERO);
    for _ in 0..2 {
        rig.send(0, 0, EdgeRequest { is_served: true, ..rig.request(0, Some(Purpose::NoPath)) });
    }
    assert!(rig.server.room(rig.now) == Rate::ZERO, "known issue: its word is taken");
}

/// A full edge whose places are priced by nginx's limit. Returns who has them.
fn full_by_requests() -> (Rig, Vec<u16>) {
    let mut rig = Rig::empty(Some(LIMITED_BUDGET), Rate::ZERO);
    (rig.rates, rig.server.request_limit) = (vec![Rate::kbps(1_000)], Some(1_160));
    let inside = rig.run(10, [QUEUE]);
    assert_eq!(inside.len(), 9);
    (rig, inside)
}

#[test]
fn a_raised_budget_lets_nobody_in_until_the_edge_has_its_new_limit_and_puts_nobody_out() {
    let (mut rig, inside) = full_by_requests();
    rig.server.budget = Some(LIMITED_BUDGET.scaled(2.0));
    for _ in 0..30 {
        assert_eq!(rig.run(1, [200..230, QUEUE]), inside);
    }
    rig.server.request_limit = Some(2 * 1_160);
    let granted = rig.run(30, [200..230, QUEUE]);
    assert!(granted.starts_with(&inside) && granted.len() >= 18, "{granted:?}");
}

#[test]
fn a_limit_that_a_new_origin_has_yet_to_hear_takes_no_place_when_it_is_told_again() {
    let (mut rig, inside) = full_by_requests();
    rig.server.request_limit = None;
    rig.run(1, []);
    let mut admission = Admission { pool: LIMITED_BUDGET.scaled(0.5), ..Admission::alone() };
    admission.elsewhere.unseen = rig.server.places_on_edge();
    rig.server.set_admission(rig.now, admission);
    rig.server.request_limit = Some(1_160);
    assert_eq!(rig.run(3, [QUEUE]), inside);
}

#[test]
fn a_tracker_keeps_its_places_through_an_outage_in_which_it_could_answer_nobody() {
    let mut rig = Rig::empty(Some(BUDGET), Rate::ZERO);
    rig.server.set_place_keys((&key()).into(), 1);
    assert!(rig.run(30, [INSIDE, QUEUE]).into_iter().eq(INSIDE));
    let rates = std::mem::take(&mut rig.rates);
    rig.server.on_cut_off();
    rig.run(90, []);
    (rig.rates, rig.epoch, rig.seq) = (rates, NEXT_EPOCH, 0);
    rig.objects = ObjectMaker::new(&key(), MAX_DELAY);
    rig.server.set_admission(rig.now, Admission::alone());
    assert!(rig.run(1, [QUEUE]).is_empty());
    assert!(rig.run(1, [QUEUE, INSIDE]).into_iter().eq(INSIDE));
    // Once it answers again, an absence counts as ever.
    assert_eq!(rig.run(60, [QUEUE]).len(), INSIDE.len());
}

#[test]
fn a_holder_that_comes_back_to_its_running_lease_has_the_other_trackers_ended() {
    let [mut first, mut spare] = [1, 2].map(|grantor| {
        let mut rig = Rig::empty(Some(BUDGET), Rate::ZERO);
        rig.server.set_place_keys((&key()).into(), grantor);
        rig.server.set_admission(rig.now, Admission { is_shared: true, ..Admission::alone() });
        rig
    });
    assert!(first.ask(0, 0));
    spare.places = first.places.clone();
    assert!(spare.ask(0, 0));
    first.places = spare.places.clone();
    assert!(first.ask(0, 0));
    assert!(first.server.claimed_places.remove(&first.places[&0].seniority));
    assert!(first.ask(0, 0) && first.server.claimed_places.is_empty());
}

#[test]
fn those_who_have_waited_through_a_break_with_a_restart_in_it_have_its_first_video() {
    let mut rig = Rig::full(Some(BUDGET));
    let rates = std::mem::take(&mut rig.rates);
    rig.restart();
    rig.run(90, [INSIDE]);
    rig.rates = rates;
    assert!(rig.run(1, [QUEUE, INSIDE]).into_iter().eq(INSIDE));
}
