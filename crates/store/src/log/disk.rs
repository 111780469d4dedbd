//! The file operations that the log rests on, few enough for tests to fail each one.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::ends::{Ends, EndsFile};
use super::frame::{Piece, pieces};

/// The least that a failing disk loses at once, since Linux reads by pages.
const BLOCK_BYTES: usize = 4_096;
/// Stands for bytes that cannot be read, and is found as damage. Zeros could pass for an unfinished write.
const UNREADABLE: u8 = 0xff;

/// A folder of numbered segments. No change is durable before the matching sync.
pub trait Disk {
    /// Every segment's number and length, in order.
    fn list(&self) -> io::Result<Vec<(u64, u64)>>;
    /// A whole segment, with [`UNREADABLE`] for what the disk cannot read.
    fn read(&self, segment: u64) -> io::Result<Vec<u8>>;
    /// Makes an empty segment, and opens it.
    fn create(&mut self, segment: u64) -> io::Result<()>;
    /// Cuts a segment down to `len`, and opens it.
    fn truncate(&mut self, segment: u64, len: u64) -> io::Result<()>;
    /// Adds to the open segment.
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;
    /// Makes the open segment's contents durable.
    fn sync(&mut self) -> io::Result<()>;
    /// Deletes a segment.
    fn remove(&mut self, segment: u64) -> io::Result<()>;
    /// Makes creations and deletions durable.
    fn sync_names(&mut self) -> io::Result<()>;
    /// Where each run is known to have stopped, unless that has been lost.
    fn ends(&self) -> Option<Ends>;
    /// Notes how far this run is durable. The note itself may be lost.
    fn note_end(&mut self, segment: u64, len: u64);
}

/// The real thing.
pub struct Folder {
    path: PathBuf,
    extension: &'static str,
    open: Option<File>,
    ends: EndsFile,
    /// Called when the disk has no room. Returns whether to try again.
    make_room: Box<dyn Fn(&io::Error) -> bool + Send>,
}

impl Folder {
    /// The segments in `path`.
    pub fn new(path: &Path) -> Self {
        Self::with_extension(path, "seg")
    }

    /// The same, for segments that are not the log's.
    pub fn with_extension(path: &Path, extension: &'static str) -> Self {
        let (ends, make_room) = (EndsFile::beside(path), Box::new(|_: &_| false));
        Self { path: path.to_owned(), extension, open: None, ends, make_room }
    }

    /// Has a write that finds the disk full go on, for as long as `make_room` says that it has.
    pub fn when_full(&mut self, make_room: impl Fn(&io::Error) -> bool + Send + 'static) {
        self.make_room = Box::new(make_room);
    }

    /// The folder itself.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// A sync must never be tried again like this: the kernel may have dropped what it failed on.
    fn with_room<T>(&mut self, attempt: impl Fn(&mut Self) -> io::Result<T>) -> io::Result<T> {
        loop {
            match attempt(self) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) if is_want_of_room(&error) && (self.make_room)(&error) => {}
                outcome => return outcome,
            }
        }
    }

    /// The first intact record near the start of a segment that `parse` accepts.
    pub fn first_in<T>(&self, segment: u64, parse: impl Fn(&[u8]) -> Option<T>) -> Option<T> {
        /// Two of the largest generations.
        const START_BYTES: u64 = 132 << 10;
        let mut start = Vec::new();
        File::open(self.path_of(segment)).ok()?.take(START_BYTES).read_to_end(&mut start).ok()?;
        pieces(&start).find_map(|piece| match piece {
            Piece::Record(record) => parse(record),
            _ => None,
        })
    }

    /// The file that holds a segment.
    pub fn path_of(&self, segment: u64) -> PathBuf {
        self.path.join(format!("{segment:012}.{}", self.extension))
    }

    fn open_file(&mut self) -> &mut File {
        self.open.as_mut().expect("a segment is opened before it is written")
    }
}

impl Disk for Folder {
    fn list(&self) -> io::Result<Vec<(u64, u64)>> {
        let mut segments = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let path = entry?.path();
            let number = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
            if let Some(number) = number.filter(|&number| self.path_of(number) == path) {
                match len_of(&path) {
                    // A running origin has just retired it.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    len => segments.push((number, len?)),
                }
            }
        }
        segments.sort_unstable();
        Ok(segments)
    }

    fn read(&self, segment: u64) -> io::Result<Vec<u8>> {
        let path = self.path_of(segment);
        match fs::read(&path) {
            Err(error) if !is_missing_or_forbidden(&error) => {
                let file = File::open(&path).ok();
                let read_at = |block: &mut _, at| file.as_ref()?.read_exact_at(block, at).ok();
                Ok(read_by_blocks(len_of(&path)? as usize, read_at))
            }
            outcome => outcome.map_err(|error| {
                io::Error::new(error.kind(), format!("{}: {error}", path.display()))
            }),
        }
    }

    fn create(&mut self, segment: u64) -> io::Result<()> {
        self.open = Some(self.with_room(|it| File::create_new(it.path_of(segment)))?);
        Ok(())
    }

    fn truncate(&mut self, segment: u64, len: u64) -> io::Result<()> {
        self.open = Some(File::options().append(true).open(self.path_of(segment))?);
        self.open_file().set_len(len)
    }

    fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            match self.with_room(|it| it.open_file().write(bytes))? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => bytes = &bytes[written..],
            }
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let file = self.open_file();
        // Linux then takes the pages that it failed on for clean. A later run would read them, and trust them.
        file.sync_data().inspect_err(|_| forget_pages(file))
    }

    fn remove(&mut self, segment: u64) -> io::Result<()> {
        #[cfg(test)]
        super::crash_states::before_step(None);
        match fs::remove_file(self.path_of(segment)) {
            // The operator has made room by hand.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }

    fn sync_names(&mut self) -> io::Result<()> {
        #[cfg(test)]
        super::crash_states::before_step(Some(&self.path));
        File::open(&self.path)?.sync_all()
    }

    fn ends(&self) -> Option<Ends> {
        self.ends.read()
    }

    fn note_end(&mut self, segment: u64, len: u64) {
        // An older note is still true, so a failure is no reason to stop publishing.
        let _ = self.ends.write(segment, len);
    }
}

/// Whether the disk is full, or our share of it is.
pub fn is_want_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

fn forget_pages(_file: &File) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(_file, 0, None, rustix::fs::Advice::DontNeed);
}

/// Fills `bytes` from `offset`, with [`UNREADABLE`] for each block that cannot be read. Returns whether all could be.
pub fn read_past_errors(file: &impl FileExt, bytes: &mut [u8], offset: u64) -> bool {
    if file.read_exact_at(bytes, offset).is_ok() {
        return true;
    }
    let to_block = (BLOCK_BYTES - offset as usize % BLOCK_BYTES).min(bytes.len());
    let (first, rest) = bytes.split_at_mut(to_block);
    let mut at = offset;
    for block in std::iter::once(first).chain(rest.chunks_mut(BLOCK_BYTES)) {
        if file.read_exact_at(block, at).is_err() {
            block.fill(UNREADABLE);
        }
        at += block.len() as u64;
    }
    false
}

/// A file whose very length cannot be read counts as one block of damage.
fn len_of(path: &Path) -> io::Result<u64> {
    match path.metadata() {
        Err(error) if !is_missing_or_forbidden(&error) => Ok(BLOCK_BYTES as u64),
        metadata => Ok(metadata?.len()),
    }
}

fn is_missing_or_forbidden(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied)
}

/// `len` bytes, with [`UNREADABLE`] for each block that `read_at` fails on.
fn read_by_blocks(len: usize, read_at: impl Fn(&mut [u8], u64) -> Option<()>) -> Vec<u8> {
    let mut bytes = vec![0; len];
    for (block, at) in bytes.chunks_mut(BLOCK_BYTES).zip((0..).step_by(BLOCK_BYTES)) {
        if read_at(block, at).is_none() {
            block.fill(UNREADABLE);
        }
    }
    bytes
}

/// A sync that works leaves no trace short of a power cut. But Linux refuses to sync `/dev/null`,
/// which it lets anyone open and write, so that refusal shows that it was asked.
#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    const UNSYNCABLE: &str = "/dev/null";
    const REFUSED: Result<(), io::ErrorKind> = Err(io::ErrorKind::InvalidInput);

    #[test]
    fn syncing_a_segment_reaches_the_kernel_and_reports_its_refusal() {
        let segment = File::options().append(true).open(UNSYNCABLE).unwrap();
        let mut folder = Folder { open: Some(segment), ..Folder::new(Path::new("")) };
        folder.append(b"a record").unwrap();
        assert_eq!(folder.sync().map_err(|error| error.kind()), REFUSED);
    }

    #[test]
    fn a_block_that_cannot_be_read_costs_no_other() {
        let read_at = |block: &mut [u8], at| {
            block.fill(7);
            (at != BLOCK_BYTES as u64).then_some(())
        };
        let expected = [vec![7; BLOCK_BYTES], vec![UNREADABLE; BLOCK_BYTES], vec![7; 5]].concat();
        assert_eq!(read_by_blocks(expected.len(), read_at), expected);
    }

    #[test]
    fn syncing_names_reaches_the_kernel_and_reports_its_refusal() {
        let mut folder = Folder::new(Path::new(UNSYNCABLE));
        assert_eq!(folder.sync_names().map_err(|error| error.kind()), REFUSED);
    }
}
