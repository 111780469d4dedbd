//! Whom a tracker answers when its budget cannot answer everyone. See `journal/21-open-internet.md`.
//!
//! There is one budget, and the better a caller's standing the deeper it may draw on it. So a flood
//! gets only what those above it leave, and with no flood nobody is held back.

use std::net::SocketAddr;

use crate::prefix::IpPrefix;
use crate::token_bucket::TokenBucket;
use crate::tuning::TICK;
use crate::wire::Message;
use crate::{Instant, Rate};

/// The budget may be saved up for this share of a second.
const BURST_S: f32 = 0.025;
/// Each standing may draw at least this much deeper than the last: more than any one answer takes.
const LEAST_STEP_BYTES: f32 = 2_000.0;
/// Prefixes are counted in this many cells. Those that share a cell share its allowance.
const CELLS: usize = 4_096;
/// A prefix's fair share is this many recent answers...
const FAIR_ANSWERS: f32 = 8.0;
/// ...and this part of them all.
const FAIR_SHARE: f32 = 1.0 / 64.0;
/// What is left of the counts after each tick, so that "recent" is the last 0.8 s.
const FADE: f32 = 0.875;
/// Room to remember who was ignored: for about a second, in a flood of 50,000 a second.
const IGNORED: usize = 1 << 17;

/// What a caller has shown, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// Nothing, or its prefix has had more than its share.
    Stranger,
    /// It has asked again after being ignored, which a flood from random sources does not.
    Persistent,
    /// It receives at its address.
    Proven,
    /// It has also shown the broadcaster's pass for a relay.
    Relay,
}

pub(super) struct LoadShedder {
    budget: Rate,
    pull_tokens: TokenBucket,
    /// Bytes sent since the last tick, and the smoothed rate before that.
    spent: u64,
    egress: Rate,
    /// Recent answers that went ahead of strangers, by prefix and in all.
    favoured: Vec<f32>,
    all_favoured: f32,
    /// Fingerprints of unproven addresses that got no answer. Empty until one does not.
    ignored: Vec<u16>,
    key: [u8; 32],
}

impl LoadShedder {
    pub fn new(budget: Rate, key: [u8; 32], now: Instant) -> Self {
        Self {
            budget,
            pull_tokens: TokenBucket::new(0.0, now),
            spent: 0,
            egress: Rate::ZERO,
            favoured: vec![0.0; CELLS],
            all_favoured: 0.0,
            ignored: Vec::new(),
            key,
        }
    }

    pub fn budget(&self) -> Rate {
        self.budget
    }

    /// What has been sent lately.
    pub fn egress(&self) -> Rate {
        self.egress
    }

    /// Keyed, so that nobody can aim at another's cell.
    fn hash(&self, bytes: &[u8]) -> usize {
        let hash = blake3::keyed_hash(&self.key, bytes);
        u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")) as usize
    }

    /// The allowance, and how much deeper each standing may draw on it.
    fn level_and_step(&mut self, now: Instant) -> (f32, f32) {
        let per_sec = self.budget.as_bytes_per_sec() as f32;
        let level = self.pull_tokens.fill(now, per_sec, per_sec * BURST_S);
        (level, (per_sec * BURST_S / 2.0).max(LEAST_STEP_BYTES))
    }

    /// The caller's standing, if it is to be answered. Those that are not will ask again.
    pub fn admit(&mut self, now: Instant, from: SocketAddr, proven: bool) -> Option<Priority> {
        let (level, step) = self.level_and_step(now);
        let claim = match proven {
            true => Priority::Proven,
            false if level >= 0.0 => return Some(Priority::Stranger),
            false if self.was_ignored(from) => Priority::Persistent,
            false => return None,
        };
        // Forged sources are counted apart, so that they cannot use up a prefix's proven share.
        let cell =
            IpPrefix::of(from).map(|prefix| (self.hash(&prefix.0) + usize::from(proven)) % CELLS);
        let fair = FAIR_ANSWERS + FAIR_SHARE * self.all_favoured;
        let greedy = cell.is_some_and(|cell| self.favoured[cell] >= fair);
        let priority = if greedy { Priority::Stranger } else { claim };
        if level < -step * f32::from(priority as u8) {
            return None;
        }
        if let Some(cell) = cell.filter(|_| !greedy) {
            self.favoured[cell] += 1.0;
            self.all_favoured += 1.0;
        }
        Some(priority)
    }

    /// Notes that `from` has called while the budget was short, and says if it had before.
    fn was_ignored(&mut self, from: SocketAddr) -> bool {
        let hash = self.hash(Message::default().field(&from));
        self.ignored.resize(IGNORED, 0);
        let address_hash = (hash / IGNORED) as u16 + 1;
        std::mem::replace(&mut self.ignored[hash % IGNORED], address_hash) == address_hash
    }

    pub fn spend(&mut self, bytes: usize) {
        self.pull_tokens.take(bytes as f32);
        self.spent += bytes as u64;
    }

    /// Counts the driver's own bytes towards [`Self::egress`]. The driver rations those itself.
    pub fn note_overhead(&mut self, bytes: u64) {
        self.spent += bytes;
    }

    /// Sets aside what the driver is going to send on account of an answer.
    pub fn set_aside(&mut self, bytes: usize) {
        self.pull_tokens.take(bytes as f32);
    }

    pub fn tick(&mut self) {
        let latest = Rate::of(std::mem::take(&mut self.spent), TICK);
        self.egress = Rate::bytes_per_sec(
            (7 * self.egress.as_bytes_per_sec() + latest.as_bytes_per_sec()) / 8,
        );
        for count in self.favoured.iter_mut().chain([&mut self.all_favoured]) {
            // Left to fade, it would become a subnormal number, which is slow to multiply.
            *count = if *count < 0.1 { 0.0 } else { *count * FADE };
        }
    }
}
