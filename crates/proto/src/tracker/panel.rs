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
use crate::{Instant, MAX_RENDITIONS, TimeDelta};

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
    /// The one that it watches.
    rendition: u8,
    followers: Vec<SocketAddr>,
    /// For each rendition's table, when its followers may next be entered there.
    next_imputation: [Instant; MAX_RENDITIONS],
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
    fn consider(&mut self, now: Instant, key: u64, address: SocketAddr, rendition: u8) {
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
        let next_imputation = [now; MAX_RENDITIONS];
        self.members
            .insert(key, Member { address, heard: now, rendition, followers, next_imputation });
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
        let rendition = header.screen.map_or(header.rendition, |it| it.rendition);
        self.consider(now, own_key, address, rendition);
        if let Some(member) = self.members.get_mut(&own_key).filter(|it| it.address == address) {
            (member.heard, member.rendition) = (now, rendition);
            return true;
        }
        if tabs <= self.params.panel_size {
            return true;
        }
        // Prefixes differ in size, so the panel's mix of renditions is not the audience's.
        let alike = self.members.values().filter(|it| it.rendition == rendition).count();
        let donors = if alike > 0 { alike } else { self.members.len() };
        let nth = rng.random_range(0..donors.max(1) as u32) as usize;
        let mut donors =
            self.members.iter_mut().filter(|(_, it)| alike == 0 || it.rendition == rendition);
        if let Some((&key, member)) = donors.nth(nth)
            && member.followers.len() < MAX_FOLLOWERS
        {
            member.followers.push(address);
            self.followers.insert(address, Follower { address, header, key });
        }
        false
    }

    /// Those whom `address` stands for, if it is time to enter them in the table of this `rendition`.
    /// A member chooses how often it announces, so this is what bounds the work that it causes.
    pub fn take_due_followers(
        &mut self,
        now: Instant,
        (address, rendition): (SocketAddr, u8),
        announce_interval: TimeDelta,
    ) -> impl Iterator<Item = &Follower> {
        let member = self.members.get_mut(&self.key_of(address)).filter(|it| it.address == address);
        let next = member.and_then(|it| it.next_imputation.get_mut(usize::from(rendition)));
        let due = next.filter(|next| now >= **next).map(|next| *next = now + announce_interval / 2);
        due.map(|()| self.followers(address)).into_iter().flatten()
    }

    /// Those whom `address` stands for.
    fn followers(&self, address: SocketAddr) -> impl Iterator<Item = &Follower> {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{address, at, rng};

    #[test]
    fn a_silent_tab_is_taken_to_fare_as_a_member_that_watches_what_it_does() {
        static PARAMS: DiscoveryParams =
            DiscoveryParams { panel_size: 20, ..DiscoveryParams::DEFAULT };
        let (mut panel, mut rng) = (Panel::new(&PARAMS, [1; 16]), rng());
        let header = |tab: u16| RequestHeader { rendition: (tab % 2) as u8, ..Default::default() };
        // The panel has settled by the time that any tab is told to stop.
        for tabs in [0, 200] {
            for tab in 0..200 {
                panel.keeps(at(0), (address(tab), header(tab)), tabs, &mut rng);
            }
        }
        let is_alike = |tab| {
            let followers = panel.followers(address(tab));
            followers.map(move |it| it.header.rendition == header(tab).rendition)
        };
        assert_eq!((0..200).flat_map(is_alike).filter(|&it| it).count(), 180);
    }
}
