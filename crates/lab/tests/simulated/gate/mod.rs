//! Judges simulated swarms so that a change to the random draws alone turns no test red.
//!
//! *Safety* is asserted on every run, by [`Draw::simulate`]. *Quality* varies from run to run, so
//! each limit on it is a row of `quality.toml`, and a sequential test judges how often it is missed.
//! CONTRIBUTING.md says how to add a row, and journal 4000 how the rates were chosen.

mod draw;
mod figures;
mod limit;
mod sequential;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{self, AssertUnwindSafe};
use std::path::PathBuf;
use std::{env, fs};

pub use draw::{Draw, assert_safe};
pub use figures::Figures;
use rayon::prelude::*;
use sequential::Verdict;
use table::{Entry, Row, Seeds};

/// At most this many runs are made before the rows are looked at again, so a failure shows early.
const MOST_AT_ONCE: usize = 32;

type Runs = BTreeMap<Draw, Figures>;

/// Makes runs of a `scenario` of the table until each of its rows has passed, or one has failed.
#[track_caller]
pub fn judge(scenario: &str, run: impl Fn(Draw) -> Figures + Sync) {
    let runs = |draw| kept_or_made(scenario, draw, &run);
    let laps = env::var("LAPS").map_or(0, |laps| laps.parse().expect("LAPS is a number"));
    match judge_entry(table::entry(scenario), laps, runs) {
        Ok(account) => println!("{scenario}:\n{account}"),
        Err(account) => panic!("{scenario}:\n{account}"),
    }
}

/// Goes through all of the entry's seeds at least once, or `laps` times. Either result says what happened.
fn judge_entry(
    entry: &Entry,
    laps: usize,
    run: impl Fn(Draw) -> Figures + Sync,
) -> Result<String, String> {
    let least_runs = laps.max(1) * entry.seeds.0.len();
    let mut runs = Runs::new();
    loop {
        let standings =
            Vec::from_iter(entry.rows.iter().map(|row| Standing::of(entry, row, &runs)));
        let has_failed = standings.iter().any(|it| it.verdict == Verdict::Fail);
        let wanted = standings.iter().flat_map(Standing::draws_wanted);
        let wanted = wanted.chain(entry.seeds.draws().take(least_runs));
        let unmade = BTreeSet::from_iter(wanted.filter(|draw| !runs.contains_key(draw)));
        if unmade.is_empty() || (has_failed && laps == 0) {
            let account = standings.iter().map(Standing::account).collect();
            return if has_failed { Err(account) } else { Ok(account) };
        }
        let batch = Vec::from_iter(unmade.into_iter().take(MOST_AT_ONCE));
        let made = batch.into_par_iter().with_max_len(1).map(|draw| caught(draw, &run));
        runs.extend(made.collect::<Result<Vec<_>, _>>()?);
    }
}

/// Runs share one pool of threads, whose output belongs to no test. So a panic comes back as text.
fn caught(draw: Draw, run: impl Fn(Draw) -> Figures) -> Result<(Draw, Figures), String> {
    panic::catch_unwind(AssertUnwindSafe(|| (draw, run(draw)))).map_err(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        format!("{draw} panicked: {}", text.or(panic.downcast_ref().copied()).unwrap_or(""))
    })
}

/// For calibration, the folder that `FIGURES` names keeps each run's figures, and is read in place
/// of running it again. It knows nothing of the code, so each build needs a folder of its own.
fn kept_or_made(scenario: &str, draw: Draw, run: impl Fn(Draw) -> Figures) -> Figures {
    let Some(folder) = env::var_os("FIGURES") else { return run(draw) };
    let (folder, nudge) = (PathBuf::from(folder).join(scenario), env::var("NUDGE"));
    let nudge = nudge.as_deref().unwrap_or("0");
    let path = folder.join(format!("{nudge}-{}-{}.json", draw.redraw, draw.seed));
    if let Ok(kept) = fs::read(&path) {
        return serde_json::from_slice(&kept).unwrap();
    }
    let figures = run(draw);
    fs::create_dir_all(folder).unwrap();
    fs::write(path, serde_json::to_vec(&figures).unwrap()).unwrap();
    figures
}

/// How a row has fared in the runs so far.
struct Standing<'a> {
    row: &'a Row,
    seeds: &'a Seeds,
    /// What each trial missed, if anything.
    trials: Vec<Option<String>>,
    verdict: Verdict,
}

impl<'a> Standing<'a> {
    fn of(entry: &'a Entry, row: &'a Row, runs: &Runs) -> Self {
        let seeds = row.seeds_in(entry);
        let made = Vec::from_iter(seeds.draws().map_while(|draw| runs.get_key_value(&draw)));
        let trials = Vec::from_iter(made.chunks_exact(row.runs).map(|it| row.limit.missed_in(it)));
        let has_missed = trials.iter().map(Option::is_some);
        let verdict = row.rates_in(entry).map_or(Verdict::Pass, |rates| rates.verdict(has_missed));
        Self { row, seeds, trials, verdict }
    }

    /// The runs without which it cannot pass.
    fn draws_wanted(&self) -> impl Iterator<Item = Draw> {
        let trials = match self.verdict {
            Verdict::Open { clean_trials_to_pass } => self.trials.len() + clean_trials_to_pass,
            Verdict::Pass | Verdict::Fail => 0,
        };
        self.seeds.draws().take(trials * self.row.runs)
    }

    fn account(&self) -> String {
        let word = match self.verdict {
            Verdict::Fail => "FAILED",
            Verdict::Open { .. } => "undecided",
            Verdict::Pass if self.row.known_issue.is_some() => "known",
            Verdict::Pass => "passed",
        };
        let misses = Vec::from_iter(self.trials.iter().flatten().map(|it| format!("    {it}\n")));
        let Row { limit, missed: [usual, of], .. } = self.row;
        let only =
            self.row.seeds.as_ref().map_or(String::new(), |it| format!(", on seeds {:?}", it.0));
        let (missed, trials) = (misses.len(), self.trials.len());
        format!(
            "  {word}: {limit}{only}: missed {missed} of {trials}, and {usual} of {of} when calibrated\n{}",
            misses.concat()
        )
    }
}

#[cfg(test)]
mod tests;
