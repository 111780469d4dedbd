//! Lines up renditions that come from an encoder each. See journal 1792.
//!
//! Viewers change rendition by dates, so a picture must have the same date in all, and be signed at about
//! the same time. Timestamps do not show whether one encoder has more delay or was only started later.
//! Sound that both have copied does, and so may the sizes of their frames.

use std::collections::{BTreeMap, VecDeque};

use swarmcast_media::{FrameSizeReader, Part, SoundReader, WORRYING_LAG};
use swarmcast_proto::{Instant, TimeDelta, UNKNOWN_FEED_LAG, lag_by_sizes};

/// How many sizes of each are kept, and how many frames of sound.
const KEPT: usize = 1_024;
/// Comparing two takes about a millisecond, and is done this often.
const MEASURING_INTERVAL: TimeDelta = TimeDelta::secs(1);
/// Encoders reorder frames, and parts hold several, so no smaller difference than this shows.
const RESOLUTION: TimeDelta = TimeDelta::millis(300);
/// So many of the latest frames of sound are looked for...
const RECENT_SOUNDS: usize = 100;
/// ...and so many must be found. Any two encoders may begin with a few that are alike.
const LEAST_SOUNDS: usize = 8;

#[derive(Default)]
pub struct EncoderDelays {
    /// By rendition.
    encoders: BTreeMap<u8, Encoder>,
    /// Likewise: the parts that wait for a slower encoder's, each with when it is due.
    held: BTreeMap<u8, VecDeque<(Instant, Part)>>,
}

#[derive(Default)]
struct Encoder {
    size_reader: FrameSizeReader,
    sound_reader: SoundReader,
    /// Each with its date as it came.
    sizes: VecDeque<(Instant, Option<usize>)>,
    sounds: VecDeque<(Instant, Vec<u8>)>,
    measured: Option<Instant>,
    /// The most by which it has been found to be behind another. That stays true when the other has gone.
    delay: TimeDelta,
    /// The date that its last part was given, and when.
    last: Option<(Instant, Instant)>,
}

impl EncoderDelays {
    /// Takes a `part` that has been dated by its own encoder's timestamps.
    pub fn push(&mut self, now: Instant, part: Part, is_of_new_source: bool) {
        if is_of_new_source {
            self.encoders.remove(&part.rendition);
        }
        let own = self.encoders.entry(part.rendition).or_default();
        let (sizes, sound) = (own.size_reader.push(&part), own.sound_reader.first_in(&part));
        self.hold(now, part, sizes, sound);
    }

    /// The next part that is due by `now`, dated as the promptest encoder's would be.
    pub fn pop(&mut self, now: Instant) -> Option<Part> {
        let firsts = self.held.values_mut().filter_map(|it| Some((it.front()?.0, it)));
        let (_, queue) = firsts.filter(|&(due, _)| due <= now).min_by_key(|&(due, _)| due)?;
        queue.pop_front().map(|(_, part)| part)
    }

    fn hold(
        &mut self,
        now: Instant,
        mut part: Part,
        sizes: Vec<Option<usize>>,
        sound: Option<Vec<u8>>,
    ) {
        let (mut own, came) =
            (self.encoders.remove(&part.rendition).unwrap_or_default(), part.came);
        own.sizes.extend(sizes.into_iter().map(|size| (came, size)));
        own.sizes.drain(..own.sizes.len().saturating_sub(KEPT));
        own.sounds.extend(sound.map(|sound| (came, sound)));
        own.sounds.drain(..own.sounds.len().saturating_sub(KEPT));
        if now - *own.measured.get_or_insert(now) >= MEASURING_INTERVAL {
            own.measured = Some(now);
            let most = self.encoders.values().filter_map(|other| own.lag_behind(other)).max();
            own.delay = most.filter(|&it| it > own.delay + RESOLUTION).unwrap_or(own.delay);
        }
        // Dates never go back, so they stand still while a new delay is taken off.
        part.came = own.last.map_or(came, |(last, _)| last.max(came - own.delay).min(came));
        own.last = Some((part.came, now));
        let is_live = |it: &&Encoder| it.last.is_some_and(|(_, at)| now - at < WORRYING_LAG);
        // To wait for one that is further behind would leave every viewer too little time.
        let delays = self.encoders.values().filter(is_live).map(|it| it.delay);
        let slowest = delays.filter(|&it| it <= WORRYING_LAG).max().unwrap_or_default();
        let due = came.min(now) + (slowest - own.delay).max(TimeDelta::ZERO);
        self.encoders.insert(part.rendition, own);
        self.held.entry(part.rendition).or_default().push_back((due, part));
    }
}

impl Encoder {
    /// A longer one than any feed has is of a clip that has been played again.
    fn lag_behind(&self, other: &Self) -> Option<TimeDelta> {
        let by_sizes = || lag_by_sizes(self.sizes.iter().copied(), other.sizes.iter().copied());
        self.lag_by_sound(other).or_else(by_sizes).filter(|&it| it <= UNKNOWN_FEED_LAG)
    }

    fn lag_by_sound(&self, other: &Self) -> Option<TimeDelta> {
        let (own, others) = (self.single_sounds(), other.single_sounds());
        let recent = self.sounds.iter().rev().take(RECENT_SOUNDS).map(|(_, sound)| &sound[..]);
        let mut lags = Vec::from_iter(recent.filter_map(|it| Some(own[it]? - (*others.get(it)?)?)));
        lags.sort_unstable();
        (lags.len() >= LEAST_SOUNDS).then(|| lags[lags.len() / 2])
    }

    /// The date of each frame of sound, unless it recurs as silence does.
    fn single_sounds(&self) -> BTreeMap<&[u8], Option<Instant>> {
        let mut dates = BTreeMap::new();
        for (date, sound) in &self.sounds {
            dates.entry(&sound[..]).and_modify(|it| *it = None).or_insert(Some(*date));
        }
        dates
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_media::MediaTime;

    use super::*;

    /// What two encoders of one camera have in common.
    #[derive(Clone, Copy, PartialEq)]
    enum Likeness {
        Sound,
        Sizes,
        Nothing,
    }

    /// By how many ms two renditions differ in the date of one picture, and in when it is handed on, if
    /// the second comes `frames_late`.
    fn differences_ms(frames_late: u32, likeness: Likeness) -> [i64; 2] {
        let (mut delays, mut out) = (EncoderDelays::default(), [Vec::new(), Vec::new()]);
        for tick in 0..700_u32 {
            let came = Instant::ZERO + TimeDelta::millis(40 * i64::from(tick));
            for (rendition, number) in
                (0..).zip([tick].into_iter().chain(tick.checked_sub(frames_late)))
            {
                let bytes = number.to_be_bytes().to_vec();
                let detail = if likeness == Likeness::Sizes {
                    blake3::hash(&bytes).as_bytes()[0]
                } else {
                    0
                };
                let sizes = vec![Some((20 + usize::from(detail)) << (4 - rendition))];
                let sound =
                    if likeness == Likeness::Sound || number < 2 { bytes.clone() } else { vec![] };
                let (time, (keyframe, frames, start, duration)) =
                    (MediaTime::from_ticks(0), Default::default());
                let part = Part { rendition, came, time, bytes, keyframe, frames, start, duration };
                delays.hold(came, part, sizes, Some(sound));
            }
            while let Some(part) = delays.pop(came) {
                out[usize::from(part.rendition)].push((part.bytes, [part.came, came]));
            }
        }
        for parts in &out {
            assert!(
                (0_u32..).zip(parts).all(|(number, (bytes, _))| *bytes == number.to_be_bytes())
            );
            assert!(parts.is_sorted_by_key(|(_, [date, _])| *date));
        }
        [0, 1].map(|nth| (out[1][500].1[nth] - out[0][500].1[nth]).as_millis())
    }

    #[test]
    fn a_picture_has_one_date_and_is_signed_together_though_one_encoder_has_more_delay() {
        for likeness in [Likeness::Sound, Likeness::Sizes] {
            assert_eq!([0, 13, 50, 75].map(|late| differences_ms(late, likeness)), [[0; 2]; 4]);
        }
    }

    #[test]
    fn an_encoder_that_is_far_behind_is_dated_truly_and_holds_up_no_other() {
        assert_eq!(differences_ms(125, Likeness::Sound), [0, 5_000]);
    }

    #[test]
    #[should_panic = "known issue"]
    fn renditions_are_lined_up_though_neither_sound_nor_sizes_show_their_delays() {
        assert_eq!(
            differences_ms(50, Likeness::Nothing),
            [0; 2],
            "known issue: they go by arrival"
        );
    }
}
