//! The rates that are set aside for HLS players of replays.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;

use swarmcast_proto::{Instant, IpPrefix, Rate, TimeDelta};

const SWEEP: TimeDelta = TimeDelta::secs(1);

/// One player.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Holder {
    pub stream: [u8; 32],
    pub address: IpAddr,
    pub session: u64,
    pub is_direct: bool,
}

impl Holder {
    /// A private network has none, and is not rationed.
    fn prefix(&self) -> Option<IpPrefix> {
        IpPrefix::of((self.address, 0).into())
    }
}

#[derive(Default)]
pub(super) struct Holds {
    /// Each one's rate, and when that ends.
    all: BTreeMap<Holder, (Rate, Instant)>,
    /// Of the edge, and of the cap.
    sums: [Rate; 2],
    by_prefix: HashMap<IpPrefix, Rate>,
    next_sweep: Instant,
}

impl Holds {
    pub fn of_edge(&self) -> Rate {
        self.sums[0]
    }

    pub fn of_cap(&self) -> Rate {
        self.sums[1]
    }

    /// Gives `holder` at least this `rate`, if what that adds fits in the `room`. A network leaves
    /// to others as much as it has already.
    pub fn renew(&mut self, holder: Holder, (rate, until): (Rate, Instant), room: Rate) -> bool {
        let (held, ends) = self.all.get(&holder).copied().unwrap_or((Rate::ZERO, until));
        let of_prefix = holder.prefix().and_then(|it| self.by_prefix.get(&it).copied());
        let added = rate.less(held);
        if added > room.less(of_prefix.unwrap_or_default().less(held)) {
            return false;
        }
        self.all.insert(holder, (held + added, until.max(ends)));
        self.change_sums(holder, |sum| sum + added);
        true
    }

    pub fn release(&mut self, holder: Holder) {
        if let Some((rate, _)) = self.all.remove(&holder) {
            self.change_sums(holder, |sum| sum.less(rate));
        }
    }

    fn change_sums(&mut self, holder: Holder, change: impl Fn(Rate) -> Rate) {
        let sum = &mut self.sums[usize::from(holder.is_direct)];
        *sum = change(*sum);
        if let Some(prefix) = holder.prefix() {
            let sum = change(self.by_prefix.remove(&prefix).unwrap_or_default());
            self.by_prefix.extend((sum > Rate::ZERO).then_some((prefix, sum)));
        }
    }

    pub fn expire(&mut self, now: Instant) {
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP;
            let ended = self.all.iter().filter(|&(_, &(_, until))| until <= now);
            for holder in Vec::from_iter(ended.map(|(&holder, _)| holder)) {
                self.release(holder);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn players_at_one_address_each_hold_a_place_while_they_ask_and_leave_half_to_others() {
        let (mut holds, rate) = (Holds::default(), Rate::kbps(1_000));
        let mut ask = |network, session, second| {
            let (address, now) =
                ([64, 0, network, 1].into(), Instant::ZERO + TimeDelta::secs(second));
            holds.expire(now);
            let holder = Holder { stream: [0; 32], address, session, is_direct: false };
            let room = Rate::kbps(10_000).less(holds.of_edge());
            holds.renew(holder, (rate, now + TimeDelta::secs(30)), room)
        };
        assert_eq!((0..20).filter(|&session| ask(0, session, 0)).count(), 5);
        assert_eq!((1..20).filter(|&network| ask(network, 0, 0)).count(), 5);
        assert!((0..3).all(|session| ask(0, session, 20)));
        assert_eq!((20..40).filter(|&network| ask(network, 0, 40)).count(), 7);
    }
}
