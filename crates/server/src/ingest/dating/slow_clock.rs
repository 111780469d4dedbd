//! Tells a source whose clock is slow from one behind a link that is a little too thin. See journal 7309.
//!
//! Both fall behind steadily. But a link with a backlog is never idle, so frames leave it by their sizes.
//! Frames that arrive by their timestamps, whatever their sizes, have no queue before them.

use swarmcast_proto::{Instant, TimeDelta};

/// Several groups of pictures.
const PERIOD: TimeDelta = TimeDelta::secs(10);
/// `OtherClock` allows for the first of these shares by itself. No clock is slower than the second.
const SLOWNESS: std::ops::RangeInclusive<f64> = 0.001..=0.02;
/// So many periods in a row must have lost the same share, to within this. A processor that cannot keep
/// up is not so steady.
const LEAST_PERIODS: u32 = 3;
const STEADINESS: f64 = 0.002;
/// Sizes must be uneven enough to put a full link's frames this far out of time, in seconds.
const LEAST_UNEVENNESS_S: f64 = 0.01;
/// A period with more pictures than this is not of a live source.
const MAX_SAMPLES: usize = 4_096;

/// Watches one source's pictures.
#[derive(Default)]
pub struct SlowClock {
    samples: Vec<Sample>,
    /// The promptest of the last period.
    last_best: Option<Sample>,
    /// Since the loss has been steady: the share that was lost in the first period, and how many there have been.
    steady: Option<(f64, u32)>,
    /// What those have lost, and has not been excused yet.
    lost: TimeDelta,
}

#[derive(Clone, Copy)]
struct Sample {
    came: Instant,
    /// By the source's clock, from any start.
    made: TimeDelta,
    /// How many bytes had come by then.
    bytes: u64,
}

impl Sample {
    fn lag(self) -> Instant {
        self.came - self.made
    }
}

impl SlowClock {
    /// Takes a picture that was `made` then by its timestamp, and `came` with so many `bytes` in all.
    /// Returns how much more of the source's lag has turned out to be its clock's.
    pub fn note(&mut self, came: Instant, made: TimeDelta, bytes: u64) -> TimeDelta {
        self.samples.push(Sample { came, made, bytes });
        if came - self.samples[0].came < PERIOD && self.samples.len() < MAX_SAMPLES {
            return TimeDelta::ZERO;
        }
        let samples = std::mem::take(&mut self.samples);
        let best = samples.iter().copied().min_by_key(|it| it.lag()).expect("one has just come");
        let Some(before) = self.last_best.replace(best) else { return TimeDelta::ZERO };
        let lost = best.lag() - before.lag();
        let share = lost.as_secs_f64() / (best.came - before.came).as_secs_f64();
        let is_slow = SLOWNESS.contains(&share) && arrives_by_its_timestamps(&samples);
        let steady = self.steady.filter(|(first, _)| (share - first).abs() <= STEADINESS);
        self.lost = lost + if steady.is_some() { self.lost } else { TimeDelta::ZERO };
        let (first, periods) = steady.unwrap_or((share, 0));
        self.steady = is_slow.then_some((first, periods + 1));
        let is_shown = is_slow && periods + 1 >= LEAST_PERIODS;
        if is_shown { std::mem::take(&mut self.lost) } else { TimeDelta::ZERO }
    }
}

/// Whether their timestamps explain when these came plainly better than their sizes do.
fn arrives_by_its_timestamps(samples: &[Sample]) -> bool {
    let first = samples[0];
    let came = Vec::from_iter(samples.iter().map(|it| (it.came - first.came).as_secs_f64()));
    let made = Vec::from_iter(samples.iter().map(|it| (it.made - first.made).as_secs_f64()));
    let bytes = Vec::from_iter(samples.iter().map(|it| (it.bytes - first.bytes) as f64));
    scatter(&bytes, &made) >= LEAST_UNEVENNESS_S
        && 1.5 * scatter(&made, &came) < scatter(&bytes, &came)
}

/// The root mean square of how far `ys` are from the straight line over `xs` that fits them best.
fn scatter(xs: &[f64], ys: &[f64]) -> f64 {
    let count = xs.len() as f64;
    let [mean_x, mean_y] = [xs, ys].map(|it| it.iter().sum::<f64>() / count);
    let points = || xs.iter().zip(ys).map(|(x, y)| (x - mean_x, y - mean_y));
    let slope =
        points().map(|(x, y)| x * y).sum::<f64>() / points().map(|(x, _)| x * x).sum::<f64>();
    (points().map(|(x, y)| (y - slope * x).powi(2)).sum::<f64>() / count).sqrt()
}
