//! What one segment holds. That of a full segment is kept in a small file, so that a start need not read
//! the whole recording. One that is missing, damaged or another segment's is made again.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::{DirBuilderExt, FileExt};

use swarmcast_proto::copy::{Holdings, Label};

use crate::log::disk::{Disk, Folder};
use crate::log::frame::{HEADER_BYTES, Piece, frame, pieces};

/// A shorter segment is read about as quickly itself.
const LEAST_SEGMENT_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Summary {
    pub held: Holdings,
    /// The dates of its first record and of its latest, in Unix seconds.
    pub first_s: Option<u64>,
    pub latest_s: u64,
}

impl Summary {
    pub fn add(&mut self, label: &Label) {
        self.held.insert(label);
        self.first_s.get_or_insert(label.date_s);
        self.latest_s = self.latest_s.max(label.date_s);
    }
}

/// The files for one folder of segments.
pub(super) struct Summaries(Folder);

impl Summaries {
    pub fn beside(segments: &Folder) -> Self {
        Self(Folder::with_extension(&segments.path().with_extension("held"), "sum"))
    }

    pub fn read(&self, number: u64, segment: &File) -> Option<Summary> {
        let bytes = fs::read(self.0.path_of(number)).ok()?;
        let Piece::Record(record) = pieces(&bytes).next()? else { return None };
        let (first_s, rest) =
            record.strip_prefix(&identity_of(segment)?[..])?.split_first_chunk()?;
        let (latest_s, held) = rest.split_first_chunk()?;
        let [first_s, latest_s] = [*first_s, *latest_s].map(u64::from_le_bytes);
        Some(Summary { held: Holdings::from_bytes(held)?, first_s: Some(first_s), latest_s })
    }

    /// A failure costs only time.
    pub fn write(&self, number: u64, segment: &File, summary: &Summary) {
        let is_worth_it = segment.metadata().is_ok_and(|it| it.len() >= LEAST_SEGMENT_BYTES);
        if let Some((identity, first_s)) =
            identity_of(segment).zip(summary.first_s).filter(|_| is_worth_it)
        {
            let dates = [first_s, summary.latest_s].map(u64::to_le_bytes);
            let record = [&identity, dates.as_flattened(), &summary.held.to_bytes()].concat();
            let _ = DirBuilder::new().mode(0o700).create(self.0.path());
            let _ = fs::write(self.0.path_of(number), frame(&record));
        }
    }

    /// Deletes those of the segments that are not `is_there`.
    pub fn keep_only(&mut self, is_there: impl Fn(u64) -> bool) {
        let all = self.0.list().unwrap_or_default();
        all.into_iter().filter(|it| !is_there(it.0)).for_each(|it| _ = self.0.remove(it.0));
    }
}

/// Its length, and its first record's checksum.
fn identity_of(segment: &File) -> Option<Vec<u8>> {
    let mut header = [0; HEADER_BYTES];
    segment.read_exact_at(&mut header, 0).ok()?;
    Some([&segment.metadata().ok()?.len().to_le_bytes()[..], &header].concat())
}
