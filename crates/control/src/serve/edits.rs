//! Who last set each of a stream's settings, so that two servers' changes can both be kept. See journal 1400.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::settings::Settings;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Edit {
    /// Unix time, but always after that of the edit which it replaced.
    at_ms: u64,
    /// As JSON.
    value: String,
    /// The time of the other server's last word on this field, as far as its own server knew.
    replaced_ms: u64,
    /// What its server's clock said, if that was behind `at_ms`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    clock_ms: Option<u64>,
}

/// Which of the two servers makes a change, and when.
#[derive(Clone, Copy)]
pub struct Author {
    pub side: usize,
    pub unix_ms: u64,
    /// There is another server, which did not answer.
    pub is_alone: bool,
}

/// For each field, the first server's last edit and the standby's. The later one holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edits(BTreeMap<String, [Option<Edit>; 2]>);

fn fields_of(settings: &Settings) -> Map<String, Value> {
    json!(settings).as_object().cloned().expect("it is a struct")
}

/// The side whose edit holds. Clocks decide only if neither server had heard of the other's.
fn later_side(edits: &[Option<Edit>; 2]) -> usize {
    let by_clock = |it: &Edit| (it.clock_ms.unwrap_or(it.at_ms), it.value.clone());
    usize::from(match edits {
        [Some(a), Some(b)] if a.replaced_ms < b.at_ms && b.replaced_ms < a.at_ms => {
            by_clock(b) > by_clock(a)
        }
        [a, b] => b > a,
    })
}

/// The edit that gave way to another whose server had not heard of it.
fn overruled(edits: &[Option<Edit>; 2]) -> Option<&Edit> {
    let side = later_side(edits);
    let (earlier, later) = (edits[1 - side].as_ref()?, edits[side].as_ref()?);
    (later.replaced_ms < earlier.at_ms && later.value != earlier.value).then_some(earlier)
}

impl Edits {
    /// Notes what differs between two sets of settings. With both servers there, it settles every conflict.
    ///
    /// A lone server cannot tell whether a value that it has already is meant to undo the other's
    /// change. It is, if the request changes nothing else, and is no repeat of one that did.
    /// Otherwise it is only `restated`.
    pub fn note(&mut self, restated: &mut Self, [before, after]: [&Settings; 2], author: Author) {
        let is_repeat = restated.latest_ms(author.side).is_some_and(|at_ms| {
            [0, 1].into_iter().all(|side| self.latest_ms(side) <= Some(at_ms))
        });
        let insists = author.is_alone && before == after && !is_repeat;
        let disputed = Vec::from_iter(self.conflicts(restated).map(|(field, _)| field.to_owned()));
        let words = [0, 1].map(|side| self.latest_ms(side).max(restated.latest_ms(side)));
        let at_ms = author.unix_ms.max(words[0].max(words[1]).unwrap_or(0).saturating_add(1));
        let before = fields_of(before);
        for (field, value) in fields_of(after) {
            let last_ms = [0, 1].map(|side| {
                let words = [&*self, restated].map(|it| it.last(&field, side));
                words.into_iter().flatten().map(|it| it.at_ms).max().unwrap_or(0)
            });
            let edit = Edit {
                at_ms,
                clock_ms: Some(author.unix_ms).filter(|&it| it < at_ms),
                value: value.to_string(),
                replaced_ms: last_ms[1 - author.side],
            };
            let settles = !author.is_alone && disputed.contains(&field);
            if insists || before[&field] != value || settles {
                self.0.entry(field).or_default()[author.side] = Some(edit);
            } else if author.is_alone {
                restated.0.entry(field).or_default()[author.side] = Some(edit);
            }
        }
    }

    fn latest_ms(&self, side: usize) -> Option<u64> {
        self.0.values().filter_map(|edits| Some(edits[side].as_ref()?.at_ms)).max()
    }

    fn last(&self, field: &str, side: usize) -> Option<&Edit> {
        self.0.get(field)?[side].as_ref()
    }

    pub fn merge(&mut self, other: Self) {
        for (field, theirs) in other.0 {
            for (ours, theirs) in self.0.entry(field).or_default().iter_mut().zip(theirs) {
                *ours = ours.take().max(theirs);
            }
        }
    }

    /// `settings`, with the latest value of every field that has been edited.
    pub fn applied_to(&self, settings: &Settings) -> serde_json::Result<Settings> {
        let mut fields = fields_of(settings);
        for (field, edits) in &self.0 {
            if let Some(latest) = &edits[later_side(edits)] {
                fields.insert(field.clone(), serde_json::from_str(&latest.value)?);
            }
        }
        serde_json::from_value(fields.into())
    }

    /// Each field's value that gave way, whether it was set or only `restated`.
    pub fn conflicts<'a>(&'a self, restated: &'a Self) -> impl Iterator<Item = (&'a str, &'a str)> {
        let set = self.0.iter().filter_map(|(field, edits)| Some((field, overruled(edits)?)));
        let undisputed = self.0.iter().filter(|(_, edits)| overruled(edits).is_none());
        let repeated = undisputed.filter_map(|(field, edits)| {
            let side = later_side(edits);
            let (holds, word) = (edits[side].as_ref()?, restated.last(field, 1 - side)?);
            let were_apart = word.replaced_ms < holds.at_ms && holds.replaced_ms < word.at_ms;
            let is_last = edits[1 - side].as_ref().is_none_or(|it| it.at_ms < word.at_ms);
            (were_apart && is_last && word.value != holds.value).then_some((field, word))
        });
        set.chain(repeated).map(|(field, edit)| (&field[..], &edit.value[..]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_was_once_fast_does_not_decide_between_later_edits() {
        let with = |title: &str, public| Settings {
            title: Some(title.into()),
            public,
            ..Settings::default()
        };
        let (old, new) = (with("Old", true), with("Right", true));
        let (mut edits, mut restated) = <(Edits, Edits)>::default();
        let fast = Author { side: 0, unix_ms: 9_000, is_alone: false };
        edits.note(&mut restated, [&with("", true), &old], fast);
        let (mut other, mut others_restated) = (edits.clone(), restated.clone());
        let alone = |side, unix_ms| Author { side, unix_ms, is_alone: true };
        edits.note(&mut restated, [&old, &with("Wrong", false)], alone(0, 10));
        other.note(&mut others_restated, [&old, &new], alone(1, 20));
        other.note(&mut others_restated, [&new, &new], alone(1, 30));
        edits.merge(other);
        assert_eq!(edits.applied_to(&old).unwrap(), with("Right", false));
    }
}
