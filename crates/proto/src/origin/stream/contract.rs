//! The rate at which a rendition's lanes are priced: a traffic contract, as in ATM. See
//! `journal/217-a-steady-price.md`.
//!
//! Every uplink is counted in lanes. If their price followed the picture, every capacity in the swarm
//! would shrink in a busy scene. So the price holds still, and buffers absorb the peaks.

use super::segmenter::Segment;
use crate::edge::Price;
use crate::params::SeedingParams;
use crate::stream::mean_rate::MeanRate;
use crate::tracker::Excess;
use crate::tuning::{GENERATION_TIME, LONGEST_GENERATION_TIME};
use crate::{Instant, Rate, TimeDelta};

/// A declared rate is disbelieved once the mean is this many times as much.
const OUTRUN: f64 = 1.25;
/// The input is compared with a declared rate only once its mean is this mature.
const SETTLED: f64 = 0.25;
/// The swing is averaged over this many keyframe intervals.
const SWING_MEMORY: u32 = 60;
/// Two intervals are compared only if one is less than this many times as long as the other.
const ALIKE: f64 = 1.25;
/// An encoder is taken to hold its rate constant if the mean swing is below this share...
const CONSTANT_SWING: f64 = 0.035;
/// ...over at least this many pairs of keyframe intervals.
const CONSTANT_STEPS: u32 = 3;
/// The recent rate is smoothed over this many generations, so that only a long passage reaches it.
const PASSAGE: f64 = 32.0;
/// A passage of this many times the measured rate is no busy scene: the picture was still until then.
const SURGE: f64 = 1.4;
/// The busiest passage is forgotten by this factor with each generation: by a tenth in ten minutes.
const FORGETTING: f64 = 0.999_974;
/// For leases, doubt about a rate that nobody declared fades over this much of the stream.
const DOUBT: TimeDelta = TimeDelta::secs(60);

#[derive(Default)]
pub(super) struct Contract {
    /// The mean rate that the encoder is set to, if the broadcaster or the encoder has said.
    pub declared: Option<Rate>,
    input: MeanRate,
    /// The input's rate over the last few seconds.
    recent: Rate,
    swing: Swing,
    /// The rate of the present passage and of the busiest, in bytes a second.
    passage: f64,
    busiest: f64,
    /// The share by which the quietest passage has fallen short of the declared rate.
    lull: f64,
    /// The highest mean of a whole minute, in bytes a second. Time before the stream counts as nothing.
    highest_mean: f64,
    /// What the input has surged to, in bytes a second, until it falls back or the mean catches up.
    surge: f64,
    /// Since when the present scene has been well above [`Self::rate`].
    busy_since: Option<Instant>,
    /// That has lasted too long for buffers to absorb it, and the input has not fallen back since.
    follows_scene: bool,
    /// How much of the stream has come, up to [`DOUBT`], and when its latest segment began.
    history: (TimeDelta, Option<Instant>),
}

/// How much the rate differs from one keyframe interval to the next. A few of those tell more than a
/// minute of longer averages does, which may all be of one calm passage.
#[derive(Default)]
struct Swing {
    /// When the present interval began, and its bytes so far.
    interval: Option<(Instant, u64)>,
    /// The length and the bytes of the one before.
    last: Option<(TimeDelta, u64)>,
    /// The mean difference as a share of the rate, and how many it is of.
    step: f64,
    steps: u32,
    /// The first of those differences.
    first_step: f64,
}

impl Swing {
    fn note(&mut self, segment: &Segment) {
        if segment.keyframe
            && let Some((began, bytes)) = self.interval.replace((segment.began, 0))
        {
            let length = segment.began - began;
            // Intervals of unlike lengths mean a cut or an outage, and say nothing of the picture.
            if let Some((last, last_bytes)) = self.last.replace((length, bytes))
                && length.max(last) < length.min(last).scaled(ALIKE)
            {
                let step =
                    2.0 * bytes.abs_diff(last_bytes) as f64 / (bytes + last_bytes).max(1) as f64;
                if self.steps == 0 {
                    self.first_step = step;
                }
                self.steps = SWING_MEMORY.min(self.steps + 1);
                self.step += (step - self.step) / f64::from(self.steps);
            }
        }
        self.interval.iter_mut().for_each(|(_, bytes)| *bytes += segment.bytes.len() as u64);
    }

    /// Whether the encoder holds the rate constant. Its first interval does not count, since that
    /// also has the bits that its buffer began with.
    fn is_constant(&self) -> bool {
        let later_steps = self.step * f64::from(self.steps) - self.first_step;
        self.steps > CONSTANT_STEPS && later_steps < CONSTANT_SWING * f64::from(self.steps - 1)
    }

    /// An upper estimate of the step, which is the higher the fewer there have been.
    fn bound(&self) -> f64 {
        self.step * (1.0 + f64::from(self.steps.max(1)).sqrt().recip())
    }
}

impl Contract {
    /// Takes in each of the input's segments, and its `recent` rate.
    pub fn note(&mut self, segment: &Segment, recent: Rate) {
        self.swing.note(segment);
        self.input.add(recent);
        // A slow stream's generations are longer. An outage counts for no more than one of those.
        let step = self.history.1.map(|it| (segment.began - it).min(LONGEST_GENERATION_TIME));
        let step = step.filter(|&it| it > GENERATION_TIME.scaled(ALIKE)).unwrap_or(GENERATION_TIME);
        self.history = (DOUBT.min(self.history.0 + step), Some(segment.began));
        self.recent = recent;
        self.passage += (recent.as_bytes_per_sec() as f64 - self.passage) / PASSAGE;
        self.busiest = self.passage.max(self.busiest * FORGETTING);
        self.lull = self.lull_at(self.passage).max(self.lull * FORGETTING);
        self.highest_mean = self.mean_of_a_minute().max(self.highest_mean * FORGETTING);
        let measured = self.highest_mean.max(self.input.get().as_bytes_per_sec() as f64);
        if self.passage <= measured {
            self.surge = 0.0;
        } else if self.passage > SURGE * measured {
            self.surge = self.surge.max(recent.as_bytes_per_sec() as f64);
        }
    }

    /// The share by which so many bytes a second fall short of the declared rate. It is zero at first,
    /// since averages start from nothing.
    fn lull_at(&self, bytes_per_sec: f64) -> f64 {
        let declared = self.declared.filter(|_| self.input.maturity() > SETTLED);
        declared.map_or(0.0, |it| 1.0 - bytes_per_sec / it.as_bytes_per_sec().max(1) as f64)
    }

    /// Takes in the rate of the present `scene`, after each segment.
    pub fn note_scene(&mut self, now: Instant, scene: Rate, params: &SeedingParams) {
        let rate = self.rate(params);
        let is_busy = scene > rate.scaled(params.busy_scene);
        self.busy_since = is_busy.then(|| self.busy_since.unwrap_or(now));
        self.follows_scene = self.busy_since.is_some_and(|it| now - it >= params.long_scene)
            || (self.follows_scene && self.recent.scaled(params.long_scene_price) > rate);
    }

    /// The rate at which lanes are priced. In a long busy scene it follows the input, since a parent
    /// that has booked more than it can send delays all of its children, however much others have spare.
    pub fn lane_price(&self, params: &SeedingParams) -> Rate {
        let share = if self.follows_scene { params.long_scene_price } else { 0.0 };
        self.rate(params).max(self.recent.scaled(share))
    }

    fn mean_of_a_minute(&self) -> f64 {
        self.input.get().as_bytes_per_sec() as f64 * self.input.maturity()
    }

    /// The declared rate, unless it is disbelieved.
    fn believed(&self) -> Option<Rate> {
        self.declared.filter(|_| !self.is_outrun())
    }

    /// A rate that the input seldom exceeds for long.
    ///
    /// It is the declared rate or, failing that, the highest mean that there has been, so a still picture
    /// fools nobody. It gets headroom only as far as the input strays from it, so a constant rate costs
    /// nothing.
    pub fn rate(&self, params: &SeedingParams) -> Rate {
        let (mean, deviation) = (self.input.get(), self.input.deviation());
        let usual =
            self.believed().unwrap_or(mean.max(Rate::bytes_per_sec(self.highest_mean as u64)));
        // Keyframes make even a constant rate seem to vary a little.
        let ripple = mean.scaled(params.keyframe_ripple);
        let deviations =
            params.rate_deviations + params.young_deviations * (1.0 - self.input.maturity());
        let strayed = (deviation + usual.less(mean) + mean.less(usual)).less(ripple);
        let price = usual + strayed.scaled(deviations).min(usual.scaled(params.most_headroom));
        price.max(mean).max(self.recent.scaled(params.least_price))
    }

    /// The same rate and reserve, for leases. With no declared rate they follow a surge at once, since
    /// a lease is its holder's only source.
    pub fn lease_price(&self, params: &SeedingParams) -> Price {
        let least = Rate::bytes_per_sec(self.mean_of_a_minute() as u64);
        let surge = Rate::bytes_per_sec(self.surge as u64);
        let least = least.max(self.declared.unwrap_or(surge));
        let known = self.history.0.as_millis() as f64 / DOUBT.as_millis() as f64;
        Price {
            rate: self.rate(params).max(least),
            excess: self.excess_if(known, params).likely(),
            least,
        }
    }

    /// The share by which a long busy scene may exceed [`Self::rate`]. Admission keeps that much spare.
    /// To raise the price instead would shrink every uplink, and shed viewers who are being fed.
    pub fn excess(&self, params: &SeedingParams) -> Excess {
        self.excess_if(self.input.maturity(), params)
    }

    /// The same, if this share of the doubt about an undeclared rate has faded.
    fn excess_if(&self, known: f64, params: &SeedingParams) -> Excess {
        let bounded = |share: f64| share.max(0.0).min(params.most_excess);
        let price = self.rate(params).as_bytes_per_sec().max(1) as f64;
        // With nothing declared, all of a short history may be of one quiet passage, if it has passages.
        let unknown = params.unknown_excess * (1.0 - known);
        let is_known = self.declared.is_some() || self.swing.is_constant();
        let unknown = if is_known { 0.0 } else { unknown };
        // A passage far below the declared mean will be made up for by one above it.
        // Only a long one is remembered, but whoever is let in meanwhile would have to be shed again.
        let lull = self.lull.max(self.lull_at(self.recent.as_bytes_per_sec() as f64));
        let implied = params.excess_gain * (lull - params.usual_lull);
        Excess {
            feared: bounded(params.excess_gain * (self.swing.bound() - params.covered_swing)),
            seen: bounded(self.busiest / price - 1.0 - params.keyframe_ripple),
            expected: bounded(implied).max(unknown),
        }
    }

    /// Whether the input's mean rate has long been well above the declared one.
    pub fn is_outrun(&self) -> bool {
        let is_above = |declared: Rate| self.input.get() > declared.scaled(OUTRUN);
        self.input.maturity() > SETTLED && self.declared.is_some_and(is_above)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    fn seen(passages: &[(u64, u64)]) -> f64 {
        excess(passages).seen
    }

    /// The excess after these passages, each of so many seconds and kbit/s.
    fn excess(passages: &[(u64, u64)]) -> Excess {
        let mut contract = Contract { declared: Some(Rate::kbps(2_300)), ..Contract::default() };
        let segment = Segment {
            began: at(0),
            keyframe: false,
            picture_id: None,
            is_keyframe_missing: false,
            small_mtu: false,
            bytes: vec![],
        };
        for &(seconds, kbps) in passages {
            (0..seconds * 20 / 3).for_each(|_| contract.note(&segment, Rate::kbps(kbps)));
        }
        contract.excess(&SeedingParams::DEFAULT)
    }

    #[test]
    fn a_constant_rate_that_nobody_declared_needs_no_reserve_after_five_keyframes() {
        let reserve = |sizes: &[usize]| {
            let mut contract = Contract::default();
            for (&size, second) in sizes.iter().zip(0..) {
                let (began, bytes) = (at(0) + TimeDelta::secs(second), vec![0; size]);
                let segment = Segment {
                    began,
                    keyframe: true,
                    small_mtu: false,
                    picture_id: None,
                    is_keyframe_missing: false,
                    bytes,
                };
                contract.note(&segment, Rate::kbps(8));
            }
            contract.lease_price(&SeedingParams::DEFAULT).excess
        };
        // This is how x264 begins at a constant rate.
        assert_eq!(reserve(&[1_200, 990, 1_020, 1_010, 1_013, 1_020]), 0.0);
        assert!(reserve(&[1_000, 1_000, 1_000]) > 0.7);
        assert!(reserve(&[1_000, 1_000, 1_100, 1_020, 900, 950]) > 0.7);
    }

    #[test]
    fn the_leases_reserve_for_an_unknown_rate_fades_in_a_minute_however_slow_the_stream() {
        for generation in [GENERATION_TIME, TimeDelta::millis(220), LONGEST_GENERATION_TIME] {
            let (mut contract, mut began) = (Contract::default(), at(0));
            for (seconds, expected) in [(30, 0.4), (60, 0.0)] {
                while began - at(0) < TimeDelta::secs(seconds) {
                    let segment = Segment {
                        began,
                        keyframe: false,
                        picture_id: None,
                        is_keyframe_missing: false,
                        small_mtu: false,
                        bytes: vec![],
                    };
                    contract.note(&segment, Rate::kbps(400));
                    began += generation;
                }
                let reserve = contract.lease_price(&SeedingParams::DEFAULT).excess;
                assert!((reserve - expected).abs() < 0.01, "{reserve} after {seconds} s");
            }
        }
    }

    #[test]
    fn a_still_picture_does_not_lower_a_price_that_was_measured() {
        let mut contract = Contract::default();
        let segment = Segment {
            began: at(0),
            keyframe: false,
            picture_id: None,
            is_keyframe_missing: false,
            small_mtu: false,
            bytes: vec![],
        };
        for kbps in [2_000, 500] {
            (0..1_000).for_each(|_| contract.note(&segment, Rate::kbps(kbps)));
        }
        assert!(contract.rate(&SeedingParams::DEFAULT) >= Rate::kbps(2_000));
    }

    #[test]
    fn leases_follow_an_undeclared_rate_that_doubles_within_seconds_and_while_that_lasts() {
        let mut contract = Contract::default();
        let segment = Segment {
            began: at(0),
            keyframe: false,
            picture_id: None,
            is_keyframe_missing: false,
            small_mtu: false,
            bytes: vec![],
        };
        let mut least_after = |seconds: u64, kbps| {
            (0..seconds * 20 / 3).for_each(|_| contract.note(&segment, Rate::kbps(kbps)));
            contract.lease_price(&SeedingParams::DEFAULT).least
        };
        least_after(120, 1_000);
        assert_eq!(least_after(5, 2_000), Rate::kbps(2_000));
        assert_eq!(least_after(60, 2_000), Rate::kbps(2_000));
        assert!(least_after(20, 1_000) < Rate::kbps(1_600));
    }

    #[test]
    fn a_price_follows_only_a_long_busy_scene_and_only_while_it_lasts() {
        let (params, declared) = (&SeedingParams::DEFAULT, Rate::kbps(2_000));
        let mut contract = Contract { declared: Some(declared), ..Contract::default() };
        let mut now = at(0);
        let mut price_after = |seconds, kbps| {
            contract.recent = Rate::kbps(kbps);
            for _ in 0..seconds {
                now += TimeDelta::secs(1);
                contract.note_scene(now, Rate::kbps(kbps), params);
            }
            contract.lane_price(params).as_kbps()
        };
        assert_eq!(price_after(5, 2_900), 2_100);
        assert_eq!(price_after(5, 2_900), 2_320);
        assert_eq!(price_after(1, 2_000), 2_100);
    }

    #[test]
    fn a_passage_far_below_the_declared_rate_foretells_a_busy_one() {
        assert!(excess(&[(24, 2_300), (10, 800)]).likely() > 0.25);
        assert_eq!(excess(&[(24, 2_300), (10, 1_600)]).likely(), 0.0);
    }

    #[test]
    fn it_does_so_from_its_start_but_a_short_one_is_forgotten() {
        assert!(excess(&[(24, 2_300), (2, 800)]).likely() > 0.25);
        assert_eq!(excess(&[(24, 2_300), (2, 800), (1, 2_300)]).likely(), 0.0);
    }

    #[test]
    fn a_long_busy_passage_is_remembered_in_a_quiet_one_and_a_short_one_hardly() {
        assert!(seen(&[(30, 1_700), (20, 2_980), (10, 600)]) > 0.2);
        assert!(seen(&[(30, 2_300), (2, 3_200), (10, 600)]) < 0.06);
    }
}
