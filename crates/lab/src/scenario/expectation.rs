//! The `# expect:` lines of a scenario file.

use std::fmt;

use super::ScenarioError;

/// Something that a report must show.
#[derive(Clone, Debug, PartialEq)]
pub struct Expectation {
    /// The figure's dotted key in the report.
    pub key: String,
    /// What the figure must keep to.
    pub bound: Bound,
    /// The line that says so.
    pub line: usize,
}

/// A limit on a figure.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bound {
    /// `>=`
    AtLeast(f64),
    /// `<=`
    AtMost(f64),
}

impl Expectation {
    /// Every clause of every `# expect:` line in a scenario's `text`.
    pub fn all_in(text: &str) -> Result<Vec<Self>, ScenarioError> {
        text.lines()
            .zip(1..)
            .filter_map(|(text, line)| Some((text.strip_prefix("# expect:")?, line)))
            .flat_map(|(text, line)| text.split(',').map(move |clause| Self::parse(clause, line)))
            .collect()
    }

    fn parse(clause: &str, line: usize) -> Result<Self, ScenarioError> {
        let words: Vec<_> = clause.split_whitespace().collect();
        let key = words.first().copied().unwrap_or("expect").to_owned();
        let bound = match words[..] {
            [_, ">=", number] => number.parse().ok().map(Bound::AtLeast),
            [_, "<=", number] => number.parse().ok().map(Bound::AtMost),
            _ => None,
        };
        let Some(bound) = bound else {
            let problem = "must be followed by >= or <= and a number, with spaces".to_owned();
            return Err(ScenarioError { line, key, problem });
        };
        Ok(Self { key, bound, line })
    }
}

impl Bound {
    /// Whether `figure` keeps to it. An infinite or unmeasured figure never does.
    pub fn admits(self, figure: Option<f64>) -> bool {
        figure.is_some_and(|figure| match self {
            Self::AtLeast(least) => figure >= least,
            Self::AtMost(most) => figure <= most,
        })
    }
}

impl fmt::Display for Bound {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::AtLeast(least) => write!(f, ">= {least}"),
            Self::AtMost(most) => write!(f, "<= {most}"),
        }
    }
}
