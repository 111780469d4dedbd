//! Makes the folders that hold segments.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

/// The data folders that this process has locked. To try a lock instead could make its owner's start fail.
pub(super) static HELD: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

pub(super) fn segments_in(data: &Path) -> PathBuf {
    data.join("log")
}

/// Shuts out the machine's other users, since the log holds a stream that may be paid for. A folder
/// that only its owner and group can read was set so on purpose, and is left alone.
pub(super) fn keep_private(folder: &Path) -> io::Result<()> {
    let mode = folder.metadata()?.permissions().mode();
    if mode & 0o007 == 0 {
        return Ok(());
    }
    match fs::set_permissions(folder, fs::Permissions::from_mode(mode & !0o077)) {
        // The folder is another's, or its disk has no modes. Neither is a reason to stay off the air.
        Err(error)
            if matches!(
                error.kind(),
                io::ErrorKind::PermissionDenied | io::ErrorKind::Unsupported
            ) =>
        {
            Ok(())
        }
        outcome => outcome,
    }
}

/// Makes a folder and any above it. A synced file is still lost in a power cut if the name of a
/// folder above it is not synced.
pub fn create_durably(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let missing = folder.ancestors().take_while(|path| !path.exists()).count();
    fs::create_dir_all(&folder)?;
    folder.ancestors().skip(1).take(missing).try_for_each(|parent| File::open(parent)?.sync_all())
}
