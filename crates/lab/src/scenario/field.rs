//! TOML values that know their key and line, so that every complaint can name both.

use std::ops::RangeInclusive;

use toml::Spanned;
use toml::de::{DeTable, DeValue};

use super::Between;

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

pub(super) type Parsed<T> = Result<T, ScenarioError>;

fn line_at(text: &str, offset: usize) -> usize {
    text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1
}

/// Checks the syntax of `text`.
pub(super) fn document(text: &str) -> Parsed<DeTable<'_>> {
    DeTable::parse(text).map(Spanned::into_inner).map_err(|error| {
        let line = line_at(text, error.span().map_or(0, |span| span.start));
        let key = text.lines().nth(line - 1).and_then(|line| line.split('=').next()).unwrap_or("");
        ScenarioError { line, key: key.trim().to_owned(), problem: error.message().to_owned() }
    })
}

/// Where something stands in the file.
#[derive(Clone)]
struct Place<'a> {
    text: &'a str,
    key: String,
    offset: usize,
}

impl Place<'_> {
    fn child(&self, name: &str, offset: usize) -> Self {
        let key =
            if self.key.is_empty() { name.to_owned() } else { format!("{}.{name}", self.key) };
        Self { text: self.text, key, offset }
    }

    fn error(&self, problem: String) -> ScenarioError {
        ScenarioError { line: line_at(self.text, self.offset), key: self.key.clone(), problem }
    }
}

pub(super) struct Table<'a> {
    place: Place<'a>,
    entries: &'a DeTable<'a>,
}

impl<'a> Table<'a> {
    pub fn root(text: &'a str, entries: &'a DeTable<'a>) -> Self {
        Self { place: Place { text, key: String::new(), offset: 0 }, entries }
    }

    /// Rejects any key that is not among the space-separated `known`.
    pub fn only(self, known: &str) -> Parsed<Self> {
        let unknown =
            self.fields().find(|(name, _)| !known.split_whitespace().any(|key| key == *name));
        match unknown {
            Some((_, field)) => field.reject(format!("is not a key here; these are: {known}")),
            None => Ok(self),
        }
    }

    pub fn fields(&self) -> impl Iterator<Item = (&'a str, Field<'a>)> {
        self.entries.iter().map(|(key, value)| {
            let name: &str = key.get_ref();
            (
                name,
                Field { place: self.place.child(name, key.span().start), value: value.get_ref() },
            )
        })
    }

    pub fn get(&self, key: &str) -> Option<Field<'a>> {
        self.fields().find_map(|(name, field)| (name == key).then_some(field))
    }

    pub fn need(&self, key: &str) -> Parsed<Field<'a>> {
        self.get(key)
            .ok_or_else(|| self.place.child(key, self.place.offset).error("is missing".to_owned()))
    }

    /// Reads `key` if it is there.
    pub fn maybe<T>(&self, key: &str, read: impl Fn(Field<'a>) -> Parsed<T>) -> Parsed<Option<T>> {
        self.get(key).map(read).transpose()
    }

    pub fn number_or(&self, key: &str, default: f64, limits: RangeInclusive<f64>) -> Parsed<f64> {
        self.get(key).map_or(Ok(default), |field| field.number(limits))
    }

    pub fn range_or(
        &self,
        key: &str,
        [low, high]: [f64; 2],
        limits: RangeInclusive<f64>,
    ) -> Parsed<Between<f64>> {
        self.get(key).map_or(Ok(Between { low, high }), |field| field.range(limits))
    }
}

pub(super) struct Field<'a> {
    place: Place<'a>,
    value: &'a DeValue<'a>,
}

impl<'a> Field<'a> {
    pub fn reject<T>(&self, problem: impl Into<String>) -> Parsed<T> {
        Err(self.place.error(problem.into()))
    }

    fn mistyped<T>(&self, expected: &str) -> Parsed<T> {
        self.reject(format!("must be {expected}, not this {}", self.value.type_str()))
    }

    pub fn table(&self) -> Parsed<Table<'a>> {
        let Some(entries) = self.value.as_table() else { return self.mistyped("a table") };
        Ok(Table { place: self.place.clone(), entries })
    }

    pub fn list(&self) -> Parsed<Vec<Field<'a>>> {
        let Some(items) = self.value.as_array() else { return self.mistyped("a list") };
        let field = |item: &'a Spanned<DeValue<'a>>| Field {
            place: Place { offset: item.span().start, ..self.place.clone() },
            value: item.get_ref(),
        };
        Ok(items.iter().map(field).collect())
    }

    pub fn text(&self) -> Parsed<&'a str> {
        self.value.as_str().map_or_else(|| self.mistyped("a string"), Ok)
    }

    pub fn flag(&self) -> Parsed<bool> {
        self.value.as_bool().map_or_else(|| self.mistyped("true or false"), Ok)
    }

    /// The value that goes with this field's word.
    pub fn choice<T: Copy>(&self, choices: &[(&str, T)]) -> Parsed<T> {
        let words: Vec<_> = choices.iter().map(|(word, _)| *word).collect();
        Ok(choices[self.index_in(&words)?].1)
    }

    /// The place of this field's word among `words`.
    pub fn index_in(&self, words: &[impl AsRef<str>]) -> Parsed<usize> {
        let word = self.text()?;
        let words: Vec<_> = words.iter().map(AsRef::as_ref).collect();
        let found = words.iter().position(|known| *known == word);
        found.map_or_else(|| self.reject(format!("\"{word}\" is none of: {}", words.join(" "))), Ok)
    }

    fn integer(&self) -> Option<i128> {
        let integer = self.value.as_integer()?;
        i128::from_str_radix(integer.as_str(), integer.radix()).ok()
    }

    pub fn number(&self, limits: RangeInclusive<f64>) -> Parsed<f64> {
        let float = || self.value.as_float()?.as_str().parse().ok();
        match self.integer().map(|integer| integer as f64).or_else(float) {
            Some(number) if limits.contains(&number) => Ok(number),
            Some(number) => self.reject(format!(
                "must be from {} to {}, not {number}",
                limits.start(),
                limits.end()
            )),
            None => self.mistyped("a number"),
        }
    }

    pub fn whole(&self, most: u64) -> Parsed<u64> {
        let number = self.number(0.0..=most as f64)?;
        if number.fract() != 0.0 {
            return self.reject(format!("must be a whole number, not {number}"));
        }
        Ok(self.integer().map_or(number as u64, |exact| exact as u64))
    }

    pub fn range(&self, limits: RangeInclusive<f64>) -> Parsed<Between<f64>> {
        let ends = self.list().unwrap_or_default();
        let [low, high] = &ends[..] else { return self.reject("must be a range: [low, high]") };
        let (low, high) = (low.number(limits.clone())?, high.number(limits)?);
        if low > high {
            return self.reject(format!("runs backwards, from {low} to {high}"));
        }
        Ok(Between { low, high })
    }
}
