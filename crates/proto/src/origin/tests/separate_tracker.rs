//! An origin and one separate tracker, whose viewers are only their requests. `tests/hostile/trackers.rs` has whole swarms.

use std::collections::BTreeMap;

use crate::connection::{Node, NodeConfig, Outbox};
use crate::fixtures::{Notepad, address, at, key};
use crate::tuning::{LANES, TICK};
use crate::wire::{AdmissionDecision, Announcement, Nat, Reach, RequestHeader, TrackerMessage};
use crate::*;

const VIEWERS: u16 = 400;
const ORIGIN: u16 = 1_000;
const TRACKER: u16 = 1_001;
const NEWCOMER: u16 = 1_002;

struct Pair {
    now: Instant,
    origin: Node<Origin>,
    tracker: Node<SeparateTracker>,
    cookies: BTreeMap<u16, u64>,
}

fn node<R: Role>(role: R, seed: u8) -> Node<R> {
    let (stream, max_connections) = (key().stream(), TRACKER_CONNECTIONS);
    Node::new(role, NodeConfig { stream, seed: [seed; 32], cap: None, max_connections }, at(0))
}

impl Pair {
    fn new() -> Self {
        let (seed, params, stream) = ([1; 32], &Params::DEFAULT, key().stream());
        let origin = OriginConfig {
            partner: None,
            key: key(),
            tickets: TicketPolicy::default(),
            cap: Rate::kbps(12_000),
            max_delay: TimeDelta::secs(8),
            last_epoch: None,
            wall_clock: 0,
            seed,
            params,
        };
        let budget = Rate::kbps(100_000);
        let config = TrackerConfig { stream, budget, paid: false, wall_clock: 0, seed, params };
        let its_key = TrackerKey::mint(&key(), "*", 1, u64::MAX);
        let mut tracker = SeparateTracker::new(config, "a.test:1".into(), Some(its_key), at(0));
        tracker.set_origin(false, vec![address(ORIGIN)]);
        let (origin, tracker) = (node(Origin::new(origin, at(0)), 1), node(tracker, 2));
        Self { now: at(0), origin, tracker, cookies: BTreeMap::new() }
    }

    /// Lets a tick pass, and delivers all that the two say to each other.
    fn tick(&mut self) {
        self.now += TICK;
        let (now, mut down, mut up) = (self.now, Outbox::default(), Outbox::default());
        self.origin.handle_timer(now, &mut down);
        self.tracker.handle_timer(now, &mut up);
        while !(down.is_empty() && up.is_empty()) {
            for it in std::mem::take(&mut down).iter() {
                self.tracker.handle_datagram(
                    now,
                    address(ORIGIN),
                    &mut it.datagram.to_vec(),
                    &mut up,
                );
            }
            for it in std::mem::take(&mut up).iter() {
                self.origin.handle_datagram(
                    now,
                    address(TRACKER),
                    &mut it.datagram.to_vec(),
                    &mut down,
                );
            }
        }
    }

    /// A viewer that uploads so many lanes announces if it is `admitted`, and otherwise asks for parents.
    fn call(&mut self, host: u16, upload_lanes: u16, admitted: bool) -> Option<AdmissionDecision> {
        let (reach, upload_lanes) = (Reach::ipv4(Nat::Open), Some(upload_lanes));
        let cookie = self.cookies.get(&host).copied().unwrap_or(0);
        let header = RequestHeader { reach, upload_lanes, admitted, cookie, ..Default::default() };
        let announcement =
            Announcement { key: PeerKey([1; 32]), room: 20, defaulter: None, headcount: None };
        let request = match admitted {
            true => TrackerMessage::Announce(header, announcement),
            false => TrackerMessage::PeerRequest(header, 12),
        };
        let mut net = Notepad::default();
        self.tracker.role_mut().on_unconnected(self.now, address(host), &request.write(), &mut net);
        net.payloads.into_iter().find_map(|reply| match reply {
            TrackerMessage::PeerResponse(it) => Some(it.decision),
            TrackerMessage::Cookie { cookie, .. } => self.cookies.insert(host, cookie).and(None),
            _ => None,
        })
    }
}

/// Whether a weak newcomer gets into a swarm that needs 60% of its upload, 10 s into a varying stream.
fn admits_a_weak_viewer(declared: Option<Rate>) -> bool {
    let mut pair = Pair::new();
    pair.origin.role_mut().declare_rate(0, declared);
    for tick in 0..100 {
        let (origin, packets) =
            (pair.origin.role_mut(), if tick / 20 % 2 == 0 { 125 } else { 140 });
        origin.ingest(pair.now + TICK, &vec![0x47; 188 * packets], tick % 20 == 0);
        while let Some(generation) = origin.poll_record() {
            origin.recorded(generation.id());
        }
        pair.tick();
        for host in 0..VIEWERS {
            pair.call(host, u16::from(LANES) * 10 / 6, true);
        }
    }
    pair.call(NEWCOMER, 0, false);
    pair.call(NEWCOMER, 0, false).expect("it has a cookie") == AdmissionDecision::Admitted
}

#[test]
fn a_separate_tracker_keeps_the_origins_reserve_for_a_rate_that_is_not_yet_known() {
    assert!(admits_a_weak_viewer(Some(Rate::kbps(2_000))));
    assert!(!admits_a_weak_viewer(None));
}
