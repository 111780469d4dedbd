use std::net::SocketAddr;

use crate::TimeDelta;
use crate::fixtures::at;
use crate::params::SurveyParams;
use crate::tracker::survey::{Respondent, Start, Survey};
use crate::wire::{ScreenReport, Viewing};

fn survey() -> Survey {
    let mut survey = Survey::new(&SurveyParams::DEFAULT, [7; 32], at(0));
    survey.set_on_air(at(0), true);
    survey
}

fn address(prefix: u16, port: u16) -> SocketAddr {
    let [high, low] = prefix.to_be_bytes();
    ([11, high, low, 1], port).into()
}

/// From a viewer that asked at time zero and had its picture a second later.
fn playing(second: u16) -> ScreenReport {
    let (viewing, first_picture) = (Viewing::Playing, Some(10));
    ScreenReport { viewing, session: 10 * second, first_picture, ..ScreenReport::default() }
}

fn waiting(second: u16) -> ScreenReport {
    ScreenReport { viewing: Viewing::Queued, first_picture: None, ..playing(second) }
}

fn second(second: u16) -> crate::Instant {
    at(1_000 * i64::from(second))
}

fn share(respondents: &[Respondent], read: fn(&Respondent) -> f64) -> f64 {
    let votes = Respondent::votes(respondents, |_| true);
    let total: f64 = votes.iter().map(|(_, vote)| vote).sum();
    votes.iter().map(|(it, vote)| read(it) * vote).sum::<f64>() / total
}

#[test]
fn liars_move_no_figure_by_more_than_their_share_of_prefixes() {
    let (mut survey, mut failed_starts) = (survey(), 0);
    for now in 1..100 {
        (10..200).for_each(|it| _ = survey.note(second(now), address(it, 1), playing(now)));
        // Each has many ports, calls all the time, and claims hours of freezes and endless failures.
        for (prefix, call) in (0..10).flat_map(|it| (0..200).map(move |call| (it, call))) {
            let session = if call < 100 { 300 } else { 210 };
            let lie = ScreenReport { session, frozen: now * 600 + call, ..waiting(now) };
            survey.note(second(now), address(prefix, 1 + call % 50), lie);
        }
        let all = survey.poll(second(now)).respondents;
        let failed = |it: &Respondent| matches!(it.start, Some(Start::Failed(_)));
        failed_starts += all.iter().filter(|it| it.is_new_start && failed(it)).count();
        assert!(share(&all, |it| it.frozen) <= 0.05);
        assert!(share(&all, |it| f64::from(it.report.viewing != Viewing::Playing)) <= 0.05);
    }
    assert_eq!(failed_starts, 10);
}

#[test]
fn a_large_audience_is_sampled_without_favouring_those_who_call_first_or_most() {
    let mut survey = survey();
    for _ in 0..5 {
        (0..4_000).for_each(|it| _ = survey.note(second(2), address(it, 1), waiting(2)));
    }
    (4_000..20_000).for_each(|it| _ = survey.note(second(2), address(it, 1), playing(2)));
    let sample = survey.poll(second(3));
    let size = sample.respondents.len();
    assert!((230..=512).contains(&size), "{size}");
    assert!((size as f64 / sample.ratio - 20_000.0).abs() < 3_000.0);
    let queued = share(&sample.respondents, |it| f64::from(it.report.viewing == Viewing::Queued));
    assert!((queued - 0.2).abs() < 0.06, "{queued}");
}

#[test]
fn viewers_who_share_a_prefix_are_all_covered_and_share_its_vote() {
    let mut survey = survey();
    let is_queued = |it: &Respondent| f64::from(it.report.viewing == Viewing::Queued);
    (0..24).for_each(|port| _ = survey.note(second(2), address(0, port), playing(2)));
    (24..32).for_each(|port| _ = survey.note(second(2), address(0, port), waiting(2)));
    let office = survey.poll(second(3)).respondents;
    assert_eq!((office.len(), share(&office, is_queued)), (32, 0.25));

    survey.note(second(3), address(1, 1), playing(3));
    assert_eq!(share(&survey.poll(second(4)).respondents, is_queued), 0.125);
}

#[test]
fn a_crowded_prefix_gives_up_seats_to_others_and_the_sample_keeps_its_size() {
    let mut survey = survey();
    (0..5_000).for_each(|port| _ = survey.note(second(2), address(0, port), waiting(2)));
    assert_eq!(survey.poll(second(2)).respondents.len(), 512);
    (1..128).for_each(|it| _ = survey.note(second(3), address(it, 1), playing(3)));
    let all = survey.poll(second(3)).respondents;
    let queued = all.iter().filter(|it| it.report.viewing == Viewing::Queued).count();
    assert_eq!((all.len(), queued), (131, 4));
}

#[test]
fn frozen_time_adds_up_though_reports_are_lost_repeated_or_out_of_order() {
    let (mut survey, mut total) = (survey(), 0.0);
    let reports = [(2, 65_530), (4, 4), (4, 4), (3, 65_535), (8, 24)];
    for now in 1..12 {
        if let Some(&(sent, frozen)) = reports.get(usize::from(now) - 1) {
            survey.note(second(now), address(0, 1), ScreenReport { frozen, ..playing(sent) });
        }
        total += survey.poll(second(now)).respondents[0].frozen;
    }
    assert_eq!(total, 3.0);
}

#[test]
fn a_start_fails_if_the_viewer_leaves_or_waits_too_long_but_not_while_there_is_no_stream() {
    let outcome = |on_air: u16, reports: &[ScreenReport]| {
        let mut survey = Survey::new(&SurveyParams::DEFAULT, [7; 32], at(0));
        survey.set_on_air(second(on_air), true);
        reports.iter().for_each(|it| _ = survey.note(second(it.session / 10), address(0, 1), *it));
        survey.poll(second(60)).respondents[0].start
    };
    let failed = Some(Start::Failed(Viewing::Queued));
    assert_eq!(outcome(0, &[waiting(1), playing(3)]), Some(Start::Shown(TimeDelta::secs(1))));
    assert_eq!(outcome(0, &[waiting(1)]), failed);
    assert_eq!(outcome(0, &[waiting(1), waiting(21), playing(23)]), failed);
    assert_eq!(outcome(22, &[waiting(1), waiting(21), playing(23)]), None);
    assert_eq!(outcome(0, &[ScreenReport { viewing: Viewing::Paused, ..waiting(1) }]), None);
    let connecting = |second| ScreenReport { viewing: Viewing::Connecting, ..waiting(second) };
    assert_eq!(outcome(0, &[connecting(1)]), None);
    assert_eq!(outcome(0, &[connecting(7)]), Some(Start::Failed(Viewing::Connecting)));
}
