//! Late pulls, which go ahead of pushes, and where they do not.

use super::rig::*;
use crate::TimeDelta;
use crate::tuning::{REPAIR, TICK};
use crate::wire::Nat;

/// On an uplink that pushes all but fill, the shares of it that go to `pullers` children that keep
/// pulling what is `behind` so many generations, and to pushes.
fn shares_when_full(pullers: u16, behind: u32) -> (f32, f32) {
    let mut shop = Shop::new(20, &[4, 4, 4, 4, 3]);
    let mut warming_up = 0;
    for seq in 1..=120 {
        if seq == 21 {
            warming_up = shop.packets().len();
        }
        shop.publish(seq);
        for _ in 0..3 {
            shop.run(TimeDelta::millis(50));
            for child in 0..pullers {
                if seq > behind && shop.status(child).pull_credit > 0 {
                    shop.pull(child, seq - behind, REPAIR);
                }
            }
        }
    }
    let packets = shop.packets().split_off(warming_up);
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

/// Whether a large pull of a generation three seconds old overtakes one of the newest.
fn overtakes(capacity: u16, prepare: impl FnOnce(&mut Shop)) -> bool {
    let mut shop = Shop::new(capacity, &[0, 0]);
    prepare(&mut shop);
    (1..=20).for_each(|seq| shop.publish(seq));
    shop.run(SECOND + TICK);
    shop.pull(1, 20, PARAMS.late_repair);
    shop.pull(0, 1, PARAMS.late_repair);
    shop.run(SECOND);
    assert_eq!([shop.count(0), shop.count(1)], [usize::from(PARAMS.late_repair); 2]);
    shop.recipients()[0] == 0
}

#[test]
fn nobody_overtakes_by_a_wary_parent_and_a_wary_child_by_none() {
    assert!(overtakes(100, |_| {}));
    assert!(!overtakes(100, |shop| shop.report(0, |report| report.verify_first = true)));
    let grow_wary = |shop: &mut Shop| shop.sender.scheduler.describe(Nat::Open, TimeDelta::ZERO, 1);
    assert!(!overtakes(100, grow_wary));
}

#[test]
fn a_newcomer_is_not_rescued_at_the_cost_of_those_who_are_watching() {
    assert!(!overtakes(100, |shop| shop.report(0, |report| report.newcomer = true)));
}

#[test]
fn the_origins_pushes_never_wait_for_a_large_late_pull() {
    assert!(!overtakes(100, |shop| shop.sender.children.allocator.of_origin = true));
}

#[test]
fn a_past_from_before_the_child_tuned_in_is_never_overdue() {
    assert!(!overtakes(100, |shop| shop.pulls_backlog = true));
}
