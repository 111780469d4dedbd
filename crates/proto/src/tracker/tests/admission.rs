use crate::fixtures::{BITRATE, MAX_DELAY, address, at};
use crate::origin::Smoother;
use crate::params::{AdmissionParams, SeedingParams};
use crate::prefix::Principal;
use crate::tracker::admission::{Admission, OwnUpload};
use crate::tracker::prefix_totals::{Claims, MAX_CLAIM, PrefixTotals};
use crate::tracker::shortage::{Member, Shortage};
use crate::tuning::{LANES, TICK};
use crate::wire::{RequestHeader, ScreenReport};
use crate::{Instant, TimeDelta};

const PARAMS: &AdmissionParams = &AdmissionParams::DEFAULT;
const STREAM: u16 = LANES as u16;
/// Hosts below this are the honest audience's prefixes.
const VIEWERS: u16 = 4_000;
const NEWCOMER: u16 = 9_000;
const CROWD: u16 = 9_001;

struct Swarm {
    admission: Admission,
    shortage: Shortage,
    totals: PrefixTotals,
    own: OwnUpload,
    /// The origin's. It is sent a scene of [`OwnUpload::present`], and says whether its queue is full.
    smoother: Smoother,
    now: Instant,
}

fn prefix(host: u16) -> Principal {
    Principal::of(address(host))
}

fn header(upload_lanes: u16, age_s: u16) -> RequestHeader {
    RequestHeader { upload_lanes: Some(upload_lanes), age_s, ..RequestHeader::default() }
}

impl Swarm {
    fn empty() -> Self {
        let own = OwnUpload { capacity: LANES.into(), ..OwnUpload::default() };
        Self {
            admission: Admission::new(PARAMS),
            shortage: Shortage::new(PARAMS),
            totals: PrefixTotals::new(PARAMS),
            own,
            smoother: Smoother::new(&SeedingParams::DEFAULT, MAX_DELAY),
            now: at(0),
        }
    }

    /// Its viewers need this share of their upload. If `lagging`, half of them say that they are.
    fn loaded(load: f64, lagging: bool) -> Self {
        let mut swarm = Self::empty();
        let capacity = (10.0 * f64::from(LANES) / load) as u32;
        let room = (f64::from(capacity) * (PARAMS.usable_share - load)).max(0.0) as u32;
        // Ten viewers share each prefix, so that loads can be set finely.
        for host in 0..VIEWERS {
            let lagging = if lagging { 5 } else { 0 };
            swarm.totals.add(
                prefix(host),
                Claims {
                    on_edge: 0,
                    viewers: 10,
                    capacity,
                    squares: capacity * capacity / 10,
                    room,
                    lagging,
                    starved: 0,
                    untried: 0,
                },
            );
        }
        swarm.wait(TICK);
        swarm
    }

    fn wait(&mut self, span: TimeDelta) {
        let end = self.now + span;
        while self.now < end {
            self.totals.tick(self.now);
            self.smoother.set_limit(BITRATE, Some(self.shortage.bearable_excess()));
            self.smoother.schedule(self.now, BITRATE.scaled(1.0 + self.own.present).bytes_in(TICK));
            self.own.is_queue_full = self.smoother.is_filling_up();
            self.admission.tick(self.now, self.own, TimeDelta::secs(2));
            // In each second of the last ten minutes, as many were let in who upload nothing. They are half of all.
            let (now, weight) = (self.now, 10.0 * f64::from(VIEWERS) / 600.0 / 2.0);
            let member = |age_s| Member {
                admitted: now - TimeDelta::secs(age_s),
                upload_lanes: 0,
                weight,
                believed_share: 1.0,
            };
            self.shortage.tick(now, &self.totals, self.own, false, (0..600).map(member));
            self.now += TICK;
        }
    }

    /// Waits until 400 ms after the origin's queue has filled, which must take less than `longest`.
    /// Nobody is beyond capacity before it has.
    fn fill_queue(&mut self, longest: TimeDelta) {
        let end = self.now + longest;
        while !self.own.is_queue_full {
            assert!(self.now < end && self.beyond_capacity() == 0.0, "at {:?}", self.now);
            self.wait(TICK);
        }
        self.wait(TimeDelta::millis(400));
        assert!(self.now <= end);
    }

    /// Twenty prefixes each claim 2,000 viewers like this one.
    fn with_sybils(mut self, claims: Claims) -> Self {
        for host in CROWD..CROWD + 20 {
            (0..2_000).for_each(|_| _ = self.totals.add(prefix(host), claims));
        }
        self.wait(TimeDelta::secs(1));
        self
    }

    fn admits(&self, header: RequestHeader) -> bool {
        self.admission.has_room(prefix(NEWCOMER), &header, &self.totals)
    }

    fn sheds(&self, header: RequestHeader) -> bool {
        self.shortage.sheds(self.now, prefix(0), &header, &self.totals)
    }

    /// The share of its viewers that the cutoff covers.
    fn beyond_capacity(&self) -> f64 {
        self.shortage.cutoff(self.now).map_or(0.0, |it| f64::from(it.age_ms) / 600e3 / 2.0)
    }
}

const STARVING: Claims = Claims {
    viewers: 1,
    on_edge: 0,
    capacity: 0,
    squares: 0,
    room: 0,
    lagging: 1,
    starved: 1,
    untried: 0,
};
const BOASTING: Claims = {
    let lanes = MAX_CLAIM as u32;
    Claims {
        viewers: 1,
        on_edge: 0,
        capacity: lanes,
        squares: lanes * lanes,
        room: lanes,
        lagging: 0,
        starved: 0,
        untried: 0,
    }
};

#[test]
fn a_weak_viewer_is_let_in_only_while_there_is_upload_to_spare() {
    assert!(Swarm::loaded(PARAMS.usable_share - 0.03, false).admits(header(0, 0)));
    assert!(!Swarm::loaded(PARAMS.usable_share + 0.01, false).admits(header(0, 0)));
}

#[test]
fn the_last_places_go_to_the_stronger_and_to_those_who_have_waited() {
    let nearly_full = Swarm::loaded(PARAMS.usable_share, false);
    assert!(!nearly_full.admits(header(0, 0)));
    assert!(nearly_full.admits(header(STREAM, 0)));
    assert!(nearly_full.admits(header(0, 60)));
    let full = Swarm::loaded(PARAMS.usable_share + PARAMS.priority_share + 0.01, false);
    assert!(!full.admits(header(0, u16::MAX)));
}

#[test]
fn a_viewer_that_brings_more_than_it_takes_is_let_into_any_swarm() {
    assert!(Swarm::loaded(2.0, true).admits(header(3 * STREAM, 0)));
}

#[test]
fn a_lagging_swarm_takes_no_weak_viewer_whatever_upload_it_declares() {
    assert!(!Swarm::loaded(0.8, true).admits(header(0, 0)));
}

#[test]
fn the_smallest_origin_admits_one_viewer() {
    let mut swarm = Swarm::empty();
    swarm.wait(TICK);
    assert!(swarm.admits(header(0, 0)));
    swarm.totals.add(prefix(0), Claims { viewers: 1, on_edge: 0, ..Claims::default() });
    assert!(!swarm.admits(header(0, 0)));
}

/// A swarm whose viewers have all just come, with these uplinks in lanes.
fn new_swarm(uplinks: impl IntoIterator<Item = u32>) -> Swarm {
    let mut swarm = Swarm::empty();
    for (host, capacity) in (0..).zip(uplinks) {
        let squares = capacity * capacity;
        let claims = Claims { viewers: 1, capacity, squares, untried: 1, ..Claims::default() };
        swarm.totals.add(prefix(host), claims);
    }
    swarm.wait(TICK);
    swarm
}

#[test]
fn a_new_swarm_of_ordinary_uplinks_has_room_at_once_but_a_few_boasts_make_none() {
    assert!(new_swarm([60; 12]).admits(header(0, 0)));
    let boasts = [u32::from(MAX_CLAIM); 3];
    assert!(!new_swarm([30; 9].into_iter().chain(boasts)).admits(header(0, 0)));
}

#[test]
fn a_swarm_that_could_lose_its_strongest_uplink_takes_a_weak_viewer_who_has_waited() {
    // Four who upload nothing watch beside two who do.
    let swarm = |capacity: u32| {
        let mut swarm = Swarm::empty();
        swarm.own = OwnUpload { capacity: 81, room: 30, ..OwnUpload::default() };
        for (host, capacity) in (0..).zip([capacity, capacity, 0, 0, 0, 0]) {
            let (squares, room) = (capacity * capacity, capacity / 4);
            let claims = Claims { viewers: 1, capacity, squares, room, ..Claims::default() };
            swarm.totals.add(prefix(host), claims);
        }
        swarm.wait(TICK);
        swarm
    };
    assert!(swarm(120).admits(header(14, 10)));
    assert!(!swarm(120).admits(header(14, 9)) && !swarm(90).admits(header(14, 600)));
}

#[test]
fn invented_viewers_who_starve_turn_nobody_away_and_get_nobody_shed() {
    let mut swarm = Swarm::loaded(0.8, false).with_sybils(STARVING);
    swarm.wait(TimeDelta::secs(20));
    assert!(swarm.admits(header(0, 0)) && !swarm.sheds(header(0, 1)));
    assert_eq!(swarm.beyond_capacity(), 0.0);
}

#[test]
fn invented_upload_lets_nobody_into_a_full_swarm() {
    assert!(!Swarm::loaded(1.0, false).with_sybils(BOASTING).admits(header(0, 0)));
}

#[test]
fn a_crowd_in_one_prefix_gets_the_room_that_there_is_and_no_more() {
    let mut swarm = Swarm::loaded(0.85, false);
    let mut admitted = 0;
    while swarm.admission.has_room(prefix(CROWD), &header(0, 0), &swarm.totals) && admitted < 9_999
    {
        swarm.admission.on_admitted(prefix(CROWD), &header(0, 0));
        swarm.totals.add(prefix(CROWD), Claims { viewers: 1, on_edge: 0, ..Claims::default() });
        admitted += 1;
    }
    let fitting = |share: f64| 10.0 * f64::from(VIEWERS) * (share / 0.85 - 1.0);
    let fitting = fitting(PARAMS.usable_share);
    assert!((0.7 * fitting..fitting + 1.0).contains(&f64::from(admitted)), "{admitted}");
}

#[test]
fn two_weak_neighbours_are_no_crowd_and_keep_no_third_out_of_a_storm() {
    let mut swarm = Swarm::loaded(0.85, false);
    // So many have just come that no room shows on the median uplink.
    (10_000..20_000).for_each(|host| swarm.admission.on_admitted(prefix(host), &header(0, 0)));
    for _ in 0..2 {
        swarm.totals.add(prefix(NEWCOMER), Claims { viewers: 1, on_edge: 0, ..Claims::default() });
    }
    assert!(swarm.admits(header(0, 0)));
}

#[test]
fn a_shortage_that_lasts_sheds_the_newest_weak_viewers_first() {
    let mut swarm = Swarm::loaded(1.5, true);
    swarm.wait(PARAMS.shed_patience - TimeDelta::secs(1));
    assert!(!swarm.sheds(header(0, 1)), "it may yet pass");
    swarm.wait(TimeDelta::secs(2));
    assert!(swarm.sheds(header(0, 1)) && !swarm.sheds(header(0, 600)));
    swarm.wait(TimeDelta::secs(10));
    assert!(!swarm.sheds(header(0, 600)), "it reaches no further than it must");
    assert!(swarm.sheds(header(0, 450)) && !swarm.sheds(header(3 * STREAM, 1)));

    swarm.totals = Swarm::loaded(PARAMS.usable_share, true).totals;
    swarm.wait(TimeDelta::millis(400));
    assert!(!swarm.sheds(header(0, 1)), "it stops as soon as those who are left fit");
}

#[test]
fn a_deeper_shortage_sheds_the_earliest_weak_viewers_too() {
    let mut swarm = Swarm::loaded(2.0, true);
    swarm.wait(PARAMS.shed_patience + TimeDelta::secs(11));
    // The eldest, at 600 s, always stays.
    assert!(swarm.sheds(header(0, 595)) && !swarm.sheds(header(3 * STREAM, 1)));
}

#[test]
fn nobody_is_shed_from_a_swarm_that_only_looks_overloaded_or_only_lags() {
    for mut swarm in [Swarm::loaded(2.0, false), Swarm::loaded(0.5, true)] {
        swarm.wait(TimeDelta::secs(20));
        assert!(!swarm.sheds(header(0, 1)));
    }
}

#[test]
fn only_a_tracker_that_knows_the_origins_upload_sheds() {
    let mut swarm = Swarm { own: OwnUpload::default(), ..Swarm::loaded(1.5, true) };
    swarm.wait(TimeDelta::secs(20));
    assert!(!swarm.sheds(header(0, 1)));
}

#[test]
fn a_busy_scene_puts_just_enough_beyond_capacity_before_anyone_lags() {
    let mut swarm = Swarm::loaded(0.8, false);
    swarm.own.present = 0.4;
    swarm.wait(TimeDelta::secs(10));
    assert_eq!(swarm.beyond_capacity(), 0.0, "the origin can hold it back so far");
    swarm.fill_queue(TimeDelta::secs(3));
    assert!((swarm.beyond_capacity() - 0.2).abs() < 0.01, "{}", swarm.beyond_capacity());
    assert!(!swarm.admits(header(0, 60)));
    let cutoff = swarm.shortage.cutoff(swarm.now).unwrap();
    assert!(cutoff.patience > TimeDelta::secs(2), "the sums may be wrong");
    assert!(!cutoff.covers(TimeDelta::ZERO, 2 * STREAM));

    swarm.own.present = 0.0;
    swarm.wait(TimeDelta::millis(400));
    assert_eq!(swarm.beyond_capacity(), 0.0);
}

#[test]
fn a_doubled_rate_is_not_waited_out() {
    let mut swarm = Swarm::loaded(0.8, false);
    swarm.own.present = 1.0;
    swarm.wait(TimeDelta::millis(2_500));
    assert_eq!(swarm.beyond_capacity(), 0.0, "it may yet pass");
    swarm.wait(TimeDelta::secs(1));
    assert!(swarm.beyond_capacity() > 0.0);
}

#[test]
fn a_deep_scene_is_met_before_the_origins_queue_overflows() {
    let mut swarm = Swarm::loaded(0.8, false);
    swarm.own.present = 0.7;
    swarm.wait(TimeDelta::secs(5));
    assert!(swarm.smoother.hold() < TimeDelta::secs(2));
    let patience = swarm.shortage.cutoff(swarm.now).unwrap().patience;
    assert!(patience < SeedingParams::DEFAULT.smoothing + TimeDelta::secs(1));
}

#[test]
fn so_is_a_run_of_short_scenes_that_leaves_no_time_to_catch_up() {
    let is_cut_after = |scenes, lull_ms| {
        let mut swarm = Swarm::loaded(0.8, false);
        for _ in 0..scenes {
            swarm.own.present = 0.1;
            swarm.wait(TimeDelta::millis(lull_ms));
            swarm.own.present = 1.0;
            swarm.wait(TimeDelta::secs(2));
        }
        swarm.beyond_capacity() > 0.0
    };
    assert!(is_cut_after(3, 3_300));
    assert!(!is_cut_after(1, 3_300) && !is_cut_after(3, 20_000));
}

#[test]
fn a_scenes_first_cutoffs_spare_those_whom_only_the_origins_queue_has_put_behind() {
    let mut swarm = Swarm::loaded(0.8, false);
    swarm.own.present = 0.7;
    let beyond_queue = |swarm: &Swarm| {
        let patience = swarm.shortage.cutoff(swarm.now).unwrap().patience;
        assert!(patience - swarm.smoother.hold() < TimeDelta::secs(3));
        patience - SeedingParams::DEFAULT.smoothing
    };
    swarm.fill_queue(TimeDelta::secs(6));
    assert!(beyond_queue(&swarm) > TimeDelta::millis(900));
    swarm.wait(TimeDelta::secs(2));
    assert!(beyond_queue(&swarm) < TimeDelta::millis(750));
}

#[test]
fn upload_that_is_short_at_the_steady_price_is_waited_for_only_if_little_is_lacking() {
    // Only a part of these prefixes' demand is believed, so 1.1 counts as about 1.02.
    for (load, at_once, later) in [(1.5, true, true), (1.1, false, true), (0.9, false, false)] {
        let mut swarm = Swarm::loaded(load, false);
        for (wait_ms, is_short) in [(400, at_once), (2_600, at_once), (1_000, later)] {
            swarm.wait(TimeDelta::millis(wait_ms));
            assert_eq!(swarm.beyond_capacity() > 0.0, is_short, "{load} at {:?}", swarm.now);
        }
    }
}

#[test]
fn sums_that_just_suffice_are_not_believed_while_viewers_lag() {
    for lagging in [false, true] {
        let mut swarm = Swarm::loaded(0.95, lagging);
        for wait_ms in [400, 3_600] {
            swarm.wait(TimeDelta::millis(wait_ms));
            assert_eq!(swarm.beyond_capacity() > 0.0, lagging);
        }
    }
}

#[test]
fn an_edges_spare_budget_stands_in_for_upload_only_while_viewers_keep_up() {
    for lagging in [false, true] {
        let mut swarm = Swarm::loaded(1.1, lagging);
        swarm.own.at_edge = swarm.totals.balance().capacity as f64;
        swarm.wait(TimeDelta::secs(4));
        assert_eq!(swarm.beyond_capacity() > 0.0, lagging);
        assert_eq!(swarm.shortage.bearable_excess() < 0.5, lagging);
    }
}

#[test]
fn a_keyframes_peak_puts_nobody_more_beyond_capacity() {
    let mut swarm = Swarm::loaded(0.8, false);
    swarm.own.present = 0.4;
    swarm.wait(TimeDelta::secs(15));
    let before = swarm.beyond_capacity();
    swarm.own.present = 0.6;
    swarm.wait(TimeDelta::secs(1));
    assert!(swarm.beyond_capacity() < before + 0.01);
    swarm.wait(TimeDelta::secs(2));
    assert!(swarm.beyond_capacity() > before + 0.05, "a lasting rise does");
}

#[test]
fn crowds_of_invented_viewers_do_not_cut_short_the_wait_for_a_scene_to_pass() {
    let mut swarm = Swarm::loaded(0.8, false).with_sybils(STARVING);
    for _ in 0..2 {
        swarm.own.present = 0.0;
        swarm.wait(TimeDelta::secs(30));
        swarm.own.present = 0.4;
        swarm.wait(TimeDelta::secs(3));
        assert_eq!(swarm.beyond_capacity(), 0.0);
        swarm.fill_queue(TimeDelta::secs(12));
        assert!(swarm.beyond_capacity() > 0.0);
    }
}

/// Those whom it covers only yield meanwhile. The simulated tests show that they then come back.
#[test]
fn nobody_is_shed_for_a_deep_shortage_of_under_8_s() {
    let short_for = |span, lagging| {
        let mut swarm = Swarm::loaded(0.8, lagging);
        swarm.own.present = 1.0;
        while swarm.now < at(0) + span {
            assert!(!swarm.sheds(header(0, 1)), "at {:?}", swarm.now);
            swarm.wait(TICK);
        }
        swarm
    };
    for lagging in [false, true] {
        let mut swarm = short_for(TimeDelta::millis(7_900), lagging);
        assert!(swarm.shortage.cutoff(swarm.now).unwrap().grace >= TimeDelta::secs(8));
        swarm.own.present = 0.0;
        swarm.wait(TimeDelta::millis(400));
        assert_eq!(swarm.beyond_capacity(), 0.0);
        // Viewers take a while to catch up, and to say so.
        for _ in 0..30 {
            assert!(!swarm.sheds(header(0, 1)));
            swarm.wait(TICK);
        }
    }

    let mut control = short_for(TimeDelta::millis(7_900), true);
    control.wait(TimeDelta::secs(1));
    assert!(control.sheds(header(0, 1)), "a longer one does shed");
}

#[test]
fn a_swarm_can_bear_a_scene_only_as_far_as_it_has_upload_to_spare() {
    let shortage = Swarm::loaded(0.8, false).shortage;
    assert!((0.2..0.3).contains(&shortage.bearable_excess()));
}

#[test]
fn once_a_relay_is_lost_and_many_lag_the_newest_yield_though_they_keep_up() {
    let mut swarm = Swarm::loaded(1.1, true);
    swarm.shortage.on_relay_lost(swarm.now);
    swarm.wait(TimeDelta::secs(5));
    assert_eq!(swarm.shortage.cutoff(swarm.now).unwrap().patience, TimeDelta::ZERO);
}

#[test]
fn no_more_apps_yield_for_a_lost_relay_than_for_any_shortage_until_lagging_has_lasted() {
    let beyond_capacity = |has_lost_relay: bool, browser_share, seconds| {
        let mut swarm = Swarm::loaded(1.1, true);
        swarm.own.browser_share = browser_share;
        if has_lost_relay {
            swarm.shortage.on_relay_lost(swarm.now);
        }
        swarm.wait(TimeDelta::secs(seconds));
        swarm.beyond_capacity()
    };
    let usual = beyond_capacity(false, 0.0, 3);
    assert!((0.5 * usual..=usual).contains(&beyond_capacity(true, 0.0, 3)));
    assert!(beyond_capacity(true, 0.0, 6) > usual && beyond_capacity(true, 0.5, 3) > usual);
}

/// A swarm in which a quarter of the prefixes have falsely said for 5 s that they starve.
fn among_liars() -> Swarm {
    let mut swarm = Swarm::empty();
    let capacity = (f64::from(LANES) / 0.8) as u32;
    for host in 0..VIEWERS {
        swarm
            .totals
            .add(prefix(host), Claims { viewers: 1, on_edge: 0, capacity, ..Claims::default() });
    }
    swarm.wait(TimeDelta::secs(5));
    assert!(swarm.shortage.cutoff(swarm.now).is_none());
    for host in VIEWERS..VIEWERS * 4 / 3 {
        swarm
            .totals
            .add(prefix(host), Claims { viewers: 1, on_edge: 0, lagging: 1, ..Claims::default() });
    }
    swarm.wait(TimeDelta::secs(5));
    swarm
}

/// The cutoff's patience in that swarm, if there is a cutoff.
fn patience_among_liars() -> Option<TimeDelta> {
    let swarm = among_liars();
    swarm.shortage.cutoff(swarm.now).map(|it| it.patience)
}

#[test]
fn a_relay_that_was_lost_long_ago_is_of_no_use_to_liars() {
    let mut swarm = among_liars();
    swarm.shortage.on_relay_lost(swarm.now);
    swarm.wait(TimeDelta::secs(21));
    assert!(swarm.shortage.cutoff(swarm.now).is_none_or(|it| it.patience > TimeDelta::secs(2)));
}

#[test]
fn starving_liars_in_a_quarter_of_the_prefixes_get_nobody_shed_who_keeps_up() {
    assert!(patience_among_liars().is_none_or(|it| it > TimeDelta::secs(2)));
}

/// A tracker cannot tell them from viewers who were there first and do starve. See journal 764.
#[test]
#[should_panic = "known issue"]
fn nor_do_those_liars_get_anyone_shed_who_is_3_s_behind() {
    let patience = patience_among_liars();
    let is_spared = patience.is_none_or(|it| it > TimeDelta::secs(3));
    assert!(is_spared, "known issue: viewers go at a lag of {patience:?}");
}

#[test]
fn newcomers_are_not_let_in_on_what_a_better_rendition_lacks() {
    let displaces = |withheld, header| {
        let mut swarm = Swarm::empty();
        swarm.own = OwnUpload { capacity: 10 * u32::from(LANES), withheld, ..swarm.own };
        swarm.wait(TICK);
        swarm.admission.would_displace(&header, &swarm.totals)
    };
    let (weak, all) = (header(STREAM, 0), 10 * u32::from(LANES));
    let screen = Some(ScreenReport { first_picture: Some(10), ..ScreenReport::default() });
    assert!(displaces(all, weak));
    assert!(!displaces(all / 2, weak), "enough is left for it");
    assert!(!displaces(all, header(3 * STREAM, 0)), "it brings far more than it takes");
    assert!(!displaces(all, RequestHeader { screen, ..weak }), "it is stepping down");
}
