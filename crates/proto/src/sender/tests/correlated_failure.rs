//! Telling a mass failure of children from a lost report.

use super::rig::*;
use crate::TimeDelta;

/// The lanes still leased half a second after the first `silent` of these children last spoke.
fn leased_after(leases: &[u8], silent: usize) -> u32 {
    let mut rig = Rig::new(200, leases);
    rig.reports[..silent].fill(None);
    rig.run(TimeDelta::millis(500));
    rig.sender.detect_correlated_failure(rig.now);
    rig.sender.tick(rig.now, &mut rig.net);
    rig.sender.leased()
}

#[test]
fn children_that_miss_one_report_lose_their_lanes_only_if_most_of_them_do() {
    assert_eq!([3, 6, 8].map(|silent| leased_after(&[8; 8], silent)), [64, 16, 0]);
}

#[test]
fn two_that_miss_one_together_are_taken_to_be_unlucky() {
    assert_eq!(leased_after(&[30, 30], 2), 60);
}
