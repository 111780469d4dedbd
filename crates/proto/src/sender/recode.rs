//! What a node has to give, and coding a packet from it.

use rand::RngCore;
use swarmcast_codec::{Decoder, MAX_BLOCKS, encode};

use super::push::Due;
use crate::stream::cache::GenerationCache;
use crate::stream::generation::Layout;
use crate::wire::{Message, PacketHeader, Pull, Ranks, Status, TruncatedSeq};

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

/// What `source` holds of the unverified generations that a child has listed, if anything.
pub(super) fn partial_ranks(wanted: &Ranks, source: &impl GenerationSource) -> Option<Ranks> {
    let seqs = (source.cache().widen(wanted.first)?..).take(wanted.ranks.len().min(Ranks::MAX_LEN));
    let rank = |seq| source.partial(seq).map_or(0, |it| it.rows.count_ones() as u8);
    let mut ranks: Vec<u8> = seqs.map(rank).collect();
    let last = ranks
        .iter()
        .zip(&wanted.ranks)
        .rposition(|(&ours, &theirs)| ours > 0 && usize::from(theirs) < MAX_BLOCKS)?;
    ranks.truncate(last + 1);
    Some(Ranks { first: wanted.first, ranks })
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

    let header = |layout: Layout, verified, rank: usize| PacketHeader {
        seq: TruncatedSeq::of(due.seq),
        len: layout.len,
        small_mtu: layout.small_mtu,
        verified,
        request_id: due.request_id & Pull::MAX_REQUEST_ID,
        half_rank: (rank / 2).min(15) as u8,
        left: due.left,
    };
    if let Some(generation) = source.cache().generation(due.seq) {
        let (layout, blocks) = generation.blocks()?;
        let coefficients = &weights[..layout.shape.blocks()];
        let payload = status
            .write_coded(&header(layout, true, coefficients.len()), to)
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
        .write_coded(&header(layout, false, rows.count_ones() as usize), to)
        .extend(layout.shape.blocks() + layout.shape.block_len());
    let (coefficients, payload) = packet.split_at_mut(layout.shape.blocks());
    decoder.recode(&weights[..decoder.rank()], coefficients, payload);
    Some((layout, false))
}
