//! A copy of what two servers share, for one that may outlive the other. After a crash it catches up
//! from that, and need not wait.
//!
//! No disk can show that it has not been rolled back. So the copy is in the machine's memory, which
//! no backup or snapshot of a disk holds, and which a reboot empties. See journal 1400.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{env, fs, io};

use serde::Serialize;
use serde::de::DeserializeOwned;
use swarmcast_server::Seal;
use swarmcast_server::durable::{self, LoadError, Readers};

/// systemd empties `/dev/shm` of a service's files when it stops, and gives it this folder instead.
const FOLDER_VARIABLE: &str = "RUNTIME_DIRECTORY";
const SHARED_MEMORY: &str = "/dev/shm";

pub struct SurvivorCopy<T> {
    path: PathBuf,
    seal: Seal,
    written: Option<Arc<T>>,
}

impl<T: Serialize + DeserializeOwned> SurvivorCopy<T> {
    /// For the server that has this `data` folder and this `token`.
    pub fn of(data: &Path, token: &str) -> Self {
        let memory = env::var_os(FOLDER_VARIABLE).unwrap_or(SHARED_MEMORY.into());
        Self::kept_in(memory.as_ref(), data, token)
    }

    pub fn kept_in(folder: &Path, data: &Path, token: &str) -> Self {
        let key = blake3::derive_key("swarmcast survivor seal", token.as_bytes());
        let data = fs::canonicalize(data).unwrap_or(data.into());
        let name = blake3::keyed_hash(&key, data.as_os_str().as_encoded_bytes()).to_hex();
        let path = folder.join(format!("swarmcast-survivor-{}", &name[..32]));
        Self { path, seal: Seal(key), written: None }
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
        match sealed.is_ok_and(|it| durable::replace(&self.path, &it, Readers::Owner).is_ok()) {
            true => self.written = Some(shared),
            false => _ = self.clear(),
        }
    }

    pub fn clear(&mut self) -> io::Result<()> {
        self.written = None;
        // Another user's file of that name cannot be removed, but it is no copy either.
        fs::remove_file(&self.path).or_else(|error| self.read()?.map_or(Ok(()), |_| Err(error)))
    }
}
