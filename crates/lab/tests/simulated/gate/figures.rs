//! The numbers that came of one run.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use swarmcast_lab::report::Report;

/// By their dotted keys. One that is infinite, or was not measured, is `None`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Figures(BTreeMap<String, Option<f64>>);

impl Figures {
    /// Adds a figure that the test worked out itself.
    pub fn with(mut self, key: &str, figure: impl Into<Option<f64>>) -> Self {
        let replaced = self.0.insert(key.into(), figure.into().filter(|it| it.is_finite()));
        assert_eq!(replaced, None, "there are two figures named {key}");
        self
    }

    /// Adds the figures of a run to compare with, as `name.key`.
    pub fn beside(self, name: &str, other: Self) -> Self {
        other.0.into_iter().fold(self, |all, (key, it)| all.with(&format!("{name}.{key}"), it))
    }

    pub fn get(&self, key: &str) -> Option<f64> {
        *self.0.get(key).unwrap_or_else(|| panic!("no such figure: {key}"))
    }

    fn with_all_in(self, key: &str, value: &Value) -> Self {
        match value {
            Value::Object(fields) => fields.iter().fold(self, |all, (name, field)| {
                all.with_all_in(format!("{key}.{name}").trim_start_matches('.'), field)
            }),
            Value::Number(_) | Value::Null => self.with(key, value.as_f64()),
            _ => self,
        }
    }
}

impl From<&Report> for Figures {
    fn from(report: &Report) -> Self {
        Self::default().with_all_in("", &serde_json::to_value(report).unwrap())
    }
}
