//! Each figure on a case worked by hand. `script` has the numbers that they start from.

use swarmcast_lab::observation::ViewerObservation::{
    Abandoned, Back, Cut, Paused, Told, Uplink, Verified,
};
use swarmcast_lab::observation::{AdmissionState, OriginObservation, ViewerObservation};
use swarmcast_lab::report::ViewerCounts;
use swarmcast_proto::Instant;
use swarmcast_proto::{ReceiveCounters, TimeDelta};

use crate::script::{Broadcast, GENERATION_LEN, id, ratio};

#[test]
fn a_viewer_that_plays_everything_scores_full_marks() {
    let mut broadcast = Broadcast::whole();
    broadcast.viewer(0).plays(0..295).stays();
    let report = broadcast.report();
    let all = &report.audience;
    let shares = [all.served, all.served_p1, all.on_time, all.on_time_p1, report.on_time_worst_10s];
    assert_eq!(shares, [Some(1.0); 5]);
    assert_eq!([all.join_s.max, report.ready_s.max, report.delay_s.max], [Some(1.0); 3]);
    assert_eq!((report.audience.stalled, report.violations.total()), (Some(0.0), 0));
}

#[test]
fn one_lost_generation_spoils_the_picture_until_the_next_keyframe() {
    let mut broadcast = Broadcast::whole();
    broadcast.viewer(0).plays(0..103).skips(103..104).plays(104..295).stays();
    let report = broadcast.report();
    assert_eq!(report.audience.served, ratio(1_300 - 35, 1_300));
    assert_eq!(report.diagnosis.mid_stream, ratio(35, 1_300));
    assert_eq!(report.audience.on_time, ratio(259, 260));
    assert_eq!(report.on_time_worst_10s, ratio(49, 50));
    // Frozen from the play of 102 to that of 110, out of 59 s since the first play.
    assert_eq!(report.audience.stalled, ratio(1_600, 59_000));
    assert!((ratio(1_400, 59_000)..ratio(1_600, 59_000)).contains(&report.audience.stalled_150ms));
    assert_eq!((report.ready_s.p99, report.ready_s.max), (Some(1.0), None));
    assert_eq!(report.series.0[20].served, ratio(15, 25));
    assert_eq!([21, 22, 23].map(|second| report.series.0[second].playing), [1, 0, 1]);
}

#[test]
fn waiting_in_the_queue_costs_served_but_not_on_time() {
    let mut broadcast = Broadcast::whole();
    broadcast.viewer(10_500).sees(20_500, Told(AdmissionState::Admitted)).plays(100..295).stays();
    let report = broadcast.report();
    // It wants from the keyframe at 12 s, and sees from 20 s.
    assert_eq!(report.audience.served, ratio(800, 1_000));
    assert_eq!(report.diagnosis.before_first_play, ratio(200, 1_000));
    assert_eq!((report.audience.on_time, report.audience.join_s.p50), (Some(1.0), Some(10.5)));
    assert_eq!([10, 11, 20, 21].map(|second| report.series.0[second].queued), [0, 1, 1, 0]);
}

#[test]
fn a_viewer_that_goes_wanted_only_what_was_played_or_due() {
    let mut broadcast = Broadcast::whole();
    // It freezes after the frames before 20 s, and crashes when those up to 22.0 s are due.
    broadcast.viewer(0).plays(0..100).leaves(30_000);
    let report = broadcast.report();
    assert_eq!(report.audience.served, ratio(500, 551));
    assert_eq!(report.audience.on_time, ratio(100, 111));
    assert_eq!(report.audience.stalled, ratio(30_000 - 20_800, 29_000));
}

#[test]
fn after_a_fault_a_viewer_wants_and_is_owed_from_the_next_keyframe() {
    let mut broadcast = Broadcast::whole();
    let viewer = broadcast.viewer(0).plays(0..100).sees(20_900, Paused).sees(30_500, Back);
    viewer.skips(100..170).plays(170..295).stays();
    let report = broadcast.report();
    // Before: 0 to 20 s, all played. After: wanted from 32 s, played from 34 s.
    assert_eq!(report.audience.served, ratio(500 + 450, 500 + 500));
    assert_eq!(report.diagnosis.after_return, ratio(50, 1_000));
    assert_eq!(report.audience.on_time, ratio(100 + 90, 100 + 100));
    assert_eq!(report.audience.stalled, Some(0.0));
}

#[test]
fn a_viewer_that_never_resumes_stalls_from_the_greatest_delay_after_its_last_fault() {
    let mut broadcast = Broadcast::whole();
    let viewer = broadcast.viewer(0).plays(0..100).sees(21_000, Paused).sees(22_000, Cut);
    viewer.sees(25_000, Back).sees(32_000, Back).stays();
    assert_eq!(broadcast.report().audience.stalled, ratio(20, 20 + 20));
}

#[test]
fn frames_lost_with_the_origin_are_not_wanted_but_those_it_held_unsynced_are() {
    let mut broadcast = Broadcast::silent();
    broadcast.publish(1, 0..99);
    broadcast.issue(id(1, 99), 99 * GENERATION_LEN..100 * GENERATION_LEN);
    broadcast.origin(20_000, OriginObservation::Crashed);
    broadcast.origin(23_000, OriginObservation::Restarted);
    broadcast.publish(2, 120..300);
    broadcast.viewer(0).plays(0..99).plays(100..275).stays();
    let report = broadcast.report();
    assert_eq!(report.audience.served, ratio(1_195, 1_200));
    assert_eq!((report.audience.on_time, report.violations.total()), (Some(1.0), 0));
}

#[test]
fn frames_dropped_between_epochs_without_a_crash_are_wanted() {
    let mut broadcast = Broadcast::silent();
    broadcast.publish(1, 0..103);
    broadcast.publish(2, 110..300);
    broadcast.viewer(0).plays(0..288).stays();
    let report = broadcast.report();
    assert_eq!((report.audience.served, report.violations.total()), (ratio(1_265, 1_300), 0));
}

#[test]
fn join_timer_ends_with_the_first_of_two_unbroken_seconds() {
    let mut broadcast = Broadcast::whole();
    broadcast.viewer(0).plays(0..9).skips(9..10).plays(10..295).stays();
    assert_eq!(broadcast.report().audience.join_s.max, Some(3.0));
}

#[test]
fn only_viewers_connected_ten_seconds_count_as_never_join_timer() {
    let mut broadcast = Broadcast::whole();
    broadcast.viewer(0).plays(0..295).stays();
    broadcast.viewer(0).leaves(9_999);
    broadcast.viewer(0).sees(5_000, Cut).sees(6_000, Back).plays(100..295).stays();
    broadcast.viewer(50_001).stays();
    assert_eq!(broadcast.report().audience.join_s.max, Some(1.0));
    broadcast.viewer(0).sees(10_000, Cut).sees(11_000, Back).plays(100..295).stays();
    assert_eq!(broadcast.report().audience.join_s.max, Some(21.0));
    broadcast.viewer(0).leaves(10_000);
    let join_s = broadcast.report().audience.join_s;
    assert_eq!((join_s.p50, join_s.p99), (Some(21.0), None));
}

#[test]
fn first_percentiles_rank_only_viewers_with_thirty_seconds_at_stake() {
    let mut broadcast = Broadcast::whole();
    (0..99).for_each(|_| broadcast.viewer(0).plays(0..295).stays());
    broadcast.viewer(0).plays(0..130).stays();
    // These want, and are owed, only 28 s.
    broadcast.viewer(23_000).stays();
    broadcast.viewer(23_000).plays(120..121).stays();
    let all = broadcast.report().audience;
    assert_eq!((all.served_p1, all.on_time_p1), (Some(0.5), Some(0.5)));
    broadcast.viewer(0).plays(0..295).stays();
    assert_eq!(broadcast.report().audience.served_p1, Some(1.0));
}

#[test]
fn ready_is_the_time_of_verifying_even_for_a_generation_that_is_never_played() {
    let mut broadcast = Broadcast::whole();
    let verified = |seq| Verified { id: id(1, seq) };
    let viewer = broadcast.viewer(0).sees(300, verified(0)).sees(900, verified(1));
    viewer.plays_at(2_000, 0).leaves(8_300);
    let report = broadcast.report();
    assert_eq!((report.ready_s.p50, report.ready_s.max), (Some(0.3), Some(0.7)));
    assert_eq!(report.delay_s.max, Some(2.0));
}

#[test]
fn unplayed_bytes_are_waste_only_if_the_viewer_stayed_until_they_were_due() {
    let mut broadcast = Broadcast::whole();
    let counters = |received| {
        let wasted = ReceiveCounters {
            received,
            dependent: 1,
            overshoot: 2,
            late: 4,
            polluted: 8,
            padding: 16,
        };
        ViewerObservation::ReceiveCounters(wasted)
    };
    broadcast
        .viewer(0)
        .plays(0..10)
        .sees(3_000, counters(50_000))
        .sees(3_000, Verified { id: id(1, 10) })
        .sees(10_000, Abandoned { id: id(1, 11), held: 500 })
        .sees(19_000, Verified { id: id(1, 90) })
        .sees(20_000, Paused)
        .sees(30_000, Back)
        .sees(30_000, Abandoned { id: id(1, 12), held: 60 })
        .sees(30_000, Abandoned { id: id(1, 91), held: 7_000 })
        .sees(55_000, Verified { id: id(1, 270) })
        .sees(60_000, counters(100_000))
        .stays();
    let report = broadcast.report();
    assert_eq!(report.waste.unplayed, ratio(9_400 + 500 + 60, 100_000));
    assert_eq!(report.wasted, ratio(9_960 + 31, 100_000));
}

#[test]
fn wire_cost_is_all_bytes_sent_over_those_verified_in_time() {
    let mut broadcast = Broadcast::whole();
    broadcast.origin(0, OriginObservation::Sent { ip_bytes: 47_000 });
    broadcast.metrics.traffic.sent(Instant::ZERO, 94_000, false);
    broadcast.viewer(0).plays(0..10).sees(10_001, Verified { id: id(1, 10) }).stays();
    broadcast.viewer_in(2, 0).plays(0..10).stays();
    let report = broadcast.report();
    assert_eq!((report.wire_cost, report.origin_peak), (Some(1.5), 0.5));
}

#[test]
fn queue_waits_are_ranked_over_packets_and_rounded_up() {
    let mut broadcast = Broadcast::whole();
    (1..=200)
        .for_each(|wait| broadcast.metrics.traffic.waited(TimeDelta::micros(wait * 1_000 - 500)));
    let waits = broadcast.report().uplink_queue_ms;
    assert_eq!([waits.p50, waits.p99, waits.max], [100.0, 198.0, 199.5].map(Some));
}

#[test]
fn supply_counts_the_cap_and_the_uplinks_of_connected_honest_viewers() {
    let mut broadcast = Broadcast::whole();
    let streams = |count: u64| Uplink { bytes_per_sec: count * 47_000 };
    broadcast
        .viewer(20_000)
        .sees(20_000, streams(3))
        .sees(30_000, streams(1))
        .sees(50_000, Cut)
        .stays();
    broadcast.viewer_in(1, 40_000).sees(40_000, streams(9)).stays();
    broadcast.viewer_in(2, 0).sees(0, streams(9)).stays();
    // In streams × seconds: the cap is 2 for 40 s, and the two viewers need 30 and 20.
    assert_eq!(broadcast.report().supply, ratio(2 * 40 + 3 * 10 + 20, 30 + 20));
}

#[test]
fn every_viewer_is_counted_once_in_its_group_and_attackers_not_at_all() {
    let mut broadcast = Broadcast::whole();
    broadcast.viewer(0).plays(0..100).sees(21_000, Told(AdmissionState::Refused)).stays();
    broadcast.viewer(0).plays(150..295).stays();
    broadcast.viewer(0).sees(1_000, Told(AdmissionState::Refused)).stays();
    broadcast.viewer(0).leaves(5_000);
    broadcast.viewer_in(1, 0).plays(0..295).stays();
    broadcast.viewer_in(1, 0).stays();
    broadcast.viewer_in(2, 0).stays();
    let report = broadcast.report();
    let counts = ViewerCounts {
        asked: 6,
        admitted: 3,
        refused: 1,
        queued_at_end: 1,
        left_unserved: 1,
        shed: 1,
        peak_playing: 2,
    };
    assert_eq!(report.audience.viewers, counts);
    assert_eq!(report.groups["metered"].served, Some(0.5));
    assert_eq!(
        (report.groups["vandals"].served, report.groups["vandals"].viewers.asked),
        (None, 0)
    );
}

#[test]
fn a_player_that_never_catches_up_keeps_its_greatest_delay_until_a_fault() {
    let mut broadcast = Broadcast::whole();
    let viewer = broadcast.viewer(0).plays_at(1_150, 0).plays(1..200);
    viewer.sees(40_900, Cut).sees(40_950, Back).plays(200..295).stays();
    let report = broadcast.report();
    assert_eq!((report.delay_s.p50, report.steady_delay_s.p50), (Some(1.0), Some(1.15)));

    let mut broadcast = Broadcast::whole();
    let viewer = broadcast.viewer(0).plays_at(1_150, 0).plays(1..100);
    viewer.sees(20_900, Cut).sees(20_950, Back).plays(100..295).stays();
    let steady = broadcast.report().steady_delay_s;
    assert_eq!((steady.p50, steady.p90), (Some(1.0), Some(1.15)));
}

#[test]
fn offload_charges_only_what_the_broadcaster_sent() {
    let mut broadcast = Broadcast::whole();
    broadcast.viewer(0).plays(0..100).stays();
    broadcast.origin(1_000, OriginObservation::Sent { ip_bytes: 15 * GENERATION_LEN as u32 });
    broadcast.metrics.traffic.sent(Instant::ZERO, 10 * GENERATION_LEN, true);
    broadcast.metrics.traffic.sent(Instant::ZERO, 90 * GENERATION_LEN, false);
    assert_eq!(broadcast.report().offload, Some(0.75));
}

#[test]
fn the_offload_at_the_peak_leaves_out_what_was_sent_at_other_times() {
    let mut broadcast = Broadcast::whole();
    broadcast.viewer(0).plays(0..40).stays();
    broadcast.metrics.traffic.sent(Instant::ZERO, 10 * GENERATION_LEN, true);
    broadcast.origin(20_000, OriginObservation::Sent { ip_bytes: 10 * GENERATION_LEN as u32 });
    let report = broadcast.report();
    assert_eq!((report.offload, report.offload_peak), (Some(0.5), Some(0.75)));
}

#[test]
fn each_group_has_its_own_stalls() {
    let mut broadcast = Broadcast::whole();
    broadcast.viewer_in(0, 0).plays(0..295).stays();
    broadcast.viewer_in(1, 0).plays(0..103).skips(103..104).plays(104..295).stays();
    let report = broadcast.report();
    let stalled = ["fans", "metered"].map(|name| report.groups[name].stalled);
    assert_eq!(stalled, [Some(0.0), ratio(1_600, 59_000)]);
    assert_eq!(report.audience.stalled, ratio(1_600, 118_000));
}
