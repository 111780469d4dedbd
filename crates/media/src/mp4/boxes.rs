//! Boxes: a length, a type of four letters, and a body that may hold more boxes.

use crate::bytes::{take_u32, take_uint};

pub type FourCc = [u8; 4];

/// Takes a box's header, and returns its type and the length of its body. `None` if the header is
/// incomplete. A length that is impossible is given as too long.
pub fn take_header(input: &mut &[u8]) -> Option<(FourCc, u64)> {
    let (len, kind) = (take_u32(input)?, take_u32(input)?.to_be_bytes());
    let body_len = match len {
        1 => take_uint(input, 8)?.checked_sub(16),
        _ => u64::from(len).checked_sub(8),
    };
    Some((kind, body_len.unwrap_or(u64::MAX)))
}

/// The type and body of each box, up to the first that is cut short.
pub fn children(mut bytes: &[u8]) -> impl Iterator<Item = (FourCc, &[u8])> {
    let next = move || {
        let (kind, len) = take_header(&mut bytes)?;
        Some((kind, bytes.split_off(..usize::try_from(len).ok()?)?))
    };
    std::iter::from_fn(next).fuse()
}

pub fn all<'a>(bytes: &'a [u8], kind: &FourCc) -> impl Iterator<Item = &'a [u8]> {
    children(bytes).filter(move |child| child.0 == *kind).map(|(_, body)| body)
}

/// The body of the box at the end of `path`.
pub fn find<'a>(bytes: &'a [u8], path: &[&FourCc]) -> Option<&'a [u8]> {
    path.iter().try_fold(bytes, |parent, kind| all(parent, kind).next())
}

/// The version and flags with which a full box's body begins.
pub fn take_version_and_flags(body: &mut &[u8]) -> Option<(u8, u32)> {
    take_u32(body).map(|word| ((word >> 24) as u8, word & 0xff_ffff))
}

pub fn write(kind: &FourCc, body: &[&[u8]]) -> Vec<u8> {
    let len = 8 + body.iter().map(|part| part.len()).sum::<usize>();
    [&[&(len as u32).to_be_bytes()[..], kind], body].concat().concat()
}

pub fn words(values: &[u32]) -> Vec<u8> {
    values.iter().flat_map(|value| value.to_be_bytes()).collect()
}

/// Where in `bytes` the box with this `body` has its type. Writing `free` there removes the box, and moves nothing.
pub fn type_offset(bytes: &[u8], body: &[u8]) -> Option<usize> {
    let at = (body.as_ptr().addr() - bytes.as_ptr().addr()).checked_sub(4)?;
    // A box with a length of 64 bits has that where the type would be.
    bytes[at..at + 4].iter().all(u8::is_ascii_alphabetic).then_some(at)
}

pub fn remove(bytes: &mut [u8], type_offsets: Vec<usize>) {
    type_offsets.into_iter().for_each(|at| bytes[at..at + 4].copy_from_slice(b"free"));
}
