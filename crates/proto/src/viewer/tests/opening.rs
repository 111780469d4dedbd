//! What a page plays before its core has come.

use crate::connection::{unconnected_datagram, unconnected_payload};
use crate::edge::{Server, head_start};
use crate::fixtures::*;
use crate::wire::*;
use crate::{Event, GenerationId, Opening, Rate, SigningKey, TimeDelta};

const NONCE: TimeNonce = TimeNonce([9; 16]);
/// The page is granted its lease at this many milliseconds into the epoch, by both clocks.
const NOW: i64 = 3_200;
const LEN: usize = 30_000;

fn grant(rate: Rate) -> Grant {
    let mut grant = Grant {
        server: Server::Edge,
        terms: LeaseTerms { rate, burst: 0, duration: TimeDelta::secs(5) },
        keys: ObjectKeys { span: crate::edge::Span::Of4, period: 0, current: 1, next: 2 },
        newest: GenerationId { epoch: EPOCH, seq: 31 },
        term: EPOCH,
        start: 20,
        resume: 0,
        interval: PERIOD,
    };
    grant.terms.burst = 3 * head_start::most_bytes(&grant) as u32;
    grant
}

fn parse(datagram: &[u8]) -> TrackerMessage {
    unconnected_payload(datagram).and_then(TrackerMessage::parse).unwrap()
}

fn reply(decision: EdgeDecision) -> Vec<u8> {
    let response = EdgeResponse {
        token: 0,
        retry_after: TimeDelta::ZERO,
        decision,
        best: None,
        place: None,
        revoked: None,
        is_active: false,
        is_starved: false,
        is_ts: false,
        permit: None,
        start_offset: 0,
    };
    unconnected_datagram(&TrackerMessage::EdgeResponse(response).write())
}

fn granted(rate: Rate) -> Opening {
    let mut opening = Opening::new(key().stream(), at(NOW), at(NOW), NONCE);
    opening.on_datagram(at(NOW), &reply(EdgeDecision::Granted(grant(rate))));
    opening
}

/// A time of `ms`, at which the origin has just had input.
fn time(ms: i64, nonce: TimeNonce, signer: &SigningKey) -> Vec<u8> {
    let mut time = SignedTime {
        versions: crate::Params::DEFAULT.versions,
        max_delay: MAX_DELAY,
        epoch: EPOCH,
        time: TimeDelta::millis(ms),
        nonces: vec![nonce.halves()[0]],
        extensions: Default::default(),
        signature: [0; 64],
    };
    time.set_last_input(TimeDelta::millis(ms));
    time.signature = signer.sign(&time.signed_bytes(&key().stream()));
    unconnected_datagram(&TrackerMessage::TimeResponse(time).write())
}

fn tell_time(opening: &mut Opening, ms: i64, nonce: TimeNonce, signer: &SigningKey) {
    for ms in [ms, ms + 50] {
        opening.on_datagram(at(NOW + 50), &time(ms, nonce, signer));
    }
}

fn timed(rate: Rate) -> Opening {
    let mut opening = granted(rate);
    tell_time(&mut opening, NOW, NONCE, &key());
    opening
}

/// The `nth` object from the grant's start.
fn object(nth: usize) -> Vec<u8> {
    (20 + 4 * nth as u32..)
        .take(4)
        .flat_map(|seq| generation(EPOCH, seq, LEN).to_record())
        .collect()
}

fn played(opening: &mut Opening, ms: i64) -> Vec<u32> {
    let seq = |event| match event {
        Event::Play { generation, .. } => generation.id().seq,
        _ => unreachable!("an opening only plays"),
    };
    std::iter::from_fn(|| opening.poll_event(at(ms))).map(seq).collect()
}

#[test]
fn each_generation_plays_as_soon_as_it_and_all_before_it_have_come() {
    let (mut opening, first) = (timed(BITRATE), object(0));
    opening.on_bytes(at(NOW), 1, &object(1));
    opening.on_bytes(at(NOW), 0, &first[..LEN / 2]);
    assert!(played(&mut opening, NOW + 100).is_empty());
    opening.on_bytes(at(NOW), 0, &first[LEN / 2..3 * LEN / 2]);
    assert_eq!(played(&mut opening, NOW + 100), [20]);
    opening.on_bytes(at(NOW), 0, &first[3 * LEN / 2..]);
    assert_eq!(played(&mut opening, NOW + 100), Vec::from_iter(21..28));
}

#[test]
fn a_changed_byte_or_another_object_is_not_played() {
    let changed = |at: usize| {
        let mut bytes = object(0);
        bytes[at] ^= 1;
        bytes
    };
    for bytes in (0..200).chain([LEN]).map(changed).chain([object(5)]) {
        let mut opening = timed(BITRATE);
        opening.on_bytes(at(NOW), 0, &bytes);
        assert!(played(&mut opening, NOW + 1_500).is_empty());
    }
}

#[test]
fn nothing_plays_until_the_origin_has_signed_the_pages_nonce_and_confirmed_its_time() {
    let mut opening = granted(BITRATE);
    opening.on_bytes(at(NOW), 0, &object(0));
    tell_time(&mut opening, NOW, TimeNonce([8; 16]), &key());
    tell_time(&mut opening, NOW, NONCE, &SigningKey::from_bytes(&[1; 32]));
    opening.on_datagram(at(NOW + 50), &time(NOW, NONCE, &key()));
    assert!(played(&mut opening, NOW + 100).is_empty());
    opening.on_datagram(at(NOW + 100), &time(NOW + 50, NONCE, &key()));
    assert_eq!(played(&mut opening, NOW + 100).len(), 4);
}

#[test]
fn old_video_is_not_played_whether_the_grant_names_it_or_it_comes_late() {
    for (true_time, now) in [(NOW + 7_000, NOW + 100), (NOW, NOW + 7_000)] {
        let mut opening = granted(BITRATE);
        tell_time(&mut opening, true_time, NONCE, &key());
        opening.on_bytes(at(NOW), 0, &object(0));
        assert!(played(&mut opening, now).is_empty());
    }
}

#[test]
fn it_fetches_on_within_its_lease_and_leaves_the_viewer_what_is_left() {
    for (rate, least_objects) in [(Rate::kbps(3_000), 12), (Rate::kbps(500), 4)] {
        let (mut opening, terms) = (timed(rate), grant(rate).terms);
        let allowed = |ms| u64::from(terms.burst) + rate.bytes_in(TimeDelta::millis(ms));
        let (mut begun, mut ended, size) = (2, 0, object(0).len());
        for ms in (100..8_000).step_by(100) {
            for nth in std::mem::replace(&mut ended, begun)..begun {
                opening.on_bytes(at(NOW), nth, &object(nth));
                opening.on_fetched(at(NOW + ms), nth, 200);
            }
            // A server holds a request until its object has been made.
            played(&mut opening, NOW + ms + 200);
            begun += usize::from(opening.poll_fetch(at(NOW + ms)).is_some());
            assert!((begun * size) as u64 <= allowed(ms.min(5_000)), "{ms}");
        }
        assert!(begun >= least_objects, "{begun}");
        let reply = opening.hand_over(at(NOW + 8_000), 7).unwrap();
        let TrackerMessage::EdgeResponse(EdgeResponse {
            token: 7,
            decision: EdgeDecision::Granted(left),
            ..
        }) = parse(&reply)
        else {
            panic!("no grant")
        };
        let supply = opening.take_supply(at(NOW + 8_000)).unwrap();
        assert_eq!(supply.owed + supply.repaid as usize, begun * size);
        let left = left.terms.burst as usize - supply.owed;
        assert!((begun * size + left) as u64 <= allowed(8_000));
    }
}

#[test]
fn it_renews_its_lease_once_and_fetches_on_only_if_that_is_granted() {
    for is_granted in [true, false] {
        let (mut opening, rate) = (timed(Rate::kbps(3_000)), Rate::kbps(3_000));
        let (mut begun, mut ended, mut requests, mut last_fetch) = (2, 0, 0, 0);
        for ms in (100..6_900).step_by(100) {
            let now = at(NOW + ms);
            for nth in std::mem::replace(&mut ended, begun)..begun {
                opening.on_bytes(now, nth, &object(nth));
                opening.on_fetched(now, nth, 200);
            }
            played(&mut opening, NOW + ms + 200);
            if opening.poll_fetch(now).is_some() {
                (begun, last_fetch) = (begun + 1, ms);
            }
            if opening.poll_transmit(now).is_some() {
                let newest = GenerationId { epoch: EPOCH, seq: 31 + ms as u32 / 100 };
                let renewal = EdgeDecision::Granted(Grant { newest, start: 60, ..grant(rate) });
                opening.on_datagram(
                    now,
                    &reply(if is_granted { renewal } else { EdgeDecision::Full }),
                );
                requests += 1;
            }
        }
        assert_eq!((requests, last_fetch > 5_000), (1, is_granted));
    }
}

#[test]
fn the_viewer_gets_generations_in_order_and_waits_for_the_rest_unless_that_is_stuck() {
    let (mut opening, first) = (timed(BITRATE), object(0));
    opening.on_bytes(at(NOW), 1, &object(1));
    opening.on_fetched(at(NOW), 1, 200);
    opening.on_bytes(at(NOW), 0, &first[..3 * LEN / 2]);
    opening.hand_over(at(NOW), 7).unwrap();
    let supply = |opening: &mut Opening, ms| {
        let supply = opening.take_supply(at(NOW + ms)).unwrap();
        let given = Vec::from_iter(supply.generations.iter().map(|it| it.id().seq));
        (given, Vec::from_iter(supply.coming.into_iter().flat_map(|it| it.seqs)), supply.owed)
    };
    assert_eq!(supply(&mut opening, 0), (vec![20], Vec::from_iter(21..28), first.len()));
    assert_eq!(supply(&mut opening, 700), (vec![], Vec::from_iter(24..28), 0));
    assert!(!opening.is_spent());
    opening.on_bytes(at(NOW + 800), 0, &first[3 * LEN / 2..]);
    opening.on_fetched(at(NOW + 800), 0, 200);
    assert_eq!(supply(&mut opening, 800), (Vec::from_iter(21..28), vec![], first.len()));
    assert!(opening.is_spent());
}

#[test]
fn with_a_ticket_it_shows_that_to_no_listener_and_takes_no_lease_that_is_not_sealed() {
    let mut opening = Opening::new(key().stream(), at(NOW), at(NOW), NONCE);
    opening.use_ticket("secret.ticket.text".parse().unwrap(), &[5; 32], false);
    let request = opening.poll_transmit(at(NOW)).unwrap();
    assert!(matches!(parse(&request), TrackerMessage::SealedRequest(..)));
    assert!(!request.windows(6).any(|it| it == b"secret"));
    opening.on_datagram(at(NOW), &reply(EdgeDecision::Granted(grant(BITRATE))));
    assert!(opening.poll_fetch(at(NOW)).is_none() && opening.poll_transmit(at(NOW)).is_none());
}

#[test]
fn a_fetch_whose_end_is_never_told_is_paid_for_once_and_not_waited_for() {
    let (mut opening, later) = (timed(BITRATE), at(NOW + 3_100));
    opening.hand_over(at(NOW), 7).unwrap();
    let supply = opening.take_supply(later).unwrap();
    assert!(supply.coming.is_empty() && opening.is_spent());
    assert_eq!(supply.owed, 2 * head_start::most_bytes(&grant(BITRATE)));
    opening.on_fetched(later, 0, 0);
    assert_eq!(opening.take_supply(later).unwrap().owed, 0);
}
