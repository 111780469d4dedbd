//! A file by which an origin with no partner knows that it has come back on the very disk that it wrote,
//! and so may go on with its numbers. Without it they jump, so nothing is synced and a failure costs no more.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::Duration;

use crate::clock;

pub(super) const FILE: &str = "hls-index";
/// The file system dates a write within this much of the time that is written.
const STAMP_TOLERANCE: Duration = Duration::from_secs(1);

/// No copy of the `file` has the same, nor has it after a reboot.
fn identity_of(file: &File) -> io::Result<String> {
    let (boot, metadata) =
        (fs::read_to_string("/proc/sys/kernel/random/boot_id")?, file.metadata()?);
    Ok(format!("{} {} {:?}", boot.trim(), metadata.ino(), metadata.created().ok()))
}

/// The last number that was noted, unless the file is a copy.
pub(super) fn read(path: &Path) -> Option<u64> {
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

fn write(path: &Path, number: u64) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    let text = format!("{}\n{}\n{number}\n", identity_of(&file)?, clock::wall().as_millis());
    file.write_all_at(text.as_bytes(), 0).and_then(|()| file.set_len(text.len() as u64))
}

/// Starts a thread, which notes each number that it is sent, until the sender is dropped.
pub(super) fn start(path: PathBuf) -> Sender<u64> {
    let (sender, numbers) = mpsc::channel();
    thread::spawn(move || {
        while let Ok(first) = numbers.recv() {
            // An old number must not pass for the last.
            if write(&path, numbers.try_iter().last().unwrap_or(first)).is_err() {
                let _ = fs::remove_file(&path);
            }
        }
    });
    sender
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
}
