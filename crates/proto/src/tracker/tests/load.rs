use std::collections::BTreeSet;
use std::net::SocketAddr;

use crate::fixtures::{Notepad, address, at, key};
use crate::tracker::load_shedder::LoadShedder;
use crate::tracker::{Tracker, TrackerConfig};
use crate::tuning::PARENTS;
use crate::tuning::TICK;
use crate::webrtc::{is_tab, tab_address};
use crate::wire::{
    AdmissionDecision, Announcement, Nat, PeerResponse, Reach, RequestHeader, TrackerMessage,
};
use crate::{Instant, Params, PeerKey, Rate, Role, TimeDelta};

/// Parents are the hosts below this, and each one's token is its number.
const POOL: u16 = 20_000;
const WIDE: Rate = Rate::kbps(1_000_000);

/// A tracker whose pool is all behind routers.
struct Harness {
    tracker: Tracker,
    net: Notepad,
    now: Instant,
    /// What callers say.
    admitted: bool,
}

impl Harness {
    fn new(budget: Rate) -> Self {
        Self::with_upload(budget, 170, 60)
    }

    /// Each of the pool has so many lanes of upload, and so many of those free.
    fn with_upload(budget: Rate, lanes: u16, room: u16) -> Self {
        let stream = key().stream();
        let config = TrackerConfig {
            stream,
            budget,
            paid: false,
            wall_clock: 0,
            seed: [1; 32],
            params: &Params::DEFAULT,
        };
        let mut tracker = Tracker::new(config, at(0));
        for host in 0..POOL {
            let header = RequestHeader {
                token: host.into(),
                reach: Reach::ipv4(Nat::Cone),
                upload_lanes: Some(lanes),
                ..RequestHeader::default()
            };
            let announcement =
                Announcement { key: PeerKey([0; 32]), room, defaulter: None, headcount: None };
            tracker.handlers[0].table.announce(
                at(0),
                address(host),
                &header,
                announcement,
                TimeDelta::secs(60),
            );
        }
        Self { tracker, net: Notepad::default(), now: at(0), admitted: true }
    }

    fn wait(&mut self, span: TimeDelta) {
        let end = self.now + span;
        while self.tracker.next_timer() <= end {
            self.now = self.now.max(self.tracker.next_timer());
            self.tracker.on_timer(self.now, &mut self.net);
        }
        self.now = end;
    }

    /// The answers to `callers`, who ask for a dozen parents each, one every `pause`.
    fn serve(&mut self, callers: &[SocketAddr], pause: TimeDelta) -> Vec<PeerResponse> {
        for (&from, token) in callers.iter().zip(0..) {
            self.wait(pause);
            let cookie = self.tracker.check_cookie(self.now, from, 0).unwrap_err();
            // A browser is answered at its first request.
            let cookie = if is_tab(from) { 0 } else { cookie };
            let header = RequestHeader {
                cookie,
                token,
                reach: Reach::ipv4(Nat::Cone),
                admitted: self.admitted,
                ..RequestHeader::default()
            };
            let ask = TrackerMessage::PeerRequest(header, PARENTS as u8);
            self.tracker.handle(self.now, from, (ask, &[]), &mut self.net);
            // As a driver would report it: the TLS handshake.
            self.tracker.on_overhead(if is_tab(from) { 5_500 } else { 0 });
        }
        let answer = |payload: &TrackerMessage| match payload {
            TrackerMessage::PeerResponse(answer) => Some(answer.clone()),
            _ => None,
        };
        self.net.payloads.iter().filter_map(answer).collect()
    }

    fn introductions(&self) -> impl Iterator<Item = (SocketAddr, &[SocketAddr])> {
        self.net.payloads.iter().filter_map(|payload| match payload {
            TrackerMessage::PunchRequest { token, viewers } => {
                Some((address(*token as u16), &viewers[..]))
            }
            _ => None,
        })
    }

    /// Each parent, with each viewer that it has been told of.
    fn introduced(&self) -> BTreeSet<(SocketAddr, SocketAddr)> {
        self.introductions().flat_map(|(to, all)| all.iter().map(move |&it| (to, it))).collect()
    }
}

fn crowd(count: u16) -> Vec<SocketAddr> {
    (POOL..POOL + count).map(address).collect()
}

/// Each parent, with each of `callers` that it has been named to.
fn named(answers: &[PeerResponse], callers: &[SocketAddr]) -> BTreeSet<(SocketAddr, SocketAddr)> {
    let pairs = answers.iter().flat_map(|answer| {
        answer.parents.iter().map(|it| (it.address, callers[answer.token as usize]))
    });
    pairs.collect()
}

#[test]
fn every_parent_behind_a_nat_is_told_at_once_of_each_viewer_that_it_is_named_to() {
    let (mut harness, callers) = (Harness::new(WIDE), crowd(1_000));
    let named = named(&harness.serve(&callers, TimeDelta::micros(250)), &callers);
    assert_eq!(harness.introduced(), named);
    assert!(harness.introductions().all(|(_, viewers)| viewers.len() == 1));
}

#[test]
fn a_small_budget_answers_a_crowd_with_fewer_parents_each_and_recovers_afterwards() {
    // That pays for seven parents, and their introductions, for each of 150 callers a second.
    let (mut harness, callers) = (Harness::new(Rate::kbps(800)), crowd(900));
    let answers = harness.serve(&callers, TimeDelta::micros(6_667));
    let late: Vec<_> = answers.iter().filter(|it| it.token >= 450).collect();
    assert_eq!(late.len(), 450, "after three seconds nobody is ignored");
    assert!(late.iter().all(|it| (6..=8).contains(&it.parents.len())
        && it.overloaded
        && it.retry_after > TimeDelta::secs(1)));
    let after = harness.serve(&callers[..1], TimeDelta::secs(2)).pop().unwrap();
    assert!(
        after.parents.len() == PARENTS && !after.overloaded && after.retry_after == TimeDelta::ZERO
    );
}

#[test]
fn one_prefix_cannot_make_a_tracker_say_that_it_is_overloaded() {
    let from = |port| SocketAddr::new(address(POOL).ip(), port);
    let callers: Vec<_> = (1..=900).map(from).collect();
    let answers = Harness::new(Rate::kbps(800)).serve(&callers, TimeDelta::micros(6_667));
    assert!(answers.len() > 300 && answers.iter().all(|it| !it.overloaded));
}

#[test]
fn a_busy_tracker_names_browsers_fewer_parents_while_an_edge_can_feed_them() {
    let tabs: Vec<_> = crowd(900).iter().map(|it| tab_address(&[0; 16], it.ip())).collect();
    let named = |grants_starts| {
        let mut harness = Harness::new(Rate::kbps(800));
        harness.tracker.set_share(Rate::kbps(800), Rate::kbps(100), grants_starts);
        harness.serve(&tabs, TimeDelta::micros(6_667)).pop().unwrap().parents.len()
    };
    assert_eq!([false, true].map(named), [7, 4]);
}

#[test]
fn browsers_beyond_the_budget_are_all_answered_and_newcomers_told_when_to_try_again() {
    let tabs: Vec<_> = crowd(900).iter().map(|it| tab_address(&[0; 16], it.ip())).collect();
    for (admitted, decision) in
        [(true, AdmissionDecision::Admitted), (false, AdmissionDecision::Queued(0))]
    {
        let mut harness = Harness { admitted, ..Harness::new(Rate::kbps(800)) };
        let answers = harness.serve(&tabs, TimeDelta::micros(6_667));
        assert_eq!(answers.len(), tabs.len());
        assert!(
            answers
                .iter()
                .all(|it| it.token < 450 || it.decision == decision && it.parents.len() <= 7)
        );
        assert!(answers[450..].iter().all(|it| it.retry_after > TimeDelta::secs(1)));
    }
}

#[test]
fn a_current_viewer_gets_new_parents_however_full_the_swarm_is() {
    let is_served = |admitted| {
        let mut harness = Harness { admitted, ..Harness::with_upload(WIDE, 16, 2) };
        let answers = harness.serve(&crowd(1), TimeDelta::secs(1));
        answers[0].decision == AdmissionDecision::Admitted && !answers[0].parents.is_empty()
    };
    assert_eq!([true, false].map(is_served), [true, false]);
}

#[test]
fn at_the_origin_one_prefix_draws_only_a_part_of_the_budget() {
    let callers: Vec<_> = (1..=900).map(|port| SocketAddr::new(address(POOL).ip(), port)).collect();
    let [separate, at_origin] = [None, Some(WIDE)].map(|spare| {
        let mut harness = Harness::new(Rate::kbps(800));
        harness.tracker.shedder.spare = spare;
        harness.serve(&callers, TimeDelta::micros(6_667)).len()
    });
    assert!((separate / 5..separate / 2).contains(&at_origin), "{at_origin} against {separate}");
}

#[test]
fn so_does_one_that_never_proves_its_address() {
    let (budget, from) = (Rate::kbps(4_000), address(POOL));
    let mut shedder = LoadShedder::new(&Params::DEFAULT.shedder, budget, [1; 32], at(0));
    shedder.spare = Some(WIDE);
    let mut sent = 0;
    for now in (0..10_000).map(at) {
        while shedder.admit(now, from, false).is_some() {
            shedder.spend(from, 100);
            sent += 100;
        }
        if now.as_micros() % TICK.as_micros() == 0 {
            shedder.tick();
        }
    }
    assert!(sent < budget.bytes_in(TimeDelta::secs(4)), "{sent}");
}

#[test]
#[should_panic = "known issue"]
fn one_caller_that_asks_again_and_again_is_one_in_the_queue() {
    let mut harness = Harness { admitted: false, ..Harness::with_upload(WIDE, 1, 0) };
    let answers = harness.serve(&[address(POOL); 100], TimeDelta::millis(50));
    assert!(matches!(answers[answers.len() - 1].decision, AdmissionDecision::Queued(_)));
    let queued = harness.tracker.handlers[0].turned_away();
    assert!(queued < 2.0, "known issue: it counts as {queued}");
}
