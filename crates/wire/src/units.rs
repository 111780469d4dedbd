//! Time and rates. Plain microseconds, because the simulator does this arithmetic billions of times.

use std::ops::{Add, AddAssign, Div, Mul, Sub};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A moment on a node's own monotonic clock, which must keep counting while the machine sleeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(i64);

impl Instant {
    /// The clock's arbitrary zero.
    pub const ZERO: Self = Self(0);
    /// Later than anything that will happen, with room left to add to it.
    pub const NEVER: Self = Self(i64::MAX / 4);
    /// Earlier than anything that has happened, with room left to subtract from it.
    pub const LONG_AGO: Self = Self(i64::MIN / 4);

    /// The moment this many microseconds after [`Self::ZERO`].
    pub const fn from_micros(micros: i64) -> Self {
        Self(micros)
    }

    /// Microseconds since [`Self::ZERO`].
    pub const fn as_micros(self) -> i64 {
        self.0
    }
}

/// A signed length of time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TimeDelta(i64);

impl TimeDelta {
    /// No time at all.
    pub const ZERO: Self = Self(0);

    /// This many microseconds.
    #[inline]
    pub const fn micros(micros: i64) -> Self {
        Self(micros)
    }

    /// This many milliseconds.
    pub const fn millis(millis: i64) -> Self {
        Self(millis * 1_000)
    }

    /// This many seconds.
    pub const fn secs(secs: i64) -> Self {
        Self(secs * 1_000_000)
    }

    /// This many seconds, rounded towards zero.
    pub fn from_secs_f64(secs: f64) -> Self {
        Self((secs * 1e6) as i64)
    }

    /// The length in microseconds.
    pub const fn as_micros(self) -> i64 {
        self.0
    }

    /// The length in whole milliseconds.
    pub const fn as_millis(self) -> i64 {
        self.0 / 1_000
    }

    /// The length in seconds.
    pub fn as_secs_f64(self) -> f64 {
        self.0 as f64 * 1e-6
    }

    /// The length in the 4 ms units of round trips and queues on the wire, at most 255.
    pub fn as_4ms(self) -> u8 {
        (self.as_millis() / 4).min(255) as u8
    }

    /// This many of those units.
    pub fn from_4ms(units: u8) -> Self {
        Self::millis(4 * i64::from(units))
    }

    /// This span times `factor`.
    #[inline]
    pub fn scaled(self, factor: f64) -> Self {
        Self((self.0 as f64 * factor) as i64)
    }
}

macro_rules! operator {
    ($trait:ident::$method:ident, $left:ty, $right:ty => $out:ident) => {
        impl $trait<$right> for $left {
            type Output = $out;
            #[inline]
            fn $method(self, other: $right) -> $out {
                $out(self.0.$method(other.0))
            }
        }
    };
}

operator!(Add::add, Instant, TimeDelta => Instant);
operator!(Sub::sub, Instant, TimeDelta => Instant);
operator!(Sub::sub, Instant, Instant => TimeDelta);
operator!(Add::add, TimeDelta, TimeDelta => TimeDelta);
operator!(Sub::sub, TimeDelta, TimeDelta => TimeDelta);

operator!(Add::add, Rate, Rate => Rate);

impl AddAssign<TimeDelta> for Instant {
    #[inline]
    fn add_assign(&mut self, span: TimeDelta) {
        self.0 += span.0;
    }
}

impl AddAssign for TimeDelta {
    #[inline]
    fn add_assign(&mut self, span: TimeDelta) {
        self.0 += span.0;
    }
}

impl Mul<i64> for TimeDelta {
    type Output = TimeDelta;
    #[inline]
    fn mul(self, factor: i64) -> TimeDelta {
        TimeDelta(self.0 * factor)
    }
}

impl Div<i64> for TimeDelta {
    type Output = TimeDelta;
    #[inline]
    fn div(self, divisor: i64) -> TimeDelta {
        TimeDelta(self.0 / divisor)
    }
}

/// Bytes a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rate(u64);

impl std::iter::Sum for Rate {
    fn sum<I: Iterator<Item = Self>>(rates: I) -> Self {
        Self::bytes_per_sec(rates.map(Self::as_bytes_per_sec).sum())
    }
}

impl Rate {
    /// Nothing at all.
    pub const ZERO: Self = Self(0);

    /// This many thousand bits a second.
    pub const fn kbps(kbps: u64) -> Self {
        Self(kbps * 125)
    }

    /// This many bytes a second.
    pub const fn bytes_per_sec(bytes: u64) -> Self {
        Self(bytes)
    }

    /// The rate at which `bytes` take `span`.
    #[inline]
    pub fn of(bytes: u64, span: TimeDelta) -> Self {
        Self((bytes as f64 / span.max(TimeDelta::micros(1)).as_secs_f64()) as u64)
    }

    /// The rate in bytes a second.
    pub const fn as_bytes_per_sec(self) -> u64 {
        self.0
    }

    /// The rate in thousands of bits a second.
    pub const fn as_kbps(self) -> u64 {
        self.0 / 125
    }

    /// This rate times `factor`.
    #[inline]
    pub fn scaled(self, factor: f64) -> Self {
        Self((self.0 as f64 * factor) as u64)
    }

    /// This rate less `other`, or zero.
    pub fn less(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }

    /// How many times `other` fits in this rate.
    pub fn ratio(self, other: Self) -> f64 {
        self.0 as f64 / other.0.max(1) as f64
    }

    /// How long `bytes` take, rounded up.
    pub fn time_for(self, bytes: u64) -> TimeDelta {
        TimeDelta(bytes.saturating_mul(1_000_000).div_ceil(self.0.max(1)).min(1 << 60) as i64)
    }

    /// How many bytes pass in `span`.
    pub fn bytes_in(self, span: TimeDelta) -> u64 {
        (self.0 as f64 * span.as_secs_f64()) as u64
    }
}

/// In seconds.
impl Serialize for TimeDelta {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.as_micros() as f64 / 1e6).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for TimeDelta {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        f64::deserialize(deserializer).map(|secs| Self::micros((secs * 1e6).round() as i64))
    }
}

/// In kbit/s.
impl Serialize for Rate {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.as_bytes_per_sec() as f64 / 125.0).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Rate {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        f64::deserialize(deserializer)
            .map(|kbps| Self::bytes_per_sec((kbps * 125.0).round() as u64))
    }
}
