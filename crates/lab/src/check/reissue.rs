//! No generation number is ever issued again with other content.

use std::collections::HashMap;

use swarmcast_proto::GenerationId;

use crate::observation::Fingerprint;

/// Remembers everything that the origin issued, whatever became of its disk.
#[derive(Clone, Debug, Default)]
pub struct Reissue {
    issued: HashMap<GenerationId, (u32, Fingerprint)>,
}

impl Reissue {
    /// Whether issuing these `len` bytes as `id` keeps the promise.
    pub fn admits(&mut self, id: GenerationId, len: u32, bytes: Fingerprint) -> bool {
        *self.issued.entry(id).or_insert((len, bytes)) == (len, bytes)
    }
}
