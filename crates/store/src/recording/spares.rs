//! Encoders in reserve. They are mostly the same match again, so only what lies beside a hole is exported
//! unasked. See journal 4152.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

use crate::log::Logs;
use crate::log::input::Session;
use anyhow::Result;
use swarmcast_proto::{Instant, TimeDelta};

use super::folder::Folder;
use super::folder_reader::Choice;
use super::gaps::{holes, prompt_spans};
use super::index::{Group, GroupId, subset};
use super::lanes::lanes;
use super::plan::Plan;
use super::resends::LONGEST_RESEND;
use super::twins::{MAX_LAG, without_copies};

/// A reserve's dates agree with the saved input's within this.
const SLACK: TimeDelta = TimeDelta::millis(300);

/// The lanes of one source's reserves.
pub struct Spares {
    pub folders: Vec<Folder>,
    /// Which of the sources has them.
    owner: usize,
}

impl Spares {
    /// Those of each of the `sources` that has any for this `input`.
    pub fn all_of(sources: &[Folder], input: u8) -> Result<Vec<Self>> {
        let mut all = Vec::new();
        for (owner, Folder { path, .. }) in sources.iter().enumerate().filter(|it| it.1.has_input) {
            if sources[..owner].iter().all(|it| !it.has_input || it.path != *path) {
                all.push(Self { folders: lanes_of(path, input)?, owner });
            }
        }
        all.retain(|it| !it.folders.is_empty());
        Ok(all)
    }

    /// What their files are called, after the name of the export.
    pub fn name(&self) -> &'static str {
        if self.owner == 0 { "off-air" } else { "off-air-other" }
    }

    /// Its `files` are what they have near a hole, and the `recording` has not.
    pub fn beside_holes(&self, recording: &Plan, choice: Choice) -> Result<Plan> {
        let mut plan = Plan::apart(&self.folders, choice, &mut Logs::default())?;
        let (own, main) = (&recording.lists[self.owner], recording.files.first());
        for groups in &mut plan.files {
            let near = near_holes(groups, own, main.unwrap_or(own));
            let lacking = without_copies(std::mem::take(groups), &recording.files);
            *groups = subset(&lacking, |it| near.contains(&it.id));
        }
        plan.files.retain(|it| !it.is_empty());
        Ok(plan)
    }
}

fn lanes_of(data: &Path, input: u8) -> Result<Vec<Folder>> {
    Ok(lanes(data, input | Session::OFF_AIR)?
        .into_iter()
        .map(|it| Folder::of_lane(data, it))
        .collect())
}

/// The `spare` groups that came during a hole of both their `own` folder and the `main` file, with those
/// around them, since another encoder's delay is not known.
fn near_holes(spare: &[Group], own: &[Group], main: &[Group]) -> BTreeSet<GroupId> {
    let [own_holes, main_holes] = [own, main].map(|groups| {
        // What has no date cannot show that any time is whole.
        let groups = &subset(groups, |it| !it.is_undated);
        let spans = prompt_spans(groups);
        let start = spans.iter().map(|it| it.start - SLACK).min().unwrap_or(Instant::NEVER);
        let end = spans.last().map_or(Instant::ZERO, |it| it.end + SLACK);
        let within = holes(groups).into_iter().map(|it| it.start - SLACK..it.end + SLACK);
        Vec::from_iter(within.chain([Instant::ZERO..start, end..Instant::NEVER]))
    });
    // The join may have moved their folder to the other's clock.
    let spans = Vec::from_iter(spare.iter().zip(prompt_spans(spare)).map(|(group, span)| {
        let nearest = own.iter().min_by_key(|it| (it.id.came - group.id.came).as_micros().abs());
        let moved = nearest.map_or(TimeDelta::ZERO, |it| it.moved_back);
        let doubt = if group.is_undated { LONGEST_RESEND } else { TimeDelta::ZERO };
        span.start - moved - doubt..span.end - moved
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
    use super::super::resends::{date_as_made, mark_undated};
    use super::*;

    /// Which of a reserve's groups of 2 s are exported, if it sent the first `count`.
    fn wanted(count: u32, own: &[Group], main: &[Group]) -> Vec<u32> {
        let reserve = take(0, 0..count, 0, |it| it + 100);
        near_holes(&reserve, own, main).iter().map(|it| it.nth).collect()
    }

    #[test]
    fn a_reserve_is_wanted_only_around_a_hole_that_the_other_folder_does_not_fill() {
        let whole = take(0, 0..60, 0, |it| it);
        let broken = [take(0, 0..30, 0, |it| it), take(0, 32..60, 0, |it| it)].concat();
        assert_eq!(wanted(60, &whole, &whole), [0; 0]);
        assert_eq!(wanted(60, &broken, &whole), [0; 0]);
        assert_eq!(wanted(60, &broken, &broken), Vec::from_iter(24..38));
    }

    /// These `groups` come at once, `late_s` after the last of them has ended.
    fn hold_back(groups: &mut [Group], late_s: i64) {
        let came = groups[groups.len() - 1].end + TimeDelta::secs(late_s);
        groups.iter_mut().for_each(|it| (it.id.came, it.start, it.end) = (came, came, came));
    }

    #[test]
    fn a_reserve_is_wanted_around_a_hole_though_it_or_the_input_was_sent_late() {
        for (own_late, spare_late) in [(20..30, 20..40), (0..30, 20..40), (20..30, 0..34)] {
            let mut own = [take(0, 0..30, 0, |it| it), take(0, 40..60, 0, |it| it)].concat();
            let mut spare = take(0, 0..spare_late.end as u32, 0, |it| it + 100);
            hold_back(&mut own[own_late], 20);
            hold_back(&mut spare[spare_late.clone()], 80 - 2 * spare_late.end as i64);
            mark_undated(&mut own);
            date_as_made(&mut own);
            mark_undated(&mut spare);
            let wanted = near_holes(&spare, &own, &own);
            assert!(spare[29..].iter().all(|it| wanted.contains(&it.id)), "{spare_late:?}");
        }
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
