//! The catalogue on disk. A change is durable before anybody can see it.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail};
use parking_lot::{Mutex, MutexGuard};
use swarmcast_node::fresh_seed;
use swarmcast_proto::StreamKey;
use swarmcast_server::gateway::ApiCaller;
use swarmcast_store::durable::{self, LoadError, Readers};
use swarmcast_store::log::create_durably;

use super::catalogue::{Catalogue, Record, StreamId};
use super::folders::Folder;
use super::keys::ServerSecret;
use super::{removed_bills, room};
use crate::bill::Parts;
use crate::link_file;

const FILE: &str = "streams.json";
const STREAMS: &str = "streams";
/// The file's first field, which is a hash of all that follows it. Release 0.5 wrote none.
const CHECKSUM: &str = "{\"checksum\":\"";

pub struct Store {
    data: PathBuf,
    /// What the disk had before the other server was heard.
    pub at_start: Arc<Catalogue>,
    /// The folder's lock. Writers hold it in turn, so readers never wait for the disk.
    lock: Mutex<File>,
    durable: Mutex<Arc<Catalogue>>,
    /// That and what only the other server's disk has, until ours has been written.
    unsaved: Mutex<Option<Arc<Catalogue>>>,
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
        room::keep(data, encode(&catalogue).len());
        let at_start = Arc::new(catalogue);
        let (lock, durable) = (lock.into(), at_start.clone().into());
        Ok(Self { data: data.into(), at_start, lock, durable, unsaved: Mutex::default() })
    }

    pub fn read(&self) -> Arc<Catalogue> {
        self.unsaved.lock().clone().unwrap_or_else(|| self.saved())
    }

    /// As much of it as this server's own disk has.
    pub fn saved(&self) -> Arc<Catalogue> {
        self.durable.lock().clone()
    }

    /// Takes in a copy that is durable elsewhere, and so holds here even if it cannot be saved.
    pub fn merge(&self, theirs: Catalogue) -> Result<()> {
        self.hold(theirs)?;
        let _turn = self.take_turn()?;
        Ok(self.save(self.read(), || Ok(()))?)
    }

    /// Lets readers see a `copy` that some disk has.
    fn hold(&self, copy: Catalogue) -> Result<()> {
        let mut unsaved = self.unsaved.lock();
        let saved = self.saved();
        let mut both = Catalogue::clone(unsaved.as_ref().unwrap_or(&saved));
        both.merge(copy)?;
        *unsaved = (both != *saved).then(|| both.into());
        Ok(())
    }

    fn take_turn(&self) -> io::Result<MutexGuard<'_, File>> {
        Ok(self.lock.try_lock_for(ApiCaller::PATIENCE).ok_or(ErrorKind::TimedOut)?)
    }

    fn save(&self, draft: Arc<Catalogue>, check: impl Fn() -> io::Result<()>) -> io::Result<()> {
        if draft != self.saved() {
            removed_bills::keep(&self.data, &self.saved(), &draft);
            let (path, bytes) = (self.data.join(FILE), encode(&draft));
            let write = || durable::replace_if(&path, &bytes, Readers::Owner, &check);
            room::spend_if_full(&self.data, write)?;
            *self.durable.lock() = draft.clone();
            self.hold(Catalogue::clone(&draft)).map_err(io::Error::other)?;
            room::keep(&self.data, bytes.len());
        }
        Ok(())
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
        let _turn = self.take_turn()?;
        let mut draft = Catalogue::clone(&self.read());
        let outcome = change(&mut draft);
        if outcome.is_ok() {
            self.save(draft.into(), check)?;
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
        self.folder_for(stream, &self.read().streams[stream])
    }

    /// The same for a stream that is still being added.
    pub fn folder_for(&self, stream: &StreamId, record: &Record) -> Folder {
        Folder::new(&self.data.join(STREAMS), stream, record)
    }

    /// The name that a stream was added under, if a folder is called by it.
    pub fn name_of_folder(&self, stream: &StreamId) -> Option<String> {
        let link = link_file::read(&self.data.join(STREAMS).join(stream.to_string()));
        let key = self.read().secret?.stream_key(stream).stream();
        let by_id = link.is_ok_and(|it| it.stream == key).then(|| stream.name.clone());
        let entries = fs::read_dir(self.data.join(STREAMS)).ok()?.flatten();
        let names =
            entries.filter_map(|it| StreamId::try_from(it.file_name().into_string().ok()?).ok());
        names
            .filter(|it| it != stream)
            .map(|it| it.name)
            .find(|name| {
                let record = Record { alias: Some(name.clone()), ..Record::default() };
                !self.folder_for(stream, &record).path().ends_with(stream.to_string())
            })
            .or(by_id)
    }

    /// An empty folder, which is there once this server has deleted the stream's recording.
    pub fn receipt(&self, stream: &StreamId) -> PathBuf {
        self.data.join("deleted").join(stream.in_full())
    }

    /// It is laid out as an origin's data folder is.
    pub fn folder_of(&self, stream: &StreamId) -> PathBuf {
        self.folder(stream).path().into()
    }
}

/// What both servers have counted of each stream in a `data` folder's list, if it has one,
/// unless the stream's recording has been deleted.
pub fn bills_in(data: &Path) -> Result<Vec<(StreamKey, Parts)>> {
    let catalogue = durable::load(&data.join(FILE), decode)?.unwrap_or_default();
    let key = |id| Some(catalogue.secret?.stream_key(id).stream());
    let listed = catalogue.listed().map(|(id, it)| (id, it.bill()));
    let all = listed.chain(removed_bills::all_in(data, &catalogue)?);
    Ok(all.filter_map(|(id, bill)| Some((key(id)?, bill))).collect())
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
