//! Drawing suppliers for a caller from the pool.

use std::collections::VecDeque;
use std::hint::black_box;
use std::net::SocketAddr;

use rand::Rng;
use rand::seq::SliceRandom;

use super::{DEBIT, Entry, Pool};
use crate::Instant;
use crate::tracker::shelves::{Hand, Lot};
use crate::webrtc::is_tab;
use crate::wire::Caller;

/// A pool of at most this many is looked through for a tab, and not drawn from.
const SMALL_POOL: usize = 32;

/// Whether two viewers speak the same version of IP. A browser tries both.
fn share_a_network(one: SocketAddr, other: SocketAddr) -> bool {
    one.is_ipv4() == other.is_ipv4() || is_tab(one) || is_tab(other)
}

impl Pool {
    /// Up to `count` suppliers for a caller, each one's room debited if the caller is to `lease`.
    pub fn draw(
        &mut self,
        now: Instant,
        address: SocketAddr,
        caller: &Caller,
        count: usize,
        lease: bool,
        rng: &mut impl Rng,
    ) -> Vec<Entry> {
        if is_tab(address) && self.entries.len() <= SMALL_POOL {
            return self.take_best(now, address, caller, count, lease, rng);
        }
        let mut drawn: Vec<Entry> = Vec::with_capacity(count);
        let odds = self.shelves.odds(caller, self.census, is_tab(address));
        let mut hands = VecDeque::new();
        for attempt in 0..2 * count {
            if hands.is_empty() {
                hands = self.shelves.deal(&odds, attempt..attempt + count - drawn.len(), rng);
                self.fetch_favourites(&hands);
            }
            let fresh = |entry: &Entry| {
                entry.contact.address != address
                    && share_a_network(entry.contact.address, address)
                    && drawn.iter().all(|it| it.token != entry.token)
            };
            let Some(id) = hands.pop_front().and_then(|it| self.choose(now, it, fresh)) else {
                continue;
            };
            let is_free = |it: &Entry| now < it.stale && it.shelved.is_some() && fresh(it);
            let id = (self.parties.stand_ins(&self.entries[id as usize], address, rng))
                .find_map(|host| self.find(host).filter(|&id| is_free(&self.entries[id as usize])))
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
        caller: &Caller,
        count: usize,
        lease: bool,
        rng: &mut impl Rng,
    ) -> Vec<Entry> {
        let fits = |it: &Entry| {
            now < it.stale && it.contact.address != address && caller.nat.can_reach(it.nat)
        };
        let mut lots = self.shelves.all();
        lots.retain(|lot| fits(&self.entries[lot.id as usize]));
        lots.sort_by(|a, b| b.appeal.total_cmp(&a.appeal));
        if caller.admitted {
            // It may well have the best already.
            lots.shuffle(rng);
        }
        lots.into_iter().take(count).map(|lot| self.hand_out(lot.id, lease)).collect()
    }

    fn hand_out(&mut self, id: u32, lease: bool) -> Entry {
        let entry = self.entries[id as usize];
        let room = entry.room.saturating_sub(if lease { DEBIT } else { 0 });
        self.entries[id as usize].room = room;
        if room < 2 {
            self.unshelve(id);
        }
        self.renew_lot(id);
        entry
    }

    /// The most appealing of a hand that `fits`. Those that have gone stale leave their shelves.
    fn choose(&mut self, now: Instant, hand: Hand, fits: impl Fn(&Entry) -> bool) -> Option<u32> {
        hand.as_dealt().filter(|lot| lot.stale <= now).for_each(|lot| self.unshelve(lot.id));
        let is_good = |lot: &Lot| now < lot.stale && fits(&self.entries[lot.id as usize]);
        hand.best_first().find(is_good).map(|lot| lot.id)
    }

    /// Brings the likely winners into the cache together, which is quicker than one by one.
    fn fetch_favourites(&self, hands: &VecDeque<Hand>) {
        let favourites: Vec<_> = hands.iter().filter_map(|hand| hand.best_first().next()).collect();
        favourites.iter().for_each(|lot| _ = black_box(self.entries[lot.id as usize]));
    }
}
