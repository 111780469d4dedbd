//! A seeded model of one ticket, which is brought to an origin and its trackers by every way in.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::fixtures::{Notepad, at, key};
use crate::webrtc::tab_address;
use crate::wire::TrackerMessage;

const EXPIRES_S: u64 = 200;
const STEP_MS: i64 = 50;

fn server(index: usize) -> SocketAddr {
    ([64, 0, 0, index as u8], 7350).into()
}

/// The first is the origin, which is no keeper.
fn servers(trackers: usize) -> Vec<TrackerAuthorizer> {
    let members = Vec::from_iter((1..=trackers).map(|it| (it as u32, server(it))));
    let start = |index: usize| {
        let verifier = CredentialVerifier { stream: key().stream(), wall_clock: (0, at(0)) };
        let mut it = TrackerAuthorizer::new(verifier, true, at(0));
        let policy = TicketPolicy { required: true, ..Default::default() };
        it.issuer = Some(CredentialIssuer::new(key(), policy));
        let own = (index > 0).then_some(index as u32);
        it.set_keepers(
            at(0),
            KeeperGroup { key: [1; 32], members: members.clone(), own },
            index as u32,
        );
        it
    };
    (0..=trackers).map(start).collect()
}

fn deliver(now: Instant, servers: &mut [TrackerAuthorizer]) {
    for from in 0..servers.len() {
        let mut net = Notepad::default();
        servers[from].tick(now);
        servers[from].on_timer(now, &mut net);
        for (to, message) in net.destinations.into_iter().zip(net.payloads) {
            let to = (0..servers.len()).find(|&it| server(it) == to);
            if let (Some(to), TrackerMessage::TicketUses(nonce, sealed)) = (to, message) {
                servers[to].on_ticket_uses(
                    now,
                    server(from),
                    (nonce, &sealed.0),
                    &mut Notepad::default(),
                );
            }
        }
    }
}

/// The households that were ever let in, and those that were told that the ticket is shared.
fn run(seed: u64, households: u8, has_viewers: bool) -> [BTreeSet<u8>; 2] {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let claims = Claims { expires_s: EXPIRES_S, subject: Some(seed.to_string()), relay: false };
    let ticket = Ticket::mint(&claims, &key().stream(), &key()).unwrap();
    let mut servers = servers(seed as usize % 4);
    let ([mut granted, mut refused], mut asking) = <([BTreeSet<u8>; 2], Vec<_>)>::default();
    for ms in (0..230_000).step_by(STEP_MS as usize) {
        let now = at(ms);
        // All come at once, and then stay silent for long enough to seem to have moved.
        for home in (0..households).filter(|_| ms % 38_000 == 0) {
            let way = rng.random_range(0..if has_viewers { 4 } else { 2 });
            let request = (home, rng.random_range(0..servers.len()), way);
            asking.insert(rng.random_range(0..=asking.len()), request);
        }
        asking.retain(|&(home, index, way)| {
            let (gate, ip) = (&mut servers[index], [65, 0, home, 1].into());
            let answer = match way {
                0 => match gate.check_player(now, ip, Some(&ticket), None).unwrap() {
                    Ok(checked) => gate.count_use(now, checked.unwrap().used),
                    Err(why) => Some(Err(why)),
                },
                1 => {
                    let proof = prove_ticket(&ticket, &key().stream(), "", &rng.random()).unwrap();
                    let unix_s = ms as u64 / 1_000;
                    match TicketPolicy::default().check_proof(&key(), (&proof, ""), ip, unix_s) {
                        Ok(used) => gate.count_use(now, used),
                        Err(why) => Some(Err(why)),
                    }
                }
                _ => {
                    let from =
                        if way == 2 { (ip, 1).into() } else { tab_address(&rng.random(), ip) };
                    let viewer = Credentials::new(ticket.clone(), key().stream(), &rng.random());
                    let Some(TrackerMessage::SealedRequest(_, sealed)) =
                        viewer.request(Default::default())
                    else {
                        unreachable!()
                    };
                    gate.exchange_sealed(now, from, 0, &sealed).map(|it| it.map(|_| ()))
                }
            };
            let has_expired = ms as u64 >= EXPIRES_S * 1_000;
            assert_eq!(answer == Some(Err(Denial::Expired)), has_expired, "seed {seed}");
            granted.extend((answer == Some(Ok(()))).then_some(home));
            refused.extend((answer == Some(Err(Denial::Shared))).then_some(home));
            answer.is_none()
        });
        deliver(now, &mut servers);
    }
    assert!(asking.is_empty());
    [granted, refused]
}

#[test]
fn of_twenty_households_that_share_a_ticket_just_five_get_in_and_they_stay_in() {
    for seed in 0..40 {
        let [granted, refused] = run(seed, 20, seed % 4 == 0);
        assert!(granted.len() == 5 && granted.is_disjoint(&refused), "seed {seed}: {granted:?}");
    }
}

#[test]
fn five_households_are_never_refused_whichever_ways_they_take() {
    for seed in 0..40 {
        let [granted, refused] = run(seed, 5, true);
        assert!(granted.len() == 5 && refused.is_empty(), "seed {seed}: {refused:?}");
    }
}
