//! The origin's disk: slow to sync, and forgetful of what it has not synced.

use swarmcast_proto::{Epoch, GenerationId, Instant, TimeDelta};

use crate::network::Rng;
use crate::scenario::{Between, Disk};

/// A modest disk, which now and then stalls for longer than a generation lasts.
const USUAL_SYNC: Between<TimeDelta> =
    Between { low: TimeDelta::millis(2), high: TimeDelta::millis(12) };
const STALLED_SYNC: Between<TimeDelta> =
    Between { low: TimeDelta::millis(50), high: TimeDelta::millis(250) };
const STALL_CHANCE: f64 = 0.005;
pub const OLD_DISK_AGE: TimeDelta = TimeDelta::secs(30);

/// A log of generations. Only their numbers are kept, since a restart reads back nothing else.
#[derive(Debug)]
pub struct Log {
    /// The last number that each sync covered, and when it ended.
    synced: Vec<(Instant, GenerationId)>,
    syncing: Option<(Instant, GenerationId)>,
    /// The last one written since the present sync began.
    waiting: Option<GenerationId>,
    rng: Rng,
}

impl Log {
    pub fn new(rng: Rng) -> Self {
        Self { synced: Vec::new(), syncing: None, waiting: None, rng }
    }

    pub fn write(&mut self, now: Instant, id: GenerationId) {
        if self.syncing.is_some() {
            self.waiting = Some(id);
        } else {
            let takes = if self.rng.chance(STALL_CHANCE) { STALLED_SYNC } else { USUAL_SYNC };
            self.syncing = Some((now + self.rng.span(takes), id));
        }
    }

    /// When the present sync ends.
    pub fn next_sync(&self) -> Instant {
        self.syncing.map_or(Instant::NEVER, |(ends, _)| ends)
    }

    /// The last generation that has just become durable, if any has.
    pub fn poll_synced(&mut self, now: Instant) -> Option<GenerationId> {
        let (ended, id) = self.syncing.take_if(|(ends, _)| *ends <= now)?;
        self.synced.push((ended, id));
        if let Some(next) = self.waiting.take() {
            self.write(now, next);
        }
        Some(id)
    }

    /// The power goes, and the disk that comes back is this one.
    pub fn crash(&mut self, now: Instant, disk: Disk) {
        (self.syncing, self.waiting) = (None, None);
        match disk {
            Disk::Kept => {}
            Disk::Old => self.synced.retain(|(at, _)| *at <= now - OLD_DISK_AGE),
            Disk::Empty => self.synced.clear(),
        }
    }

    pub fn last_epoch(&self) -> Option<Epoch> {
        self.synced.iter().map(|(_, id)| id.epoch).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::network::RngStream;

    fn id(count: u64) -> GenerationId {
        GenerationId { epoch: Epoch { count, nonce: 0, rendition: 0 }, seq: 0 }
    }

    #[test]
    fn a_crash_loses_what_was_not_synced_and_a_worse_disk_loses_more() {
        let at_s = |secs| Instant::ZERO + TimeDelta::secs(secs);
        for (disk, expected) in [(Disk::Kept, Some(2)), (Disk::Old, Some(1)), (Disk::Empty, None)] {
            let mut log = Log::new(Rng::new(1, RngStream::Disk, 0));
            for (secs, count) in [(10, 1), (40, 2)] {
                log.write(at_s(secs), id(count));
                assert_eq!(log.poll_synced(at_s(secs)), None);
                assert_eq!(log.poll_synced(log.next_sync()), Some(id(count)));
            }
            log.write(at_s(50), id(3));
            log.crash(at_s(50), disk);
            assert_eq!(log.poll_synced(at_s(60)), None);
            assert_eq!(log.last_epoch().map(|epoch| epoch.count), expected);
        }
    }
}
