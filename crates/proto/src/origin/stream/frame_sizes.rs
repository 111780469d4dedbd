//! How far one feed lags the other, when two encoders have made them. See journal 588.
//!
//! Their pictures differ, but both spend more on a frame in which much has changed. So we slide the
//! other's frame sizes along ours, and believe a fit only if it is good and has no rival.

use std::collections::VecDeque;

use crate::sorting::sorted_by;
use crate::wire::SizeReport;
use crate::{Instant, TimeDelta};

/// How many frames of each feed are kept.
const KEPT: usize = 1_024;
/// A fit is believed only over this many frames, or more. Half as many make it a rival, as in a loop.
const LEAST_OVERLAP: usize = 250;
/// The least correlation that is believed...
const LEAST_FIT: f64 = 0.5;
/// ...if it is this much better than any other...
const LEAST_LEAD: f64 = 0.2;
/// ...that is more than this many frames away. Encoders reorder frames by about as many.
const NEAR: usize = 4;
/// The lag is the median over this many of the latest frames...
const RECENT: usize = 150;
/// ...if they have this share of the whole fit, so that most of them are in step.
const RECENT_SHARE: f64 = 0.75;
/// Each report has this many frames that the last one lacked, at most, so that one may be lost.
const NEW_IN_A_REPORT: usize = 8;
/// The count of frames leaps by this much at a new source. No few such leaps add up to none.
const LEAP: u16 = 1_021;
/// A search takes about a millisecond, and is made this often.
const SEARCH_INTERVAL: TimeDelta = TimeDelta::secs(2);

#[derive(Clone, Copy, Default)]
struct Frame {
    /// As in [`SizeReport::sizes`].
    size: u8,
    /// Its date by our clock, if that is known.
    came: Option<Instant>,
}

impl Frame {
    fn new(came: Instant, bytes: Option<usize>) -> Self {
        let size = bytes.map_or(0, |it| ((it as f64).log2() * 12.0).round() as u8);
        Self { size, came: Some(came) }
    }
}

#[derive(Default)]
struct Series {
    /// Oldest first.
    frames: VecDeque<Frame>,
    /// How many there have been.
    count: u16,
}

impl Series {
    fn push(&mut self, frame: Frame) {
        if self.frames.len() == KEPT {
            self.frames.pop_front();
        }
        self.frames.push_back(frame);
        self.count = self.count.wrapping_add(1);
    }
}

#[derive(Default)]
pub(super) struct FrameSizes {
    own: Series,
    partners: Series,
    /// How many of ours have yet to be reported.
    unreported: usize,
    searched: Option<Instant>,
    /// By the latest fit that was believed. It is negative if our feed is the earlier.
    pub lag: Option<TimeDelta>,
}

/// How much later than in `others` the same pictures are in `frames`, if their sizes show that.
/// Each has a time, and its bytes unless it is a keyframe. Only the latest thousand or so count.
pub fn lag_by_sizes<I: Iterator<Item = (Instant, Option<usize>)>>(
    frames: I,
    others: I,
) -> Option<TimeDelta> {
    let mut sizes = FrameSizes::default();
    frames.for_each(|(came, bytes)| sizes.own.push(Frame::new(came, bytes)));
    others.for_each(|(came, bytes)| sizes.partners.push(Frame::new(came, bytes)));
    sizes.search()
}

impl FrameSizes {
    /// Forgets our feed so far. The leap in its count has the other origin do so too.
    pub fn on_new_source(&mut self) {
        self.own = Series { frames: VecDeque::new(), count: self.own.count.wrapping_add(LEAP) };
        (self.unreported, self.lag) = (0, None);
    }

    /// Takes in a frame of our feed, with its `bytes` unless it is a keyframe.
    pub fn on_frame(&mut self, came: Instant, bytes: Option<usize>) {
        self.own.push(Frame::new(came, bytes));
        self.unreported = (self.unreported + 1).min(KEPT / 2);
    }

    /// The next frames to tell the other of, for a heartbeat whose clock `stamp` reads.
    pub fn report(&mut self, stamp: impl Fn(Instant) -> u64) -> Option<SizeReport> {
        self.unreported = self.unreported.saturating_sub(NEW_IN_A_REPORT);
        let newest_first = self.own.frames.iter().rev().skip(self.unreported);
        let (came, mut sizes) = (newest_first.clone().next()?.came?, [0; 16]);
        sizes.iter_mut().rev().zip(newest_first).for_each(|(size, frame)| *size = frame.size);
        let count = self.own.count.wrapping_sub(self.unreported as u16);
        Some(SizeReport { count, stamp: stamp(came), sizes })
    }

    /// Takes in the other's `report`, whose last frame `came` then by our clock.
    pub fn on_report(&mut self, now: Instant, came: Instant, report: &SizeReport) {
        let new = report.count.wrapping_sub(self.partners.count) as i16;
        if usize::from(new.unsigned_abs()) > NEW_IN_A_REPORT * 16 {
            // It has restarted, has a new source, or has not been heard for a while.
            self.partners = Series { frames: VecDeque::new(), count: report.count };
            self.lag = None;
            return;
        }
        for back in (0..new.max(0) as usize).rev() {
            let size = report.sizes.iter().nth_back(back).copied().unwrap_or(0);
            self.partners.push(Frame { size, came: (back == 0).then_some(came) });
        }
        if self.searched.is_none_or(|it| now - it >= SEARCH_INTERVAL) {
            self.searched = Some(now);
            self.lag = self.search().or(self.lag);
        }
    }

    fn search(&mut self) -> Option<TimeDelta> {
        let own = &*self.own.frames.make_contiguous();
        let partners = &*self.partners.frames.make_contiguous();
        // Our frames beside the other's, with that one's series moved `shift` frames along from wholly before ours.
        let pairs = |shift: usize| {
            let ours = &own[shift.saturating_sub(partners.len())..];
            ours.iter().zip(&partners[partners.len().saturating_sub(shift)..])
        };
        let fits = Vec::from_iter((0..own.len() + partners.len()).map(|it| correlation(pairs(it))));
        let (best, fit) = fits.iter().enumerate().max_by(|a, b| a.1.total_cmp(b.1))?;
        let is_rival =
            |(shift, other): (usize, &f64)| shift.abs_diff(best) > NEAR && fit - other < LEAST_LEAD;
        if *fit < LEAST_FIT
            || pairs(best).len() < LEAST_OVERLAP
            || fits.iter().enumerate().any(is_rival)
        {
            return None;
        }
        // Frames that one feed has lost put all later ones out of step, though the earlier still fit.
        let recent = || pairs(best).rev().take(RECENT);
        if correlation(recent()) < fit * RECENT_SHARE {
            return None;
        }
        let lags = recent().filter_map(|(ours, other)| Some(ours.came? - other.came?));
        let latest = sorted_by(&Vec::from_iter(lags), Ord::cmp);
        latest.get(latest.len() / 2).copied()
    }
}

/// Pearson's, of the sizes that both have. It is 0 if those are too few, or do not vary.
fn correlation<'a>(pairs: impl Iterator<Item = (&'a Frame, &'a Frame)>) -> f64 {
    let mut sums = [0_u32; 6];
    for (x, y) in pairs.map(|(x, y)| (u32::from(x.size), u32::from(y.size))) {
        if x > 0 && y > 0 {
            sums.iter_mut().zip([1, x, y, x * x, y * y, x * y]).for_each(|(sum, it)| *sum += it);
        }
    }
    let [count, x, y, xx, yy, xy] = sums.map(f64::from);
    let spread = ((count * xx - x * x) * (count * yy - y * y)).sqrt();
    if sums[0] < LEAST_OVERLAP as u32 / 2 || spread == 0.0 {
        0.0
    } else {
        (count * xy - x * y) / spread
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    fn noise(seed: u8, frame: i64) -> usize {
        blake3::hash(&[&[seed], &frame.to_be_bytes()[..]].concat()).as_bytes()[0].into()
    }

    /// The lag that is found in 30 s, in ms, if we get each frame `lag_ms` later than the other does.
    fn found(lag_ms: i64, size: impl Fn(u8, i64) -> usize) -> Option<i64> {
        let [mut ours, mut other] = [(); 2].map(|()| FrameSizes::default());
        for ms in (10_000..40_000).step_by(40) {
            ours.on_frame(at(ms), Some(size(1, (ms - lag_ms) / 40)));
            other.on_frame(at(ms), Some(size(2, ms / 40)));
            let report = other.report(|_| 0).unwrap();
            if noise(3, ms) > 50 {
                ours.on_report(at(ms), at(ms), &report);
            }
        }
        ours.lag.map(TimeDelta::as_millis)
    }

    #[test]
    fn two_codings_of_one_video_show_its_lag_though_reports_are_lost() {
        let size = |encoder, frame| 2_000 + 20 * noise(0, frame) + 10 * noise(encoder, frame);
        for lag_ms in [-2_000, 0, 1_200, 7_000] {
            assert_eq!(found(lag_ms, size), Some(lag_ms));
        }
    }

    #[test]
    fn frames_that_one_feed_has_lost_are_never_taken_for_a_change_of_lag() {
        let size = |encoder, frame| 2_000 + 20 * noise(0, frame) + 10 * noise(encoder, frame);
        let starts = (30_000..32_000).step_by(400);
        for (start, is_ours) in starts.flat_map(|it| [(it, true), (it, false)]) {
            let [mut ours, mut other] = [(); 2].map(|()| FrameSizes::default());
            for ms in (10_000..60_000).step_by(40) {
                let is_lost = (start..start + 1_000).contains(&ms);
                if !(is_lost && is_ours) {
                    ours.on_frame(at(ms), Some(size(1, (ms - 2_000) / 40)));
                }
                if !is_lost || is_ours {
                    other.on_frame(at(ms), Some(size(2, ms / 40)));
                }
                ours.on_report(at(ms), at(ms), &other.report(|_| 0).unwrap());
                let lag_ms = ours.lag.map(TimeDelta::as_millis);
                assert!(ms < start || lag_ms == Some(2_000), "{lag_ms:?} at {ms}, ours: {is_ours}");
            }
        }
    }

    #[test]
    fn sizes_that_are_constant_unrelated_or_periodic_show_none() {
        assert_eq!(found(1_200, |_, _| 2_000), None);
        assert_eq!(found(1_200, |encoder, frame| 2_000 + 20 * noise(encoder, frame)), None);
        assert_eq!(found(1_200, |_, frame| 2_000 + 20 * noise(0, frame % 100)), None);
    }
}
