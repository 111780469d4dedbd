//! Macros that derive a parser and a writer from a declaration, so the two cannot disagree.

/// Declares a struct and implements [`Field`](super::Field) for it. Fields travel in the order
/// declared, and each takes one of three forms:
///
/// ```text
/// pub load: u8,                 in the fixed part
/// pub limit: u8 as Bits<6>,     in the fixed part, with another encoding
/// pub pulls: Vec<Pull> = 2,     in the extension area under tag 2, unless it has its default value
/// ```
///
/// A message has one extension area, which all the structs in it share, so their tags must differ.
/// The items of a list or an option cannot have extension fields. The compiler checks both.
macro_rules! wire_struct {
    (
        $(#[$attribute:meta])*
        pub struct $name:ident {$(
            $(#[$field_attribute:meta])*
            pub $field:ident: $type:ty $(as $encoding:ty)? $(= $tag:literal)?,
        )*}
    ) => {
        $(#[$attribute])*
        pub struct $name {$(
            $(#[$field_attribute])*
            pub $field: $type,
        )*}

        const _: () = {
            use $crate::format::{Field, Message, Reader, Tags, wire_field};

            const _: Tags = $name::TAGS;

            impl<'a> Field<'a> for $name {
                const TAGS: Tags =
                    Tags::NONE$(.and(wire_field!(tags $type $(as $encoding)? $(= $tag)?)))*;

                #[inline(always)]
                fn read(from: &mut Reader<'a>) -> Option<Self> {
                    Some(Self {$(
                        $field: wire_field!(read from, $type $(as $encoding)? $(= $tag)?),
                    )*})
                }

                #[inline(always)]
                fn write(&self, to: &mut Message) {$(
                    wire_field!(write &self.$field, to, $type $(as $encoding)? $(= $tag)?);
                )*}

                #[allow(unused_variables)]
                fn read_extension(&mut self, tag: u8, value: &'a [u8]) -> Option<bool> {
                    $(wire_field!(
                        read_extension &mut self.$field, tag, value,
                        $type $(as $encoding)? $(= $tag)?
                    );)*
                    Some(false)
                }

                #[inline]
                #[allow(unused_variables)]
                fn write_extensions(&self, to: &mut Message) {$(
                    wire_field!(
                        write_extension &self.$field, to, $type $(as $encoding)? $(= $tag)?
                    );
                )*}
            }
        };
    };
}

/// Declares the kinds of a message, as `Name = kind`, `Name(field, ..) = kind` or
/// `Name { field, .. } = kind`. Fields take the forms of [`wire_struct`], and are named even in a
/// tuple variant. The variants after the `;` are not read or written here.
macro_rules! wire_enum {
    (
        $(#[$attribute:meta])*
        pub enum $name:ident $(<$lifetime:lifetime>)? {
            $(
                $(#[$variant_attribute:meta])*
                $variant:ident
                $(($($item:ident: $item_type:ty $(as $item_encoding:ty)? $(= $item_tag:literal)?),*))?
                $({$(
                    $(#[$field_attribute:meta])*
                    $field:ident: $type:ty $(as $encoding:ty)? $(= $tag:literal)?,
                )*})?
                = $kind:literal,
            )*
            $(; $(#[$unknown_attribute:meta])* $unknown:ident(u8),)?
        }
    ) => {
        $(#[$attribute])*
        pub enum $name $(<$lifetime>)? {
            $(
                $(#[$variant_attribute])*
                $variant $(($($item_type),*))? $({$($(#[$field_attribute])* $field: $type,)*})?,
            )*
            $($(#[$unknown_attribute])* $unknown(u8),)?
        }

        #[allow(unused_variables, clippy::extra_unused_lifetimes)]
        const _: () = {
            use $crate::format::{Message, Reader, Tags, wire_field};

            const fn check_tags<'a>() {$(
                _ = Tags::NONE
                    $($(.and(wire_field!(tags $item_type $(as $item_encoding)? $(= $item_tag)?)))*)?
                    $($(.and(wire_field!(tags $type $(as $encoding)? $(= $tag)?)))*)?;
            )*}
            check_tags();

            impl<'a> $name $(<$lifetime>)? {
                #[inline]
                fn kind(&self) -> u8 {
                    match self {
                        $(Self::$variant { .. } => $kind,)*
                        $(Self::$unknown(kind) => *kind,)?
                    }
                }

                #[inline]
                pub(crate) fn is_known(kind: u8) -> bool {
                    [$($kind),*].contains(&kind)
                }

                /// Reads the fixed part of a message of a known kind.
                #[inline(always)]
                fn read_fixed(kind: u8, from: &mut Reader<'a>) -> Option<Self> {
                    Some(match kind {
                        $($kind => Self::$variant
                            $(($(wire_field!(
                                read from, $item_type $(as $item_encoding)? $(= $item_tag)?
                            )),*))?
                            $({$(
                                $field: wire_field!(read from, $type $(as $encoding)? $(= $tag)?),
                            )*})?,
                        )*
                        _ => return None,
                    })
                }

                fn write_fixed(&self, to: &mut Message) {
                    match self {
                        $(Self::$variant $(($($item),*))? $({$($field,)*})? => {
                            $($(wire_field!(
                                write $item, to, $item_type $(as $item_encoding)? $(= $item_tag)?
                            );)*)?
                            $($(wire_field!(
                                write $field, to, $type $(as $encoding)? $(= $tag)?
                            );)*)?
                        })*
                        $(Self::$unknown(_) => {})?
                    }
                }

                fn read_extension(&mut self, tag: u8, value: &'a [u8]) -> Option<bool> {
                    match self {
                        $(Self::$variant $(($($item),*))? $({$($field,)*})? => {
                            $($(wire_field!(
                                read_extension $item, tag, value,
                                $item_type $(as $item_encoding)? $(= $item_tag)?
                            );)*)?
                            $($(wire_field!(
                                read_extension $field, tag, value,
                                $type $(as $encoding)? $(= $tag)?
                            );)*)?
                        })*
                        $(Self::$unknown(_) => {})?
                    }
                    Some(false)
                }

                fn write_extensions(&self, to: &mut Message) {
                    match self {
                        $(Self::$variant $(($($item),*))? $({$($field,)*})? => {
                            $($(wire_field!(
                                write_extension $item, to,
                                $item_type $(as $item_encoding)? $(= $item_tag)?
                            );)*)?
                            $($(wire_field!(
                                write_extension $field, to, $type $(as $encoding)? $(= $tag)?
                            );)*)?
                        })*
                        $(Self::$unknown(_) => {})?
                    }
                }
            }
        };
    };
}

/// Declares an enum that travels as a number, with `ALL`, its values in order. After its name comes
/// the number's type, in either fixed form of [`wire_struct`]. An unknown number makes the message
/// malformed, unless `else` names a value to read it as.
macro_rules! wire_code {
    (
        $(#[$attribute:meta])*
        pub enum $name:ident: u8 $(as $encoding:ty)? $(, else $unknown:ident)? {
            $($(#[$variant_attribute:meta])* $variant:ident = $code:literal,)*
        }
    ) => {
        $(#[$attribute])*
        pub enum $name {$($(#[$variant_attribute])* $variant = $code,)*}

        impl $name {
            /// Every value, in the order of their numbers.
            pub const ALL: [Self; [$($code),*].len()] = [$(Self::$variant),*];
        }

        impl $crate::format::Field<'_> for $name {
            #[inline(always)]
            fn read(from: &mut $crate::format::Reader) -> Option<Self> {
                match $crate::format::wire_field!(read from, u8 $(as $encoding)?) {
                    $($code => Some(Self::$variant),)*
                    _ => None$(.or(Some(Self::$unknown)))?,
                }
            }

            #[inline(always)]
            fn write(&self, to: &mut $crate::format::Message) {
                $crate::format::wire_field!(write &(*self as u8), to, u8 $(as $encoding)?);
            }
        }
    };
}

/// Implements [`Field`](super::Field) for a tuple struct, which travels as its one field. The doc
/// comment goes into the specification.
macro_rules! wire_newtype {
    ($(#[$doc:meta])+ $name:ident) => {
        $(#[$doc])+
        impl $crate::format::Field<'_> for $name {
            #[inline]
            fn read(from: &mut $crate::format::Reader) -> Option<Self> {
                from.field().map(Self)
            }

            #[inline]
            fn write(&self, to: &mut $crate::format::Message) {
                to.field(&self.0);
            }
        }
    };
}

/// The five operations on one field, in each of its three forms.
macro_rules! wire_field {
    (tags $type:ty) => {
        <$type as $crate::format::Field>::TAGS
    };
    (tags $type:ty as $encoding:ty) => {
        <$encoding as $crate::format::Encoding<$type>>::TAGS
    };
    (tags $type:ty = $tag:literal) => {
        <$type as $crate::format::Field>::TAGS.forbid().and(Tags::of($tag))
    };

    (read $from:ident, $type:ty) => {
        <$type as $crate::format::Field>::read($from)?
    };
    (read $from:ident, $type:ty as $encoding:ty) => {
        <$encoding as $crate::format::Encoding<$type>>::read($from)?
    };
    (read $from:ident, $type:ty = $tag:literal) => {
        <$type>::default()
    };

    (write $field:expr, $to:ident, $type:ty) => {
        <$type as $crate::format::Field>::write($field, $to)
    };
    (write $field:expr, $to:ident, $type:ty as $encoding:ty) => {
        <$encoding as $crate::format::Encoding<$type>>::write($field, $to)
    };
    (write $field:expr, $to:ident, $type:ty = $tag:literal) => {};

    (read_extension $field:expr, $found:ident, $value:ident, $type:ty) => {
        if <$type as $crate::format::Field>::read_extension($field, $found, $value)? {
            return Some(true);
        }
    };
    (read_extension $field:expr, $found:ident, $value:ident, $type:ty as $encoding:ty) => {};
    (read_extension $field:expr, $found:ident, $value:ident, $type:ty = $tag:literal) => {
        if $found == $tag {
            let from = &mut $crate::format::Reader::new($value);
            *$field = <$type as $crate::format::Field>::read_value(from)?;
            return Some(true);
        }
    };

    (write_extension $field:expr, $to:ident, $type:ty) => {
        <$type as $crate::format::Field>::write_extensions($field, $to)
    };
    (write_extension $field:expr, $to:ident, $type:ty as $encoding:ty) => {};
    (write_extension $field:expr, $to:ident, $type:ty = $tag:literal) => {
        if *$field != <$type>::default() {
            $to.u8($tag).sized(|to| <$type as $crate::format::Field>::write_value($field, to));
        }
    };
}

pub(crate) use {wire_code, wire_enum, wire_field, wire_newtype, wire_struct};
