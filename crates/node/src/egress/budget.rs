//! The one budget for all that strangers can make a node send. See journal 70.
//!
//! The more that a kind of traffic or an IP prefix has used lately, the fuller the bucket must be
//! before it may draw again. So a heavy user gets what the others leave, and competing ones get
//! equal shares. With no competition, one prefix may use as much as many could, as a carrier's NAT must.

use std::hash::BuildHasher;
use std::net::SocketAddr;

use swarmcast_proto::token_bucket::TokenBucket;
use swarmcast_proto::{Instant, IpPrefix, Rate, TimeDelta};

use super::counter_hasher::CounterHasher;

const BURST_S: f64 = 0.04;
/// Three full packets.
const MIN_BURST_BYTES: f64 = 4_500.0;
/// A share of the burst. Acknowledgements are paid for late, so honest callers leave small debts too.
const TOLERATED_DEBT: f64 = 0.5;
/// Prefixes are hashed into this many counters. Those that collide share one.
const COUNTERS: usize = 4_096;
const METERS_PER_PREFIX: usize = 3;
/// Within a class, a prefix's own use counts this much extra, so light users displace heavy ones.
const PREFIX_WEIGHT: f64 = 1.0 / 8.0;
/// A prefix stops short of its class's ceiling by this share of the budget, times the root of its
/// own share. Lighter ones get the difference, and so push it further down. See journal 183.
const CEILING_MARGIN: f64 = 0.03;
/// A prefix with less than this share of its class is light. One browser's page can be much of a class.
const LIGHT_SHARE: f64 = 0.6;
/// A prefix that has had this share of the budget is named to the threads, and for this long.
const NAMED_SHARE: f64 = 0.05;
const NAMED_TIME: TimeDelta = TimeDelta::secs(1);
const MOST_NAMED: usize = 24;

/// A kind of traffic that strangers can cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Objects for the broadcaster's own cache. Up to its allowance, only the stream comes before it.
    Edge,
    /// Whatever else that cache asks for. Strangers can make it ask, so its prefix is not to blame.
    Proxied,
    /// Objects, and a lease holder's WebSocket. Up to the leases of its prefix, only the stream comes before it.
    Leased,
    /// The player's files.
    Download,
    /// All else on a TCP connection, and the offers and answers that it has us relay.
    Signalling,
    /// The kernel's SYN-ACKs and resets, to segments that never led to a connection.
    Unconnected,
    /// Replies to STUN binding requests.
    Stun,
    /// A data channel's own packets: ICE checks, the DTLS handshake and SCTP's control chunks.
    Channel,
    /// Replies on an encoder's UDP port, to callers that have not proved the key.
    Caller,
    /// The tracker's replies over UDP.
    Tracker,
}

impl Class {
    const COUNT: usize = Self::Tracker as usize + 1;

    /// The share of the budget at which the class, or any one prefix, can draw no more for it.
    fn ceiling(self) -> f64 {
        match self {
            Self::Unconnected | Self::Caller => 0.3,
            Self::Tracker => 0.5,
            Self::Download | Self::Leased | Self::Edge | Self::Proxied => 0.8,
            Self::Signalling | Self::Stun | Self::Channel => 0.9,
        }
    }

    /// Which of a prefix's meters it counts in. One that is busy downloading must still be able to
    /// connect and signal, and forged sources must not use up a real prefix's share of TCP.
    fn meter(self) -> usize {
        match self {
            Self::Download | Self::Leased => 0,
            Self::Signalling => 1,
            _ => 2,
        }
    }
}

/// Whose share some bytes count against.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Account {
    pub class: Class,
    /// `None` if the source is unknown, or on a private network.
    pub prefix: Option<IpPrefix>,
}

impl Account {
    pub fn new(class: Class, peer: SocketAddr) -> Self {
        Self::of_prefix(class, IpPrefix::of(peer))
    }

    pub fn of_prefix(class: Class, prefix: Option<IpPrefix>) -> Self {
        Self { class, prefix: prefix.filter(|_| !matches!(class, Class::Edge | Class::Proxied)) }
    }

    pub fn as_signalling(self) -> Self {
        Self { class: Class::Signalling, ..self }
    }

    pub fn anonymous(class: Class) -> Self {
        Self { class, prefix: None }
    }
}

/// An exponentially weighted rate, in bytes a second, with a time constant of one second.
#[derive(Clone, Copy, Default)]
pub(crate) struct RateMeter {
    rate: f64,
    at: Instant,
}

impl RateMeter {
    pub fn read(&self, now: Instant) -> f64 {
        self.rate * (self.at - now).as_secs_f64().min(0.0).exp()
    }

    pub fn add(&mut self, now: Instant, bytes: usize) {
        *self = Self { rate: self.read(now) + bytes as f64, at: now.max(self.at) };
    }
}

/// What the player's files have taken lately, and the most that they may.
#[derive(Clone, Copy)]
pub(crate) struct Downloads {
    pub used: Rate,
    pub allowed: Rate,
}

pub(super) struct Budget {
    per_sec: f64,
    burst_s: f64,
    bucket: TokenBucket,
    classes: [RateMeter; Class::COUNT],
    prefixes: Vec<RateMeter>,
    /// The heavy prefixes, each with when it ceases to count as one.
    heavy: Vec<(IpPrefix, Instant)>,
    /// Secret, so that nobody can aim at another's counter.
    hasher: CounterHasher,
}

impl Budget {
    pub fn new(rate: Rate, now: Instant) -> Self {
        let mut budget = Self {
            per_sec: 0.0,
            burst_s: BURST_S,
            bucket: TokenBucket::empty(0.0, 0.0, now),
            classes: Default::default(),
            prefixes: vec![RateMeter::default(); METERS_PER_PREFIX * COUNTERS],
            heavy: Vec::new(),
            hasher: CounterHasher::default(),
        };
        budget.set_rate(now, rate);
        budget
    }

    /// For a node with no cap, which may have a longer burst, and have it at once.
    pub fn full(rate: Rate, burst_s: f64, now: Instant) -> Self {
        let mut budget = Self { burst_s, ..Self::new(rate, now) };
        budget.set_rate(now, rate);
        budget.bucket.add(f64::INFINITY);
        budget
    }

    pub fn set_rate(&mut self, now: Instant, rate: Rate) {
        self.per_sec = rate.as_bytes_per_sec().max(1) as f64;
        self.bucket.set_rate(now, self.per_sec, (self.per_sec * self.burst_s).max(MIN_BURST_BYTES));
    }

    pub fn downloads(&self, now: Instant) -> Downloads {
        let used = self.classes[Class::Download as usize].read(now);
        let [used, allowed] = [used, self.per_sec * Class::Download.ceiling()]
            .map(|bytes| Rate::bytes_per_sec(bytes as u64));
        Downloads { used, allowed }
    }

    fn counter(&self, Account { class, prefix }: Account) -> Option<usize> {
        let hash = self.hasher.hash_one(prefix?) as usize;
        Some(hash % COUNTERS * METERS_PER_PREFIX + class.meter())
    }

    /// The share of the budget that the account's prefix has used lately.
    pub fn prefix_share(&self, now: Instant, account: Account) -> f64 {
        self.counter(account).map_or(0.0, |index| self.prefixes[index].read(now) / self.per_sec)
    }

    /// From 0 for an account that has used nothing lately, to 1 for one at its ceiling.
    pub fn load(&self, now: Instant, account: Account) -> f64 {
        let class = self.classes[account.class as usize].read(now) / self.per_sec;
        let prefix = self.prefix_share(now, account);
        let (used, ceiling) = (class.max(prefix), account.class.ceiling());
        if used + CEILING_MARGIN * prefix.sqrt() >= ceiling {
            return 1.0;
        }
        let load = ((used + prefix * PREFIX_WEIGHT) / ceiling).min(1.0_f64.next_down());
        // A prefix that has not had most of its class goes well ahead of one that has.
        let is_light = account.prefix.is_some() && prefix < class * LIGHT_SHARE;
        if is_light { load / 2.0 } else { load }
    }

    /// Whether an account with this [load](Self::load) may draw `bytes`.
    pub fn allows(&mut self, now: Instant, load: f64, bytes: usize) -> bool {
        load < 1.0 && self.bucket.has(now, bytes, load * 0.75)
    }

    pub fn is_in_debt(&mut self, now: Instant) -> bool {
        self.bucket.debt(now) > TOLERATED_DEBT
    }

    pub fn spend(&mut self, now: Instant, account: Account, bytes: usize) {
        self.bucket.charge(now, bytes);
        self.classes[account.class as usize].add(now, bytes);
        self.count_against_prefix(now, account, bytes);
    }

    pub fn count_against_prefix(&mut self, now: Instant, account: Account, bytes: usize) {
        let Some((index, prefix)) = self.counter(account).zip(account.prefix) else { return };
        self.prefixes[index].add(now, bytes);
        if self.prefixes[index].rate > self.per_sec * NAMED_SHARE {
            self.heavy.retain(|&(other, until)| other != prefix && now < until);
            self.heavy.truncate(MOST_NAMED - 1);
            self.heavy.push((prefix, now + NAMED_TIME));
        }
    }

    /// The prefixes that have had much of the budget lately, unless they are too many to name.
    pub fn heavy_prefixes(&mut self, now: Instant) -> Option<Vec<IpPrefix>> {
        self.heavy.retain(|&(_, until)| now < until);
        (self.heavy.len() < MOST_NAMED).then(|| self.heavy.iter().map(|it| it.0).collect())
    }
}
