//! The generations on the disk of an origin that has a partner, for the copy to read and add to.

use swarmcast_proto::copy::{Copier, Item, MemoryDisk};
use swarmcast_proto::{Generation, GenerationId, Instant};

use super::disk::OLD_DISK_AGE;
use crate::scenario::Disk;

/// It panics if a generation is written twice.
#[derive(Default)]
pub struct Folder {
    disk: MemoryDisk,
    /// When each of its items became durable.
    dates: Vec<Instant>,
    unsynced: Vec<Generation>,
}

impl Folder {
    pub fn write(&mut self, generation: Generation) {
        self.unsynced.push(generation);
    }

    /// The log is durable up to `id`.
    pub fn on_synced(&mut self, id: GenerationId) {
        let count = self.unsynced.iter().position(|it| it.id() == id).map_or(0, |last| last + 1);
        self.unsynced.drain(..count).for_each(|it| self.disk.log(Item::Generation(it)));
    }

    /// Does the tasks of a `copier` whose clock reads `own_now`.
    pub fn serve(&mut self, now: Instant, own_now: Instant, copier: &mut Copier) {
        while let Some(task) = copier.poll_task() {
            copier.on_outcome(own_now, self.disk.perform(task));
        }
        self.dates.resize(self.disk.items().len(), now);
    }

    /// The power goes, and the disk that comes back is this one.
    pub fn crash(&mut self, now: Instant, disk: Disk) {
        let lost_from = match disk {
            Disk::Kept => Instant::NEVER,
            Disk::Old => now - OLD_DISK_AGE,
            Disk::Empty => Instant::LONG_AGO,
        };
        self.dates.retain(|&date| date < lost_from);
        let mut kept = self.dates.iter();
        self.disk.retain(|_| kept.next().is_some());
        self.unsynced.clear();
    }
}
