//! How much later than the other origin we get the same video. See journal 344.
//!
//! Dates say when video reached an origin, so two origins' dates for one picture may be seconds
//! apart. Each therefore names its keyframes by their content, and tells the other.

use std::collections::VecDeque;

use crate::tuning::SKEW;
use crate::wire::KeyframeReport;
use crate::{Instant, TimeDelta};

/// Bounds each list, whatever the interval between keyframes.
const MOST_KEPT: usize = 512;

#[derive(Clone, Copy)]
struct Keyframe {
    hash: u64,
    came: Instant,
}

pub(super) struct FeedLag {
    /// The greatest lag that is believed.
    history: TimeDelta,
    /// Oldest first, and all dated by our clock.
    own: VecDeque<Keyframe>,
    partners: VecDeque<Keyframe>,
    /// What the last of those was made from.
    last_report: Option<KeyframeReport>,
}

impl FeedLag {
    pub fn new(history: TimeDelta) -> Self {
        Self { history, own: VecDeque::new(), partners: VecDeque::new(), last_report: None }
    }

    /// Returns a name for the picture, unless it is one that recurs.
    pub fn on_keyframe(&mut self, came: Instant, picture: &[u8]) -> Option<u32> {
        let hash = u64::from_be_bytes(*blake3::hash(picture).as_bytes().first_chunk().unwrap());
        // If we forgot a loop's last round before the other's, we would seem to lag by the whole loop.
        for list in [&mut self.own, &mut self.partners] {
            list.retain(|it| came - it.came <= self.history * 2);
        }
        let is_new = self.own.iter().all(|it| it.hash != hash || came - it.came > self.history);
        push(&mut self.own, Keyframe { hash, came });
        is_new.then_some((hash >> 32) as u32)
    }

    /// Our latest keyframe, for a heartbeat whose clock `stamp` reads.
    pub fn report(&self, stamp: impl Fn(Instant) -> u64) -> Option<KeyframeReport> {
        self.own.back().map(|it| KeyframeReport { hash: it.hash, stamp: stamp(it.came) })
    }

    /// The other's clock read `stamp` a moment ago, when this was its latest keyframe.
    pub fn on_report(&mut self, now: Instant, stamp: u64, report: KeyframeReport) {
        let age = stamp.wrapping_sub(report.stamp).min(u32::MAX.into());
        let came = now - TimeDelta::micros(age as i64);
        if self.last_report.replace(report) != Some(report) {
            push(&mut self.partners, Keyframe { hash: report.hash, came });
        } else if let Some(last) = self.partners.back_mut() {
            // The heartbeat that was held up least dates it best.
            last.came = last.came.min(came);
        }
    }

    /// When we and the other got each keyframe that both have had, newest first. A picture that
    /// recurs, as in a test card or a loop, is left out.
    fn matches(&self) -> impl Iterator<Item = (Instant, Instant)> {
        let only = |list: &VecDeque<Keyframe>, hash| {
            let mut found = list.iter().filter(|it| it.hash == hash);
            found.next().filter(|_| found.next().is_none()).map(|it| it.came)
        };
        let both = self.own.iter().rev().filter_map(move |it| {
            let partners = only(&self.partners, it.hash)?;
            Some((only(&self.own, it.hash)?, partners))
        });
        both.filter(|&(own, partners)| own - partners <= self.history)
    }

    /// Zero if we are level or ahead, or if the two have had no keyframe in common.
    pub fn get(&self) -> TimeDelta {
        let latest = self.matches().next();
        latest.map_or(TimeDelta::ZERO, |(own, partners)| (own - partners).max(TimeDelta::ZERO))
    }

    /// Whether the other has lately named no keyframe at all.
    pub fn is_unknown(&self) -> bool {
        self.partners.is_empty()
    }

    /// From when on our keyframes are ones that the other had not had before `since`.
    pub fn own_date(&self, since: Instant) -> Instant {
        let had = self.matches().find(|&(_, partners)| partners < since);
        (since + self.get()).max(had.map_or(since, |(own, _)| own + SKEW))
    }
}

fn push(list: &mut VecDeque<Keyframe>, keyframe: Keyframe) {
    if list.len() == MOST_KEPT {
        list.pop_front();
    }
    list.push_back(keyframe);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loop_that_is_just_longer_than_any_lag_is_not_taken_for_one() {
        let [mut ours, mut other] = [(); 2].map(|()| FeedLag::new(TimeDelta::secs(30)));
        let stamp = |time: Instant| time.as_micros() as u64;
        // It is 30 s of video at 29.97 frames a second, and the other gets it 0.1 s after us.
        for nth in 0..100 {
            let (came, picture) =
                (Instant::ZERO + TimeDelta::millis(2_002) * nth, [(nth % 15) as u8]);
            ours.on_keyframe(came, &picture);
            assert_eq!(ours.get(), TimeDelta::ZERO, "at keyframe {nth}");
            let later = came + TimeDelta::millis(100);
            other.on_keyframe(later, &picture);
            ours.on_report(later, stamp(later), other.report(stamp).unwrap());
        }
    }
}
