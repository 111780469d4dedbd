//! Tickets and passes on their own. `tests/hostile/tickets.rs` tries them on a whole swarm.

mod sharing;

use std::net::SocketAddr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use proptest::prelude::*;

use super::*;
use crate::wire::{Delegation, TrackerMessage};
use crate::{Claims, PeerKey, SigningKey, Ticket, TimeDelta};

const TODAY_S: u64 = 1_800_000_000;
const EDDSA: &str = r#"{"alg":"EdDSA"}"#;
const START: Instant = Instant::ZERO;

fn origin() -> SigningKey {
    SigningKey::from_bytes(&[1; 32])
}

fn shop() -> SigningKey {
    SigningKey::from_bytes(&[2; 32])
}

/// `STREAM` in the payload stands for the stream's key.
fn signed(key: &SigningKey, header: &str, payload: &str) -> Ticket {
    let payload = payload.replace("STREAM", &hex::encode(origin().stream().0));
    let text = format!("{}.{}", BASE64.encode(header), BASE64.encode(payload));
    let signature = key.sign(text.as_bytes());
    format!("{text}.{}", BASE64.encode(signature)).parse().unwrap()
}

fn check(ticket: &Ticket) -> Result<Claims, Denial> {
    ticket.check(&origin().stream(), &[IssuerKey(shop().stream().0)], TODAY_S)
}

fn for_an_hour() -> Ticket {
    signed(&origin(), EDDSA, r#"{"aud":"STREAM","exp":1800003600}"#)
}

fn verifier() -> CredentialVerifier {
    CredentialVerifier { stream: origin().stream(), wall_clock: (TODAY_S, START) }
}

fn gate() -> TrackerAuthorizer {
    let mut gate = TrackerAuthorizer::new(verifier(), true, START);
    gate.issuer = Some(CredentialIssuer::new(
        origin(),
        TicketPolicy { required: true, ..Default::default() },
    ));
    gate
}

fn host(number: u8) -> SocketAddr {
    ([192, 0, 2, number], 7000).into()
}

fn credentials(secret: u8) -> Credentials {
    Credentials::new(for_an_hour(), origin().stream(), &[secret; 32])
}

fn exchange(
    gate: &mut TrackerAuthorizer,
    now: Instant,
    from: SocketAddr,
    credentials: &Credentials,
) -> Result<Credential, Denial> {
    let Some(TrackerMessage::SealedRequest(header, sealed)) =
        credentials.request(Default::default())
    else {
        panic!("it wants no pass")
    };
    gate.exchange_sealed(now, from, header.cookie, &sealed).unwrap()
}

/// An empty request, with the MAC of the holder that has this `secret`.
fn request_of(secret: u8) -> crate::wire::Message {
    let holder = SigningKey::from_bytes(&[secret; 32]);
    let mut request = Default::default();
    HolderKey::agree(&holder, &origin().stream(), &holder.stream().0)
        .unwrap()
        .add_mac(&mut request);
    request
}

fn pass_for(credentials: &Credentials) -> Credential {
    exchange(&mut gate(), START, host(1), credentials).unwrap()
}

fn wallet_with_a_pass(secret: u8) -> Credentials {
    let mut credentials = credentials(secret);
    assert!(credentials.take(START, pass_for(&credentials)));
    credentials
}

#[test]
fn a_ticket_from_a_common_jwt_library_is_good() {
    // Made by PyJWT 2.15 with the shop's key. It has two claims that mean nothing to us.
    let ticket = "eyJhbGciOiJFZERTQSIsInR5cCI6IkpXVCJ9.eyJhdWQiOiI4YTg4ZTNkZDc0MDlmMTk1ZmQ1MmRiMmQzY2\
        JhNWQ3MmNhNjcwOWJmMWQ5NDEyMWJmMzc0ODgwMWI0MGY2ZjVjIiwiZXhwIjoxODAwMDAzNjAwLCJzdWIiOiJvcmRlci0x\
        NyIsImlhdCI6MTgwMDAwMDAwMCwicGxhbiI6ImdvbGQifQ.-D-JLS_6KCKfbJfpOzmoSSfUzq7ZsAvtaTq_h9J7CYUa7td\
        3YxhsJz3i46diqQrGSA-LR0Z_U9mtplav0sZ5AA";
    let claims =
        Claims { expires_s: TODAY_S + 3_600, subject: Some("order-17".into()), relay: false };
    assert_eq!(check(&ticket.parse().unwrap()), Ok(claims));
}

#[test]
fn a_ticket_must_be_for_this_stream_at_this_time() {
    for (payload, decision) in [
        (r#"{"aud":["other","STREAM"],"exp":1800000001.5,"nbf":1800000030}"#, Ok(())),
        (r#"{"aud":"STREAM","exp":1800003600,"sub":1234}"#, Ok(())),
        (r#"{"aud":"STREAM","exp":1800000000}"#, Err(Denial::Expired)),
        (r#"{"aud":"STREAM","exp":-1}"#, Err(Denial::Expired)),
        (r#"{"aud":"STREAM","exp":1800003600,"nbf":1800000600}"#, Err(Denial::Invalid)),
        (r#"{"aud":"STREAM"}"#, Err(Denial::Invalid)),
        (r#"{"aud":"STREAM","exp":"1800003600"}"#, Err(Denial::Invalid)),
        (r#"{"aud":"STREAM","exp":1,"exp":1800003600}"#, Err(Denial::Invalid)),
        (r#"{"aud":"other","exp":1800003600}"#, Err(Denial::Invalid)),
        (r#"{"exp":1800003600}"#, Err(Denial::Invalid)),
    ] {
        assert_eq!(check(&signed(&shop(), EDDSA, payload)).map(|_| ()), decision, "{payload}");
    }
}

#[test]
fn only_known_keys_and_the_one_algorithm_are_accepted() {
    let payload = r#"{"aud":"STREAM","exp":1800003600}"#;
    for (key, header) in [
        (SigningKey::from_bytes(&[3; 32]), EDDSA),
        (shop(), r#"{"alg":"none"}"#),
        (shop(), r#"{"alg":"HS256"}"#),
        (shop(), r#"{"alg":"EdDSA","crit":["b64"]}"#),
    ] {
        assert_eq!(check(&signed(&key, header, payload)), Err(Denial::Invalid), "{header}");
    }
}

#[test]
fn only_the_origins_own_key_can_name_a_relay() {
    let claims = Claims { expires_s: TODAY_S + 1, subject: None, relay: true };
    let by = |key| check(&Ticket::mint(&claims, &origin().stream(), &key).unwrap());
    assert_eq!((by(origin()), by(shop())), (Ok(claims.clone()), Err(Denial::Invalid)));
}

#[test]
fn one_ticket_works_from_five_networks_however_often_it_is_used_there() {
    // Each viewer makes its own key.
    let (mut gate, mut viewers) = (gate(), (7..).map(credentials));
    let mut from =
        |number| exchange(&mut gate, START, host(number), &viewers.next().unwrap()).map(|_| ());
    assert!([1, 2, 3, 4, 5, 1, 5].into_iter().all(|number| from(number).is_ok()));
    assert_eq!(from(6), Err(Denial::Shared));
}

#[test]
fn a_tickets_silent_networks_give_way_to_one_newcomer_in_five_minutes() {
    let (mut gate, mut viewers) = (gate(), (7..).map(credentials));
    let mut is_given = |number, seconds| {
        exchange(
            &mut gate,
            START + TimeDelta::secs(seconds),
            host(number),
            &viewers.next().unwrap(),
        )
        .is_ok()
    };
    assert!((1..=5).all(|number| is_given(number, 0)));
    let later = [(6, 89), (6, 90), (7, 91), (7, 389), (7, 390)];
    assert_eq!(later.map(|(number, at)| is_given(number, at)), [false, true, false, false, true]);
}

#[test]
fn a_wallet_takes_only_a_pass_that_the_origin_made_for_it() {
    let (mut ours, theirs) = (credentials(7), credentials(8));
    assert!(!ours.take(START, pass_for(&theirs)));
    assert!(!ours.take(START, Credential { paid: false, ..pass_for(&ours) }));
    assert!(ours.take(START, pass_for(&ours)));
}

#[test]
fn a_wallet_takes_no_earlier_pass_back_once_it_has_a_new_key() {
    let (mut gate, mut ours) = (gate(), credentials(7));
    let mut exchange = |request| match request {
        Some(TrackerMessage::SealedRequest(_, sealed)) => {
            gate.exchange_sealed(START, host(1), 0, &sealed).unwrap().unwrap()
        }
        _ => panic!("no request"),
    };
    let first = exchange(ours.request(Default::default()));
    assert!(ours.take(START, first.clone()));
    let second = exchange(ours.request_new_home(START, Default::default()));
    assert!(!ours.take(START, Credential { relay: true, ..second.clone() }));
    assert!(ours.take(START, second.clone()));
    assert!(!ours.take(START, first) && !ours.take(START, second));
}

#[test]
fn whoever_is_shown_a_pass_cannot_show_it_on() {
    let (us, them) = (PeerKey([1; 32]), PeerKey([2; 32]));
    let shown = wallet_with_a_pass(7).show_parent(us, false, false).unwrap();
    let at = |challenge| verifier().inspect(START, &shown, challenge);
    assert_eq!(at(Challenge::Parent(us)), Ok(()));
    assert_eq!([at(Challenge::Parent(them)), at(Challenge::Tracker(1))], [Err(Denial::Invalid); 2]);
}

#[test]
fn a_tracker_admits_a_pass_only_from_its_holder_and_until_it_expires() {
    let (mut gate, shown) = (gate(), wallet_with_a_pass(7).show_tracker(11).unwrap());
    assert_eq!(gate.admit(START, host(1), 11, Some(&shown), &request_of(7)), Some(Ok(false)));
    assert_eq!(gate.admit(START, host(1), 11, None, &request_of(7)), Some(Err(Denial::Missing)));
    assert_eq!(
        gate.admit(START, host(2), 22, Some(&shown), &request_of(7)),
        Some(Err(Denial::Invalid))
    );
    let promoted =
        CredentialProof { pass: Credential { relay: true, ..shown.pass.clone() }, ..*shown };
    assert_eq!(
        gate.admit(START, host(3), 11, Some(&promoted), &request_of(7)),
        Some(Err(Denial::Invalid))
    );
    let later = START + TimeDelta::secs(3_600);
    assert_eq!(
        gate.admit(later, host(1), 11, Some(&shown), &request_of(7)),
        Some(Err(Denial::Expired))
    );
}

#[test]
fn a_flood_of_bad_passes_is_checked_only_so_fast_and_known_callers_are_not_held_up() {
    let (mut gate, shown) = (gate(), wallet_with_a_pass(7).show_tracker(11).unwrap());
    gate.admit(START, host(1), 11, Some(&shown), &request_of(7));
    let checked = (0..10_000)
        .filter_map(|_| gate.admit(START, host(2), 22, Some(&shown), &request_of(7)))
        .count();
    assert!((1..=300).contains(&checked), "{checked}");
    assert_eq!(gate.admit(START, host(1), 11, Some(&shown), &request_of(7)), Some(Ok(false)));
}

proptest! {
    #[test]
    fn a_ticket_with_any_one_character_changed_is_no_good(place: prop::sample::Index, new in "[ -~]") {
        let mut text = for_an_hour().as_str().to_owned();
        let place = place.index(text.len());
        prop_assume!(text[place..=place] != new);
        text.replace_range(place..=place, &new);
        prop_assert!(text.parse().ok().is_none_or(|ticket| check(&ticket).is_err()));
    }

    #[test]
    fn the_longest_ticket_crosses_the_wire_whole(text in "[a-z]{1,20}\\.[A-Z_]{916}\\.[0-9-]{86}") {
        let credentials = Credentials::new(text.parse().unwrap(), origin().stream(), &[5; 32]);
        let payload = credentials.request(Default::default()).unwrap();
        prop_assert_eq!(TrackerMessage::parse(&payload.write()), Some(payload));
    }
}

#[test]
fn a_crowd_of_callers_without_a_pass_is_thinned_at_once_and_the_oldest_go_first() {
    let mut authorizer = PeerAuthorizer::new(verifier(), true);
    (0..1_000).for_each(|conn| assert!(authorizer.holds(START, crate::ConnectionId(conn))));
    let closed = authorizer.to_close(START);
    assert!((900..1_000).contains(&closed.len()));
    assert!(closed.iter().map(|conn| conn.0).eq(0..closed.len() as u16));
}

#[test]
fn passes_that_one_buyer_fetches_for_friends_work_from_five_networks_at_a_time() {
    let (mut gate, mut friends) = (gate(), 7..);
    let mut from = |number, seconds| {
        let friend = friends.next().unwrap();
        let shown = wallet_with_a_pass(friend).show_tracker(11).unwrap();
        gate.admit(
            START + TimeDelta::secs(seconds),
            host(number),
            11,
            Some(&shown),
            &request_of(friend),
        )
        .unwrap()
    };
    assert!([2, 3, 4, 5, 6, 2].into_iter().all(|number| from(number, 0).is_ok()));
    assert_eq!(from(7, 60), Err(Denial::Shared));
    assert!([2, 3, 4, 5].into_iter().all(|number| from(number, 60).is_ok()));
    // One has been gone for long enough, as a phone is from the network that it has left.
    assert_eq!([from(7, 100), from(8, 100)], [Ok(false), Err(Denial::Shared)]);
}

#[test]
fn an_origin_refuses_what_was_shown_to_a_separate_tracker_even_with_the_holders_mac() {
    let shown = wallet_with_a_pass(7).show_separate_tracker(11).unwrap();
    assert_eq!(
        gate().admit(START, host(1), 11, Some(&shown), &request_of(7)),
        Some(Err(Denial::Invalid))
    );
}

const DELEGATED_UNTIL_S: u64 = TODAY_S + 600;

fn tracker_key() -> SigningKey {
    SigningKey::from_bytes(&[4; 32])
}

/// A separate tracker for which `signer` vouches, and a viewer that has been told so and knows the date.
fn delegated(signer: &SigningKey) -> (TrackerAuthorizer, Credentials) {
    let delegation = Delegation::sign(tracker_key().stream().0, DELEGATED_UNTIL_S, signer);
    let mut gate = gate();
    let policy = TicketPolicy { groups: Vec::new(), required: true, issuers: Vec::new() };
    gate.set_checker(Some(TicketChecker {
        key: tracker_key(),
        delegation: Some(delegation),
        policy,
    }));
    let mut viewer = Credentials::new(
        signed(&origin(), EDDSA, r#"{"aud":"STREAM","exp":1900000000}"#),
        origin().stream(),
        &[5; 32],
    );
    viewer.on_date(START, Some(TODAY_S));
    viewer.on_delegation(START, 0, delegation);
    (gate, viewer)
}

#[test]
fn a_trackers_pass_is_good_for_an_hour_beyond_its_delegation_and_is_renewed_before_then() {
    let (mut gate, mut viewer) = delegated(&origin());
    let pass = exchange(&mut gate, START, host(1), &viewer).unwrap();
    assert!(viewer.take(START, pass.clone()));
    let (parent, after) = (PeerKey([9; 32]), |seconds| START + TimeDelta::secs(seconds));
    let shown = viewer.show_parent(parent, false, false).unwrap();
    let at = |seconds| verifier().inspect(after(seconds), &shown, Challenge::Parent(parent));
    assert_eq!([at(4_199), at(4_200)], [Ok(()), Err(Denial::Expired)]);
    assert!(!viewer.tick(after(2_800)) && viewer.tick(after(3_901)) && viewer.wants_pass());
    assert!(!viewer.take(after(3_901), pass) && !viewer.has_expired(after(4_200)));
    assert!(viewer.take(after(3_901), pass_for(&viewer)) && !viewer.wants_pass());
}

#[test]
fn no_two_tickets_of_one_holder_are_sealed_with_the_same_keystream() {
    let mut viewer = credentials(5);
    let mut openings = std::collections::BTreeSet::new();
    for exp in [1_800_003_600, 1_800_007_200, 1_800_009_000] {
        if !openings.is_empty() {
            viewer.renew(signed(&origin(), EDDSA, &format!(r#"{{"aud":"STREAM","exp":{exp}}}"#)));
            viewer.tick(START);
        }
        let Some(TrackerMessage::SealedRequest(_, sealed)) = viewer.request(Default::default())
        else {
            panic!("it wants no pass")
        };
        assert!(openings.insert(sealed.ticket.0[..16].to_vec()), "their common header shows");
        let pass = pass_for(&viewer);
        assert!(pass.expires_s == exp && viewer.take(START, pass));
    }
}

#[test]
fn a_dropped_sellers_ticket_is_good_only_for_the_holders_that_have_had_a_pass_for_it() {
    let sold = |exp| signed(&shop(), EDDSA, &format!(r#"{{"aud":"STREAM","exp":{exp}}}"#));
    let mut gate = gate();
    let mut ask = |is_dropped: bool, after_s, life_s: u64, secret| {
        let sellers = Vec::from_iter((!is_dropped).then(|| IssuerKey(shop().stream().0)));
        gate.issuer.as_mut().unwrap().checker.policy.issuers = sellers;
        let viewer = Credentials::new(sold(TODAY_S + life_s), origin().stream(), &[secret; 32]);
        let now = START + TimeDelta::secs(after_s);
        let pass = exchange(&mut gate, now, host(1), &viewer);
        gate.tick(now);
        pass.map(|it| it.expires_s - TODAY_S)
    };
    assert_eq!([5, 6].map(|holder| ask(false, 0, 9_000, holder)), [Ok(9_000); 2]);
    assert_eq!(ask(true, 1_000, 9_000, 7), Err(Denial::Invalid), "a new holder");
    assert_eq!(ask(true, 2_000, 9_001, 5), Err(Denial::Invalid), "a new ticket");
    assert_eq!([5, 6].map(|holder| ask(true, 4_000, 9_000, holder)), [Ok(9_000); 2]);
    assert_eq!(ask(true, 9_000, 9_000, 5), Err(Denial::Expired));
}

#[test]
fn no_ticket_is_sealed_to_a_key_whose_delegation_is_forged_or_has_expired() {
    let opens = |signer, after_s| {
        let (mut gate, mut viewer) = delegated(&signer);
        viewer.tick(START + TimeDelta::secs(after_s));
        let Some(TrackerMessage::SealedRequest(_, sealed)) = viewer.request(Default::default())
        else {
            panic!("it wants no pass")
        };
        gate.exchange_sealed(START, host(1), 0, &sealed).is_some()
    };
    assert_eq!(
        [opens(origin(), 599), opens(origin(), 600), opens(shop(), 0)],
        [true, false, false]
    );
}

#[test]
fn a_tracker_cannot_make_a_relay() {
    let (mut gate, viewer) = delegated(&origin());
    let mut pass = exchange(&mut gate, START, host(1), &viewer).unwrap();
    for relay in [false, true] {
        pass.relay = relay;
        pass.signature = tracker_key().sign(&pass.signed_bytes(&origin().stream()));
        assert_eq!(verifier().is_genuine(&pass), !relay);
    }
}

#[test]
fn a_ticket_that_has_yet_to_be_exchanged_does_not_expire_with_the_last_ones_pass() {
    let (mut gate, mut viewer) = delegated(&origin());
    let pass = exchange(&mut gate, START, host(1), &viewer).unwrap();
    let expiry = START + TimeDelta::secs((pass.expires_s - TODAY_S) as i64);
    assert!(viewer.take(START, pass) && viewer.has_expired(expiry));
    viewer.renew(signed(&origin(), EDDSA, r#"{"aud":"STREAM","exp":1900003600}"#));
    assert!(viewer.tick(expiry) && viewer.wants_pass() && !viewer.has_expired(expiry));
}
