//! Big-endian fields from the front of a slice. `None` means that it was too short.

/// An unsigned integer of up to eight bytes.
pub fn take_uint(input: &mut &[u8], len: usize) -> Option<u64> {
    Some(input.split_off(..len)?.iter().fold(0, |value, &byte| value << 8 | u64::from(byte)))
}

pub fn take_u32(input: &mut &[u8]) -> Option<u32> {
    take_uint(input, 4).map(|value| value as u32)
}

/// A length of `len_bytes` bytes, and then that many bytes.
pub fn take_prefixed<'a>(input: &mut &'a [u8], len_bytes: usize) -> Option<&'a [u8]> {
    let len = take_uint(input, len_bytes)?;
    input.split_off(..usize::try_from(len).ok()?)
}
