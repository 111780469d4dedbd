//! The viewers whom the origin feeds a whole stream, because they can reach nobody else.

use std::net::SocketAddr;

use crate::tuning::{LANES, MAX_LANES};
use crate::{Instant, TimeDelta};

/// A place is kept for this long without a connection. A data channel can take seconds to open.
const GRACE: TimeDelta = TimeDelta::secs(5);

/// Each holder, and when its place lapses.
#[derive(Default)]
pub(super) struct DedicatedSlots(Vec<(SocketAddr, Instant)>);

impl DedicatedSlots {
    pub fn contains(&self, viewer: SocketAddr) -> bool {
        self.0.iter().any(|&(holder, _)| holder == viewer)
    }

    /// Gives `viewer` a place, if an origin of `capacity` lanes would keep `seeding` streams for others.
    pub fn take(&mut self, now: Instant, viewer: SocketAddr, capacity: u32, seeding: f64) -> bool {
        let places = (self.0.len() + 1) as f64;
        let fits = places * f64::from(MAX_LANES) + seeding * f64::from(LANES) <= capacity.into();
        // An origin is there to be watched, so however small it serves a lone viewer.
        let is_alone = capacity > 0 && seeding == 0.0 && self.0.is_empty();
        self.0.extend((fits || is_alone).then_some((viewer, now + GRACE)));
        fits || is_alone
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
