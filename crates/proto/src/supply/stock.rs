//! What a node has to give, and coding a packet from it.

use rand::RngCore;
use swarmcast_codec::{Decoder, MAX_BLOCKS, encode};

use super::waves::Due;
use crate::generation::Layout;
use crate::window::Window;
use crate::wire::{Label, Message, ShortSeq, Status};

/// A partly received generation.
pub(crate) struct Mix<'a> {
    pub layout: Layout,
    pub decoder: &'a Decoder,
    /// The rows that may be passed on, one bit each.
    pub rows: u32,
}

/// The generations that a node can send from.
pub(crate) trait Stock {
    /// Those that it has verified.
    fn window(&self) -> &Window;
    /// One that it is still receiving.
    fn partial(&self, seq: u32) -> Option<Mix<'_>>;
}

impl Stock for Window {
    fn window(&self) -> &Window {
        self
    }

    fn partial(&self, _: u32) -> Option<Mix<'_>> {
        None
    }
}

/// Writes a fresh random combination of all that `stock` holds of the generation that is `due`.
/// Returns its layout and whether it was verified, or `None` if nothing is held.
#[inline]
pub(super) fn code(
    due: &Due,
    status: &Status,
    stock: &impl Stock,
    rng: &mut impl RngCore,
    to: &mut Message,
) -> Option<(Layout, bool)> {
    let mut weights = [0; MAX_BLOCKS];
    rng.fill_bytes(&mut weights);
    // With one row, a zero weight would make an empty packet.
    weights = weights.map(|weight| weight.max(1));

    let label = |layout: Layout, verified| Label {
        seq: ShortSeq::of(due.seq),
        len: layout.len,
        narrow: layout.narrow,
        verified,
        ticket: due.ticket,
        left: due.left,
    };
    if let Some(generation) = stock.window().generation(due.seq) {
        let (layout, blocks) = generation.blocks()?;
        let coefficients = &weights[..layout.shape.blocks()];
        let payload = status
            .write_coded(&label(layout, true), to)
            .bytes(coefficients)
            .extend(layout.shape.block_len());
        encode(layout.shape, blocks, coefficients, payload);
        return Some((layout, true));
    }

    let Mix { layout, decoder, rows } = stock.partial(due.seq).filter(|mix| mix.rows != 0)?;
    for (row, weight) in weights.iter_mut().enumerate() {
        *weight *= (rows >> row & 1) as u8;
    }
    let packet = status
        .write_coded(&label(layout, false), to)
        .extend(layout.shape.blocks() + layout.shape.block_len());
    let (coefficients, payload) = packet.split_at_mut(layout.shape.blocks());
    decoder.recode(&weights[..decoder.rank()], coefficients, payload);
    Some((layout, false))
}
