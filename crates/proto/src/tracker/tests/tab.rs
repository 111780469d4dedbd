use std::net::SocketAddr;

use crate::PeerKey;
use crate::fixtures::*;
use crate::tracker::load_shedder::Priority;
use crate::tracker::request::Request;
use crate::tracker::*;
use crate::tuning::TICK;
use crate::webrtc::tab_address;
use crate::wire::{AdmissionDecision, Announcement, RequestHeader};

fn tracker() -> Tracker {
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
    Tracker::new(config, at(0))
}

/// What a tab's very first request gets from a tracker that has `viewers` with this `upload_lanes`.
fn first_replies(viewers: u16, upload_lanes: u16) -> Vec<TrackerMessage> {
    let (mut tracker, mut net) = (tracker(), Notepad::default());
    for host in 0..viewers {
        let header = RequestHeader {
            token: host.into(),
            upload_lanes: Some(upload_lanes),
            ..RequestHeader::default()
        };
        let request = Request {
            now: at(0),
            from: address(host),
            header,
            priority: Priority::Proven,
            surveyed: None,
            load: tracker.shedder.load(),
        };
        tracker.handlers[0].on_announce(
            &request,
            Announcement {
                key: PeerKey([host as u8; 32]),
                room: 9,
                defaulter: None,
                headcount: None,
            },
            &mut tracker.panel,
        );
    }
    let tab = tab_address(&[0; 16], address(999).ip());
    tracker.handle(
        at(100),
        tab,
        (TrackerMessage::PeerRequest(RequestHeader::default(), 12), &[]),
        &mut net,
    );
    net.payloads
}

#[test]
fn a_tab_is_answered_at_once_and_first_learns_its_own_address() {
    assert!(matches!(
        first_replies(80, 99)[..],
        [TrackerMessage::Cookie { .. }, TrackerMessage::PeerResponse(_)]
    ));
}

#[test]
fn in_a_small_audience_a_queued_tab_may_open_all_its_channels_while_it_is_measured() {
    let TrackerMessage::PeerResponse(answer) = &first_replies(8, 10)[1] else {
        panic!("no answer")
    };
    assert!(matches!(answer.decision, AdmissionDecision::Queued(_)));
    assert_eq!(answer.parents.len(), 8);
}

/// Has each of `tabs` announce at `second`, as it was last asked to. Returns those that are to go on.
fn announce_all(tracker: &mut Tracker, tabs: &[u16], second: i64, lagging: bool) -> Vec<u16> {
    let own_prefix = |number: u16| {
        let [high, low] = number.to_be_bytes();
        tab_address(&[0; 16], [11, high, low, 1].into())
    };
    announce_from(tracker, (tabs, own_prefix), second, lagging)
}

fn announce_from(
    tracker: &mut Tracker,
    (tabs, address_of): (&[u16], fn(u16) -> SocketAddr),
    second: i64,
    lagging: bool,
) -> Vec<u16> {
    let (now, load) = (at(1_000 * second), tracker.shedder.load());
    let mut goes_on = |&number: &u16| {
        let from = address_of(number);
        let header = RequestHeader { upload_lanes: Some(50), lagging, ..RequestHeader::default() };
        let request =
            Request { now, from, header, priority: Priority::Proven, load, surveyed: None };
        let answer = tracker.handlers[0].on_announce(
            &request,
            Announcement { key: PeerKey([1; 32]), room: 9, defaulter: None, headcount: None },
            &mut tracker.panel,
        );
        answer.decision == AdmissionDecision::AnnounceAck
    };
    let going_on = tabs.iter().copied().filter(|it| goes_on(it)).collect();
    (0..20).for_each(|tenth| tracker.handlers[0].tick(now + TICK * tenth, load));
    tracker.panel.tick(now, load.affordable_sockets());
    going_on
}

#[test]
fn a_newcomer_stops_announcing_sooner_at_an_overloaded_tracker_and_at_once_if_it_gives_nothing() {
    let announcements = |upload_lanes, level| {
        let mut tracker = tracker();
        // One of this prefix is on the panel, which stands for the rest.
        let address_of = |number: u16| tab_address(&[number as u8; 16], [11, 0, 0, 1].into());
        tracker.panel.tick(at(0), 1);
        for second in [0, 2, 4, 6] {
            announce_from(&mut tracker, (&[1, 2], address_of), second, false);
        }
        tracker.panel.tick(at(6_000), 1);
        let load = crate::tracker::load::Load { level, ..tracker.shedder.load() };
        let header = RequestHeader { upload_lanes: Some(upload_lanes), ..RequestHeader::default() };
        let goes_on = |&second: &i64| {
            let (now, from, priority) = (at(1_000 * second), address_of(3), Priority::Proven);
            let request = Request { now, from, header, priority, load, surveyed: None };
            let room = upload_lanes;
            let offer =
                Announcement { key: PeerKey([1; 32]), room, defaulter: None, headcount: None };
            let answer = tracker.handlers[0].on_announce(&request, offer, &mut tracker.panel);
            answer.decision == AdmissionDecision::AnnounceAck
        };
        1 + (7..20).step_by(2).take_while(goes_on).count()
    };
    assert_eq!([announcements(50, 0.0), announcements(50, 0.9), announcements(0, 0.0)], [4, 3, 1]);
}

#[test]
fn a_crowd_of_tabs_is_counted_through_a_panel_and_seems_to_fare_and_to_leave_as_that_does() {
    let (mut tracker, mut announcing) = (tracker(), Vec::from_iter(0..10_000));
    for second in (0..20).step_by(2) {
        announcing = announce_all(&mut tracker, &announcing, second, false);
    }
    assert_eq!((announcing.len(), tracker.stats().announcements), (1_000, 10_000));

    for second in (20..40).step_by(2) {
        announce_all(&mut tracker, &announcing[..600], second, true);
    }
    assert!((5_700..6_300).contains(&tracker.stats().announcements), "{:?}", tracker.stats());
    assert!(tracker.handlers[0].table.prefix_totals().summary().lagging_share > 0.99);
}

/// How many of these `tabs` go on announcing, behind ten carriers, if joins can have so many kbit/s.
fn announcing_behind_carriers(tabs: u16, joins_kbps: u64) -> usize {
    let (mut tracker, mut announcing) = (tracker(), Vec::from_iter(0..tabs));
    tracker.set_share(Rate::kbps(joins_kbps), Rate::ZERO, false);
    let carrier = |number: u16| {
        let secret = u128::from(number).to_le_bytes();
        tab_address(&secret, [11, 0, (number % 10) as u8, 1].into())
    };
    for second in (0..20).step_by(2) {
        announcing = announce_from(&mut tracker, (&announcing, carrier), second, false);
    }
    announcing.len()
}

#[test]
fn a_crowd_behind_a_few_carriers_is_counted_through_the_panel_too() {
    assert_eq!([900, 3_000].map(|tabs| announcing_behind_carriers(tabs, 100_000)), [900, 10]);
}

#[test]
fn members_give_up_their_sockets_where_joins_have_little_room() {
    assert_eq!([60, 300].map(|tabs| announcing_behind_carriers(tabs, 1_000)), [60, 10]);
}

#[test]
#[should_panic = "known issue"]
fn members_that_stay_on_the_panel_keep_no_tabs_counted_that_have_left() {
    let (mut tracker, mut panel) = (tracker(), Vec::from_iter(0..10_000));
    for second in (0..20).step_by(2) {
        panel = announce_all(&mut tracker, &panel, second, false);
    }
    for second in (20..120).step_by(2) {
        announce_all(&mut tracker, &panel[..50], second, false);
    }
    let counted = tracker.stats().announcements;
    assert!(counted <= 100, "known issue: {counted} are counted, and 50 are left");
}

#[test]
fn a_twentieth_of_the_prefixes_get_a_twentieth_of_the_panel_though_they_come_first() {
    let mut tracker = tracker();
    let (liars, mut honest) = (Vec::from_iter(0..1_000), Vec::from_iter(1_000..20_000));
    for second in (0..30).step_by(2) {
        announce_all(&mut tracker, &liars, second, true);
        if second >= 10 {
            honest = announce_all(&mut tracker, &honest, second, false);
        }
    }
    let lagging = tracker.handlers[0].table.prefix_totals().summary().lagging_share;
    assert!(honest.len() > 900 && lagging < 0.15, "{} honest, {lagging} lagging", honest.len());
}

#[test]
fn announcing_again_at_once_does_not_make_the_tracker_rewrite_a_members_followers() {
    let (mut tracker, mut panel) = (tracker(), Vec::from_iter(0..10_000));
    for second in (0..20).step_by(2) {
        panel = announce_all(&mut tracker, &panel, second, false);
    }
    let lagging_after = |tracker: &mut Tracker, second| {
        announce_all(tracker, &panel, second, true);
        tracker.handlers[0].table.prefix_totals().all().lagging
    };
    assert_eq!(lagging_after(&mut tracker, 18), 1_000, "only the members");
    assert_eq!(lagging_after(&mut tracker, 20), 10_000);
}
