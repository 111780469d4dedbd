//! Wald's sequential probability ratio test, between two rates of missing a limit.

/// How often a row that misses at its `accepted` rate may fail. The table has over a hundred rows.
pub const FALSE_ALARMS: f64 = 0.0001;
/// How often a row that misses at its `caught` rate may pass.
pub const ESCAPES: f64 = 0.05;
/// A row that is undecided after this many times its shortest passing streak fails.
const PATIENCE: usize = 30;

/// Shares of trials that miss.
#[derive(Clone, Copy, Debug)]
pub struct Rates {
    pub accepted: f64,
    pub caught: f64,
    /// Nothing passes on fewer, so that a fault which only the last seeds show is seen.
    pub least_trials: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Pass,
    Fail,
    Open { clean_trials_to_pass: usize },
}

impl Rates {
    /// The first verdict that these trials reach, in their order. Later trials never change it.
    pub fn verdict(self, has_missed: impl IntoIterator<Item = bool>) -> Verdict {
        let (mut trials, mut misses) = (0, 0);
        let mut has_missed = has_missed.into_iter();
        while let (Verdict::Open { .. }, Some(missed)) =
            (self.verdict_after(trials, misses), has_missed.next())
        {
            trials += 1;
            misses += usize::from(missed);
        }
        self.verdict_after(trials, misses)
    }

    pub fn verdict_after(self, trials: usize, misses: usize) -> Verdict {
        // The logarithm of how much likelier the trials are at the caught rate than at the accepted.
        let per_miss = (self.caught / self.accepted).ln();
        let per_clean = ((1.0 - self.caught) / (1.0 - self.accepted)).ln();
        let evidence = misses as f64 * per_miss + (trials - misses) as f64 * per_clean;
        let clean_trials_from = |from: f64| ((ESCAPES.ln() - from) / per_clean).ceil() as usize;
        let shortest_pass = clean_trials_from(0.0).max(self.least_trials);
        let untried = self.least_trials.saturating_sub(trials);
        if evidence <= ESCAPES.ln() && untried == 0 {
            Verdict::Pass
        } else if evidence >= -FALSE_ALARMS.ln() || trials >= PATIENCE * shortest_pass {
            Verdict::Fail
        } else {
            Verdict::Open { clean_trials_to_pass: clean_trials_from(evidence).max(untried) }
        }
    }
}
