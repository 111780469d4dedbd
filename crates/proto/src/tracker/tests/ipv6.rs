use std::net::SocketAddr;

use crate::fixtures::{Notepad, address, at};
use crate::wire::{Announcement, ProvenAddress, RequestHeader, TrackerMessage};
use crate::{Params, PeerKey, Rate, StreamKey, Tracker, TrackerConfig};

fn ipv6(host: u16) -> SocketAddr {
    ([0x2a00, host, 0, 0, 0, 0, 0, 1], 7).into()
}

fn call(tracker: &mut Tracker, from: SocketAddr, message: TrackerMessage) -> Vec<TrackerMessage> {
    let mut net = Notepad::default();
    tracker.handle(at(1), from, (message, &[]), &mut net);
    net.payloads
}

fn proven(tracker: &mut Tracker, from: SocketAddr) -> RequestHeader {
    let header = RequestHeader { upload_lanes: Some(200), admitted: true, ..Default::default() };
    match call(tracker, from, TrackerMessage::PeerRequest(header, 0))[..] {
        [TrackerMessage::Cookie { cookie, .. }] => RequestHeader { cookie, ..header },
        ref other => panic!("{other:?}"),
    }
}

/// The parents named to an IPv6 viewer, after one that receives at host 1 has claimed `claimed`.
fn named_after_claim(claimed: SocketAddr) -> Vec<SocketAddr> {
    let config = TrackerConfig {
        stream: StreamKey([1; 32]),
        budget: Rate::kbps(100_000),
        paid: false,
        wall_clock: 0,
        seed: [2; 32],
        params: &Params::DEFAULT,
    };
    let tracker = &mut Tracker::new(config, at(0));
    let proof = ProvenAddress { address: claimed, cookie: proven(tracker, ipv6(1)).cookie };
    let header = RequestHeader { ipv6_address: Some(proof), ..proven(tracker, address(1)) };
    let announcement =
        Announcement { key: PeerKey([1; 32]), room: 100, defaulter: None, headcount: None };
    call(tracker, address(1), TrackerMessage::Announce(header, announcement));

    let header = proven(tracker, ipv6(2));
    let replies = call(tracker, ipv6(2), TrackerMessage::PeerRequest(header, 4));
    let parents = replies.into_iter().flat_map(|reply| match reply {
        TrackerMessage::PeerResponse(response) => response.parents,
        _ => Vec::new(),
    });
    parents.map(|parent| parent.address).collect()
}

#[test]
fn viewers_are_sent_to_an_ipv6_address_only_if_its_owner_has_proved_it() {
    assert_eq!(named_after_claim(ipv6(1)), [ipv6(1)]);
    assert_eq!(named_after_claim(ipv6(3)), []);
}
