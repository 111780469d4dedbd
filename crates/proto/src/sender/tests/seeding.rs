//! Knowing whether a generation got out, and telling a mass failure of children from a lost report.

use super::rig::*;
use crate::TimeDelta;
use crate::wire::{TruncatedSeq, Wants};

/// The lanes still booked half a second after the first `silent` of these children last spoke.
fn booked_after(bookings: &[u8], silent: usize) -> u32 {
    let mut rig = Rig::new(200, bookings);
    rig.reports[..silent].fill(None);
    rig.run(TimeDelta::millis(500));
    rig.sender.detect_correlated_failure(rig.now);
    rig.sender.tick(rig.now, &mut rig.net);
    rig.sender.booked()
}

#[test]
fn children_that_miss_one_report_lose_their_lanes_only_if_most_of_them_do() {
    assert_eq!([3, 6, 8].map(|silent| booked_after(&[8; 8], silent)), [64, 16, 0]);
}

#[test]
fn two_that_miss_one_together_are_taken_to_be_unlucky() {
    assert_eq!(booked_after(&[30, 30], 2), 60);
}

/// Generation 1 went to eight children, of whom `lost` then gave way to others.
fn after_losing(lost: usize) -> Rig {
    let mut rig = Rig::new(200, &[8; 8]);
    rig.sender.note_seeded(rig.now, 1);
    rig.reports[..lost].fill(None);
    (0..lost).for_each(|_| rig.join(8, false));
    rig.run(SECOND * 2);
    rig
}

#[test]
fn a_generation_is_lost_once_those_who_were_sent_it_hold_too_few_lanes_to_decode_it() {
    let is_seeded = |rig: Rig| rig.sender.is_seeded(rig.now, 1);
    assert_eq!([0, 3, 4, 8].map(after_losing).map(is_seeded), [true, true, false, false]);
}

#[test]
fn it_is_not_sent_again_to_children_who_have_acknowledged_it() {
    let mut rig = after_losing(8);
    for child in 8..16 {
        rig.report(child, |report| report.wants = Wants { from: TruncatedSeq(2), except: 0 });
    }
    assert!(rig.sender.is_seeded(rig.now, 1));
}
