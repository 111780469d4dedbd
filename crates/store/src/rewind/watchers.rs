//! Counts those who watch old video, by what they ask for. See journal 4252.

use std::collections::HashMap;
use std::net::IpAddr;

use swarmcast_proto::{GenerationId, Instant, TimeDelta};

/// A page takes a lease on 6 s or so at a time, and on 10 s if keyframes are that far apart.
const PAGE_SILENCE: TimeDelta = TimeDelta::secs(14);
/// An HLS player fills a buffer, and then waits for it to drain.
const PLAYER_SILENCE: TimeDelta = TimeDelta::secs(30);

/// An estimate of how many are watching old video.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OldVideoAudience {
    /// Some of these may still be in the live swarm, where they say that they have paused.
    pub pages: usize,
    /// Those of a replay, or of the window in a break.
    pub hls_players: usize,
}

#[derive(Default)]
pub(super) struct Watchers {
    /// For each page at an address, oldest first: the last generation that it was leased, and when.
    pages: HashMap<IpAddr, Vec<(GenerationId, Instant)>>,
    /// When each session last asked for a picture.
    players: HashMap<(IpAddr, u64), Instant>,
    /// The time from each viewer's requests to its next, but for silences.
    pub watched: TimeDelta,
}

impl Watchers {
    /// A page has been leased video up to `last`. A lease names no page, but one that plays on asks for
    /// what comes `after` its last. One that seeks or is reloaded takes the place of any at its address.
    pub fn note_lease(
        &mut self,
        now: Instant,
        address: IpAddr,
        after: Option<GenerationId>,
        last: GenerationId,
    ) {
        let pages = self.pages.entry(address).or_default();
        if let Some(nth) = pages.iter().position(|&(its, _)| after.is_none_or(|it| it == its)) {
            let (_, asked) = pages.remove(nth);
            self.watched += unless_silent(now - asked, PAGE_SILENCE);
        }
        pages.push((last, now));
    }

    pub fn note_player(&mut self, now: Instant, address: IpAddr, session: u64) {
        if let Some(asked) = self.players.insert((address, session), now) {
            self.watched += unless_silent(now - asked, PLAYER_SILENCE);
        }
    }

    /// It forgets those who have gone, so call it regularly.
    pub fn count(&mut self, now: Instant) -> OldVideoAudience {
        self.players.retain(|_, &mut asked| now - asked < PLAYER_SILENCE);
        self.pages.retain(|_, pages| {
            pages.retain(|&(_, asked)| now - asked < PAGE_SILENCE);
            !pages.is_empty()
        });
        OldVideoAudience {
            pages: self.pages.values().map(Vec::len).sum(),
            hls_players: self.players.len(),
        }
    }
}

fn unless_silent(gap: TimeDelta, silence: TimeDelta) -> TimeDelta {
    if (TimeDelta::ZERO..silence).contains(&gap) { gap } else { TimeDelta::ZERO }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rewind::name::parse_id;

    #[test]
    fn pages_at_one_address_count_once_each_though_they_seek_and_until_they_stop() {
        let (mut watchers, address) = (Watchers::default(), IpAddr::from([10, 0, 0, 1]));
        let id = |seq| GenerationId { seq, ..parse_id("1-0000000000000001/0/0").unwrap() };
        let mut lease = |second, after: Option<u32>, last| {
            let now = Instant::ZERO + TimeDelta::secs(second);
            watchers.note_lease(now, address, after.map(id), id(last));
            watchers.count(now).pages
        };
        assert_eq!([(); 3].map(|()| lease(0, None, 10)), [1, 1, 1]);
        // The first takes the only place, which has its last generation.
        assert_eq!([(); 3].map(|()| lease(1, Some(10), 20)), [1, 2, 3]);
        assert_eq!([(); 3].map(|()| lease(7, Some(20), 30)), [3, 3, 3]);
        assert_eq!(lease(8, None, 90), 3);
        assert_eq!([lease(14, Some(90), 100), lease(21, Some(100), 110)], [3, 1]);
    }

    #[test]
    fn the_time_between_a_viewers_requests_is_watched_and_a_pause_is_not() {
        let (mut watchers, address) = (Watchers::default(), IpAddr::from([10, 0, 0, 1]));
        let id = parse_id("1-0000000000000001/0/0").unwrap();
        for now in [0, 6, 12, 100, 106].map(|it| Instant::ZERO + TimeDelta::secs(it)) {
            watchers.note_lease(now, address, Some(id), id);
            watchers.note_player(now, address, 1);
        }
        assert_eq!(watchers.watched, TimeDelta::secs(2 * 18));
    }
}
