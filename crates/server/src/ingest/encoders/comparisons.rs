//! When to decode two encoders that nothing else lines up, and what that has shown. See journal 3102.
//!
//! That is done only when one is to take over. What they showed earlier may have been a film that each had of its own.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::task::Poll;

use swarmcast_proto::{Instant, TimeDelta};

use super::timeline::Timeline;
use crate::ingest::likeness::{Excerpt, Likeness};

/// So much of each is needed.
const LEAST_SPAN: TimeDelta = TimeDelta::secs(7);
/// This much is kept beyond the most that their delays can differ by.
const SPARE_SPAN: TimeDelta = TimeDelta::secs(12);
const MAX_BYTES: usize = 32 << 20;
/// A change that can be put off has a second try this much later, since the first may have too little video.
const RETRY: TimeDelta = TimeDelta::secs(5);
/// How long a change waits for a try, if it can be put off, and if not.
const PATIENCE: TimeDelta = TimeDelta::secs(20);
const URGENT_PATIENCE: TimeDelta = TimeDelta::secs(3);
/// An answer is forgotten at this age, if the change has still not come about.
const LONGEST_USE: TimeDelta = TimeDelta::secs(60);

/// An encoder's latest reads, whether or not they have gone on air.
pub struct Recent {
    max_feed_lag: TimeDelta,
    /// When each stretch began to come, the headers that it needs, and its bytes.
    stretches: VecDeque<(Instant, Vec<u8>, Vec<u8>)>,
    bytes: usize,
}

impl Recent {
    pub fn new(max_feed_lag: TimeDelta) -> Self {
        Self { max_feed_lag, stretches: VecDeque::new(), bytes: 0 }
    }

    /// A reader can begin at any `entry` in these `bytes`, after its headers.
    pub fn push(&mut self, came: Instant, mut bytes: &[u8], entry: Option<&(usize, Vec<u8>)>) {
        let is_due = self.stretches.back().is_none_or(|it| came - it.0 >= TimeDelta::millis(500));
        if let Some((place, headers)) = entry.filter(|_| is_due) {
            self.extend(bytes.split_off(..*place).unwrap_or_default());
            self.stretches.push_back((came, headers.clone(), Vec::new()));
        }
        self.extend(bytes);
        while self.bytes > MAX_BYTES
            || self.stretches.front().is_some_and(|it| came - it.0 > SPARE_SPAN + self.max_feed_lag)
        {
            self.bytes -= self.stretches.pop_front().map_or(0, |it| it.2.len());
        }
    }

    fn extend(&mut self, bytes: &[u8]) {
        if let Some((.., last)) = self.stretches.back_mut() {
            last.extend(bytes);
            self.bytes += bytes.len();
        }
    }

    fn span(&self, now: Instant) -> TimeDelta {
        self.stretches.front().map_or(TimeDelta::ZERO, |it| now - it.0)
    }

    /// With the position of its zero.
    fn excerpt(&self, now: Instant, timeline: &Timeline) -> Option<(Excerpt, Instant)> {
        let mut bytes = self.stretches.front().filter(|_| self.span(now) >= LEAST_SPAN)?.1.clone();
        self.stretches.iter().for_each(|it| bytes.extend(&it.2));
        let (zero, position) = timeline.before_latest(self.span(now))?;
        Some((Excerpt { bytes, zero, begins_at_zero: false }, position))
    }
}

/// Work for another thread.
pub struct Comparison {
    excerpts: [(Excerpt, Instant); 2],
    /// The least and the most that `--max-feed-lag` lets the answer be.
    plausible: [TimeDelta; 2],
    answer: Answer,
}

/// How much the first's positions exceed the second's, if that is sure.
type Answer = Arc<OnceLock<Option<TimeDelta>>>;

impl Comparison {
    fn new(now: Instant, sides: [(&Recent, &Timeline); 2]) -> Option<Self> {
        let [own, other] = sides.map(|(recent, timeline)| recent.excerpt(now, timeline));
        let (level, most) = (sides[0].1.offset_if_level(sides[1].1), sides[0].0.max_feed_lag);
        let plausible = [level - most, level + most];
        Some(Self { excerpts: [own?, other?], plausible, answer: Answer::default() })
    }

    pub fn run(self) {
        let [(own, own_zero), (other, others_zero)] = &self.excerpts;
        let zeros = *own_zero - *others_zero;
        let [least, most] = self.plausible.map(|it| it - zeros);
        self.answer.get_or_init(|| Some(Likeness::of(own, other)?.sure_lag(least..=most)? + zeros));
    }
}

impl Drop for Comparison {
    fn drop(&mut self) {
        self.answer.get_or_init(|| None);
    }
}

/// Of one encoder that is to take over, with the one that it would follow.
#[derive(Default)]
pub struct Comparisons {
    latest: Option<Try>,
    /// It has yet to be run.
    pub due: Option<Comparison>,
}

struct Try {
    began: Instant,
    is_first: bool,
    answer: Answer,
}

impl Comparisons {
    /// How much the first's positions exceed the second's. Call it for as long as the change is wanted.
    pub fn poll_offset(
        &mut self,
        now: Instant,
        sides: [(&Recent, &Timeline); 2],
        can_wait: bool,
    ) -> Poll<Option<TimeDelta>> {
        self.latest.take_if(|it| now - it.began > LONGEST_USE);
        let is_due = self.latest.as_ref().is_none_or(|it| {
            can_wait && it.is_first && it.answer.get() == Some(&None) && now - it.began >= RETRY
        });
        if is_due {
            self.due = Comparison::new(now, sides);
            let (is_first, answer) =
                (self.latest.is_none(), self.due.as_ref().map(|it| it.answer.clone()));
            self.latest = answer.map(|answer| Try { began: now, is_first, answer });
        }
        let Some(latest) = &mut self.latest else { return Poll::Ready(None) };
        // With no answer, viewers would wait for the whole of the lag that may be.
        let patience =
            if can_wait { PATIENCE } else { URGENT_PATIENCE.min(sides[0].0.max_feed_lag) };
        let answer = latest.answer.get();
        let may_come = answer.is_none_or(|it| it.is_none() && can_wait && latest.is_first);
        if may_come && now - latest.began < patience {
            return Poll::Pending;
        }
        Poll::Ready(answer.copied().flatten())
    }
}
