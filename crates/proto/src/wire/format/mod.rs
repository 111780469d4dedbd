//! How any message is encoded: bits and bytes, typed fields, the extension area, and the macros
//! that derive a parser and a writer from one declaration.

mod bytes;
mod declare;
mod extension;
mod field;
mod tags;

pub use bytes::Message;
pub(crate) use bytes::Reader;
pub(crate) use declare::{wire_enum, wire_field, wire_struct};
pub(crate) use extension::{PADDING, read_extensions};
pub use extension::{SignedExtensions, Skipped};
pub(crate) use field::{Aligned, AtMost, Bits, Encoding, Field, Micros, Millis, signed_bytes};
pub(crate) use tags::Tags;
