//! For tests: notes, at each step on real folders, the names that a crash could leave in them.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

pub type Names = BTreeSet<PathBuf>;

pub struct Watch {
    /// The log's and the input's, each with its durable names.
    pub folders: [(PathBuf, Names); 2],
    pub outcomes: BTreeSet<Names>,
}

thread_local!(pub static WATCH: RefCell<Option<Watch>> = const { RefCell::new(None) });

pub fn names_in(folder: &Path) -> Names {
    fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path()).collect()
}

/// A segment is about to be deleted, or the names in a folder to be `synced`.
pub fn before_step(synced: Option<&Path>) {
    WATCH.with_borrow_mut(|watch| {
        let Some(Watch { folders, outcomes }) = watch else { return };
        // What is not synced may be kept or lost, or its deletions may be kept without their notes.
        let [logs, inputs] = folders.each_ref().map(|(folder, durable)| {
            let present = names_in(folder);
            let stays = |it: &&PathBuf| {
                present.contains(*it) || it.extension().is_some_and(|it| it == "trimmed")
            };
            [durable.iter().filter(stays).cloned().collect(), durable.clone(), present]
        });
        outcomes.extend(logs.iter().flat_map(|log| inputs.iter().map(move |input| log | input)));
        for (folder, durable) in folders.iter_mut().filter(|it| Some(&*it.0) == synced) {
            *durable = names_in(folder);
        }
    });
}
