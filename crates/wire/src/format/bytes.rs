//! Big-endian reading and writing of bytes and bits.
//!
//! Bit fields fill a byte from its most significant bit. Whole bytes always start on a byte
//! boundary, and the bits skipped to reach it are written as zeros and ignored when read.
//!
//! The longer functions are inlined except in WebAssembly, where each copy adds to the download.

/// The bytes that IPv4 and UDP add to a datagram.
pub const UDP_OVERHEAD: usize = 28;
/// The bytes that a connection adds to a message: its header and authentication tag.
pub const CONNECTION_OVERHEAD: usize = 22;
/// The longest message. With its headers it fills 1,280 IP bytes.
pub const MAX_MESSAGE: usize = 1280 - UDP_OVERHEAD - CONNECTION_OVERHEAD;
/// The longest that is sent with its stream's tag, and so can reach a port that streams share. Only video may be longer.
pub const MAX_TAGGED_MESSAGE: usize = 1_130 - CONNECTION_OVERHEAD;

/// A length from this value up takes two bytes, and has this bit set in the first.
const LONG_LENGTH: u8 = 0x80;

/// Takes fields off the front of a message. Every read is `None` once the bytes run out.
pub struct Reader<'a> {
    rest: &'a [u8],
    /// Its low `unread_bits` bits come before `rest`.
    bit_buffer: u64,
    unread_bits: u32,
}

impl<'a> Reader<'a> {
    /// Starts at the first byte.
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes, bit_buffer: 0, unread_bits: 0 }
    }

    /// Whether every whole byte has been read.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.rest.is_empty()
    }

    /// An unsigned integer of `count` bits, at most 56.
    #[cfg_attr(not(target_family = "wasm"), inline(always))]
    pub fn bits(&mut self, count: u32) -> Option<u64> {
        let missing_bytes = count.saturating_sub(self.unread_bits).div_ceil(8);
        for &byte in self.rest.split_off(..missing_bytes as usize)? {
            self.bit_buffer = self.bit_buffer << 8 | u64::from(byte);
        }
        self.unread_bits = self.unread_bits + 8 * missing_bytes - count;
        Some(self.bit_buffer >> self.unread_bits & ((1 << count) - 1))
    }

    /// The next `len` bytes.
    #[inline]
    pub fn bytes(&mut self, len: usize) -> Option<&'a [u8]> {
        self.unread_bits = 0;
        self.rest.split_off(..len)
    }

    /// Skips to the next byte boundary.
    #[inline]
    pub fn align(&mut self) -> &mut Self {
        self.unread_bits = 0;
        self
    }

    /// Skips to the next byte boundary, unless that would skip a bit that is set.
    pub fn align_strictly(&mut self) -> Option<()> {
        (self.bits(self.unread_bits)? == 0).then_some(())
    }

    /// All the bytes that are left.
    #[inline]
    pub fn rest(&mut self) -> &'a [u8] {
        self.unread_bits = 0;
        std::mem::take(&mut self.rest)
    }

    /// Bytes that follow their own length.
    pub fn sized(&mut self) -> Option<&'a [u8]> {
        let len = match self.u8()? {
            short @ ..LONG_LENGTH => short.into(),
            high => u16::from_be_bytes([high & !LONG_LENGTH, self.u8()?]),
        };
        self.bytes(len.into())
    }

    /// The next `N` bytes.
    #[inline]
    pub fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.bytes(N)?.try_into().ok()
    }

    /// The next byte.
    #[inline]
    pub fn u8(&mut self) -> Option<u8> {
        self.array().map(u8::from_be_bytes)
    }

    /// The next two bytes, as an integer.
    #[inline]
    pub fn u16(&mut self) -> Option<u16> {
        self.array().map(u16::from_be_bytes)
    }

    /// Reads items until the bytes run out.
    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        let mut items = Vec::new();
        while !self.is_empty() {
            items.push(item(self)?);
        }
        Some(items)
    }
}

/// A message being written, on the stack. Writing past [`MAX_MESSAGE`] is a bug, and panics.
pub struct Message {
    bytes: [u8; MAX_MESSAGE],
    len: usize,
    /// How many low bits of the last byte a bit field may still use.
    free_bits: u32,
}

impl Default for Message {
    #[inline]
    fn default() -> Self {
        Self { bytes: [0; MAX_MESSAGE], len: 0, free_bits: 0 }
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
    /// Appends `len` bytes, which the caller fills in.
    #[cfg_attr(not(target_family = "wasm"), inline)]
    pub fn extend(&mut self, len: usize) -> &mut [u8] {
        let start = self.len;
        (self.len, self.free_bits) = (start + len, 0);
        &mut self.bytes[start..self.len]
    }

    /// Drops all but the first `len` bytes, leaving zeros for the next [`Self::extend`].
    #[inline]
    pub fn truncate(&mut self, len: usize) {
        self.bytes[len..self.len].fill(0);
        (self.len, self.free_bits) = (len, 0);
    }

    /// An unsigned integer of `count` bits, at most 56. A larger value is written as the largest.
    #[cfg_attr(not(target_family = "wasm"), inline(always))]
    pub fn bits(&mut self, value: u64, count: u32) -> &mut Self {
        let value = value.min((1 << count) - 1);
        let new_bytes = count.saturating_sub(self.free_bits).div_ceil(8);
        let free_bits = self.free_bits + 8 * new_bytes - count;
        let bytes = (value << free_bits).to_be_bytes();
        let (shared, new) = bytes.split_at(bytes.len() - new_bytes as usize);
        if self.free_bits > 0 {
            self.bytes[self.len - 1] |= shared[shared.len() - 1];
        }
        self.bytes(new).free_bits = free_bits;
        self
    }

    /// Appends `bytes`.
    #[cfg_attr(not(target_family = "wasm"), inline)]
    pub fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.extend(bytes.len()).copy_from_slice(bytes);
        self
    }

    /// Skips to the next byte boundary.
    #[inline]
    pub fn align(&mut self) -> &mut Self {
        self.free_bits = 0;
        self
    }

    /// Whatever `write` appends, after its length in bytes.
    pub fn sized(&mut self, write: impl FnOnce(&mut Self)) -> &mut Self {
        let start = self.u8(0).len;
        write(self);
        self.put_length(start)
    }

    /// Puts the length of all from `start` on before it. One copy of this serves every extension in a player.
    #[cfg_attr(target_family = "wasm", inline(never))]
    #[cfg_attr(not(target_family = "wasm"), inline)]
    fn put_length(&mut self, start: usize) -> &mut Self {
        let len = self.len - start;
        let [high, low] = (len as u16).to_be_bytes();
        if len < LONG_LENGTH.into() {
            self.bytes[start - 1] = low;
        } else {
            self.u8(0).bytes.copy_within(start..start + len, start + 1);
            (self.bytes[start - 1], self.bytes[start]) = (high | LONG_LENGTH, low);
        }
        self.free_bits = 0;
        self
    }

    /// Appends one byte.
    #[inline]
    pub fn u8(&mut self, value: u8) -> &mut Self {
        self.bytes(&[value])
    }
}
