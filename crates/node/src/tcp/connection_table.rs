//! Who holds a listener's connections, shared by max-min fairness. See journal 183.
//!
//! While there is room, anyone may have more. Once it is full, a caller displaces the newest
//! connection of the prefix that holds most, as in longest-queue drop.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use swarmcast_proto::IpPrefix;

/// Enough for a browser. A prefix that holds no more than this loses none.
const FEW: usize = 4;
/// Enough for a viewer on HTTP. So many of a prefix's connections can be [protected](ConnectionTable::protect).
const MOST_PROTECTED: usize = 8;
/// A large cap allows more connections than a small machine has memory for, at up to 20 kB each.
/// So that one attacker cannot bring that about, a prefix has no more than this, room or not.
const MOST_PER_PREFIX: usize = 8_192;

/// `T` is whatever closes a connection. Serial numbers rise with each that is accepted.
pub(crate) struct ConnectionTable<T> {
    /// Those with no prefix are not rationed, and so are not listed.
    by_prefix: HashMap<IpPrefix, BTreeMap<u64, T>>,
    by_count: BTreeSet<(usize, IpPrefix)>,
    protected: BTreeSet<(IpPrefix, u64)>,
}

impl<T> Default for ConnectionTable<T> {
    fn default() -> Self {
        Self { by_prefix: HashMap::new(), by_count: BTreeSet::new(), protected: BTreeSet::new() }
    }
}

impl<T> ConnectionTable<T> {
    pub fn insert(&mut self, prefix: Option<IpPrefix>, serial: u64, closer: T) {
        self.change(prefix, |held| held.insert(serial, closer));
    }

    pub fn remove(&mut self, prefix: Option<IpPrefix>, serial: u64) -> Option<T> {
        self.protected.remove(&(prefix?, serial));
        self.change(prefix, |held| held.remove(&serial))
    }

    /// Stops counting a connection that someone is watching by, so that no newcomer displaces it.
    pub fn protect(&mut self, prefix: IpPrefix, serial: u64) {
        let count = self.protected.range((prefix, 0)..=(prefix, u64::MAX)).count();
        if count < MOST_PROTECTED && self.change(Some(prefix), |it| it.remove(&serial)).is_some() {
            self.protected.insert((prefix, serial));
        }
    }

    fn held_by(&self, prefix: Option<IpPrefix>) -> usize {
        prefix.and_then(|it| self.by_prefix.get(&it)).map_or(0, BTreeMap::len)
    }

    pub fn is_at_bound(&self, prefix: Option<IpPrefix>) -> bool {
        self.held_by(prefix) >= MOST_PER_PREFIX
    }

    /// The prefix that holds most, if that is more than a few.
    fn heaviest(&self) -> Option<(usize, IpPrefix)> {
        self.by_count.last().copied().filter(|&(count, _)| count > FEW)
    }

    /// Whether a caller who holds nothing could displace a connection.
    pub fn has_displaceable(&self) -> bool {
        self.heaviest().is_some()
    }

    /// Whether one more connection would make `prefix` the first to lose one.
    pub fn holds_most(&self, prefix: Option<IpPrefix>) -> bool {
        self.heaviest().is_some_and(|(most, _)| self.held_by(prefix) + 1 >= most)
    }

    /// The prefix that is to make room for a connection from `prefix`, if any should.
    pub fn displaced_for(&self, prefix: Option<IpPrefix>) -> Option<IpPrefix> {
        self.heaviest().filter(|_| !self.holds_most(prefix)).map(|(_, heaviest)| heaviest)
    }

    /// Takes out the connection that is to make room for one from `prefix`, if any should.
    pub fn displace_for(&mut self, prefix: Option<IpPrefix>) -> Option<T> {
        let heaviest = self.displaced_for(prefix)?;
        self.change(Some(heaviest), |held| held.pop_last().map(|(_, closer)| closer))
    }

    fn change(
        &mut self,
        prefix: Option<IpPrefix>,
        change: impl FnOnce(&mut BTreeMap<u64, T>) -> Option<T>,
    ) -> Option<T> {
        let prefix = prefix?;
        let mut held = self.by_prefix.remove(&prefix).unwrap_or_default();
        self.by_count.remove(&(held.len(), prefix));
        let outcome = change(&mut held);
        if !held.is_empty() {
            self.by_count.insert((held.len(), prefix));
            self.by_prefix.insert(prefix, held);
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: usize = 1_000;

    fn prefix(number: u8) -> Option<IpPrefix> {
        IpPrefix::of(([64, 0, number, 1], 1).into())
    }

    /// How many each prefix holds, once each in turn has asked for so many.
    fn held_after<const N: usize>(wanted: [usize; N]) -> [usize; N] {
        let (mut table, mut open, mut serials) = (ConnectionTable::default(), 0, 0..);
        for (number, count) in (0..=u8::MAX).zip(wanted) {
            for serial in serials.by_ref().take(count) {
                if open < LIMIT || table.displace_for(prefix(number)).is_some() {
                    table.insert(prefix(number), serial, ());
                    open += 1;
                }
            }
        }
        std::array::from_fn(|number| table.held_by(prefix(number as u8)))
    }

    #[test]
    fn one_prefix_may_hold_every_connection_that_nobody_else_wants() {
        assert_eq!(held_after([5_000]), [LIMIT]);
        assert_eq!(held_after([5_000, 100]), [LIMIT - 100, 100]);
    }

    #[test]
    fn those_who_want_more_than_there_is_get_equal_shares_whoever_came_first() {
        assert_eq!(held_after([5_000, 5_000, 10]), [495, 495, 10]);
    }

    #[test]
    fn a_prefix_with_only_a_few_loses_none() {
        let held = held_after([FEW; 256]);
        assert!(held[..LIMIT / FEW].iter().all(|&count| count == FEW));
    }

    #[test]
    fn a_viewer_on_http_loses_none_but_a_hoarder_with_a_lease_keeps_only_a_dozen() {
        for (held, lost) in [(7, 0), (100, 88)] {
            let mut table = ConnectionTable::default();
            for serial in 0..held {
                table.insert(prefix(1), serial, ());
                table.protect(prefix(1).unwrap(), serial);
            }
            assert_eq!(std::iter::from_fn(|| table.displace_for(prefix(2))).count(), lost);
            (0..held).for_each(|serial| _ = table.remove(prefix(1), serial));
            assert!(table.protected.is_empty());
        }
    }

    #[test]
    fn the_newest_goes_first_and_nothing_is_remembered_of_a_prefix_that_has_left() {
        let mut table = ConnectionTable::default();
        (0..9).for_each(|serial| table.insert(prefix(1), serial, serial));
        assert_eq!(table.displace_for(prefix(2)), Some(8));
        (0..9).for_each(|serial| _ = table.remove(prefix(1), serial));
        assert!(table.by_prefix.is_empty() && table.by_count.is_empty());
    }
}
