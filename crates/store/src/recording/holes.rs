//! Finds where a take lacks some of the match though its connection stayed open, as when an encoder's
//! source is lost. The other folder may have that. See journal 1864.

use swarmcast_media::{MediaTime, Part, PictureTime};
use swarmcast_proto::{Instant, TimeDelta};

use super::index::Group;

/// A shorter wait is a network's jitter, and not worth a change of encoder.
pub const LEAST_HOLE: TimeDelta = TimeDelta::secs(1);
pub const LEAST_JUMP_TICKS: i64 = 90_000;
/// Video that was only held up has made up half of its delay within this many groups.
const GROUPS_TO_CATCH_UP: usize = 30;
/// Or its take has ended while it was still doing so, which shows within this many of the last.
const GROUPS_TO_GAIN: usize = 3;

/// Follows the timestamps of a folder's pictures.
#[derive(Default)]
pub struct Pace {
    last: Option<MediaTime>,
    last_step: Option<i64>,
}

impl Pace {
    /// Slides are far apart too, so a step is judged by the one before.
    pub fn has_jumped(&mut self, part: &Part) -> bool {
        let Some(PictureTime { due, .. }) = PictureTime::first_in(part) else { return false };
        let Some(step) = self.last.replace(due).map(|it| due.ticks_after(it)) else { return false };
        let usual = self.last_step.replace(step).unwrap_or(step);
        step < 0 || step > LEAST_JUMP_TICKS.max(4 * usual)
    }
}

/// Ends each group in which nothing came for a time, unless that time's video came later.
pub fn open_holes(groups: &mut [Group]) {
    for nth in 0..groups.len() {
        let (group, later) = groups[nth..].split_first_mut().expect("it is that long");
        group.longest_wait = wait_by_timestamps(group).unwrap_or(group.longest_wait);
        let (since, wait) = group.longest_wait;
        if group.is_saved()
            && group.is_closed
            && wait > LEAST_HOLE
            && (group.has_jump || !was_held_up(group, later))
        {
            (group.end, group.is_closed) = (since, false);
        }
    }
}

/// A chunk of MP4 lasts until the next picture, however late, and so hides the wait for that.
fn wait_by_timestamps(group: &Group) -> Option<(Instant, TimeDelta)> {
    let hole = group.hole.filter(|_| group.longest_wait.1 <= LEAST_HOLE && group.is_closed)?;
    let (ends, usual) =
        (hole.ends?, hole.begins.scaled(1.0 / (hole.pictures as f64 - 1.0).max(1.0)));
    let is_slide = hole.pictures == 1 || ends - hole.begins < usual * 4;
    let was_waited_for =
        group.end - group.start >= ends - LEAST_HOLE.min((ends - hole.begins).scaled(0.5));
    (was_waited_for && !is_slide).then_some((group.start + hole.begins, ends - hole.begins))
}

/// Whether what follows the longest wait in `group` is a backlog. If one is cut short, the loss is at its end.
fn was_held_up(group: &Group, later: &[Group]) -> bool {
    let (_, wait) = group.longest_wait;
    let same_take = later.iter().take_while(|it| it.id.take == group.id.take);
    let mut played = group.length;
    let delays = same_take.take(GROUPS_TO_CATCH_UP).map(|it| {
        played += it.length;
        it.end - group.start - played
    });
    let delays = Vec::from_iter(std::iter::once(wait).chain(delays));
    let last = delays.len() - 1;
    let last_gain = delays[last.saturating_sub(GROUPS_TO_GAIN)] - delays[last];
    delays.iter().any(|&it| it + it <= wait)
        || (last < GROUPS_TO_CATCH_UP && last_gain > LEAST_HOLE)
}
