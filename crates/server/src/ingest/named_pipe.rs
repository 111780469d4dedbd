//! Reads a named pipe that its writers may leave, or delete and make again.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

/// How often the path is looked at while nothing comes.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// It ends when its writers have left, or when its path has become another's.
pub struct NamedPipe {
    path: PathBuf,
    file: Option<File>,
}

impl NamedPipe {
    pub fn at(path: &Path) -> Self {
        Self { path: path.into(), file: None }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Makes ready for the next writer. The pipe is never without a reader meanwhile, which would kill that.
    pub fn reopen(&mut self) -> io::Result<()> {
        let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let opened = rustix::fs::open(&self.path, flags, Mode::empty()).map(File::from);
        let outcome = opened.map_err(io::Error::from).and_then(|file| {
            if file.metadata()?.is_file() {
                return Err(io::Error::other("it is no longer a pipe"));
            }
            self.file = Some(file);
            Ok(())
        });
        // A device may be at its end at once, every time.
        thread::sleep(CHECK_INTERVAL);
        outcome
    }
}

impl Read for NamedPipe {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(file) = &mut self.file else { return Ok(0) };
        let patience = Timespec::try_from(CHECK_INTERVAL).ok();
        let identity = |it: fs::Metadata| (it.dev(), it.ino());
        loop {
            match poll(&mut [PollFd::new(file, PollFlags::IN)], patience.as_ref()) {
                Ok(0) | Err(Errno::INTR) => {}
                Ok(_) => match file.read(buffer) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                    outcome => return outcome,
                },
                Err(error) => return Err(error.into()),
            }
            // A writer may go on with a pipe that has merely been deleted.
            let own = identity(file.metadata()?);
            if fs::metadata(&self.path).is_ok_and(|it| identity(it) != own) {
                return Ok(0);
            }
        }
    }
}
