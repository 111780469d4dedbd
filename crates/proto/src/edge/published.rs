//! What those who grant leases are told of each generation. It holds none of the video.

use crate::wire::ObjectKeys;
use crate::{Manifest, Rate};

/// What a rendition's leases are counted by. Its lanes are counted by the same.
#[derive(Clone, Copy, Default)]
pub(crate) struct Price {
    pub rate: Rate,
    /// The share by which the stream is expected to exceed that. Newcomers must leave room for it.
    pub excess: f64,
    /// A lease that refills more slowly than this certainly does not carry the stream.
    pub least: Rate,
}

/// Which objects a rendition has.
#[derive(Clone, Copy)]
pub(crate) struct ObjectIndex {
    /// The number of the next object.
    pub end: u32,
    pub keys: ObjectKeys,
}

/// A generation that is durable, and how its rendition stands after it.
pub(crate) struct Published {
    pub manifest: Manifest,
    pub price: Price,
    pub objects: ObjectIndex,
    pub completes_object: bool,
}
