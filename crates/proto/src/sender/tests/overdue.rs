//! Late pulls, which go ahead of pushes, and where they do not.

use super::rig::*;
use crate::fixtures::full_generation;
use crate::tuning::{REPAIR, TICK};
use crate::wire::Nat;
use crate::{Lanes, TimeDelta};

/// On an uplink that pushes all but fill, the shares of it that go to `pullers` children that keep
/// pulling what is `behind` so many generations, and to pushes.
fn shares_when_full(pullers: u16, behind: u32) -> (f32, f32) {
    shares_when_full_after(pullers, behind, |_| {})
}

/// The same, where something happens `first`.
fn shares_when_full_after(pullers: u16, behind: u32, first: impl FnOnce(&mut Rig)) -> (f32, f32) {
    let mut rig = Rig::new(20, &[4, 4, 4, 4, 3]);
    first(&mut rig);
    let mut warming_up = 0;
    for seq in 1..=120 {
        if seq == 21 {
            warming_up = rig.packets().len();
        }
        rig.publish(seq);
        for _ in 0..3 {
            rig.run(TimeDelta::millis(50));
            for child in 0..pullers {
                if seq > behind && rig.status(child).pull_credit > 0 {
                    rig.pull(child, seq - behind, REPAIR);
                }
            }
        }
    }
    let packets = rig.packets().split_off(warming_up);
    let pulled = packets.iter().filter(|(_, header)| header.request_id != 0).count();
    (pulled as f32 / 2_000.0, (packets.len() - pulled) as f32 / 2_000.0)
}

#[test]
fn a_late_child_is_served_ahead_of_pushes_which_keep_most_of_the_uplink() {
    let ((timely, _), (overdue, pushes)) = (shares_when_full(1, 1), shares_when_full(1, 18));
    assert!(timely < 0.15 && overdue > 0.2 && pushes > 0.6, "{timely} {overdue} {pushes}");
}

#[test]
fn however_many_children_are_late_pushes_keep_most_of_the_uplink() {
    let (overdue, pushes) = shares_when_full(5, 18);
    assert!(overdue > 0.3 && pushes > 0.6, "{overdue} {pushes}");
}

/// No manifest comes for two seconds, and then one does.
fn gap(rig: &mut Rig) {
    rig.run(SECOND * 2);
    rig.sender.pass_on(rig.now, full_generation(0).manifest(), Lanes::NONE, &mut rig.net);
}

#[test]
fn after_a_gap_in_the_stream_late_children_get_more_but_only_for_a_while() {
    let (usual, _) = shares_when_full(5, 18);
    let (overdue, pushes) = shares_when_full_after(5, 18, gap);
    assert!(overdue > usual + 0.04 && pushes > 0.5, "{usual} {overdue} {pushes}");
}

#[test]
fn after_a_gap_a_child_of_the_origin_serves_late_pulls_first_too() {
    assert!(overtakes(|rig| {
        rig.sender.on_intake(0, 0, crate::tuning::ASSUMED_BITRATE, 8);
        gap(rig);
    }));
}

/// Whether a large pull of a generation three seconds old overtakes one of the newest.
fn overtakes(prepare: impl FnOnce(&mut Rig)) -> bool {
    let mut rig = Rig::new(100, &[0, 0]);
    prepare(&mut rig);
    (1..=20).for_each(|seq| rig.publish(seq));
    rig.run(SECOND + TICK);
    rig.pull(1, 20, PARAMS.late_repair);
    rig.pull(0, 1, PARAMS.late_repair);
    rig.run(SECOND);
    assert_eq!([rig.count(0), rig.count(1)], [usize::from(PARAMS.late_repair); 2]);
    rig.recipients()[0] == 0
}

#[test]
fn no_pull_is_late_where_generations_are_verified_before_they_are_forwarded() {
    assert!(overtakes(|_| {}));
    assert!(!overtakes(|rig| rig.report(0, |report| report.verify_first = true)));
    let verify_first = |rig: &mut Rig| rig.sender.scheduler.describe(Nat::Open, TimeDelta::ZERO, 1);
    assert!(!overtakes(verify_first));
}

#[test]
fn a_newcomers_pull_does_not_overtake_those_who_are_watching() {
    assert!(!overtakes(|rig| rig.report(0, |report| report.newcomer = true)));
}

#[test]
fn the_origins_pushes_never_wait_for_a_large_late_pull() {
    assert!(!overtakes(|rig| rig.sender.children.allocator.of_origin = true));
}

#[test]
fn what_came_before_the_child_joined_is_never_late() {
    assert!(!overtakes(|rig| rig.pulls_backlog = true));
}

#[test]
fn a_child_of_the_origin_lets_no_late_pull_hold_up_its_pushes() {
    assert!(!overtakes(|rig| rig.sender.on_intake(0, 0, crate::tuning::ASSUMED_BITRATE, 8)));
}

#[test]
fn an_origin_with_a_large_audience_lets_no_repair_hold_up_its_pushes() {
    let repair_goes_first = |pushes_first| {
        let mut rig = Rig::new(40, &[16, 16]);
        rig.sender.scheduler.pushes_first = pushes_first;
        rig.publish(1);
        rig.run(SECOND);
        rig.publish(2);
        rig.pull(0, 1, 1);
        rig.run(SECOND);
        rig.packets().last().unwrap().1.request_id == 0
    };
    assert!(repair_goes_first(false) && !repair_goes_first(true));
}
