use std::collections::VecDeque;

use swarmcast_proto::Rate;

use super::*;
use crate::egress::Downloads;

fn at(ms: u32) -> Instant {
    Instant::ZERO + TimeDelta::millis(ms.into())
}

/// Each in a prefix of its own.
fn host(number: u32) -> IpAddr {
    ((16 << 24) + (number << 8) + 1).to_be_bytes().into()
}

/// A server that can take 2,000 callers a second, and does each one's work 300 ms after accepting it.
struct Server {
    admission: Admission,
    due_ms: VecDeque<u32>,
    backlog_ms: f64,
}

impl Server {
    fn new() -> Self {
        Self { admission: Admission::new(3), due_ms: VecDeque::new(), backlog_ms: 0.0 }
    }

    fn call(&mut self, ms: u32, ip: IpAddr) -> u32 {
        let is_admitted = self.admission.admits_connection(at(ms), ip);
        self.due_ms.extend(is_admitted.then_some(ms + 300));
        is_admitted.into()
    }

    /// One millisecond, in which so many `newcomers` call. Returns how many got in.
    fn step(&mut self, ms: u32, newcomers: u32) -> u32 {
        let due = self.due_ms.partition_point(|&it| it <= ms);
        let work_ms = self.due_ms.drain(..due).count() as f64 / 2.0;
        self.backlog_ms = (self.backlog_ms + work_ms - 1.0).max(0.0);
        if ms.is_multiple_of(10) {
            self.admission.note_delay(TimeDelta::millis(self.backlog_ms as i64));
            self.admission.tick(at(ms));
        }
        (0..newcomers).map(|nth| self.call(ms, host(100_000 + ms * newcomers + nth))).sum()
    }
}

#[test]
fn a_server_that_keeps_up_refuses_nobody() {
    let mut server = Server::new();
    assert!((0..10_000).all(|ms| server.step(ms, 2) == 2));
}

#[test]
fn an_overloaded_server_stays_busy_with_a_short_queue_and_forgets_its_limit_afterwards() {
    let (mut server, mut admitted) = (Server::new(), 0);
    for ms in 0..40_000 {
        let count = server.step(ms, 8);
        if ms >= 20_000 {
            admitted += count;
            assert!(server.backlog_ms < 250.0, "{} at {ms}", server.backlog_ms);
        }
    }
    assert!(admitted / 20 > 1_700, "{admitted}");
    (40_000..46_000).for_each(|ms| _ = server.step(ms, 0));
    assert_eq!(server.step(46_001, 1_000), 1_000);
}

#[test]
fn a_rush_is_limited_before_the_bulk_of_its_work_has_come() {
    let mut server = Server::new();
    let mut step = |ms| {
        server.due_ms.clear();
        server.backlog_ms = 10.0;
        server.step(ms, 8)
    };
    let admitted = [0..1_000, 1_000..5_000].map(|span| span.map(&mut step).sum::<u32>());
    assert!(admitted[0] > 2_500 && (2_800..3_400).contains(&(admitted[1] / 4)), "{admitted:?}");
}

#[test]
fn a_rush_that_leaves_the_threads_mostly_idle_is_not_limited() {
    let mut server = Server::new();
    server.admission.set_slack(0.6);
    for ms in 0..5_000 {
        server.due_ms.clear();
        server.backlog_ms = 10.0;
        assert_eq!(server.step(ms, 8), 8);
    }
}

#[test]
fn a_limit_that_leaves_the_threads_partly_idle_is_soon_raised() {
    let mut server = Server::new();
    server.admission.set_slack(0.3);
    let mut step = |ms| {
        server.due_ms.clear();
        server.backlog_ms = 10.0;
        server.step(ms, 6)
    };
    let admitted = [0..2_000, 2_000..7_000, 7_000..8_000].map(|it| it.map(&mut step).sum::<u32>());
    assert!(admitted[0] < 11_000 && admitted[2] == 6_000, "{admitted:?}");
}

#[test]
fn a_busy_server_that_has_kept_up_for_seconds_is_not_cut_back_to_the_first_limit() {
    let mut server = Server::new();
    for ms in 0..30_000 {
        server.backlog_ms = 10.0;
        let newcomers = 3 + u32::from(ms % 5 > 3);
        server.due_ms.clear();
        assert_eq!(server.step(ms, newcomers), newcomers, "at {ms}");
    }
}

#[test]
fn viewers_and_the_edge_get_in_through_a_crowd() {
    let mut server = Server::new();
    (0..10_000).for_each(|number| server.admission.remember(host(number)));
    server.admission.remember_edge(host(20_000));
    for ms in 0..30_000 {
        server.step(ms, 8);
        if ms % 5 == 0 {
            assert_eq!([host(ms / 5), host(20_000)].map(|ip| server.call(ms, ip)), [1, 1], "{ms}");
        }
    }
}

#[test]
fn renewals_all_get_in_though_they_are_more_than_the_least_limit() {
    let mut server = Server { backlog_ms: 1e6, ..Server::new() };
    (0..30_000).for_each(|number| server.admission.remember(host(number)));
    for ms in 0..30_000 {
        server.step(ms, 8);
        assert!(ms % 2 == 0 || server.call(ms, host(ms)) == 1, "{ms}");
    }
}

#[test]
fn a_few_prefixes_that_overload_a_server_keep_no_newcomer_out_though_they_are_known() {
    for prefixes in [1, 8] {
        let mut server = Server::new();
        (0..prefixes).for_each(|number| server.admission.remember(host(number)));
        for ms in 0..20_000 {
            (0..8).for_each(|nth| _ = server.call(ms, host(nth % prefixes)));
            let newcomers = u32::from(ms > 2_000 && ms % 50 == 0);
            assert_eq!(server.step(ms, newcomers), newcomers, "{prefixes} at {ms}");
        }
    }
}

#[test]
fn no_delay_keeps_everyone_out() {
    let mut server = Server { backlog_ms: 1e6, ..Server::new() };
    assert!((0..30_000).step_by(10).all(|ms| server.step(ms, 2) == 2));
}

#[test]
fn a_million_addresses_are_remembered_and_strangers_are_not_taken_for_them() {
    let known = KnownAddresses::default();
    (0..1_000_000).for_each(|number| known.insert(host(number)));
    let count = |first| (first..first + 100_000).filter(|&it| known.contains(host(it))).count();
    assert!(count(0) > 98_000 && count(2_000_000) < 10);
    known.insert("2001:db8::1".parse().unwrap());
    let is_known = |ip: &str| known.contains(ip.parse().unwrap());
    assert!(is_known("2001:db8::2") && !is_known("2001:db8:0:1::1"));
}

/// The verdicts on 1,000 visits a second, where downloads may take 200 and use this share of that.
fn verdicts_on_visits(used_share: f64) -> Vec<Result<(), TimeDelta>> {
    let (mut visits, allowed) = (Visits::default(), Rate::bytes_per_sec(200 * 400_000));
    let downloads = Downloads { used: allowed.scaled(used_share), allowed };
    let caller =
        |ms| Caller { prefix: IpPrefix::of((host(ms), 0).into()).unwrap(), is_known: false };
    (0..10_000).map(|ms| visits.admit(at(ms), caller(ms), 400_000, downloads)).collect()
}

#[test]
fn visits_are_held_to_what_the_cap_can_serve_and_the_wait_grows_with_the_crowd() {
    let verdicts = verdicts_on_visits(1.0);
    let waits_s = Vec::from_iter(verdicts.iter().filter_map(|it| Some(it.err()?.as_secs_f64())));
    assert!((1_900..2_200).contains(&(verdicts.len() - waits_s.len())));
    assert!(waits_s[..50].iter().all(|it| (1.0..2.0).contains(it)));
    let last = &waits_s[waits_s.len() - 1_000..];
    assert!(last.iter().all(|it| (15.0..=46.0).contains(it)));
    assert!((400..600).contains(&last.iter().filter(|&&it| it < 31.0).count()));
}

#[test]
fn visitors_who_download_nothing_keep_nobody_out() {
    assert!(verdicts_on_visits(0.1).iter().all(Result::is_ok));
}
