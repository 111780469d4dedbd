//! Reads `quality.toml`, whose head says what each key means.

use std::collections::BTreeMap;
use std::num::ParseIntError;
use std::sync::LazyLock;

use serde::Deserialize;

use super::Draw;
use super::limit::Limit;
use super::sequential::Rates;

pub const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/simulated");

/// It is read when the tests run, so a row can be changed with no new build.
pub static TABLE: LazyLock<BTreeMap<String, Entry>> = LazyLock::new(|| {
    let text = std::fs::read_to_string(format!("{FOLDER}/quality.toml")).unwrap();
    toml::from_str(&text).unwrap_or_else(|error| panic!("quality.toml: {error}"))
});

#[track_caller]
pub fn entry(scenario: &str) -> &'static Entry {
    TABLE.get(scenario).unwrap_or_else(|| panic!("quality.toml has no [{scenario}]"))
}

/// The rows that are judged on one scenario's runs.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    pub seeds: Seeds,
    pub rows: Vec<Row>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Row {
    pub limit: Limit,
    pub seeds: Option<Seeds>,
    #[serde(default = "one")]
    pub runs: usize,
    pub missed: [u32; 2],
    accepted: Option<f64>,
    caught: Option<f64>,
    pub known_issue: Option<u32>,
}

impl Row {
    pub fn seeds_in<'a>(&'a self, entry: &'a Entry) -> &'a Seeds {
        self.seeds.as_ref().unwrap_or(&entry.seeds)
    }

    /// A known issue that nearly always shows has none, since only its floor could get worse.
    pub fn rates_in(&self, entry: &Entry) -> Option<Rates> {
        match (self.accepted, self.caught, self.known_issue) {
            (Some(accepted), Some(caught), _) => {
                assert!(0.0 < accepted && accepted < caught && caught < 1.0, "{self:?}");
                let least_trials = self.seeds_in(entry).0.len().div_ceil(self.runs);
                Some(Rates { accepted, caught, least_trials })
            }
            (None, None, Some(_)) => None,
            _ => panic!("`{}` needs `accepted` and `caught`", self.limit),
        }
    }
}

fn one() -> usize {
    1
}

/// Numbers and ranges, such as `1-12 40`.
#[derive(Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Seeds(pub Vec<u64>);

impl Seeds {
    /// The seeds take turns, and each lap of them has new draws for the nodes.
    pub fn draws(&self) -> impl Iterator<Item = Draw> {
        (0..).flat_map(|lap: u32| {
            let redraw = lap.try_into().expect("too many laps: list more seeds");
            self.0.iter().map(move |&seed| Draw { redraw, seed })
        })
    }
}

impl TryFrom<String> for Seeds {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<Self, ParseIntError> {
        let mut seeds = Vec::new();
        for word in text.split(' ') {
            let (first, last) = word.split_once('-').unwrap_or((word, word));
            seeds.extend(first.parse::<u64>()?..=last.parse()?);
        }
        Ok(Self(seeds))
    }
}
