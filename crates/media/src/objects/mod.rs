//! Named objects, such as the segments of an HLS stream, carried as one stream of bytes.
//!
//! The stream is a run of boxes with MP4's header. It is cut into generations and signed like any
//! other, so the protocol knows nothing of names. `docs/spec/hls.md` gives the format. See journal 203.

mod items;
mod jumps;
mod label;
mod leads;
mod listings;
mod pacer;
mod placed;
mod reader;
mod recording;
#[cfg(any(test, feature = "samples"))]
pub mod samples;
mod saved;
mod segment;
mod span;
#[cfg(test)]
mod tests;
mod timeline;

use std::time::Duration;

pub use self::items::{Item, ItemReader, Piece};
pub use self::jumps::{Jump, JumpKind};
pub use self::label::Label;
pub use self::listings::Listings;
pub use self::pacer::{Pacer, Variant};
pub use self::reader::is_object_stream;
pub use self::recording::RecordingReader;
pub use self::span::{Reading, Span};
pub use self::timeline::Timeline;
use crate::mp4::boxes;

const LADDER: &boxes::FourCc = b"hlsl";
const ROOT: &boxes::FourCc = b"hlsr";
const HEADING: &boxes::FourCc = b"hlsi";
const PIECE: &boxes::FourCc = b"hlsp";

/// A segment or a partial segment, byte for byte as its server gave it.
#[derive(Clone, Debug)]
pub struct Object {
    /// What a player will ask for it by. At most [`Self::MAX_NAME_BYTES`] long.
    pub name: String,
    /// Tells it from another object that has had the same name.
    pub digest: [u8; 8],
    /// How long it plays for.
    pub duration: Duration,
    /// At most [`Self::MAX_BYTES`].
    pub bytes: Vec<u8>,
    /// The id and the bytes of its initialisation section, if it has one. Only an export needs them.
    /// The bytes are empty if they could not be had, and a later object may then bring them.
    pub init: Option<([u8; 8], Vec<u8>)>,
}

impl Object {
    /// Every piece repeats the name, so a longer one would waste the swarm's upload.
    pub const MAX_NAME_BYTES: usize = 255;
    /// Ten seconds at 25 Mbit/s.
    pub const MAX_BYTES: usize = 32 << 20;

    /// Its initialisation section, or nothing.
    pub fn init_bytes(&self) -> &[u8] {
        self.init.as_ref().map_or(&[], |(_, bytes)| bytes)
    }

    /// The box that carries `len` bytes from `offset`. It can be understood without any other.
    fn piece(&self, offset: usize, len: usize) -> Vec<u8> {
        let place = boxes::words(&[self.bytes.len() as u32, offset as u32]);
        let name = self.name.as_bytes();
        let bytes = &self.bytes[offset..][..len];
        boxes::write(PIECE, &[&self.digest, &place, &[name.len() as u8], name, bytes])
    }
}

/// The box with which every keyframe begins: each rendition's `BANDWIDTH`.
fn ladder(variants: &[Variant]) -> Vec<u8> {
    let bandwidths: Vec<_> = variants.iter().map(|variant| variant.bandwidth).collect();
    boxes::write(LADDER, &[&boxes::words(&bandwidths)])
}
