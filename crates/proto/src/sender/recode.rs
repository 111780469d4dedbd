//! What a node has to give, and coding a packet from it.

use rand::RngCore;
use swarmcast_codec::{Decoder, MAX_BLOCKS, encode};

use super::push::Due;
use crate::stream::cache::GenerationCache;
use crate::stream::generation::Layout;
use crate::wire::{Message, PacketHeader, Status, TruncatedSeq};

/// A partly received generation.
pub(crate) struct PartialGeneration<'a> {
    pub layout: Layout,
    pub decoder: &'a Decoder,
    /// The rows that may be passed on, one bit each.
    pub rows: u32,
}

/// The generations that a node can send from.
pub(crate) trait GenerationSource {
    /// Those that it has verified.
    fn cache(&self) -> &GenerationCache;
    /// One that it is still receiving.
    fn partial(&self, seq: u32) -> Option<PartialGeneration<'_>>;
}

impl GenerationSource for GenerationCache {
    fn cache(&self) -> &GenerationCache {
        self
    }

    fn partial(&self, _: u32) -> Option<PartialGeneration<'_>> {
        None
    }
}

/// Writes a fresh random combination of all that `source` holds of the generation that is `due`.
/// Returns its layout and whether it was verified, or `None` if nothing is held.
#[inline]
pub(super) fn code(
    due: &Due,
    status: &Status,
    source: &impl GenerationSource,
    rng: &mut impl RngCore,
    to: &mut Message,
) -> Option<(Layout, bool)> {
    let mut weights = [0; MAX_BLOCKS];
    rng.fill_bytes(&mut weights);
    // With one row, a zero weight would make an empty packet.
    weights = weights.map(|weight| weight.max(1));

    let header = |layout: Layout, verified| PacketHeader {
        seq: TruncatedSeq::of(due.seq),
        len: layout.len,
        small_mtu: layout.small_mtu,
        verified,
        request_id: due.request_id,
        left: due.left,
    };
    if let Some(generation) = source.cache().generation(due.seq) {
        let (layout, blocks) = generation.blocks()?;
        let coefficients = &weights[..layout.shape.blocks()];
        let payload = status
            .write_coded(&header(layout, true), to)
            .bytes(coefficients)
            .extend(layout.shape.block_len());
        encode(layout.shape, blocks, coefficients, payload);
        return Some((layout, true));
    }

    let PartialGeneration { layout, decoder, rows } =
        source.partial(due.seq).filter(|mix| mix.rows != 0)?;
    for (row, weight) in weights.iter_mut().enumerate() {
        *weight *= (rows >> row & 1) as u8;
    }
    let packet = status
        .write_coded(&header(layout, false), to)
        .extend(layout.shape.blocks() + layout.shape.block_len());
    let (coefficients, payload) = packet.split_at_mut(layout.shape.blocks());
    decoder.recode(&weights[..decoder.rank()], coefficients, payload);
    Some((layout, false))
}
