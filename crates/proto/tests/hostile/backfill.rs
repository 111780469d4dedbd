//! Whatever befalls two origins, each folder comes to hold every generation that either has kept.
//! The rig checks the cap in every second, and that no generation is written twice.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmcast_proto::copy::{Item, Past};
use swarmcast_proto::{GenerationNumber, TimeDelta};

use crate::failover::{active, cut, pair_with};
use crate::rig::*;

fn held(swarm: &mut Swarm, at: SocketAddr) -> BTreeSet<GenerationNumber> {
    let number = |item: &Item| match item {
        Item::Generation(generation) => generation.number(),
        Item::Input(_) => unreachable!("the rig saves none"),
    };
    swarm.origin_at(at).1.folder.items().iter().map(number).collect()
}

fn past(swarm: &mut Swarm, at: SocketAddr) -> Past {
    let now = swarm.now;
    swarm.origin_at(at).0.role.copier().unwrap().past(now)
}

/// It is away for this long, and comes back with this share of its disk.
fn restart(swarm: &mut Swarm, at: SocketAddr, away: TimeDelta, kept_share: f64) {
    let mut folder = std::mem::take(&mut swarm.origin_at(at).1.folder);
    let mut kept = 0..(folder.items().len() as f64 * kept_share) as usize;
    folder.retain(|_| kept.next().is_some());
    swarm.hosts.remove(&at);
    swarm.run(away);
    swarm.start_origin(at, None, WALL_CLOCK + swarm.now.as_micros() as u64 / 1_000_000);
    swarm.origin_at(at).1.folder = folder;
}

#[track_caller]
fn assert_both_get_all_within(swarm: &mut Swarm, seconds: i64) {
    let all = &held(swarm, ORIGIN) | &held(swarm, STANDBY);
    swarm.run(TimeDelta::secs(seconds));
    for at in [ORIGIN, STANDBY] {
        assert_eq!(all.difference(&held(swarm, at)).count(), 0, "of {}, at {at}", all.len());
        assert_eq!(past(swarm, at), Past::Whole);
    }
}

#[test]
fn a_standby_with_an_empty_disk_catches_up_and_no_viewer_notices() {
    let mut swarm = pair_with(4, |_| {});
    swarm.run(TimeDelta::secs(10));
    restart(&mut swarm, STANDBY, TimeDelta::secs(1), 0.0);
    swarm.run(TimeDelta::secs(3));
    assert_eq!([ORIGIN, STANDBY].map(|at| past(&mut swarm, at)), [Past::Whole, Past::Behind]);
    assert_both_get_all_within(&mut swarm, 120);
    swarm.assert_undisturbed();
}

#[test]
fn what_both_origins_signed_while_they_were_parted_ends_up_in_both_folders() {
    let mut swarm = pair_with(0, |_| {});
    let is_cut = cut(&mut swarm, |from, to| (from, to) == (ORIGIN, STANDBY));
    swarm.run(TimeDelta::secs(8));
    assert_eq!(active(&swarm), [ORIGIN, STANDBY]);
    is_cut.set(false);
    assert_both_get_all_within(&mut swarm, 20);
}

#[test]
fn no_sequence_of_faults_leaves_a_folder_without_what_the_other_has() {
    for seed in 0..20 {
        let (mut random, mut swarm) = (ChaCha8Rng::seed_from_u64(seed), pair_with(0, |_| {}));
        for _ in 0..5 {
            let at = [ORIGIN, STANDBY][random.random_range(0..2)];
            let time = TimeDelta::millis(random.random_range(50..5_000));
            match random.random_range(0..6) {
                kind @ 0..3 => restart(&mut swarm, at, time, f64::from(kind) / 2.0),
                3 => {
                    swarm.meddler =
                        Some(Box::new(move |it| Vec::from_iter((it.from != at).then_some(it))));
                    swarm.run(time);
                    swarm.meddler = None;
                }
                4 => {
                    swarm.origin_at(at).1.disk_stalled = true;
                    swarm.run(time);
                    swarm.origin_at(at).1.disk_stalled = false;
                }
                _ => swarm.freeze_machine(at, time),
            }
            swarm.run(TimeDelta::millis(random.random_range(0..2_000)));
        }
        println!("seed {seed}");
        assert_both_get_all_within(&mut swarm, 60);
    }
}
