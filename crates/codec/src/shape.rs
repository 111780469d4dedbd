//! How a generation is cut into blocks.

/// The most blocks in a generation: a coefficient vector fills one 256-bit register.
pub const MAX_BLOCKS: usize = 32;

/// The number and length of a generation's blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Shape {
    blocks: u8,
    block_len: u32,
}

impl Shape {
    /// `None` unless there are 1 to [`MAX_BLOCKS`] blocks, none empty, under 4 GiB in all.
    pub const fn new(blocks: usize, block_len: usize) -> Option<Self> {
        if blocks == 0 || blocks > MAX_BLOCKS {
            return None;
        }
        if block_len == 0 || block_len > u32::MAX as usize / blocks {
            return None;
        }
        Some(Self { blocks: blocks as u8, block_len: block_len as u32 })
    }

    /// The number of blocks, and so of coefficients in a packet.
    pub const fn blocks(self) -> usize {
        self.blocks as usize
    }

    /// The bytes in a block, and so in a packet's payload.
    pub const fn block_len(self) -> usize {
        self.block_len as usize
    }

    /// The bytes in the generation.
    #[expect(clippy::len_without_is_empty, reason = "a shape is never empty")]
    pub const fn len(self) -> usize {
        self.blocks() * self.block_len()
    }
}
