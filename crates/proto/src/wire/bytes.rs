//! Big-endian reading and writing of the fields that messages are made of.

use std::net::{IpAddr, SocketAddr};

use crate::MAX_MESSAGE;

/// Takes fields off the front of a message. Every read is `None` once the bytes run out.
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (head, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(*head)
    }

    pub fn bytes(&mut self, len: usize) -> Option<&'a [u8]> {
        self.0.split_off(..len)
    }

    #[inline]
    pub fn u8(&mut self) -> Option<u8> {
        self.array().map(u8::from_be_bytes)
    }

    #[inline]
    pub fn u16(&mut self) -> Option<u16> {
        self.array().map(u16::from_be_bytes)
    }

    #[inline]
    pub fn u32(&mut self) -> Option<u32> {
        self.array().map(u32::from_be_bytes)
    }

    /// An unsigned integer of `N` bytes, at most 8.
    #[inline]
    pub fn uint<const N: usize>(&mut self) -> Option<u64> {
        Some(self.array::<N>()?.iter().fold(0, |value, &byte| value << 8 | u64::from(byte)))
    }

    pub fn address(&mut self) -> Option<SocketAddr> {
        let ip = match self.u8()? {
            4 => IpAddr::from(self.array::<4>()?),
            6 => IpAddr::from(self.array::<16>()?),
            _ => return None,
        };
        Some(SocketAddr::new(ip, self.u16()?))
    }

    /// Reads items until the message ends.
    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        let mut items = Vec::new();
        while !self.0.is_empty() {
            items.push(item(self)?);
        }
        Some(items)
    }
}

/// A message being written, on the stack. Writing past [`MAX_MESSAGE`] is a bug, and panics.
pub struct Message {
    bytes: [u8; MAX_MESSAGE],
    len: usize,
}

impl Default for Message {
    #[inline]
    fn default() -> Self {
        Self { bytes: [0; MAX_MESSAGE], len: 0 }
    }
}

impl std::ops::Deref for Message {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.bytes[..self.len]
    }
}

impl Message {
    /// Appends `len` zero bytes, to be filled in place.
    #[inline]
    pub(crate) fn extend(&mut self, len: usize) -> &mut [u8] {
        let start = self.len;
        self.len += len;
        &mut self.bytes[start..self.len]
    }

    #[inline]
    pub(crate) fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.extend(bytes.len()).copy_from_slice(bytes);
        self
    }

    #[inline]
    pub(crate) fn u8(&mut self, value: u8) -> &mut Self {
        self.bytes(&[value])
    }

    #[inline]
    pub(crate) fn u16(&mut self, value: u16) -> &mut Self {
        self.bytes(&value.to_be_bytes())
    }

    #[inline]
    pub(crate) fn u32(&mut self, value: u32) -> &mut Self {
        self.bytes(&value.to_be_bytes())
    }

    /// The low `N` bytes of `value`.
    #[inline]
    pub(crate) fn uint<const N: usize>(&mut self, value: u64) -> &mut Self {
        self.bytes(&value.to_be_bytes()[8 - N..])
    }

    pub(crate) fn address(&mut self, address: SocketAddr) -> &mut Self {
        match address.ip() {
            IpAddr::V4(ip) => self.u8(4).bytes(&ip.octets()),
            IpAddr::V6(ip) => self.u8(6).bytes(&ip.octets()),
        }
        .u16(address.port())
    }
}

/// Whether bit `index` of `flags` is set.
#[inline]
pub(crate) fn bit(flags: u8, index: u8) -> bool {
    flags >> index & 1 == 1
}
