//! Drawing parents for a caller from the table.

use std::collections::VecDeque;
use std::hint::black_box;

use rand::Rng;
use rand::seq::SliceRandom;

use super::{DEBIT, Entry, PeerTable};
use crate::Instant;
use crate::prefix::{IpPrefix, LEAST_SHARE};
use crate::tracker::buckets::{Candidate, Choices};
use crate::tracker::reachability::{Caller, Route};

impl PeerTable {
    /// Up to `count` parents for a caller, each one's room debited if the caller is `booking`.
    pub fn draw(
        &mut self,
        now: Instant,
        caller: &Caller,
        count: usize,
        booking: bool,
        rng: &mut impl Rng,
    ) -> Vec<(Entry, Route)> {
        // To its own members a prefix counts in full, though a third of their parents come from
        // elsewhere if they can: its viewers may be invented.
        let home = IpPrefix::of(caller.address);
        let at_home = home.map_or(0, |prefix| self.neighbours.len(prefix));
        let quota = (at_home / 2).min(2 * count / 3);
        let mut drawn = self.draw_from_buckets(now, caller, count - quota, booking, rng);
        let since = self.first_seen(caller.address).unwrap_or(now);
        let tries = at_home.min(2 * count);
        // On a LAN only those who came earlier are of use, so they are looked for first.
        for attempt in 0..3 * tries {
            let Some(id) =
                home.filter(|_| drawn.len() < count).and_then(|it| self.neighbours.pick(it, rng))
            else {
                break;
            };
            let entry = &self.entries[id as usize];
            if entry.stale <= now {
                self.withdraw_offer(id);
            } else if entry.suits(caller)
                && (entry.first_seen < since || attempt >= 2 * tries)
                && drawn.iter().all(|(other, _)| other.token != entry.token)
            {
                drawn.extend(self.hand_out(id, caller, booking));
            }
        }
        drawn
    }

    fn draw_from_buckets(
        &mut self,
        now: Instant,
        caller: &Caller,
        count: usize,
        booking: bool,
        rng: &mut impl Rng,
    ) -> Vec<(Entry, Route)> {
        if count == 0 {
            return Vec::new();
        } else if self.entries.len() < caller.client.searches_below {
            return self.take_best(now, caller, count, booking, rng);
        }
        let mut drawn: Vec<(Entry, Route)> = Vec::with_capacity(count);
        let bucket_weights = self.buckets.bucket_weights(caller);
        let mut samples = VecDeque::new();
        for attempt in 0..2 * count {
            if samples.is_empty() {
                samples = self.buckets.sample(
                    &bucket_weights,
                    attempt..attempt + count - drawn.len(),
                    rng,
                );
                self.prefetch(&samples);
            }
            let fresh = |entry: &Entry| {
                let prefix = IpPrefix::of(entry.contact.address);
                let alike =
                    drawn.iter().filter(|(it, _)| IpPrefix::of(it.contact.address) == prefix);
                entry.route_from(caller).is_some()
                    && (prefix.is_none()
                        || prefix == IpPrefix::of(caller.address)
                        || alike.count() < LEAST_SHARE)
                    && drawn.iter().all(|(it, _)| it.token != entry.token)
            };
            let Some(id) = samples.pop_front().and_then(|it| self.choose(now, it, fresh)) else {
                continue;
            };
            // Every newcomer tests its NAT, which must not take the open parents off offer.
            let is_probe = attempt < bucket_weights.opens;
            drawn.extend(self.hand_out(id, caller, booking && !is_probe));
            if drawn.len() == count {
                break;
            }
        }
        drawn
    }

    /// Samples weighted by nearness would name the same two or three of a small table every time.
    fn take_best(
        &mut self,
        now: Instant,
        caller: &Caller,
        count: usize,
        booking: bool,
        rng: &mut impl Rng,
    ) -> Vec<(Entry, Route)> {
        let fits = |it: &Entry| now < it.stale && it.suits(caller);
        let mut candidates = self.buckets.all();
        candidates.retain(|candidate| fits(&self.entries[candidate.id as usize]));
        candidates.sort_by(|a, b| b.score.total_cmp(&a.score));
        if caller.admitted {
            // It may well have the best already.
            candidates.shuffle(rng);
        }
        candidates
            .into_iter()
            .take(count)
            .filter_map(|candidate| self.hand_out(candidate.id, caller, booking))
            .collect()
    }

    fn hand_out(&mut self, id: u32, caller: &Caller, booking: bool) -> Option<(Entry, Route)> {
        let entry = self.entries[id as usize];
        let room = entry.room.saturating_sub(if booking { DEBIT } else { 0 });
        self.entries[id as usize].room = room;
        if room < 2 {
            self.withdraw_offer(id);
        }
        self.refresh_candidate(id);
        Some((entry, entry.route_from(caller)?))
    }

    /// The best of the `choices` that `fits`. Those that have gone stale leave their buckets.
    fn choose(
        &mut self,
        now: Instant,
        choices: Choices,
        fits: impl Fn(&Entry) -> bool,
    ) -> Option<u32> {
        choices
            .as_sampled()
            .filter(|candidate| candidate.stale <= now)
            .for_each(|candidate| self.withdraw_offer(candidate.id));
        let is_good = |candidate: &Candidate| {
            now < candidate.stale && fits(&self.entries[candidate.id as usize])
        };
        choices.best_first().find(is_good).map(|candidate| candidate.id)
    }

    /// Brings the likely winners into the cache together, which is quicker than one by one.
    fn prefetch(&self, samples: &VecDeque<Choices>) {
        let likeliest: Vec<_> =
            samples.iter().filter_map(|choices| choices.best_first().next()).collect();
        likeliest.iter().for_each(|candidate| _ = black_box(self.entries[candidate.id as usize]));
    }
}
