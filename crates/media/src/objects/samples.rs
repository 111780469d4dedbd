//! Reads a stream of named objects back, for tests.

use std::collections::BTreeMap;

use super::PIECE;
use crate::bytes::take_u32;
use crate::mp4::boxes;

/// The name and bytes of each object that `stream` holds whole, in the order of their last pieces.
///
/// # Panics
/// If a piece is malformed, or does not follow on from the one before it.
pub fn whole_objects(stream: &[u8]) -> Vec<(String, Vec<u8>)> {
    let (mut begun, mut whole) = (BTreeMap::<&[u8], Vec<u8>>::new(), Vec::new());
    for piece in boxes::all(stream, PIECE) {
        let mut rest = &piece[8..];
        let [total, offset] = [(); 2].map(|()| take_u32(&mut rest).expect("a header") as usize);
        let (name, bytes) = rest[1..].split_at(rest[0].into());
        let object = begun.entry(name).or_default();
        object.truncate(offset);
        assert_eq!(object.len(), offset, "a piece is missing");
        object.extend(bytes);
        if object.len() == total {
            whole.push((String::from_utf8(name.into()).expect("UTF-8"), std::mem::take(object)));
        }
    }
    whole
}
