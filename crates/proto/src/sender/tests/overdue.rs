//! Rescuing a child that has fallen behind, and where that is not done.

use super::rig::*;
use crate::TimeDelta;
use crate::tuning::{LATE_REPAIR, REPAIR, TICK};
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
fn a_child_in_arrears_is_served_ahead_of_pushes_which_keep_most_of_the_uplink() {
    let ((timely, _), (overdue, pushes)) = (shares_when_full(1, 1), shares_when_full(1, 18));
    assert!(timely < 0.15 && overdue > 0.2 && pushes > 0.6, "{timely} {overdue} {pushes}");
}

#[test]
fn however_many_children_are_in_arrears_pushes_keep_most_of_the_uplink() {
    let (overdue, pushes) = shares_when_full(5, 18);
    assert!(overdue > 0.3 && pushes > 0.6, "{overdue} {pushes}");
}

/// Whether a large pull of a generation three seconds old overtakes one of the newest.
fn is_rescued(capacity: u16, prepare: impl FnOnce(&mut Shop)) -> bool {
    let mut shop = Shop::new(capacity, &[0, 0]);
    prepare(&mut shop);
    (1..=20).for_each(|seq| shop.publish(seq));
    shop.run(SECOND + TICK);
    shop.pull(1, 20, LATE_REPAIR);
    shop.pull(0, 1, LATE_REPAIR);
    shop.run(SECOND);
    assert_eq!([shop.count(0), shop.count(1)], [usize::from(LATE_REPAIR); 2]);
    shop.recipients()[0] == 0
}

#[test]
fn nobody_is_rescued_by_a_wary_parent_and_a_wary_child_by_none() {
    assert!(is_rescued(100, |_| {}));
    assert!(!is_rescued(100, |shop| shop.report(0, |report| report.verify_first = true)));
    let grow_wary = |shop: &mut Shop| shop.sender.scheduler.describe(Nat::Open, TimeDelta::ZERO, 1);
    assert!(!is_rescued(100, grow_wary));
}

#[test]
fn a_newcomer_is_not_rescued_at_the_cost_of_those_who_are_watching() {
    assert!(!is_rescued(100, |shop| shop.report(0, |report| report.newcomer = true)));
}

#[test]
fn only_an_ample_origin_rescues() {
    let of_origin = |shop: &mut Shop| shop.sender.children.allocator.of_origin = true;
    assert_eq!([100, 1_000].map(|lanes| is_rescued(lanes, of_origin)), [false, true]);
}

#[test]
fn a_past_from_before_the_child_tuned_in_is_never_overdue() {
    assert!(!is_rescued(100, |shop| shop.pulls_backlog = true));
}
