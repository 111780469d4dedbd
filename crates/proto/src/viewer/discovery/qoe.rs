//! What a viewer notes for the origin's dashboard between one tracker message and the next.

use crate::stream::generation::MAX_GENERATION_LEN;
use crate::tuning::GENERATION_TIME;
use crate::viewer::event::{Event, SkipReason};
use crate::wire::QoeReport;
use crate::{Instant, Rate, TimeDelta};

pub(crate) struct QoeStats {
    played: u32,
    missed: u32,
    /// Time out of the swarm that has yet to be counted as generations missed.
    outage: TimeDelta,
    /// The delays of those played, summed.
    delays: TimeDelta,
    /// When the origin was last told of our wait, and up to what moment.
    asked: Instant,
    told_until: Instant,
}

impl QoeStats {
    pub fn new(now: Instant) -> Self {
        Self {
            played: 0,
            missed: 0,
            outage: TimeDelta::ZERO,
            delays: TimeDelta::ZERO,
            asked: now,
            told_until: now,
        }
    }

    /// What a viewer misses while it is paused or cut off says nothing about the swarm.
    pub fn note(&mut self, event: &Event) {
        match *event {
            Event::Play { delay, .. } => {
                self.played += 1;
                self.delays += delay;
            }
            Event::Skip { from, until, reason: SkipReason::Late | SkipReason::Corrupt }
                if from.epoch == until.epoch =>
            {
                self.missed = self.missed.saturating_add(until.seq - from.seq);
            }
            _ => {}
        }
    }

    /// Our line has kept us out of the swarm for this `time`, in which we hear of no generation to skip.
    pub fn note_outage(&mut self, time: TimeDelta, bitrate: Rate) {
        let each =
            bitrate.time_for(MAX_GENERATION_LEN as u64).min(GENERATION_TIME).as_micros().max(1);
        let outage = (self.outage + time).as_micros();
        self.missed = self.missed.saturating_add((outage / each) as u32);
        self.outage = TimeDelta::micros(outage % each);
    }

    pub fn has_misses(&self) -> bool {
        self.missed > 0
    }

    /// For an announcement. If that is lost, so is the sample, which favours no outcome.
    pub fn take_playback(&mut self) -> QoeReport {
        let clamp = |count: &mut u32| std::mem::take(count).min(u16::MAX.into()) as u16;
        let mean = std::mem::take(&mut self.delays) / i64::from(self.played.max(1));
        let delay = (mean.as_millis() + QoeReport::DELAY_UNIT_MS / 2) / QoeReport::DELAY_UNIT_MS;
        let (played, missed) = (clamp(&mut self.played), clamp(&mut self.missed));
        QoeReport { played, missed, delay: delay.min(255) as u8, waited_cs: 0 }
    }

    /// For a request to be admitted. A wait is told again until the origin answers, because a busy
    /// origin drops requests just when the queue is longest.
    pub fn waiting(&self, now: Instant) -> QoeReport {
        let waited_cs = ((self.horizon(now) - self.told_until).as_millis() / 10)
            .clamp(0, u16::MAX.into()) as u16;
        QoeReport { waited_cs, ..QoeReport::default() }
    }

    /// The origin has answered the request that was sent when we `asked`.
    pub fn wait_was_told(&mut self, asked: Instant) {
        if asked > self.asked {
            (self.told_until, self.asked) = (self.horizon(asked), asked);
        }
    }

    /// There is no wait to tell of.
    pub fn end_wait(&mut self, now: Instant) {
        (self.told_until, self.asked) = (now, now);
    }

    /// A wait is told half-way to the next request, so as not to fall behind as requests thin out.
    fn horizon(&self, now: Instant) -> Instant {
        now + (now - self.asked) / 2
    }
}
