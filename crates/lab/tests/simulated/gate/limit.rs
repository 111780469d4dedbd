//! What a row asks of a trial, such as `on_time >= 0.99, mean served >= 0.9`.

use std::fmt;

use serde::Deserialize;

use super::{Draw, Figures};

/// A trial must meet every clause.
#[derive(Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Limit {
    text: String,
    clauses: Vec<Clause>,
}

#[derive(Debug)]
struct Clause {
    /// Whether it bounds the mean of a trial's runs, and not each of them.
    is_mean: bool,
    key: String,
    compare: fn(&f64, &f64) -> bool,
    bound: f64,
}

impl Limit {
    /// How the `runs` of one trial fell short, if they did.
    pub fn missed_in(&self, runs: &[(&Draw, &Figures)]) -> Option<String> {
        let misses = Vec::from_iter(self.clauses.iter().filter_map(|it| it.missed_in(runs)));
        (!misses.is_empty()).then(|| misses.join("; "))
    }
}

impl Clause {
    /// A figure that is infinite, or was not measured, is within no bound.
    fn missed_in(&self, runs: &[(&Draw, &Figures)]) -> Option<String> {
        let Self { key, compare, bound, .. } = self;
        let misses = |figure: Option<f64>| !figure.is_some_and(|it| compare(&it, bound));
        let mut figures = runs.iter().map(|(draw, figures)| (draw, figures.get(key)));
        if self.is_mean {
            let sum: Option<f64> = figures.map(|(_, figure)| figure).sum();
            let mean = sum.map(|sum| sum / runs.len() as f64);
            misses(mean).then(|| format!("from {}: the mean {key} is {mean:?}", runs[0].0))
        } else {
            let (draw, figure) = figures.find(|&(_, figure)| misses(figure))?;
            Some(format!("{draw}: {key} is {figure:?}"))
        }
    }

    fn parse(text: &str) -> Option<Self> {
        let words = Vec::from_iter(text.split_whitespace());
        let after_mean = words.strip_prefix(&["mean"]);
        let &[key, sign, bound] = after_mean.unwrap_or(&words) else { return None };
        let compare = match sign {
            ">=" => f64::ge,
            ">" => f64::gt,
            "<=" => f64::le,
            "<" => f64::lt,
            "==" => f64::eq,
            _ => return None,
        };
        let (is_mean, bound) = (after_mean.is_some(), bound.parse().ok()?);
        Some(Self { is_mean, key: key.into(), compare, bound })
    }
}

impl TryFrom<String> for Limit {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let parse = |it| Clause::parse(it).ok_or(format!("`{it}` is not `[mean] KEY >= NUMBER`"));
        Ok(Self { clauses: text.split(',').map(parse).collect::<Result<_, _>>()?, text })
    }
}

impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}
