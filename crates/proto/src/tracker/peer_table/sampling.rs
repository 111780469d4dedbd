//! Drawing parents for a caller from the pool.

use std::collections::VecDeque;
use std::hint::black_box;
use std::net::SocketAddr;

use rand::Rng;
use rand::seq::SliceRandom;

use super::{DEBIT, Entry, PeerTable};
use crate::Instant;
use crate::tracker::buckets::{Candidate, Choices};
use crate::webrtc::is_tab;
use crate::wire::RequestHeader;

/// A pool of at most this many is looked through for a tab, and not drawn from.
const SMALL_POOL: usize = 32;

/// Whether two viewers speak the same version of IP. A browser tries both.
fn share_a_network(one: SocketAddr, other: SocketAddr) -> bool {
    one.is_ipv4() == other.is_ipv4() || is_tab(one) || is_tab(other)
}

impl PeerTable {
    /// Up to `count` parents for a caller, each one's room debited if the caller is to `lease`.
    pub fn draw(
        &mut self,
        now: Instant,
        address: SocketAddr,
        header: &RequestHeader,
        count: usize,
        lease: bool,
        rng: &mut impl Rng,
    ) -> Vec<Entry> {
        if is_tab(address) && self.entries.len() <= SMALL_POOL {
            return self.take_best(now, address, header, count, lease, rng);
        }
        let mut drawn: Vec<Entry> = Vec::with_capacity(count);
        let bucket_weights = self.buckets.bucket_weights(header, self.totals, is_tab(address));
        let mut samples = VecDeque::new();
        for attempt in 0..2 * count {
            if samples.is_empty() {
                samples = self.buckets.sample(
                    &bucket_weights,
                    attempt..attempt + count - drawn.len(),
                    rng,
                );
                self.fetch_favourites(&samples);
            }
            let fresh = |entry: &Entry| {
                entry.contact.address != address
                    && share_a_network(entry.contact.address, address)
                    && drawn.iter().all(|it| it.token != entry.token)
            };
            let Some(id) = samples.pop_front().and_then(|it| self.choose(now, it, fresh)) else {
                continue;
            };
            let is_free = |it: &Entry| now < it.stale && it.bucket_index.is_some() && fresh(it);
            let id = (self.batches.stand_ins(&self.entries[id as usize], address, rng))
                .find_map(|target| {
                    self.find(target).filter(|&id| is_free(&self.entries[id as usize]))
                })
                .unwrap_or(id);
            drawn.push(self.hand_out(id, lease));
            if drawn.len() == count {
                break;
            }
        }
        drawn
    }

    /// Lots weighted by nearness would name the same two or three of a small pool every time.
    fn take_best(
        &mut self,
        now: Instant,
        address: SocketAddr,
        header: &RequestHeader,
        count: usize,
        lease: bool,
        rng: &mut impl Rng,
    ) -> Vec<Entry> {
        let fits = |it: &Entry| {
            now < it.stale && it.contact.address != address && header.reach.nat.can_reach(it.nat)
        };
        let mut candidates = self.buckets.all();
        candidates.retain(|candidate| fits(&self.entries[candidate.id as usize]));
        candidates.sort_by(|a, b| b.score.total_cmp(&a.score));
        if header.admitted {
            // It may well have the best already.
            candidates.shuffle(rng);
        }
        candidates
            .into_iter()
            .take(count)
            .map(|candidate| self.hand_out(candidate.id, lease))
            .collect()
    }

    fn hand_out(&mut self, id: u32, lease: bool) -> Entry {
        let entry = self.entries[id as usize];
        let room = entry.room.saturating_sub(if lease { DEBIT } else { 0 });
        self.entries[id as usize].room = room;
        if room < 2 {
            self.remove_from_bucket(id);
        }
        self.refresh_candidate(id);
        entry
    }

    /// The most appealing of a hand that `fits`. Those that have gone stale leave their shelves.
    fn choose(
        &mut self,
        now: Instant,
        choices: Choices,
        fits: impl Fn(&Entry) -> bool,
    ) -> Option<u32> {
        choices
            .as_sampled()
            .filter(|candidate| candidate.stale <= now)
            .for_each(|candidate| self.remove_from_bucket(candidate.id));
        let is_good = |candidate: &Candidate| {
            now < candidate.stale && fits(&self.entries[candidate.id as usize])
        };
        choices.best_first().find(is_good).map(|candidate| candidate.id)
    }

    /// Brings the likely winners into the cache together, which is quicker than one by one.
    fn fetch_favourites(&self, samples: &VecDeque<Choices>) {
        let favourites: Vec<_> =
            samples.iter().filter_map(|choices| choices.best_first().next()).collect();
        favourites.iter().for_each(|candidate| _ = black_box(self.entries[candidate.id as usize]));
    }
}
