//! The generations that a viewer wants and has not yet verified.

use std::ops::{Index, IndexMut};

use super::pending::PendingGeneration;
use crate::Instant;
use crate::wire::{TruncatedSeq, Wants};

/// The most generations chased at once.
pub(crate) const MAX_PENDING: usize = 512;

#[derive(Default)]
pub(crate) struct ReceiveWindow {
    /// Oldest first. Their places in the stream are kept beside them for searching.
    window: Vec<(u32, Box<PendingGeneration>)>,
    /// Everything wanted before this one is chased or verified. `None` until we are tuned in.
    pub opened: Option<u32>,
}

impl ReceiveWindow {
    /// The index of generation `seq`, which holds until one is added or removed.
    #[inline]
    pub fn find(&self, seq: u32) -> Option<usize> {
        self.window.iter().rposition(|(it, _)| *it == seq)
    }

    #[inline]
    pub fn get(&self, seq: u32) -> Option<&PendingGeneration> {
        Some(&self[self.find(seq)?])
    }

    /// Their places, from `seq` on.
    pub fn seqs_from(&self, seq: u32) -> impl Iterator<Item = u32> {
        self.window.iter().map(|(it, _)| *it).filter(move |&it| it >= seq)
    }

    /// Returns the index of a new chase, unless there is one already or no room.
    pub fn add(&mut self, seq: u32, now: Instant) -> Option<usize> {
        let index = self.window.binary_search_by_key(&seq, |(seq, _)| *seq).err()?;
        (self.window.len() < MAX_PENDING).then(|| {
            self.window.insert(index, (seq, Box::new(PendingGeneration::new(seq, now))));
            index
        })
    }

    pub fn remove(&mut self, index: usize) -> Box<PendingGeneration> {
        self.window.remove(index).1
    }

    pub fn drain_before(&mut self, seq: u32) -> impl Iterator<Item = Box<PendingGeneration>> {
        let count = self.window.iter().take_while(|(it, _)| *it < seq).count();
        self.window.drain(..count).map(|(_, pending)| pending)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut PendingGeneration> {
        self.among(|_| true)
    }

    /// Those whose places pass `test`.
    pub fn among(
        &mut self,
        test: impl Fn(u32) -> bool,
    ) -> impl Iterator<Item = &mut PendingGeneration> {
        self.window.iter_mut().filter(move |(seq, _)| test(*seq)).map(|(_, pending)| &mut **pending)
    }

    /// Those about to be played, then the newest, which children are waiting for too, and last the
    /// backlog from before `live_from`.
    pub fn by_urgency(
        &mut self,
        live_from: u32,
        urgent_before: u32,
    ) -> impl Iterator<Item = &mut PendingGeneration> {
        let split = self.window.partition_point(|(seq, _)| *seq < live_from);
        let (backlog, live) = self.window.split_at_mut(split);
        let split = live.partition_point(|(seq, _)| *seq < urgent_before);
        let (urgent, fresh) = live.split_at_mut(split);
        urgent.iter_mut().chain(fresh.iter_mut().rev()).chain(backlog).map(|(_, it)| &mut **it)
    }

    /// The generations from `from` on that we want pushed, or announced.
    pub fn wants(&self, from: u32) -> Wants {
        let opened = self.opened.unwrap_or(from);
        let wanted = self
            .window
            .iter()
            .filter(|(seq, pending)| *seq >= from && !pending.push_timed_out)
            .map(|(seq, _)| *seq);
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
        &self.window[index].1
    }
}

impl IndexMut<usize> for ReceiveWindow {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut PendingGeneration {
        &mut self.window[index].1
    }
}
