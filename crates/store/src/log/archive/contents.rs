//! A table of contents for each full segment, so that indexing it again takes two reads and not
//! hundreds. One that is missing, damaged or another segment's is made again. See journal 1440.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::{DirBuilderExt, FileExt};

use crate::log::disk::{Disk, Folder};
use crate::log::frame::{HEADER_BYTES, Piece, frame, pieces};

/// A shorter segment is read about as quickly itself.
const LEAST_RECORDS: usize = 100;

/// Where a record is, and its manifest's bytes, unverified.
#[derive(Clone)]
pub struct Head {
    pub offset: u32,
    pub len: u32,
    pub manifest: Vec<u8>,
}

/// The tables for one folder of segments.
pub struct Contents(Folder);

impl Contents {
    pub fn beside(segments: &Folder) -> Self {
        Self(Folder::with_extension(&segments.path().with_extension("contents"), "toc"))
    }

    pub fn read(&self, number: u64, segment: &File) -> Option<Vec<Head>> {
        let bytes = fs::read(self.0.path_of(number)).ok()?;
        let Piece::Record(table) = pieces(&bytes).next()? else { return None };
        let mut rest = table.strip_prefix(&identity_of(segment)?[..])?;
        Some(Vec::from_iter(std::iter::from_fn(|| {
            let mut word = || Some(u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?));
            let (offset, len, manifest_len) = (word()?, word()?, word()?);
            Some(Head { offset, len, manifest: rest.split_off(..manifest_len as usize)?.into() })
        })))
    }

    /// A failure costs only time.
    pub fn write(&self, number: u64, segment: &File, heads: &[Head]) {
        let is_worth_it = heads.len() >= LEAST_RECORDS
            && self.0.path().parent().is_some_and(super::has_spare_room);
        let Some(mut table) = identity_of(segment).filter(|_| is_worth_it) else { return };
        for Head { offset, len, manifest } in heads {
            table.extend(
                [*offset, *len, manifest.len() as u32].map(u32::to_le_bytes).as_flattened(),
            );
            table.extend(manifest);
        }
        let _ = DirBuilder::new().mode(0o700).create(self.0.path());
        let _ = fs::write(self.0.path_of(number), frame(&table));
    }

    /// Deletes all but those of these `segments`, which are in order.
    pub fn keep_only(&mut self, segments: &[u64]) {
        for (number, _) in self.0.list().unwrap_or_default() {
            if segments.binary_search(&number).is_err() {
                let _ = self.0.remove(number);
            }
        }
    }
}

/// Its length, and its first record's checksum.
fn identity_of(segment: &File) -> Option<Vec<u8>> {
    let mut header = [0; HEADER_BYTES];
    segment.read_exact_at(&mut header, 0).ok()?;
    Some([&segment.metadata().ok()?.len().to_le_bytes()[..], &header].concat())
}
