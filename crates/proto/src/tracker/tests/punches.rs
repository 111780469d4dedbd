use crate::PeerKey;
use crate::fixtures::*;
use crate::tracker::*;
use crate::wire::{Announcement, Nat, Reach, RequestHeader};

/// How many punches a tracker asks of a parent that says it is open, for a caller of this age.
fn punches(age_s: u16) -> usize {
    let config = TrackerConfig {
        stream: StreamKey([1; 32]),
        budget: Rate::kbps(100_000),
        paid: false,
        wall_clock: 0,
        seed: [2; 32],
        params: &Params::DEFAULT,
    };
    let (mut tracker, mut net) = (Tracker::new(config, at(0)), Notepad::default());
    let header = |host| RequestHeader {
        cookie: tracker.check_cookie(at(0), address(host), 0).unwrap_err(),
        reach: Reach::ipv4(Nat::Open),
        upload_lanes: Some(99),
        age_s,
        ..RequestHeader::default()
    };
    let offer = Announcement { key: PeerKey([1; 32]), room: 50, defaulter: None, headcount: None };
    let requests = [
        TrackerMessage::Announce(RequestHeader { admitted: true, ..header(0) }, offer),
        TrackerMessage::PeerRequest(header(1), 4),
    ];
    for (request, host) in requests.into_iter().zip(0..) {
        tracker.handle(at(100), address(host), (request, &[]), &mut net);
    }
    net.payloads.iter().filter(|it| matches!(it, TrackerMessage::PunchRequest { .. })).count()
}

#[test]
fn a_parent_with_a_public_address_opens_its_firewall_for_a_caller_that_has_waited() {
    assert_eq!([0, 2].map(punches), [0, 1]);
}
