//! Counting a large audience of tabs without a socket to each. See `journal/96-one-websocket.md`.
//!
//! A panel of tabs goes on announcing. Every other tab stops once it is no longer a newcomer, and
//! from then on is taken to fare as one member does, drawn by lot, and to stay for as long. Surveys
//! call that hot-deck imputation. A prefix has one member at most, so it still has one vote.
//! Members come from the prefixes with the lowest keyed hashes, so coming first gains nothing. See journal 152.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::net::SocketAddr;

use rand::Rng;
use siphasher::sip::SipHasher13;

use crate::params::DiscoveryParams;
use crate::prefix::Principal;
use crate::wire::RequestHeader;
use crate::{Instant, TimeDelta};

/// A member that has been silent this long has left, and was not just paused or cut off.
const ABSENCE: TimeDelta = TimeDelta::secs(45);
/// Bounds the work that one announcement causes.
const MAX_FOLLOWERS: usize = 4_096;

/// What a tab that no longer announces last said of itself.
#[derive(Clone, Copy)]
pub(super) struct Follower {
    pub address: SocketAddr,
    pub header: RequestHeader,
    key: u64,
}

struct Member {
    address: SocketAddr,
    heard: Instant,
    followers: Vec<SocketAddr>,
}

pub(super) struct Panel {
    params: &'static DiscoveryParams,
    hasher: SipHasher13,
    /// By the hash of their prefix.
    members: BTreeMap<u64, Member>,
    followers: BTreeMap<SocketAddr, Follower>,
}

impl Panel {
    pub fn new(params: &'static DiscoveryParams, secret: [u8; 16]) -> Self {
        let hasher = SipHasher13::new_with_key(&secret);
        Self { params, hasher, members: BTreeMap::new(), followers: BTreeMap::new() }
    }

    fn key_of(&self, address: SocketAddr) -> u64 {
        let mut hasher = self.hasher;
        Principal::of(address).hash(&mut hasher);
        hasher.finish()
    }

    /// Makes `address` a member, if its prefix has none and the panel has room or a higher key.
    fn consider(&mut self, now: Instant, key: u64, address: SocketAddr) {
        if self.members.contains_key(&key) {
            return;
        }
        let mut followers = Vec::new();
        if self.members.len() >= self.params.panel_size {
            let Some(worst) = self.members.last_entry().filter(|it| *it.key() > key) else {
                return;
            };
            followers = worst.remove().followers;
        }
        for follower in &followers {
            self.followers.entry(*follower).and_modify(|it| it.key = key);
        }
        self.members.insert(key, Member { address, heard: now, followers });
    }

    /// Notes an announcement from a tab that is no newcomer, when there are `tabs` in all. Returns
    /// whether it is to go on announcing.
    pub fn keeps(
        &mut self,
        now: Instant,
        (address, header): (SocketAddr, RequestHeader),
        tabs: usize,
        rng: &mut impl Rng,
    ) -> bool {
        if let Some(follower) = self.followers.get_mut(&address) {
            follower.header = header;
            return false;
        }
        let own_key = self.key_of(address);
        self.consider(now, own_key, address);
        if let Some(member) = self.members.get_mut(&own_key).filter(|it| it.address == address) {
            member.heard = now;
            return true;
        }
        if tabs <= self.params.panel_size {
            return true;
        }
        let nth = rng.random_range(0..self.members.len().max(1) as u32) as usize;
        if let Some((&key, member)) = self.members.iter_mut().nth(nth)
            && member.followers.len() < MAX_FOLLOWERS
        {
            member.followers.push(address);
            self.followers.insert(address, Follower { address, header, key });
        }
        false
    }

    /// Those whom `address` stands for.
    pub fn followers(&self, address: SocketAddr) -> impl Iterator<Item = &Follower> {
        let member = self.members.get(&self.key_of(address)).filter(|it| it.address == address);
        member.into_iter().flat_map(|it| &it.followers).filter_map(|it| self.followers.get(it))
    }

    /// A tab has been sent away.
    pub fn remove(&mut self, address: SocketAddr) {
        if let Some(Follower { key, .. }) = self.followers.remove(&address)
            && let Some(member) = self.members.get_mut(&key)
        {
            member.followers.retain(|&it| it != address);
        }
    }

    pub fn tick(&mut self, now: Instant) {
        self.members.retain(|_, member| {
            let has_left = now - member.heard > ABSENCE;
            member
                .followers
                .iter()
                .filter(|_| has_left)
                .for_each(|it| _ = self.followers.remove(it));
            !has_left
        });
    }
}
