//! The files that a scenario can name: an encoder's frame sizes, and a link's delivery times.

use std::str::FromStr;

use swarmcast_proto::TimeDelta;

/// A line of a link trace may be up to a day in.
const LATEST_MS: u32 = 86_400_000;

/// What is wrong with such a file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TraceError {
    /// One line is wrong. They count from 1.
    #[error("line {0}: {1}")]
    Line(usize, &'static str),
    /// The lines are right, but cannot be replayed.
    #[error("{0}")]
    Whole(&'static str),
}

/// Frames as an encoder produced them: a line of `bytes,is_keyframe` for each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FrameTrace {
    /// Each frame's size. They are not all 0.
    pub bytes: Vec<u32>,
    /// The numbers of the keyframes, rising. Never empty.
    pub keyframes: Vec<u32>,
}

impl FromStr for FrameTrace {
    type Err = TraceError;

    fn from_str(text: &str) -> Result<Self, TraceError> {
        let mut trace = Self { bytes: Vec::new(), keyframes: Vec::new() };
        for (number, line) in filled_lines(text) {
            let wrong = |problem| TraceError::Line(number, problem);
            let (bytes, is_keyframe) =
                line.split_once(',').ok_or(wrong("must be `bytes,is_keyframe`"))?;
            let bytes = bytes.trim().parse().or(Err(wrong("`bytes` must be a whole number")))?;
            match is_keyframe.trim().to_ascii_lowercase().as_str() {
                "1" | "true" => trace.keyframes.push(trace.bytes.len() as u32),
                "0" | "false" => {}
                _ => return Err(wrong("`is_keyframe` must be 0, 1, false or true")),
            }
            trace.bytes.push(bytes);
        }
        if trace.keyframes.is_empty() {
            return Err(TraceError::Whole("has no keyframe"));
        }
        if trace.bytes.iter().all(|&bytes| bytes == 0) {
            return Err(TraceError::Whole("has only empty frames"));
        }
        Ok(trace)
    }
}

/// A Mahimahi trace: the milliseconds at which a link can deliver, one opportunity to a line.
/// It repeats with the last of them as its period.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkTrace {
    /// Never falling, and the last is above 0.
    millis: Vec<u32>,
}

impl LinkTrace {
    /// The time after which it repeats.
    pub fn period(&self) -> TimeDelta {
        TimeDelta::millis(self.millis[self.millis.len() - 1].into())
    }

    /// The delivery opportunities in one period.
    pub fn opportunities(&self) -> i64 {
        self.millis.len() as i64
    }

    /// How long after the start the `nth` opportunity comes, counting from 0 through all periods.
    pub fn time_of(&self, nth: i64) -> TimeDelta {
        let within = self.millis[(nth % self.opportunities()) as usize];
        self.period() * (nth / self.opportunities()) + TimeDelta::millis(within.into())
    }

    /// The first opportunity that comes `elapsed` after the start, or later.
    pub fn first_from(&self, elapsed: TimeDelta) -> i64 {
        // A period's last opportunity falls on the first moment of the next.
        let periods = (elapsed.as_micros() - 1).max(0) / self.period().as_micros();
        let within = elapsed - self.period() * periods;
        let past = self.millis.partition_point(|&at| TimeDelta::millis(at.into()) < within);
        periods * self.opportunities() + past as i64
    }
}

impl FromStr for LinkTrace {
    type Err = TraceError;

    fn from_str(text: &str) -> Result<Self, TraceError> {
        let mut millis = Vec::new();
        for (number, line) in filled_lines(text) {
            let wrong = |problem| TraceError::Line(number, problem);
            let at = line.parse().ok().filter(|&at| at <= LATEST_MS);
            let at = at.ok_or(wrong("must be a whole number of milliseconds, up to a day"))?;
            if millis.last().is_some_and(|&last| at < last) {
                return Err(wrong("is earlier than the line before"));
            }
            millis.push(at);
        }
        match millis.last() {
            None | Some(0) => Err(TraceError::Whole("must last at least a millisecond")),
            Some(_) => Ok(Self { millis }),
        }
    }
}

fn filled_lines(text: &str) -> impl Iterator<Item = (usize, &str)> {
    (1..).zip(text.lines().map(str::trim)).filter(|(_, line)| !line.is_empty())
}
