//! The folders of segments that a data folder has, and how their records are told apart.

use std::path::{Path, PathBuf};

use swarmcast_proto::Manifest;
use swarmcast_proto::copy::{Label, Track};

use super::disk::Folder;
use super::folders::segments_in;
use super::input::{self, Content, Record};

/// What a folder of segments holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Log,
    Input,
    Reserve,
}

/// Where a folder's records came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// This server wrote them as they came.
    Own,
    /// Generations from the other server's folder.
    Backfill,
    /// The same, as release 0.6 copied them. Nothing is added or deleted there.
    Rewind,
    /// Input from the other server's folder, by which server first saved it.
    Copied { is_standbys: bool },
    /// Input from there that fills holes in sessions, wherever those lie here.
    Mended,
}

/// One folder of segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shelf {
    pub kind: Kind,
    pub source: Source,
}

const ORIGINS: Source = Source::Copied { is_standbys: false };
const STANDBYS: Source = Source::Copied { is_standbys: true };

impl Shelf {
    pub const BACKFILL: Self = Self { kind: Kind::Log, source: Source::Backfill };

    pub const MENDED: Self = Self { kind: Kind::Input, source: Source::Mended };

    /// In the order in which they are copied. A session that is in two of them begins in the first.
    pub const ALL: [Self; 10] = [
        Self { kind: Kind::Log, source: Source::Rewind },
        Self::BACKFILL,
        Self { kind: Kind::Log, source: Source::Own },
        Self { kind: Kind::Input, source: Source::Own },
        Self { kind: Kind::Input, source: ORIGINS },
        Self { kind: Kind::Input, source: STANDBYS },
        Self::MENDED,
        Self { kind: Kind::Reserve, source: Source::Own },
        Self { kind: Kind::Reserve, source: ORIGINS },
        Self { kind: Kind::Reserve, source: STANDBYS },
    ];

    /// Whether the copy writes it.
    pub fn is_copy(self) -> bool {
        matches!(self.source, Source::Backfill | Source::Copied { .. } | Source::Mended)
    }

    pub fn folder_in(self, data: &Path) -> Folder {
        let root = match self.source {
            Source::Backfill => return Folder::new(&data.join("backfill")),
            Source::Rewind => return Folder::new(&data.join("rewind")),
            Source::Own => data.to_owned(),
            Source::Copied { is_standbys } => copies_of(data, is_standbys),
            Source::Mended => data.join("copies").join("mended"),
        };
        match self.kind {
            Kind::Log => Folder::new(&segments_in(&root)),
            Kind::Input => input::segments_of(&root),
            Kind::Reserve => input::reserves_of(&root),
        }
    }
}

impl Kind {
    /// `None` for a record that is no part of any term or session.
    pub fn label(self, record: &[u8]) -> Option<Label> {
        if self == Self::Log {
            return Manifest::of_record(record).map(|it| Label::of(&it));
        }
        let record = Record::decode(record)?;
        // Several records may end at one offset, and they come in this order.
        let rank = match record.content {
            Content::Bytes { .. } if !record.bytes().is_empty() => 0,
            Content::Bytes { .. } => 1,
            Content::Unsaved => 2,
            Content::End => 3,
        };
        let end = record.end().saturating_mul(4).saturating_add(rank);
        // A reserve is not mended, so a folder wants nothing before the last that it has of one.
        let start = if self == Self::Input { record.offset.saturating_mul(4) } else { 0 };
        Some(Label {
            track: Track::Session { id: record.session.id, is_reserve: self == Self::Reserve },
            span: start.min(end.saturating_sub(1))..end,
            date_s: record.time.as_secs(),
        })
    }

    /// That of a segment's first record, in Unix seconds.
    pub fn first_date_s(self, folder: &Folder, segment: u64) -> Option<u64> {
        folder.first_in(segment, |record| Some(self.label(record)?.date_s))
    }
}

/// The folders in `data` that may hold generations: the log, what has been backfilled, and release 0.6's copies.
pub fn generation_folders(data: &Path) -> [PathBuf; 3] {
    [Source::Own, Source::Backfill, Source::Rewind]
        .map(|source| Shelf { kind: Kind::Log, source }.folder_in(data).path().to_owned())
}

/// The folders of input in `data` that have been copied from the other server. Each reads as a data folder.
pub fn copies_in(data: &Path) -> Vec<PathBuf> {
    [false, true].map(|it| copies_of(data, it)).into_iter().filter(|it| it.exists()).collect()
}

/// What mends the input in `folder`, which is a data folder or [one of its copies](copies_in).
pub fn mends_for(folder: &Path) -> Folder {
    let data = folder.ancestors().nth(2).filter(|it| copies_in(it).iter().any(|it| it == folder));
    Shelf::MENDED.folder_in(data.unwrap_or(folder))
}

fn copies_of(data: &Path, is_standbys: bool) -> PathBuf {
    data.join("copies").join(if is_standbys { "standby" } else { "origin" })
}
