//! An origin whose machine keeps stopping it, as a virtual machine's host does. See journal 5752.
//!
//! The rig holds it to its cap in every second.

use swarmcast_proto::{Rate, TimeDelta};

use crate::rig::*;

const STARVED: TimeDelta = TimeDelta::secs(20);

/// Forty viewers, each with this much `upload`.
fn crowd(upload: Rate) -> Swarm {
    let mut swarm = Swarm::playing(0);
    for _ in 0..40 {
        let viewer = swarm.join();
        swarm.viewer(viewer).set_max_upload(Some(upload));
        swarm.run(TimeDelta::millis(200));
    }
    swarm.run(TimeDelta::secs(10));
    swarm
}

/// Stops the origin for `stop_ms` and runs it for as long, by turns. Returns the share of its cap that it sends.
fn starve(swarm: &mut Swarm, stop_ms: i64) -> f64 {
    let sent = |swarm: &Swarm| match &swarm.hosts[&ORIGIN].program {
        Program::Origin(node, _) => node.sent(),
        _ => unreachable!(),
    };
    let (before, began) = (sent(swarm), swarm.now);
    swarm.run_with(STARVED, |swarm| {
        swarm.host(ORIGIN).paused = (swarm.now - began).as_millis() / stop_ms % 2 == 1;
    });
    Rate::of(sent(swarm) - before, STARVED).ratio(CAP)
}

#[test]
fn a_full_origin_makes_up_for_short_stops() {
    // With no stops it sends 0.76.
    let share = starve(&mut crowd(Rate::ZERO), 30);
    assert!(share > 0.68, "{share}");
}

#[test]
fn one_that_cannot_books_less_and_its_swarm_does_not_fall_behind() {
    for stop_ms in [50, 100] {
        let mut swarm = crowd(Rate::kbps(4_000));
        starve(&mut swarm, stop_ms);
        swarm.assert_all_play();
        let delay = |viewer| {
            let host = &swarm.hosts[viewer];
            let (played, _) = host.played().next_back().unwrap();
            (played - filmed_at(host.plays().next_back().unwrap())).as_millis()
        };
        let mean_ms = swarm.audience.iter().map(delay).sum::<i64>() / swarm.audience.len() as i64;
        assert!(mean_ms < 1_000, "{mean_ms} ms behind, with stops of {stop_ms} ms");
    }
}
