//! Which folder is each stream's. See journal 1740.
//!
//! People look for a recording by its stream's name, so that is what its folder is called if it is
//! free. A file in it, or its link, then says whose it is. Any other folder is called by its stream's id.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use swarmcast_store::log::create_durably;
use walkdir::WalkDir;

use super::catalogue::{Record, StreamId};
use super::keys::ServerSecret;
use crate::{link_file, text_file};

/// The places that one stream's folder may have.
pub struct Folder {
    id: StreamId,
    by_id: PathBuf,
    by_name: PathBuf,
    owns_name: bool,
}

impl Folder {
    /// `streams` is the folder that holds them all.
    pub fn new(streams: &Path, id: &StreamId, record: &Record) -> Self {
        let plain = StreamId { name: record.name(id).into(), number: id.number };
        Self {
            id: id.clone(),
            by_id: streams.join(id.to_string()),
            by_name: streams.join(plain.to_string()),
            owns_name: record.owns_name,
        }
    }

    fn label_in(&self, folder: &Path) -> PathBuf {
        folder.join(format!("id-{}", self.id.in_full()))
    }

    /// Whether it has both places, as it does once release 0.5 has run here, since that knows only the id.
    fn is_split(&self) -> bool {
        self.by_id.exists() && self.label_in(&self.by_name).exists()
    }

    pub fn path(&self) -> &Path {
        let named = &self.by_name;
        let has_log = || fs::read_dir(self.by_id.join("log")).is_ok_and(|it| it.count() > 0);
        if self.is_split() && !has_log() {
            return named;
        }
        // One that cannot be looked into may be ours, and must not pass for absent.
        let may_be_ours = || {
            self.label_in(named).try_exists().unwrap_or(self.owns_name && named.is_dir())
                || self.owns_name && named.is_symlink() && !named.exists()
                || link_file::read(named).is_ok_and(|it| it.name.as_ref() == Some(&self.id.name))
        };
        if !self.by_id.exists() && may_be_ours() { named } else { &self.by_id }
    }

    /// Whether it holds a recording that needed a ticket.
    pub fn is_paid(&self) -> bool {
        link_file::read(self.path()).is_ok_and(|it| it.paid)
    }

    /// Makes it, if there is none. It never takes over a folder that exists.
    pub fn create(&self) -> io::Result<()> {
        if self.path().try_exists()? {
            return Ok(());
        }
        if self.path().is_symlink() {
            return Err(io::Error::other(format!(
                "{} is a link to nothing",
                self.path().display()
            )));
        }
        create_durably(&self.by_id)?;
        let by_name = &self.by_name;
        if !self.owns_name || by_name.symlink_metadata().is_ok() {
            return Ok(());
        }
        File::create(self.label_in(&self.by_id))?;
        File::open(&self.by_id)?.sync_all()?;
        fs::rename(&self.by_id, by_name)?;
        File::open(by_name.join(".."))?.sync_all()
    }

    /// All that may hold its video, in the order in which they can be deleted.
    fn places(&self) -> Vec<&Path> {
        if self.is_split() { vec![&self.by_id, &self.by_name] } else { vec![self.path()] }
    }

    /// Fails if it may hold another stream's recording, or if its video would outlast it.
    pub fn check_deletable(&self, secret: &ServerSecret) -> Result<()> {
        self.places().into_iter().try_for_each(|folder| self.check_place(folder, secret))
    }

    fn check_place(&self, folder: &Path, secret: &ServerSecret) -> Result<()> {
        let stream = secret.stream_key(&self.id).stream();
        for entry in WalkDir::new(folder).follow_root_links(false).into_iter().flatten() {
            ensure!(
                !entry.path_is_symlink(),
                "{} is a link, and what it leads to would stay; delete both by hand first",
                entry.path().display()
            );
        }
        let has_our_link = link_file::read(folder).is_ok_and(|it| it.stream == stream);
        let key = text_file::read(folder.join("key"));
        let is_ours = match key.map(<[u8; 32] as hex::FromHex>::from_hex) {
            Ok(Ok(key)) => key == secret.of_stream(&self.id),
            // A deletion that was cut short may have taken the key first.
            Err(error) if error.kind() == ErrorKind::NotFound => true,
            _ => has_our_link,
        };
        ensure!(is_ours, "the key in {} cannot be read, or is another stream's", folder.display());
        Ok(())
    }

    pub fn delete(&self, secret: &ServerSecret) -> Result<()> {
        self.check_deletable(secret)?;
        for folder in self.places() {
            if !folder.try_exists()? {
                continue;
            }
            // There it is found again, even if its label goes first.
            fs::rename(folder, &self.by_id)?;
            fs::remove_dir_all(&self.by_id)?;
            tracing::info!("Deleted {}.", folder.display());
        }
        Ok(File::open(self.by_id.with_file_name("."))?.sync_all()?)
    }
}
