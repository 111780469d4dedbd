//! Chromium's own player fetches a playlist, and then again as it begins to play. If it has loaded every
//! segment by then, and the second has no new one, it fails. So its first is made shorter. See journal 1423.

use std::collections::HashMap;
use std::net::IpAddr;

use swarmcast_proto::{Instant, TimeDelta};

/// What the first lacks. Two more can be made before the second, and if that has over three new
/// segments the player passes over the oldest, and later fails at the gap. See journal 1582.
pub(super) const WITHHELD_SEGMENTS: usize = 1;
const MEMORY: TimeDelta = TimeDelta::secs(60);
const MOST_REMEMBERED: usize = 1 << 16;

/// When each player last asked for each playlist.
#[derive(Default)]
pub(super) struct FirstLooks {
    asked: HashMap<(IpAddr, blake3::Hash), Instant>,
    next_sweep: Instant,
}

impl FirstLooks {
    /// Notes a request, and returns whether it is the first.
    pub fn note(&mut self, now: Instant, player: IpAddr, path: &str) -> bool {
        if now >= self.next_sweep {
            self.next_sweep = now + MEMORY;
            self.asked.retain(|_, &mut asked| now - asked < MEMORY);
        }
        self.asked.len() < MOST_REMEMBERED
            && self.asked.insert((player, blake3::hash(path.as_bytes())), now).is_none()
    }
}
