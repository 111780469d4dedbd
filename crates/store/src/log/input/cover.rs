//! Notes which parts of the log were made from saved input. Only those may be trimmed, and `export`
//! reads only the others.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use swarmcast_proto::{Epoch, TimeDelta};

use super::record::take_numbers;
use super::{folder_in, segments_of};
use crate::log::disk::Disk;
use crate::log::frame::{Piece, frame, pieces};

const EXTENSION: &str = "cover";

/// A stretch of one run, all of whose input was saved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cover {
    /// The term, in its first rendition. This origin signed it.
    pub run: Epoch,
    /// The segments of the log that hold nothing else.
    pub log: Range<u64>,
    /// The segments of input from which those were made.
    pub input: Range<u64>,
    /// The latest signed time of the run's that was made from them.
    pub until: TimeDelta,
    /// The log also has something that is not saved, such as subtitles or a file among the inputs.
    pub is_partial: bool,
}

impl Cover {
    /// Those in the folder `data`. One that cannot be read covers nothing.
    pub fn all_in(data: &Path) -> Vec<Self> {
        paths_in(data).filter_map(|path| Self::read(&path)).collect()
    }

    /// The files of those that cannot be read, with their lengths. An empty one is a write that did not finish.
    pub fn damaged_in(data: &Path) -> Vec<(PathBuf, u64)> {
        let files = paths_in(data).filter_map(|path| Some((path.metadata().ok()?.len(), path)));
        let damaged = files.filter(|(len, path)| *len > 0 && Self::read(path).is_none());
        damaged.filter(|(_, path)| path.exists()).map(|(len, path)| (path, len)).collect()
    }

    /// Those of whose input anything is left. A damaged one's name still tells which of the `runs` it is of.
    pub fn with_input_in(data: &Path, runs: &[Epoch]) -> Vec<Self> {
        let read = |path: PathBuf| Self::read(&path).or_else(|| Self::from_name(&path, runs));
        let mut covers = Vec::from_iter(paths_in(data).filter_map(read));
        let segments = segments_of(data).list().unwrap_or_default();
        covers.retain(|it| {
            segments.iter().any(|(number, len)| *len > 0 && it.input.contains(number))
        });
        covers
    }

    /// The runs that were made from input which is older than all that is left.
    pub fn runs_before_input_in(data: &Path) -> Vec<Epoch> {
        let first = segments_of(data).list().ok().and_then(|it| Some(it.first()?.0));
        let older = Self::all_in(data).into_iter().filter(|it| Some(it.input.end) <= first);
        older.map(|it| it.run).collect()
    }

    /// Overwrites its last version. Only the first is synced, since an older one is still true.
    pub(super) fn write(&self, data: &Path) -> io::Result<()> {
        let Self { run, log, input, until, is_partial } = self;
        let (until, flag) = (until.as_micros() as u64, u64::from(*is_partial));
        let numbers =
            [run.count, run.nonce, log.start, log.end, input.start, input.end, until, flag];
        let file =
            File::options().write(true).create(true).truncate(false).open(self.path(data))?;
        let is_new = file.metadata()?.len() == 0;
        file.write_all_at(&frame(numbers.map(u64::to_le_bytes).as_flattened()), 0)?;
        if is_new {
            file.sync_all()?;
            File::open(folder_in(data))?.sync_all()?;
        }
        Ok(())
    }

    pub(in crate::log) fn path(&self, data: &Path) -> PathBuf {
        folder_in(data)
            .join(format!("{:012}-{:016x}.{EXTENSION}", self.input.start, self.run.nonce))
    }

    /// It tries twice, since a running origin may be overwriting the file.
    fn read(path: &Path) -> Option<Self> {
        (0..2).find_map(|_| Self::decode(&fs::read(path).ok()?))
    }

    fn from_name(path: &Path, runs: &[Epoch]) -> Option<Self> {
        let (start, nonce) = path.file_stem()?.to_str()?.split_once('-')?;
        let (start, nonce) = (start.parse::<u64>().ok()?, u64::from_str_radix(nonce, 16).ok()?);
        let run = *runs.iter().find(|it| it.nonce == nonce)?;
        let input = start..start.checked_add(1)?;
        Some(Self { run, log: 0..0, input, until: TimeDelta::ZERO, is_partial: false })
    }

    fn decode(file: &[u8]) -> Option<Self> {
        let Piece::Record(mut record) = pieces(file).next()? else { return None };
        let [count, nonce, log_start, log_end, start, end, until, flag] =
            take_numbers(&mut record)?;
        Some(Self {
            run: Epoch { count, rendition: 0, nonce },
            log: log_start..log_end,
            input: start..end,
            until: TimeDelta::micros(until as i64),
            is_partial: flag != 0,
        })
    }
}

fn paths_in(data: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let paths = fs::read_dir(folder_in(data)).into_iter().flatten().flatten().map(|it| it.path());
    paths.filter(|path| path.extension().is_some_and(|it| it == EXTENSION))
}
