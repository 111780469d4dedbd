use std::collections::BTreeSet;
use std::net::SocketAddr;

use super::{Tracker, TrackerConfig};
use crate::fixtures::{Notepad, address, at, key};
use crate::prefix::IpPrefix;
use crate::tuning::{OVERLOAD_RETRY_AFTER, PARENTS};
use crate::wire::{Announcement, Nat, PeerResponse, Reach, RequestHeader, TrackerMessage};
use crate::{Instant, Params, PeerKey, Rate, Role, TimeDelta};

/// Parents are the hosts below this, and each one's token is its number.
const POOL: u16 = 20_000;
const WIDE: Rate = Rate::kbps(1_000_000);

/// A tracker whose pool is all behind routers. Even hosts have much room, and odd ones less.
struct Office {
    tracker: Tracker,
    net: Notepad,
    now: Instant,
}

impl Office {
    fn new(budget: Rate) -> Self {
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
            let room = if host.is_multiple_of(2) { 60 } else { 30 };
            // Alike in appeal, which goes by room³ over strength².
            let upload_lanes = Some(if room == 60 { 170 } else { 60 });
            let header = RequestHeader {
                token: host.into(),
                reach: Reach::ipv4(Nat::Cone),
                upload_lanes,
                ..RequestHeader::default()
            };
            let announcement = Announcement { key: PeerKey([0; 32]), room };
            tracker.handlers[0].table.announce(
                at(0),
                address(host),
                &header,
                announcement,
                TimeDelta::secs(60),
            );
        }
        Self { tracker, net: Notepad::default(), now: at(0) }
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
            let cookie = self.tracker.cookies.check(self.now, from, 0).unwrap_err();
            let header = RequestHeader {
                cookie,
                token,
                reach: Reach::ipv4(Nat::Cone),
                admitted: true,
                ..RequestHeader::default()
            };
            let ask = TrackerMessage::PeerRequest(header, PARENTS as u8);
            self.tracker.handle(self.now, from, ask, &mut self.net);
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

fn is_roomy(parent: SocketAddr) -> bool {
    matches!(parent, SocketAddr::V4(it) if it.ip().octets()[2].is_multiple_of(2))
}

#[test]
fn in_a_rush_every_parent_is_soon_told_of_every_viewer_and_the_roomy_of_several_at_once() {
    let (mut office, callers) = (Office::new(WIDE), crowd(6_000));
    let named = named(&office.serve(&callers, TimeDelta::micros(50)), &callers);
    assert_eq!(named.len(), PARENTS * callers.len());
    office.wait(TimeDelta::millis(25));
    assert_eq!(office.introduced(), named);
    let payloads = office.introductions().filter(|(to, _)| is_roomy(*to)).count();
    assert!(3 * payloads < named.iter().filter(|(to, _)| is_roomy(*to)).count(), "{payloads}");
}

#[test]
fn outside_a_rush_no_introduction_waits() {
    let (mut office, callers) = (Office::new(WIDE), crowd(1_000));
    let named = named(&office.serve(&callers, TimeDelta::micros(250)), &callers);
    assert_eq!(office.introduced(), named);
    assert!(office.introductions().all(|(_, viewers)| viewers.len() == 1));
}

#[test]
fn claiming_much_room_wins_no_more_viewers_in_a_rush_than_at_other_times() {
    let callers = crowd(2_000);
    let [calm, rush] = [TimeDelta::millis(10), TimeDelta::micros(50)].map(|pause| {
        let named = named(&Office::new(WIDE).serve(&callers, pause), &callers);
        named.iter().filter(|(it, _)| is_roomy(*it)).count() as f64 / named.len() as f64
    });
    assert!((0.1..0.9).contains(&calm) && rush < calm + 0.03, "{rush} against {calm}");
}

#[test]
fn viewers_in_one_range_are_introduced_apart() {
    let neighbours = |it: SocketAddr| [it, SocketAddr::new(it.ip(), it.port() + 1)];
    let callers: Vec<_> = crowd(1_000).into_iter().flat_map(neighbours).collect();
    let mut office = Office::new(WIDE);
    let named = named(&office.serve(&callers, TimeDelta::micros(50)), &callers);
    office.wait(TimeDelta::millis(25));
    assert_eq!(office.introduced(), named);
    for (_, viewers) in office.introductions() {
        assert!((1..viewers.len()).all(|nth| !IpPrefix::is_shared(viewers[nth], &viewers[..nth])));
    }
}

#[test]
fn a_small_budget_answers_a_crowd_with_fewer_parents_each_and_recovers_afterwards() {
    // That pays for seven parents, and their introductions, for each of 150 callers a second.
    let (mut office, callers) = (Office::new(Rate::kbps(800)), crowd(900));
    let answers = office.serve(&callers, TimeDelta::micros(6_667));
    let late: Vec<_> = answers.iter().filter(|it| it.token >= 450).collect();
    assert_eq!(late.len(), 450, "after three seconds nobody is ignored");
    assert!(
        late.iter().all(|it| (6..=8).contains(&it.parents.len()) && it.retry_after >= OVERLOAD_RETRY_AFTER)
    );
    let after = office.serve(&callers[..1], TimeDelta::secs(2)).pop().unwrap();
    assert!(after.parents.len() == PARENTS && after.retry_after < OVERLOAD_RETRY_AFTER);
}

#[test]
fn one_range_cannot_bring_on_a_crush() {
    let from = |port| SocketAddr::new(address(POOL).ip(), port);
    let callers: Vec<_> = (1..=900).map(from).collect();
    let answers = Office::new(Rate::kbps(800)).serve(&callers, TimeDelta::micros(6_667));
    assert!(answers.len() > 300 && answers.iter().all(|it| it.retry_after < OVERLOAD_RETRY_AFTER));
}
