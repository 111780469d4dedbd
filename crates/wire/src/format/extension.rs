//! The extension area, which follows the fixed part of every message: a run of fields, each a tag,
//! a length and a value. It takes no bytes when it is empty.

use std::marker::PhantomData;
use std::sync::Arc;

use super::{Field, Message, PADDING, Reader};

/// What a message held that this version does not know. Both are signs of a newer peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Skipped {
    /// The message's kind.
    pub kind: bool,
    /// This many of its extension fields.
    pub fields: u16,
}

/// Offers each field of `area` to `take`, which says whether it knows the tag. Padding is offered
/// whole, its tag included. `None` if the area or a known field is malformed.
#[inline]
pub(crate) fn read_extensions<'a>(
    mut area: &'a [u8],
    skipped: &mut Skipped,
    mut take: impl FnMut(u8, &'a [u8]) -> Option<bool>,
) -> Option<()> {
    while let Some((&tag, rest)) = area.split_first() {
        if tag == PADDING {
            return take(PADDING, area).map(drop);
        }
        let mut from = Reader::new(rest);
        skipped.fields += u16::from(!take(tag, from.sized()?)?);
        area = from.rest();
    }
    Some(())
}

/// One row of a table of `signed_fields`.
pub struct SignedField<T> {
    pub(crate) tag: u8,
    pub(crate) max_len: usize,
    pub(crate) value: PhantomData<T>,
}

/// Declares the signed fields of one struct, and checks that they have distinct tags and all fit.
macro_rules! signed_fields {
    ($(#[$about:meta])* pub mod $table:ident {
        $($(#[$doc:meta])* $name:ident: $value:ty = $tag:literal, at most $max_len:expr;)*
    }) => {
        $(#[$about])*
        pub mod $table {
            #[allow(unused_imports)]
            use super::*;
            $(
                $(#[$doc])*
                pub const $name: $crate::format::SignedField<$value> = $crate::format::SignedField {
                    tag: $tag,
                    max_len: $max_len,
                    value: std::marker::PhantomData,
                };
            )*
            const _: $crate::format::Tags =
                $crate::format::Tags::NONE$(.and($crate::format::Tags::of($tag)))*;
            const _: () =
                assert!(0 $(+ 2 + $name.max_len)* <= $crate::format::SignedExtensions::MAX_LEN);
        }
    };
}
pub(crate) use signed_fields;

/// The extension area of a signed struct. It is kept as the bytes that were signed, so a node can
/// verify and forward fields that it does not know.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SignedExtensions(Option<Arc<[u8]>>);

impl SignedExtensions {
    /// The most bytes that the fields may take, with their tags and lengths.
    pub const MAX_LEN: usize = 255;

    /// The value of `field`, unless it is absent or malformed.
    pub fn value<'a, T: Field<'a>>(&'a self, field: SignedField<T>) -> Option<T> {
        T::read_value(&mut Reader::new(self.get(field.tag)?))
    }

    /// Whether `field` is present.
    pub fn has<T>(&self, field: SignedField<T>) -> bool {
        self.get(field.tag).is_some()
    }

    /// Whether `field` would still fit, at its longest.
    pub fn has_room_for<T>(&self, field: SignedField<T>) -> bool {
        self.as_bytes().len() + 2 + field.max_len <= Self::MAX_LEN
    }

    /// Adds `field`, which must not be present yet. Its table has left room for it.
    pub fn set<'a, T: Field<'a>>(&mut self, field: SignedField<T>, value: &T) {
        let mut bytes = Message::default();
        value.write_value(&mut bytes);
        assert!(bytes.len() <= field.max_len, "a signed field is longer than its declaration");
        assert!(self.get(field.tag).is_none(), "a signed field is set twice");
        *self = self.with(field.tag, &bytes).expect("the fields of one table all fit");
    }

    /// The bytes of the field with this tag, known or not.
    pub fn get(&self, tag: u8) -> Option<&[u8]> {
        let mut found = None;
        read_extensions(self.as_bytes(), &mut Skipped::default(), |other, value| {
            found = found.or((other == tag).then_some(value));
            Some(true)
        })?;
        found
    }

    /// These fields and one more, known or not, unless that makes them too long.
    pub fn with(&self, tag: u8, value: &[u8]) -> Option<Self> {
        if tag == PADDING || value.len() > Self::MAX_LEN {
            return None;
        }
        let mut area = Message::default();
        area.bytes(self.as_bytes()).u8(tag).sized(|to| _ = to.bytes(value));
        Self::from_bytes(&area)
    }

    fn from_bytes(area: &[u8]) -> Option<Self> {
        (1..=Self::MAX_LEN).contains(&area.len()).then(|| Self(Some(area.into())))
    }

    /// The fields, as they were signed.
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_deref().unwrap_or_default()
    }
}

/// One bit for whether there are any fields. If so, their length in one byte, and then the fields.
impl Field<'_> for SignedExtensions {
    fn read(from: &mut Reader) -> Option<Self> {
        let present = bool::read(from)?;
        // The signature is checked over the struct as we would write it, which has zeros here.
        from.align_strictly()?;
        if !present {
            return Some(Self(None));
        }
        let len = from.u8()?;
        Self::from_bytes(from.bytes(len.into())?)
    }

    fn write(&self, to: &mut Message) {
        self.0.is_some().write(to);
        match &self.0 {
            Some(area) => to.u8(area.len() as u8).bytes(area),
            None => to.align(),
        };
    }
}
