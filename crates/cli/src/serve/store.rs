//! The catalogue on disk. A change is durable before anybody can see it.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail};
use parking_lot::Mutex;
use swarmcast_node::fresh_seed;
use swarmcast_server::log::create_durably;
use tempfile::NamedTempFile;

use super::catalogue::{Catalogue, StreamId};
use super::keys::ServerSecret;

const FILE: &str = "streams.json";
const STREAMS: &str = "streams";

pub struct Store {
    data: PathBuf,
    /// The folder's lock. Writers hold it in turn, so readers never wait for the disk.
    lock: Mutex<File>,
    durable: Mutex<Arc<Catalogue>>,
}

impl Store {
    pub fn open(data: &Path) -> Result<Self> {
        let unusable = || format!("cannot use the folder {}; check --data", data.display());
        if data.join("log").exists() {
            bail!("{} belongs to `swarmcast origin`; choose another --data", data.display());
        }
        create_durably(&data.join(STREAMS)).with_context(unusable)?;
        let lock = File::create(data.join("lock")).with_context(unusable)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!(
                "another server is using {}; stop it, or choose another --data",
                data.display()
            ),
            outcome => outcome.with_context(unusable)?,
        }
        let path = data.join(FILE);
        let catalogue = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Catalogue::default(),
            // The parser's own message may quote the secret.
            text => serde_json::from_slice(&text.with_context(unusable)?).map_err(|_| {
                anyhow!(
                    "{} is damaged; restore it, or move it away if the other server has a copy",
                    path.display()
                )
            })?,
        };
        Ok(Self { data: data.into(), lock: lock.into(), durable: Arc::new(catalogue).into() })
    }

    pub fn read(&self) -> Arc<Catalogue> {
        self.durable.lock().clone()
    }

    /// Applies all of `change`, or none of it. The outer error is the disk's.
    pub fn change<T, E>(
        &self,
        change: impl FnOnce(&mut Catalogue) -> Result<T, E>,
    ) -> io::Result<Result<T, E>> {
        let (_turn, before) = (self.lock.lock(), self.read());
        let mut draft = Catalogue::clone(&before);
        let outcome = change(&mut draft);
        if outcome.is_ok() && draft != *before {
            write_private(&self.data.join(FILE), &draft.to_json())?;
            *self.durable.lock() = draft.into();
        }
        Ok(outcome)
    }

    /// Draws the secret, unless there is one. Call it only if no other server can have one.
    pub fn begin(&self) -> Result<()> {
        self.change(|catalogue| {
            if catalogue.secret.is_none() && fs::read_dir(self.data.join(STREAMS))?.next().is_some()
            {
                bail!(
                    "{} has streams, but no {FILE}; restore that, or choose another --data",
                    self.data.display()
                );
            }
            catalogue.secret.get_or_insert(ServerSecret(fresh_seed()?));
            Ok(())
        })?
    }

    /// It is laid out as an origin's data folder is.
    pub fn folder_of(&self, stream: &StreamId) -> PathBuf {
        self.data.join(STREAMS).join(stream.to_string())
    }
}

/// Replaces a file in one step, durably. Only its owner can read it.
pub fn write_private(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let folder = path.parent().ok_or(ErrorKind::IsADirectory)?;
    let mut draft = NamedTempFile::new_in(folder)?;
    draft.write_all(bytes)?;
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    File::open(folder)?.sync_all()
}
