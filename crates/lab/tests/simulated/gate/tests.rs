//! Tests of the judge, and of the table's arithmetic.

use std::sync::Mutex;

use super::sequential::{ESCAPES, Rates, Verdict};
use super::table::{Entry, FOLDER, TABLE};
use super::{Draw, Figures, judge_entry};

const RATES: &str = "missed = [0, 20], accepted = 0.05, caught = 0.2";

/// Judges runs whose one figure is `x`. Returns the account, and the draws that were made.
fn judged(entry: &str, x: impl Fn(Draw) -> f64 + Sync) -> (Result<String, String>, Vec<Draw>) {
    let entry: Entry = toml::from_str(&entry.replace("RATES", RATES)).unwrap();
    let draws = Mutex::new(Vec::new());
    let account = judge_entry(&entry, 0, |draw| {
        draws.lock().unwrap().push(draw);
        Figures::default().with("x", x(draw))
    });
    let mut draws = draws.into_inner().unwrap();
    draws.sort();
    (account, draws)
}

const ONE_ROW: &str = "seeds = '1-18'\nrows = [{ limit = 'x >= 1', RATES }]";

#[test]
fn clean_trials_pass_as_soon_as_they_can_and_a_miss_calls_for_more() {
    let (account, draws) = judged(ONE_ROW, |_| 1.0);
    assert_eq!((account.is_ok(), draws.len()), (true, 18));
    let (account, draws) = judged(ONE_ROW, |draw| f64::from(draw != Draw::first_of(1)));
    assert_eq!((account.is_ok(), draws.len()), (true, 27));
}

#[test]
fn misses_at_the_caught_rate_fail_and_name_their_draws() {
    let (account, _) = judged(ONE_ROW, |draw| f64::from(draw.seed % 4 != 1));
    assert!(account.unwrap_err().contains("--seed 5 --redraw 0: x is Some(0.0)"));
}

#[test]
fn a_figure_that_was_not_measured_misses() {
    assert!(judged(ONE_ROW, |_| f64::INFINITY).0.is_err());
}

#[test]
fn one_panic_fails_whatever_the_rates() {
    let (account, _) = judged(ONE_ROW, |draw| if draw.seed == 18 { panic!("unsafe") } else { 1.0 });
    assert_eq!(account.unwrap_err(), "--seed 18 --redraw 0 panicked: unsafe");
}

#[test]
fn seeds_come_again_with_other_draws_and_all_are_run() {
    let (_, draws) = judged(&ONE_ROW.replace("1-18", "7 9"), |_| 1.0);
    let expected = [(7, 0), (9, 0), (7, 1)].map(|(seed, redraw)| Draw { seed, redraw });
    assert_eq!(draws[..3], expected);
    assert_eq!(judged(&ONE_ROW.replace("1-18", "1-100"), |_| 1.0).1.len(), 100);
}

#[test]
fn three_seeds_of_twelve_that_always_miss_fail_wherever_they_come() {
    let entry = "seeds = '1-12'
        rows = [{ limit = 'x >= 1', missed = [0, 36], accepted = 0.045, caught = 0.36 }]";
    for first in 1..=10 {
        let x = |draw: Draw| f64::from(!(first..first + 3).contains(&draw.seed));
        assert!(judged(entry, x).0.is_err(), "from seed {first}");
    }
}

#[test]
fn a_row_with_seeds_of_its_own_catches_one_of_them_that_always_misses() {
    let first_misses = |draw: Draw| f64::from(draw.seed != 1);
    let entry = ONE_ROW.replace("}]", "}, { limit = 'x >= 1', seeds = '1', RATES }]");
    assert!(judged(ONE_ROW, first_misses).0.is_ok() && judged(&entry, first_misses).0.is_err());
}

#[test]
fn a_trial_of_several_runs_bounds_each_of_them_or_their_mean() {
    let passes = |limit| {
        let entry = format!("seeds = '1 3'\nrows = [{{ limit = '{limit}', runs = 2, RATES }}]");
        judged(&entry, |draw| draw.seed as f64).0.is_ok()
    };
    assert!(passes("mean x == 2, x >= 1, x <= 3"));
    assert!(!["mean x > 2", "x >= 2", "x >= 1, x < 3"].into_iter().any(passes));
}

#[test]
fn a_known_issue_passes_when_it_shows_or_does_not_and_fails_under_its_floor() {
    let entry = "seeds = '1-100'\nrows = [
        { limit = 'x >= 1', missed = [20, 20], known_issue = 1 },
        { limit = 'x >= 0.5', RATES },
    ]";
    assert_eq!([1.0, 0.7, 0.4].map(|x| judged(entry, |_| x).0.is_ok()), [true, true, false]);
}

#[test]
fn a_redraw_changes_a_run_and_replays() {
    let scenario = "duration_s = 14
        stream = { bitrate_kbps = 500 }
        origin = { cap_kbps = 2000, region = 'here' }
        network = { loss = 0.05, regions = ['here'], rtt_ms = [[40]] }
        viewers = [{ name = 'all', count = 8, join_s = [0, 1], upload_kbps = [2000, 4000] }]";
    let cost = |redraw| Draw { seed: 1, redraw }.simulate(scenario).wire_cost;
    assert!(cost(1) == cost(1) && cost(1) != cost(0));
}

/// The exact chance that a row fails if each trial misses with `miss_rate`.
fn chance_of_failing(rates: Rates, miss_rate: f64) -> f64 {
    // The chance of being undecided with each number of misses.
    let (mut open, mut failed) = (vec![1.0], 0.0);
    while open.iter().any(|&chance| chance > 0.0) {
        let (trials, mut next) = (open.len() - 1, vec![0.0; open.len() + 1]);
        for (misses, chance) in open.into_iter().enumerate().filter(|&(_, it)| it > 0.0) {
            match rates.verdict_after(trials, misses) {
                Verdict::Pass => {}
                Verdict::Fail => failed += chance,
                Verdict::Open { .. } => {
                    next[misses] += chance * (1.0 - miss_rate);
                    next[misses + 1] += chance * miss_rate;
                }
            }
        }
        open = next;
    }
    failed
}

#[test]
fn every_row_accepts_what_was_measured_and_keeps_both_of_its_errors_small() {
    for (scenario, entry) in &*TABLE {
        for (row, rates) in entry.rows.iter().filter_map(|row| Some((row, row.rates_in(entry)?))) {
            let [missed, of] = row.missed.map(f64::from);
            let name = format!("{scenario}: {}", row.limit);
            assert!(missed / of <= rates.accepted, "{name}");
            assert!(chance_of_failing(rates, rates.accepted) <= 0.001, "{name}");
            assert!(chance_of_failing(rates, rates.caught) >= 1.0 - ESCAPES, "{name}");
        }
    }
}

#[test]
fn every_scenario_of_the_table_has_a_test_and_a_row_that_can_fail() {
    let files = std::fs::read_dir(FOLDER).unwrap().map(|file| file.unwrap().path());
    let sources = files.filter(|path| path.extension().is_some_and(|it| it == "rs"));
    let tests: String = sources.map(|path| std::fs::read_to_string(path).unwrap()).collect();
    for (scenario, entry) in &*TABLE {
        assert!(tests.contains(&format!("\"{scenario}\"")), "no test judges {scenario}");
        assert!(entry.rows.iter().any(|row| row.known_issue.is_none()), "{scenario} has no floor");
    }
}
