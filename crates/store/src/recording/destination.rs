//! Where `export` writes. A file is replaced only by one that is whole and synced, and that begins
//! with all of it, since an earlier export may be the only copy of its video.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Seek, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, bail, ensure};
use swarmcast_media::{Container, Exported, holds_chunks, take_box_header};
use tempfile::NamedTempFile;

use crate::output;

const DRAFT_PREFIX: &str = "export-";
const DRAFT_SUFFIX: &str = ".swarmcast.part";
const TS_SYNC_BYTE: u8 = 0x47;
/// No initialisation segment is longer, nor is what an export that ends early packages differently.
const MAX_ENDING_BYTES: u64 = 8 << 20;

/// What `--output` names.
pub enum Destination {
    /// A pipe or a device, and how many files' worth it has been given.
    Stream(File, usize),
    Files(Files),
}

/// The file that was asked for, and any that the recording goes on in.
pub struct Files {
    asked: PathBuf,
    data: Vec<PathBuf>,
    drafts: Vec<Draft>,
    /// A file that it may not replace is no error, and it takes the next number instead.
    may_renumber: bool,
}

/// A file that is being written beside its place. Dropping it deletes it.
struct Draft {
    place: PathBuf,
    container: Container,
    file: NamedTempFile,
    /// What was in its place when that was checked. The lock on it keeps it there.
    old: Option<File>,
}

impl Destination {
    /// For an export of the folders `data`.
    pub fn open(path: &Path, data: &[PathBuf]) -> Result<Self> {
        if output::is_descriptor(path) || path.metadata().is_ok_and(|it| !it.is_file()) {
            return Ok(Self::Stream(output::open(path)?, 0));
        }
        let data = data.iter().map(|it| it.canonicalize()).collect::<io::Result<_>>()?;
        Ok(Self::Files(Files { asked: path.into(), data, drafts: vec![], may_renumber: false }))
    }

    /// For files that go beside an export unasked. What they hold changes as a recording grows.
    pub fn beside(path: &Path, data: &[PathBuf]) -> Result<Self> {
        Ok(match Self::open(path, data)? {
            Self::Files(files) => Self::Files(Files { may_renumber: true, ..files }),
            stream => stream,
        })
    }

    pub fn write(&mut self, exported: &Exported) -> Result<()> {
        let file = match self {
            Self::Stream(file, files) => {
                *files += usize::from(exported.begins_file.is_some());
                file
            }
            Self::Files(files) => {
                exported.begins_file.map(|container| files.begin(container)).transpose()?;
                files.drafts.last_mut().expect("the first bytes begin a file").file.as_file_mut()
            }
        };
        Ok(file.write_all(&exported.bytes)?)
    }

    /// How many have been begun, unless it is a stream.
    pub fn files(&self) -> Option<usize> {
        if let Self::Files(files) = self { Some(files.drafts.len()) } else { None }
    }

    /// Puts the files in their places, and returns those.
    pub fn finish(self) -> Result<Vec<PathBuf>> {
        let Files { mut drafts, asked, may_renumber, .. } = match self {
            Self::Stream(_, files) => {
                ensure!(
                    files <= 1,
                    "the encoder's settings changed, or open GOPs follow a gap, and a player would stop there; \
                     name a file with --output, and each part gets its own"
                );
                return Ok(Vec::new());
            }
            Self::Files(files) => files,
        };
        let mut count = drafts.len();
        for draft in &mut drafts {
            draft.lock_old()?;
            while may_renumber && !draft.loses_nothing()? {
                count += 1;
                (draft.place, draft.old) =
                    (resolve(&output::numbered(&asked, count, draft.container))?, None);
                draft.lock_old()?;
            }
            ensure!(
                draft.loses_nothing()?,
                "{} holds video that this export lacks; choose another --output, or delete that file",
                draft.place.display()
            );
            draft.file.as_file().sync_all()?;
        }
        drafts.into_iter().map(Draft::put_in_place).collect()
    }
}

impl Files {
    fn begin(&mut self, container: Container) -> Result<()> {
        let path = output::numbered(&self.asked, self.drafts.len() + 1, container);
        let draft = Draft::new(&path, container, &self.data)
            .map_err(|error| anyhow!("cannot write {}: {error}; check --output", path.display()))?;
        self.drafts.push(draft);
        Ok(())
    }
}

impl Draft {
    fn new(path: &Path, container: Container, data: &[PathBuf]) -> Result<Self> {
        let place = resolve(path)?;
        ensure!(
            !data.iter().any(|it| place.starts_with(it))
                || place.extension().is_some_and(|it| it == "ts" || it == "mp4"),
            "in the data folder, only names that end in .ts or .mp4 are free"
        );
        let (mut start, mut permissions) = (Vec::new(), None);
        // Opened for writing, so that a file which has been made read-only is refused.
        match File::options().read(true).write(true).open(&place) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            old => {
                let old = old?;
                permissions = Some(old.metadata()?.permissions());
                old.take(8).read_to_end(&mut start)?;
            }
        }
        ensure!(
            start.first().is_none_or(|&it| it == TS_SYNC_BYTE)
                || Container::of(&start) == Container::Mp4,
            "it exists, and is not video"
        );
        remove_abandoned_drafts(folder_of(&place));
        let file = tempfile::Builder::new()
            .prefix(DRAFT_PREFIX)
            .suffix(DRAFT_SUFFIX)
            .permissions(permissions.unwrap_or(Permissions::from_mode(0o666)))
            .tempfile_in(folder_of(&place))?;
        // Some disks have no locks.
        let _ = file.as_file().try_lock();
        Ok(Self { place, container, file, old: None })
    }

    /// Keeps other exports from its place, from before what is there is compared until it is replaced.
    fn lock_old(&mut self) -> Result<()> {
        let old = match File::options().read(true).write(true).open(&self.place) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            old => old?,
        };
        // Some disks have no locks.
        let is_held = matches!(old.try_lock(), Err(TryLockError::WouldBlock));
        let is_replaced = old.metadata()?.ino() != self.place.metadata()?.ino();
        ensure!(!is_held && !is_replaced, in_use(&self.place));
        self.old = Some(old);
        Ok(())
    }

    /// Whether it begins with all that is now in its place.
    fn loses_nothing(&self) -> io::Result<bool> {
        let Some(mut old) = self.old.as_ref().map(BufReader::new) else { return Ok(true) };
        old.rewind()?;
        let (mut new, mut same_span) = (self.file.reopen()?, Vec::new());
        let mut compared = 0;
        while let len @ 1.. = old.fill_buf()?.len() {
            same_span.clear();
            (&mut new).take(len as u64).read_to_end(&mut same_span)?;
            if old.buffer() != same_span {
                let same = old.buffer().iter().zip(&same_span).take_while(|(old, new)| old == new);
                return holds_ending(old.get_ref(), &new, compared + same.count() as u64);
            }
            compared += len as u64;
            old.consume(len);
        }
        Ok(true)
    }

    fn put_in_place(self) -> Result<PathBuf> {
        let placed = match self.old {
            Some(_) => self.file.persist(&self.place),
            None => match self.file.persist_noclobber(&self.place) {
                Err(_) if self.place.exists() => bail!(in_use(&self.place)),
                // Some disks cannot rename on that condition.
                placed => placed.or_else(|refused| refused.file.persist(&self.place)),
            },
        };
        placed.map_err(io::Error::from)?;
        File::open(folder_of(&self.place))?.sync_all()?;
        Ok(self.place)
    }
}

/// Whether two MP4s that differ from this `place` on only end their chunks differently, as when the `old`
/// was made beside a live origin.
fn holds_ending(old: &File, new: &File, place: u64) -> io::Result<bool> {
    let read = |file: &File, from: u64, most: u64| {
        let mut bytes = vec![0; file.metadata()?.len().saturating_sub(from).min(most) as usize];
        file.read_exact_at(&mut bytes, from).map(|()| bytes)
    };
    let (mut at, mut chunk) = (0, 0);
    while at <= place {
        let header = read(old, at, 16)?;
        let mut rest = &header[..];
        let Some((kind, len)) = take_box_header(&mut rest) else { return Ok(false) };
        at = len.saturating_add(at + (header.len() - rest.len()) as u64);
        if matches!(&kind, b"moov" | b"mdat") && at <= place {
            chunk = at;
        }
    }
    let [start, ending] = [0, chunk].map(|from| read(old, from, MAX_ENDING_BYTES));
    Ok(old.metadata()?.len() - chunk <= MAX_ENDING_BYTES
        && holds_chunks(&start?, &ending?, &read(new, chunk, 2 * MAX_ENDING_BYTES)?))
}

/// An export that is killed leaves its draft. One that runs has locked its own before it writes to it.
fn remove_abandoned_drafts(folder: &Path) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with(DRAFT_PREFIX)
            && name.ends_with(DRAFT_SUFFIX)
            && entry.metadata().is_ok_and(|it| it.is_file() && it.len() > 0)
            && File::options().write(true).open(entry.path()).is_ok_and(|it| it.try_lock().is_ok())
        {
            let _ = fs::remove_file(entry.path());
        }
    }
}

fn in_use(place: &Path) -> String {
    format!("another program is writing {}; try again, or choose another --output", place.display())
}

/// The path with no symbolic link in it. The file need not exist.
fn resolve(path: &Path) -> io::Result<PathBuf> {
    path.canonicalize().or_else(|error| {
        let path = std::path::absolute(output::follow_links(path).last().unwrap_or_default())?;
        Ok(fs::canonicalize(folder_of(&path))?.join(path.file_name().ok_or(error)?))
    })
}

fn folder_of(absolute: &Path) -> &Path {
    absolute.parent().unwrap_or(absolute)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_drafts_of_exports_that_have_died_are_deleted() {
        let folder = tempfile::tempdir().unwrap();
        let [place, dead, other] =
            ["match.ts", "export-abc123.swarmcast.part", "export-abc123.part"]
                .map(|it| folder.path().join(it));
        let mut running = Draft::new(&place, Container::Ts, &[]).unwrap();
        running.file.write_all(b"Goal").unwrap();
        [&dead, &other].iter().for_each(|it| fs::write(it, "Goal").unwrap());
        Draft::new(&place, Container::Ts, &[]).unwrap();
        assert!(running.file.path().exists() && other.exists() && !dead.exists());
    }

    #[test]
    fn a_second_comparison_reads_the_old_file_from_its_start() {
        let folder = tempfile::tempdir().unwrap();
        let place = folder.path().join("match.ts");
        fs::write(&place, "Goal").unwrap();
        let mut draft = Draft::new(&place, Container::Ts, &[]).unwrap();
        draft.file.write_all(b"Gone").unwrap();
        draft.lock_old().unwrap();
        assert_eq!([(); 2].map(|()| draft.loses_nothing().unwrap()), [false; 2]);
    }

    #[test]
    fn an_export_does_not_replace_one_that_finished_since_it_compared() {
        for earlier in [None, Some("G")] {
            let folder = tempfile::tempdir().unwrap();
            let place = folder.path().join("match.ts");
            earlier.inspect(|bytes| fs::write(&place, bytes).unwrap());
            let draft = |bytes: &str| {
                let mut draft = Draft::new(&place, Container::Ts, &[]).unwrap();
                draft.file.write_all(bytes.as_bytes()).unwrap();
                draft
            };
            let (mut short, long) = (draft("Goal"), draft("Goal, and another"));
            short.lock_old().unwrap();
            assert!(short.loses_nothing().unwrap());
            let files = Files {
                asked: place.clone(),
                data: vec![],
                drafts: vec![long],
                may_renumber: false,
            };
            let is_long_saved = Destination::Files(files).finish().is_ok();
            assert_ne!(short.put_in_place().is_ok(), is_long_saved);
            assert_eq!(fs::read_to_string(&place).unwrap() != "Goal", is_long_saved);
        }
    }
}
