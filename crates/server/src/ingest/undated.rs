//! One input's parts, from its thread to the origin. They wait here until they have a date.

use std::collections::VecDeque;

use swarmcast_media::Part;
use swarmcast_proto::{Instant, MAX_RENDITIONS};

use super::dating::Dates;
use super::sessions::OVERLAP;

/// Beyond this, the input is made to wait.
const MAX_BYTES: usize = 128_000_000;

#[derive(Default)]
pub struct Undated {
    parts: VecDeque<Part>,
    bytes: usize,
    /// By rendition.
    sent: [Sent; MAX_RENDITIONS],
}

#[derive(Clone, Copy, Default)]
struct Sent {
    /// When its last part came, and that part's date.
    last: Option<(Instant, Instant)>,
    /// The date at which the last source before a backlog ended.
    floor: Option<Instant>,
    awaits_keyframe: bool,
}

impl Undated {
    pub fn push(&mut self, part: Part) {
        self.bytes += part.bytes.len();
        self.parts.push_back(part);
    }

    pub fn is_full(&self) -> bool {
        self.bytes > MAX_BYTES
    }

    /// The next part whose date is sure by `now`, and that date. What a backlog has from before the
    /// end of the last source may have been played already, so it is left to the saved input.
    pub fn pop(&mut self, now: Instant, dates: &Dates) -> Option<(Part, Instant)> {
        loop {
            self.parts.front().filter(|it| dates.is_sure(now, it.came))?;
            let part = self.parts.pop_front()?;
            self.bytes -= part.bytes.len();
            let (sent, mut date) =
                (&mut self.sent[usize::from(part.rendition)], dates.of(part.came));
            sent.awaits_keyframe &= !part.keyframe;
            if let Some(from) = dates.backlog_from(part.came) {
                sent.floor =
                    sent.last.filter(|&(came, _)| came < from).map(|(_, it)| it).or(sent.floor);
                let floor = sent.floor.unwrap_or(Instant::LONG_AGO);
                sent.awaits_keyframe |= dates.by_own_clock(part.came) + OVERLAP < floor;
                date = date.max(floor);
            }
            if !sent.awaits_keyframe {
                sent.last = Some((part.came, date));
                return Some((part, date));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use swarmcast_media::MediaTime;
    use swarmcast_media::ts::samples::{H264, VIDEO_PID, pes, tables};
    use swarmcast_proto::TimeDelta;

    use super::*;
    use crate::clock;
    use crate::ingest::dating::{Remedies, follow};

    /// Hands on the pictures with these `numbers`, which come at once from a new source. Returns those that pass.
    fn burst(undated: &mut Undated, dates: &Dates, numbers: Range<u32>) -> Vec<u32> {
        let read = |number: u32| {
            let ticks = u64::from(number) * 3_600;
            let picture = pes(VIDEO_PID, true, Some((ticks, ticks)), &[0; 2_000]);
            Ok((clock::now(), [tables(&[(H264, VIDEO_PID)]), picture].concat()))
        };
        let remedies = Remedies::default();
        let reads =
            follow(numbers.clone().map(read), None, dates.clone(), remedies, Default::default());
        for (read, frames) in reads.zip(numbers) {
            let (time, (rendition, bytes, start, duration)) =
                (MediaTime::from_ticks(0), Default::default());
            let (came, keyframe) = (read.unwrap().0, frames % 50 == 0);
            undated.push(Part { rendition, came, time, bytes, keyframe, frames, start, duration });
        }
        std::iter::from_fn(|| undated.pop(clock::now(), dates)).map(|(it, _)| it.frames).collect()
    }

    #[test]
    fn a_backlog_that_reaches_back_before_the_last_sources_end_is_not_played_again() {
        let (mut undated, dates) = (Undated::default(), Dates::new(TimeDelta::secs(3_600)));
        assert_eq!(burst(&mut undated, &dates, 0..1_000), Vec::from_iter(0..1_000));
        let again = burst(&mut undated, &dates, 0..1_001);
        assert!(
            again.last() == Some(&1_000) && again[0] >= 500 && again[0].is_multiple_of(50),
            "{again:?}"
        );
    }
}
