//! Manifests and time that the origin did not sign, or not now, or not for this stream.

use std::cell::RefCell;
use std::rc::Rc;

use swarmcast_proto::wire::{Downstream, DownstreamBody, SignedTime, TrackerMessage, Upstream};
use swarmcast_proto::*;

use crate::rig::*;

/// Has a liar send this manifest after every message.
fn spread(swarm: &mut Swarm, manifest: Manifest) {
    swarm.corrupt(move |down| {
        let extra = Downstream {
            status: down.status,
            body: DownstreamBody::Manifests(vec![manifest.clone()]),
        };
        vec![extra.write().to_vec(), down.write().to_vec()]
    });
}

fn someone_was_shunned(swarm: &Swarm) -> bool {
    swarm.honest_events().any(|event| matches!(event, Event::Banned(_)))
}

/// The first manifest of a broadcast by `key`, and its last.
fn manifests_of(key: SigningKey, wall_clock: u64) -> [Manifest; 2] {
    let max_delay = MAX_DELAY;
    let config = OriginConfig {
        partner: None,
        key,
        tickets: TicketPolicy::default(),
        cap: CAP,
        max_delay,
        last_epoch: None,
        wall_clock,
        seed: [1; 32],
        params: &Params::DEFAULT,
    };
    let mut origin = Origin::new(config, Instant::ZERO);
    origin.ingest(Instant::ZERO, &[0x47; 188], true);
    origin.finish(Instant::ZERO);
    [(); 2].map(|()| origin.poll_record().unwrap().manifest().clone())
}

#[test]
fn a_manifest_with_any_field_changed_fails_its_signature() {
    let [genuine, _] = manifests_of(key(), WALL_CLOCK);
    let down = Downstream {
        status: Default::default(),
        body: DownstreamBody::Manifests(vec![genuine.clone()]),
    };
    let (message, head) = (
        down.write(),
        Downstream { body: DownstreamBody::Keepalive, ..down.clone() }.write().len(),
    );
    assert!(genuine.is_signed_by(&key().stream()));
    for bit in head * 8..message.len() * 8 {
        let mut forged = message.to_vec();
        forged[bit / 8] ^= 1 << (bit % 8);
        if let Some(Downstream { body: DownstreamBody::Manifests(all), .. }) =
            Downstream::parse(&forged)
        {
            assert!(!all.iter().any(|it| it.is_signed_by(&key().stream())), "bit {bit}");
        }
    }
}

#[test]
fn a_forged_manifest_gets_its_sender_shunned_and_changes_nothing() {
    let forgeries: [fn(&mut Manifest); 3] = [
        |it| it.id.seq += 100,
        |it| it.id.epoch.count += 1,
        |it| (it.id.seq, it.last, it.len) = (it.id.seq + 5, true, 0),
    ];
    for forge in forgeries {
        let mut swarm = Swarm::playing(8);
        let mut manifest = swarm.newest().manifest().clone();
        forge(&mut manifest);
        spread(&mut swarm, manifest);
        swarm.run(TimeDelta::secs(10));
        swarm.assert_undisturbed();
        assert!(someone_was_shunned(&swarm));
    }
}

#[test]
fn so_does_a_manifest_of_another_stream() {
    let mut swarm = Swarm::playing(8);
    let [other, _] = manifests_of(SigningKey::from_bytes(&[8; 32]), WALL_CLOCK + 60);
    spread(&mut swarm, other);
    swarm.run(TimeDelta::secs(10));
    swarm.assert_undisturbed();
    assert!(someone_was_shunned(&swarm));
}

#[test]
fn a_forged_later_epoch_does_not_make_the_origin_start_one() {
    let mut swarm = Swarm::playing(4);
    let mut manifest = swarm.newest().manifest().clone();
    let epoch = manifest.id.epoch;
    manifest.id.epoch.count += 1;
    let message = Upstream::StaleEpoch(Box::new(manifest)).write();
    swarm.squat(address(66, 1, 1), ORIGIN, 1, &message, TimeDelta::millis(10));
    swarm.run(TimeDelta::secs(3));
    assert_eq!(swarm.newest().id().epoch, epoch);
}

#[test]
fn replayed_manifests_mislead_neither_viewers_nor_newcomers() {
    let [yesterday, its_end] = manifests_of(key(), WALL_CLOCK - 86_400);
    for replayed in [Some(yesterday), Some(its_end), None] {
        let mut swarm = Swarm::playing(3);
        let replayed = replayed.unwrap_or_else(|| swarm.newest().manifest().clone());
        swarm.run(TimeDelta::secs(30));
        spread(&mut swarm, replayed);
        swarm.gather(5);
        swarm.run(TimeDelta::secs(5));
        swarm.assert_undisturbed();
    }
}

/// Whether a newcomer plays anything, if it gets the time only as `forge` makes it.
fn plays_with_time(mut forge: impl FnMut(SignedTime) -> SignedTime + 'static) -> bool {
    let mut swarm = Swarm::playing(4);
    let newcomer = swarm.join();
    swarm.meddler = Some(Box::new(move |datagram| match datagram.payload() {
        Some(TrackerMessage::TimeResponse(time)) if datagram.to == newcomer => {
            vec![Datagram::send_unconnected(
                ORIGIN,
                newcomer,
                &TrackerMessage::TimeResponse(forge(time)),
            )]
        }
        _ => vec![datagram],
    }));
    swarm.run(TimeDelta::secs(8));
    swarm.hosts[&newcomer].played().next().is_some()
}

#[test]
fn time_is_believed_only_if_the_origin_signed_it_for_this_very_request() {
    assert!(plays_with_time(|time| time));
    assert!(!plays_with_time(|it| SignedTime { time: it.time - TimeDelta::secs(1), ..it }));
    assert!(!plays_with_time(|mut time| {
        let other = SigningKey::from_bytes(&[8; 32]);
        time.signature = other.sign(&time.signed_bytes(&key().stream()));
        time
    }));
    assert!(!plays_with_time(|mut time| {
        time.nonces = vec![1];
        time.signature = key().sign(&time.signed_bytes(&key().stream()));
        time
    }));
}

#[test]
fn holding_back_everything_that_a_viewer_receives_cannot_make_it_play_old_video() {
    for held_back in [3, 7, 9].map(TimeDelta::secs) {
        let mut swarm = Swarm::playing(4);
        let victim = swarm.audience[3];
        let held = Rc::new(RefCell::new(Vec::new()));
        let inbox = held.clone();
        swarm.meddler = Some(Box::new(move |datagram| {
            if datagram.to != victim {
                return vec![datagram];
            }
            inbox.borrow_mut().push(datagram);
            vec![]
        }));
        // The delay grows slowly, so that no connection falls silent.
        let (began, mut line) = (swarm.now, std::collections::VecDeque::new());
        swarm.run_with(TimeDelta::secs(60), |swarm| {
            let due = swarm.now + ((swarm.now - began) / 4).min(held_back);
            line.extend(held.take().into_iter().map(|datagram| (due, datagram)));
            while line.front().is_some_and(|(due, _)| *due <= swarm.now) {
                swarm.inject(line.pop_front().unwrap().1);
            }
        });
        assert!(held_back < MAX_DELAY || !swarm.is_playing(victim));
    }
}
