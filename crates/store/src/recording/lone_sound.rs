//! Sets aside sound that an encoder sent before its first picture. It needs a file of its own, which must
//! neither take the match's name nor cut that in two. See journal 3104.

use super::slice::Slice;

/// A recording with more than this is taken to be one of sound.
const MAX_BYTES: usize = 64 << 20;

#[derive(Default)]
pub struct LoneSound {
    pub slices: Vec<Slice>,
    bytes: usize,
}

impl LoneSound {
    /// Returns those that are to be written now.
    pub fn push(&mut self, slice: Slice) -> Vec<Slice> {
        if !slice.is_lone_sound {
            return vec![slice];
        }
        self.bytes += slice.part.bytes.len();
        self.slices.push(slice);
        if self.bytes > MAX_BYTES { std::mem::take(&mut self.slices) } else { Vec::new() }
    }
}
