//! Says how long the disk will last.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use super::space::{Room, Space};

/// The rate that is spoken of until one has been measured: 6 Mbit/s.
const USUAL_BYTES_PER_S: f64 = 750_000.0;
const INTERVAL: Duration = Duration::from_secs(10);
/// The rate is the mean of this many intervals, so that one quiet scene does not end a warning.
const INTERVALS: usize = 30;
/// An hour, and the time that it takes to notice.
const WARNING_S: f64 = 3_660.0;

/// All that the process has recorded. Its streams share one disk.
static ALL_BYTES: AtomicU64 = AtomicU64::new(0);

/// Measures how fast the recording grows.
pub struct Forecaster {
    began: Instant,
    bytes: u64,
    /// [`ALL_BYTES`] when it `began`.
    all_before: u64,
    /// Bytes a second, in the latest intervals that had any.
    rates: VecDeque<f64>,
    seconds_left: Option<f64>,
}

impl Forecaster {
    pub fn new(now: Instant) -> Self {
        Self {
            began: now,
            bytes: 0,
            all_before: ALL_BYTES.load(Ordering::Relaxed),
            rates: VecDeque::new(),
            seconds_left: None,
        }
    }

    /// What can be said before any video has come.
    pub fn at_start(space: &mut Space) -> Option<String> {
        Some(describe(&space.room()?, USUAL_BYTES_PER_S))
    }

    /// The recording has grown by bytes that cannot be trimmed.
    pub fn count(&mut self, bytes: u64) {
        self.bytes += bytes;
        Self::count_beside(bytes);
    }

    /// The disk has filled by bytes that do not shorten what `--retain` keeps.
    pub fn count_beside(bytes: u64) {
        ALL_BYTES.fetch_add(bytes, Ordering::Relaxed);
    }

    /// Returns a sentence when the rate is first known.
    pub fn update(&mut self, now: Instant, space: &mut Space) -> Option<String> {
        let all = ALL_BYTES.load(Ordering::Relaxed);
        if self.bytes == 0 && self.rates.is_empty() {
            (self.began, self.all_before) = (now, all);
        }
        let elapsed = Some(now - self.began).filter(|&it| it >= INTERVAL)?;
        let is_first = self.rates.is_empty();
        if self.bytes > 0 {
            self.rates.push_front(self.bytes as f64 / elapsed.as_secs_f64());
            self.rates.truncate(INTERVALS);
        }
        let of_others = (all - self.all_before - self.bytes) as f64 / elapsed.as_secs_f64();
        (self.began, self.bytes, self.all_before) = (now, 0, all);
        let (room, rate) =
            (space.room()?, self.rates.iter().sum::<f64>() / self.rates.len() as f64);
        let rate = if matches!(room, Room::Until(_)) { rate + of_others } else { rate };
        self.seconds_left = if let Room::Until(it) = room { Some(it as f64 / rate) } else { None };
        is_first.then(|| describe(&room, rate))
    }

    pub fn warning(&self) -> Option<String> {
        let left = span(self.seconds_left.filter(|&it| it < WARNING_S)?);
        Some(format!(
            "The disk for --data has room for only about {left} more, and then recording stops. \
             Make room, or set --retain to have the oldest video deleted."
        ))
    }
}

fn describe(room: &Room, bytes_per_s: f64) -> String {
    let rate = format!("At {:.1} Mbit/s", bytes_per_s / 125_000.0);
    let lasts = |bytes: u64| span(bytes as f64 / bytes_per_s);
    match *room {
        Room::Until(bytes) => {
            format!("{rate}, there is room to record for about {}.", lasts(bytes))
        }
        Room::Retained(bytes) => {
            format!("{rate}, --retain keeps about the last {}, and deletes the rest.", lasts(bytes))
        }
    }
}

/// Rounded down.
fn span(seconds: f64) -> String {
    match seconds as u64 {
        seconds @ ..120 => format!("{seconds} s"),
        seconds @ ..10_800 => format!("{} minutes", seconds / 60),
        seconds @ ..259_200 => format!("{} hours", seconds / 3_600),
        seconds => format!("{} days", seconds / 86_400),
    }
}
