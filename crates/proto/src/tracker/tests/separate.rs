//! A separate tracker, which knows of the stream only what the origin's signed time tells it.

use crate::fixtures::{Notepad, address, at, key};
use crate::tracker::load_shedder::Priority;
use crate::tracker::request::Request;
use crate::tracker::{Tracker, TrackerConfig};
use crate::tuning::{LANES, TICK};
use crate::wire::{AdmissionDecision, Announcement, Nat, Reach, RequestHeader};
use crate::{Instant, Origin, OriginConfig, Params, PeerKey, Rate, Role, TicketPolicy, TimeDelta};

const VIEWERS: u16 = 400;
const ORIGIN: u16 = 1_000;
const RELAY: u16 = 1_001;
const NEWCOMER: u16 = 1_002;

fn tracker() -> Tracker {
    let config = TrackerConfig {
        stream: key().stream(),
        budget: Rate::kbps(100_000),
        paid: false,
        wall_clock: 0,
        seed: [1; 32],
        params: &Params::DEFAULT,
    };
    Tracker::new(config, at(0))
}

/// What a member that uploads so many lanes says.
fn member(upload_lanes: u16) -> RequestHeader {
    let (reach, upload_lanes) = (Reach::ipv4(Nat::Open), Some(upload_lanes));
    RequestHeader { reach, upload_lanes, admitted: true, ..RequestHeader::default() }
}

fn request(tracker: &Tracker, now: Instant, host: u16, header: RequestHeader) -> Request {
    let priority = if host == RELAY { Priority::Relay } else { Priority::Proven };
    let load = tracker.shedder.load();
    Request { now, from: address(host), header, priority, load, surveyed: None }
}

fn announce(
    tracker: &mut Tracker,
    now: Instant,
    host: u16,
    header: RequestHeader,
) -> AdmissionDecision {
    let request = request(tracker, now, host, header);
    let announcement = Announcement { key: PeerKey([1; 32]), room: 20, defaulter: None };
    tracker.handlers[0].on_announce(&request, announcement, &mut tracker.panel).decision
}

/// The origin may have the upload that seems to be lacking.
#[test]
fn a_separate_tracker_sheds_nobody_though_it_knows_of_a_relay() {
    let mut tracker = tracker();
    for now in (0..200).map(|tick| at(0) + TICK * tick) {
        announce(&mut tracker, now, RELAY, member(100));
        for host in 0..VIEWERS {
            let header = RequestHeader { lagging: true, ..member(10) };
            assert_eq!(announce(&mut tracker, now, host, header), AdmissionDecision::AnnounceAck);
        }
        tracker.on_timer(now, &mut Notepad::default());
    }
}

/// Whether a weak newcomer gets into a swarm that needs 60% of its upload, 10 s into a varying stream.
fn admits_a_weak_viewer(declared: Option<Rate>) -> bool {
    let config = OriginConfig {
        partner: None,
        key: key(),
        tickets: TicketPolicy::default(),
        cap: Rate::kbps(12_000),
        max_delay: TimeDelta::secs(8),
        last_epoch: None,
        wall_clock: 0,
        seed: [1; 32],
        params: &Params::DEFAULT,
    };
    let (mut origin, mut tracker) = (Origin::new(config, at(0)), tracker());
    origin.declare_rate(0, declared);
    tracker.set_origins(vec![address(ORIGIN)]);
    let mut now = at(0);
    for tick in 0..100 {
        now += TICK;
        let packets = if tick / 20 % 2 == 0 { 125 } else { 140 };
        origin.ingest(now, &vec![0x47; 188 * packets], tick % 20 == 0);
        while let Some(generation) = origin.poll_record() {
            origin.recorded(generation.id());
        }
        let (mut asked, mut told) = (Notepad::default(), Notepad::default());
        origin.on_timer(now, &mut told);
        for answer in told.unparsed {
            tracker.on_unconnected(now, address(ORIGIN), &answer, &mut asked);
        }
        for host in 0..VIEWERS {
            announce(&mut tracker, now, host, member(u16::from(LANES) * 10 / 6));
        }
        tracker.on_timer(now, &mut asked);
        for question in asked.unparsed {
            origin.on_unconnected(now, address(0), &question, &mut Notepad::default());
        }
    }
    let request = request(&tracker, now, NEWCOMER, RequestHeader { admitted: false, ..member(0) });
    tracker.handlers[0].on_peer_request(&request, 12).0.decision == AdmissionDecision::Admitted
}

#[test]
fn a_separate_tracker_keeps_the_origins_reserve_for_a_rate_that_is_not_yet_known() {
    assert!(admits_a_weak_viewer(Some(Rate::kbps(2_000))));
    assert!(!admits_a_weak_viewer(None));
}
