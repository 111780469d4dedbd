//! Numbers and ranges whose limits are part of their type, so that serde checks them.

use serde::Deserialize;
use swarmcast_proto::{Instant, Rate, TimeDelta};

use crate::scenario::Between;

pub type Share = Number<0, 1>;
pub type Kbps = Number<1, 1_000_000_000>;
pub type Millis = Number<0, 60_000>;
/// Up to a day.
pub type Seconds = Number<0, 86_400>;

/// Any number may be written either way.
#[derive(Clone, Copy, Deserialize)]
#[serde(untagged, expecting = "must be a number")]
pub enum Literal {
    Integer(u64),
    Float(f64),
}

/// A number from `LOW / PER` to `HIGH / PER`.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(try_from = "Literal")]
pub struct Number<const LOW: i64, const HIGH: i64, const PER: i64 = 1>(pub f64);

impl<const LOW: i64, const HIGH: i64, const PER: i64> TryFrom<Literal> for Number<LOW, HIGH, PER> {
    type Error = String;

    fn try_from(literal: Literal) -> Result<Self, String> {
        let number = match literal {
            Literal::Integer(integer) => integer as f64,
            Literal::Float(float) => float,
        };
        let (low, high) = (LOW as f64 / PER as f64, HIGH as f64 / PER as f64);
        if !(low..=high).contains(&number) {
            return Err(format!("must be from {low} to {high}, not {number}"));
        }
        Ok(Self(number))
    }
}

impl<const LOW: i64, const HIGH: i64, const PER: i64> Number<LOW, HIGH, PER> {
    pub fn secs(self) -> TimeDelta {
        TimeDelta::micros((self.0 * 1e6).round() as i64)
    }

    pub fn millis(self) -> TimeDelta {
        Self(self.0 / 1e3).secs()
    }

    /// So many seconds into the run.
    pub fn instant(self) -> Instant {
        Instant::ZERO + self.secs()
    }

    pub fn kbps(self) -> Rate {
        Rate::bytes_per_sec((self.0 * 125.0).round() as u64)
    }
}

/// A whole number from `LOW` to `HIGH`.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(try_from = "Literal")]
pub struct Whole<const LOW: u64, const HIGH: u64>(pub u64);

impl<const LOW: u64, const HIGH: u64> TryFrom<Literal> for Whole<LOW, HIGH> {
    type Error = String;

    fn try_from(literal: Literal) -> Result<Self, String> {
        let whole = match literal {
            Literal::Integer(integer) => Some(integer),
            Literal::Float(float) => Some(float as u64).filter(|&whole| whole as f64 == float),
        };
        let whole = whole.filter(|whole| (LOW..=HIGH).contains(whole));
        whole.map(Self).ok_or_else(|| format!("must be a whole number from {LOW} to {HIGH}"))
    }
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "must be a range: [low, high]")]
pub enum RangeLiteral {
    Ends([Literal; 2]),
}

/// `[low, high]`, where both are of the [`Number`] type `N`.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(try_from = "RangeLiteral", bound = "Self: TryFrom<RangeLiteral, Error = String>")]
pub struct Range<N>(pub N, pub N);

impl<const LOW: i64, const HIGH: i64> TryFrom<RangeLiteral> for Range<Number<LOW, HIGH>> {
    type Error = String;

    fn try_from(RangeLiteral::Ends([low, high]): RangeLiteral) -> Result<Self, String> {
        let (low, high) = (Number::try_from(low)?, Number::try_from(high)?);
        if low.0 > high.0 {
            return Err(format!("runs backwards, from {} to {}", low.0, high.0));
        }
        Ok(Self(low, high))
    }
}

impl<N> Range<N> {
    pub fn map<T>(self, unit: impl Fn(N) -> T) -> Between<T> {
        Between { low: unit(self.0), high: unit(self.1) }
    }
}
