//! Measures how much later our own encoder's video is than the log's, by what both show and sound like.
//! See journal 4753.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use swarmcast_media::{Keyframe, Part};
use swarmcast_proto::{Generation, Instant, TimeDelta};

use super::likeness::{Excerpt, Likeness};

/// So much of our own video is looked for, and at least the second.
const OWN_SPAN: TimeDelta = TimeDelta::secs(10);
const LEAST_SPAN: TimeDelta = TimeDelta::secs(5);
/// The log is searched as far back as any lag is believed.
const LOG_SPAN: TimeDelta = TimeDelta::secs(40);
const MAX_BYTES: usize = 64 << 20;
/// The log reaches us after its dates, and feeds jitter.
const MARGIN: TimeDelta = TimeDelta::secs(1);
/// From one try to the next: while what we have is short and has shown nothing, and from then on.
const FIRST_REST: TimeDelta = TimeDelta::secs(2);
const REST: TimeDelta = TimeDelta::secs(30);

/// Follows the first rendition, in the log and as we have it.
#[derive(Default)]
pub struct LogLag {
    own: Groups,
    logged: Groups,
    /// The last answer, until either source changes.
    lag: Option<TimeDelta>,
    /// The date of the other origin's last change of source, or other leap of its clock.
    leapt: Option<TimeDelta>,
    work: Option<JoinHandle<Option<TimeDelta>>>,
    rests_until: Option<Instant>,
}

/// The latest groups of pictures of one stream.
#[derive(Clone, Default)]
struct Groups {
    groups: VecDeque<Group>,
    len: usize,
}

#[derive(Clone)]
struct Group {
    came: Instant,
    /// Shared, so that the network thread copies no more than the last group.
    bytes: Arc<Vec<u8>>,
}

impl LogLag {
    /// Takes each part of our own.
    pub fn note_own(&mut self, part: &Part) {
        if part.rendition == 0 {
            self.own.push(part.came, &part.bytes, part.keyframe, OWN_SPAN);
        }
    }

    /// Takes each generation of the other origin's.
    pub fn note_logged(&mut self, now: Instant, generation: &Generation) {
        let manifest = generation.manifest();
        if let Some(leapt) = manifest.true_since()
            && self.leapt.replace(leapt).is_none_or(|it| it.max(leapt) - it.min(leapt) > MARGIN)
        {
            (self.logged, self.lag, self.work, self.rests_until) = Default::default();
        }
        if manifest.id.epoch.rendition == 0 {
            self.logged.push(now, generation.bytes(), manifest.keyframe, LOG_SPAN);
        }
    }

    /// Our source has been replaced, so nothing that is known of it holds.
    pub fn forget_own(&mut self) {
        (self.own, self.lag, self.work, self.rests_until) = Default::default();
    }

    /// The lag, if that is known. It is measured from time to time while it `is_wanted`.
    pub fn poll(&mut self, now: Instant, is_wanted: bool) -> Option<TimeDelta> {
        if let Some(work) = self.work.take_if(|it| it.is_finished()) {
            let lag = work.join().expect("it does not panic");
            let is_early = lag.is_none()
                && (self.logged.span(now) < LOG_SPAN || self.own.span(now) < OWN_SPAN);
            self.rests_until = Some(now + if is_early { FIRST_REST } else { REST });
            self.lag = lag.or(self.lag);
        }
        let both = [&self.own, &self.logged];
        let is_ready = self.work.is_none() && both.iter().all(|it| it.span(now) >= LEAST_SPAN);
        if is_wanted && is_ready && self.rests_until.is_none_or(|it| it <= now) {
            let [own, logged] = both.map(Groups::clone);
            self.work = Some(thread::spawn(move || {
                let ((own, own_zero), (logged, logs_zero)) =
                    own.into_excerpt().zip(logged.into_excerpt())?;
                // Either medium will do, since two encoders may have other commentary, or other lip sync.
                let media = Likeness::of_each_medium(&own, &logged);
                let lags =
                    media.iter().filter_map(|it| it.sure_lag(TimeDelta::ZERO..=TimeDelta::ZERO));
                Some(own_zero - logs_zero + lags.max()? + MARGIN)
            }));
        }
        self.lag
    }
}

impl Groups {
    /// Keeps this `span`, from a keyframe on.
    fn push(&mut self, came: Instant, bytes: &[u8], keyframe: bool, span: TimeDelta) {
        if keyframe {
            self.groups.push_back(Group { came, bytes: Arc::default() });
        }
        if let Some(last) = self.groups.back_mut() {
            Arc::make_mut(&mut last.bytes).extend(bytes);
            self.len += bytes.len();
        }
        while self.len > MAX_BYTES || self.groups.get(1).is_some_and(|it| came - it.came > span) {
            self.len -= self.groups.pop_front().map_or(0, |it| it.bytes.len());
        }
    }

    fn span(&self, now: Instant) -> TimeDelta {
        self.groups.front().map_or(TimeDelta::ZERO, |it| now - it.came)
    }

    /// All since its timestamps last went back, with the date of its zero.
    fn into_excerpt(self) -> Option<(Excerpt, Instant)> {
        let mut groups =
            self.groups.into_iter().rev().filter_map(|it| Some((Keyframe::of(&it.bytes)?.due, it)));
        let (mut zero, Group { mut came, bytes }) = groups.next()?;
        let mut all = VecDeque::from([bytes]);
        for (due, earlier) in groups {
            if zero.ticks_after(due) <= 0 {
                break;
            }
            (zero, came) = (due, earlier.came);
            all.push_front(earlier.bytes);
        }
        let bytes = Vec::from_iter(all.iter().map(|it| &it[..])).concat();
        Some((Excerpt { bytes, zero, begins_at_zero: true }, came))
    }
}
