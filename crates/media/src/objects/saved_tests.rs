//! The order in which saved entries are read, and which of them count as missing.

use std::time::Duration;

use super::saved::SavedObjects;
use super::{Label, LabelKind, MissingEntries};

fn label(nth: usize, kind: LabelKind) -> Label {
    let (sequence, date) = (nth as u64, Duration::from_secs(nth as u64));
    Label { kind, tracks: 1, sequence, date, ..Label::default() }
}

/// The numbers of the segments that are read from these sessions, and how many are missing.
fn order_of(sessions: &[&[(usize, LabelKind)]]) -> (Vec<u8>, usize) {
    let (mut reader, mut objects) = (SavedObjects::default(), Vec::new());
    for (nth, session) in sessions.iter().enumerate() {
        let labels = Vec::from_iter(session.iter().map(|&(number, kind)| Label {
            name: number as u64,
            digest: (kind != LabelKind::Missing).into(),
            ..label(number, kind)
        }));
        assert!(nth == 0 || reader.resume(&labels[0]));
        for it in labels {
            let bytes = Vec::from_iter((it.kind != LabelKind::Missing).then_some(it.name as u8));
            objects.extend(reader.push(&it.write(&[], &bytes)));
        }
    }
    let (rest, missing) = reader.finish();
    (objects.iter().chain(&rest).map(|it| it.bytes[0]).collect(), missing)
}

#[test]
fn a_backlog_that_the_next_run_takes_up_is_read_in_order() {
    use LabelKind::{Early, Fetched, Missing};
    let killed = &[(0, Fetched), (1, Missing), (2, Missing), (3, Early), (2, Early)][..];
    assert_eq!(order_of(&[killed]), (vec![0, 2, 3], 1));
    let noted = [(1, Missing), (2, Missing), (3, Missing), (4, Early)];
    let again = [&noted[..], &[(1, Fetched), (3, Fetched), (4, Fetched)]].concat();
    assert_eq!(order_of(&[killed, &again]), (vec![0, 1, 2, 3, 4], 0));
    let late = [(3, Missing), (4, Early), (3, Fetched), (4, Fetched)];
    assert_eq!(order_of(&[killed, &late]), (vec![0, 2, 3, 4], 1));
}

#[test]
fn a_run_that_begins_by_noting_what_a_stale_playlist_lists_repeats_none_of_it() {
    use LabelKind::{Fetched, Missing};
    let stale = [(0, Missing), (0, Fetched), (1, Fetched), (2, Fetched), (3, Fetched)];
    assert_eq!(order_of(&[&stale[1..4], &stale]), (vec![0, 1, 2, 3], 0));
}

#[test]
fn a_whole_segment_makes_up_for_its_missing_parts_and_one_part_not_for_another() {
    let mut missing = MissingEntries::default();
    let mut count_after = |part: u8, kind| {
        let written = Label { part, name: part.into(), ..label(7, kind) }.write(&[], &[]);
        missing.push(&Label::of_box(&written).unwrap());
        missing.count()
    };
    assert_eq!(count_after(1, LabelKind::Missing), 1);
    assert_eq!(count_after(2, LabelKind::Fetched), 1);
    assert_eq!(count_after(0, LabelKind::Fetched), 0);
}

#[test]
fn what_a_run_could_not_fetch_at_all_is_not_missing_once_the_next_has_it() {
    use LabelKind::{Early, Fetched, Missing};
    let again = [(0, Missing), (1, Early), (0, Fetched), (1, Fetched)];
    assert_eq!(order_of(&[&again[..1], &again]), (vec![0, 1], 0));
}

#[test]
fn a_missing_segment_is_not_made_up_for_by_a_later_one_with_its_number() {
    let mut missing = MissingEntries::default();
    missing.push(&label(6, LabelKind::Missing));
    missing.push(&Label { sequence: 6, name: 1, ..label(20, LabelKind::Fetched) });
    assert_eq!(missing.count(), 1);
}

#[test]
fn a_missing_segment_is_not_made_up_for_by_its_namesake_an_hour_later() {
    let mut missing = MissingEntries::default();
    missing.push(&label(6, LabelKind::Missing));
    missing.push(&Label { sequence: 6, ..label(3_606, LabelKind::Fetched) });
    assert_eq!(missing.count(), 1);
}

#[test]
fn new_numbers_neither_replace_what_was_saved_early_nor_make_up_for_what_is_missing() {
    use LabelKind::{Early, Fetched, Missing};
    let (mut reader, mut objects) = (SavedObjects::default(), Vec::new());
    let mut push = |reader: &mut SavedObjects, nth: usize, kind| {
        let digest = if kind == Missing { (nth == 3).into() } else { 10 + nth as u64 };
        let label = Label { sequence: nth as u64 % 3, digest, ..label(nth, kind) };
        assert!(!label.begins_new_numbers() || reader.resume(&label));
        let bytes = Vec::from_iter((kind != Missing).then_some(nth as u8));
        objects.extend(reader.push(&label.write(&[], &bytes)));
    };
    let killed = [(0, Fetched), (1, Missing), (2, Early)];
    let next = [(3, Missing), (4, Early), (3, Fetched), (4, Fetched), (5, Fetched)];
    killed.into_iter().chain(next).for_each(|(nth, kind)| push(&mut reader, nth, kind));
    assert_eq!(reader.finish().1, 1);
    assert_eq!(Vec::from_iter(objects.iter().map(|it| it.bytes[0])), [0, 2, 3, 4, 5]);
}
