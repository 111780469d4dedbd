//! How many are watching live or old video, and the most that have been. See journal 4252.

use std::collections::VecDeque;

use swarmcast_proto::TimeDelta;
use swarmcast_server::Snapshot;

/// A tracker counts a page that has been reloaded twice, until the first has missed a report.
const OVERLAP: TimeDelta = TimeDelta::secs(6);

/// Those who watch old video, and are not counted in the swarm. There, this `stopped_share` says that it has
/// paused, as does one who has rewound.
pub fn of_old_video(snapshot: &Snapshot, stopped_share: f64) -> usize {
    let stopped = (snapshot.audience.watching as f64 * stopped_share).round() as usize;
    snapshot.old_video.pages.saturating_sub(stopped) + snapshot.old_video.hls_players
}

/// The latest counts, each with the time since the one before.
#[derive(Default)]
pub struct RecentCounts(VecDeque<(TimeDelta, u64)>);

impl RecentCounts {
    /// Returns how many have been there for longer than anyone is counted twice.
    pub fn add(&mut self, elapsed: TimeDelta, count: u64) -> u64 {
        self.0.push_back((elapsed, count));
        let span = |all: &VecDeque<(TimeDelta, _)>, skipped| {
            all.iter().skip(skipped).fold(TimeDelta::ZERO, |sum, it| sum + it.0)
        };
        while span(&self.0, 2) >= OVERLAP {
            self.0.pop_front();
        }
        let least = self.0.iter().map(|&(_, count)| count).min();
        least.filter(|_| span(&self.0, 1) >= OVERLAP).unwrap_or(0)
    }

    /// For the end of a broadcast, after which no count can last.
    pub fn last(&self) -> u64 {
        self.0.back().map_or(0, |&(_, count)| count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reload_does_not_raise_the_peak_and_a_fan_who_stays_does() {
        let peak = |counts: &[(u64, usize)]| {
            let mut recent = RecentCounts::default();
            let counts = counts.iter().flat_map(|&(count, seconds)| vec![count; seconds]);
            counts.map(|it| recent.add(TimeDelta::secs(1), it)).max()
        };
        assert_eq!(peak(&[(4, 10), (5, 5), (4, 10)]), Some(4));
        assert_eq!(peak(&[(4, 10), (5, 7), (4, 10)]), Some(5));
    }
}
