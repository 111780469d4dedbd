//! One viewer's observations, passed to the checkers and to each measure.

use swarmcast_proto::{GenerationId, Instant, TimeDelta};

use super::holdings::{Held, Holdings};
use super::joining::Joining;
use super::presence::Presence;
use super::spell::{Account, Spell};
use super::stalls::Stalls;
use super::{Ledger, Tally};
use crate::check::deadline::Deadline;
use crate::check::order::Order;
use crate::check::skips::Skips;
use crate::observation::{Fingerprint, Standing, ViewerObservation};
use crate::scenario::Behaviour;
use crate::source::FRAME_RATE;

/// A viewer is ranked among the others once it has wanted, or been owed, this much.
const RANKED_FRAMES: u64 = 30 * FRAME_RATE as u64;

/// One viewer, from asking to watch until it leaves or crashes, or the run ends.
#[derive(Clone, Debug)]
pub struct Life {
    group: usize,
    behaviour: Behaviour,
    order: Order,
    deadline: Deadline,
    skips: Skips,
    /// The first and the latest generation played.
    played: Option<(u32, u32)>,
    /// The generation that would carry the picture on without a keyframe.
    picture_needs: Option<u32>,
    /// The greatest delay since it joined, or since its own or the origin's last fault.
    steady_delay: TimeDelta,
    /// `None` while a fault is in force.
    connected: Option<(Spell, Stalls)>,
    account: Account,
    presence: Presence,
    joining: Joining,
    holdings: Holdings,
    shed: bool,
}

impl Life {
    /// A viewer of the scenario's `group` asks to watch. Attackers' lives count for nothing.
    pub fn new(at: Instant, group: usize, ledger: &Ledger) -> Self {
        Self {
            group,
            behaviour: ledger.behaviours[group],
            order: Order::default(),
            deadline: Deadline::default(),
            skips: Skips::default(),
            played: None,
            picture_needs: None,
            steady_delay: TimeDelta::ZERO,
            connected: Some((Spell::first(at, ledger), Stalls::starting_by(Instant::NEVER))),
            account: Account::default(),
            presence: Presence::new(at),
            joining: Joining::new(at),
            holdings: Holdings::new(at),
            shed: false,
        }
    }

    /// Observations come in time order. Each may go to a different tally.
    pub fn observe(
        &mut self,
        at: Instant,
        seen: ViewerObservation,
        ledger: &Ledger,
        tally: &mut Tally,
    ) {
        if !self.behaviour.is_counted() {
            return;
        }
        // Real processes outlive the run by a moment. Their plays are still checked on their own time.
        let within_run = at.min(ledger.end);
        match seen {
            ViewerObservation::Played { id, bytes, interrupted } => {
                if let Some(index) = self.check_play(at, id, bytes, interrupted, ledger, tally) {
                    self.count_play(within_run, index, ledger, tally);
                }
            }
            ViewerObservation::Skipped { from, until } => self.skips.reported(from..until),
            ViewerObservation::Verified { id } => self.hold(at, id, None, ledger, tally),
            ViewerObservation::Abandoned { id, held } => {
                self.hold(at, id, Some(held), ledger, tally)
            }
            ViewerObservation::Told(standing) => {
                self.presence.advance(within_run, tally);
                self.presence.standing = standing;
                self.shed |= self.played.is_some() && standing == Standing::Refused;
            }
            ViewerObservation::ReceiveCounters(counters) => {
                self.holdings.took_in(within_run, counters, tally)
            }
            ViewerObservation::Uplink { bytes_per_sec } if self.behaviour == Behaviour::Honest => {
                self.presence.advance(within_run, tally);
                self.presence.uplink_bytes_per_sec = bytes_per_sec;
            }
            ViewerObservation::Uplink { .. } => {}
            ViewerObservation::Paused => {
                self.deadline.paused();
                self.disconnect(within_run, ledger, tally);
            }
            ViewerObservation::Cut => self.disconnect(within_run, ledger, tally),
            ViewerObservation::Back => self.reconnect(within_run, ledger, tally),
        }
    }

    /// It left or crashed at `at`, or `at` is the end of the run.
    pub fn close(mut self, at: Instant, ledger: &Ledger, tally: &mut Tally) {
        if !self.behaviour.is_counted() {
            return;
        }
        self.disconnect(at.min(ledger.end), ledger, tally);
        let Account { served, on_time, owed_frames } = self.account;
        let audience = tally.group(self.group);
        audience.served.merge(served);
        audience.on_time.merge(on_time);
        audience.served_each.extend((served.whole >= RANKED_FRAMES).then_some(served));
        audience.on_time_each.extend((owed_frames >= RANKED_FRAMES).then_some(on_time));
        self.joining.close(audience);
        audience.shed += u64::from(self.shed);
        match self.presence.standing {
            _ if self.played.is_some() => audience.admitted += 1,
            _ if at < ledger.end => audience.left_unserved += 1,
            Standing::Refused => audience.refused += 1,
            Standing::Waiting | Standing::Admitted => audience.queued_at_end += 1,
        }
    }

    /// Holds a play against the promises. Returns its index if it was right, in order and in time.
    fn check_play(
        &mut self,
        at: Instant,
        id: GenerationId,
        bytes: Fingerprint,
        interrupted: bool,
        ledger: &Ledger,
        tally: &mut Tally,
    ) -> Option<u32> {
        let violations = &mut tally.violations;
        let Some((index, entry)) = ledger.find(id) else {
            violations.wrong_bytes += 1;
            return None;
        };
        violations.wrong_bytes += u64::from(bytes != entry.bytes);
        violations.too_late += u64::from(!self.deadline.admits(at, entry.due, interrupted));
        if !self.order.admits(id, index) {
            violations.out_of_order += 1;
            return None;
        }
        let (first, passed) =
            self.played.map_or((index, 0..0), |(first, latest)| (first, latest + 1..index));
        let passed = ledger.published(passed).flatten().map(|index| ledger.entry(index).id);
        violations.unreported_skip += self.skips.unreported(passed, id);
        self.played = Some((first, index));
        let delay = at - entry.time;
        tally.delay.record(entry.time, delay);
        // A gap in the source is an outage of the origin, after which a player starts afresh.
        if !entry.follows_on {
            self.steady_delay = TimeDelta::ZERO;
        }
        if !interrupted {
            self.steady_delay = self.steady_delay.max(delay);
        }
        tally.steady_delay.record(self.steady_delay.max(delay));
        (bytes == entry.bytes && at <= entry.due).then_some(index)
    }

    fn count_play(&mut self, at: Instant, index: u32, ledger: &Ledger, tally: &mut Tally) {
        let entry = ledger.entry(index);
        tally.played_bytes += u64::from(entry.len);
        let unbroken = self.picture_needs == Some(index) && entry.follows_on;
        let watchable = unbroken || entry.starts_keyframe;
        if watchable {
            self.picture_needs = Some(index + 1);
            self.joining.watched(at, entry.frames.len() as u32, unbroken);
        }
        let verified = self.holdings.played(index).unwrap_or(at);
        self.count_ready(index, verified, ledger, tally);
        if let Some((spell, stalls)) = &mut self.connected {
            spell.played(index, watchable, ledger);
            stalls.played(at, watchable && !entry.frames.is_empty(), self.group, tally);
        }
    }

    /// Counts when a generation, now played or due, was verified, if it was owed.
    fn count_ready(&self, index: u32, verified: Instant, ledger: &Ledger, tally: &mut Tally) {
        let time = ledger.entry(index).time;
        if let (Some((spell, _)), Some((first, _))) = (&self.connected, self.played)
            && index >= first
            && spell.owed_times(ledger).contains(&time)
            && ledger.owable(index..index + 1).next().is_some()
        {
            tally.ready.record(time, verified - time);
        }
    }

    /// The decoder verified `id`, or gave it up with `abandoned` bytes in hand.
    fn hold(
        &mut self,
        at: Instant,
        id: GenerationId,
        abandoned: Option<u32>,
        ledger: &Ledger,
        tally: &mut Tally,
    ) {
        let Some((index, entry)) = ledger.find(id) else { return };
        if abandoned.is_none() && at <= entry.due.min(ledger.end) {
            tally.verified_in_time_bytes += u64::from(entry.len);
        }
        if !self.presence.excuses(entry) {
            let (bytes, verified) =
                abandoned.map_or((entry.len, at), |held| (held, Instant::NEVER));
            self.holdings.hold(Held { index, bytes, verified });
        }
        while let Some(held) = self.holdings.pop_overdue(at.min(ledger.end), ledger) {
            self.count_unplayed(held, ledger, tally);
        }
    }

    fn count_unplayed(&self, held: Held, ledger: &Ledger, tally: &mut Tally) {
        let entry = ledger.entry(held.index);
        tally.payload.unplayed += u64::from(held.bytes);
        let arriving = entry.time..held.verified.min(entry.due);
        tally.timeline.wasted_by_second.spread_over_seconds(arriving, held.bytes.into());
        if held.verified != Instant::NEVER {
            self.count_ready(held.index, held.verified, ledger, tally);
        }
    }

    fn disconnect(&mut self, at: Instant, ledger: &Ledger, tally: &mut Tally) {
        for held in self.holdings.take() {
            if ledger.entry(held.index).due <= at {
                self.count_unplayed(held, ledger, tally);
            }
        }
        self.presence.hit(at, tally);
        self.joining.stopped(at);
        if let Some((spell, stalls)) = self.connected.take() {
            let first_played = self.played.map(|(first, _)| first);
            spell.settle(at, first_played, &mut self.account, ledger, tally);
            stalls.settle(at, self.group, tally);
        }
    }

    fn reconnect(&mut self, at: Instant, ledger: &Ledger, tally: &mut Tally) {
        if self.presence.released(at, tally) {
            self.steady_delay = TimeDelta::ZERO;
            let has_played = self.played.is_some();
            let counted_by = if has_played { at + ledger.max_delay } else { Instant::NEVER };
            let spell = Spell::after_fault(at, has_played, ledger);
            self.connected = Some((spell, Stalls::starting_by(counted_by)));
        }
    }
}
