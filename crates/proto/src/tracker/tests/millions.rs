//! One tracker with no sockets, under an audience too large to have a row each.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::net::{Ipv4Addr, SocketAddr};

use crate::fixtures::*;
use crate::tracker::*;
use crate::webrtc::tab_address;
use crate::wire::{
    AdmissionDecision, Announcement, Headcount, Nat, QoeReport, Reach, RequestHeader,
};
use crate::{PeerKey, Role};

const UPLOAD_LANES: u16 = 100;
/// A viewer's children have filled its uplink after this many announcements.
const FULL_AFTER: u8 = 3;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Caller {
    number: u32,
    cookie: u64,
    /// How many answers it has had since it was admitted, counting that one.
    answers: u8,
    is_imputed: bool,
}

struct Crowd {
    tracker: Tracker,
    are_tabs: bool,
    due: BinaryHeap<Reverse<(Instant, Caller)>>,
    now: Instant,
    arrived: u32,
    admitted: u32,
    /// The last to be admitted with fewer than a dozen parents.
    last_short: u32,
    headcounts: BTreeMap<u32, Headcount>,
}

fn new_tracker(now: Instant, seed: u8, params: &'static Params) -> Tracker {
    let (stream, budget, seed) = (StreamKey([1; 32]), Rate::kbps(10_000_000), [seed; 32]);
    let config = TrackerConfig { stream, budget, paid: false, wall_clock: 0, seed, params };
    let mut tracker = Tracker::new(config, now);
    tracker.set_place_keys((&key()).into());
    tracker
}

impl Crowd {
    fn new(are_tabs: bool, params: &'static Params) -> Self {
        let (tracker, (due, headcounts)) = (new_tracker(at(0), 2, params), Default::default());
        Self {
            tracker,
            are_tabs,
            due,
            now: at(0),
            arrived: 0,
            admitted: 0,
            last_short: 0,
            headcounts,
        }
    }

    /// Two thirds have a prefix to themselves, and the rest are behind 30,000 carriers' NATs.
    fn address(&self, number: u32) -> SocketAddr {
        let prefix = if number.is_multiple_of(3) { number % 90_000 } else { number };
        let ip = Ipv4Addr::from((11 << 24) + (prefix << 8) + 1).into();
        match self.are_tabs {
            true => tab_address(&u128::from(number).to_le_bytes(), ip),
            false => SocketAddr::new(ip, 1 + (number / 90_000) as u16),
        }
    }

    /// Only those for whom `stays` holds go on calling.
    fn run(&mut self, seconds: i64, joins_per_ms: u32, stays: impl Fn(u32) -> bool) {
        for _ in 0..seconds * 1_000 {
            self.now += TimeDelta::millis(1);
            for _ in 0..joins_per_ms {
                self.arrived += 1;
                self.call(Caller { number: self.arrived, ..Caller::default() });
            }
            while let Some(&Reverse((_, caller))) = self.due.peek().filter(|it| it.0.0 <= self.now)
            {
                self.due.pop();
                if stays(caller.number) {
                    self.call(caller);
                }
            }
            self.tracker.on_timer(self.now, &mut Notepad::default());
        }
    }

    fn call(&mut self, mut caller: Caller) {
        let header = RequestHeader {
            token: caller.number.into(),
            cookie: caller.cookie,
            admitted: caller.answers > 0,
            is_imputed: caller.is_imputed,
            reach: Reach::ipv4(Nat::Open),
            upload_lanes: Some(UPLOAD_LANES),
            distance: (caller.number % 70) as u8,
            sample: QoeReport { played: 13, ..Default::default() },
            ..Default::default()
        };
        let room = if caller.answers > FULL_AFTER { 0 } else { 60 };
        let headcount = self.headcounts.get(&caller.number).copied();
        let offer = Announcement { key: PeerKey([1; 32]), room, defaulter: None, headcount };
        let request = match header.admitted {
            true => TrackerMessage::Announce(header, offer),
            false => TrackerMessage::PeerRequest(header, 15),
        };
        let (mut net, mut wait) = (Notepad::default(), TimeDelta::millis(50));
        self.tracker.handle(self.now, self.address(caller.number), (request, &[]), &mut net);
        for reply in net.payloads {
            if let TrackerMessage::PeerResponse(answer) = &reply {
                self.headcounts.extend(answer.headcount.map(|it| (caller.number, it)));
            }
            match reply {
                TrackerMessage::Cookie { cookie, .. } => caller.cookie = cookie,
                TrackerMessage::PeerResponse(answer) => match answer.decision {
                    AdmissionDecision::LastAnnounceAck => return,
                    AdmissionDecision::Admitted => {
                        self.admitted += 1;
                        if answer.parents.len() < 12 {
                            self.last_short = self.last_short.max(caller.number);
                        }
                        (caller.answers, wait) = (1, TimeDelta::millis(1_200));
                    }
                    AdmissionDecision::AnnounceAck => {
                        (caller.answers, wait) = (caller.answers + 1, answer.retry_after);
                    }
                    _ => wait = answer.retry_after,
                },
                _ => {}
            }
        }
        self.due.push(Reverse((self.now + wait, caller)));
    }

    fn rows(&self) -> usize {
        self.tracker.handlers[0].table.rows()
    }

    fn assert_counts(&self, viewers: u32, tolerance: f64) {
        let totals = self.tracker.handlers[0].table.prefix_totals().all();
        let counts = [
            self.tracker.audience(0, Rate::ZERO).watching as f64,
            f64::from(totals.viewers),
            f64::from(totals.capacity) / f64::from(UPLOAD_LANES),
        ];
        let is_near = |count: &f64| (count / f64::from(viewers) - 1.0).abs() < tolerance;
        assert!(counts.iter().all(is_near), "{counts:?} of {viewers}");
    }
}

/// Browsers join for 80 s, and then half of them leave.
fn assert_all_get_parents_and_are_counted(joins_per_ms: u32, params: &'static Params) {
    let (mut crowd, viewers) = (Crowd::new(true, params), 80_000 * joins_per_ms);
    crowd.run(80, joins_per_ms, |_| true);
    crowd.run(30, 0, |_| true);
    assert_eq!(crowd.admitted, viewers);
    assert!(crowd.last_short < viewers / 20, "only the first find too few: {}", crowd.last_short);
    assert!(crowd.rows() < params.discovery.silent_rows as usize * 6 / 5, "{}", crowd.rows());
    crowd.assert_counts(viewers, 0.05);

    crowd.run(70, 0, |number| number % 2 == 0);
    crowd.assert_counts(viewers / 2, 0.12);
}

#[test]
fn the_last_of_a_crowd_gets_parents_from_a_tracker_that_keeps_only_a_sample() {
    assert_all_get_parents_and_are_counted(2, &Params::DEFAULT);
}

#[test]
#[ignore = "takes two minutes"]
fn so_does_the_two_millionth_browser() {
    assert_all_get_parents_and_are_counted(25, &Params::DEFAULT);
}

#[test]
fn a_restarted_tracker_counts_the_silent_browsers_again_though_only_the_panel_calls() {
    let mut crowd = Crowd::new(true, &Params::DEFAULT);
    crowd.run(25, 2, |_| true);
    crowd.run(20, 0, |_| true);
    assert!(crowd.due.len() < 1_600, "{} still call", crowd.due.len());
    for seed in [3, 4] {
        crowd.tracker = new_tracker(crowd.now, seed, &Params::DEFAULT);
        crowd.run(40, 0, |_| true);
        crowd.assert_counts(50_000, 0.05);
    }
    crowd.run(70, 0, |number| number % 2 == 0);
    crowd.assert_counts(25_000, 0.12);
}

#[test]
fn a_silent_browser_that_calls_a_restarted_tracker_is_counted_once() {
    let mut crowd = Crowd::new(true, &Params::DEFAULT);
    crowd.run(10, 2, |_| true);
    crowd.run(30, 0, |_| true);
    crowd.tracker = new_tracker(crowd.now, 3, &Params::DEFAULT);
    crowd.run(40, 0, |_| true);
    crowd.assert_counts(20_000, 0.1);
    for number in 1..=6_000 {
        let due = crowd.now + TimeDelta::millis(number.into());
        let caller = Caller { number, answers: 1, is_imputed: true, ..Caller::default() };
        crowd.due.push(Reverse((due, caller)));
    }
    crowd.run(20, 0, |_| true);
    let counted = crowd.tracker.audience(0, Rate::ZERO).watching;
    assert!((18_000..22_000).contains(&counted), "it counts {counted} of 20,000");
}

#[test]
fn apps_that_have_no_room_are_counted_by_a_sample_too() {
    let mut params = Params::DEFAULT;
    params.discovery.full_rows = 8_192;
    let mut crowd = Crowd::new(false, Box::leak(Box::new(params)));
    crowd.run(40, 2, |_| true);
    crowd.run(15, 0, |_| true);
    assert!(crowd.admitted == 80_000 && crowd.last_short < 8_000, "{}", crowd.last_short);
    assert!(crowd.rows() < 8_192, "{}", crowd.rows());
    crowd.assert_counts(80_000, 0.05);
}

#[test]
fn only_in_a_rush_is_a_browsers_first_announcement_its_last() {
    let holding = [1, 5].map(|joins_per_ms| {
        let mut params = Params::DEFAULT;
        params.discovery.rush_per_sec = 1_667.0;
        let mut crowd = Crowd::new(true, Box::leak(Box::new(params)));
        crowd.run(12, joins_per_ms, |_| true);
        assert!(crowd.last_short < crowd.arrived / 4, "{}", crowd.last_short);
        // Seconds' worth of newcomers who still hold sockets.
        crowd.due.len() as f64 / f64::from(1_000 * joins_per_ms)
    });
    assert!(holding[0] > 6.0 && holding[1] < 2.0, "{holding:?}");
}

#[test]
fn a_crowd_of_browsers_outside_the_swarm_keeps_no_sockets_but_a_few_do() {
    let keeps_socket = [100, 20_000].map(|callers| {
        let (mut crowd, mut net) = (Crowd::new(true, &Params::DEFAULT), Notepad::default());
        let header =
            RequestHeader { age_s: 20, reach: Reach::ipv4(Nat::Blocked), ..Default::default() };
        for number in 0..callers {
            let request = TrackerMessage::PeerRequest(header, 15);
            crowd.tracker.handle(at(0), crowd.address(number), (request, &[]), &mut net);
        }
        net.payloads.last().and_then(|it| it.next_request_after()).unwrap()
            < crate::webrtc::SOCKET_IDLE_TIMEOUT
    });
    assert_eq!(keeps_socket, [true, false]);
}
