use super::admission::Admission;
use super::totals::SwarmTotals;
use crate::tuning::{ADMIT_LOAD, ADMIT_PRIORITY, LANES, SHED_LOAD, TICK};
use crate::wire::{AdmissionDecision, Nat, Reach, RequestHeader};

const VIEWERS: usize = 10_000;
const STREAM: u16 = LANES as u16;

/// A swarm whose viewers need this share of its upload.
fn loaded(load: f64) -> SwarmTotals {
    let capacity = (VIEWERS as f64 * f64::from(LANES) / load) as u64;
    SwarmTotals { viewers: VIEWERS, capacity, ..SwarmTotals::default() }
}

fn header(upload_lanes: u16, age_s: u16) -> RequestHeader {
    RequestHeader { upload_lanes: Some(upload_lanes), age_s, ..RequestHeader::default() }
}

fn admits(header: RequestHeader, totals: SwarmTotals) -> bool {
    Admission::default().judge(&header, totals) == AdmissionDecision::Admitted
}

/// A full swarm at which `queued` viewers have been waiting, with one let in at each tick or none.
fn with_queue(queued: i64, moving: bool) -> Admission {
    let mut admission = Admission::default();
    for _ in 0..200 {
        admission.turn_away(TICK * queued);
        if moving {
            admission.judge(&header(0, 5), loaded(0.1));
        }
        admission.tick(loaded(1.0), 0);
    }
    admission
}

#[test]
fn a_weak_viewer_is_let_in_only_while_there_is_upload_to_spare() {
    assert!(admits(header(0, 0), loaded(ADMIT_LOAD - 0.01)));
    assert!(!admits(header(0, 0), loaded(ADMIT_LOAD + 0.01)));
}

#[test]
fn those_just_admitted_count_before_they_advertise() {
    assert!(!admits(
        header(0, 0),
        SwarmTotals { expected: VIEWERS / 10, ..loaded(ADMIT_LOAD - 0.01) }
    ));
}

#[test]
fn the_last_places_go_to_the_stronger_and_to_those_who_have_waited() {
    let nearly_full = loaded(ADMIT_LOAD + ADMIT_PRIORITY / 4.0);
    assert!(!admits(header(0, 0), nearly_full));
    assert!(admits(header(STREAM, 0), nearly_full));
    assert!(admits(header(0, 60), nearly_full));
    assert!(!admits(header(0, u16::MAX), loaded(ADMIT_LOAD + ADMIT_PRIORITY + 0.01)));
}

#[test]
fn a_viewer_that_brings_more_than_it_takes_is_let_into_any_swarm() {
    assert!(admits(header(3 * STREAM, 0), loaded(2.0)));
}

#[test]
fn a_current_viewer_gets_new_parents_however_full_the_swarm_is() {
    assert!(admits(RequestHeader { admitted: true, ..header(0, 0) }, loaded(2.0)));
}

#[test]
fn a_viewer_behind_a_symmetric_nat_waits_if_the_open_viewers_are_spoken_for() {
    let symmetric_nat = RequestHeader { reach: Reach::ipv4(Nat::Symmetric), ..header(0, 0) };
    let totals =
        |symmetric| SwarmTotals { symmetric, open_capacity: 100 * u64::from(LANES), ..loaded(0.1) };
    assert!(admits(symmetric_nat, totals(10)));
    assert!(!admits(symmetric_nat, totals(100)));
}

#[test]
fn the_smallest_origin_admits_one_viewer() {
    let mut admission = Admission::default();
    admission.tick(SwarmTotals::default(), LANES.into());
    assert_eq!(admission.judge(&header(0, 0), SwarmTotals::default()), AdmissionDecision::Admitted);
    let taken = SwarmTotals { expected: 1, ..SwarmTotals::default() };
    assert_ne!(admission.judge(&header(0, 0), taken), AdmissionDecision::Admitted);
}

#[test]
fn the_wait_is_the_queues_length_over_the_rate_at_which_it_moves() {
    let mut admission = with_queue(500, true);
    let AdmissionDecision::Queued(wait_s) = admission.judge(&header(0, 0), loaded(1.0)) else {
        panic!()
    };
    assert!((f64::from(wait_s) - 500.0 * TICK.as_secs_f64()).abs() <= 1.0, "{wait_s}");
    assert!((admission.queued() - 500.0).abs() < 5.0);
}

#[test]
fn a_queue_that_does_not_move_gives_no_estimate_and_then_refuses() {
    let mut admission = with_queue(500, false);
    assert_eq!(admission.judge(&header(0, 1), loaded(1.0)), AdmissionDecision::Queued(0));
    assert_eq!(admission.judge(&header(0, 600), loaded(1.0)), AdmissionDecision::Full);
}

#[test]
fn a_starving_swarm_sheds_its_newest_weak_viewers_first_and_stops_when_it_fits() {
    let lagging = SwarmTotals { lagging: VIEWERS / 2, ..loaded(SHED_LOAD + 0.2) };
    let mut admission = Admission::default();
    admission.tick(lagging, 1);
    assert!(admission.sheds(&header(0, 1), lagging));
    assert!(!admission.sheds(&header(0, 600), lagging));
    (0..300).for_each(|_| admission.tick(lagging, 1));
    assert!(admission.sheds(&header(0, 600), lagging));
    assert!(!admission.sheds(&header(3 * STREAM, 1), lagging));
    assert!(!admission.sheds(&header(0, 1), loaded(SHED_LOAD * 0.99)));
}

#[test]
fn nobody_is_shed_from_a_swarm_that_only_looks_overloaded() {
    let mut admission = Admission::default();
    admission.tick(loaded(2.0), 1);
    assert!(!admission.sheds(&header(0, 1), loaded(2.0)));
}

#[test]
fn only_a_tracker_that_knows_the_origins_upload_sheds() {
    let lagging = SwarmTotals { lagging: VIEWERS / 2, ..loaded(SHED_LOAD + 0.2) };
    for (origin_capacity, sheds) in [(0, false), (100, true)] {
        let mut admission = Admission::default();
        admission.tick(lagging, origin_capacity);
        for fed_by_origin in [false, true] {
            assert_eq!(
                admission.sheds(&RequestHeader { fed_by_origin, ..header(0, 1) }, lagging),
                sheds
            );
        }
    }
}

#[test]
fn among_tabs_new_upload_counts_only_once_it_has_had_time_to_be_found() {
    let among_tabs = |load| SwarmTotals { tabs: VIEWERS, ..loaded(load) };
    let mut admission = Admission::default();
    let mut admits_after = |ticks, totals| {
        (0..ticks).for_each(|_| admission.tick(totals, 0));
        admission.judge(&header(0, 0), totals) == AdmissionDecision::Admitted
    };
    assert!(!admits_after(200, among_tabs(1.2)));
    assert!(!admits_after(2, among_tabs(0.7)));
    assert!(admits_after(40, among_tabs(0.7)));
}
