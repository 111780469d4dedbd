//! The catalogue on disk. A change is durable before anybody can see it.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail};
use parking_lot::Mutex;
use swarmcast_node::fresh_seed;
use swarmcast_server::durable::{self, LoadError, Readers};
use swarmcast_server::gateway::ApiCaller;
use swarmcast_server::log::create_durably;

use super::catalogue::{Catalogue, StreamId};
use super::folders::Folder;
use super::keys::ServerSecret;
use crate::link_file;

const FILE: &str = "streams.json";
const STREAMS: &str = "streams";
/// The file's first field, which is a hash of all that follows it. Release 0.5 wrote none.
const CHECKSUM: &str = "{\"checksum\":\"";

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
        let catalogue = durable::load(&data.join(FILE), decode)
            .map_err(|error| match error {
                LoadError::Damaged(_) => {
                    anyhow!("{error}; restore it, or move it away if the other server has a copy")
                }
                LoadError::Failing(..) => anyhow!("{error}; check --data"),
            })?
            .unwrap_or_default();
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
        self.change_if(|| true, change)
    }

    /// The same, but it fails with [`ErrorKind::TimedOut`] unless it `is_wanted` to the end.
    pub fn change_if<T, E>(
        &self,
        is_wanted: impl Fn() -> bool,
        change: impl FnOnce(&mut Catalogue) -> Result<T, E>,
    ) -> io::Result<Result<T, E>> {
        let check = || is_wanted().then_some(()).ok_or(io::Error::from(ErrorKind::TimedOut));
        check()?;
        let _turn = self.lock.try_lock_for(ApiCaller::PATIENCE).ok_or(ErrorKind::TimedOut)?;
        let before = self.read();
        let mut draft = Catalogue::clone(&before);
        let outcome = change(&mut draft);
        if outcome.is_ok() && draft != *before {
            durable::replace_if(&self.data.join(FILE), &encode(&draft), Readers::Owner, check)?;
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

    /// Whether this folder's secret is `secret`, if anything in it says.
    pub fn has_secret(&self, secret: ServerSecret) -> Option<bool> {
        let by_link =
            || Some(link_file::read(&self.data).ok()?.stream == secret.server_key().stream());
        self.read().secret.map(|it| it == secret).or_else(by_link)
    }

    pub fn folder(&self, stream: &StreamId) -> Folder {
        Folder::new(&self.data.join(STREAMS), stream, &self.read().streams[stream])
    }

    /// It is laid out as an origin's data folder is.
    pub fn folder_of(&self, stream: &StreamId) -> PathBuf {
        self.folder(stream).path().into()
    }
}

fn encode(catalogue: &Catalogue) -> Vec<u8> {
    let fields = &catalogue.to_json()[1..];
    [format!("{CHECKSUM}{}\",", blake3::hash(fields)).as_bytes(), fields].concat()
}

fn decode(bytes: &[u8]) -> Option<Catalogue> {
    let text = str::from_utf8(bytes).ok()?.trim_start_matches('\u{feff}').trim();
    if let Some(rest) = text.strip_prefix(CHECKSUM) {
        let (checksum, fields) = rest.split_once("\",")?;
        (blake3::hash(fields.as_bytes()).to_string() == checksum).then_some(())?;
    }
    serde_json::from_str(text).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_release_0_5_opens_and_from_then_on_no_changed_bit_changes_its_meaning() {
        let old = br#"{"secret":null,"streams":{"cup.2":{"stage":"deleted"}}}"#;
        let catalogue = decode(old).unwrap();
        let file = encode(&catalogue);
        let edited = ["\u{feff}".as_bytes(), &file, b"\r\n"].concat();
        assert!(decode(&edited) == Some(catalogue.clone()));
        for bit in 0..file.len() * 8 {
            let mut damaged = file.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(decode(&damaged).is_none_or(|it| it == catalogue), "bit {bit}");
        }
    }
}
