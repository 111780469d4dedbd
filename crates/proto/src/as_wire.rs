//! Lets serde carry a value in the layout that `docs/spec/` gives it: `#[serde(with = "crate::as_wire")]`.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serializer};

use crate::wire::format::{Field, Message, Reader};

pub(crate) fn serialize<T: for<'a> Field<'a>, S: Serializer>(
    value: &T,
    to: S,
) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(Message::default().field(value))
}

pub(crate) fn deserialize<'de, T: Field<'de>, D: Deserializer<'de>>(
    from: D,
) -> Result<T, D::Error> {
    Reader::new(<&[u8]>::deserialize(from)?).field().ok_or_else(|| D::Error::custom("malformed"))
}
