//! When to decode two encoders that nothing else lines up, and what that has shown. See journal 2608.

use std::collections::{BTreeMap, VecDeque};

use swarmcast_proto::{Instant, TimeDelta};

use super::timeline::Timeline;
use crate::ingest::likeness::{Excerpt, lag_by_decoding};

/// So much of each is needed, and no more than so much is kept.
const LEAST_SPAN: TimeDelta = TimeDelta::secs(7);
const LONGEST_SPAN: TimeDelta = TimeDelta::secs(20);
const MAX_BYTES: usize = 32 << 20;
/// The wait before the next try doubles, since a slate never shows anything.
const FIRST_WAIT: TimeDelta = TimeDelta::secs(5);
const LONGEST_WAIT: TimeDelta = TimeDelta::secs(300);
/// A change that can be put off waits for a comparison for no longer than this.
const PATIENCE: TimeDelta = TimeDelta::secs(20);

/// An encoder's latest reads, whether or not they have gone on air.
#[derive(Default)]
pub struct Recent {
    /// When each stretch began to come, the headers that it needs, and its bytes.
    stretches: VecDeque<(Instant, Vec<u8>, Vec<u8>)>,
    bytes: usize,
}

impl Recent {
    /// A reader can begin at any `entry` in these `bytes`, after its headers.
    pub fn push(&mut self, came: Instant, mut bytes: &[u8], entry: Option<&(usize, Vec<u8>)>) {
        let is_due = self.stretches.back().is_none_or(|it| came - it.0 >= TimeDelta::millis(500));
        if let Some((place, headers)) = entry.filter(|_| is_due) {
            self.extend(bytes.split_off(..*place).unwrap_or_default());
            self.stretches.push_back((came, headers.clone(), Vec::new()));
        }
        self.extend(bytes);
        while self.bytes > MAX_BYTES
            || self.stretches.front().is_some_and(|it| came - it.0 > LONGEST_SPAN)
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
        let mut bytes = self.stretches.front()?.1.clone();
        self.stretches.iter().for_each(|it| bytes.extend(&it.2));
        let (zero, position) = timeline.before_latest(self.span(now))?;
        Some((Excerpt { bytes, zero }, position))
    }
}

/// Work for another thread.
pub struct Comparison {
    /// The two connections' numbers, in order.
    pub pair: [u64; 2],
    excerpts: [(Excerpt, Instant); 2],
}

impl Comparison {
    /// How much the first's positions exceed the second's.
    pub fn run(&self) -> Option<TimeDelta> {
        let [(own, own_zero), (other, others_zero)] = &self.excerpts;
        Some(lag_by_decoding(own, other)? + (*own_zero - *others_zero))
    }
}

struct Record {
    began: Instant,
    wait: TimeDelta,
    is_running: bool,
    offset: Option<TimeDelta>,
}

/// By pair.
#[derive(Default)]
pub struct Comparisons(BTreeMap<[u64; 2], Record>);

impl Comparisons {
    /// One of these two connections, if that is due.
    pub fn begin(
        &mut self,
        now: Instant,
        mut sides: [(u64, &Recent, &Timeline); 2],
    ) -> Option<Comparison> {
        sides.sort_by_key(|&(number, ..)| number);
        let pair = sides.map(|(number, ..)| number);
        let last = self.0.get(&pair);
        if sides.iter().any(|(_, recent, _)| recent.span(now) < LEAST_SPAN)
            || last.is_some_and(|it| it.is_running || now < it.began + it.wait)
        {
            return None;
        }
        let wait = last.map_or(FIRST_WAIT, |it| LONGEST_WAIT.min(it.wait * 2));
        let record =
            Record { began: now, wait, is_running: false, offset: last.and_then(|it| it.offset) };
        self.0.insert(pair, record);
        sides[0].2.offset_from(sides[1].2).is_none().then_some(())?;
        let [own, other] = sides.map(|(_, recent, timeline)| recent.excerpt(now, timeline));
        let excerpts = [own?, other?];
        self.0.get_mut(&pair)?.is_running = true;
        Some(Comparison { pair, excerpts })
    }

    pub fn finish(&mut self, pair: [u64; 2], offset: Option<TimeDelta>) {
        if let Some(record) = self.0.get_mut(&pair).filter(|it| it.is_running) {
            (record.is_running, record.offset) = (false, offset.or(record.offset));
        }
    }

    /// How much the positions of the connection of this `number` exceed the `other`'s.
    pub fn offset(&self, number: u64, other: u64) -> Option<TimeDelta> {
        let offset = self.of(number, other)?.offset?;
        Some(if number < other { offset } else { TimeDelta::ZERO - offset })
    }

    /// Whether that may soon be known. The first try has too little video to show a long delay.
    pub fn is_awaited(&self, now: Instant, number: u64, other: u64) -> bool {
        self.of(number, other).is_some_and(|it| {
            it.offset.is_none()
                && (it.is_running || it.wait == FIRST_WAIT)
                && now - it.began < PATIENCE
        })
    }

    /// Forgets the other connections, which have gone, or whose timestamps have jumped.
    pub fn keep_only(&mut self, is_kept: impl Fn(u64) -> bool) {
        self.0.retain(|pair, _| pair.iter().copied().all(&is_kept));
    }

    fn of(&self, number: u64, other: u64) -> Option<&Record> {
        self.0.get(&[number.min(other), number.max(other)])
    }
}
