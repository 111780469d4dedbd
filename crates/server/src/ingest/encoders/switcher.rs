//! Chooses the encoder that is on air, and where one ends and the next begins. It has no clock or
//! threads of its own. See journals 1232 and 1780.
//!
//! The one on air keeps its place while it delivers, except that a backup yields to a main encoder that
//! has been steady for a while. The next begins after the last picture that went out, whatever its delay.

use std::collections::BTreeMap;
use std::ops::Range;
use std::task::Poll;

use swarmcast_media::WORRYING_LAG;
use swarmcast_proto::{Instant, TimeDelta, UNKNOWN_FEED_LAG};

use super::comparisons::{Comparison, Comparisons, Recent};
use super::pace::Pace;
use super::reserve::Reserve;
use super::timeline::{Offset, REORDERING};
use crate::ingest::sessions::{Joint, LagLimits};
use crate::ingest::source::TimestampedBytes;

/// A main and a backup, each with a connection that has died.
const MAX_CONNECTIONS: usize = 4;
/// A main encoder takes over from a backup once it has delivered for this long without a break.
const STEADY: TimeDelta = TimeDelta::secs(10);
/// Lining two encoders up takes about a millisecond, and is done this often while one waits to go on air.
const MEASURING_INTERVAL: TimeDelta = TimeDelta::millis(100);
/// No encoder has this much more delay than another, whatever `--max-feed-lag` says.
const LONGEST_FEED_LAG: TimeDelta = TimeDelta::secs(30);
/// Healthy links jitter by less than this.
const PROMPT: TimeDelta = TimeDelta::secs(1);

/// Saves the bytes of one stream, which ends when this is dropped.
pub type Saver = Box<dyn FnMut(&[u8]) + Send>;

#[derive(Default)]
pub struct Switcher {
    pub limits: LagLimits,
    /// Begins to save an encoder that is not on air.
    pub new_saver: Option<Box<dyn Fn() -> Saver + Send>>,
    /// By number. One that finds itself missing hangs up.
    feeds: BTreeMap<u64, Feed>,
    last_number: u64,
    on_air: Option<OnAir>,
    /// The last that was on air, if it has gone and none has followed it.
    gone: Option<Feed>,
    /// When the one on air last changed or skipped, or any was not prompt.
    troubled: Option<Instant>,
}

/// One encoder's connection.
struct Feed {
    connected: Instant,
    is_backup: bool,
    bytes: Pace,
    /// `None` until it has sent one.
    pictures: Option<Pace>,
    reserve: Reserve,
    /// When it was last lined up with the one on air, and what that showed.
    measured: Option<(Instant, Option<Offset>)>,
    comparisons: Comparisons,
    /// It would have taken over, but for a comparison or for a link that may only have stalled.
    is_kept_waiting: bool,
    /// Its connection has ended. See [`Switcher::poll_last_turn`].
    has_left: bool,
    /// When another encoder's video last came, before a restart.
    earlier_end: Option<Instant>,
    /// While it is not on air.
    saver: Option<Saver>,
}

struct OnAir {
    number: u64,
    /// When it last delivered anything, and a picture. Time in which it has waited for us is added.
    delivered: Instant,
    shown: Instant,
    is_waiting: bool,
    /// It has been too far behind to be played, and has not caught up since.
    is_late: bool,
    /// Another is about to take over, and may begin at this position. That holds until this time.
    held: Option<(Instant, Instant)>,
}

/// What is to be done after a read.
#[derive(Default)]
pub struct Turn {
    /// Its encoder goes on air. These reads end the one before.
    pub takeover: Option<(Vec<TimestampedBytes>, Joint)>,
    /// Its own that go on air. If there are any, call [`Switcher::on_sent`] once they have.
    pub reads: Vec<TimestampedBytes>,
}

impl Switcher {
    /// Returns the number of the new connection.
    pub fn connect(&mut self, now: Instant, is_backup: bool) -> u64 {
        let oldest = self.feeds.keys().copied().find(|&it| !self.is_on_air(it));
        if let Some(oldest) = oldest.filter(|_| self.feeds.len() == MAX_CONNECTIONS) {
            self.feeds.remove(&oldest);
        }
        let (bytes, (pictures, reserve, measured)) = (Pace::since(now), Default::default());
        self.last_number += 1;
        let feed = Feed {
            connected: now,
            is_backup,
            bytes,
            pictures,
            reserve,
            measured,
            comparisons: Comparisons::default(),
            is_kept_waiting: false,
            has_left: false,
            earlier_end: None,
            saver: None,
        };
        self.feeds.insert(self.last_number, feed);
        self.last_number
    }

    /// When each connection came, oldest first.
    pub fn connections(&self) -> impl ExactSizeIterator<Item = Instant> {
        self.feeds.values().map(|it| it.connected)
    }

    /// Forgets them all, and returns what the one on air still had to send.
    pub fn hang_up(&mut self) -> Vec<TimestampedBytes> {
        let rest = self.on_air.as_ref().map(|it| it.number).and_then(|it| self.disconnect(it));
        *self = Self { last_number: self.last_number, ..Self::default() };
        rest.unwrap_or_default()
    }

    /// If it was on air, returns what it still had to send.
    pub fn disconnect(&mut self, number: u64) -> Option<Vec<TimestampedBytes>> {
        let feed = self.feeds.remove(&number)?;
        self.on_air.take_if(|it| it.number == number)?;
        Some(self.gone.insert(feed).reserve.release_all())
    }

    /// That connection is not the one whose video came until this `end`, before we started. Call it before [`Self::begin`].
    pub fn follow_earlier_run(&mut self, number: u64, end: Instant) {
        self.feeds.entry(number).and_modify(|it| it.earlier_end = Some(end));
    }

    /// Call it before a connection's first read. Returns whether it goes on air at once, if it is still wanted.
    pub fn begin(&mut self, now: Instant, number: u64) -> Option<bool> {
        let feed = self.feeds.get(&number)?;
        let may_repeat = |last: &Feed| {
            last.reserve.reached.is_some()
                && !feed.is_return_of(last)
                && now - last.bytes.last < LONGEST_FEED_LAG
        };
        let is_first = self.on_air.is_none()
            && !self.gone.as_ref().is_some_and(may_repeat)
            && feed.earlier_end.is_none_or(|it| now - it >= LONGEST_FEED_LAG);
        if is_first {
            self.put_on_air(now, number, false);
        } else {
            self.feeds.get_mut(&number)?.saver = self.new_saver.as_ref().map(|new| new());
        }
        Some(is_first)
    }

    /// Returns `None` if the connection is no longer wanted.
    pub fn on_read(&mut self, now: Instant, number: u64, read: TimestampedBytes) -> Option<Turn> {
        let mut feed = self.feeds.remove(&number)?;
        feed.bytes.on_delivery(now);
        feed.saver.iter_mut().for_each(|save| save(&read.1));
        let lag = self
            .last_on_air()
            .map_or(TimeDelta::ZERO, |it| it.lag() + LONGEST_FEED_LAG.min(now - it.bytes.last));
        let max_feed_lag = self.limits.max_feed_lag.min(LONGEST_FEED_LAG);
        let recent = feed.reserve.recent.take().unwrap_or_else(|| Recent::new(max_feed_lag));
        feed.reserve.recent =
            Some(recent).filter(|_| !self.feeds.is_empty() || self.gone.is_some());
        let was_kept = feed.reserve.recent.is_some();
        let has_picture = feed.reserve.hold(now, read, lag);
        if was_kept && feed.reserve.recent.is_none() {
            self.feeds.values_mut().chain([&mut feed]).for_each(Feed::forget_offset);
        }
        if has_picture {
            feed.pictures.get_or_insert(Pace::since(now)).on_delivery(now);
        }
        let is_prompt = feed.lag() < PROMPT && feed.reserve.timeline.is_level(now);
        if !is_prompt || (feed.reserve.has_skipped && self.is_on_air(number)) {
            self.troubled = Some(now);
        }
        let turn = match self.on_air.as_mut().filter(|it| it.number == number) {
            Some(on_air) => {
                let reads = match on_air.held.filter(|&(_, until)| now <= until) {
                    Some((position, _)) => feed.reserve.release_before(position),
                    None => feed.reserve.release_all(),
                };
                (on_air.delivered, on_air.is_waiting) = (now, !reads.is_empty());
                on_air.shown = if has_picture { now } else { on_air.shown };
                on_air.is_late &= feed.lag() > WORRYING_LAG;
                Turn { reads, ..Turn::default() }
            }
            None => self.take_over(now, number, &mut feed).unwrap_or_default(),
        };
        self.feeds.insert(number, feed);
        Some(turn)
    }

    /// The latest time in which, and near which, the one on air has surely left no hole.
    pub fn whole(&self) -> Range<Instant> {
        // No encoder's delay is known, so its copy of a hole may come this much sooner or later.
        let doubt = self.limits.max_feed_lag.clamp(PROMPT, LONGEST_FEED_LAG) + PROMPT;
        let shown = self.last_on_air().and_then(|it| it.pictures).map(|it| it.last - doubt);
        self.troubled.map_or(Instant::LONG_AGO, |it| it + doubt)..shown.unwrap_or(Instant::LONG_AGO)
    }

    fn last_on_air(&self) -> Option<&Feed> {
        self.on_air.as_ref().and_then(|it| self.feeds.get(&it.number)).or(self.gone.as_ref())
    }

    /// Call it once a connection has ended, until it is ready. If the one on air has stopped, this one's
    /// reserve may be the only copy, so it keeps its turn. See journal 3500.
    pub fn poll_last_turn(&mut self, now: Instant, number: u64) -> Poll<Option<Turn>> {
        let is_needed = |feed: &Feed| {
            let has_stopped = |it: &OnAir| {
                it.number != number
                    && (it.is_overdue(it.delivered, feed.bytes)
                        || self.feeds.get(&it.number).is_some_and(|it| it.has_left))
            };
            self.on_air.as_ref().is_none_or(has_stopped) && feed.reserve.start_after(None).is_some()
        };
        if !self.feeds.get(&number).is_some_and(is_needed) {
            return Poll::Ready(None);
        }
        let mut feed = self.feeds.remove(&number).expect("it is needed");
        feed.has_left = true;
        let turn = match self.take_over(now, number, &mut feed) {
            None if feed.is_kept_waiting => Poll::Pending,
            turn => Poll::Ready(turn),
        };
        self.feeds.insert(number, feed);
        turn
    }

    /// What is to be run on another thread, after a read of that connection.
    pub fn take_comparison(&mut self, number: u64) -> Option<Comparison> {
        self.feeds.get_mut(&number)?.comparisons.due.take()
    }

    pub fn on_sent(&mut self, now: Instant, number: u64) {
        if let Some(on_air) = self.on_air.as_mut().filter(|it| it.number == number) {
            on_air.shown += now - on_air.delivered;
            (on_air.delivered, on_air.is_waiting) = (now, false);
        }
    }

    /// If that one is on air, it yields to any that is prompt, as soon as it has reached what that holds.
    pub fn give_up_on(&mut self, number: u64, lag: TimeDelta) {
        self.feeds.entry(number).and_modify(|it| it.reserve.timeline.lag_by_at_least(lag));
        self.on_air.iter_mut().for_each(|it| it.is_late |= it.number == number);
    }

    fn is_on_air(&self, number: u64) -> bool {
        self.on_air.as_ref().is_some_and(|it| it.number == number)
    }

    fn put_on_air(&mut self, now: Instant, number: u64, is_waiting: bool) {
        self.on_air = Some(OnAir {
            number,
            delivered: now,
            shown: now,
            is_waiting,
            is_late: false,
            held: None,
        });
        (self.gone, self.troubled) = (None, Some(now));
        self.feeds.values_mut().for_each(Feed::forget_offset);
    }

    /// Puts the `next` on air, if it is time to and it has a keyframe to begin at.
    fn take_over(&mut self, now: Instant, number: u64, next: &mut Feed) -> Option<Turn> {
        // An earlier one that has left goes first, since it could not follow this one.
        next.is_kept_waiting = self.feeds.range(..number).any(|(_, it)| it.has_left);
        if next.is_kept_waiting {
            return None;
        }
        let (last, has_stopped) = match &self.on_air {
            None if self.gone.is_none() => {
                return self.take_over_from_earlier_run(now, number, next);
            }
            None => (self.gone.as_mut()?, true),
            Some(on_air) => {
                let last = self.feeds.get_mut(&on_air.number)?;
                let is_silent = on_air.is_overdue(on_air.delivered, next.bytes);
                let is_blind = next.pictures.is_some_and(|it| on_air.is_overdue(on_air.shown, it));
                let is_prompter =
                    on_air.is_late && next.has_pictures(now) && next.lag() <= WORRYING_LAG;
                if !(is_silent || is_blind || is_prompter || next.is_preferred_to(now, last)) {
                    next.comparisons = Comparisons::default();
                    return None;
                }
                // Its link may only have stalled. If that has died, its listener soon gives up on it.
                let has_only_copy = self.limits.only_recorded.is_some_and(|it| last.lag() >= it)
                    && !next.reaches_back_to(last);
                next.is_kept_waiting = is_silent && has_only_copy;
                (last, is_silent && !has_only_copy)
            }
        };
        let level = next.reserve.timeline.offset_if_level(&last.reserve.timeline);
        let can_wait = !has_stopped && last.has_pictures(now);
        let Poll::Ready(measured) = next.poll_offset(now, last, can_wait) else {
            next.is_kept_waiting = true;
            return None;
        };
        let offset = measured.map_or(level, |it| it.likeliest + it.error);
        // It would take viewers further back than they may be, for no need.
        if can_wait && offset - level > UNKNOWN_FEED_LAG {
            return None;
        }
        let aired = if has_stopped { last.reserve.reached } else { last.reserve.released };
        let start = next.reserve.start_after(aired.map(|it| it + offset));
        let end = start.map(|it| it.keyframe.position).or(next.reserve.reached)? - offset;
        if let Some(on_air) = &mut self.on_air {
            on_air.held = (!has_stopped).then_some((end, now + next.bytes.patience()));
        }
        let start =
            start.filter(|_| has_stopped || last.reserve.reached.is_none_or(|it| it >= end))?;
        let aired = last.reserve.reached.map(|it| last.reserve.timeline.date(it.min(end)));
        let joint = Joint {
            first: (start.keyframe.time, next.reserve.timeline.date(start.keyframe.position)),
            aired_until: aired.unwrap_or(Instant::LONG_AGO),
            delay: measured.map(|it| it.likeliest - level),
            is_return: next.is_return_of(last),
            is_measured: measured.is_some() || aired.is_none(),
            is_level: next.reserve.timeline.is_level(now),
        };
        if self.on_air.is_some() {
            last.saver = self.new_saver.as_ref().map(|new| new());
            last.saver.iter_mut().for_each(|save| last.reserve.rest().for_each(save));
        }
        next.saver = None;
        let takeover = Some((last.reserve.end_at(end), joint));
        next.forget_offset();
        // It can now connect again at the present, and lose nothing by that.
        if let Some(late) = self.on_air.as_ref().filter(|it| it.is_late && !has_stopped) {
            self.feeds.remove(&late.number);
        }
        self.put_on_air(now, number, true);
        Some(Turn { takeover, reads: next.reserve.take_from(start) })
    }

    /// Nothing shows how much delay the `next` has. Until viewers could be sent any of it, the one that was
    /// on air may come back, and spare them that skip.
    fn take_over_from_earlier_run(
        &mut self,
        now: Instant,
        number: u64,
        next: &mut Feed,
    ) -> Option<Turn> {
        let (aired_until, start) = (next.earlier_end?, next.reserve.start_after(None)?);
        if now < aired_until + self.limits.max_feed_lag {
            next.is_kept_waiting = true;
            return None;
        }
        let joint = Joint {
            first: (start.keyframe.time, next.reserve.timeline.date(start.keyframe.position)),
            aired_until,
            delay: None,
            is_measured: false,
            is_return: false,
            is_level: next.reserve.timeline.is_level(now),
        };
        next.saver = None;
        self.put_on_air(now, number, true);
        Some(Turn { takeover: Some((Vec::new(), joint)), reads: next.reserve.take_from(start) })
    }
}

impl OnAir {
    /// Whether another, at this `pace`, has gone on for too long `since` then.
    fn is_overdue(&self, since: Instant, pace: Pace) -> bool {
        !self.is_waiting && pace.last - since > pace.patience()
    }
}

impl Feed {
    fn forget_offset(&mut self) {
        (self.measured, self.comparisons) = Default::default();
    }

    fn poll_offset(&mut self, now: Instant, other: &Self, can_wait: bool) -> Poll<Option<Offset>> {
        let measured = self.offset_from(now, other);
        let sides =
            [&self.reserve, &other.reserve].map(|it| Some((it.recent.as_ref()?, &it.timeline)));
        let (None, [Some(own), Some(other)]) = (measured, sides) else {
            return Poll::Ready(measured);
        };
        let decoded = self.comparisons.poll_offset(now, [own, other], can_wait);
        decoded.map(|it| it.map(|likeliest| Offset { likeliest, error: REORDERING }))
    }

    fn lag(&self) -> TimeDelta {
        self.reserve.timeline.lag()
    }

    fn has_pictures(&self, now: Instant) -> bool {
        self.pictures.is_some_and(|it| it.is_flowing(now))
    }

    /// Whether it holds what the `other` has yet to send, if both have the same delay.
    fn reaches_back_to(&self, other: &Self) -> bool {
        let level = self.reserve.timeline.offset_if_level(&other.reserve.timeline);
        let oldest = self.reserve.start_after(None).map(|it| it.keyframe.position - level);
        oldest.is_some() && oldest <= other.reserve.reached
    }

    /// Whether it should displace an `other` that is delivering.
    fn is_preferred_to(&self, now: Instant, other: &Self) -> bool {
        let is_steady = |pace: Pace| pace.is_flowing(now) && now - pace.steady_since >= STEADY;
        // Slides would soon be taken for a lost picture, and displaced in their turn.
        let matches = |others: Pace| {
            let usual = others.patience().max(self.bytes.patience());
            self.pictures.is_some_and(|it| is_steady(it) && it.last_pause <= usual)
        };
        other.is_backup
            && !self.is_backup
            && is_steady(self.bytes)
            && other.pictures.filter(|it| it.is_flowing(now)).is_none_or(matches)
            && self.lag() <= WORRYING_LAG.max(other.lag())
    }

    /// Whether it is taken for the `other`, which has connected again and goes on from the present.
    fn is_return_of(&self, other: &Self) -> bool {
        self.is_backup == other.is_backup && self.connected >= other.bytes.last
    }

    fn offset_from(&mut self, now: Instant, other: &Self) -> Option<Offset> {
        let (own, others) = (&self.reserve.timeline, &other.reserve.timeline);
        if self.is_return_of(other) {
            return Some(Offset { likeliest: own.offset_if_level(others), error: TimeDelta::ZERO });
        }
        self.measured.take_if(|(at, _)| now - *at >= MEASURING_INTERVAL);
        self.measured.get_or_insert_with(|| (now, own.offset_from(others))).1
    }
}
