//! Which process has which host.

use std::num::NonZeroUsize;

use serde::{Deserialize, Serialize};

use crate::network::{HostId, Placement, World};

/// A server or a browser has a process to itself. Viewers are dealt round the *packs*, so that all are equally busy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Packs {
    first_viewer: u32,
    viewers: u32,
    /// On all machines, each of which has as many.
    count: u32,
    /// The most viewers in one, or the mean if they are dealt.
    pub size: usize,
}

impl Packs {
    /// If viewers are `dealt`, any may come to any machine, so each machine numbers its packs alike.
    pub fn new(world: &World, placement: Placement, size: NonZeroUsize, dealt: bool) -> Self {
        let (viewers, machines) = (
            world.viewers().take_while(|&it| !world.is_tab(it)).count(),
            placement.viewers_machines() as usize,
        );
        let count =
            (viewers.div_ceil(size.get() * machines) * if dealt { 1 } else { machines }) as u32;
        let first_viewer = 1 + world.trackers().len() as u32;
        Self { first_viewer, viewers: viewers as u32, count, size: size.get() }
    }

    /// Whether it is an app or a relay, which the lab plays itself.
    pub fn is_viewer(self, host: HostId) -> bool {
        host.0.checked_sub(self.first_viewer).is_some_and(|nth| nth < self.viewers)
    }

    /// The first host of the process that has `host`. That process listens at its address.
    pub fn first_with(self, host: HostId) -> HostId {
        if !self.is_viewer(host) {
            return host;
        }
        HostId(self.first_viewer + (host.0 - self.first_viewer) % self.count)
    }
}
