//! The viewers whom the origin feeds a whole stream, because they can reach nobody else.

use std::net::SocketAddr;

use crate::prefix::{IpPrefix, LEAST_SHARE};
use crate::{Instant, TimeDelta};

/// A slot is kept for this long without a connection. A data channel can take seconds to open.
const GRACE: TimeDelta = TimeDelta::secs(5);

/// Each holder, and when its slot lapses.
#[derive(Default)]
pub(super) struct DedicatedSlots(Vec<(SocketAddr, Instant)>);

impl DedicatedSlots {
    pub fn contains(&self, viewer: SocketAddr) -> bool {
        self.0.iter().any(|&(holder, _)| holder == viewer)
    }

    /// Gives `viewer` a slot, unless its prefix has had its share.
    pub fn take(&mut self, now: Instant, viewer: SocketAddr) -> bool {
        let alike = self.0.iter().filter(|(holder, _)| IpPrefix::is_shared(viewer, &[*holder]));
        let is_fair = alike.count() < LEAST_SHARE;
        self.0.extend(is_fair.then_some((viewer, now + GRACE)));
        is_fair
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn release(&mut self, viewer: SocketAddr) {
        self.0.retain(|&(holder, _)| holder != viewer);
    }

    pub fn tick(&mut self, now: Instant, is_connected: impl Fn(SocketAddr) -> bool) {
        self.0.retain_mut(|(holder, lapses)| {
            *lapses = if is_connected(*holder) { now + GRACE } else { *lapses };
            now < *lapses
        });
    }
}
