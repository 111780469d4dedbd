//! Chromium's own player fetches a playlist, and then again as it begins to play. If it has loaded every
//! segment by then, and the second has no new one, it fails. So its first is made shorter. See journal 1423.

use std::collections::HashMap;
use std::net::IpAddr;

use swarmcast_proto::{Instant, TimeDelta};

use super::playlist::DATE_TAG;

/// What the first lacks. Two more can be made before the second, and if that has over three new
/// segments the player passes over the oldest, and later fails at the gap. See journal 1582.
pub(super) const WITHHELD_SEGMENTS: usize = 1;
const MEMORY: TimeDelta = TimeDelta::secs(60);
const MOST_REMEMBERED: usize = 1 << 16;

/// How one player's playlist differs from the others'.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Look {
    /// How many of the newest segments it lacks.
    pub withheld: usize,
    /// Chromium's player goes by dates if there are any. Where those leap after a short segment, it
    /// takes that segment again, and fails. See journal 2656.
    pub is_undated: bool,
}

impl Look {
    pub fn at(self, playlist: String) -> String {
        if !self.is_undated {
            return playlist;
        }
        playlist.split_inclusive('\n').filter(|it| !it.starts_with(DATE_TAG)).collect()
    }
}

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
