//! Keeps the index in a file, one line of JSON for each record, so that it outlasts a restart.
//!
//! Nothing is synced, and a failure is only logged: without the file, numbers begin afresh, and the
//! window is cut again from the log.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::{Duration, SystemTime};

use swarmcast_proto::MAX_RENDITIONS;
use tokio::sync::watch;

use super::edition::Edition;
use super::index::{Cursor, Heading, Index, Record};
use crate::clock;

pub(super) const FILE: &str = "hls-index";
/// The file is written anew once it has this many lines more than twice those that are needed.
const SLACK_LINES: usize = 1_000;
/// The file system dates a write within this much of the stamp that ends it.
const STAMP_TOLERANCE: Duration = Duration::from_secs(1);

/// Reads what it can of the file, and passes over torn or damaged lines.
pub(super) fn load(path: &Path) -> impl Iterator<Item = Record> + use<> {
    let lines = File::open(path).into_iter().flat_map(|it| BufReader::new(it).split(b'\n'));
    let records = lines.map_while(Result::ok).filter_map(|line| serde_json::from_slice(&line).ok());
    records
        .filter(|it| !matches!(it, Record::Piece(it) | Record::Unlisted(it) if !it.is_plausible()))
}

/// The first line of a file that is written now. No copy of it has the same, nor has it after a reboot.
fn identity_of(file: &File) -> io::Result<String> {
    let (boot, metadata) =
        (fs::read_to_string("/proc/sys/kernel/random/boot_id")?, file.metadata()?);
    Ok(format!("\"{} {} {:?}\"\n", boot.trim(), metadata.ino(), metadata.created().ok()))
}

/// Whether it is the very file that the last run wrote, so that it has all that was listed here.
/// `None` if it does not say which it is.
pub(super) fn is_original(path: &Path) -> Option<bool> {
    let file = File::open(path).ok()?;
    let mut lines = BufReader::new(&file).lines().map_while(Result::ok);
    let identity = lines.next().filter(|it| it.starts_with('"'))? + "\n";
    let (metadata, stamp) = (file.metadata().ok()?, lines.last().and_then(|it| it.parse().ok()));
    let changed = Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32);
    let is_untouched = |ms| Duration::from_millis(ms).abs_diff(changed) < STAMP_TOLERANCE;
    Some(identity_of(&file).is_ok_and(|it| it == identity) && stamp.is_some_and(is_untouched))
}

/// The last line of each write. A copy that is written over the file keeps its identity, but is dated later.
fn stamp() -> Vec<u8> {
    format!("{}\n", clock::wall().as_millis()).into_bytes()
}

/// Starts a thread, which saves what is new whenever it is sent anything, until the sender is dropped.
pub(super) fn start(path: PathBuf, index: watch::Receiver<Index>) -> SyncSender<()> {
    let (sender, changes) = mpsc::sync_channel(1);
    thread::spawn(move || {
        let (mut saved, mut has_warned) = (None, false);
        for () in changes {
            // It then lacks what was listed, and must no longer pass for the original.
            let touch = |_: &io::Error| {
                let _ = File::open(&path).and_then(|it| it.set_modified(SystemTime::now()));
            };
            match save(&path, &index, saved.take()).inspect_err(touch) {
                Ok(now) => saved = Some(now),
                Err(_) if has_warned => {}
                Err(error) => {
                    has_warned = true;
                    tracing::warn!(
                        "{} cannot be written: {error}. HLS playlists will begin afresh after a restart.",
                        path.display()
                    );
                }
            }
        }
    });
    sender
}

struct Saved {
    file: File,
    lines: usize,
    cursor: Cursor,
    edition: Edition,
    headings: [Heading; MAX_RENDITIONS],
}

fn save(path: &Path, index: &watch::Receiver<Index>, saved: Option<Saved>) -> io::Result<Saved> {
    let index = index.borrow();
    let needed =
        index.pieces.iter().count().max(index.timelines.iter().map(|it| it.pieces.len()).sum());
    // A new edition may come with older pieces.
    let before = saved
        .as_ref()
        .filter(|it| it.lines < 2 * needed + SLACK_LINES && it.edition == index.edition);
    let mut records = if before.is_some() { Vec::new() } else { index.unlisted().collect() };
    let edition = index.edition;
    if before.is_none() && edition != Edition::default() {
        records.push(Record::Edition(edition));
    }
    records
        .extend(index.records_after(&before.map(|it| it.cursor).unwrap_or_default(), usize::MAX));
    let cursor = index.cursor();
    // The origin's loop must never wait for the disk.
    drop(index);

    let mut headings = before.map(|it| it.headings.clone()).unwrap_or_default();
    records.retain(|record| match record {
        Record::Heading(id, new) => {
            std::mem::replace(&mut headings[usize::from(*id)], new.clone()) != *new
        }
        Record::Piece(_) | Record::Unlisted(_) | Record::Edition(_) => true,
    });
    let mut text = Vec::new();
    for record in &records {
        serde_json::to_writer(&mut text, record)?;
        text.push(b'\n');
    }
    let is_appended = before.is_some();
    if let Some(Saved { mut file, lines, .. }) = saved.filter(|_| is_appended) {
        if !text.is_empty() {
            file.write_all(&[text, stamp()].concat())?;
        }
        return Ok(Saved { file, lines: lines + records.len(), cursor, edition, headings });
    }
    let fresh = path.with_extension("new");
    let mut file = File::create(&fresh)?;
    file.write_all(&[identity_of(&file).unwrap_or_default().into_bytes(), text, stamp()].concat())?;
    fs::rename(fresh, path)?;
    Ok(Saved { file, lines: records.len(), cursor, edition, headings })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::super::index::Piece;
    use super::*;

    #[test]
    fn a_copy_of_the_file_is_not_taken_for_the_original() {
        let folder = tempfile::tempdir().unwrap();
        let [path, copy] = [FILE, "copy"].map(|it| folder.path().join(it));
        save(&path, &watch::channel(Index::default()).1, None).unwrap();
        fs::copy(&path, &copy).unwrap();
        assert_eq!([&path, &copy].map(|it| is_original(it)), [Some(true), Some(false)]);
        thread::sleep(2 * STAMP_TOLERANCE);
        fs::copy(&copy, &path).unwrap();
        assert_eq!(is_original(&path), Some(false), "it was put back in place");
    }

    #[test]
    fn a_piece_that_no_stream_could_have_is_passed_over() {
        let (folder, good) =
            (tempfile::tempdir().unwrap(), Piece { seqs: 5..9, ..Piece::default() });
        let line = |piece: &Piece| serde_json::to_string(&Record::Piece(piece.clone())).unwrap();
        for bad in
            [Piece { keyframe: 70, ..good.clone() }, Piece { date: Duration::MAX, ..good.clone() }]
        {
            fs::write(folder.path().join(FILE), [&good, &bad, &good].map(line).join("\n")).unwrap();
            assert_eq!(load(&folder.path().join(FILE)).count(), 2);
        }
    }
}
