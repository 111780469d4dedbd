//! Where old video lies, and whether the disk has room for more of what serves it.

use std::path::Path;

use super::index::Source;
use crate::log::disk::Folder;
use crate::log::segments_in;
use crate::log::space::Capacity;

pub(super) fn folder_of(data: &Path, source: Source) -> Folder {
    Folder::new(&match source {
        Source::Log => segments_in(data),
        Source::Backfill => data.join("backfill"),
        Source::Copies => data.join("rewind"),
    })
}

/// Whether the disk has room for what can be done without. The log is trimmed at twice the floor.
pub(super) fn has_spare_room(data: &Path) -> bool {
    Capacity::of(data).ok().flatten().is_none_or(|it| it.free > 3 * it.floor())
}
