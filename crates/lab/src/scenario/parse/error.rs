//! Reads a TOML file so that every error, serde's or ours, names its key and line.

use std::ops::Range;

use serde::de::DeserializeOwned;
use toml::Spanned;
use toml::de::{DeTable, DeValue};

/// What is wrong with a scenario, and where.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: `{key}`: {problem}")]
pub struct ScenarioError {
    /// The line, from 1. For a missing key, that of its table.
    pub line: usize,
    /// The dotted key.
    pub key: String,
    /// What is wrong with it.
    pub problem: String,
}

/// A problem with the key or value at these bytes of the file.
pub struct Invalid {
    span: Range<usize>,
    problem: String,
}

pub type Checked<T> = Result<T, Invalid>;

pub fn reject<T, U>(value: &Spanned<T>, problem: impl Into<String>) -> Checked<U> {
    Err(Invalid { span: value.span(), problem: problem.into() })
}

/// A key that `table` needs only because of its other keys. The error is worded as serde's is.
pub fn require<'a, T, U>(table: &Spanned<T>, key: &str, value: &'a Option<U>) -> Checked<&'a U> {
    value.as_ref().map_or_else(|| reject(table, format!("missing field `{key}`")), Ok)
}

/// Deserialises `text`, and has `check` hold its values against each other.
pub fn read<T: DeserializeOwned, U>(
    text: &str,
    check: impl FnOnce(T) -> Checked<U>,
) -> Result<U, ScenarioError> {
    let file = toml::from_str(text).map_err(|error| Invalid {
        span: error.span().unwrap_or_default(),
        problem: error.message().to_owned(),
    });
    file.and_then(check).map_err(|invalid| invalid.locate(text))
}

impl Invalid {
    fn locate(self, text: &str) -> ScenarioError {
        let line = text.bytes().take(self.span.start).filter(|&byte| byte == b'\n').count() + 1;
        let mut path = match DeTable::parse(text) {
            Ok(root) => path_to(&self.span, &DeValue::Table(root.into_inner())).unwrap_or_default(),
            Err(_) => {
                let key = text.lines().nth(line - 1).and_then(|line| line.split('=').next());
                vec![key.unwrap_or_default().trim().to_owned()]
            }
        };
        let missing = self.problem.strip_prefix("missing field ");
        path.extend(missing.map(|key| key.trim_matches('`').to_owned()));
        let problem = if missing.is_some() { "is missing".to_owned() } else { self.problem };
        ScenarioError { line, key: path.join("."), problem }
    }
}

/// The keys that lead from `value` to the innermost key or value at `span`.
fn path_to(span: &Range<usize>, value: &DeValue<'_>) -> Option<Vec<String>> {
    let within = |child: &Spanned<DeValue<'_>>| {
        path_to(span, child.get_ref()).or_else(|| (child.span() == *span).then(Vec::new))
    };
    match value {
        DeValue::Array(items) => items.iter().find_map(within),
        DeValue::Table(entries) => entries.iter().find_map(|(key, child)| {
            let mut path = within(child).or_else(|| (key.span() == *span).then(Vec::new))?;
            path.insert(0, key.get_ref().to_string());
            Some(path)
        }),
        _ => None,
    }
}
