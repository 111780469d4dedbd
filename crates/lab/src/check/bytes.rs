//! What is played is what the origin was fed.

use crate::observation::Fingerprint;
use crate::source::Source;

/// The longest block, without and with browsers in the audience. Stated here, not imported, so
/// that a slip in the protocol shows.
const MAX_BLOCK_LENS: [usize; 2] = [1_175, 1_099];

/// What a viewer must put out for the generation of `len` bytes at `offset` in the source, when
/// only `block_limit` bytes of each block are carried. That depends on how the origin divided it,
/// so whichever division gives what was `issued` is taken.
pub fn expected(
    source: &Source,
    offset: u64,
    len: u32,
    block_limit: usize,
    issued: Fingerprint,
) -> Fingerprint {
    let [wide, narrow] = MAX_BLOCK_LENS.map(|most| {
        let mut bytes = source.bytes(offset..offset + u64::from(len));
        let blocks = bytes.len().div_ceil(most).max(1);
        let block_len = bytes.len().div_ceil(blocks);
        if block_limit < block_len {
            bytes.resize(blocks * block_len, 0);
            bytes =
                bytes.chunks(block_len).flat_map(|block| &block[..block_limit]).copied().collect();
        }
        Fingerprint::of(&bytes)
    });
    if narrow == issued { narrow } else { wide }
}
