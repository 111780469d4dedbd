//! The disk's side of the copy between two origins: says what a data folder holds, reads what the other
//! lacks, and stores what comes. See journal 4551.
//!
//! It knows the log and the saved input only by their files, and writes to folders of its own.

mod catalogue;
#[cfg(test)]
mod histories;
mod summary;
#[cfg(test)]
mod tests;
mod thread;
mod writer;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use swarmcast_proto::copy::{
    DiskOutcome, DiskTask, Holdings, Horizon, Inventory, Item, Label, Rest, SavedInput, Track,
};
use swarmcast_proto::{Generation, Instant, StreamKey, TimeDelta};

use self::catalogue::Catalogue;
pub use self::thread::CopyThread;
use self::writer::ShelfWriter;
#[cfg(test)]
pub(super) use self::writer::cut_at_unconfirmed_hole;
use super::frame::{Piece, pieces};
use super::shelf::{Kind, Shelf, Source};
use super::space::Space;
use crate::clock;

/// A disk that has failed to store a batch is asked for no more until this much later.
const RETRY_INTERVAL: TimeDelta = TimeDelta::secs(5);
/// Input that is younger than this shows how fast the folder goes on growing.
const RECENT_S: u64 = 60;

/// A data folder, as the copy sees it.
pub struct CopyDisk {
    data: PathBuf,
    stream: StreamKey,
    is_standby: bool,
    space: Arc<Mutex<Space>>,
    catalogues: Vec<Catalogue>,
    writers: Vec<ShelfWriter>,
    failed: Instant,
    /// Ends a long reading of the folder.
    is_closed: Arc<AtomicBool>,
}

impl CopyDisk {
    /// The log's segments from `unsynced_from` on are durable only as far as `log.ends` says.
    pub(super) fn new(
        data: &Path,
        (stream, is_standby): (StreamKey, bool),
        space: Arc<Mutex<Space>>,
        unsynced_from: u64,
    ) -> Self {
        let is_closed = Arc::<AtomicBool>::default();
        let catalogue = |shelf: Shelf| {
            let is_log = shelf == Shelf { kind: Kind::Log, source: Source::Own };
            Catalogue::new(shelf, data, is_log.then_some(unsynced_from), is_closed.clone())
        };
        let copies = Shelf::ALL.into_iter().filter(|it| it.is_copy());
        Self {
            data: data.into(),
            stream,
            is_standby,
            space,
            catalogues: Shelf::ALL.map(catalogue).into(),
            writers: copies.map(ShelfWriter::new).collect(),
            failed: Instant::LONG_AGO,
            is_closed,
        }
    }

    /// It fails only for what says nothing of the files, such as a lack of descriptors. Try it again then.
    fn perform(&mut self, task: &DiskTask) -> io::Result<DiskOutcome> {
        let segment_bytes = self.space.lock().segment_bytes();
        // What a killed run had written is not durable until this.
        let recovery =
            self.writers.iter_mut().try_for_each(|it| it.recover(&self.data, segment_bytes));
        recovery.unwrap_or_else(|error| self.fail(&error));
        match task {
            DiskTask::Read { other, most_bytes } => {
                self.space.lock().followed.note_partner(&other.held);
                self.read(other, *most_bytes)
            }
            DiskTask::Store(items) => {
                let before = self.inventory()?;
                if items.is_empty() || before.is_full {
                    return Ok(DiskOutcome::Stored(before));
                }
                let is_stored =
                    self.store(items, before, segment_bytes).map_err(|it| self.fail(&it)).is_ok();
                let after = self.inventory()?;
                Ok(DiskOutcome::Stored(Inventory { is_full: after.is_full || !is_stored, ..after }))
            }
        }
    }

    fn inventory(&mut self) -> io::Result<Inventory> {
        let (mut held, mut horizon) = (Holdings::default(), Horizon::default());
        for catalogue in &mut self.catalogues {
            catalogue.refresh()?;
            catalogue.add_to(&mut held);
            let date_s = match catalogue.shelf.kind {
                Kind::Log => &mut horizon.log_s,
                Kind::Input => &mut horizon.input_s,
                Kind::Reserve => &mut horizon.reserve_s,
            };
            *date_s = catalogue.horizon_s().max(*date_s);
        }
        // Retention has deleted the starts of sessions, and its horizon is only a whole second.
        if horizon.input_s > 0 {
            held.extend_sessions_to_start();
        }
        let has_room =
            clock::now() - self.failed > RETRY_INTERVAL && self.space.lock().has_room_for_copies();
        let is_own_input =
            |it: &&Catalogue| it.shelf.source == Source::Own && it.shelf.kind != Kind::Log;
        let saved_bytes =
            self.catalogues.iter().filter(is_own_input).map(|it| it.grown_bytes).sum();
        Ok(Inventory { held, horizon, is_full: !has_room, saved_bytes })
    }

    fn store(
        &mut self,
        items: &[Item],
        mut folder: Inventory,
        segment_bytes: u64,
    ) -> io::Result<()> {
        let (mut bytes, mut recent_bytes) = (0, 0);
        for item in items {
            let label = exact_label(item);
            if !folder.wants(&label) {
                continue;
            }
            let is_in_hole = folder.held.has_later(&label);
            folder.held.insert(&label);
            let (shelf, records) = match item {
                Item::Generation(generation) => (Shelf::BACKFILL, vec![generation.to_record()]),
                Item::Input(SavedInput { bytes, .. }) if is_in_hole => {
                    (Shelf::MENDED, records_in(bytes).map(Vec::from).collect())
                }
                Item::Input(SavedInput { is_standbys, bytes, .. }) => {
                    let is_reserve = matches!(label.track, Track::Session { is_reserve: true, .. });
                    let kind = if is_reserve { Kind::Reserve } else { Kind::Input };
                    let source = Source::Copied { is_standbys: *is_standbys };
                    (Shelf { kind, source }, records_in(bytes).map(Vec::from).collect())
                }
            };
            let writer = self.writers.iter_mut().find(|it| it.shelf == shelf);
            writer.expect("each copy has one").append(&self.data, segment_bytes, records)?;
            bytes += item.size() as u64;
            if shelf.kind != Kind::Log && label.date_s + RECENT_S > clock::wall().as_secs() {
                recent_bytes += item.size() as u64;
            }
        }
        self.writers.iter_mut().try_for_each(ShelfWriter::commit)?;
        self.space.lock().count_copies(bytes, recent_bytes);
        Ok(())
    }

    fn read(&mut self, other: &Inventory, most_bytes: usize) -> io::Result<DiskOutcome> {
        let (mut batch, mut bytes, mut other) = (Vec::new(), 0, other.clone());
        for catalogue in &mut self.catalogues {
            catalogue.refresh()?;
            let Shelf { kind, source } = catalogue.shelf;
            let is_standbys = if let Source::Copied { is_standbys } = source {
                is_standbys
            } else {
                self.is_standby
            };
            let parse = |label, framed: Vec<u8>| match kind {
                Kind::Log => Generation::from_record(records_in(&framed).next()?, &self.stream)
                    .map(Item::Generation),
                _ => Some(Item::Input(SavedInput { label, is_standbys, bytes: framed })),
            };
            let mut from = Default::default();
            while let Some(item) = catalogue.next_wanted(&other, &mut from, parse)? {
                if bytes >= most_bytes {
                    let rest = if kind == Kind::Log { Rest::Log } else { Rest::Input };
                    return Ok(DiskOutcome::Read(batch, rest));
                }
                other.held.insert(&item.label());
                bytes += item.size();
                batch.push(item);
            }
        }
        Ok(DiskOutcome::Read(batch, Rest::Nothing))
    }

    fn fail(&mut self, error: &io::Error) {
        if clock::now() - std::mem::replace(&mut self.failed, clock::now()) > RETRY_INTERVAL * 12 {
            tracing::warn!("What the other origin has recorded cannot be stored here: {error}.");
        }
        self.writers.iter_mut().for_each(ShelfWriter::close);
    }
}

/// Release 0.7 labels a record of input with all of its session up to there.
fn exact_label(item: &Item) -> Label {
    let own = match item {
        Item::Input(SavedInput { label, bytes, .. })
            if matches!(label.track, Track::Session { is_reserve: false, .. }) =>
        {
            records_in(bytes).last().and_then(|it| Kind::Input.label(it))
        }
        _ => None,
    };
    own.unwrap_or_else(|| item.label())
}

fn records_in(framed: &[u8]) -> impl Iterator<Item = &[u8]> {
    pieces(framed).filter_map(|piece| if let Piece::Record(it) = piece { Some(it) } else { None })
}
