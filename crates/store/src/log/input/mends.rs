//! Records that the other origin has supplied for holes in this folder's sessions. See journal 7105.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::record::Record;
use crate::log::disk::{Disk, Folder};
use crate::log::frame::{Piece, pieces};
use crate::log::shelf::mends_for;

/// Where a record lies, and which of its session's bytes it has.
pub struct Mend {
    segment: u64,
    framed: Range<usize>,
    pub offsets: Range<u64>,
}

pub struct Mends {
    folder: Folder,
    /// By session and offset.
    all: BTreeMap<(u64, u64), Mend>,
}

impl Mends {
    /// Those for the input in `data`. What cannot be read is left out, and its hole stays.
    pub fn of(data: &Path) -> Self {
        let (folder, mut all) = (mends_for(data), BTreeMap::new());
        for (segment, _) in folder.list().unwrap_or_default() {
            let mut end = 0;
            for piece in pieces(&folder.read(segment).unwrap_or_default()) {
                let framed = end..end + piece.span();
                end = framed.end;
                if let Some(it) = record_in(piece).filter(|it| !it.bytes().is_empty()) {
                    let offsets = it.offset..it.end();
                    all.insert((it.session.id, it.offset), Mend { segment, framed, offsets });
                }
            }
        }
        Self { folder, all }
    }

    /// The records that lie within a `hole` of a `session`, in order. If the hole `is_at_start`, an earlier part
    /// may be in another folder, so only those are given that lead up to its end.
    pub fn within(
        &self,
        session: u64,
        hole: Range<u64>,
        is_at_start: bool,
    ) -> impl Iterator<Item = Record> {
        let within = self.all.range((session, hole.start.min(hole.end))..(session, hole.end));
        let mut next = hole.end;
        let leads_on = |it: &&Mend| {
            !is_at_start || it.offsets.end == std::mem::replace(&mut next, it.offsets.start)
        };
        let mends = Vec::from_iter(within.map(|(_, it)| it).rev().take_while(leads_on));
        mends.into_iter().rev().filter_map(|it| self.read(it))
    }

    fn read(&self, mend: &Mend) -> Option<Record> {
        let mut framed = vec![0; mend.framed.len()];
        let file = File::open(self.folder.path_of(mend.segment)).ok()?;
        file.read_exact_at(&mut framed, mend.framed.start as u64).ok()?;
        record_in(pieces(&framed).next()?)
    }
}

fn record_in(piece: Piece<'_>) -> Option<Record> {
    if let Piece::Record(record) = piece { Record::decode(record) } else { None }
}
