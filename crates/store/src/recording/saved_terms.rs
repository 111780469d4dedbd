//! Tells which groups of the log an export has no need of, because it has the input that they were made from.

use std::collections::BTreeSet;

use swarmcast_proto::Epoch;

use super::folder::Folder;
use super::index::{Group, GroupId};
use super::slice::Take;

pub struct SavedTerms {
    terms: BTreeSet<Epoch>,
    /// The runs that have the input's own pictures, and not a ladder's.
    unchanged: BTreeSet<Take>,
    /// The groups that have a whole picture which no file has.
    fresh: BTreeSet<GroupId>,
}

impl SavedTerms {
    /// For the lists of the `log`, beside the `files` that have been planned of these `folders`.
    pub fn new(folders: &[Folder], log: &[Vec<Group>], files: &[Vec<Group>]) -> Self {
        let hashes = |is_saved: bool| {
            let groups = files.iter().flatten().filter(|it| it.is_saved() == is_saved);
            let mut hashes = Vec::from_iter(groups.flat_map(|it| &it.pictures).map(|it| it.hash));
            hashes.sort_unstable();
            hashes
        };
        let (saved, logged) = (hashes(true), hashes(false));
        let (mut unchanged, mut fresh) = (BTreeSet::new(), BTreeSet::new());
        // A run of HLS segments has no generation for each group, and its input has more than it does.
        for group in log.iter().flatten().filter(|it| it.generation.is_some()) {
            let whole = group.pictures.len().saturating_sub((!group.is_closed).into());
            let others =
                group.pictures[..whole].iter().filter(|it| saved.binary_search(&it.hash).is_err());
            unchanged.extend((others.clone().count() < whole).then_some(group.id.take));
            fresh.extend(
                others
                    .clone()
                    .any(|it| logged.binary_search(&it.hash).is_err())
                    .then_some(group.id),
            );
        }
        Self { terms: folders.iter().flat_map(|it| &it.terms).copied().collect(), unchanged, fresh }
    }

    /// Whether a logged `group` is their input through a ladder, which may be of a time that the input lacks.
    pub fn were_remade_as(&self, group: &Group) -> bool {
        self.include(group) && !self.unchanged.contains(&group.id.take)
    }

    /// Whether it is that, or is of one of them and has no picture that the files lack.
    pub fn stand_for(&self, group: &Group) -> bool {
        self.were_remade_as(group) || (self.include(group) && !self.fresh.contains(&group.id))
    }

    fn include(&self, group: &Group) -> bool {
        group.sent_as.is_some_and(|it| self.terms.contains(&it))
    }
}
