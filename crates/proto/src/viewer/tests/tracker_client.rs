use crate::fixtures::{Notepad, address, at, key};
use crate::tuning::TICK;
use crate::wire::{AdmissionDecision, PeerResponse, RequestHeader, TrackerMessage};
use crate::*;

const ORIGIN: u16 = 1;

pub(super) fn config() -> ViewerConfig {
    ViewerConfig {
        standby: None,
        http: Default::default(),
        profile: Profile::Native,
        stream: key().stream(),
        origin: address(ORIGIN),
        trackers: vec![],
        local: address(2),
        player_buffer: TimeDelta::ZERO,
        wall_clock: None,
        max_upload: None,
        ticket: None,
        seed: [1; 32],
        params: &Params::DEFAULT,
    }
}

fn viewer() -> Viewer {
    Viewer::new(config(), at(0))
}

/// Waits for the viewer to ask a tracker, and returns the token that it uses.
fn next_ask(viewer: &mut Viewer, now: &mut Instant) -> u64 {
    next_header(viewer, now).token
}

fn next_header(viewer: &mut Viewer, now: &mut Instant) -> RequestHeader {
    loop {
        let mut net = Notepad::default();
        *now += TICK;
        viewer.on_timer(*now, &mut net);
        if let Some(TrackerMessage::PeerRequest(header, _)) =
            net.payloads.iter().find(|it| matches!(it, TrackerMessage::PeerRequest(..)))
        {
            return *header;
        }
    }
}

fn tell(
    viewer: &mut Viewer,
    now: Instant,
    token: u64,
    decision: AdmissionDecision,
) -> Option<Event> {
    let retry_after = TimeDelta::secs(2);
    let answer = PeerResponse {
        is_crowd: false,
        headcount: None,
        is_passive: false,
        stay_on_edge: false,
        edge_room: 0,
        edge_is_reserve: false,
        is_rush: false,
        token,
        decision,
        retry_after,
        origin: None,
        parents: vec![],
        relays: 0,
        overloaded: false,
        swarms: vec![],
    };
    let payload = TrackerMessage::PeerResponse(answer).write();
    viewer.on_unconnected(now, address(ORIGIN), &payload, &mut Notepad::default());
    viewer.poll_event()
}

#[test]
fn a_verdict_that_was_overtaken_by_an_order_to_leave_changes_nothing() {
    let (mut viewer, mut now) = (viewer(), at(0));
    let old = next_ask(&mut viewer, &mut now);
    tell(&mut viewer, now, old, AdmissionDecision::Admitted);
    assert_eq!(tell(&mut viewer, now, old, AdmissionDecision::Shed), None, "it lacks nothing yet");
    now += TimeDelta::secs(4);
    let shed = tell(&mut viewer, now, old, AdmissionDecision::Shed);
    assert_eq!(shed, Some(Event::State(State::Refused(Refusal::Shed))));
    assert_eq!(tell(&mut viewer, now, old, AdmissionDecision::Admitted), None);

    let new = next_ask(&mut viewer, &mut now);
    assert_eq!(tell(&mut viewer, now, old, AdmissionDecision::Admitted), None);
    assert_eq!(
        tell(&mut viewer, now, new, AdmissionDecision::Admitted),
        Some(Event::State(State::Connecting))
    );
    now += TimeDelta::secs(4);
    assert_eq!(tell(&mut viewer, now, old, AdmissionDecision::Shed), None);
}

#[test]
fn a_viewer_says_that_it_is_counted_by_a_panel_until_it_is_told_to_announce_again() {
    let (mut viewer, mut now) = (viewer(), at(0));
    let said = [AdmissionDecision::LastAnnounceAck, AdmissionDecision::AnnounceAck].map(|ack| {
        let token = next_ask(&mut viewer, &mut now);
        tell(&mut viewer, now, token, AdmissionDecision::Admitted);
        tell(&mut viewer, now, token, ack);
        next_header(&mut viewer, &mut now).is_imputed
    });
    assert_eq!(said, [true, false]);
}
