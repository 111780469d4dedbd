//! Which generations have been trimmed from the log because saved input covers them. The copy between two
//! origins does not fetch those again. See journal 7101.
//!
//! The note is kept only in the folder of an origin that has had a partner. To lose it costs only that fetching.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use swarmcast_proto::copy::{Holdings, Label};

use super::disk::Folder;
use super::frame::{Piece, frame, pieces};
use super::heads::heads_in;

/// Has [`add`] keep a note from now on.
pub fn begin(log: &Folder) {
    let _ = DirBuilder::new().mode(0o700).create(folder_of(log));
}

pub fn read(log: &Folder) -> Holdings {
    let bytes = fs::read(folder_of(log).join("covered")).unwrap_or_default();
    let Some(Piece::Record(record)) = pieces(&bytes).next() else { return Holdings::default() };
    Holdings::from_bytes(record).unwrap_or_default()
}

/// Adds those of a `segment` that is about to be trimmed. Unless the next `is_followed_by_cover`, the saved input may
/// stop amid its last groups of pictures. The rest of those is of no use without their start, so that is not excused.
pub fn add(log: &Folder, segment: u64, is_followed_by_cover: bool) -> io::Result<()> {
    let folder = folder_of(log);
    if !folder.exists() {
        return Ok(());
    }
    let mut excused = read(log);
    let mut last_groups = BTreeMap::<_, Holdings>::new();
    for (_, manifest) in heads_in(&File::open(log.path_of(segment))?) {
        let group = last_groups.entry(manifest.id.epoch).or_default();
        if manifest.keyframe {
            excused.merge(&std::mem::take(group));
        }
        group.insert(&Label::of(&manifest));
    }
    last_groups.values().filter(|_| is_followed_by_cover).for_each(|it| excused.merge(it));
    fs::write(folder.join("covered.new"), frame(&excused.to_bytes()))?;
    fs::rename(folder.join("covered.new"), folder.join("covered"))
}

/// The generations of one `segment`, as far as its first damage.
pub fn held_in(log: &Folder, segment: u64) -> io::Result<Holdings> {
    let mut held = Holdings::default();
    heads_in(&File::open(log.path_of(segment))?).for_each(|(_, it)| held.insert(&Label::of(&it)));
    Ok(held)
}

fn folder_of(log: &Folder) -> PathBuf {
    log.path().with_extension("held")
}
