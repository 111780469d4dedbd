//! The separate trackers that a viewer knows of, and the order in which it tries them. See journal 1150.
//!
//! At first they are the link's. The origin's signed list replaces those, whole or an entry at a time.

use std::hash::{Hash, Hasher};
use std::net::SocketAddr;

use siphasher::sip::SipHasher13;

use crate::webrtc::server_address;
use crate::wire::{ListEntry, ListVersion, ListedTracker, ServerName, TrackerList};
use crate::{Epoch, Instant, TimeDelta};

/// A newcomer waits this long for a new list's names to be looked up, before it makes do without them.
const LOOKUP_PATIENCE: TimeDelta = TimeDelta::secs(1);

struct Listed {
    tracker: ListedTracker,
    /// Of the latest list that it was seen in.
    version: ListVersion,
    /// Its place in that list.
    index: u8,
    address: Option<SocketAddr>,
    wants_lookup: bool,
}

/// How soon a tracker is tried. The least comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// It has a weight, and drew this number.
    Open(u64),
    /// It has no weight, and this place in the list.
    Spare(u8),
    /// Only the link names it, in this place.
    Unlisted(usize),
}

pub(in crate::viewer) struct TrackerDirectory {
    of_link: Vec<SocketAddr>,
    listed: Vec<Listed>,
    /// That of the latest list of which we have seen any part.
    newest: ListVersion,
    /// That of the latest list of which we have seen all.
    whole: ListVersion,
    /// While we wait for a new list's names, until when.
    lookups_due: Option<Instant>,
    has_changed: bool,
    /// A page cannot look names up, and has no need to.
    uses_stand_ins: bool,
    /// Makes this viewer's draws its own.
    seed: u64,
}

impl TrackerDirectory {
    pub fn new(of_link: Vec<SocketAddr>, uses_stand_ins: bool, seed: u64) -> Self {
        let (newest, whole) = Default::default();
        let (listed, lookups_due, has_changed) = (Vec::new(), None, false);
        Self { of_link, listed, newest, whole, lookups_due, has_changed, uses_stand_ins, seed }
    }

    /// Whether a list of this `version` would be news.
    pub fn lacks(&self, version: ListVersion) -> bool {
        version >= self.newest && version > self.whole
    }

    /// The version of the list that we can act on.
    pub fn version(&self, now: Instant) -> ListVersion {
        if self.lookups_due > Some(now) { ListVersion::default() } else { self.newest }
    }

    /// Whether the order may have changed since this was last asked.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// Takes in a genuine list.
    pub fn on_list(&mut self, now: Instant, list: &TrackerList) {
        if self.lacks(list.version) {
            for (tracker, index) in list.trackers.iter().zip(0..) {
                self.note(list.version, index, tracker);
            }
            self.complete(list.version);
            if self.listed.iter().any(|it| it.address.is_none()) {
                self.lookups_due = Some(now + LOOKUP_PATIENCE);
            }
        }
    }

    /// Takes in an `entry` from a genuine manifest of `epoch`.
    pub fn on_entry(&mut self, epoch: Epoch, entry: &ListEntry) {
        let version = ListVersion { epoch: epoch.run(), serial: entry.serial };
        if self.lacks(version) {
            self.note(version, entry.index, &entry.tracker);
            let seen = self.listed.iter().filter(|it| it.version == version).count();
            // A list that changes faster than manifests can tell it would otherwise grow for ever.
            if seen >= entry.count.into() || self.listed.len() > 2 * TrackerList::MAX_TRACKERS {
                self.complete(version);
            }
        }
    }

    fn note(&mut self, version: ListVersion, index: u8, tracker: &ListedTracker) {
        (self.newest, self.has_changed) = (version, true);
        if let Some(known) = self.listed.iter_mut().find(|it| it.tracker.name == tracker.name) {
            (known.version, known.index, known.tracker.weight) = (version, index, tracker.weight);
            return;
        }
        let name = tracker.name.as_str();
        let address =
            if self.uses_stand_ins { Some(server_address(name)) } else { name.parse().ok() };
        let (tracker, wants_lookup) = (tracker.clone(), address.is_none());
        self.listed.push(Listed { tracker, version, index, address, wants_lookup });
    }

    fn complete(&mut self, version: ListVersion) {
        (self.newest, self.whole, self.has_changed) = (version, version, true);
        self.listed.retain(|it| it.version == version);
    }

    /// The names that the driver is to look up, each for [`Self::on_found`].
    pub fn take_lookups(&mut self) -> Vec<ServerName> {
        let wanted = self.listed.iter_mut().filter(|it| it.wants_lookup);
        let take = |listed: &mut Listed| {
            listed.wants_lookup = false;
            listed.tracker.name.clone()
        };
        wanted.map(take).collect()
    }

    pub fn on_found(&mut self, name: &ServerName, address: SocketAddr) {
        for listed in self.listed.iter_mut().filter(|it| it.tracker.name == *name) {
            (listed.address, self.has_changed) = (Some(address), true);
        }
        if self.listed.iter().all(|it| it.address.is_some()) {
            self.lookups_due = None;
        }
    }

    /// The server at `address` does not answer, so it may have moved, or one that we never found may do.
    pub fn on_silent(&mut self, address: SocketAddr) {
        for listed in &mut self.listed {
            listed.wants_lookup |= listed.address.is_none_or(|it| it == address);
        }
    }

    pub fn name_of(&self, address: SocketAddr) -> Option<&ServerName> {
        self.listed.iter().find(|it| it.address == Some(address)).map(|it| &it.tracker.name)
    }

    /// The least of `weight` random numbers, so that each tracker's chance of the least of all is in
    /// proportion to its weight, and a tracker that comes or goes changes no other's draw.
    fn draw(&self, address: SocketAddr, weight: u8) -> u64 {
        let nth = |nth: u8| {
            let mut hasher = SipHasher13::new_with_keys(self.seed, nth.into());
            address.hash(&mut hasher);
            hasher.finish()
        };
        (0..weight).map(nth).fold(u64::MAX, u64::min)
    }

    fn rank(&self, address: SocketAddr) -> Option<Rank> {
        if let Some(listed) = self.listed.iter().find(|it| it.address == Some(address)) {
            return Some(match listed.tracker.weight {
                0 => Rank::Spare(listed.index),
                weight => Rank::Open(self.draw(address, weight)),
            });
        }
        let place = self.of_link.iter().position(|&it| it == address)?;
        let has_list = self.whole != ListVersion::default();
        Some(if has_list { Rank::Unlisted(place) } else { Rank::Open(self.draw(address, 1)) })
    }

    fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.listed.iter().filter_map(|it| it.address).chain(self.of_link.iter().copied())
    }

    /// The tracker to try after the one at `last`, or first of all. After the last of them there is none.
    pub fn next_after(&self, last: Option<SocketAddr>) -> Option<SocketAddr> {
        let last = last.and_then(|it| self.rank(it));
        self.addresses().filter(|&it| self.rank(it) > last).min_by_key(|&it| self.rank(it))
    }

    /// Whether the origin wants viewers at the tracker at `address`, as far as we know.
    pub fn is_open(&self, address: SocketAddr) -> bool {
        match self.listed.iter().find(|it| it.address == Some(address)) {
            Some(listed) => listed.tracker.weight > 0,
            None => self.whole == ListVersion::default() && self.of_link.contains(&address),
        }
    }

    /// Those that are alive, as far as we know. One may come twice.
    pub fn live(&self) -> impl Iterator<Item = SocketAddr> {
        self.addresses().filter(|&it| self.name_of(it).is_some() || self.is_open(it))
    }

    /// Draws again until the link's tracker at `address` comes first. If that was chosen at random,
    /// the draws are as fair as before.
    pub fn prefer(&mut self, address: SocketAddr) {
        while self.is_open(address) && self.next_after(None) != Some(address) {
            (self.seed, self.has_changed) = (self.seed.wrapping_add(1), true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{address, at, key};

    fn list(serial: u32, trackers: &[(u16, u8)]) -> TrackerList {
        let listed = |&(number, weight)| ListedTracker {
            weight,
            name: ServerName::new(&address(number).to_string()).unwrap(),
        };
        let version = ListVersion { serial, ..Default::default() };
        TrackerList::sign(version, &Vec::from_iter(trackers.iter().map(listed)), &key())
    }

    fn order(directory: &TrackerDirectory) -> Vec<SocketAddr> {
        let next = |&last: &_| directory.next_after(Some(last));
        std::iter::successors(directory.next_after(None), next).collect()
    }

    #[test]
    fn viewers_divide_by_weight_then_try_the_spares_in_order_and_then_the_link() {
        let mut at_heavier = 0;
        for seed in 0..4_000 {
            let mut directory = TrackerDirectory::new(vec![address(9), address(2)], false, seed);
            directory.on_list(at(0), &list(1, &[(4, 0), (1, 3), (2, 1), (3, 0)]));
            let order = order(&directory);
            assert_eq!(order[2..], [4, 3, 9].map(address));
            at_heavier += u32::from(order[0] == address(1));
        }
        assert!((2_900..3_100).contains(&at_heavier), "{at_heavier}");
    }

    #[test]
    fn an_older_list_displaces_nothing_whether_it_comes_whole_or_in_manifests() {
        let (old, new) = (list(1, &[(1, 1)]), list(2, &[(2, 1), (3, 0)]));
        let mut directory = TrackerDirectory::new(Vec::new(), false, 0);
        directory.on_entry(Epoch::default(), &new.entry(0).unwrap());
        directory.on_list(at(0), &old);
        directory.on_entry(Epoch::default(), &old.entry(0).unwrap());
        assert_eq!(order(&directory), [address(2)]);
        directory.on_entry(Epoch { count: 1, ..Default::default() }, &old.entry(0).unwrap());
        directory.on_list(at(0), &new);
        assert_eq!(order(&directory), [address(1)]);
    }

    #[test]
    fn a_tracker_is_dropped_only_once_manifests_have_told_a_whole_list_without_it() {
        let mut directory = TrackerDirectory::new(Vec::new(), false, 0);
        directory.on_list(at(0), &list(1, &[(1, 1)]));
        let new = list(2, &[(2, 0), (3, 0)]);
        for _ in 0..3 {
            directory.on_entry(Epoch::default(), &new.entry(1).unwrap());
        }
        assert_eq!(order(&directory), [1, 3].map(address));
        directory.on_entry(Epoch::default(), &new.entry(0).unwrap());
        assert_eq!(order(&directory), [2, 3].map(address));
    }
}
