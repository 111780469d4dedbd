//! Chooses the groups that a whole export of one folder or two would have.

use anyhow::Result;
use swarmcast_server::log::Logs;

use super::decoded_lag::{decoded_lags, judge_changeovers};
use super::far_lag::far_lag;
use super::folder_reader::Choice;
use super::index::{Group, index};
use super::join::join;
use super::late_ends::date_late_ends;
use super::logged_twins::keep_once;
use super::sequels::Folder;
use super::slice::Take;
use super::story::keep_storyline;
use super::twins::move_back;
use super::unmatched::unmatched;

#[derive(Default)]
pub struct Plan {
    pub groups: Vec<Group>,
    /// Those that were not chosen, though only the clocks say that they are copies.
    pub unmatched: Vec<Group>,
    /// The last group of each take, chosen or not.
    pub ends: Vec<Group>,
    /// What the user should know.
    pub notes: Vec<String>,
    /// The takes that have lost something for no known reason.
    pub short_takes: Vec<Take>,
}

impl Plan {
    pub fn of(folders: &[Folder], choice: Choice) -> Result<Self> {
        let (mut plan, mut lists, mut logs) = (Self::default(), Vec::new(), Logs::default());
        let has_copies = folders.iter().any(|it| it.copied.is_some());
        for (nth, folder) in folders.iter().enumerate() {
            let (groups, own) = index(folder, nth, choice, &mut logs)?;
            plan.short_takes.extend(own.short_takes);
            let emptiness = (groups.is_empty() && !has_copies).then(|| "It has no video.".into());
            let losses = own.notes.losses.into_iter().chain(emptiness);
            plan.notes.extend(losses.map(|loss| format!("{}: {loss}", folder.path.display())));
            let takes = groups.chunk_by(|one, next| one.id.take == next.id.take);
            plan.ends.extend(takes.filter_map(<[Group]>::last).cloned());
            lists.push(groups);
        }
        if folders.len() < 2 {
            return Ok(Self { groups: lists.pop().unwrap_or_default(), ..plan });
        }
        plan.notes.extend(keep_storyline(&mut lists, logs));
        keep_once(&mut lists);
        date_late_ends(&mut lists);
        let mut joined = Self::joined(folders, choice, &mut lists)?;
        if !joined.unmatched.is_empty()
            && let Some(lag) = far_lag(&lists[0], &lists[1])
        {
            move_back(&mut lists[1], lag);
            let moved = Self::joined(folders, choice, &mut lists)?;
            // A wrong clock would explain what was unmatched, and a replay would not.
            if moved.unmatched_frames() < joined.unmatched_frames() {
                joined = moved;
            }
        }
        Ok(Self { groups: joined.groups, unmatched: joined.unmatched, ..plan })
    }

    fn unmatched_frames(&self) -> u32 {
        self.unmatched.iter().map(|it| it.frames).sum()
    }

    fn joined(folders: &[Folder], choice: Choice, lists: &mut [Vec<Group>]) -> Result<Self> {
        lists.iter_mut().flatten().for_each(|it| it.changeover = None);
        let by_clocks = lists.iter().cloned().reduce(join).unwrap_or_default();
        judge_changeovers(folders, choice, lists, &by_clocks)?;
        let groups = lists.iter().cloned().reduce(join).unwrap_or_default();
        let unmatched = unmatched(lists, &groups, |pairs| decoded_lags(folders, choice, pairs))?;
        Ok(Self { groups, unmatched, ..Self::default() })
    }
}
