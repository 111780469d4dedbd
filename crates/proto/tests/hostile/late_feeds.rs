//! An encoder whose link holds its video up. The rig fails any generation that is played late.

use swarmcast_proto::{Event, Instant, TimeDelta};

use crate::rig::*;

fn with_a_lease() -> Swarm {
    let mut swarm = Swarm::playing(2);
    swarm.join_with_no_peers();
    swarm.gather(0);
    swarm
}

/// `arrival` says when each frame reaches the origin, by when it is filmed. Both count from now.
fn with_feed(mut swarm: Swarm, arrival: impl Fn(TimeDelta) -> TimeDelta + 'static) -> Swarm {
    let began = swarm.now;
    let path = move |filmed: Instant| Some(filmed.max(began + arrival(filmed - began)));
    swarm.origin().1.path = Some(Box::new(path));
    swarm
}

#[test]
fn what_a_stalled_link_held_up_is_recorded_and_skipped() {
    for tenths in [12, 20, 100] {
        let stall = TimeDelta::secs(12);
        let mut swarm = with_feed(with_a_lease(), move |filmed| stall + filmed * 10 / tenths);
        swarm.run(stall + TimeDelta::secs(1));
        swarm.join();
        swarm.run(stall * 10 / (tenths - 10) + TimeDelta::secs(5));
        swarm.assert_all_play();
        let recorded = Vec::from_iter(swarm.promises.durable.values());
        let gaps = recorded.windows(2).map(|it| filmed_at(it[1]) - filmed_until(it[0]));
        assert_eq!(gaps.max(), Some(FRAME));
    }
}

#[test]
fn a_feed_that_falls_ever_further_behind_is_played_only_while_it_is_new_enough() {
    let mut swarm = with_feed(with_a_lease(), |filmed| filmed * 5 / 4);
    swarm.run(TimeDelta::secs(20));
    swarm.assert_all_play();
    swarm.run(TimeDelta::secs(40));
    assert!(swarm.audience.iter().all(|&it| !swarm.is_playing(it)));
}

#[test]
fn a_feed_that_stays_a_few_seconds_behind_is_played_by_newcomers_too() {
    for lag in [1, 2, 3, 4].map(TimeDelta::secs) {
        let mut swarm = with_feed(Swarm::playing(2), move |filmed| filmed + lag);
        swarm.run(TimeDelta::secs(15));
        swarm.join_with_no_peers();
        swarm.gather(2);
    }
}

#[test]
fn the_delay_that_viewers_report_includes_all_of_a_feeds_lag() {
    let mut swarm = with_feed(with_a_lease(), |filmed| filmed + TimeDelta::secs(3));
    swarm.run(TimeDelta::secs(10));
    swarm.assert_all_play();
    for (at, event) in swarm.audience.iter().flat_map(|it| &swarm.hosts[it].events) {
        if let Event::Play { generation, delay, .. } = event {
            assert!(*at - filmed_at(generation) - *delay < TimeDelta::millis(20));
        }
    }
}

/// It gets the same bytes at the same times as from an encoder that began 10 s later.
#[test]
fn a_feed_that_is_late_from_its_first_frame_is_played_within_the_bound_of_its_arrival() {
    let mut swarm = Swarm::default();
    swarm.promises.late = Some(Default::default());
    swarm.start_origin(ORIGIN, None, WALL_CLOCK);
    swarm.origin().1.connect_with_lag(TimeDelta::secs(10));
    swarm.run(TimeDelta::secs(10));
    swarm.gather(1);
    let viewer = &swarm.hosts[&swarm.audience[0]];
    assert!(viewer.played().count() > 0);
    for (at, event) in &viewer.events {
        if let Event::Play { generation, .. } = event {
            assert!(*at - filmed_at(generation) <= TimeDelta::secs(10) + MAX_DELAY);
        }
    }
}

#[test]
#[should_panic = "known issue"]
fn a_feed_that_is_late_from_its_first_frame_is_not_played_late() {
    let mut swarm = Swarm::default();
    swarm.promises.late = Some(Default::default());
    swarm.start_origin(ORIGIN, None, WALL_CLOCK);
    swarm.origin().1.connect_with_lag(TimeDelta::secs(10));
    swarm.run(TimeDelta::secs(10));
    swarm.gather(1);
    assert!(swarm.promises.late.unwrap().is_empty(), "known issue: it was taken for new");
}
