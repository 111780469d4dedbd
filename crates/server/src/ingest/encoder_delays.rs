//! Lines up renditions that come from an encoder each. See journal 1792.
//!
//! Viewers change rendition by dates, so a picture must have the same date in all, and be signed at about
//! the same time. Timestamps do not show whether one encoder has more delay or was only started later.
//! Sound that both have copied does, and so may the sizes of their frames. A rendition that neither those
//! nor the operator have lined up with the others is not offered.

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
    /// The operator's word on each rendition's delay, if there is any. It is zero for those not named.
    pub declared: Vec<TimeDelta>,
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
    /// When its first part came.
    began: Option<Instant>,
    /// Its dates agree with those of all that are offered.
    is_lined_up: bool,
    /// It has also had a keyframe since.
    is_offered: bool,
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

    /// The renditions that have been coming for some seconds, and are not offered.
    pub fn left_out(&self, now: Instant) -> impl Iterator<Item = u8> {
        let is_left_out = move |it: &Encoder| {
            !it.is_lined_up && it.is_live(now) && it.began.is_some_and(|it| now - it > WORRYING_LAG)
        };
        self.encoders.iter().filter(move |(_, it)| is_left_out(it)).map(|(&rendition, _)| rendition)
    }

    /// Whether the others are to be lined up with `own`, since none has been offered for as long as any
    /// feed can lag. The first rendition has the first turn.
    fn may_lead(&self, now: Instant, rendition: u8, own: &Encoder) -> bool {
        let is_lately_offered = |it: &Encoder| {
            it.is_lined_up && it.last.is_some_and(|(_, at)| now - at < UNKNOWN_FEED_LAG)
        };
        let has_waited = own.began.is_some_and(|it| now - it >= MEASURING_INTERVAL);
        !self.encoders.values().any(is_lately_offered)
            && !self.encoders.range(..rendition).any(|(_, it)| it.is_live(now))
            && (rendition == 0 || has_waited)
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
            let mut most = None;
            for other in self.encoders.values() {
                let lag = own.lag_behind(other);
                own.is_lined_up |= lag.is_some() && other.is_lined_up;
                most = most.max(lag);
            }
            own.delay = most.filter(|&it| it > own.delay + RESOLUTION).unwrap_or(own.delay);
        }
        own.began.get_or_insert(now);
        if !self.declared.is_empty() {
            let declared = self.declared.get(usize::from(part.rendition)).copied();
            (own.delay, own.is_lined_up) = (own.delay.max(declared.unwrap_or_default()), true);
        } else if !own.is_lined_up && self.may_lead(now, part.rendition, &own) {
            self.encoders
                .values_mut()
                .for_each(|it| (it.is_lined_up, it.is_offered) = (false, false));
            own.is_lined_up = true;
        }
        let last = own.last.filter(|_| own.is_offered).map_or(Instant::LONG_AGO, |(date, _)| date);
        own.is_offered |= own.is_lined_up && (part.keyframe || own.last.is_none());
        // Dates never go back, so they stand still while a new delay is taken off.
        part.came = last.max(came - own.delay).min(came);
        own.last = Some((part.came, now));
        let is_live = |it: &&Encoder| it.is_live(now);
        // To wait for one that is further behind would leave every viewer too little time.
        let delays = self.encoders.values().filter(is_live).map(|it| it.delay);
        let slowest = delays.filter(|&it| it <= WORRYING_LAG).max().unwrap_or_default();
        let due = came.min(now) + (slowest - own.delay).max(TimeDelta::ZERO);
        let (rendition, is_offered) = (part.rendition, own.is_offered);
        self.encoders.insert(rendition, own);
        self.held.entry(rendition).or_default().extend(is_offered.then_some((due, part)));
    }
}

impl Encoder {
    fn is_live(&self, now: Instant) -> bool {
        self.last.is_some_and(|(_, at)| now - at < WORRYING_LAG)
    }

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
        offered_differences_ms(EncoderDelays::default(), frames_late, likeness).unwrap()
    }

    /// The same, unless the second is never offered.
    fn offered_differences_ms(
        mut delays: EncoderDelays,
        frames_late: u32,
        likeness: Likeness,
    ) -> Option<[i64; 2]> {
        let mut out = [Vec::new(), Vec::new()];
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
                let (time, keyframe, (frames, start, duration)) =
                    (MediaTime::from_ticks(0), number % 50 == 0, Default::default());
                let part = Part { rendition, came, time, bytes, keyframe, frames, start, duration };
                delays.hold(came, part, sizes, Some(sound));
            }
            while let Some(part) = delays.pop(came) {
                let number = u32::from_be_bytes(part.bytes.try_into().unwrap());
                out[usize::from(part.rendition)].push((number, [part.came, came]));
            }
        }
        assert_eq!(out[0][0].0, 0);
        assert_eq!(
            delays.left_out(Instant::ZERO + TimeDelta::secs(28)).count(),
            usize::from(out[1].is_empty())
        );
        for parts in &out {
            let first = parts.first()?.0;
            assert!(first % 50 == 0 && (first..).zip(parts).all(|(number, it)| it.0 == number));
            assert!(parts.is_sorted_by_key(|(_, [date, _])| *date));
        }
        let [first, second] = out.map(|it| it.into_iter().find(|it| it.0 == 500).unwrap().1);
        Some([0, 1].map(|nth| (second[nth] - first[nth]).as_millis()))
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
    fn a_rendition_that_nothing_lines_up_is_offered_only_if_its_delay_is_declared() {
        let with = |declared| {
            let delays = EncoderDelays { declared, ..EncoderDelays::default() };
            offered_differences_ms(delays, 50, Likeness::Nothing)
        };
        assert_eq!(with(vec![]), None);
        assert_eq!(with(vec![TimeDelta::ZERO, TimeDelta::secs(2)]), Some([0; 2]));
    }
}
