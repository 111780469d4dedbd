//! Randomness from the scenario's seed.
//!
//! Every purpose and every host has a stream of its own, so that no draw depends on the order in
//! which hosts are run, and a change to the protocol leaves the audience as it was.

use rand::{Rng as _, SeedableRng};
use rand_pcg::Pcg64Mcg;
use swarmcast_proto::{Instant, TimeDelta};

use crate::scenario::Between;

/// What a stream of randomness is for.
#[derive(Clone, Copy, Debug)]
pub enum RngStream {
    /// Which host has which address.
    Addresses,
    /// A viewer's rates, region, delays and time of joining.
    Profile,
    /// Other traffic on an uplink.
    CrossTraffic,
    /// Loss and jitter.
    Path,
    /// The ports that programs and NATs choose.
    Ports,
    /// Victims and times of one `[[faults]]` entry.
    Fault,
    /// What a host's programs get from their operating system: seeds and the clock's zero.
    Machine,
    /// The origin's key.
    Key,
    /// How long the origin's disk takes.
    Disk,
    /// A whole scenario, for soaking.
    Mix,
    /// The sizes of the stream's keyframe intervals.
    Swing,
    /// When TCP transfers use an uplink.
    TcpUp,
    /// When TCP transfers use a downlink.
    TcpDown,
    /// Where in its trace an uplink starts.
    TraceStart,
    /// Loss while a browser downloads the page.
    Page,
}

/// One stream of randomness.
#[derive(Clone, Debug)]
pub struct Rng(Pcg64Mcg);

impl Rng {
    /// The `index`-th stream for `purpose`.
    pub fn new(seed: u64, purpose: RngStream, index: u32) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&seed.to_le_bytes()).update(&[purpose as u8]).update(&index.to_le_bytes());
        let mut state = [0; 16];
        hasher.finalize_xof().fill(&mut state);
        Self(Pcg64Mcg::from_seed(state))
    }

    /// Uniform in `[0, 1)`.
    #[inline]
    pub fn unit(&mut self) -> f64 {
        self.0.random()
    }

    /// True with this probability. Certain outcomes cost no draw.
    #[inline]
    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.unit() < probability
    }

    /// Uniform in `0..bound`.
    pub fn below(&mut self, bound: usize) -> usize {
        self.0.random_range(0..bound)
    }

    /// Uniform in the range.
    pub fn span(&mut self, range: Between<TimeDelta>) -> TimeDelta {
        range.low + (range.high - range.low).scaled(self.unit())
    }

    /// Uniform in the range.
    pub fn moment(&mut self, range: Between<Instant>) -> Instant {
        range.low + (range.high - range.low).scaled(self.unit())
    }

    /// Standard normal, by the Box-Muller transform.
    pub fn normal(&mut self) -> f64 {
        (-2.0 * (1.0 - self.unit()).ln()).sqrt() * (std::f64::consts::TAU * self.unit()).cos()
    }

    /// The wait for the next of some events that come at random, `mean_s` apart on average.
    pub fn wait(&mut self, mean_s: f64) -> TimeDelta {
        const LONGER_THAN_ANY_RUN_S: f64 = 1e9;
        TimeDelta::from_secs_f64((-mean_s * (1.0 - self.unit()).ln()).min(LONGER_THAN_ANY_RUN_S))
    }

    /// An index into `weights`, in proportion to them.
    pub fn weighted(&mut self, weights: &[f64]) -> usize {
        let mut left = self.unit() * weights.iter().sum::<f64>();
        let chosen = weights.iter().position(|weight| {
            left -= weight;
            left < 0.0
        });
        chosen.unwrap_or(weights.len() - 1)
    }

    /// Puts `items` in random order.
    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        rand::seq::SliceRandom::shuffle(items, &mut self.0);
    }

    /// Random bytes.
    pub fn bytes<const N: usize>(&mut self) -> [u8; N] {
        self.0.random()
    }
}
