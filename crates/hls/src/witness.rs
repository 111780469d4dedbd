//! How an origin with no partner knows that it has come back on the very disk that it wrote, and so may go
//! on with its numbers. Without that they jump, so nothing is synced and a failure costs no more.
//! See journal 5000.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::Duration;

use rustix::fs::OFlags;
use swarmcast_store::durable;

use super::names::Secret;
use crate::clock;

pub(super) const FILE: &str = "hls-index";
/// The file system dates a write within this much of the time that is written.
const STAMP_TOLERANCE: Duration = Duration::from_secs(1);

/// Two files with the last number. The one in the data folder shows whether that has been elsewhere, or is
/// a copy. The one in memory shows whether the disk has been rolled back, which nothing on it can.
pub(super) struct Witness([PathBuf; 2]);

impl Witness {
    pub fn of(folder: &Path, secret: &Secret) -> Self {
        // Others may write to the same memory, and must not be able to take the name first.
        let place = fs::canonicalize(folder).unwrap_or(folder.into());
        let name = secret.file_name(&format!("{} {}", clock::boot_id(), place.display()));
        Self([folder.join(FILE), durable::memory_folder().join(format!("swarmcast-hls-{name}"))])
    }

    /// No higher number has been given. `None` if that is not known.
    pub fn last_number(&self) -> Option<u64> {
        let [on_disk, in_memory] = &self.0;
        Some(read(on_disk)?.max(read(in_memory)?))
    }

    pub fn note(&self, number: u64) {
        for path in &self.0 {
            // An old number must not pass for the last.
            if write(path, number).is_err() {
                let _ = fs::remove_file(path);
            }
        }
    }

    /// Starts a thread, which notes each number that it is sent, until the sender is dropped.
    pub fn start(self) -> Sender<u64> {
        let (sender, numbers) = mpsc::channel();
        thread::spawn(move || {
            while let Ok(first) = numbers.recv() {
                self.note(numbers.try_iter().last().unwrap_or(first));
            }
        });
        sender
    }
}

/// No copy of the `file` has the same, nor has it after a reboot.
fn identity_of(file: &File) -> io::Result<String> {
    let (boot, metadata) =
        (fs::read_to_string("/proc/sys/kernel/random/boot_id")?, file.metadata()?);
    Ok(format!("{} {} {:?}", boot.trim(), metadata.ino(), metadata.created().ok()))
}

/// The last number that was noted, unless the file is a copy.
fn read(path: &Path) -> Option<u64> {
    let file = File::open(path).ok()?;
    let (metadata, text) = (file.metadata().ok()?, io::read_to_string(&file).ok()?);
    let [identity, stamp_ms, number] = text.lines().collect::<Vec<_>>()[..] else { return None };
    // A copy that is written over the file keeps its identity, but is dated later.
    let changed = Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32);
    let is_untouched =
        Duration::from_millis(stamp_ms.parse().ok()?).abs_diff(changed) < STAMP_TOLERANCE;
    number
        .parse()
        .ok()
        .filter(|_| is_untouched && identity_of(&file).is_ok_and(|it| it == identity))
}

pub(super) fn write(path: &Path, number: u64) -> io::Result<()> {
    let no_link = OFlags::NOFOLLOW.bits() as i32;
    let file = File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .custom_flags(no_link)
        .open(path)?;
    let text = format!("{}\n{}\n{number}\n", identity_of(&file)?, clock::wall().as_millis());
    file.write_all_at(text.as_bytes(), 0).and_then(|()| file.set_len(text.len() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_the_file_is_not_taken_for_the_original() {
        let folder = tempfile::tempdir().unwrap();
        let [path, copy] = [FILE, "copy"].map(|it| folder.path().join(it));
        write(&path, 7).unwrap();
        fs::copy(&path, &copy).unwrap();
        assert_eq!([&path, &copy].map(|it| read(it)), [Some(7), None]);
        thread::sleep(2 * STAMP_TOLERANCE);
        fs::copy(&copy, &path).unwrap();
        assert_eq!(read(&path), None, "it was put back in place");
    }

    #[test]
    fn the_disk_alone_vouches_for_no_number() {
        let folder = tempfile::tempdir().unwrap();
        let witness = Witness::of(folder.path(), &Secret::default());
        witness.note(7);
        assert_eq!(witness.last_number(), Some(7));
        fs::remove_file(&witness.0[1]).unwrap();
        assert_eq!(witness.last_number(), None);
    }
}
