//! What a simulator may stand in for. Only the `simulation` feature gives access to it, and no
//! product turns that on.

use std::ops::Range;

use crate::edge::object::records;
pub use crate::fidelity::{Fidelity, Signatures};
pub use crate::viewer::scripted::{ScriptedAction, ScriptedViewer};

/// How many bytes `range` of an `object` would be if its blocks were whole.
pub fn object_len(object: &[u8], range: Range<usize>) -> usize {
    let mut end = 0;
    let omitted = records(object).filter_map(|(manifest, blocks)| {
        end += manifest.encoded_len() + blocks.len();
        let within = range.end.min(end).saturating_sub(range.start.max(end - blocks.len()));
        let layout = manifest.layout()?;
        Some(within / layout.shape.block_len() * usize::from(layout.omitted))
    });
    omitted.sum::<usize>() + range.len()
}
