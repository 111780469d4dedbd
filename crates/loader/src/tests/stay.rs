//! Joining the swarm, and leaving it.

use super::*;

#[test]
fn it_joins_only_beside_a_player_that_has_caught_up_with_live() {
    let mut rig = Rig::new(Options::default());
    assert!(!rig.review());
    rig.load(Wanted { behind_edge: TimeDelta::secs(60), ..wanted(&format!("{CDN}/1.ts")) }, &[1]);
    assert!(!rig.review(), "in the past");
    let id = rig.loader.begin(rig.now, wanted(&format!("{CDN}/2.ts"))).unwrap();
    let step = rig.loader.poll(rig.now, id, TimeDelta::ZERO);
    assert!(!rig.review(), "during a download");
    rig.follow(id, step, &[1]);
    assert!(rig.review());
}

/// The seconds at which it joins and leaves a swarm that brings only what is of no use, and that from `fed_from` on.
fn changes(fed_from: u32, watches_until: u32) -> Vec<u32> {
    let (mut rig, mut changes, mut was_in) = (Rig::new(Options::default()), Vec::new(), false);
    for second in 0..120 {
        if second < watches_until {
            rig.load(wanted(&format!("{CDN}/{second}.ts")), &[1]);
        }
        if second >= fed_from {
            rig.bring("other", &[1], 0..1);
        }
        let is_in = rig.review();
        changes.extend((std::mem::replace(&mut was_in, is_in) != is_in).then_some(second));
        rig.now += TimeDelta::secs(1);
    }
    changes
}

#[test]
fn a_swarm_that_supplies_nothing_of_use_is_left_for_longer_each_time() {
    assert_eq!(changes(0, 120), [0, 30, 40, 70, 90]);
}

#[test]
fn time_in_its_queue_is_not_held_against_it_while_the_player_is_live() {
    assert_eq!(changes(50, 120), [0, 80, 90]);
    assert_eq!(changes(120, 10), [0, 46]);
}

#[test]
fn it_leaves_at_once_if_a_download_is_slow_while_the_swarm_sends() {
    for is_sending in [false, true] {
        let mut rig = Rig::proven(false);
        assert!(rig.review());
        let id = rig.loader.begin(rig.now, wanted(&format!("{CDN}/1.ts"))).unwrap();
        rig.loader.poll(rig.now, id, TimeDelta::ZERO);
        rig.now += TimeDelta::secs(4);
        if is_sending {
            rig.bring("other", &[1], 0..1);
        }
        assert_eq!(rig.review(), !is_sending);
    }
}

#[test]
fn it_follows_the_rendition_nearest_to_the_players_choice() {
    let mut rig = Rig::new(Options::default());
    rig.load(Wanted { bandwidth: 910, ..wanted(&format!("{CDN}/1.ts")) }, &[1]);
    assert_eq!(rig.loader.rendition(&[400, 2_400, 910, 2_400]), 1);
    let ladder = [5_000u32, 2_400, 900].map(u32::to_be_bytes).concat();
    rig.loader.on_generation(rig.now, &boxed(b"hlsl", &[&ladder]), true);
    assert_eq!(rig.loader.rendition(&[400, 2_400, 910]), 2);
}
