//! Nothing grows as a broadcast goes on and viewers come and go.

use swarmcast_proto::*;

use crate::rig::*;

/// The heap bytes of the origin, a viewer that stayed throughout, and any tracker.
fn held_after(minutes: u16, has_tracker: bool) -> Vec<i64> {
    let mut swarm = Swarm::default();
    // The dashboard's sample remembers who has left, which must have reached its limit in a minute.
    let mut params = swarmcast_proto::Params::DEFAULT;
    params.survey.memory = TimeDelta::secs(30);
    swarm.params = Some(Box::leak(Box::new(params)));
    swarm.start_origin(ORIGIN, None, WALL_CLOCK);
    swarm.gather(0);
    let tracker = has_tracker.then(|| swarm.start_tracker(Rate::kbps(10_000)));
    swarm.gather(6);
    for newcomer in 0..minutes * 20 {
        let crashed = swarm.audience.remove(1);
        swarm.hosts.remove(&crashed);
        swarm.join_at(address(1_000 + newcomer, 1, 5000), ORIGIN);
        swarm.forget_the_past();
        swarm.run(TimeDelta::secs(3));
        assert!(swarm.is_playing(swarm.audience[0]));
        // A server reads its sample all the time, and those who have left are forgotten then.
        let now = swarm.now;
        swarm.origin().0.role.poll_screens(now);
    }
    // The checkers share the nodes' generations, and would keep them from being freed.
    swarm.promises = Default::default();
    let nodes = [ORIGIN, swarm.audience[0]].into_iter().chain(tracker);
    Vec::from_iter(nodes.map(|at| {
        let Host { program, .. } = swarm.hosts.remove(&at).unwrap();
        -allocation_counter::measure(|| drop(program)).bytes_current
    }))
}

fn assert_flat(minutes: u16) {
    // Viewers call the origin only if there is no tracker.
    for has_tracker in [true, false] {
        let (early, late) = (held_after(1, has_tracker), held_after(minutes, has_tracker));
        println!("origin, viewer, tracker: {early:?} bytes, then {late:?}");
        assert!(early.iter().zip(late).all(|(early, late)| late < early + early / 10));
    }
}

#[test]
fn no_node_holds_more_after_five_minutes_than_after_one() {
    assert_flat(5);
}

#[test]
#[ignore = "takes minutes"]
fn nor_after_three_hours() {
    assert_flat(180);
}
