//! How any message is encoded: bits and bytes, typed fields, the extension area, and the macros
//! that derive a parser and a writer from one declaration.

mod bytes;
mod declare;
mod extension;
mod field;
mod tags;

pub use bytes::{
    CONNECTION_OVERHEAD, MAX_MESSAGE, MAX_TAGGED_MESSAGE, Message, Reader, UDP_OVERHEAD,
};
pub(crate) use declare::{wire_code, wire_enum, wire_field, wire_newtype, wire_struct};
pub use extension::{SignedExtensions, SignedField, Skipped};
pub(crate) use extension::{read_extensions, signed_fields};
pub use field::Field;
pub(crate) use field::{Aligned, Appended, AtMost, Bits, Encoding, Micros, Millis};
pub(crate) use tags::{PADDING, Tags};
