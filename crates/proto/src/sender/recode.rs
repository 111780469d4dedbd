//! What a node has to give, and coding a packet from it.

use rand::RngCore;
use swarmcast_codec::{Decoder, MAX_BLOCKS, encode, subfield};

use crate::ConnectionId;
use crate::stream::cache::GenerationCache;
use crate::stream::generation::{Layout, coefficients_len};
use crate::wire::{Message, PacketHeader, Pull, Ranks, Status, TruncatedSeq};

/// A packet that is due.
#[derive(Clone, Copy)]
pub(super) struct Due {
    pub conn: ConnectionId,
    pub seq: u32,
    /// The pull's id, or 0 for a push.
    pub request_id: u8,
    /// How many more will follow it.
    pub left: u8,
}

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
        let coefficients = &draw_weights(layout, rng)[..layout.shape.blocks()];
        let to = status.write_coded(&header(layout, true, coefficients.len()), to);
        let (field, payload) = make_room(layout, to);
        write_coefficients(layout, coefficients, field);
        encode(layout.shape, blocks, coefficients, payload);
        return Some((layout, true));
    }

    let PartialGeneration { layout, decoder, rows } =
        source.partial(due.seq).filter(|mix| mix.rows != 0)?;
    let mut weights = draw_weights(layout, rng);
    for (row, weight) in weights.iter_mut().enumerate() {
        *weight *= (rows >> row & 1) as u8;
    }
    let to = status.write_coded(&header(layout, false, rows.count_ones() as usize), to);
    let (field, payload) = make_room(layout, to);
    let coefficients = &mut [0; MAX_BLOCKS][..layout.shape.blocks()];
    decoder.recode(&weights[..decoder.rank()], coefficients, payload);
    write_coefficients(layout, coefficients, field);
    Some((layout, false))
}

/// None is zero, which with one row would make an empty packet.
#[inline]
fn draw_weights(layout: Layout, rng: &mut impl RngCore) -> [u8; MAX_BLOCKS] {
    let mut random = [0; MAX_BLOCKS];
    rng.fill_bytes(&mut random);
    if layout.small_mtu { random.map(subfield::nonzero) } else { random.map(|it| it.max(1)) }
}

/// The room in a message for the coefficients and for the payload.
#[inline]
fn make_room(layout: Layout, to: &mut Message) -> (&mut [u8], &mut [u8]) {
    let len = coefficients_len(layout.shape.blocks(), layout.small_mtu);
    to.extend(len + layout.shape.block_len()).split_at_mut(len)
}

#[inline]
fn write_coefficients(layout: Layout, coefficients: &[u8], field: &mut [u8]) {
    match layout.small_mtu {
        true => subfield::pack(coefficients, field),
        false => field.copy_from_slice(coefficients),
    }
}
