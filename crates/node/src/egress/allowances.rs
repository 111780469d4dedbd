//! Bytes that have been promised, and so go ahead of strangers': the edge's copy of the stream, and
//! the leases that viewers hold on the origin's own port. See journal 181.
//!
//! Whoever has once had a lease knows the objects' names, so a request proves nothing. An allowance
//! therefore belongs to the prefix from which the lease was taken, and only that prefix can use it up.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;

use swarmcast_proto::token_bucket::TokenBucket;
use swarmcast_proto::{Instant, IpPrefix, Rate};

use super::budget::{Account, Class};

/// An allowance may be saved up for this many seconds, since objects are fetched whole.
const BURST_S: f64 = 2.0;

/// Someone who may have an allowance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Payee {
    Edge,
    /// The lease holders in one prefix, or on private networks.
    Holders(Option<IpPrefix>),
}

impl Payee {
    pub fn of(account: Account) -> Option<Self> {
        match account.class {
            Class::Edge => Some(Self::Edge),
            Class::Leased => Some(Self::Holders(account.prefix)),
            _ => None,
        }
    }
}

#[derive(Default)]
pub(super) struct Allowances {
    by_payee: HashMap<Payee, (Rate, TokenBucket)>,
    holders: HashSet<SocketAddr>,
}

impl Allowances {
    /// A new one starts empty, or a burst could be had again and again by taking a lease and giving it back.
    pub fn set(&mut self, now: Instant, payee: Payee, new: Rate) {
        let nothing = || (Rate::ZERO, TokenBucket::empty(0.0, 0.0, now));
        let (rate, bucket) = self.by_payee.entry(payee).or_insert_with(nothing);
        let per_sec = new.as_bytes_per_sec() as f64;
        bucket.set_rate(now, per_sec, per_sec * BURST_S);
        *rate = new;
    }

    /// Replaces all the leases, each of which is a holder's address and its rate.
    pub fn set_leases(&mut self, now: Instant, leases: impl Iterator<Item = (SocketAddr, Rate)>) {
        let mut totals = HashMap::new();
        self.holders.clear();
        for (holder, rate) in leases {
            self.holders.insert(holder);
            let total = totals.entry(Payee::Holders(IpPrefix::of(holder))).or_default();
            *total = rate + *total;
        }
        self.by_payee.retain(|payee, _| *payee == Payee::Edge || totals.contains_key(payee));
        totals.into_iter().for_each(|(payee, total)| self.set(now, payee, total));
    }

    pub fn is_holder(&self, address: SocketAddr) -> bool {
        self.holders.contains(&address)
    }

    pub fn rate(&self, payee: Payee) -> Rate {
        self.by_payee.get(&payee).map_or(Rate::ZERO, |(rate, _)| *rate)
    }

    /// The account's allowance, if it has one that covers `bytes`.
    pub fn covering(
        &mut self,
        now: Instant,
        account: Account,
        bytes: usize,
    ) -> Option<&mut TokenBucket> {
        let (_, bucket) = self.by_payee.get_mut(&Payee::of(account)?)?;
        bucket.has(now, bytes, 0.0).then_some(bucket)
    }
}
