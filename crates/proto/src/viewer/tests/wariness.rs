use std::iter::{once, repeat_n};

use crate::fixtures::at;
use crate::tuning::{UPKEEP, WARY_STEP};
use crate::viewer::wariness::Wariness;
use crate::wire::Status;
use crate::{Instant, Span};

fn full_alarm() -> Span {
    WARY_STEP * Status::MAX_WARY.into()
}

/// Pollution has spread to the viewer again and again, and has alarmed its suppliers too.
fn attacked(now: Instant) -> Wariness {
    let mut wariness = Wariness::new(at(0));
    (0..4).for_each(|_| wariness.on_spreading(now, 1.0));
    wariness.follow(now, repeat_n(1, 12));
    wariness
}

#[test]
fn pollution_that_comes_only_now_and_then_is_mended_without_slowing_down() {
    let mut wariness = Wariness::new(at(0));
    for now in (0..5).map(|minute| at(minute * 60_000)) {
        wariness.on_bad_hash();
        wariness.on_spreading(now, 1.0);
        assert!(!wariness.is_wary(now));
    }
}

#[test]
fn pollution_that_costs_little_is_mended_without_slowing_down() {
    let mut wariness = Wariness::new(at(0));
    for now in (0..400).map(|generation| at(generation * 150)) {
        wariness.on_spreading(now, 2.0 / 32.0);
        assert!(!wariness.is_wary(now));
    }
    wariness.on_spreading(at(70_000), 1.0);
    assert!(!wariness.is_wary(at(70_000)));
}

#[test]
fn pollution_that_costs_much_makes_a_viewer_wary_for_a_while() {
    let wariness = attacked(at(0));
    assert!(wariness.is_wary(at(0) + full_alarm() - UPKEEP));
    assert!(!wariness.is_wary(at(0) + full_alarm()));
}

#[test]
fn many_alarmed_suppliers_make_a_viewer_wary_but_one_cannot() {
    let mut wariness = Wariness::new(at(0));
    wariness.follow(at(0), repeat_n(0, 11).chain([Status::MAX_WARY]));
    assert!(!wariness.is_wary(at(0)));
    wariness.follow(at(0), repeat_n(0, 4).chain([Status::MAX_WARY; 8]));
    assert!(wariness.is_wary(at(0)));
}

#[test]
fn two_alarmed_suppliers_keep_a_viewer_wary_but_one_cannot() {
    for alarmed in [1, 2] {
        let (mut wariness, mut now) = (attacked(at(0)), at(0));
        while now < at(0) + full_alarm() * 2 {
            wariness.follow(now, repeat_n(0, 10).chain(repeat_n(Status::MAX_WARY, alarmed)));
            now += UPKEEP;
        }
        assert_eq!(wariness.is_wary(now), alarmed == 2);
    }
}

#[test]
fn two_viewers_that_supply_each_other_do_not_keep_an_alarm_alive() {
    let (mut first, mut second, mut now) = (attacked(at(0)), Wariness::new(at(0)), at(0));
    while now < at(0) + full_alarm() {
        second.follow(now, once(first.level(now)));
        first.follow(now, once(second.level(now)));
        now += UPKEEP;
    }
    assert_eq!([first.level(now), second.level(now)], [0, 0]);
}

#[test]
fn an_alarm_that_no_supplier_shares_is_brief() {
    let mut wariness = Wariness::new(at(0));
    (0..4).for_each(|_| wariness.on_spreading(at(0), 1.0));
    wariness.follow(at(0), repeat_n(0, 12));
    assert!(wariness.is_wary(at(0)));
    assert!(!wariness.is_wary(at(0) + full_alarm() / 3));
}
