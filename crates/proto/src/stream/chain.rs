//! The terms that lead to the one that a node follows. See journal 4500.
//!
//! Whatever a node holds of an epoch lies on this one chain, so that two branches never mix.

use crate::{Epoch, Manifest};

/// Far more than change within the time for which anything is held.
const MOST_KEPT: usize = 32;

#[derive(Clone, Copy, Default)]
struct Link {
    term: Epoch,
    /// Its first sequence number.
    from: u32,
    /// The check of the term before, unless it is its epoch's first.
    parent: Option<u32>,
}

impl Link {
    fn of(manifest: &Manifest) -> Self {
        let later = manifest.later_term();
        let (from, parent) = (later.map_or(0, |it| it.from), later.map(|it| it.parent));
        Self { term: manifest.term(), from, parent }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Chain {
    tip: Link,
    /// As far back as they are known, oldest first.
    ancestors: Vec<Link>,
}

impl Chain {
    /// One that ends in the term of `manifest`.
    pub fn new(manifest: &Manifest) -> Self {
        Self { tip: Link::of(manifest), ancestors: Vec::new() }
    }

    /// The term that it ends in.
    #[inline]
    pub fn tip(&self) -> Epoch {
        self.tip.term
    }

    fn links(&self) -> impl Iterator<Item = &Link> {
        self.ancestors.iter().chain([&self.tip])
    }

    /// The first sequence number that is beyond the part of the chain which a term wrote.
    fn end_after(&self, is_it: impl Fn(&Link) -> bool) -> Option<u32> {
        let mut rest = self.links().skip_while(|it| !is_it(it));
        rest.next().map(|_| rest.next().map_or(u32::MAX, |it| it.from))
    }

    /// Before this sequence number, `term`'s own chain is the same as this one. `None` if it is not in it.
    pub fn end_of(&self, term: Epoch) -> Option<u32> {
        self.end_after(|it| it.term == term)
    }

    /// The same by a term's check, which may also be that of the oldest one's parent.
    fn end_by_check(&self, check: u32) -> Option<u32> {
        let oldest = self.ancestors.first().unwrap_or(&self.tip);
        let of_parent = (oldest.parent == Some(check)).then_some(oldest.from);
        self.end_after(|it| it.term.check() == check).or(of_parent)
    }

    /// Whether generation `seq` of `term` is known to lie on it.
    pub fn has(&self, term: Epoch, seq: u32) -> bool {
        self.end_by_check(term.check()).is_some_and(|end| seq < end)
    }

    /// The first sequence number at which it may differ from the chain of `manifest`'s term, which is not in it.
    pub fn fork(&self, manifest: &Manifest) -> u32 {
        let Link { from, parent, .. } = Link::of(manifest);
        parent.and_then(|it| self.end_by_check(it)).map_or(0, |end| end.min(from))
    }

    /// Makes the term of `manifest` its tip.
    pub fn turn_to(&mut self, manifest: &Manifest) {
        let new = Link::of(manifest);
        self.ancestors.push(std::mem::replace(&mut self.tip, new));
        let parent = self.ancestors.iter().position(|it| Some(it.term.check()) == new.parent);
        self.ancestors.truncate(parent.map_or(0, |it| it + 1));
        self.ancestors.drain(..self.ancestors.len().saturating_sub(MOST_KEPT));
    }

    /// Takes in a `manifest` that it [has](Self::has), and which may name one more ancestor.
    pub fn learn(&mut self, manifest: &Manifest) {
        if self.end_of(manifest.term()).is_none() {
            self.ancestors.insert(0, Link::of(manifest));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{EPOCH, generation, term, term_after};

    fn first_after(tail: &Manifest, nth: u64) -> Manifest {
        let tail = crate::Generation::sign(tail.clone(), vec![1], &crate::fixtures::key());
        term_after(&tail, term(nth), 1)[0].manifest().clone()
    }

    fn of_first_term(seq: u32) -> Manifest {
        generation(EPOCH, seq, 10).manifest().clone()
    }

    #[test]
    fn a_term_that_passes_over_ours_differs_from_where_ours_began() {
        let mut chain = Chain::new(&first_after(&of_first_term(9), 1));
        let rival = first_after(&of_first_term(19), 2);
        assert_eq!(chain.fork(&rival), 10);
        chain.turn_to(&rival);
        assert!(chain.has(EPOCH, 19) && !chain.has(EPOCH, 20) && !chain.has(term(1), 10));
    }

    #[test]
    fn a_grandparent_counts_only_once_the_parent_has_said_where_it_ended() {
        let parent = first_after(&of_first_term(9), 1);
        let mut chain = Chain::new(&first_after(&parent, 2));
        assert!(chain.has(term(1), 10) && !chain.has(EPOCH, 9));
        chain.learn(&parent);
        assert!(chain.has(EPOCH, 9) && !chain.has(EPOCH, 10));
    }
}
