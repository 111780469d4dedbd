use super::*;
use crate::PeerKey;
use crate::fixtures::*;
use crate::webrtc::tab_address;
use crate::wire::{AdmissionDecision, Announcement, RequestHeader};

/// What a tab's very first request gets from a tracker that has `viewers` with this `upload_lanes`.
fn first_replies(viewers: u16, upload_lanes: u16) -> Vec<TrackerMessage> {
    let stream = StreamKey([1; 32]);
    let budget = Rate::kbps(100_000);
    let config = TrackerConfig {
        stream,
        budget,
        paid: false,
        wall_clock: 0,
        seed: [2; 32],
        params: &Params::DEFAULT,
    };
    let (mut tracker, mut net) = (Tracker::new(config, at(0)), Notepad::default());
    for host in 0..viewers {
        let header = RequestHeader {
            token: host.into(),
            upload_lanes: Some(upload_lanes),
            ..RequestHeader::default()
        };
        let request =
            Request { now: at(0), from: address(host), header, priority: Priority::Proven };
        tracker.handlers[0]
            .on_announce(&request, Announcement { key: PeerKey([host as u8; 32]), room: 9 });
    }
    let tab = tab_address(&[0; 16], address(999).ip());
    tracker.handle(
        at(100),
        tab,
        TrackerMessage::PeerRequest(RequestHeader::default(), 12),
        &mut net,
    );
    net.payloads
}

#[test]
fn only_in_a_small_audience_is_a_tab_answered_before_it_has_a_cookie() {
    assert!(matches!(
        first_replies(8, 99)[..],
        [TrackerMessage::PeerResponse(_), TrackerMessage::Cookie { .. }]
    ));
    assert!(matches!(first_replies(80, 99)[..], [TrackerMessage::Cookie { .. }]));
}

#[test]
fn in_a_small_audience_a_queued_tab_may_open_all_its_channels_while_it_is_measured() {
    let TrackerMessage::PeerResponse(answer) = &first_replies(8, 10)[0] else {
        panic!("no answer")
    };
    assert!(matches!(answer.decision, AdmissionDecision::Queued(_)));
    assert_eq!(answer.parents.len(), 8);
}
