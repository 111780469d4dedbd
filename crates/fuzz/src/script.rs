//! A fuzzer's bytes, read as a list of decisions.

/// Once the bytes run out, every number is zero.
pub struct Script<'a>(pub &'a [u8]);

impl<'a> Script<'a> {
    pub fn is_over(&self) -> bool {
        self.0.is_empty()
    }

    pub fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    /// A number below `bound`, or zero if there is none.
    pub fn below(&mut self, bound: usize) -> usize {
        usize::from(u16::from_le_bytes([self.byte(), self.byte()])) % bound.max(1)
    }

    /// Up to 255 bytes.
    pub fn bytes(&mut self) -> &'a [u8] {
        let len = usize::from(self.byte()).min(self.0.len());
        self.0.split_off(..len).unwrap_or_default()
    }
}

/// Flips the bits of `mask` in `bytes`, from `at` on.
pub fn flip(bytes: &mut [u8], at: usize, mask: &[u8]) {
    bytes.iter_mut().skip(at).zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}
