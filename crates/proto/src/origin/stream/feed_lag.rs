//! How much later than the other origin we get the same video. See journal 344.
//!
//! Dates say when video reached an origin, so two origins' dates for one picture may be seconds
//! apart. Each therefore names its keyframes by their content, and tells the other. With two encoders
//! no name is the same, and [`FrameSizes`] is all that there is to go by. If that shows nothing, the
//! worst is assumed, since a skip is better than a repeat. See journal 1021.
//!
//! While keyframes recur, their names show nothing either, and sizes stand for the frames that are new.

use std::collections::VecDeque;

use super::file_lag::FileLag;
use super::frame_sizes::FrameSizes;
use crate::tuning::{SKEW, UNKNOWN_FEED_LAG};
use crate::wire::{Heartbeat, KeyframeReport, SizeReport};
use crate::{Instant, TimeDelta};

/// Bounds each list, whatever the interval between keyframes.
const MOST_KEPT: usize = 512;
/// Sizes are reported once we have had none of this many of the other's latest keyframes.
const LATEST: usize = 3;
/// Viewers take a keyframe for the next if it is dated up to 0.4 s before the start of their last
/// generation. Another encoder's may be anywhere up to its end, so its lag is signed as this much more.
const OTHER_PHASE: TimeDelta = TimeDelta::millis(650);
/// The other's feed has ended with ours if its last keyframe came no later than this after our last.
const SAME_END: TimeDelta = TimeDelta::secs(3);
/// Two copies of one keyframe keep their lag to within this.
const SAME_MOMENT: TimeDelta = TimeDelta::millis(100);

/// What was known of a source of ours that has been replaced.
#[derive(Clone, Copy)]
struct LastSource {
    /// When its last keyframe came.
    ended: Instant,
    lag: Option<TimeDelta>,
    has_other_encoder: bool,
}

#[derive(Clone, Copy)]
struct Keyframe {
    /// The upper half of its hash, as in [`Manifest::picture_id`](crate::Manifest::picture_id).
    hash: u32,
    came: Instant,
}

pub(super) struct FeedLag {
    /// The greatest lag that is believed.
    history: TimeDelta,
    /// Oldest first, and all dated by our clock.
    own: VecDeque<Keyframe>,
    partners: VecDeque<Keyframe>,
    /// The whole hash of our latest.
    latest_hash: u64,
    /// What the last of the other's was made from.
    last_report: Option<KeyframeReport>,
    /// Our keyframes so far are of a source that has been replaced.
    has_new_source: bool,
    last_source: Option<LastSource>,
    pub sizes: FrameSizes,
    pub file: FileLag,
    /// The operator's word on the most that our own feed lags. It counts only beside a comparison.
    pub declared: Option<TimeDelta>,
    /// The most that it lagged when its video was last found in the log, by decoding both. See journal 4753.
    pub compared: Option<TimeDelta>,
}

impl FeedLag {
    pub fn new(history: TimeDelta) -> Self {
        let (own, partners, last_report, has_new_source, sizes, file) = Default::default();
        Self {
            history,
            own,
            partners,
            latest_hash: 0,
            last_report,
            has_new_source,
            last_source: None,
            sizes,
            file,
            declared: None,
            compared: None,
        }
    }

    /// What was measured of the last source says nothing of the one that follows.
    pub fn on_new_source(&mut self) {
        let (lag, has_other_encoder) =
            (self.measured().max(self.most_in_a_loop()), self.has_other_encoder());
        let ending =
            self.own.back().map(|it| LastSource { ended: it.came, lag, has_other_encoder });
        self.last_source = self.carried_over().or(ending);
        (self.has_new_source, self.compared) = (true, None);
        self.sizes.on_new_source();
    }

    /// The last source, while the other has told of no video since that ended. The new one follows it,
    /// so its lag still says what the other may have sent.
    fn carried_over(&self) -> Option<LastSource> {
        let last = self.last_source?;
        (self.partners.back()?.came - last.ended <= SAME_END && self.matches().next().is_none())
            .then_some(last)
    }

    /// Returns a name for the picture, unless it is one that recurs.
    pub fn on_keyframe(&mut self, came: Instant, picture: &[u8]) -> Option<u32> {
        self.latest_hash =
            u64::from_be_bytes(*blake3::hash(picture).as_bytes().first_chunk().unwrap());
        let hash = (self.latest_hash >> 32) as u32;
        // If we forgot a loop's last round before the other's, we would seem to lag by the whole loop.
        for list in [&mut self.own, &mut self.partners] {
            list.retain(|it| came - it.came <= self.history * 2);
        }
        let is_new = self.own.iter().all(|it| it.hash != hash || came - it.came > self.history);
        if std::mem::take(&mut self.has_new_source) {
            self.own.clear();
        }
        push(&mut self.own, Keyframe { hash, came });
        is_new.then_some(hash)
    }

    /// Our latest keyframe, for a heartbeat whose clock `stamp` reads.
    pub fn report(&self, stamp: impl Fn(Instant) -> u64) -> Option<KeyframeReport> {
        self.own.back().map(|it| KeyframeReport { hash: self.latest_hash, stamp: stamp(it.came) })
    }

    /// The same for our frames' sizes, if the other's latest keyframes are not ours, or ours recur.
    pub fn report_sizes(&mut self, stamp: impl Fn(Instant) -> u64) -> Option<SizeReport> {
        self.needs_sizes().then(|| self.sizes.report(stamp))?
    }

    fn needs_sizes(&self) -> bool {
        let recurs = |list: &VecDeque<Keyframe>| {
            list.iter().filter(|it| Some(it.hash) == list.back().map(|last| last.hash)).count() > 1
        };
        self.shares_none_of(LATEST) || recurs(&self.own) || recurs(&self.partners)
    }

    /// Takes in what a fresh heartbeat says of the other's feed.
    pub fn on_heartbeat(&mut self, now: Instant, heartbeat: &Heartbeat) {
        let came = |stamp: u64| {
            let age = heartbeat.stamp.wrapping_sub(stamp).min(u32::MAX.into());
            now - TimeDelta::micros(age as i64)
        };
        heartbeat.keyframe.into_iter().for_each(|it| self.on_report(came(it.stamp), it));
        heartbeat.sizes.iter().for_each(|it| self.sizes.on_report(now, came(it.stamp), it));
        self.file.on_heartbeat(now, heartbeat);
        // No sizes are reported while we share an encoder, so none would show that it had changed.
        if self.sizes.lag.is_some() && !self.needs_sizes() {
            self.sizes.lag = None;
        }
    }

    /// The other's latest keyframe `came` then, by our clock.
    fn on_report(&mut self, came: Instant, report: KeyframeReport) {
        if self.last_report.replace(report) != Some(report) {
            push(&mut self.partners, Keyframe { hash: (report.hash >> 32) as u32, came });
        } else if let Some(last) = self.partners.back_mut() {
            // The heartbeat that was held up least dates it best.
            last.came = last.came.min(came);
        }
    }

    /// A viewer has shown us that the other had the keyframe of this name by the time that it `came`.
    pub fn on_shown(&mut self, came: Instant, hash: u32) {
        match self.partners.iter_mut().rfind(|it| it.hash == hash && came - it.came <= self.history)
        {
            Some(known) => known.came = known.came.min(came),
            None => push(&mut self.partners, Keyframe { hash, came }),
        }
    }

    /// The lag, if both have had the very same keyframe.
    pub fn by_name(&self) -> Option<TimeDelta> {
        self.matches().next().and(self.measured())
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

    /// The lag by either's latest keyframe, if that recurs. A loop hides whole rounds, so this is the
    /// least that fits. No picture shows a lag of a whole round more.
    fn in_a_loop(&self) -> Option<TimeDelta> {
        self.fitting().min_by_key(|it| it.as_micros().abs())
    }

    /// The most that fits and is believed, if every picture recurs. Over a still one, any does.
    fn most_in_a_loop(&self) -> Option<TimeDelta> {
        let is_known = self.file.get().is_some() || self.matches().next().is_some();
        let is_safe = is_known || self.by_new_frames().is_some();
        self.fitting().filter(|&it| !is_safe && it <= self.history).max()
    }

    /// The lag that fits, and that the sizes bear out.
    fn by_new_frames(&self) -> Option<TimeDelta> {
        let lag = self.sizes.lag?;
        self.fitting().filter(|&it| (it - lag).max(lag - it) <= OTHER_PHASE).max()
    }

    /// Every lag that either's latest keyframe fits.
    fn fitting(&self) -> impl Iterator<Item = TimeDelta> {
        let with_ours = self
            .own
            .back()
            .into_iter()
            .flat_map(|own| self.partners.iter().map(move |partners| (own, partners)));
        let with_partners = self
            .partners
            .back()
            .into_iter()
            .flat_map(|partners| self.own.iter().map(move |own| (own, partners)));
        let same =
            with_ours.chain(with_partners).filter(|(own, partners)| own.hash == partners.hash);
        same.map(|(own, partners)| own.came - partners.came)
    }

    /// With one encoder, the latest keyframe of whichever origin is behind is one that the other has had.
    fn has_other_encoder(&self) -> bool {
        if let Some(last) = self.carried_over() {
            return last.has_other_encoder;
        }
        let is_partners = |it: &Keyframe| self.partners.iter().any(|other| other.hash == it.hash);
        self.file.get().is_none()
            && self.shares_none_of(1)
            && !self.own.back().is_some_and(is_partners)
            && !self.has_one_damaged_keyframe()
    }

    /// Whether only one pair of keyframes has differed, and those came just when two copies would have.
    fn has_one_damaged_keyframe(&self) -> bool {
        let Some((own, partners)) = self.matches().next() else { return false };
        let [own, partners] =
            [(&self.own, own), (&self.partners, partners)].map(|(list, shared)| {
                Vec::from_iter(list.iter().filter(|it| it.came > shared).map(|it| it.came - shared))
            });
        own.len().min(partners.len()) == 1
            && (own[0] - partners[0]).max(partners[0] - own[0]) < SAME_MOMENT
    }

    /// Whether both have had keyframes, and we have had none of the other's `latest`.
    fn shares_none_of(&self, latest: usize) -> bool {
        let is_ours = |it: &Keyframe| self.own.iter().any(|own| own.hash == it.hash);
        !self.own.is_empty()
            && !self.partners.is_empty()
            && !self.partners.iter().rev().take(latest).any(is_ours)
    }

    /// Zero if we are level or ahead, or if nothing shows it.
    pub fn get(&self) -> TimeDelta {
        self.measured().unwrap_or_default()
    }

    /// Whether there are two encoders, and the sizes of their frames do not line them up.
    pub fn needs_comparison(&self) -> bool {
        self.measured().is_none() && self.has_other_encoder()
    }

    /// Whether there are two encoders, and nothing shows how far apart.
    pub fn is_unbounded(&self) -> bool {
        self.compared.is_none() && self.needs_comparison() && self.shares_none_of(LATEST)
    }

    /// The same as [`Self::get`], but the most that it can be if there are two encoders and nothing shows it, and the most that fits in a loop.
    pub fn at_worst(&self) -> TimeDelta {
        // What was compared may have been a film that each encoder had of its own, so it never shortens a skip below this.
        let least = self.declared.unwrap_or(UNKNOWN_FEED_LAG);
        let most = self.compared.map_or(self.history, |it| it.max(least));
        // The other may name the keyframes of a rendition that we lack.
        let is_unlike =
            self.has_other_encoder() || (self.own.is_empty() && !self.partners.is_empty());
        let lag = self.measured().or(is_unlike.then_some(most));
        lag.unwrap_or_default().max(self.most_in_a_loop().unwrap_or_default())
    }

    fn measured(&self) -> Option<TimeDelta> {
        if let Some(last) = self.carried_over() {
            return last.lag;
        }
        let lag = if self.has_other_encoder() {
            // Frames come in chunks and are reordered, so this is less exact.
            self.sizes.lag.map(|it| it + SKEW)
        } else {
            let by_name = self.matches().next().map(|(own, partners)| own - partners);
            self.file
                .get()
                .or(by_name)
                .or_else(|| self.by_new_frames())
                .or_else(|| self.in_a_loop().filter(|&it| it <= self.history))
        };
        lag.map(|it| it.max(TimeDelta::ZERO))
    }

    /// What viewers are to take off the dates of our keyframes.
    pub fn to_sign(&self) -> TimeDelta {
        self.at_worst() + if self.has_other_encoder() { OTHER_PHASE } else { TimeDelta::ZERO }
    }

    /// Whether the other has lately named no keyframe at all.
    pub fn is_unknown(&self) -> bool {
        self.partners.is_empty()
    }

    /// From when on our keyframes are ones that the other had not had before `since`, given our `lag`.
    pub fn own_date(&self, since: Instant, lag: TimeDelta) -> Instant {
        let had = self.matches().find(|&(_, partners)| partners < since);
        let date = (since + lag).max(had.map_or(since, |(own, _)| own + SKEW));
        [self.file.moved, self.shared_from()].into_iter().flatten().fold(date, Instant::max)
    }

    /// From when on we have had the same video as the other, if it had something else before, such as
    /// another encoder's. The lag since then does not say how much of our earlier video it has sent.
    fn shared_from(&self) -> Option<Instant> {
        let follows_unshared = |came: Instant| {
            let before = self.partners.iter().rfind(|it| it.came < came);
            before.is_some_and(|it| self.own.iter().all(|own| own.hash != it.hash))
        };
        self.matches().find(|&(_, partners)| follows_unshared(partners)).map(|(own, _)| own - SKEW)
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
            ours.on_report(later, other.report(stamp).unwrap());
        }
    }
}
