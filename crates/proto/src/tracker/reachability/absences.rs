//! Room on scarce paths is kept for a viewer that has fallen silent, since it may only be cut off.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use super::Supply;
use crate::Instant;
use crate::wire::Reach;

const MOST_VIEWERS: usize = 1 << 16;

#[derive(Default)]
pub(in crate::tracker) struct Absences {
    /// Each one's class, and until when its room is kept.
    viewers: BTreeMap<SocketAddr, (Reach, Instant)>,
    demand: Supply,
}

impl Absences {
    pub fn add(&mut self, address: SocketAddr, reach: Reach, until: Instant) {
        self.remove(address);
        if self.viewers.len() < MOST_VIEWERS {
            self.viewers.insert(address, (reach, until));
            self.demand.add(reach, 1, 0);
        }
    }

    pub fn remove(&mut self, address: SocketAddr) {
        if let Some((reach, _)) = self.viewers.remove(&address) {
            self.demand.remove(reach, 1, 0);
        }
    }

    pub fn expire(&mut self, now: Instant) {
        self.viewers.retain(|_, &mut (reach, until)| {
            self.demand.remove(reach, (until <= now).into(), 0);
            now < until
        });
    }

    pub fn demand(&self) -> &Supply {
        &self.demand
    }
}
