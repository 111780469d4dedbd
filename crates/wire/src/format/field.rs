//! The types that a message's fields may have, and how each is encoded.

use std::net::{IpAddr, SocketAddr};

use super::{Message, Reader, Tags};
use crate::{Rate, TimeDelta};

/// A value with a place on the wire. Structs get it from the `wire_struct` macro.
pub trait Field<'a>: Sized {
    /// The tags of its extension fields.
    const TAGS: Tags = Tags::NONE;

    /// Reads it from the fixed part of a message.
    fn read(from: &mut Reader<'a>) -> Option<Self>;

    /// Writes it to the fixed part of a message.
    fn write(&self, to: &mut Message);

    /// Reads it as the value of an extension field, which says by itself that the value is present
    /// and where it ends.
    fn read_value(from: &mut Reader<'a>) -> Option<Self> {
        Self::read(from)
    }

    /// Writes it as the value of an extension field.
    fn write_value(&self, to: &mut Message) {
        self.write(to);
    }

    /// Takes an extension field of the message, and says whether the tag is one of its own.
    /// `None` if it is, and the value is malformed.
    #[inline]
    fn read_extension(&mut self, _tag: u8, _value: &'a [u8]) -> Option<bool> {
        Some(false)
    }

    /// Appends its extension fields.
    #[inline]
    fn write_extensions(&self, _to: &mut Message) {}
}

impl<'a> Reader<'a> {
    /// Reads a field of whatever type is wanted.
    #[inline]
    pub fn field<T: Field<'a>>(&mut self) -> Option<T> {
        T::read(self)
    }
}

impl Message {
    /// Appends a field.
    #[inline]
    pub fn field<'a>(&mut self, value: &impl Field<'a>) -> &mut Self {
        value.write(self);
        self
    }
}

/// Another way to encode a `T`, chosen by `as` in a declaration.
pub(crate) trait Encoding<'a, T> {
    const TAGS: Tags = Tags::NONE;

    fn read(from: &mut Reader<'a>) -> Option<T>;
    fn write(value: &T, to: &mut Message);
}

macro_rules! integers {
    ($($int:ty),*) => {$(
        impl Field<'_> for $int {
            #[inline]
            fn read(from: &mut Reader) -> Option<Self> {
                from.array().map(Self::from_be_bytes)
            }

            #[inline]
            fn write(&self, to: &mut Message) {
                to.bytes(&self.to_be_bytes());
            }
        }

        impl<const N: u32> Encoding<'_, $int> for Bits<N> {
            #[inline(always)]
            fn read(from: &mut Reader) -> Option<$int> {
                from.bits(N)?.try_into().ok()
            }

            #[inline(always)]
            fn write(value: &$int, to: &mut Message) {
                to.bits((*value).into(), N);
            }
        }
    )*};
}
integers!(u8, u16, u32, u64);

impl Field<'_> for i16 {
    fn read(from: &mut Reader) -> Option<Self> {
        from.array().map(Self::from_be_bytes)
    }

    fn write(&self, to: &mut Message) {
        to.bytes(&self.to_be_bytes());
    }
}

/// No bytes: the value of a signed field that says all by being there.
impl Field<'_> for () {
    fn read(_: &mut Reader) -> Option<Self> {
        Some(())
    }

    fn write(&self, _: &mut Message) {}
}

/// One bit.
impl Field<'_> for bool {
    #[inline(always)]
    fn read(from: &mut Reader) -> Option<Self> {
        Some(from.bits(1)? == 1)
    }

    #[inline(always)]
    fn write(&self, to: &mut Message) {
        to.bits((*self).into(), 1);
    }
}

impl<const N: usize> Field<'_> for [u8; N] {
    #[inline]
    fn read(from: &mut Reader) -> Option<Self> {
        from.array()
    }

    #[inline]
    fn write(&self, to: &mut Message) {
        to.bytes(self);
    }
}

/// Its length in one byte, then UTF-8.
impl Field<'_> for String {
    fn read(from: &mut Reader) -> Option<Self> {
        let len = from.u8()?;
        String::from_utf8(from.bytes(len.into())?.to_vec()).ok()
    }

    fn write(&self, to: &mut Message) {
        to.u8(self.len() as u8).bytes(self.as_bytes());
    }
}

/// The IP version, the address and the port.
impl Field<'_> for SocketAddr {
    fn read(from: &mut Reader) -> Option<Self> {
        let ip = match from.u8()? {
            4 => IpAddr::from(from.array::<4>()?),
            6 => IpAddr::from(from.array::<16>()?),
            _ => return None,
        };
        Some(Self::new(ip, from.u16()?))
    }

    fn write(&self, to: &mut Message) {
        match self.ip() {
            IpAddr::V4(ip) => to.u8(4).bytes(&ip.octets()),
            IpAddr::V6(ip) => to.u8(6).bytes(&ip.octets()),
        };
        self.port().write(to);
    }
}

impl<'a, T: Field<'a>> Field<'a> for Box<T> {
    const TAGS: Tags = T::TAGS;

    fn read(from: &mut Reader<'a>) -> Option<Self> {
        T::read(from).map(Self::new)
    }

    fn write(&self, to: &mut Message) {
        T::write(self, to);
    }

    fn read_extension(&mut self, tag: u8, value: &'a [u8]) -> Option<bool> {
        T::read_extension(self, tag, value)
    }

    fn write_extensions(&self, to: &mut Message) {
        T::write_extensions(self, to);
    }
}

/// One bit for whether the value follows.
impl<'a, T: Field<'a>> Field<'a> for Option<T> {
    const TAGS: Tags = T::TAGS.forbid();

    fn read(from: &mut Reader<'a>) -> Option<Self> {
        if bool::read(from)? { Self::read_value(from) } else { Some(None) }
    }

    fn write(&self, to: &mut Message) {
        self.is_some().write(to);
        self.write_value(to);
    }

    fn read_value(from: &mut Reader<'a>) -> Option<Self> {
        T::read(from).map(Some)
    }

    fn write_value(&self, to: &mut Message) {
        self.iter().for_each(|value| value.write(to));
    }
}

/// A count in one byte, then the items. Each item starts on a byte boundary.
impl<'a, T: Field<'a>> Field<'a> for Vec<T> {
    const TAGS: Tags = T::TAGS.forbid();

    fn read(from: &mut Reader<'a>) -> Option<Self> {
        <AtMost<255>>::read(from)
    }

    fn write(&self, to: &mut Message) {
        <AtMost<255>>::write(self, to);
    }

    fn read_value(from: &mut Reader<'a>) -> Option<Self> {
        from.list(Aligned::read)
    }

    fn write_value(&self, to: &mut Message) {
        self.iter().for_each(|item| Aligned::write(item, to));
    }
}

/// A value that starts on a byte boundary even if its first field is a bit field.
pub(crate) struct Aligned;

impl<'a, T: Field<'a>> Encoding<'a, T> for Aligned {
    const TAGS: Tags = T::TAGS.forbid();

    fn read(from: &mut Reader<'a>) -> Option<T> {
        T::read(from.align())
    }

    fn write(value: &T, to: &mut Message) {
        value.write(to.align());
    }
}

/// The last field of a value that says where it ends. An earlier release left it out, and it is then the default.
pub(crate) struct Appended;

impl<'a, T: Field<'a> + Default> Encoding<'a, T> for Appended {
    const TAGS: Tags = T::TAGS.forbid();

    fn read(from: &mut Reader<'a>) -> Option<T> {
        if from.is_empty() { Some(T::default()) } else { T::read(from) }
    }

    fn write(value: &T, to: &mut Message) {
        value.write(to);
    }
}

/// A list that is malformed if it has more than `N` items.
pub(crate) struct AtMost<const N: u8>;

impl<'a, T: Field<'a>, const N: u8> Encoding<'a, Vec<T>> for AtMost<N> {
    const TAGS: Tags = T::TAGS.forbid();

    fn read(from: &mut Reader<'a>) -> Option<Vec<T>> {
        let count = from.u8().filter(|&count| count <= N)?;
        let items = (0..count).map(|_| Aligned::read(from)).collect();
        from.align();
        items
    }

    fn write(items: &Vec<T>, to: &mut Message) {
        items.write_value(to.u8(items.len() as u8));
        to.align();
    }
}

/// An unsigned integer of `N` bits. A larger value is written as the largest.
pub(crate) struct Bits<const N: u32>;

/// In bytes a second.
impl<const N: u32> Encoding<'_, Rate> for Bits<N> {
    fn read(from: &mut Reader) -> Option<Rate> {
        from.bits(N).map(Rate::bytes_per_sec)
    }

    fn write(rate: &Rate, to: &mut Message) {
        to.bits(rate.as_bytes_per_sec(), N);
    }
}

/// A duration in `N` bits of microseconds, clamped to what they can hold.
pub(crate) struct Micros<const N: u32>;

impl<const N: u32> Encoding<'_, TimeDelta> for Micros<N> {
    fn read(from: &mut Reader) -> Option<TimeDelta> {
        Some(TimeDelta::micros(from.bits(N)? as i64))
    }

    fn write(time: &TimeDelta, to: &mut Message) {
        to.bits(time.as_micros().max(0) as u64, N);
    }
}

/// A duration in 16 bits of milliseconds, clamped to what they can hold.
pub(crate) struct Millis;

impl Encoding<'_, TimeDelta> for Millis {
    fn read(from: &mut Reader) -> Option<TimeDelta> {
        Some(TimeDelta::millis(from.u16()?.into()))
    }

    fn write(time: &TimeDelta, to: &mut Message) {
        (time.as_millis().clamp(0, u16::MAX.into()) as u16).write(to);
    }
}
