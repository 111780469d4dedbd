//! Checks what an export writes against what its folders hold. See journal 7200.
//!
//! ```text
//! data folders → holdings → Census ┐
//! the bytes that are written → Census ┴→ Comparison → Verdict
//! ```
//!
//! It is there to catch the mistakes of the code beside it, so it must import none of that.

mod census;
mod comparison;
mod holdings;
mod jumps;
#[cfg(test)]
mod tests;
mod verdict;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};
use std::thread::{self, JoinHandle};

use crate::log::{Generations, copies_in, generation_folders};
use anyhow::{Context, Result};
use swarmcast_media::{Container, Exported, FrameNamer};
use swarmcast_proto::{Instant, MAX_RENDITIONS, StreamKey};

use census::{Census, Cursor, Maker, Source};
use holdings::Holdings;
use jumps::Jump;
use verdict::{Circumstances, describe_date};
pub use verdict::{Owed, Verdict};

/// About three hours, at 25 pictures a second.
const MOST_PICTURES: usize = 1 << 18;
/// What is written goes to the check's thread in batches of this size, of which so many may wait.
const BATCH_BYTES: usize = 256 << 10;
const QUEUE: usize = 8;

/// Which video an export is of.
#[derive(Clone, Copy)]
pub enum Wanted {
    Input(u8),
    Rendition(u8),
}

/// Reads the folders on one thread while the export runs, and what that writes on another.
pub struct Check {
    data: Vec<PathBuf>,
    sizes: Vec<(PathBuf, u64)>,
    holdings: JoinHandle<Result<Holdings>>,
    export: JoinHandle<Census>,
    queue: SyncSender<Vec<(Exported, bool)>>,
    batch: (Vec<(Exported, bool)>, usize),
    /// The export has named a break in or beside what it is writing now.
    pub is_at_named_break: bool,
}

impl Check {
    /// It must begin before the export reads anything.
    pub fn begin(data: &[PathBuf], stream: StreamKey, wanted: Wanted) -> Self {
        let (sizes, paths, (queue, batches)) =
            (sizes_in(data), data.to_vec(), mpsc::sync_channel(QUEUE));
        let holdings = thread::spawn(move || match wanted {
            Wanted::Input(input) => Holdings::of_input(&paths, &stream, input),
            Wanted::Rendition(rendition) => Holdings::of_rendition(&paths, &stream, rendition),
        });
        let export = thread::spawn(move || census_of(batches.into_iter().flatten()));
        Self {
            data: data.into(),
            sizes,
            holdings,
            export,
            queue,
            batch: Default::default(),
            is_at_named_break: false,
        }
    }

    /// Takes the next bytes that have been written.
    pub fn push(&mut self, exported: Exported) {
        self.batch.1 += exported.bytes.len();
        self.batch.0.push((exported, self.is_at_named_break));
        if self.batch.1 >= BATCH_BYTES {
            let _ = self.queue.send(std::mem::take(&mut self.batch).0);
        }
    }

    /// The export is in these `files`, unless it went to a pipe.
    pub fn finish(self, owed: Owed, files: &[PathBuf]) -> Result<Verdict> {
        let _ = self.queue.send(self.batch.0);
        drop(self.queue);
        let export = self.export.join().expect("it does not panic");
        let holdings = self.holdings.join().expect("it does not panic");
        let holdings = holdings.context("the export is written, but could not be checked")?;
        let (is_live, has_unlisted) = (sizes_in(&self.data) != self.sizes, holdings.has_segments);
        Ok(Verdict::of(
            holdings.census,
            export,
            &Circumstances { owed, is_live, has_unlisted, files },
        ))
    }
}

/// Of what was `written`, each piece with whether it is at a break that has been named.
fn census_of(written: impl Iterator<Item = (Exported, bool)>) -> Census {
    let (mut census, mut open) = (Census::new(MOST_PICTURES), None::<(Cursor, FrameNamer)>);
    let mut read = |(cursor, namer): &mut (Cursor, FrameNamer), bytes: Option<&[u8]>, is_named| {
        namer
            .push(bytes)
            .into_iter()
            .for_each(|it| census.push(cursor, it, Instant::ZERO, is_named));
    };
    for (Exported { bytes, begins_file }, is_named) in written {
        if let Some(container) = begins_file {
            open.iter_mut().for_each(|it| read(it, None, is_named));
            let maker = Maker::Export { is_mp4: container == Container::Mp4 };
            let line = open.map_or(0, |(cursor, _)| cursor.source.line + 1);
            open =
                Some((Cursor::new(Source { maker, line, session: None }), FrameNamer::default()));
        }
        open.iter_mut().for_each(|it| read(it, Some(&bytes), is_named));
    }
    open.iter_mut().for_each(|it| read(it, None, false));
    census
}

/// The files of video in the folders `data`, with their lengths.
fn sizes_in(data: &[PathBuf]) -> Vec<(PathBuf, u64)> {
    let inputs = data.iter().cloned().chain(data.iter().flat_map(|it| copies_in(it)));
    let inputs = inputs.flat_map(|it| [it.join("input"), it.join("reserve")]);
    let folders = inputs.chain(data.iter().flat_map(|it| generation_folders(it)));
    let files = folders.flat_map(|it| fs::read_dir(it).into_iter().flatten().flatten());
    let mut sizes = Vec::from_iter(
        files.filter_map(|it| Some((it.path(), fs::metadata(it.path()).ok()?.len()))),
    );
    sizes.sort();
    sizes
}

/// A sentence for each jump within a session of this `input` that is saved at `path`.
pub fn jumps_in_input(path: &Path, input: u8) -> Result<Vec<String>> {
    let mut holdings = Holdings::default();
    holdings.read_input(path, input, Maker::Input { folder: 0, is_copy: false })?;
    Ok(describe_jumps(&holdings.census))
}

/// The same within each run of the log in the folder `data`, with the number of its rendition.
pub fn jumps_in_log(data: &Path, stream: &StreamKey) -> Result<Vec<(u8, String)>> {
    let (mut log, mut jumps) = (Generations::default(), Vec::new());
    for folder in generation_folders(data) {
        log.add(&folder, stream, 0..u64::MAX)?;
    }
    for rendition in 0..MAX_RENDITIONS as u8 {
        let mut holdings = Holdings::default();
        holdings.read_log(&log, rendition);
        jumps.extend(describe_jumps(&holdings.census).into_iter().map(|it| (rendition, it)));
    }
    Ok(jumps)
}

fn describe_jumps(census: &Census) -> Vec<String> {
    let within = census.stretches.iter().filter(|it| it.joint.is_some_and(|it| it.jump.is_some()));
    within.filter_map(Jump::before).map(|it| it.describe(&describe_date(it.since))).collect()
}
