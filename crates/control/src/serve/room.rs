//! Room for one more copy of the catalogue, so that a full disk cannot refuse the deletion that frees it.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

const FILE: &str = "streams.room";
const SLACK_BYTES: usize = 16 << 10;

/// Sets aside room for a file of this `length`, if the disk has it.
pub fn keep(data: &Path, length: usize) {
    let (path, wanted) = (data.join(FILE), length.next_multiple_of(SLACK_BYTES) + SLACK_BYTES);
    if !fs::metadata(&path).is_ok_and(|it| it.len() >= wanted as u64) {
        let _ = fs::write(path, vec![b'\n'; wanted]);
    }
}

/// Calls `write`, and once more with the room given up if the disk was full.
pub fn spend_if_full(data: &Path, write: impl Fn() -> io::Result<()>) -> io::Result<()> {
    write().or_else(|error| {
        let is_full = matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        if is_full && fs::remove_file(data.join(FILE)).is_ok() { write() } else { Err(error) }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_full_disk_is_given_the_room() {
        let data = tempfile::tempdir().unwrap();
        for (fault, succeeds) in [(ErrorKind::Other, false), (ErrorKind::StorageFull, true)] {
            keep(data.path(), 100);
            let write = || if data.path().join(FILE).exists() { Err(fault.into()) } else { Ok(()) };
            assert_eq!(spend_if_full(data.path(), write).is_ok(), succeeds);
        }
    }
}
