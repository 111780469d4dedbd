//! Fields that are not aligned to bytes.

/// Reads from the first bit of `bytes`.
pub struct BitReader<'a> {
    pub bytes: &'a [u8],
    pub position: usize,
}

impl BitReader<'_> {
    /// A field of up to 32 bits.
    pub fn read(&mut self, bits: usize) -> Option<u32> {
        let start = self.position;
        self.position += bits;
        (start..self.position).try_fold(0, |high, at| {
            Some(high << 1 | u32::from(self.bytes.get(at / 8)? >> (7 - at % 8) & 1))
        })
    }
}

/// Fields, each with its width in bits.
#[derive(Clone, Debug, Default)]
pub struct Fields(pub Vec<(u32, usize)>);

impl Fields {
    /// Copies the `reader`'s next field, and returns it.
    pub fn copy(&mut self, reader: &mut BitReader<'_>, bits: usize) -> Option<u32> {
        reader.read(bits).inspect(|&value| self.0.push((value, bits)))
    }

    /// Zeros fill the last byte.
    pub fn to_bytes(&self) -> Vec<u8> {
        let bits_of = |&(value, bits): &(u32, usize)| {
            (0..bits as u32).rev().map(move |shift| value.checked_shr(shift).unwrap_or(0) as u8 & 1)
        };
        let mut bits = Vec::from_iter(self.0.iter().flat_map(bits_of));
        bits.resize(bits.len().next_multiple_of(8), 0);
        bits.chunks(8).map(|byte| byte.iter().fold(0, |high, bit| high << 1 | bit)).collect()
    }
}
