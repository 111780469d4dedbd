//! Sorts what the named data folders hold into the sources of an export. See journal 4702.
//!
//! Input is known by its sessions and offsets, and generations by their numbers. So either folder of a pair
//! gives the same sources as both do, and nothing is read twice for being in two places.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};

use crate::log::input::Cover;
use crate::log::{Finding, Generations, Held, copies_in, generation_folders, runs_by_segment};
use anyhow::Result;
use swarmcast_proto::{Epoch, GenerationNumber, StreamKey, TimeDelta};

use super::folder::{Folder, LoggedRun, Role};
use super::folder_reader::{Choice, FLAWED, TRY_THE_LOG};
use super::lost_runs;
use super::runs::deletion;
use super::survey::Survey;

/// A crash leaves the note of how far the input is saved no further behind the log than this.
const USUAL_LAG: TimeDelta = TimeDelta::millis(1_500);
const ONLY_IN_THE_LOG: &str =
    "Any --subtitles are in the log only: export that with --rendition 0.";

/// Each folder of saved input in the folders `data`: those themselves, and then their copies.
pub fn inputs_in(data: &[PathBuf]) -> Vec<PathBuf> {
    data.iter().cloned().chain(data.iter().flat_map(|it| copies_in(it))).collect()
}

/// In the order of their roles, and never none.
pub fn sources(data: &[PathBuf], stream: &StreamKey, choice: Choice) -> Result<Vec<Folder>> {
    let (Choice::Input(rendition, _) | Choice::Rendition(rendition)) = choice;
    let mut sorter = Sorter {
        stream,
        rendition,
        log: Generations::default(),
        inputs: Vec::new(),
        notes: BTreeSet::new(),
    };
    let surveys = match choice {
        Choice::Input(..) => {
            inputs_in(data).iter().map(|it| Survey::of(it)).collect::<Result<_>>()?
        }
        Choice::Rendition(_) => Vec::new(),
    };
    for (nth, path) in inputs_in(data).iter().enumerate() {
        let survey = surveys.get(nth).filter(|it| nth < data.len() || it.has(rendition));
        let mut input = sorter.input(path, survey);
        input.folder.has_input = survey.is_some() && !is_copy(nth, &surveys);
        input.folder.has_resends = survey.is_some_and(|it| it.has_resends(&surveys));
        if nth < data.len() && !is_paired(path) {
            sorter.add_own_log(&mut input, survey)?;
        }
        // Copies from several of an origin's disks come in any order, so only the join can place them.
        let lanes = survey.filter(|_| nth >= data.len()).map(|it| it.layout.lanes(rendition));
        let mut lanes = lanes.into_iter().filter(|it| it.len() > 1).flatten();
        input.folder.lane = lanes.next();
        let others = Vec::from_iter(lanes.map(|lane| Input {
            folder: input.folder.with_lane(Some(lane)),
            covered: BTreeMap::new(),
            has_own_log: false,
            lacks_some: false,
        }));
        sorter.inputs.extend([input].into_iter().chain(others));
    }
    let role = match surveys.iter().any(|it| it.has(rendition)) {
        true => Role::Filler {
            is_needed: surveys.iter().any(Survey::may_lack_some)
                || sorter.inputs.iter().any(|it| it.lacks_some),
        },
        false => Role::Recording,
    };
    let losses = sorter.add_shared_logs(data, role)?;
    Ok(sorter.finish(&data[0], role, losses))
}

/// Whether another of the `surveys` has all of the `nth`, and either has more or comes first.
fn is_copy(nth: usize, surveys: &[Survey]) -> bool {
    let (own, mut others) = (&surveys[nth], surveys.iter().enumerate());
    !own.is_empty() && others.any(|(rank, it)| it.holds(own) && (rank < nth || !own.holds(it)))
}

/// Whether its log may have the other origin's generations, which are no part of its own input's story.
fn is_paired(data: &Path) -> bool {
    ["log/followed", "backfill", "copies"].iter().any(|it| data.join(it).exists())
}

struct Sorter<'a> {
    stream: &'a StreamKey,
    rendition: u8,
    log: Generations,
    inputs: Vec<Input>,
    /// What may be missing from a log that only fills.
    notes: BTreeSet<String>,
}

struct Input {
    folder: Folder,
    /// The terms that were made from it, each with the signed time up to which that is certain.
    covered: BTreeMap<Epoch, TimeDelta>,
    /// Its folder's log is all its own origin's, so the rest of that goes between its sessions.
    has_own_log: bool,
    /// The terms that were made from it may have video that it lacks, so they are offered to fill that.
    lacks_some: bool,
}

impl Sorter<'_> {
    /// With no `survey`, its saved input is not wanted.
    fn input(&self, path: &Path, survey: Option<&Survey>) -> Input {
        let (mut folder, mut covered) = (Folder::new(path, Role::Recording), BTreeMap::new());
        let runs =
            Vec::from_iter(runs_by_segment(path, self.stream).into_iter().filter_map(|it| it.1));
        let covers = Cover::with_input_in(path, &runs)
            .into_iter()
            .map(|it| (it.run, it.until, it.is_partial));
        if let Some(survey) = survey {
            for (term, until, is_partial) in
                covers.chain(survey.terms().map(|it| (it.run, TimeDelta::ZERO, it.is_partial)))
            {
                if !(is_partial && survey.lacks_in(term, self.rendition)) {
                    covered.entry(term).and_modify(|it| *it = until.max(*it)).or_insert(until);
                    folder.losses.extend(is_partial.then(|| ONLY_IN_THE_LOG.into()));
                }
            }
        }
        folder.terms.extend(covered.keys().chain(runs.iter().filter(|_| !is_paired(path))));
        Input { folder, covered, has_own_log: false, lacks_some: false }
    }

    /// Takes in the part of a lone origin's log whose input is not here, or all of it if that may fill a hole.
    fn add_own_log(&mut self, input: &mut Input, survey: Option<&Survey>) -> Result<()> {
        let Input { folder: Folder { path, losses, .. }, covered, has_own_log, lacks_some } = input;
        let (segments, [log, ..]) = (runs_by_segment(path, self.stream), generation_folders(path));
        for stretch in uncovered(&segments, covered) {
            losses.extend(self.log.add(&log, self.stream, stretch)?.iter().filter_map(loss));
        }
        if !losses.contains(FLAWED) && lost_runs::has_lost_segments(path, self.stream) {
            losses.insert(lost_runs::MAY_BE_LOST.into());
        }
        // An origin that dies while its disk is holding the input up leaves more in its log.
        // The end of the broadcast is no video, and may be signed long after that.
        let goes_on = covered.iter().any(|(&term, &until)| {
            let mut end = Generations::default();
            if let Some(&(last, _)) = segments.iter().rfind(|it| it.1 == Some(term)) {
                let _ = end.add(&log, self.stream, last..last + 1);
            }
            end.manifests()
                .any(|it| it.term().run() == term && !it.last && it.time > until + USUAL_LAG)
        });
        // Segments of HLS are placed by their playlists, which the log has not.
        *lacks_some = survey
            .is_some_and(|it| !it.has_segments && (it.has_loss || (goes_on && it.may_lack_some())));
        losses.extend(goes_on.then(|| TRY_THE_LOG.into()));
        for &(number, run) in segments.iter().filter(|_| *lacks_some) {
            if run.is_some_and(|it| covered.contains_key(&it)) {
                // A failing disk under it must not cost the saved input its export.
                let _ = self.log.add(&log, self.stream, number..number + 1);
            }
        }
        *has_own_log = true;
        Ok(())
    }

    /// Takes in all other generations. Returns what they are known to lack.
    fn add_shared_logs(&mut self, data: &[PathBuf], role: Role) -> Result<BTreeSet<String>> {
        let mut losses = BTreeSet::new();
        let saved =
            BTreeSet::from_iter(self.inputs.iter().flat_map(|it| it.covered.keys().copied()));
        for (path, input) in data.iter().zip(&self.inputs) {
            for folder in &generation_folders(path)[input.has_own_log.into()..] {
                if role == Role::Recording {
                    losses.extend(
                        self.log.add(folder, self.stream, 0..u64::MAX)?.iter().filter_map(loss),
                    );
                } else if !lost_runs::add_all(&mut self.log, [path, folder], self.stream, &saved) {
                    self.notes.insert(lost_runs::MAY_BE_LOST.into());
                }
            }
        }
        Ok(losses)
    }

    fn finish(mut self, data: &Path, role: Role, losses: BTreeSet<String>) -> Vec<Folder> {
        // An origin signs one epoch at a time, so those that it began can be read in one pass. But one that the
        // other has gone on with may overlap the next, which then begins another pass.
        let (mut shared, mut passes) = (BTreeMap::new(), [0; 2]);
        for mut generations in self.log.chain(self.rendition) {
            let (name, file) =
                (generations[0].manifest.id.epoch.run(), generations[0].file.clone());
            let is_owner =
                |it: &&mut Input| it.has_own_log && file.starts_with(it.folder.path.join("log"));
            if let Some(Input { folder, covered, lacks_some, .. }) =
                self.inputs.iter_mut().find(is_owner)
            {
                let is_uncovered = |it: &Held| !covered.contains_key(&it.manifest.term().run());
                let own;
                (own, generations) = generations.into_iter().partition::<Vec<_>, _>(is_uncovered);
                add_run(
                    folder,
                    LoggedRun { name, segment: own.first().map(|it| it.segment), generations: own },
                );
                if !*lacks_some || generations.is_empty() {
                    continue;
                }
            }
            let side = usize::from(name.is_standby());
            let new = || Folder { losses: losses.clone(), ..Folder::new(data, role) };
            let folder = shared.entry((side, passes[side])).or_insert_with(new);
            passes[side] += usize::from(
                generations.iter().any(|it| it.manifest.term().is_standby() != name.is_standby()),
            );
            add_run(folder, LoggedRun { name, segment: None, generations });
        }
        let mut folders = Vec::from_iter(self.inputs.into_iter().map(|it| it.folder));
        folders.iter_mut().for_each(put_log_in_turn);
        folders.retain(|it| it.has_input || !it.log.is_empty());
        folders.extend(shared.into_values());
        folders.extend(self.log.losers(self.rendition).map(|(stretch, generations)| {
            let log = vec![LoggedRun { name: stretch.term.run(), segment: None, generations }];
            let first = GenerationNumber { term: stretch.term, seq: stretch.seqs.start };
            Folder { log, ..Folder::new(data, Role::Loser { first, count: stretch.seqs.len() }) }
        }));
        if folders.is_empty() {
            folders.push(Folder::new(data, Role::Recording));
        }
        folders[0].losses.extend(self.notes);
        folders
    }
}

fn add_run(folder: &mut Folder, run: LoggedRun) {
    let has_gap = run.generations.windows(2).any(|it| !it[1].manifest.follows(&it[0].manifest));
    if has_gap && folder.role == Role::Recording && folder.losses.is_empty() {
        folder.losses.insert(FLAWED.into());
    }
    folder.log.push(run);
}

/// A lone origin's runs came in the order of their segments, even if one could not read the last's number.
/// Those whose input `--retain` has deleted come before all that is left of that.
fn put_log_in_turn(Folder { path, log, .. }: &mut Folder) {
    log.sort_by_key(|it| it.segment);
    let older = Cover::runs_before_input_in(path);
    let count = log.iter().rposition(|it| older.contains(&it.name)).map_or(0, |it| it + 1);
    log[..count].iter_mut().for_each(|it| it.segment = None);
}

/// The stretches of the log that are not `covered`. A segment whose start cannot be read may be of any run.
fn uncovered(
    segments: &[(u64, Option<Epoch>)],
    covered: &BTreeMap<Epoch, TimeDelta>,
) -> Vec<Range<u64>> {
    let (mut stretches, mut start) = (Vec::new(), Some(0));
    for &(number, run) in segments {
        match run.map(|run| covered.contains_key(&run)) {
            Some(true) => stretches.extend(start.take().map(|start| start..number)),
            Some(false) | None => _ = start.get_or_insert(number),
        }
    }
    // A copy of the saved input needs no log beside it.
    stretches.extend(
        start.filter(|_| !segments.is_empty() || covered.is_empty()).map(|it| it..u64::MAX),
    );
    stretches
}

fn loss(finding: &Finding) -> Option<String> {
    deletion(finding, "log").or(matches!(finding, Finding::Flawed { .. }).then(|| FLAWED.into()))
}
