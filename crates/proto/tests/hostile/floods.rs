//! Forged sources, floods and lying announcements at trackers.

use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmcast_proto::wire::*;
use swarmcast_proto::*;

use crate::rig::*;

/// 50,000 a second.
const FLOOD_PER_MS: usize = 50;

fn ask(header: RequestHeader) -> TrackerMessage {
    TrackerMessage::PeerRequest(header, u8::MAX)
}

fn advertise(header: RequestHeader) -> TrackerMessage {
    let key = PeerKey(blake3::hash(&header.token.to_be_bytes()).into());
    TrackerMessage::Announce(
        header,
        Announcement { key, room: u16::MAX, defaulter: None, headcount: None },
    )
}

fn ask_time(nonce: u64) -> TrackerMessage {
    TrackerMessage::TimeRequest { nonce, cookie: 0, nonce_tail: 0 }
}

fn anywhere(rng: &mut impl Rng) -> SocketAddr {
    address(rng.random_range(1_000..u16::MAX), rng.random(), rng.random_range(1..u16::MAX))
}

/// Callers at these addresses, which have collected their cookies from `tracker`.
fn proven(
    swarm: &mut Swarm,
    tracker: SocketAddr,
    addresses: impl Iterator<Item = SocketAddr>,
) -> Vec<(SocketAddr, RequestHeader)> {
    for (from, token) in addresses.zip(1..) {
        swarm.inject(Datagram::send_unconnected(
            from,
            tracker,
            &ask(RequestHeader { token, ..RequestHeader::default() }),
        ));
        swarm.run(TimeDelta::millis(1));
    }
    swarm.run(TimeDelta::millis(100));
    let header = |reply: Datagram| match reply.payload()? {
        TrackerMessage::Cookie { token, cookie, .. } => {
            Some((reply.to, RequestHeader { token, cookie, ..RequestHeader::default() }))
        }
        _ => None,
    };
    swarm.strays.drain(..).filter_map(header).collect()
}

fn one_range(count: u16) -> impl Iterator<Item = SocketAddr> {
    (0..count).map(|index| address(66, index as u8, 1_000 + index))
}

/// Six viewers join, a second apart, while `attack` is called every millisecond. Each must play
/// within `patience`, and nobody may skip.
#[track_caller]
fn assert_joins_go_on(swarm: &mut Swarm, patience: TimeDelta, mut attack: impl FnMut(&mut Swarm)) {
    let mut run = |swarm: &mut Swarm, span| {
        swarm.run_with(span, |swarm| {
            attack(swarm);
            swarm.strays.clear();
        });
    };
    run(swarm, TimeDelta::secs(3));
    let mut joins = Vec::new();
    for _ in 0..6 {
        joins.push((swarm.join(), swarm.now));
        run(swarm, TimeDelta::secs(1));
    }
    run(swarm, patience);
    let waits = joins.iter().map(|(viewer, at)| Some(swarm.hosts[viewer].played().next()?.0 - *at));
    let waits: Vec<_> = waits.map(|wait| wait.map(TimeDelta::as_millis)).collect();
    println!("waits in ms: {waits:?}");
    assert!(waits.iter().all(|it| it.is_some_and(|ms| ms <= patience.as_millis())), "{waits:?}");
    swarm.assert_undisturbed();
}

fn with_tracker() -> (Swarm, SocketAddr) {
    let mut swarm = Swarm::playing(0);
    let tracker = swarm.start_tracker(Rate::kbps(50_000));
    swarm.gather(8);
    (swarm, tracker)
}

#[test]
fn no_node_sends_an_unproven_address_more_than_three_times_what_came_from_it() {
    let (mut swarm, tracker) = with_tracker();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let header =
        RequestHeader { admitted: true, upload_lanes: Some(999), ..RequestHeader::default() };
    let payloads = [ask(header), advertise(header), ask_time(1)];
    for (to, payload) in [ORIGIN, tracker, swarm.audience[0]]
        .into_iter()
        .flat_map(|to| payloads.iter().map(move |it| (to, it)))
    {
        let whole = Datagram::send_unconnected(ORIGIN, to, payload).bytes;
        for len in 1..=whole.len() {
            // Eight at once earn the longest signed time.
            let sources = [(); 8].map(|()| anywhere(&mut rng));
            sources
                .iter()
                .for_each(|&from| swarm.inject(Datagram { from, to, bytes: whole[..len].into() }));
            swarm.run(TimeDelta::millis(50));
            for from in sources {
                let replies = swarm.strays.iter().filter(|it| it.to == from);
                let bytes: usize = replies.map(|it| it.bytes.len()).sum();
                assert!(bytes <= 3 * len, "{bytes} bytes for {len} of {payload:?}");
            }
        }
    }
    assert!(!swarm.strays.is_empty());
}

#[test]
fn a_crowd_that_asks_the_time_shares_one_signature_and_is_not_amplified() {
    let (mut swarm, mut rng) = (Swarm::playing(2), ChaCha8Rng::seed_from_u64(1));
    let crowd = [(); 40].map(|()| (anywhere(&mut rng), wire::TimeNonce(rng.random())));
    let request = |&(from, nonce)| {
        Datagram::send_unconnected(from, ORIGIN, &TrackerMessage::time_request(nonce, 0))
    };
    crowd.iter().for_each(|it| swarm.inject(request(it)));
    swarm.run(TimeDelta::millis(100));
    let mut signatures = Vec::new();
    for asker in &crowd {
        let reply = swarm.strays.iter().find(|it| it.to == asker.0).expect("all are answered");
        assert!(reply.bytes.len() <= 3 * request(asker).bytes.len());
        let Some(TrackerMessage::TimeProof(time, path)) = reply.payload() else { panic!() };
        assert!(time.answers(asker.1, Some(&path)));
        signatures.push(time.signature);
    }
    signatures.dedup();
    assert_eq!(signatures.len(), 1);
}

#[test]
fn joins_go_on_through_50_000_junk_datagrams_a_second() {
    let (mut swarm, mut rng) = (Swarm::playing(8), ChaCha8Rng::seed_from_u64(1));
    assert_joins_go_on(&mut swarm, TimeDelta::secs(4), |swarm| {
        for _ in 0..FLOOD_PER_MS {
            let mut bytes = vec![0; rng.random_range(1..80)];
            rng.fill(&mut bytes[..]);
            bytes[0] %= 16;
            swarm.inject(Datagram { from: anywhere(&mut rng), to: ORIGIN, bytes });
        }
    });
}

#[test]
fn joins_go_on_through_50_000_unfinished_joins_a_second_from_forged_sources() {
    let ((mut swarm, tracker), mut rng) = (with_tracker(), ChaCha8Rng::seed_from_u64(1));
    assert_joins_go_on(&mut swarm, TimeDelta::secs(4), |swarm| {
        for _ in 0..FLOOD_PER_MS {
            let header = RequestHeader { token: rng.random(), ..RequestHeader::default() };
            swarm.inject(Datagram::send_unconnected(anywhere(&mut rng), tracker, &ask(header)));
        }
    });
}

#[test]
fn and_at_an_origin_whose_whole_cap_could_not_answer_them() {
    let for_a_tree = TrackerMessage::time_request(wire::TimeNonce([1; 16]), 0);
    for payload in [ask(RequestHeader::default()), ask_time(1), for_a_tree] {
        let (mut swarm, mut rng) = (Swarm::playing(8), ChaCha8Rng::seed_from_u64(1));
        assert_joins_go_on(&mut swarm, TimeDelta::secs(10), |swarm| {
            for _ in 0..FLOOD_PER_MS {
                swarm.inject(Datagram::send_unconnected(anywhere(&mut rng), ORIGIN, &payload));
            }
        });
    }
}

#[test]
fn a_flood_that_repeats_itself_like_a_real_caller_slows_joins_but_leaves_viewers_alone() {
    let (mut swarm, mut rng) = (Swarm::playing(8), ChaCha8Rng::seed_from_u64(1));
    assert_joins_go_on(&mut swarm, TimeDelta::secs(60), |swarm| {
        for _ in 0..FLOOD_PER_MS / 2 {
            let forged = Datagram::send_unconnected(
                anywhere(&mut rng),
                ORIGIN,
                &ask(RequestHeader::default()),
            );
            swarm.inject(forged.clone());
            swarm.inject(forged);
        }
    });
}

/// How many of six newcomers, who upload less than they take, play within `patience`, while `attack` is called every millisecond.
fn joins_within(
    swarm: &mut Swarm,
    patience: TimeDelta,
    mut attack: impl FnMut(&mut Swarm),
) -> usize {
    swarm.run_with(TimeDelta::secs(3), &mut attack);
    let newcomers = [(); 6].map(|()| swarm.join());
    newcomers.iter().for_each(|&it| swarm.viewer(it).set_max_upload(Some(Rate::kbps(500))));
    swarm.run_with(patience, |swarm| {
        attack(swarm);
        swarm.strays.clear();
    });
    newcomers.into_iter().filter(|&it| swarm.is_playing(it)).count()
}

#[test]
#[should_panic = "known issue"]
fn a_forged_flood_that_repeats_itself_delays_joins_no_more_than_one_that_does_not() {
    let [once, twice] = [1, 2].map(|copies| {
        let (mut swarm, mut rng) = (Swarm::playing(8), ChaCha8Rng::seed_from_u64(1));
        joins_within(&mut swarm, TimeDelta::secs(10), |swarm| {
            for _ in 0..8 * FLOOD_PER_MS / copies {
                let request = ask(RequestHeader::default());
                let forged = Datagram::send_unconnected(anywhere(&mut rng), ORIGIN, &request);
                (0..copies).for_each(|_| swarm.inject(forged.clone()));
            }
        })
    });
    assert_eq!(once, 6);
    assert_eq!(twice, 6, "known issue: newcomers are kept out");
}

#[test]
fn invented_viewers_in_many_ranges_keep_no_newcomer_out_of_a_swarm_with_room() {
    let [control, attacked] = [0, 300].map(|ranges| {
        let mut swarm = Swarm::playing(8);
        let liars = (0..ranges).map(|range| address(1_000 + range, 1, 1));
        let mut liars = proven(&mut swarm, ORIGIN, liars).into_iter().cycle();
        joins_within(&mut swarm, TimeDelta::secs(20), |swarm| {
            if swarm.now.as_micros() % 10_000 == 0
                && let Some((from, header)) = liars.next()
            {
                let header = RequestHeader { upload_lanes: Some(0), admitted: true, ..header };
                let announcement = Announcement {
                    key: PeerKey([4; 32]),
                    room: 0,
                    defaulter: None,
                    headcount: None,
                };
                let advert = TrackerMessage::Announce(header, announcement);
                swarm.inject(Datagram::send_unconnected(from, ORIGIN, &advert));
            }
        })
    });
    assert_eq!(control, 6);
    assert_eq!(attacked, 6, "newcomers queue behind viewers who do not exist");
}

#[test]
fn joins_go_on_through_50_000_requests_a_second_from_a_range_that_returns_its_cookies() {
    let mut swarm = Swarm::playing(8);
    let callers = proven(&mut swarm, ORIGIN, one_range(500));
    let mut callers = callers.iter().cycle();
    assert_joins_go_on(&mut swarm, TimeDelta::secs(5), |swarm| {
        for &(from, header) in callers.by_ref().take(FLOOD_PER_MS) {
            swarm.inject(Datagram::send_unconnected(
                from,
                ORIGIN,
                &ask(RequestHeader { admitted: true, ..header }),
            ));
        }
    });
}

#[test]
fn adverts_from_one_range_neither_swamp_the_pool_nor_close_the_gates_nor_shed_anyone() {
    for upload_lanes in [0, u16::MAX] {
        let mut swarm = Swarm::playing(12);
        let callers = proven(&mut swarm, ORIGIN, one_range(1_000));
        let mut callers = callers.iter().cycle();
        assert_joins_go_on(&mut swarm, TimeDelta::secs(5), |swarm| {
            let &(from, header) = callers.next().unwrap();
            let lie = RequestHeader {
                upload_lanes: Some(upload_lanes),
                lagging: true,
                age_s: 9_999,
                ..header
            };
            swarm.inject(Datagram::send_unconnected(from, ORIGIN, &advertise(lie)));
        });
    }
}

#[test]
fn boasting_adverts_from_one_range_do_not_open_a_full_swarm() {
    assert_boasts_open_nothing(0);
}

#[test]
fn nor_one_whose_viewers_have_no_children_yet() {
    assert_boasts_open_nothing(u16::MAX);
}

fn assert_boasts_open_nothing(honest_room: u16) {
    let mut swarm = Swarm::default();
    swarm.start_origin(ORIGIN, None, WALL_CLOCK);
    let tracker = swarm.start_tracker(Rate::kbps(50_000));
    swarm.run(TimeDelta::secs(1));
    let honest = proven(&mut swarm, tracker, (0..300).map(|range| address(1_000 + range, 1, 1)));
    let liars = proven(&mut swarm, tracker, one_range(300));
    let (newcomer, header) = proven(&mut swarm, tracker, [address(77, 1, 1)].into_iter())[0];
    // The honest bring only just what they take.
    let lanes = u16::from(Lanes::ALL.count());
    let groups = [(honest, lanes, honest_room), (liars, u16::MAX, u16::MAX)];
    for (callers, upload_lanes, room) in groups {
        for (from, header) in callers {
            let header =
                RequestHeader { upload_lanes: Some(upload_lanes), admitted: true, ..header };
            let mut advert = advertise(header);
            if let TrackerMessage::Announce(_, announcement) = &mut advert {
                announcement.room = room;
            }
            swarm.inject(Datagram::send_unconnected(from, tracker, &advert));
            swarm.run(TimeDelta::millis(1));
        }
    }
    swarm.inject(Datagram::send_unconnected(
        newcomer,
        tracker,
        &ask(RequestHeader { upload_lanes: Some(1), ..header }),
    ));
    swarm.run(TimeDelta::millis(100));
    let reply = swarm.strays.iter().find(|it| it.to == newcomer).and_then(Datagram::payload);
    assert!(
        matches!(
            reply,
            Some(TrackerMessage::PeerResponse(PeerResponse {
                is_crowd: false,
                headcount: None,
                is_passive: false,
                decision: AdmissionDecision::Queued(_),
                ..
            }))
        ),
        "{reply:?}"
    );
}

#[test]
#[should_panic = "known issue"]
fn a_newcomer_cannot_jump_the_queue_by_saying_that_it_was_admitted() {
    let mut swarm = Swarm::default();
    swarm.start_origin(ORIGIN, None, WALL_CLOCK);
    let tracker = swarm.start_tracker(Rate::kbps(50_000));
    swarm.run(TimeDelta::secs(1));
    let watching = proven(&mut swarm, tracker, (0..300).map(|range| address(1_000 + range, 1, 1)));
    let newcomers = proven(&mut swarm, tracker, [77, 78].map(|it| address(it, 1, 1)).into_iter());
    for (from, header) in watching {
        let upload_lanes = Some(Lanes::ALL.count().into());
        let advert = advertise(RequestHeader { upload_lanes, admitted: true, ..header });
        swarm.inject(Datagram::send_unconnected(from, tracker, &advert));
        swarm.run(TimeDelta::millis(1));
    }
    let mut is_queued = |(from, header), admitted| {
        let request = ask(RequestHeader { upload_lanes: Some(1), admitted, ..header });
        swarm.inject(Datagram::send_unconnected(from, tracker, &request));
        swarm.run(TimeDelta::millis(100));
        match swarm.strays.iter().find(|it| it.to == from).and_then(Datagram::payload) {
            Some(TrackerMessage::PeerResponse(it)) => {
                matches!(it.decision, AdmissionDecision::Queued(_))
            }
            reply => panic!("{reply:?}"),
        }
    };
    assert!(is_queued(newcomers[0], false), "the swarm should be full");
    assert!(is_queued(newcomers[1], true), "known issue: the liar was let in");
}

#[test]
fn a_separate_tracker_stops_naming_a_viewer_who_has_withdrawn_consent() {
    let mut swarm = Swarm::default();
    let tracker = swarm.start_tracker(Rate::kbps(10_000));
    swarm.start_origin(ORIGIN, None, WALL_CLOCK);
    swarm.gather(8);
    let named = |swarm: &mut Swarm, range| {
        let (from, header) = proven(swarm, tracker, [address(range, 1, 1)].into_iter())[0];
        let request = ask(RequestHeader { admitted: true, ..header });
        swarm.inject(Datagram::send_unconnected(from, tracker, &request));
        swarm.run(TimeDelta::millis(100));
        match swarm.strays.iter().rfind(|it| it.to == from).and_then(Datagram::payload) {
            Some(TrackerMessage::PeerResponse(it)) => {
                it.parents.iter().map(|parent| parent.address).collect::<Vec<_>>()
            }
            reply => panic!("{reply:?}"),
        }
    };
    let listed = named(&mut swarm, 77);
    assert!(!listed.is_empty(), "the tracker should name those who share");
    listed.iter().for_each(|&it| swarm.viewer(it).set_uses_peers(false));
    swarm.run(TimeDelta::secs(1));
    let still_listed = named(&mut swarm, 78).iter().filter(|it| listed.contains(it)).count();
    assert_eq!(still_listed, 0, "it goes on giving out their addresses");
}

#[test]
fn a_withdrawal_is_repeated_until_it_is_heard_and_never_goes_to_a_tracker_that_was_not_used() {
    let mut swarm = Swarm::default();
    let tracker = swarm.start_tracker(Rate::kbps(10_000));
    swarm.start_origin(ORIGIN, None, WALL_CLOCK);
    swarm.gather(4);
    let (leaver, (sender, heard)) = (swarm.audience[0], std::sync::mpsc::channel());
    let stranger = swarm.join_with_no_peers();
    swarm.viewer(leaver).set_uses_peers(false);
    let mut losses = 0..2;
    swarm.meddler = Some(Box::new(move |it| {
        if ![leaver, stranger].contains(&it.from) || it.payload().is_none() {
            return vec![it];
        }
        assert_eq!(it.to, tracker, "the origin's tracker was never used");
        if it.from != leaver || !matches!(it.payload(), Some(TrackerMessage::Announce(..))) {
            return vec![it];
        }
        sender.send(it.from).unwrap();
        Vec::from_iter(losses.next().is_none().then_some(it))
    }));
    swarm.run(TimeDelta::secs(8));
    assert_eq!(Vec::from_iter(heard.try_iter()), [leaver; 3]);
}
