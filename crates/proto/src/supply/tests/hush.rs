//! Telling a mass failure of children from a lost report.

use super::shop::*;
use crate::Span;

/// The lanes still leased half a second after the first `silent` of these children last spoke.
fn leased_after(leases: &[u8], silent: usize) -> u32 {
    let mut shop = Shop::new(200, leases);
    shop.reports[..silent].fill(None);
    shop.run(Span::millis(500));
    shop.supply.notice_hush(shop.now);
    shop.supply.upkeep(shop.now, &mut shop.net);
    shop.supply.leased()
}

#[test]
fn children_that_miss_one_report_lose_their_lanes_only_if_most_of_them_do() {
    assert_eq!([3, 6, 8].map(|silent| leased_after(&[8; 8], silent)), [64, 16, 0]);
}

#[test]
fn two_that_miss_one_together_are_taken_to_be_unlucky() {
    assert_eq!(leased_after(&[30, 30], 2), 60);
}
