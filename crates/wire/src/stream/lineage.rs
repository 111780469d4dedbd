//! Which generations make up the broadcast, when two origins have signed under the same sequence numbers.
//!
//! The terms of an epoch form a tree. The broadcast is the path from its root to the winning term, and
//! everything else is a losing branch. The answer depends only on which manifests have been seen, and
//! not on their order, so every reader of either origin's log finds the same one.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::{Epoch, Manifest, TimeDelta};

/// A term has lost, whatever its rank, if another went on for this long after its last generation.
/// That is so when an origin took over while cut off, and stopped before the two could meet.
const OUTLASTED_BY: TimeDelta = TimeDelta::secs(2);

/// Consecutive generations of one term. Not all of them need have been seen.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stretch {
    /// With its rendition.
    pub epoch: Epoch,
    /// Likewise. See [`Manifest::term`].
    pub term: Epoch,
    /// Their sequence numbers. It ends where the next term began, or else after the last that was seen.
    pub seqs: Range<u32>,
    /// It is known to go on from the stretch before it in the chain. That is not so at the start of
    /// an epoch, after a term of which nothing was seen, or in a losing branch.
    pub is_linked: bool,
}

impl Stretch {
    /// Whether `manifest` is one of them.
    pub fn contains(&self, manifest: &Manifest) -> bool {
        manifest.term() == self.term && self.seqs.contains(&manifest.id.seq)
    }
}

/// What has been seen of one term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Seen {
    from: u32,
    /// As in a `Term`. An epoch's first has none.
    parent: Option<u32>,
    /// The sequence number after the highest.
    end: u32,
    latest: TimeDelta,
    has_ended: bool,
}

/// The terms of every epoch and rendition. It keeps a few words for each term, and nothing for a generation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lineage {
    epochs: BTreeMap<Epoch, BTreeMap<Epoch, Seen>>,
}

impl Lineage {
    /// Takes in a manifest whose signature has been checked. Adding one twice changes nothing.
    pub fn add(&mut self, manifest: &Manifest) {
        let later = manifest.later_term();
        let new = Seen {
            from: later.map_or(0, |it| it.from),
            parent: later.map(|it| it.parent),
            end: manifest.id.next().seq,
            latest: manifest.time,
            has_ended: manifest.last,
        };
        let terms = self.epochs.entry(manifest.id.epoch).or_default();
        let seen = terms.entry(manifest.term()).or_insert(new);
        seen.end = seen.end.max(new.end);
        seen.latest = seen.latest.max(new.latest);
        seen.has_ended |= new.has_ended;
    }

    /// The broadcast in one `rendition`, in order. It has every epoch, though two may overlap in time.
    pub fn chain(&self, rendition: u8) -> Vec<Stretch> {
        self.epochs_of(rendition).flat_map(|epoch| self.chain_of(epoch)).collect()
    }

    /// What was signed in one `rendition` and is not in its [chain](Self::chain), by epoch and term.
    pub fn losers(&self, rendition: u8) -> Vec<Stretch> {
        let mut losers = Vec::new();
        for epoch in self.epochs_of(rendition) {
            let chain = self.chain_of(epoch);
            for (&term, seen) in &self.epochs[&epoch] {
                let from = chain.iter().find(|it| it.term == term).map(|it| it.seqs.end);
                let seqs = from.unwrap_or(seen.from)..seen.end;
                if !seqs.is_empty() {
                    losers.push(Stretch { epoch, term, seqs, is_linked: false });
                }
            }
        }
        losers
    }

    /// Whether `manifest`, which has been added, is in the chain.
    pub fn contains(&self, manifest: &Manifest) -> bool {
        self.chain_of(manifest.id.epoch).iter().any(|it| it.contains(manifest))
    }

    /// The part of the chain that is in one `epoch`, with its rendition.
    pub fn chain_of(&self, epoch: Epoch) -> Vec<Stretch> {
        let Some(terms) = self.epochs.get(&epoch) else { return Vec::new() };
        let mut chain = Vec::new();
        let mut next = winner(terms).map(|(term, seen)| (term, seen, seen.end));
        while let Some((&term, seen, end)) = next {
            let earlier = || terms.range(..term).rev().filter(|(_, it)| it.from < seen.from);
            let parent = earlier().find(|(id, _)| Some(id.check()) == seen.parent);
            chain.push(Stretch { epoch, term, seqs: seen.from..end, is_linked: parent.is_some() });
            // With nothing of the parent, the latest term before it is the best guess.
            next = parent.or_else(|| earlier().next()).map(|(id, it)| (id, it, seen.from));
        }
        chain.reverse();
        chain
    }

    fn epochs_of(&self, rendition: u8) -> impl Iterator<Item = Epoch> {
        self.epochs.keys().copied().filter(move |it| it.rendition == rendition)
    }
}

/// Of the terms that were not outlasted, the one that ended the broadcast, or else the highest.
/// When two origins meet, the one that goes on takes a term above the other's, so this agrees with them.
fn winner(terms: &BTreeMap<Epoch, Seen>) -> Option<(&Epoch, &Seen)> {
    let latest = terms.values().map(|it| it.latest).max()?;
    let lasted = terms.iter().filter(|(_, it)| latest - it.latest <= OUTLASTED_BY);
    lasted.max_by_key(|&(term, it)| (it.has_ended, term))
}

impl<'a> FromIterator<&'a Manifest> for Lineage {
    fn from_iter<I: IntoIterator<Item = &'a Manifest>>(manifests: I) -> Self {
        let mut lineage = Self::default();
        manifests.into_iter().for_each(|it| lineage.add(it));
        lineage
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;

    use super::*;
    use crate::Generation;
    use crate::fixtures::{EPOCH, NEXT_EPOCH, generation, rng, term, term_after};

    fn first_term(epoch: Epoch, seqs: Range<u32>) -> Vec<Generation> {
        seqs.map(|seq| generation(epoch, seq, 100)).collect()
    }

    fn lineage(parts: &[&[Generation]]) -> Lineage {
        parts.iter().flat_map(|it| it.iter()).map(Generation::manifest).collect()
    }

    fn outline(stretches: Vec<Stretch>) -> Vec<(Epoch, Range<u32>, bool)> {
        stretches.into_iter().map(|it| (it.term, it.seqs, it.is_linked)).collect()
    }

    #[test]
    fn what_a_term_signed_after_the_next_began_has_lost() {
        let first = first_term(EPOCH, 0..12);
        let second = term_after(&first[9], term(1), 5);
        let found = lineage(&[&first, &second]);
        assert_eq!(outline(found.chain(0)), [(EPOCH, 0..10, false), (term(1), 10..15, true)]);
        assert_eq!(outline(found.losers(0)), [(EPOCH, 10..12, false)]);
        assert!(found.contains(first[9].manifest()) && !found.contains(first[10].manifest()));
        assert!(second[0].manifest().follows(first[9].manifest()));
        assert!(!second[1].manifest().follows(first[9].manifest()));
    }

    #[test]
    fn a_term_that_the_winner_does_not_descend_from_has_lost_whole() {
        let first = first_term(EPOCH, 0..20);
        let (false_start, third) =
            (term_after(&first[9], term(1), 12), term_after(&first[19], term(2), 3));
        let found = lineage(&[&first, &false_start, &third]);
        assert_eq!(outline(found.chain(0)), [(EPOCH, 0..20, false), (term(2), 20..23, true)]);
        assert_eq!(outline(found.losers(0)), [(term(1), 10..22, false)]);
    }

    #[test]
    fn a_higher_term_that_stopped_long_before_another_has_lost() {
        let first = first_term(EPOCH, 0..100);
        let found = lineage(&[&first, &term_after(&first[9], term(1), 2)]);
        assert_eq!(outline(found.chain(0)), [(EPOCH, 0..100, false)]);
        assert_eq!(outline(found.losers(0)), [(term(1), 10..12, false)]);
    }

    #[test]
    fn a_term_after_one_that_was_never_seen_is_not_linked() {
        let first = first_term(EPOCH, 0..10);
        let second = term_after(&first[9], term(1), 5);
        let found = lineage(&[&first, &term_after(&second[4], term(2), 5)[2..]]);
        assert_eq!(outline(found.chain(0)), [(EPOCH, 0..15, false), (term(2), 15..20, false)]);
    }

    #[test]
    fn order_holes_and_repeats_do_not_change_the_answer() {
        let first = first_term(EPOCH, 0..12);
        let second = term_after(&first[9], term(1), 8);
        let third = term_after(&second[5], term(2), 4);
        let next = first_term(NEXT_EPOCH, 0..3);
        let other = first_term(Epoch { rendition: 1, ..EPOCH }, 0..7);
        let whole = lineage(&[&first, &second, &third, &next, &other]);
        assert_eq!((whole.chain(0).len(), whole.chain(1).len()), (4, 1));

        let mut some = [&first[4..], &second[7..], &third, &third, &next[2..], &other].concat();
        some.shuffle(&mut rng());
        assert_eq!(lineage(&[&some]), whole);
    }
}
