//! The rates that are set aside for HLS players of replays.

use std::collections::BTreeMap;
use std::net::IpAddr;

use swarmcast_proto::{Instant, Rate, TimeDelta};

const SWEEP: TimeDelta = TimeDelta::secs(1);

/// One who starts a replay again holds no more than before.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Holder {
    pub stream: [u8; 32],
    pub address: IpAddr,
    pub ticket: [u8; 32],
    pub is_direct: bool,
}

#[derive(Default)]
pub(super) struct Holds {
    /// Each one's rate, and when that ends.
    all: BTreeMap<Holder, (Rate, Instant)>,
    /// Of the edge, and of the cap.
    sums: [Rate; 2],
    next_sweep: Instant,
}

impl Holds {
    pub fn of_edge(&self) -> Rate {
        self.sums[0]
    }

    pub fn of_cap(&self) -> Rate {
        self.sums[1]
    }

    /// Raises what `holder` has to `rate`, if that takes no more than `room`. Returns by how much.
    pub fn raise(
        &mut self,
        holder: Holder,
        (rate, until): (Rate, Instant),
        room: Rate,
    ) -> Option<Rate> {
        let added = rate.less(self.all.get(&holder).map_or(Rate::ZERO, |&(held, _)| held));
        if added > Rate::ZERO && added <= room {
            self.all.insert(holder, (rate, until));
            let sum = &mut self.sums[usize::from(holder.is_direct)];
            *sum = *sum + added;
        }
        (added <= room).then_some(added)
    }

    pub fn expire(&mut self, now: Instant) {
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP;
            self.all.retain(|_, &mut (_, until)| now < until);
            self.sums = [false, true].map(|is_direct| {
                self.all
                    .iter()
                    .filter(|(holder, _)| holder.is_direct == is_direct)
                    .map(|(_, &(rate, _))| rate)
                    .sum()
            });
        }
    }
}
