//! How one kind of player's media playlist differs from the others'.

use std::collections::HashMap;
use std::net::IpAddr;

use swarmcast_proto::{Instant, TimeDelta};

const MEMORY: TimeDelta = TimeDelta::secs(60);
const MOST_REMEMBERED: usize = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Look {
    Plain,
    /// Chromium's own player goes by dates if there are any. Where those leap after a short segment, it
    /// takes that segment again, and fails. See journal 2656.
    Undated,
    /// It fetches a playlist, and then again as it begins to play. If it has loaded every segment by then,
    /// and the second has no new one, it fails. So its first lacks the newest. See journals 1423 and 1582.
    First,
    /// ExoPlayer gives up on a playlist that stands still, so its own has [fillers](super::idle).
    Filled,
    /// VLC loses part of every segment if it goes on from the very newest, and never falls back by itself.
    /// So after a break its own grows only once there are two. See journal 7421.
    Cushioned,
}

impl Look {
    /// The one that our nginx names in its `query`.
    pub fn named(query: Option<&str>) -> Self {
        match query {
            None => Self::Plain,
            Some("first") => Self::First,
            Some("filled") => Self::Filled,
            Some("cushioned") => Self::Cushioned,
            Some(_) => Self::Undated,
        }
    }

    pub fn is_dated(self) -> bool {
        matches!(self, Self::Plain | Self::Filled | Self::Cushioned)
    }
}

/// When each of Chromium's players last asked for each playlist.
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
