//! A relay's upload counts only while viewers can get at it.

use std::net::SocketAddr;

use swarmcast_proto::{Claims, Rate, Ticket, TimeDelta};

use crate::failover::cut;
use crate::rig::*;

/// Sixteen viewers, most of whom live on the relay at this address.
fn swarm_on_a_relay() -> (Swarm, SocketAddr) {
    let mut swarm = Swarm::playing(0);
    let claims = Claims { expires_s: WALL_CLOCK + 3_600, subject: None, relay: true };
    swarm.ticket = Ticket::mint(&claims, &key().stream(), &key()).ok();
    let relay = swarm.join();
    swarm.viewer(relay).set_max_upload(Some(Rate::kbps(20_000)));
    (swarm.ticket, swarm.audience) = Default::default();
    for _ in 0..16 {
        swarm.run(TimeDelta::secs(1));
        let viewer = swarm.join();
        swarm.viewer(viewer).set_max_upload(Some(Rate::kbps(800)));
    }
    swarm.run(TimeDelta::secs(10));
    swarm.assert_all_play();
    (swarm, relay)
}

#[test]
fn trying_a_relay_that_is_still_out_of_reach_stops_none_of_the_earliest_viewers() {
    let (mut swarm, relay) = swarm_on_a_relay();
    cut(&mut swarm, move |from, to| from == relay && to != ORIGIN);
    swarm.run(TimeDelta::secs(30));
    let earliest = swarm.audience[..4].to_vec();
    for second in 0..400 {
        swarm.run(TimeDelta::secs(1));
        assert!(earliest.iter().all(|&it| swarm.is_playing(it)), "in second {second}");
    }
}

#[test]
fn the_earliest_viewers_play_on_without_a_relay_that_they_cannot_reach_and_all_once_they_can() {
    let (mut swarm, relay) = swarm_on_a_relay();
    let in_force = cut(&mut swarm, move |from, to| from == relay && to != ORIGIN);
    swarm.run(TimeDelta::secs(30));
    let earliest = swarm.audience[..4].to_vec();
    for second in 0..50 {
        swarm.run(TimeDelta::secs(1));
        assert!(earliest.iter().all(|&it| swarm.is_playing(it)), "in second {second}");
    }
    in_force.set(false);
    swarm.run(TimeDelta::secs(130));
    swarm.assert_all_play();
}
