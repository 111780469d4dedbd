//! A separate tracker to which no origin has offered any lanes.

use crate::fixtures::{Notepad, address, at, key};
use crate::tracker::load_shedder::Priority;
use crate::tracker::request::Request;
use crate::tracker::{Tracker, TrackerConfig};
use crate::tuning::TICK;
use crate::wire::{AdmissionDecision, Announcement, Nat, Reach, RequestHeader};
use crate::{Instant, Params, PeerKey, Rate, Role};

const VIEWERS: u16 = 400;
const RELAY: u16 = 1_001;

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
    let announcement =
        Announcement { key: PeerKey([1; 32]), room: 20, defaulter: None, headcount: None };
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
