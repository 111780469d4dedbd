//! The generations that a viewer wants and has not yet verified, and when each next needs attention.

use std::ops::{Index, IndexMut};

use super::pending::PendingGeneration;
use super::repair::Wait;
use crate::Instant;
use crate::wire::{TruncatedSeq, Wants};

/// The most generations that are pending at once.
pub(super) const MAX_PENDING: usize = 512;

struct Entry {
    seq: u32,
    /// What its repair is waiting for, or `None` if it has changed since that was worked out.
    wait: Option<Wait>,
    pending: Box<PendingGeneration>,
}

impl Entry {
    /// The only way to change a generation, so no change can leave its timer stale.
    #[inline]
    fn change(&mut self) -> &mut PendingGeneration {
        self.wait = None;
        &mut self.pending
    }

    #[inline]
    fn timeout(&self) -> Instant {
        self.wait.map_or(Instant::LONG_AGO, Wait::until)
    }
}

#[derive(Default)]
pub(super) struct ReceiveWindow {
    /// Oldest first.
    entries: Vec<Entry>,
    /// Everything wanted before this one is pending or verified. `None` until we follow the stream.
    pub opened: Option<u32>,
}

impl ReceiveWindow {
    /// The index of generation `seq`, which holds until one is added or removed.
    #[inline]
    pub fn find(&self, seq: u32) -> Option<usize> {
        self.entries.iter().rposition(|it| it.seq == seq)
    }

    #[inline]
    pub fn get(&self, seq: u32) -> Option<&PendingGeneration> {
        Some(&self[self.find(seq)?])
    }

    /// Their sequence numbers, oldest first.
    pub fn seqs(&self) -> impl Iterator<Item = u32> {
        self.entries.iter().map(|it| it.seq)
    }

    /// Returns the index of a new entry, unless there is one already or no room.
    pub fn add(&mut self, seq: u32, now: Instant) -> Option<usize> {
        let index = self.entries.binary_search_by_key(&seq, |it| it.seq).err()?;
        (self.entries.len() < MAX_PENDING).then(|| {
            let pending = Box::new(PendingGeneration::new(seq, now));
            self.entries.insert(index, Entry { seq, wait: None, pending });
            index
        })
    }

    pub fn remove(&mut self, index: usize) -> Box<PendingGeneration> {
        self.entries.remove(index).pending
    }

    pub fn drain_before(&mut self, seq: u32) -> impl Iterator<Item = Box<PendingGeneration>> {
        let count = self.entries.iter().take_while(|it| it.seq < seq).count();
        self.entries.drain(..count).map(|it| it.pending)
    }

    /// Those that pass `test`, to be changed.
    pub fn select_mut(
        &mut self,
        test: impl Fn(&PendingGeneration) -> bool,
    ) -> impl Iterator<Item = &mut PendingGeneration> {
        self.entries.iter_mut().filter(move |it| test(&it.pending)).map(Entry::change)
    }

    /// When [`Self::repair`] next has something to do.
    #[inline]
    pub fn poll_timeout(&self) -> Instant {
        self.entries.iter().map(Entry::timeout).fold(Instant::NEVER, Instant::min)
    }

    /// Whether some generation lacks packets that no parent is known to have.
    pub fn needs_ranks(&self) -> bool {
        self.entries.iter().any(|it| matches!(it.wait, Some(Wait::Ranks(_))))
    }

    /// Runs `repair` on those that have changed or timed out, oldest first, but those that are
    /// `deferred` last. If `strict`, none overtakes one that waits for room.
    pub fn repair(
        &mut self,
        now: Instant,
        deferred: impl Fn(u32) -> bool,
        strict: bool,
        mut repair: impl FnMut(&mut PendingGeneration) -> Wait,
    ) {
        let mut blocked = None;
        for pass in [false, true] {
            for entry in self.entries.iter_mut().filter(|it| deferred(it.seq) == pass) {
                if entry.timeout() <= now {
                    entry.wait = Some(blocked.unwrap_or_else(|| repair(&mut entry.pending)));
                } else if strict && matches!(entry.wait, Some(Wait::Room(_))) {
                    blocked = blocked.or(entry.wait);
                }
            }
        }
    }

    /// The generations from `from` on that we want pushed, or announced.
    pub fn wants(&self, from: u32) -> Wants {
        let opened = self.opened.unwrap_or(from);
        let wanted = self
            .entries
            .iter()
            .filter(|it| it.seq >= from && it.pending.wants_pushes())
            .map(|it| it.seq);
        let from = wanted.clone().next().unwrap_or(opened.max(from));
        let settled = 1u32.checked_shl(opened.saturating_sub(from)).map_or(u32::MAX, |bit| bit - 1);
        let except = wanted
            .filter_map(|seq| 1u32.checked_shl(seq - from))
            .fold(settled, |bits, bit| bits & !bit);
        Wants { from: TruncatedSeq::of(from), except }
    }
}

impl Index<usize> for ReceiveWindow {
    type Output = PendingGeneration;

    #[inline]
    fn index(&self, index: usize) -> &PendingGeneration {
        &self.entries[index].pending
    }
}

impl IndexMut<usize> for ReceiveWindow {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut PendingGeneration {
        self.entries[index].change()
    }
}
