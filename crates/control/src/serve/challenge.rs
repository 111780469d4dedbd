//! Tells a call that was made just now from a recording of one.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};
use swarmcast_node::fresh_seed;
use swarmcast_proto::Instant;

/// Longer than the slowest call takes.
const LIFETIME_MS: i64 = 30_000;

/// An answer brings one, and the caller shows it in its next calls.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Challenge {
    run: u64,
    issued_ms: i64,
}

pub struct Challenger {
    /// It differs in each run of the server.
    run: u64,
    /// The ids of the calls that were accepted, with the times of their challenges.
    seen: BTreeMap<Vec<u8>, i64>,
}

impl Challenger {
    pub fn new() -> io::Result<Self> {
        let run = u64::from_le_bytes(*fresh_seed()?.first_chunk().expect("a seed has 32 bytes"));
        Ok(Self { run, seen: BTreeMap::new() })
    }

    pub fn issue(&self, now: Instant) -> Challenge {
        Challenge { run: self.run, issued_ms: (now - Instant::ZERO).as_millis() }
    }

    /// Whether the sealed call with this `id`, which `shows` that, is recent and has not come before.
    pub fn accept(&mut self, now: Instant, id: &[u8], shows: Option<Challenge>) -> bool {
        let oldest_ms = self.issue(now).issued_ms - LIFETIME_MS;
        self.seen.retain(|_, issued_ms| *issued_ms >= oldest_ms);
        let recent = shows.filter(|it| it.run == self.run && it.issued_ms >= oldest_ms);
        recent.is_some_and(|it| self.seen.insert(id.into(), it.issued_ms).is_none())
    }
}
