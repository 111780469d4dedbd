//! One number of a reading, and how it is written in JSON.

use serde::ser::{Serialize, SerializeMap, Serializer};

/// One number.
#[derive(Clone, Copy, Debug)]
pub struct Figure {
    /// As Prometheus would have it, without the prefix. A counter's ends in `_total`.
    pub name: &'static str,
    /// What it means.
    pub help: &'static str,
    /// `None` while it is not known.
    pub value: Option<f64>,
}

impl Figure {
    /// A figure whose value is a number, or perhaps one.
    pub fn new(name: &'static str, help: &'static str, value: impl Into<Option<f64>>) -> Self {
        Self { name, help, value: value.into() }
    }
}

pub(super) fn by_name<S: Serializer>(figures: &[Figure], serializer: S) -> Result<S::Ok, S::Error> {
    let mut map = serializer.serialize_map(None)?;
    figures.iter().try_for_each(|it| map.serialize_entry(it.name, &it.value.map(Tidy)))?;
    map.end()
}

/// Written without noise: a whole number as one, and any other to five places.
struct Tidy(f64);

impl Serialize for Tidy {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0.fract() {
            0.0 => serializer.serialize_i64(self.0 as i64),
            _ => serializer.serialize_f64((self.0 * 1e5).round() / 1e5),
        }
    }
}
