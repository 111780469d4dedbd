//! Chooses the groups that a whole export would have.

use std::collections::BTreeSet;

use crate::log::Logs;
use anyhow::Result;

use super::cuts::cut_at_filled_holes;
use super::delays::undo_delays;
use super::folder::{Folder, Role};
use super::folder_reader::{Choice, TRY_THE_LOG};
use super::gaps::holes;
use super::hls_input::{NOT_RECORDED, NOT_SAVED_HERE};
use super::index::{Group, index, subset};
use super::join::{Joined, join};
use super::loans::Loans;
use super::resends::{date_as_made, date_by_copies, mark_undated, without_resends};
use super::runs::loser;
use super::saved_terms::SavedTerms;
use super::sequels::{lend, loose_ends};
use super::slice::Take;
use super::story::keep_storyline;
use super::twins::{MAX_LAG, without_copies};
use super::unsaved_runs;

/// So many groups on each side of what only the log has show where that goes.
const ANCHORS: usize = 2;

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
    /// The notes name pictures that were saved, and cannot be exported.
    pub omits_pictures: bool,
}

impl Plan {
    /// The `folders` may be lent the ends of each other's groups.
    pub fn joined(folders: &mut [Folder], choice: Choice) -> Result<Self> {
        let plan = Self::of(folders, choice)?;
        let ends = loose_ends(&plan.lists);
        let (Choice::Input(input, _) | Choice::Rendition(input)) = choice;
        if !lend(folders, input, &ends)? {
            return Ok(plan);
        }
        let mended = Self::of(folders, choice)?;
        // A slate has equal bytes at many places, so a loan must lead to an equal keyframe too.
        if loose_ends(&mended.lists).len() < ends.len() {
            return Ok(mended);
        }
        folders.iter_mut().for_each(|it| it.loans = Loans::default());
        Ok(plan)
    }

    /// Each of the `folders` has a file to itself.
    pub fn apart(folders: &[Folder], choice: Choice, logs: &mut Logs) -> Result<Self> {
        let mut plan = Self::default();
        let are_named = folders.iter().all(|it| it.has_input);
        let is_lone = folders.iter().all(|it| it.path == folders[0].path)
            && folders.len() > 1
            && folders[0].has_input;
        for (nth, folder) in folders.iter().enumerate() {
            let mut unused = Logs::default();
            let logs =
                if matches!(folder.role, Role::Loser { .. }) { &mut unused } else { &mut *logs };
            let (groups, own) = index(folder, nth, choice, logs)?;
            plan.short_takes.extend(own.short_takes);
            plan.omits_pictures |= own.omits_pictures;
            let emptiness = (groups.is_empty() && are_named).then(|| "It has no video.".into());
            let losses = own
                .notes
                .losses
                .into_iter()
                .chain(emptiness)
                .filter(|_| folder.role == Role::Recording);
            let name = if is_lone { String::new() } else { format!("{}: ", folder.path.display()) };
            plan.notes.extend(losses.map(|loss| format!("{name}{loss}")));
            let mut groups = without_resends(groups);
            mark_undated(&mut groups);
            if folder.has_resends {
                date_as_made(&mut groups);
            }
            plan.lists.push(groups);
        }
        date_by_copies(&mut plan.lists);
        undo_delays(&mut plan.lists);
        plan.notes.dedup();
        if folders.iter().filter(|it| it.has_input).count() > 1 {
            plan.notes.iter_mut().for_each(|it| *it = it.replace(NOT_RECORDED, NOT_SAVED_HERE));
        }
        plan.files = Vec::from_iter(plan.lists.iter().filter(|it| !it.is_empty()).cloned());
        Ok(plan)
    }

    fn of(folders: &[Folder], choice: Choice) -> Result<Self> {
        let mut logs = Logs::default();
        let mut plan = Self::apart(folders, choice, &mut logs)?;
        let recorded = folders.partition_point(|it| it.role == Role::Recording);
        let told = folders.partition_point(|it| !matches!(it.role, Role::Loser { .. }));
        let mut untold = vec![Vec::new(); told];
        if told > 1 {
            untold = keep_storyline(&mut plan.lists[..told], logs);
        }
        plan.files = match plan.lists.iter().flatten().any(Group::is_saved) {
            true => join_all(&mut plan.lists[..recorded], folders),
            false => vec![story(&plan.lists[..recorded])],
        };
        untold.drain(..recorded).for_each(|it| plan.add_file(it));
        if let Some(Role::Filler { is_needed }) = folders.get(recorded).map(|it| it.role) {
            let rest = plan.fill(&story(&plan.lists[recorded..told]));
            let saved = SavedTerms::new(folders, &plan.lists[recorded..told], &plan.files);
            plan.notes.retain(|it| is_still_true(it, &plan.files[0]));
            let has_more = (is_needed || plan.omits_pictures)
                && rest.iter().any(|it| saved.were_remade_as(it));
            plan.notes.extend(has_more.then(|| TRY_THE_LOG.into()));
            let unsaved = without_copies(subset(&rest, |it| !saved.stand_for(it)), &plan.files);
            let rest = unsaved_runs::insert(&mut plan.files[0], &unsaved, &plan.lists[..recorded]);
            for groups in [rest].into_iter().chain(untold) {
                plan.add_file(subset(&groups, |it| !saved.stand_for(it)));
            }
        }
        for (nth, folder) in folders.iter().enumerate() {
            let Role::Loser { first, count } = folder.role else { continue };
            plan.add_file(plan.lists[nth].clone());
            let is_same = plan.files.last().is_some_and(Vec::is_empty);
            let fate =
                if is_same { "The export has all their pictures" } else { "They have other video" };
            plan.notes.push(format!("{}. {fate}.", loser(first, count)));
        }
        plan.files.retain(|it| !it.is_empty());
        plan.files.iter_mut().for_each(|it| cut_at_filled_holes(it));
        Ok(plan)
    }

    /// For those of the `groups` that no file has yet.
    fn add_file(&mut self, groups: Vec<Group>) {
        self.files.push(without_copies(groups, &self.files));
    }

    /// Puts what only the `log` has in the first file, where it follows or leads to the same pictures.
    /// Returns the rest of that.
    fn fill(&mut self, log: &[Group]) -> Vec<Group> {
        let lacking = without_copies(log.to_vec(), &self.files);
        let lacking = BTreeSet::from_iter(lacking.iter().map(|it| it.id));
        let places = (0..log.len()).filter(|&it| lacking.contains(&log[it].id));
        let near =
            places.flat_map(|it| &log[it.saturating_sub(ANCHORS)..log.len().min(it + ANCHORS + 1)]);
        let near = BTreeSet::from_iter(near.map(|it| it.id));
        let mut wanted = subset(log, |it| near.contains(&it.id));
        let Joined { main, apart: [displaced, rest] } = join([&mut self.files[0], &mut wanted], 0);
        // The log runs on through a skip that viewers saw, and must not push the saved video out.
        if !without_copies(displaced, std::slice::from_ref(&main)).is_empty() {
            return subset(log, |it| lacking.contains(&it.id));
        }
        // The log runs on through a change of encoder, whose input has a file of its own.
        let is_spare =
            |it: &Group| near.contains(&it.id) && !lacking.contains(&it.id) && it.twins.is_empty();
        self.files[0] = subset(&main, |it| !is_spare(it));
        subset(&rest, |it| lacking.contains(&it.id))
    }
}

/// Whether a `note` holds once the `main` file has been filled from the log. A hole that is left may be of video
/// that is shown more than once, which the log can have unnoticed.
fn is_still_true(note: &str, main: &[Group]) -> bool {
    !note.ends_with(TRY_THE_LOG) || !holes(main).is_empty()
}

/// Logged groups, in the order of their places.
fn story(lists: &[Vec<Group>]) -> Vec<Group> {
    let mut story = lists.concat();
    story.sort_by_key(|it| it.place);
    story
}

/// Joins each of the `lists` to those before it. Returns that join, and then what it could not take.
fn join_all(lists: &mut [Vec<Group>], folders: &[Folder]) -> Vec<Vec<Group>> {
    // A takeover signs a higher term, whatever the clocks say.
    let rank = |nth: usize| (folders[nth].terms.is_empty(), folders[nth].terms.first());
    let (mut main, mut apart) = (None::<Vec<Group>>, Vec::new());
    for nth in 1..lists.len() {
        let (earlier, later) = lists.split_at_mut(nth);
        let leader = usize::from((0..nth).all(|it| rank(nth) < rank(it)));
        let joined = join([main.as_mut().unwrap_or(&mut earlier[0]), &mut later[0]], leader);
        // What one join could not place, a later folder may have had too.
        let placed = std::slice::from_ref(&joined.main);
        apart =
            apart.into_iter().map(|it| without_copies(it, placed)).chain(joined.apart).collect();
        main = Some(joined.main);
    }
    let mut files =
        Vec::from_iter([main.unwrap_or_else(|| lists[0].clone())].into_iter().chain(apart));
    // A later folder may have tied the first file to one that shared no keyframe with it.
    while lists.len() > 2 && lists.iter().any(|it| join_again(&mut files, it)) {}
    files
}

/// Offers the first of the `files` one folder's `groups` again. Returns whether it took any from the other files.
fn join_again(files: &mut [Vec<Group>], groups: &[Group]) -> bool {
    let [first, others @ ..] = files else { return false };
    let name = |it: &Group| (it.folder, it.id);
    let apart = BTreeSet::from_iter(others.iter().flatten().map(name));
    if !groups.iter().any(|it| apart.contains(&name(it))) {
        return false;
    }
    let Joined { main, apart: [displaced, _] } =
        join([&mut first.clone(), &mut groups.to_vec()], 0);
    let placed = BTreeSet::from_iter(main.iter().map(name));
    // A folder is read once, so its own order must hold.
    let own = main.iter().filter(|it| it.folder == groups[0].folder).map(name);
    let is_in_order = own.eq(groups.iter().map(name).filter(|it| placed.contains(it)));
    // A group that had a hole goes on with the pictures of a later one.
    let is_in_main = |group: &Group| {
        let near = main.iter().filter(|it| {
            (group.start - MAX_LAG..group.end + group.longest_wait.1 + MAX_LAG).contains(&it.start)
        });
        let pictures = BTreeSet::from_iter(near.flat_map(|it| &it.pictures));
        group.hole.is_some()
            && !group.twins.is_empty()
            && group.pictures.iter().all(|it| pictures.contains(it))
    };
    let displaced = subset(&displaced, |it| !is_in_main(it));
    let main = [main];
    if placed.is_disjoint(&apart) || !is_in_order || !without_copies(displaced, &main).is_empty() {
        return false;
    }
    for file in others {
        *file = without_copies(subset(file, |it| !placed.contains(&name(it))), &main);
    }
    [*first] = main;
    true
}

#[cfg(test)]
mod tests {
    use super::super::join::tests::take;
    use super::*;

    #[test]
    fn an_export_points_to_the_log_for_as_long_as_it_has_a_hole() {
        let holed = [0..6, 8..30].map(|it| take(0, it, 0, |it| it)).concat();
        assert!(is_still_true(TRY_THE_LOG, &holed));
        assert!(!is_still_true(TRY_THE_LOG, &take(0, 0..30, 0, |it| it)));
    }
}
