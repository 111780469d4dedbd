//! What one part of a storm has to hand while it plays.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::Result;
use serde::Serialize;

use super::part::Part;
use super::plan::Plan;
use super::schedule::Schedule;
use crate::process;

/// One part's view of the storm.
pub struct Stage {
    pub plan: Plan,
    pub part: Part,
    pub schedule: Schedule,
    /// The `swarmcast` under test.
    pub program: PathBuf,
}

impl Stage {
    /// A path of this part's own.
    pub fn scratch(&self, extension: &str) -> PathBuf {
        self.plan.folder.join(format!("logs/{}.{extension}", self.part))
    }

    /// `swarmcast` with this `verb`, writing to the part's log.
    pub fn swarmcast(&self, verb: &str) -> Result<Command> {
        let mut command = process::command(&self.program);
        command.arg(verb).stdin(Stdio::null()).stdout(Stdio::null());
        command.stderr(File::create(self.scratch("log"))?);
        Ok(command)
    }

    /// A whole native viewer, which writes what it plays to the part's `events`.
    pub fn viewer(&self) -> Result<Command> {
        let mut command = self.swarmcast("watch")?;
        command.arg(self.plan.link_for(&self.part.to_string()).to_string());
        command.args(["--no-port-mapping", "--events"]).arg(self.scratch("events"));
        Ok(command)
    }

    pub fn save(&self, record: &impl Serialize) -> Result<()> {
        Ok(fs::write(self.plan.record_path(self.part), serde_json::to_vec(record)?)?)
    }
}
