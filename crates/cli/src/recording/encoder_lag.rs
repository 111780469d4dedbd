//! Lines two encoders' recordings up by the sizes of their pictures, as the origins do live.
//! See journal 1878.

use swarmcast_media::{Container, FrameSizeReader, Part, PictureReader};
use swarmcast_proto::{Instant, TimeDelta, lag_by_sizes};

use super::index::{Changeover, Group};

/// A lag is found if it is within about this much of what the clocks say.
pub const REACH: TimeDelta = TimeDelta::secs(15);
/// The end of a take may be a quiet scene, so this many places are tried, each a reach before the last.
const TRIES: i64 = 8;
/// A search needs no more pictures than this.
pub const MOST_PICTURES: usize = 1_024;
/// With fewer pictures in common by the clocks, the search cannot try the clocks' own answer, and may find a replay.
const LEAST_IN_COMMON: usize = 150;

/// Follows one take.
#[derive(Default)]
pub struct SizeReader {
    chunks: FrameSizeReader,
    packets: PictureReader,
}

impl SizeReader {
    /// The size of each picture that `part` completes, or `None` for a keyframe.
    pub fn push(&mut self, part: &Part) -> Vec<Option<usize>> {
        match part.container() {
            Container::Mp4 => self.chunks.push(part),
            Container::Ts => self.packets.push(&part.bytes).iter().map(|it| it.size).collect(),
        }
    }
}

/// How much later the `other` groups are dated than the same moments near the end of a `take`.
pub fn lag_at_end(take: &[Group], other: &[Group]) -> Option<TimeDelta> {
    let last = &take[take.len() - 1];
    match last.changeover {
        Some(Changeover::LinedUp(id, after)) => {
            return other.iter().find(|it| it.id == id).map(|next| next.start - last.start - after);
        }
        Some(Changeover::Unsure) => return None,
        None => {}
    }
    let ends = (0..TRIES).map(|nth| last.end - REACH * nth);
    ends.take_while(|&end| end > take[0].start).find_map(|end| {
        let [ours, theirs] = [sizes_until(take, end), sizes_until(other, end + REACH)];
        let since = ours.first()?.0;
        let in_common = theirs.iter().filter(|it| (since..end).contains(&it.0)).count();
        let lag = lag_by_sizes(theirs.into_iter(), ours.into_iter())?;
        (lag <= TimeDelta::ZERO || in_common >= LEAST_IN_COMMON).then_some(lag)
    })
}

fn sizes_until(groups: &[Group], end: Instant) -> Vec<(Instant, Option<usize>)> {
    let begun = &groups[..groups.iter().take_while(|it| it.start <= end).count()];
    let latest = begun.iter().rev().flat_map(|group| {
        group.sizes.iter().rev().map(|&(after, size)| (group.start + after, size))
    });
    let mut sizes = Vec::from_iter(latest.take(MOST_PICTURES));
    sizes.reverse();
    sizes
}
