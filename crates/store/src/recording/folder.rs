//! One source of an export, which is read from end to end in one pass.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use crate::log::Held;
use crate::log::input::InputFinding;
use anyhow::Result;
use swarmcast_proto::{Epoch, GenerationNumber};

use super::lanes::{Lane, replay_lane};
use super::loans::Loans;
use super::splices::Splicer;

/// A folder's saved input, some of the log, or both in turn.
pub struct Folder {
    pub path: PathBuf,
    pub role: Role,
    /// The saved input at `path` is to be read.
    pub has_input: bool,
    /// That has a feed which came in more than one session, here or to the other origin.
    pub has_resends: bool,
    /// If only these sessions are: of that input, or else of its reserves.
    pub lane: Option<Lane>,
    pub log: Vec<LoggedRun>,
    /// Those in which its origin was on air.
    pub terms: BTreeSet<Epoch>,
    /// What is already known to be missing, in sentences.
    pub losses: BTreeSet<String>,
    pub loans: Loans,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// All of it is exported.
    Recording,
    /// The log, beside saved input that is mostly the same. It `is_needed` if that may lack some.
    Filler { is_needed: bool },
    /// Generations that were broadcast, and that another term's have replaced.
    Loser { first: GenerationNumber, count: usize },
}

/// An epoch's winning terms, or one losing term, in order.
pub struct LoggedRun {
    pub name: Epoch,
    /// It comes before the input that was saved once the log had passed this segment, or else before all.
    pub segment: Option<u64>,
    pub generations: Vec<Held>,
}

impl Folder {
    pub fn new(path: &Path, role: Role) -> Self {
        let (lane, log, terms, losses, loans) = Default::default();
        Self {
            path: path.into(),
            role,
            has_input: false,
            has_resends: false,
            lane,
            log,
            terms,
            losses,
            loans,
        }
    }

    /// The same saved input, with only the sessions in this `lane`.
    pub fn with_lane(&self, lane: Option<Lane>) -> Self {
        let (&Self { has_input, has_resends, .. }, terms) = (self, self.terms.clone());
        Self { has_input, has_resends, lane, terms, ..Self::new(&self.path, self.role) }
    }

    /// Shows `visit` its saved input, with each feed of this `input` in as few sessions as it can be.
    pub fn replay(&self, input: u8, visit: impl FnMut(InputFinding) -> Result<()>) -> Result<()> {
        if !self.has_resends {
            return replay_lane(&self.path, input, self.lane.as_ref(), visit);
        }
        let mut splicer = Splicer::new(input, visit);
        replay_lane(&self.path, input, self.lane.as_ref(), |it| splicer.push(it))?;
        splicer.settle()
    }

    pub fn of_lane(path: &Path, lane: Lane) -> Self {
        Self { lane: Some(lane), ..Self::new(path, Role::Recording) }
    }
}
