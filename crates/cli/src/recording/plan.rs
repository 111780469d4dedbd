//! Chooses the groups that a whole export of one folder or two would have.

use anyhow::Result;
use swarmcast_server::log::{Logs, runs_by_segment};

use super::folder_reader::Choice;
use super::index::{Group, index};
use super::join::{Joined, join};
use super::resends::without_resends;
use super::sequels::{Folder, lend, loose_ends};
use super::slice::Take;
use super::story::keep_storyline;
use super::twins::without_copies;
use crate::link_file;

#[derive(Default)]
pub struct Plan {
    /// The groups of each file. Each after the first has what one folder could not add to that.
    pub files: Vec<Vec<Group>>,
    /// Each folder's groups, chosen or not.
    pub lists: Vec<Vec<Group>>,
    /// What the user should know.
    pub notes: Vec<String>,
    /// The takes that have lost something for no known reason.
    pub short_takes: Vec<Take>,
}

impl Plan {
    /// The `folders` may be lent the ends of each other's groups.
    pub fn joined(folders: &mut [Folder], choice: Choice) -> Result<Self> {
        let plan = Self::of(folders, choice)?;
        let ends = loose_ends(&plan.lists);
        if !lend(folders, &ends)? {
            return Ok(plan);
        }
        let mended = Self::of(folders, choice)?;
        // A slate has equal bytes at many places, so a loan must lead to an equal keyframe too.
        if loose_ends(&mended.lists).len() < ends.len() {
            return Ok(mended);
        }
        folders.iter_mut().for_each(Folder::undo_loans);
        Ok(plan)
    }

    /// Each of the `folders` has a file to itself.
    pub fn apart(folders: &[Folder], choice: Choice, logs: &mut Logs) -> Result<Self> {
        let mut plan = Self::default();
        let are_named = folders.iter().all(Folder::is_whole);
        for (nth, folder) in folders.iter().enumerate() {
            let (groups, own) = index(folder, nth, choice, logs)?;
            plan.short_takes.extend(own.short_takes);
            let emptiness = (groups.is_empty() && are_named).then(|| "It has no video.".into());
            let losses = own.notes.losses.into_iter().chain(emptiness);
            plan.notes.extend(losses.map(|loss| format!("{}: {loss}", folder.path.display())));
            plan.lists.push(without_resends(groups));
        }
        plan.files = Vec::from_iter(plan.lists.iter().filter(|it| !it.is_empty()).cloned());
        Ok(plan)
    }

    fn of(folders: &[Folder], choice: Choice) -> Result<Self> {
        let mut logs = Logs::default();
        let mut plan = Self::apart(folders, choice, &mut logs)?;
        if folders.len() < 2 {
            return Ok(plan);
        }
        let untold = keep_storyline(&mut plan.lists, logs);
        plan.files = match &mut plan.lists[..] {
            [first, second] if first.iter().chain(&*second).any(Group::is_saved) => {
                let Joined { main, apart } = join([first, second], leader(folders)?);
                [main].into_iter().chain(apart).collect()
            }
            lists => {
                let mut story = lists.concat();
                story.sort_by_key(|it| (it.place, it.id));
                vec![story]
            }
        };
        for groups in untold {
            plan.files.push(without_copies(groups, &plan.files));
        }
        plan.files.retain(|it| !it.is_empty());
        Ok(plan)
    }
}

/// Which of two `folders` was on air first. A takeover signs a higher run, whatever the clocks say.
fn leader(folders: &[Folder]) -> Result<usize> {
    let stream = link_file::read(&folders[0].path)?.stream;
    let first_run = |it: &Folder| runs_by_segment(&it.path, &stream).iter().find_map(|it| it.1);
    let [one, other] = [&folders[0], &folders[1]].map(first_run);
    Ok(usize::from((other.is_none(), other) < (one.is_none(), one)))
}
