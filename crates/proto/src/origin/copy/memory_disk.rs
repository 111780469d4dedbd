//! A data folder in memory, for simulators and tests.

use super::disk::{DiskOutcome, DiskTask, Item, Rest};
use super::holdings::{Holdings, Horizon, Inventory, Track};

/// It does each task at once. Whoever drives it decides when, and what a crash leaves.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk {
    items: Vec<Item>,
    held: Holdings,
    saved_bytes: u64,
    /// What is too old for it to keep.
    pub horizon: Horizon,
    /// It stores nothing that comes from the other origin.
    pub is_full: bool,
}

impl MemoryDisk {
    /// All that is durable, in the order in which it was written.
    pub fn items(&self) -> &[Item] {
        &self.items
    }

    /// The origin has made `item` durable by itself.
    ///
    /// # Panics
    /// If the folder has it already.
    pub fn log(&mut self, item: Item) {
        self.saved_bytes += if matches!(item, Item::Input(_)) { item.size() as u64 } else { 0 };
        self.write(item);
    }

    fn write(&mut self, item: Item) {
        let label = item.label();
        assert!(!self.held.contains(&label), "{label:?} is written twice");
        self.held.insert(&label);
        self.items.push(item);
    }

    /// Loses all but the items that it `keeps`.
    pub fn retain(&mut self, keeps: impl FnMut(&Item) -> bool) {
        self.items.retain(keeps);
        self.held = Holdings::default();
        self.items.iter().for_each(|it| self.held.insert(&it.label()));
    }

    /// Does `task`.
    pub fn perform(&mut self, task: DiskTask) -> DiskOutcome {
        match task {
            DiskTask::Store(items) => {
                for item in items {
                    if !self.is_full && self.inventory().wants(&item.label()) {
                        self.write(item);
                    }
                }
                DiskOutcome::Stored(self.inventory())
            }
            DiskTask::Read { other, most_bytes } => self.read(&other, most_bytes),
        }
    }

    fn inventory(&self) -> Inventory {
        let Self { horizon, is_full, saved_bytes, .. } = *self;
        Inventory { held: self.held.clone(), horizon, is_full, saved_bytes }
    }

    fn read(&self, other: &Inventory, most_bytes: usize) -> DiskOutcome {
        let all = if other.held.includes(&self.held) { &[][..] } else { &self.items };
        let is_log = |item: &&Item| matches!(item.label().track, Track::Term(_));
        let (log, input): (Vec<_>, Vec<_>) =
            all.iter().filter(|it| other.wants(&it.label())).partition(is_log);
        let (mut batch, mut bytes) = (Vec::new(), 0);
        for item in log.into_iter().chain(input) {
            if bytes >= most_bytes {
                return DiskOutcome::Read(
                    batch,
                    if is_log(&item) { Rest::Log } else { Rest::Input },
                );
            }
            bytes += item.size();
            batch.push(item.clone());
        }
        DiskOutcome::Read(batch, Rest::Nothing)
    }
}
