//! Divides an origin's one random seed among its parts.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub(super) struct Randomness {
    pub stream: StreamRandomness,
    pub frontend: [u8; 32],
    pub copy: [u8; 32],
}

pub(super) struct StreamRandomness {
    pub first_seeder: [u8; 32],
    pub failover: u64,
    pub epochs: ChaCha8Rng,
}

impl Randomness {
    /// A change to the order of these draws changes every simulated run.
    pub fn draw(seed: [u8; 32], has_partner: bool) -> Self {
        let mut rng = ChaCha8Rng::from_seed(seed);
        let first_seeder = rng.random();
        let failover = if has_partner { rng.random() } else { 0 };
        let frontend = rng.random();
        let copy = blake3::derive_key("swarmcast copier", &seed);
        Self { stream: StreamRandomness { first_seeder, failover, epochs: rng }, frontend, copy }
    }
}
