//! A tracker's one defence against overload. See journals 21 and 93.
//!
//! Over seconds, it measures a [`Load`], which decides how much each request gets. Over milliseconds,
//! it ignores what a token bucket cannot pay for. The higher a request's priority the deeper it may draw
//! on that, so a flood gets only what those above it leave, and with no flood nobody is held back.

use std::net::SocketAddr;

use super::client_profile::ClientProfile;
use super::load::Load;
use crate::params::ShedderParams;
use crate::prefix::IpPrefix;
use crate::token_bucket::TokenBucket;
use crate::tuning::TICK;
use crate::wire::Message;
use crate::{Instant, Rate, TimeDelta};

/// The budget may be saved up for this share of a second.
const BURST_S: f32 = 0.025;
/// Each priority may draw at least this much deeper than the last: more than any one answer takes.
const LEAST_STEP_BYTES: f32 = 2_000.0;
/// Each prefix is counted in two of this many cells, as in a count-min sketch.
const CELLS: usize = 4_096;
/// Any answer counts against its prefix's share as this many bytes, besides its own.
const ANSWER_BYTES: f32 = 300.0;
/// What is left of the counts after each tick, so that "recent" is the last 0.8 s.
const FADE: f32 = 0.875;
/// Room to remember who was ignored: for about a second, in a flood of 50,000 a second.
const IGNORED: usize = 1 << 17;
/// Callers who have not proved their addresses get this share of `greedy_load`. An honest crowd does prove them.
const UNPROVEN_SHARE: f64 = 0.7;
/// How long a whole audience is given to ask for the time.
const EVERYONE_ASKS_FOR: TimeDelta = TimeDelta::secs(10);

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

/// A rate of bytes, averaged over about eight ticks.
#[derive(Default)]
struct Meter {
    bytes: u64,
    rate: Rate,
}

impl Meter {
    fn tick(&mut self) {
        let latest = Rate::of(std::mem::take(&mut self.bytes), TICK).as_bytes_per_sec();
        self.rate = Rate::bytes_per_sec((7 * self.rate.as_bytes_per_sec() + latest) / 8);
    }
}

pub(super) struct LoadShedder {
    params: &'static ShedderParams,
    /// For its own messages.
    pub budget: Rate,
    /// At the origin, what the stream can spare for those and for what the driver adds to them.
    pub spare: Option<Rate>,
    /// The part of what the driver sends that goes to leases and cache fills, and so is not out of that.
    pub promised: Rate,
    pub has_quick_starts: bool,
    /// Until then a prefix beyond its share goes last, but is not ignored while the budget lasts.
    lenient_until: Instant,
    tokens: TokenBucket,
    own: Meter,
    /// The part of that which went to native viewers, outside the driver's budget for browsers.
    by_udp: Meter,
    total: Meter,
    /// The cost of proven requests that were within their prefixes' shares.
    proven: Meter,
    /// Recent bytes of answers within their shares, by prefix.
    favoured: Vec<f32>,
    /// Fingerprints of unproven addresses that got no answer. Empty until one does not.
    ignored: Vec<u16>,
    key: [u8; 32],
}

impl LoadShedder {
    pub fn new(params: &'static ShedderParams, budget: Rate, key: [u8; 32], now: Instant) -> Self {
        Self {
            params,
            budget,
            spare: None,
            promised: Rate::ZERO,
            has_quick_starts: false,
            lenient_until: now,
            tokens: TokenBucket::new(0.0, now),
            own: Meter::default(),
            by_udp: Meter::default(),
            total: Meter::default(),
            proven: Meter::default(),
            favoured: vec![0.0; 2 * CELLS],
            ignored: Vec::new(),
            key,
        }
    }

    pub fn load(&self) -> Load {
        let spare = self.spare.unwrap_or(self.budget);
        let used = self.total.rate.less(self.promised).ratio(spare);
        let proven = self.proven.rate.ratio(self.budget.min(spare));
        let level =
            used.max(self.own.rate.ratio(self.budget)).min(self.params.flood_factor * proven);
        Load {
            params: self.params,
            budget: self.budget,
            spare,
            level,
            used,
            has_quick_starts: self.has_quick_starts,
        }
    }

    /// What has been sent lately.
    pub fn egress(&self) -> Rate {
        self.total.rate
    }

    pub fn udp_egress(&self) -> Rate {
        self.by_udp.rate
    }

    /// Keyed, so that nobody can aim at another's cell.
    fn hash(&self, bytes: &[u8]) -> usize {
        let hash = blake3::keyed_hash(&self.key, bytes);
        u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")) as usize
    }

    /// The allowance, and how much deeper each priority may draw on it.
    fn level_and_step(&mut self, now: Instant) -> (f32, f32) {
        let per_sec = self.budget.as_bytes_per_sec() as f32;
        let level = self.tokens.fill(now, per_sec, per_sec * BURST_S);
        (level, (per_sec * BURST_S / 2.0).max(LEAST_STEP_BYTES))
    }

    /// Every viewer is about to ask for the time, and plays nothing until it is answered. A prefix
    /// that asks much is then more likely a carrier's than an attacker's.
    pub fn expect_everyone(&mut self, now: Instant) {
        self.lenient_until = now + EVERYONE_ASKS_FOR;
    }

    /// The caller's priority, if it is to be answered. Those that are not will ask again.
    pub fn admit(&mut self, now: Instant, from: SocketAddr, proven: bool) -> Option<Priority> {
        let (level, step) = self.level_and_step(now);
        let claim = match proven {
            true => Priority::Proven,
            false if level >= 0.0 => Priority::Stranger,
            false if self.was_ignored(from) => Priority::Persistent,
            false => return None,
        };
        let cells = self.cells(from, proven);
        let share = self.budget.scaled(self.params.prefix_share).as_bytes_per_sec();
        let fair = self.params.prefix_bytes + share as f32;
        let greedy =
            cells.is_some_and(|cells| cells.iter().all(|&cell| self.favoured[cell] >= fair));
        let limit = self.params.greedy_load * if proven { 1.0 } else { UNPROVEN_SHARE };
        let is_busy = self.own.rate.ratio(self.budget) > limit;
        if greedy && is_busy && self.spare.is_some() && now >= self.lenient_until {
            return None;
        }
        let priority = if greedy { Priority::Stranger } else { claim };
        // To ignore a caller saves nothing if its next handshake costs more than the answer.
        let is_cheap_to_ignore = ClientProfile::of(from).handshake_bytes < ANSWER_BYTES as usize;
        if level < -step * f32::from(priority as u8) && (greedy || is_cheap_to_ignore) {
            return None;
        }
        for cell in cells.filter(|_| !greedy).into_iter().flatten() {
            self.favoured[cell] += ANSWER_BYTES;
        }
        Some(priority)
    }

    /// Forged sources are counted apart, so that they cannot use up a prefix's proven share.
    fn cells(&self, from: SocketAddr, proven: bool) -> Option<[usize; 2]> {
        let hash = self.hash(&IpPrefix::of(from)?.0);
        Some([hash, hash / CELLS].map(|hash| hash % CELLS * 2 + usize::from(proven)))
    }

    /// Notes that `from` has called while the budget was short, and says if it had before.
    fn was_ignored(&mut self, from: SocketAddr) -> bool {
        let hash = self.hash(Message::default().field(&from));
        self.ignored.resize(IGNORED, 0);
        let fingerprint = (hash / IGNORED) as u16 + 1;
        std::mem::replace(&mut self.ignored[hash % IGNORED], fingerprint) == fingerprint
    }

    /// The tracker has sent a message.
    pub fn spend(&mut self, to: SocketAddr, bytes: usize) {
        self.by_udp.bytes += if ClientProfile::of(to).holds_socket() { 0 } else { bytes as u64 };
        self.tokens.take(bytes as f32);
        self.own.bytes += bytes as u64;
        self.total.bytes += bytes as u64;
    }

    /// The driver has sent bytes of its own, which it rations itself.
    pub fn note_overhead(&mut self, bytes: u64) {
        self.total.bytes += bytes;
    }

    /// Notes what a request has cost in our `own` bytes, and will cost in the `driver`'s.
    pub fn attribute(&mut self, from: SocketAddr, priority: Priority, own: usize, driver: usize) {
        if priority >= Priority::Proven {
            self.proven.bytes += (own + driver) as u64;
            self.cells(from, true)
                .into_iter()
                .flatten()
                .for_each(|cell| self.favoured[cell] += own as f32);
        }
    }

    pub fn tick(&mut self) {
        [&mut self.own, &mut self.by_udp, &mut self.total, &mut self.proven]
            .into_iter()
            .for_each(Meter::tick);
        for count in self.favoured.iter_mut() {
            // Left to fade, it would become a subnormal number, which is slow to multiply.
            *count = if *count < 0.1 { 0.0 } else { *count * FADE };
        }
    }
}
