//! A field that release 0.7 does not have, so that a pair can be upgraded one origin at a time.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// It must be last in its datagram or message, whose reader passes over whatever follows the fields that it knows.
pub(super) struct Appended<T>(pub Option<T>);

impl<T: Serialize> Serialize for Appended<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Some(value) => value.serialize(serializer),
            None => serializer.serialize_unit(),
        }
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Appended<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(T::deserialize(deserializer).ok()))
    }
}
