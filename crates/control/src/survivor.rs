//! A copy of what two servers share, for one that may outlive the other. After a crash it catches up
//! from that, and need not wait.
//!
//! No disk can show that it has not been rolled back. So the copy is in the machine's memory, which
//! no backup or snapshot of a disk holds, and which a reboot empties. See journal 1400.

#[cfg(unix)]
use std::os::unix::fs::symlink;
#[cfg(windows)]
use std::os::windows::fs::symlink_file as symlink;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use serde::Serialize;
use serde::de::DeserializeOwned;
use swarmcast_store::Seal;
use swarmcast_store::durable::{self, LoadError, Readers};

pub struct SurvivorCopy<T> {
    /// Where a run looks, which may know only its folder and its token. It is a link to `own`.
    path: PathBuf,
    /// Every run of one server writes here, so none leaves a stale copy for another.
    own: Option<PathBuf>,
    seal: Seal,
    written: Option<Arc<T>>,
}

impl<T: Serialize + DeserializeOwned> SurvivorCopy<T> {
    /// For the server that has this `data` folder and this `token`.
    pub fn of(data: &Path, token: &str) -> Self {
        Self::kept_in(&durable::memory_folder(), data, token)
    }

    pub fn kept_in(folder: &Path, data: &Path, token: &str) -> Self {
        let key = blake3::derive_key("swarmcast survivor seal", token.as_bytes());
        let data = fs::canonicalize(data).unwrap_or(data.into());
        let path = folder.join(file_name(&key, data.as_os_str().as_encoded_bytes()));
        Self { path, own: None, seal: Seal(key), written: None }
    }

    /// Says whose copy it is: the pair has this `secret`, and `side` tells its servers apart.
    pub fn identify(&mut self, secret: &[u8], side: &[u8]) {
        let key = blake3::derive_key("swarmcast survivor name", secret);
        self.own = Some(self.path.with_file_name(file_name(&key, side)));
    }

    /// It fails if there may be a copy, which cannot be read just now.
    pub fn read(&self) -> io::Result<Option<T>> {
        let open = |sealed: &[u8]| serde_json::from_slice(&self.seal.open(sealed, &[])?).ok();
        match durable::load(&self.path, open) {
            Err(LoadError::Failing(_, error))
                if error.kind() != io::ErrorKind::PermissionDenied && self.path.is_file() =>
            {
                Err(error)
            }
            // Anybody can put something of that name there.
            copy => Ok(copy.ok().flatten()),
        }
    }

    /// Afterwards there is a copy of `shared`, or none at all: then a restart only has to wait.
    pub fn keep(&mut self, shared: Arc<T>) {
        if self.written.as_ref().is_some_and(|it| Arc::ptr_eq(it, &shared)) && self.path.exists() {
            return;
        }
        let json = serde_json::to_vec(&*shared).map_err(io::Error::from);
        let sealed = json.and_then(|it| self.seal.close(it, &[]));
        match sealed.is_ok_and(|it| self.write(&it).is_ok()) {
            true => self.written = Some(shared),
            false => _ = self.clear(),
        }
    }

    fn write(&self, sealed: &[u8]) -> io::Result<()> {
        let own = self.own.as_ref().ok_or(io::ErrorKind::NotFound)?;
        durable::replace(own, sealed, Readers::Owner)?;
        if fs::read_link(&self.path).is_ok_and(|it| it == *own) {
            return Ok(());
        }
        let _ = fs::remove_file(&self.path);
        symlink(own, &self.path)
    }

    pub fn clear(&mut self) -> io::Result<()> {
        self.written = None;
        let _ = self.own.as_ref().map(fs::remove_file);
        // Another user's file of that name cannot be removed, but it is no copy either.
        fs::remove_file(&self.path).or_else(|error| self.read()?.map_or(Ok(()), |_| Err(error)))
    }
}

fn file_name(key: &[u8; 32], of: &[u8]) -> String {
    format!("swarmcast-survivor-{}", &blake3::keyed_hash(key, of).to_hex()[..32])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_with_another_token_or_folder_leaves_no_stale_copy() {
        let memory = tempfile::tempdir().unwrap();
        let run = |data: &str, token, side| {
            let mut copy = SurvivorCopy::<u8>::kept_in(memory.path(), data.as_ref(), token);
            copy.identify(b"secret", &[side]);
            copy
        };
        run("standby", "old", 1).keep(9.into());
        for (data, token) in [("first", "new"), ("moved", "old")] {
            run("first", "old", 0).keep(1.into());
            assert_eq!(run("first", "old", 0).read().unwrap(), Some(1));
            run(data, token, 0).clear().unwrap();
            assert_eq!(run("first", "old", 0).read().unwrap(), None);
        }
        assert_eq!(run("standby", "old", 1).read().unwrap(), Some(9));
    }
}
