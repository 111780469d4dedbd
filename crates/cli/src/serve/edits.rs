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
    /// The time of the latest edit to this field that its server knew of.
    replaced_ms: u64,
}

/// Which of the two servers makes a change, and when.
#[derive(Clone, Copy)]
pub struct Author {
    pub side: usize,
    pub unix_ms: u64,
}

/// For each field, the first server's last edit and the standby's. The later one holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edits(BTreeMap<String, [Option<Edit>; 2]>);

fn fields_of(settings: &Settings) -> Map<String, Value> {
    json!(settings).as_object().cloned().expect("it is a struct")
}

/// The edit that gave way to another whose server had not heard of it.
fn overruled([a, b]: &[Option<Edit>; 2]) -> Option<&Edit> {
    let (earlier, later) = (a.min(b).as_ref()?, a.max(b).as_ref()?);
    (later.replaced_ms < earlier.at_ms && later.value != earlier.value).then_some(earlier)
}

impl Edits {
    /// Notes what differs between two sets of settings. It also settles every conflict.
    pub fn note(&mut self, before: &Settings, after: &Settings, author: Author) {
        let before = fields_of(before);
        for (field, value) in fields_of(after) {
            if before[&field] != value || self.0.get(&field).and_then(overruled).is_some() {
                let edits = self.0.entry(field).or_default();
                let replaced_ms = edits.iter().flatten().map(|it| it.at_ms).max().unwrap_or(0);
                let at_ms = author.unix_ms.max(replaced_ms + 1);
                edits[author.side] = Some(Edit { at_ms, value: value.to_string(), replaced_ms });
            }
        }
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
            if let Some(latest) = edits.iter().flatten().max() {
                fields.insert(field.clone(), serde_json::from_str(&latest.value)?);
            }
        }
        serde_json::from_value(fields.into())
    }

    /// Each field that the servers set differently while apart, with the value that does not hold.
    pub fn conflicts(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().filter_map(|(field, edits)| Some((&field[..], &overruled(edits)?.value[..])))
    }
}
