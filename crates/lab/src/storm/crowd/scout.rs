//! Following the one whole viewer that each crowd has.
//!
//! A real browser learns of a takeover from its parents' manifests. Scripted browsers have none, so they
//! learn of it when this viewer plays the new epoch.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::PathBuf;

use anyhow::{Context, Result};
use swarmcast_proto::Epoch;

use crate::storm::watcher::events;

pub struct Scout {
    events: PathBuf,
    /// The bytes of that file that have been dealt with.
    read: u64,
    epoch: Epoch,
}

impl Scout {
    pub fn new(events: PathBuf) -> Self {
        Self { events, read: 0, epoch: Epoch::default() }
    }

    /// The epoch that it last played.
    pub fn epoch(&mut self) -> Result<Epoch> {
        let mut file = File::open(&self.events).context("the crowd's own viewer did not start")?;
        let mut text = String::new();
        file.seek(SeekFrom::Start(self.read))?;
        file.read_to_string(&mut text)?;
        self.read += text.rfind('\n').map_or(0, |at| at as u64 + 1);
        if let Some(play) = events::parse(&text)?.iter().rfind(|it| it.is_play()) {
            self.epoch = play.generation.epoch;
        }
        Ok(self.epoch)
    }
}
