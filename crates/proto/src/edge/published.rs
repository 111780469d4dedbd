//! What those who grant leases are told of each generation. It holds none of the video.

use crate::wire::ObjectKeys;
use crate::{Manifest, Rate};

/// What a rendition's leases are counted by. Its lanes are counted by the same.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Price {
    pub rate: Rate,
    /// The share by which the stream is expected to exceed that. Newcomers must leave room for it.
    pub excess: f64,
    /// A lease that refills more slowly than this certainly does not carry the stream.
    pub least: Rate,
}

/// Which objects a rendition has.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct ObjectIndex {
    /// The first generation that is in no complete object.
    pub end: u32,
    #[serde(with = "crate::as_wire")]
    pub keys: ObjectKeys,
}

/// A generation that is durable, and how its rendition stands after it.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(crate) struct Published {
    #[serde(with = "crate::as_wire")]
    pub manifest: Manifest,
    pub price: Price,
    pub objects: ObjectIndex,
    pub completes_object: bool,
    /// It begins as MPEG-TS does, which at a keyframe tells the stream's container.
    pub is_like_ts: bool,
}
