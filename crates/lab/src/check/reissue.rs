//! No generation number is ever issued again with other content.

use std::collections::HashMap;

use swarmcast_proto::GenerationNumber;

use crate::observation::Fingerprint;

/// Remembers everything that either origin issued, whatever became of its disk.
#[derive(Clone, Debug, Default)]
pub struct Reissue {
    issued: HashMap<GenerationNumber, (u32, Fingerprint)>,
}

impl Reissue {
    /// Whether issuing these `len` bytes under this whole `number` keeps the promise.
    pub fn admits(&mut self, number: GenerationNumber, len: u32, bytes: Fingerprint) -> bool {
        *self.issued.entry(number).or_insert((len, bytes)) == (len, bytes)
    }
}
