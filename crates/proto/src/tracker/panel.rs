//! Counting a large audience of tabs without a socket to each. See `journal/96-one-websocket.md`.
//!
//! A panel of tabs goes on announcing. Every other tab stops once it is no longer a newcomer, and
//! from then on is taken to fare as one member does, drawn by lot, and to stay for as long. Surveys
//! call that hot-deck imputation. A prefix has one member at most, so it still has one vote.
//! Members come from the prefixes with the lowest keyed hashes, so coming first gains nothing. See journal 152.
//! Of very many silent tabs only a sample is remembered at all.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::net::SocketAddr;

use rand::Rng;

use super::prefix_sample::PrefixSample;
use super::prefix_totals::MAX_CLAIM;
use crate::params::DiscoveryParams;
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
    /// How many it stands for, itself included.
    pub weight: u32,
    /// Until then its own last announcement stands.
    offers_until: Instant,
    key: u64,
    /// It is no real tab, but stands for some that another tracker counted.
    is_restored: bool,
}

/// What a member's followers come to. It is told that in every reply, which must not cost a visit to each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct FollowerTotals {
    viewers: u32,
    upload_lanes: u64,
}

impl FollowerTotals {
    fn lanes_of(follower: &Follower) -> u64 {
        u64::from(follower.weight)
            * u64::from(follower.header.upload_lanes.unwrap_or(0).min(MAX_CLAIM))
    }

    fn add(&mut self, follower: &Follower) {
        self.viewers += follower.weight;
        self.upload_lanes += Self::lanes_of(follower);
    }

    fn remove(&mut self, follower: &Follower) {
        self.viewers -= follower.weight;
        self.upload_lanes -= Self::lanes_of(follower);
    }

    fn replace(&mut self, follower: &mut Follower, new: Follower) {
        self.remove(&std::mem::replace(follower, new));
        self.add(follower);
    }
}

struct Member {
    address: SocketAddr,
    heard: Instant,
    /// The one that it watches.
    rendition: u8,
    followers: Vec<SocketAddr>,
    totals: FollowerTotals,
    /// For each rendition's table, when its followers may next be entered there.
    next_imputation: [Instant; MAX_RENDITIONS],
}

pub(super) struct Panel {
    params: &'static DiscoveryParams,
    /// It takes no more members than this. Those that it has already stay.
    seats: usize,
    sample: PrefixSample,
    /// By the hash of their prefix.
    members: BTreeMap<u64, Member>,
    /// Each member's rendition and key, in order. It is emptied whenever those change.
    donors: Vec<(u8, u64)>,
    followers: BTreeMap<SocketAddr, Follower>,
    /// The sum of their weights.
    silent: u32,
}

impl Panel {
    pub fn new(params: &'static DiscoveryParams, secret: [u8; 16]) -> Self {
        let (members, donors, followers) = Default::default();
        let (seats, sample) = (params.panel_size, PrefixSample::new(secret));
        Self { params, seats, sample, members, donors, followers, silent: 0 }
    }

    fn key_of(&self, address: SocketAddr) -> u64 {
        self.sample.hash(address)
    }

    /// Makes `address` a member, if its prefix has none and the panel has room or a higher key.
    fn consider(&mut self, now: Instant, key: u64, address: SocketAddr, rendition: u8) {
        if self.members.contains_key(&key) {
            return;
        }
        let (mut followers, mut totals) = (Vec::new(), FollowerTotals::default());
        if self.members.len() >= self.seats {
            let Some(worst) = self.members.last_entry().filter(|it| *it.key() > key) else {
                return;
            };
            Member { followers, totals, .. } = worst.remove();
        }
        for follower in &followers {
            self.followers.entry(*follower).and_modify(|it| it.key = key);
        }
        self.donors.clear();
        let next_imputation = [now; MAX_RENDITIONS];
        self.members.insert(
            key,
            Member { address, heard: now, rendition, followers, totals, next_imputation },
        );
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
            let member = self.members.get_mut(&follower.key).expect("it has a member");
            member.totals.replace(follower, Follower { header, ..*follower });
            return false;
        }
        let own_key = self.key_of(address);
        let rendition = header.screen.map_or(header.rendition, |it| it.rendition);
        self.consider(now, own_key, address, rendition);
        if let Some(member) = self.members.get_mut(&own_key).filter(|it| it.address == address) {
            member.heard = now;
            if std::mem::replace(&mut member.rendition, rendition) != rendition {
                self.donors.clear();
            }
            return true;
        }
        if tabs <= self.seats {
            return true;
        }
        // One that another member stands for, here or at another tracker, would count twice.
        if !header.is_imputed
            && let Some(weight) = self.sample.weight(address, self.silent, self.params.silent_rows)
            && let Some(key) = self.draw_donor(rendition, rng)
            && let Some(member) = self.members.get_mut(&key)
            && member.followers.len() < MAX_FOLLOWERS
        {
            member.followers.push(address);
            let follower =
                Follower { address, header, weight, offers_until: now, key, is_restored: false };
            member.totals.add(&follower);
            self.followers.insert(address, follower);
            self.silent += weight;
        }
        false
    }

    /// Prefixes differ in size, so the panel's mix of renditions is not the audience's. A member that
    /// watches the same `rendition` is drawn, if there is one.
    fn draw_donor(&mut self, rendition: u8, rng: &mut impl Rng) -> Option<u64> {
        if self.donors.is_empty() {
            self.donors.extend(self.members.iter().map(|(&key, it)| (it.rendition, key)));
            self.donors.sort_unstable();
        }
        let first = self.donors.partition_point(|it| it.0 < rendition);
        let alike = &self.donors[first..self.donors.partition_point(|it| it.0 <= rendition)];
        let donors = if alike.is_empty() { &self.donors[..] } else { alike };
        donors.get(rng.random_range(0..donors.len().max(1) as u32) as usize).map(|it| it.1)
    }

    /// Takes in `rows` for those who followed the tab at `address` before it came here.
    pub fn restore(
        &mut self,
        now: Instant,
        (address, header): (SocketAddr, RequestHeader),
        rows: impl Iterator<Item = (SocketAddr, u32)>,
    ) {
        let own_key = self.key_of(address);
        self.consider(now, own_key, address, header.rendition);
        // If it has no seat here, they follow a member that is as good as drawn by lot.
        let drawn = self.members.keys().nth((own_key % self.members.len().max(1) as u64) as usize);
        let seated = self.members.contains_key(&own_key).then_some(own_key);
        let Some(key) = seated.or(drawn.copied()) else { return };
        let header = RequestHeader { fed_by_origin: false, ..header };
        for (address, weight) in rows {
            let follower =
                Follower { address, header, weight, offers_until: now, key, is_restored: true };
            if let Entry::Vacant(entry) = self.followers.entry(address) {
                entry.insert(follower);
                self.members.entry(key).and_modify(|it| {
                    it.followers.push(address);
                    it.totals.add(&follower);
                });
                self.silent = self.silent.saturating_add(weight);
            }
        }
    }

    /// For how many the tab at `address` stands, and their mean upload.
    pub fn followers_of(&self, address: SocketAddr) -> (u32, u16) {
        let member = self.members.get(&self.key_of(address)).filter(|it| it.address == address);
        let FollowerTotals { viewers, upload_lanes } =
            member.map(|it| it.totals).unwrap_or_default();
        (viewers, (upload_lanes / u64::from(viewers.max(1))) as u16)
    }

    /// How many the silent tab at `address` stands for. `None` if it is left out of the sample,
    /// or counted without a row of its own.
    pub fn weight_of(&self, address: SocketAddr, header: &RequestHeader) -> Option<u32> {
        let follower = self.followers.get(&address).map(|it| it.weight);
        follower.or((!header.is_imputed && self.silent <= self.params.silent_rows).then_some(1))
    }

    /// The tab at `address` is still being named, `until` then.
    pub fn leave_alone(&mut self, address: SocketAddr, until: Instant) {
        self.followers.entry(address).and_modify(|it| it.offers_until = until);
    }

    /// Those whom `address` stands for, if it is time to enter them in the table of this `rendition`.
    /// A member chooses how often it announces, so this is what bounds the work that it causes.
    /// Any that the sample no longer has room for come once more, with no weight.
    pub fn take_due_followers(
        &mut self,
        now: Instant,
        (address, rendition): (SocketAddr, u8),
        announce_interval: TimeDelta,
    ) -> Vec<Follower> {
        let member = self.members.get_mut(&self.key_of(address)).filter(|it| it.address == address);
        let Some(Member { followers, totals, next_imputation, .. }) = member else {
            return Vec::new();
        };
        let next = next_imputation.get_mut(usize::from(rendition)).filter(|next| now >= **next);
        let Some(next) = next else { return Vec::new() };
        *next = now + announce_interval / 2;
        let (silent, mut due) = (self.silent, Vec::new());
        followers.retain(|&address| {
            let follower = self.followers.get_mut(&address).expect("it has a member");
            let weight = self.sample.weight(address, silent, self.params.silent_rows);
            let weight = weight.map_or(0, |it| it.max(follower.weight));
            let weight = if follower.is_restored { follower.weight } else { weight };
            self.silent = self.silent + weight - follower.weight;
            totals.replace(follower, Follower { weight, ..*follower });
            due.extend((now >= follower.offers_until || weight == 0).then_some(*follower));
            weight > 0 || self.followers.remove(&address).is_none()
        });
        due
    }

    /// A tab has been sent away.
    pub fn remove(&mut self, address: SocketAddr) {
        if let Some(follower) = self.followers.remove(&address) {
            self.silent -= follower.weight;
            self.members.entry(follower.key).and_modify(|member| {
                member.followers.retain(|&it| it != address);
                member.totals.remove(&follower);
            });
        }
    }

    /// The tracker can afford to hold so many `sockets` open.
    pub fn tick(&mut self, now: Instant, sockets: usize) {
        self.seats = sockets.min(self.params.panel_size);
        self.members.retain(|_, member| {
            let has_left = now - member.heard > ABSENCE;
            if has_left {
                let gone = member.followers.iter().filter_map(|it| self.followers.remove(it));
                self.silent -= gone.map(|it| it.weight).sum::<u32>();
                self.donors.clear();
            }
            !has_left
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{address, at, rng};

    #[test]
    fn a_members_totals_follow_every_change_among_its_followers() {
        static PARAMS: DiscoveryParams =
            DiscoveryParams { panel_size: 20, silent_rows: 100, ..DiscoveryParams::DEFAULT };
        let (mut panel, mut rng) = (Panel::new(&PARAMS, [1; 16]), rng());
        for step in 0..5_000 {
            let tab = address(rng.random_range(0..400));
            let header = RequestHeader { upload_lanes: Some(step % 50), ..Default::default() };
            match step % 10 {
                0 => panel.remove(tab),
                1 => panel.restore(at(0), (tab, header), [(address(400 + step), 3)].into_iter()),
                2..5 => _ = panel.take_due_followers(at(0), (tab, 0), TimeDelta::ZERO),
                _ => _ = panel.keeps(at(0), (tab, header), 400, &mut rng),
            }
        }
        assert!(panel.silent > 100);
        for member in panel.members.values() {
            let mut afresh = FollowerTotals::default();
            member.followers.iter().for_each(|it| afresh.add(&panel.followers[it]));
            assert_eq!(member.totals, afresh);
        }
    }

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
            let followers = panel.take_due_followers(at(0), (address(tab), 0), TimeDelta::ZERO);
            followers.into_iter().map(move |it| it.header.rendition == header(tab).rendition)
        };
        assert_eq!((0..200).flat_map(is_alike).filter(|&it| it).count(), 180);
    }
}
