//! Generations, and source blocks, that come over HTTP.

use swarmcast_codec::Decoder;

use super::{Outcome, Receiver};
use crate::Generation;
use crate::stream::generation::Layout;

impl Receiver {
    /// How many blocks generation `seq` lacks, if parents have sent some of it and it is not corrupt.
    pub fn lacking(&self, seq: u32) -> Option<(Layout, usize)> {
        let decoder = self.window.get(seq)?.decoder.as_ref()?;
        let is_useful = decoder.held() > 0 && decoder.missing() > 0 && !decoder.has_failed();
        is_useful.then(|| (decoder.layout(), decoder.missing()))
    }

    /// Generation `seq`, if what parents have sent and its `last_blocks` make it up. A source block
    /// is a coded packet with one coefficient. They are tried on a copy, so that nothing unverified
    /// from a cache is ever passed on.
    pub fn complete_with(&self, seq: u32, last_blocks: &[u8]) -> Option<Generation> {
        if let Some(generation) = self.cache.generation(seq) {
            return Some(generation.clone());
        }
        let held = self.window.get(seq)?.decoder.as_ref()?.mix().decoder;
        let (shape, mut decoder) = (held.shape(), Decoder::new(held.shape()));
        for (coefficients, payload) in (0..held.rank()).map(|index| held.row(index)) {
            decoder.absorb(coefficients, payload);
        }
        for (block, payload) in
            (0..shape.blocks()).rev().zip(last_blocks.rchunks_exact(shape.block_len()))
        {
            let unit: Vec<_> = (0..shape.blocks()).map(|index| u8::from(index == block)).collect();
            decoder.absorb(&unit, payload);
        }
        let mut blocks = vec![0; shape.len()];
        decoder.is_full().then(|| decoder.decode(&mut blocks))?;
        Generation::check(self.cache.manifest(seq)?, blocks)
    }

    /// Takes in a verified generation whose manifest it holds, and for which `bytes` were fetched.
    /// `None` if the swarm was first.
    pub fn on_fetched(&mut self, generation: Generation, bytes: usize) -> Option<Outcome> {
        let (seq, len) = (generation.id().seq, u64::from(generation.manifest().len));
        self.counters.received += bytes as u64;
        if self.cache.generation(seq).is_some() {
            self.counters.overshoot += bytes as u64;
            return None;
        }
        let pending = self.window.find(seq).map(|index| self.window.remove(index));
        let held = pending.and_then(|it| it.decoder).map_or(0, |decoder| decoder.held());
        self.counters.overshoot += (held + bytes as u64).saturating_sub(len);
        self.cache.add_generation(generation.clone());
        let began = generation.blocks().filter(|_| held == 0).map(|(it, _)| it.shape.blocks());
        Some(Outcome { seq, began, verified: Some(generation), ..Outcome::default() })
    }
}
