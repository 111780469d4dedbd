//! What a data folder has besides its recording: encoders in reserve, and copies of the other origin's
//! log. Each is mostly the same match again, so only what lies beside a hole is exported unasked.
//! See journal 4152.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use swarmcast_proto::{Instant, StreamKey, TimeDelta};
use swarmcast_server::log::input::{InputFinding, Session, replay_input};
use swarmcast_server::log::{CopiedRun, Logs, runs_by_segment};

use super::folder_reader::Choice;
use super::gaps::{holes, prompt_spans};
use super::index::{Group, GroupId, subset};
use super::lanes::lanes;
use super::plan::Plan;
use super::sequels::Folder;
use super::twins::{MAX_LAG, without_copies};

/// What an export reads.
pub struct Sources {
    pub folders: Vec<Folder>,
    pub spares: Vec<Spares>,
}

/// The lanes of one data folder's reserves, or its copied runs.
pub struct Spares {
    pub kind: Kind,
    pub folders: Vec<Folder>,
    /// Which of the folders that were named has them.
    owner: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Reserves,
    Copies,
}

impl Sources {
    /// Copied runs are the recording itself if no saved input is to be read.
    pub fn of(data: &[PathBuf], stream: &StreamKey, choice: Choice) -> Result<Self> {
        let mut folders = Vec::from_iter(data.iter().map(|it| Folder::new(it, None)));
        let mut spares = Vec::new();
        if let Choice::Input(input, _) = choice {
            for (owner, path) in data.iter().enumerate() {
                let lanes = lanes(path, input | Session::OFF_AIR)?.into_iter();
                let folders = lanes.map(|it| Folder::of_lane(path, it)).collect();
                spares.push(Spares { kind: Kind::Reserves, folders, owner });
            }
            if input >= Session::OFF_AIR {
                return Ok(Self {
                    folders: spares.drain(..).flat_map(|it| it.folders).collect(),
                    spares,
                });
            }
        }
        let reads_input =
            matches!(choice, Choice::Input(..)) && data.iter().any(|it| has_input(it));
        let logged = data.iter().flat_map(|it| runs_by_segment(it, stream)).filter_map(|it| it.1);
        let logged = BTreeSet::from_iter(logged);
        for (owner, path) in data.iter().enumerate() {
            let (copied, folder) = (CopiedRun::all_in(path), |run| Folder::new(path, Some(run)));
            if !reads_input {
                folders.extend(copied?.0.into_iter().map(folder));
                continue;
            }
            // A failing disk under the copies must not cost the saved input its export.
            let others =
                copied.unwrap_or_default().0.into_iter().filter(|it| !logged.contains(&it.run));
            spares.push(Spares {
                kind: Kind::Copies,
                folders: others.map(folder).collect(),
                owner,
            });
        }
        spares.retain(|it| !it.folders.is_empty());
        Ok(Self { folders, spares })
    }
}

/// Input that cannot be read counts too.
fn has_input(data: &Path) -> bool {
    let stop_at_bytes = |finding| {
        ensure!(!matches!(finding, InputFinding::Intact(it) if !it.bytes().is_empty()));
        Ok(())
    };
    replay_input(data, stop_at_bytes).is_err()
}

impl Spares {
    /// What their files are called, after the name of the export.
    pub fn name(&self) -> String {
        let kind = if self.kind == Kind::Reserves { "off-air" } else { "copied" };
        format!("{kind}{}", if self.owner == 0 { "" } else { "-other" })
    }

    /// Its `lists` are all that they have and the `recording` has not, and its `files` are what of that is
    /// near a hole. Copied runs share a file.
    pub fn beside_holes(&self, recording: &Plan, choice: Choice) -> Result<Plan> {
        let mut plan = Plan::apart(&self.folders, choice, &mut Logs::default())?;
        let (own, main) = (&recording.lists[self.owner], recording.files.first());
        plan.files.clear();
        for groups in &mut plan.lists {
            let near = near_holes(groups, own, main.unwrap_or(own), self.kind.exactness());
            let count = groups.len();
            *groups = without_copies(std::mem::take(groups), &recording.files);
            // The rest of a run that has the same encoder is lacking, whatever the two clocks say.
            let is_lacking = self.kind == Kind::Copies && groups.len() < count;
            plan.files.push(subset(groups, |it| is_lacking || near.contains(&it.id)));
        }
        if self.kind == Kind::Copies {
            plan.files = vec![plan.files.concat()];
        }
        plan.files.retain(|it| !it.is_empty());
        Ok(plan)
    }
}

impl Kind {
    /// Of its dates against the saved input's. Signed ones are of the other origin's clock.
    fn exactness(self) -> TimeDelta {
        if self == Self::Reserves { TimeDelta::millis(300) } else { TimeDelta::secs(4) }
    }

    /// How to get the rest. What their `plan` has beside a hole gets a file if the export `takes_fills`.
    pub fn note(self, plan: &Plan, takes_fills: bool) -> Option<&'static str> {
        Some(match self {
            Self::Reserves if !plan.files.is_empty() && !takes_fills => {
                "An encoder that was not on air may have sent video that this lacks: export that with --off-air."
            }
            Self::Reserves => {
                "All that was saved of encoders in reserve is exported with --off-air."
            }
            Self::Copies if plan.lists.iter().any(|it| !it.is_empty()) => {
                "What was copied from the other origin may have video that the saved input lacks. \
                 All of it is exported with --rendition 0."
            }
            Self::Copies => return None,
        })
    }
}

/// The `spare` groups that came during a hole of both their `own` folder and the `main` file, with those
/// around them, since another encoder's delay is not known.
fn near_holes(
    spare: &[Group],
    own: &[Group],
    main: &[Group],
    slack: TimeDelta,
) -> BTreeSet<GroupId> {
    let [own_holes, main_holes] = [own, main].map(|groups| {
        let spans = prompt_spans(groups);
        let start = spans.iter().map(|it| it.start - slack).min().unwrap_or(Instant::NEVER);
        let end = spans.last().map_or(Instant::ZERO, |it| it.end + slack);
        let within = holes(groups).into_iter().map(|it| it.start - slack..it.end + slack);
        Vec::from_iter(within.chain([Instant::ZERO..start, end..Instant::NEVER]))
    });
    // The join may have moved their folder to the other's clock.
    let spans = Vec::from_iter(spare.iter().zip(prompt_spans(spare)).map(|(group, span)| {
        let nearest = own.iter().min_by_key(|it| (it.id.came - group.id.came).as_micros().abs());
        let moved = nearest.map_or(TimeDelta::ZERO, |it| it.start - it.id.came);
        span.start + moved..span.end + moved
    }));
    let meets = |span: &Range<Instant>, others: &[Range<Instant>]| {
        others.iter().any(|it| it.start < span.end && span.start < it.end)
    };
    let within = spans.iter().filter(|it| meets(it, &own_holes) && meets(it, &main_holes));
    let around = Vec::from_iter(within.map(|it| it.start - MAX_LAG..it.end + MAX_LAG));
    spare.iter().zip(&spans).filter(|(_, span)| meets(span, &around)).map(|(it, _)| it.id).collect()
}

#[cfg(test)]
mod tests {
    use super::super::join::tests::take;
    use super::*;

    /// Which of a reserve's groups of 2 s are exported, if it sent the first `count`.
    fn wanted(count: u32, own: &[Group], main: &[Group]) -> Vec<u32> {
        let reserve = take(0, 0..count, 0, |it| it + 100);
        near_holes(&reserve, own, main, Kind::Reserves.exactness())
            .iter()
            .map(|it| it.nth)
            .collect()
    }

    #[test]
    fn a_reserve_is_wanted_only_around_a_hole_that_the_other_folder_does_not_fill() {
        let whole = take(0, 0..60, 0, |it| it);
        let broken = [take(0, 0..30, 0, |it| it), take(0, 32..60, 0, |it| it)].concat();
        assert_eq!(wanted(60, &whole, &whole), [0; 0]);
        assert_eq!(wanted(60, &broken, &whole), [0; 0]);
        assert_eq!(wanted(60, &broken, &broken), Vec::from_iter(24..38));
    }

    #[test]
    fn a_reserve_that_is_ahead_at_the_end_is_wanted() {
        let mut late = take(0, 0..30, 0, |it| it);
        let since = late[25].start;
        for group in &mut late[25..] {
            [group.start, group.end] = [group.start, group.end].map(|it| since + (it - since) * 2);
        }
        assert_eq!(wanted(35, &late, &late), Vec::from_iter(24..35));
    }

    #[test]
    fn a_reserve_is_wanted_where_the_encoder_on_air_dropped_pictures() {
        let mut own = take(0, 0..60, 0, |it| it);
        own[30].frames -= 10;
        assert!(wanted(60, &own, &own).contains(&30));
    }
}
