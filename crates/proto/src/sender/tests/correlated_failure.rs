//! Telling a mass failure of children from a lost report.

use super::rig::*;
use crate::TimeDelta;

/// The lanes still leased half a second after the first `silent` of these children last spoke.
fn leased_after(leases: &[u8], silent: usize) -> u32 {
    let mut shop = Shop::new(200, leases);
    shop.reports[..silent].fill(None);
    shop.run(TimeDelta::millis(500));
    shop.sender.detect_correlated_failure(shop.now);
    shop.sender.tick(shop.now, &mut shop.net);
    shop.sender.leased()
}

#[test]
fn children_that_miss_one_report_lose_their_lanes_only_if_most_of_them_do() {
    assert_eq!([3, 6, 8].map(|silent| leased_after(&[8; 8], silent)), [64, 16, 0]);
}

#[test]
fn two_that_miss_one_together_are_taken_to_be_unlucky() {
    assert_eq!(leased_after(&[30, 30], 2), 60);
}
