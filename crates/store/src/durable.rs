//! Small files that are replaced whole: the one way to write them, and the one way to read them.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

/// Who may read a file.
#[derive(Clone, Copy)]
pub enum Readers {
    /// Only its owner.
    Owner = 0o600,
    /// Whoever the umask allows.
    Anyone = 0o666,
}

/// Why a file that exists gave nothing. Neither means that it is empty.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// It was read, and makes no sense.
    #[error("{0} is damaged")]
    Damaged(PathBuf),
    /// It may be sound, so it must not be replaced.
    #[error("cannot read {0}: {1}")]
    Failing(PathBuf, io::Error),
}

/// For files that are to outlast this process, but not the machine's memory. systemd empties `/dev/shm`
/// of a service's files when it stops, and gives it another folder instead.
pub fn memory_folder() -> PathBuf {
    std::env::var_os("RUNTIME_DIRECTORY").map_or("/dev/shm".into(), PathBuf::from)
}

/// What `parse` makes of the file at `path`, or `None` if there is no such file.
pub fn load<T>(
    path: &Path,
    parse: impl FnOnce(&[u8]) -> Option<T>,
) -> Result<Option<T>, LoadError> {
    match fs::read(path) {
        Ok(bytes) => parse(&bytes).map(Some).ok_or_else(|| LoadError::Damaged(path.into())),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(LoadError::Failing(path.into(), error)),
    }
}

/// Replaces a file durably. A crash leaves the old one or the new one, and an error leaves the old.
/// A path must have one writer at a time.
pub fn replace(path: &Path, bytes: &[u8], readers: Readers) -> io::Result<()> {
    replace_if(path, bytes, readers, || Ok(()))
}

/// The same, but a disk can stall, so `is_wanted` may call it off after each wait.
pub fn replace_if(
    path: &Path,
    bytes: &[u8],
    readers: Readers,
    is_wanted: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    let path = &std::path::absolute(path)?;
    let folder = File::open(path.parent().ok_or(ErrorKind::IsADirectory)?)?;
    let [draft, old] = [".new", ".replaced"].map(|ending| Scratch::beside(path, ending));
    let mut file =
        OpenOptions::new().write(true).create_new(true).mode(readers as u32).open(&draft.0)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    is_wanted()?;
    // With a second name, the old file can be put back on a disk that no longer syncs.
    let kept = fs::hard_link(path, &old.0);
    fs::rename(&draft.0, path)?;
    let Err(error) = folder.sync_all().and_then(|()| is_wanted()) else { return Ok(()) };
    let undone = match kept {
        Err(absent) if absent.kind() == ErrorKind::NotFound => fs::remove_file(path),
        kept => kept.and_then(|()| fs::rename(&old.0, path)),
    };
    match undone.and_then(|()| folder.sync_all()) {
        Ok(()) => Err(error),
        Err(_) => {
            Err(io::Error::new(error.kind(), format!("{error}, and the disk may yet keep it")))
        }
    }
}

/// A name that is free to begin with, and again once this is dropped.
struct Scratch(PathBuf);

impl Scratch {
    fn beside(path: &Path, ending: &str) -> Self {
        let mut name = path.as_os_str().to_owned();
        name.push(ending);
        let _ = fs::remove_file(&name);
        Self(name.into())
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    fn text_in(path: &Path) -> Result<Option<String>, LoadError> {
        load(path, |bytes| String::from_utf8(bytes.into()).ok())
    }

    #[test]
    fn a_failure_before_or_after_the_rename_leaves_what_was_there() {
        for (before, failing_step) in [(None, 0), (None, 1), (Some("old"), 0), (Some("old"), 1)] {
            let folder = tempfile::tempdir().unwrap();
            let (path, step) = (folder.path().join("file"), Cell::new(0));
            before.inspect(|it| replace(&path, it.as_bytes(), Readers::Owner).unwrap());
            let is_wanted = || match step.replace(step.get() + 1) == failing_step {
                true => Err(ErrorKind::TimedOut.into()),
                false => Ok(()),
            };
            assert!(replace_if(&path, b"new", Readers::Owner, is_wanted).is_err());
            assert_eq!(text_in(&path).unwrap().as_deref(), before);
            assert_eq!(fs::read_dir(&folder).unwrap().count(), before.iter().count());
        }
    }

    #[test]
    fn absent_damaged_and_failing_files_are_told_apart() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        assert!(matches!(text_in(&path), Ok(None)));
        replace(&path, b"\xff", Readers::Anyone).unwrap();
        assert!(matches!(text_in(&path), Err(LoadError::Damaged(_))));
        assert!(matches!(text_in(folder.path()), Err(LoadError::Failing(..))));
    }
}
