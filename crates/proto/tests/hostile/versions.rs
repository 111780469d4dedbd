//! Nodes of different releases in one swarm, and forgers who claim that there is a newer one.

use swarmcast_proto::wire::{
    Downstream, DownstreamBody, SignedExtensions, TrackerMessage, VersionMismatch, Versions,
    carries_stream,
};
use swarmcast_proto::*;

use crate::rig::*;

/// A tag and kinds that this release does not know.
const FUTURE_TAG: u8 = 127;
const FUTURE_DOWNSTREAM_KIND: u8 = 27;
const FUTURE_UPSTREAM_KIND: u8 = 63;
const FUTURE_TRACKER_KIND: u8 = 255;
const FUTURE_FIELD: [u8; 4] = [FUTURE_TAG, 2, 0xab, 0xcd];

fn release(oldest: u8, newest: u8) -> Option<&'static Params> {
    let mut params = Params::DEFAULT;
    params.versions = Versions { oldest, newest };
    Some(Box::leak(Box::new(params)))
}

/// What a later release might send in place of `message`: one more field, and after each control
/// message another of a new kind.
fn as_a_later_release(message: &[u8]) -> Vec<Vec<u8>> {
    let Some(Downstream { status, .. }) = Downstream::parse(message) else {
        let is_padded = message.ends_with(&[0; 64]);
        let field = if is_padded { &[][..] } else { &FUTURE_FIELD };
        return vec![[message, field].concat(), vec![FUTURE_UPSTREAM_KIND << 2, 1, 2, 3]];
    };
    let novelty = Downstream { status, body: DownstreamBody::Unknown(FUTURE_DOWNSTREAM_KIND) };
    let novelty = novelty.write().to_vec();
    if !carries_stream(message) {
        return vec![[message, &FUTURE_FIELD].concat(), [&novelty[..], b"new"].concat()];
    }
    let (head, rest) = message.split_at(novelty.len());
    let mut extended = [head, &[FUTURE_FIELD.len() as u8], &FUTURE_FIELD, rest].concat();
    // Kind 31 is a coded packet with extension fields.
    extended[0] |= 31 << 2;
    vec![if extended.len() <= MAX_MESSAGE { extended } else { message.to_vec() }]
}

fn refusal(swarm: &Swarm, viewer: std::net::SocketAddr) -> Option<(Instant, VersionMismatch)> {
    swarm.hosts[&viewer].events.iter().find_map(|(at, event)| match event {
        Event::State(State::Refused(Refusal::Version(why))) => Some((*at, *why)),
        _ => None,
    })
}

#[test]
fn a_swarm_plays_while_a_newer_release_sends_kinds_and_fields_that_the_older_does_not_know() {
    let mut swarm = Swarm::default();
    swarm.params = release(3, 4);
    swarm.start_origin(ORIGIN, None, WALL_CLOCK);
    let signed = SignedExtensions::default().with(FUTURE_TAG, &[7; 200]).unwrap();
    let (origin, _) = swarm.origin();
    origin.role.set_manifest_extensions(signed.clone());
    origin.rewrite = Some(Box::new(as_a_later_release));
    swarm.meddler = Some(Box::new(|datagram| match datagram.payload() {
        None | Some(TrackerMessage::TimeRequest { .. }) => vec![datagram],
        Some(_) => [[&datagram.bytes[..], &FUTURE_FIELD].concat(), vec![4, FUTURE_TRACKER_KIND, 1]]
            .map(|bytes| Datagram { bytes, ..datagram.clone() })
            .into(),
    }));
    for is_newer in [false, true].repeat(6) {
        swarm.params = if is_newer { release(3, 4) } else { release(3, 3) };
        let viewer = swarm.join();
        if let (true, Program::Viewer(node)) = (is_newer, &mut swarm.host(viewer).program) {
            node.role_mut().rewrite = Some(Box::new(as_a_later_release));
        }
        swarm.run(TimeDelta::millis(200));
    }
    swarm.run(TimeDelta::secs(15));

    swarm.assert_undisturbed();
    let older: Vec<_> = swarm.audience.iter().step_by(2).map(|&it| swarm.stats(it)).collect();
    assert!(older.iter().any(|it| it.forwarded > 0), "older viewers must forward too");
    for event in swarm.honest_events() {
        assert!(!matches!(event, Event::Banned(_)), "a manifest was not forwarded intact");
        if let Event::Play { generation, .. } = event {
            assert_eq!(generation.manifest().extensions.get(FUTURE_TAG), Some(&[7; 200][..]));
        }
    }
    let count = |reason| swarm.drops.iter().find(|it| it.1 == reason).map_or(0, |it| it.2);
    assert!(count("unknown_kind") > 1_000 && count("unknown_tag") > 1_000, "{:?}", swarm.drops);
    assert_eq!(count("malformed"), 0);
}

#[test]
fn a_viewer_with_no_version_in_common_is_told_which_side_must_upgrade() {
    let mut swarm = Swarm::default();
    swarm.params = release(4, 5);
    swarm.start_origin(ORIGIN, None, WALL_CLOCK);
    swarm.gather(2);
    for (params, expected) in
        [(release(3, 3), VersionMismatch::TooOld), (release(6, 7), VersionMismatch::TooNew)]
    {
        swarm.params = params;
        let (viewer, asked) = (swarm.join(), swarm.now);
        swarm.run(TimeDelta::secs(3));
        let (told, why) = refusal(&swarm, viewer).expect("it must not be left to time out");
        assert_eq!(why, expected);
        assert!(told - asked < TimeDelta::millis(100));
        assert_eq!(swarm.hosts[&viewer].played().count(), 0);
    }
    assert_eq!(swarm.origin().0.role.audience().watching, 2);
}

#[test]
fn viewers_are_told_to_upgrade_when_the_origin_comes_back_as_a_later_release() {
    let mut swarm = Swarm::playing(4);
    swarm.params = release(4, 4);
    let last_epoch = swarm.newest().id().epoch;
    swarm.start_origin(ORIGIN, Some(last_epoch), WALL_CLOCK + 10);
    swarm.run(TimeDelta::secs(8));
    for &viewer in &swarm.audience {
        assert_eq!(refusal(&swarm, viewer).map(|(_, why)| why), Some(VersionMismatch::TooOld));
    }
}

#[test]
fn a_forger_on_the_path_cannot_turn_viewers_away_or_make_them_flood_the_origin() {
    let mut swarm = Swarm::playing(4);
    let (versions, time_requests) =
        (Versions { oldest: 9, newest: 9 }, std::rc::Rc::new(std::cell::Cell::new(0)));
    let counted = time_requests.clone();
    swarm.meddler = Some(Box::new(move |datagram| {
        let (viewer, forged) = match datagram.payload() {
            Some(TrackerMessage::PeerRequest(header, _) | TrackerMessage::Announce(header, _)) => (
                datagram.from,
                TrackerMessage::UnsupportedVersion { token: header.token, versions },
            ),
            Some(TrackerMessage::TimeResponse(time)) => {
                (datagram.to, TrackerMessage::TimeResponse(wire::SignedTime { versions, ..time }))
            }
            Some(TrackerMessage::TimeRequest { .. }) => {
                counted.set(counted.get() + 1);
                return vec![datagram];
            }
            _ => return vec![datagram],
        };
        let mut sent = vec![Datagram::send_unconnected(ORIGIN, viewer, &forged); 100];
        sent.push(datagram);
        sent
    }));
    swarm.gather(1);
    swarm.assert_undisturbed();
    // Five viewers, for five seconds, at one request in 300 ms at most.
    assert!((1..=5 * 18).contains(&time_requests.get()), "{}", time_requests.get());
}

#[test]
fn a_tracker_refuses_a_layout_that_it_cannot_read_in_no_more_bytes_than_it_was_sent() {
    let mut swarm = Swarm::playing(1);
    let stranger = address(900, 1, 1);
    for to in [ORIGIN, swarm.start_tracker(Rate::kbps(1_000))] {
        swarm.run(TimeDelta::secs(1));
        let bytes = [&[4, 2, 7, 8][..], b"my token"].concat();
        swarm.inject(Datagram { from: stranger, to, bytes: bytes.clone() });
        swarm.run(TimeDelta::millis(100));
        let [reply] = &std::mem::take(&mut swarm.strays)[..] else { panic!("not one reply") };
        let (token, versions) = (u64::from_be_bytes(*b"my token"), Versions::SUPPORTED);
        assert_eq!(reply.payload(), Some(TrackerMessage::UnsupportedVersion { token, versions }));
        assert!(reply.bytes.len() <= bytes.len());
    }
}

#[test]
fn a_viewer_keeps_to_the_delay_bound_that_the_origin_signed() {
    let bound = TimeDelta::secs(4);
    let mut swarm = Swarm::default();
    swarm.max_delay = Some(bound);
    swarm.start_origin(ORIGIN, None, WALL_CLOCK);
    swarm.gather(3);
    let sleeper = swarm.audience[0];
    swarm.host(sleeper).paused = true;
    swarm.run(TimeDelta::secs(5));
    swarm.host(sleeper).paused = false;
    swarm.run(TimeDelta::secs(8));
    swarm.assert_all_play();
    for (at, event) in swarm.audience.iter().flat_map(|it| &swarm.hosts[it].events) {
        if let Event::Play { delay, deadline, .. } = event {
            assert!(*delay + (*deadline - *at) <= bound, "{delay:?} late at {at:?}");
        }
    }
}
