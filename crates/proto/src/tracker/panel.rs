//! Counting a large audience of tabs without a socket to each. See `journal/96-one-websocket.md`.
//!
//! A panel of tabs goes on announcing. Every other tab stops once it is no longer a newcomer, and
//! from then on is taken to fare as one member does, drawn by lot, and to stay for as long. Surveys
//! call that hot-deck imputation. A prefix has one seat at most, so it still has one vote.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use rand::Rng;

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
    seat: Principal,
}

struct Member {
    address: SocketAddr,
    heard: Instant,
    followers: Vec<SocketAddr>,
}

pub(super) struct Panel {
    params: &'static DiscoveryParams,
    members: BTreeMap<Principal, Member>,
    followers: BTreeMap<SocketAddr, Follower>,
}

impl Panel {
    pub fn new(params: &'static DiscoveryParams) -> Self {
        Self { params, members: BTreeMap::new(), followers: BTreeMap::new() }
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
        let prefix = Principal::of(address);
        if self.members.len() < self.params.panel_size {
            self.members.entry(prefix).or_insert(Member { address, heard: now, followers: vec![] });
        }
        if let Some(member) = self.members.get_mut(&prefix).filter(|it| it.address == address) {
            member.heard = now;
            return true;
        }
        if tabs <= self.params.panel_size {
            return true;
        }
        let nth = rng.random_range(0..self.members.len().max(1) as u32) as usize;
        if let Some((&seat, member)) = self.members.iter_mut().nth(nth)
            && member.followers.len() < MAX_FOLLOWERS
        {
            member.followers.push(address);
            self.followers.insert(address, Follower { address, header, seat });
        }
        false
    }

    /// Those whom `address` stands for.
    pub fn followers(&self, address: SocketAddr) -> impl Iterator<Item = &Follower> {
        let member = self.members.get(&Principal::of(address)).filter(|it| it.address == address);
        member.into_iter().flat_map(|it| &it.followers).filter_map(|it| self.followers.get(it))
    }

    /// A tab has been sent away.
    pub fn remove(&mut self, address: SocketAddr) {
        if let Some(Follower { seat, .. }) = self.followers.remove(&address)
            && let Some(member) = self.members.get_mut(&seat)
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
