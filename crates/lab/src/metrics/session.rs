//! One viewer's observations, passed to the checkers and to each measure.

use swarmcast_proto::{Epoch, GenerationId, Instant, TimeDelta};

use super::interval::{ConnectedInterval, ViewerTotals};
use super::join_timer::JoinTimer;
use super::presence::Presence;
use super::received_data::{Held, ReceivedData};
use super::rendition::split;
use super::stalls::Stalls;
use super::{Ledger, Metrics};
use crate::check::deadline::Deadline;
use crate::check::order::Order;
use crate::check::skips::Skips;
use crate::observation::{AdmissionState, Fingerprint, ViewerObservation};
use crate::scenario::Behaviour;
use crate::source::FRAME_RATE;

/// A viewer is ranked among the others once it has wanted, or been owed, this much.
const RANKED_FRAMES: u64 = 30 * FRAME_RATE as u64;

/// How one viewer fared.
#[derive(Clone, Copy, Debug)]
pub struct SessionOutcome {
    /// When it asked to watch.
    pub asked: Instant,
    /// When it left or crashed, or the run ended.
    pub ended: Instant,
    /// How long it waited for a steady picture, if it got one.
    pub join: Option<TimeDelta>,
    /// Wanted frames after its first picture that were not watchable.
    pub frames_missed_later: u64,
}

/// One viewer, from asking to watch until it leaves or crashes, or the run ends.
#[derive(Clone, Debug)]
pub struct ViewerSession {
    asked: Instant,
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
    connected: Option<(ConnectedInterval, Stalls)>,
    totals: ViewerTotals,
    presence: Presence,
    join_timer: JoinTimer,
    received_data: ReceivedData,
    shed: bool,
}

impl ViewerSession {
    /// A viewer of the scenario's `group` asks to watch. Attackers' sessions count for nothing.
    pub fn new(at: Instant, group: usize, ledger: &Ledger) -> Self {
        Self {
            asked: at,
            group,
            behaviour: ledger.behaviours[group],
            order: Order::default(),
            deadline: Deadline::default(),
            skips: Skips::default(),
            played: None,
            picture_needs: None,
            steady_delay: TimeDelta::ZERO,
            connected: Some((
                ConnectedInterval::first(at, ledger),
                Stalls::starting_by(Instant::NEVER),
            )),
            totals: ViewerTotals::default(),
            presence: Presence::new(at),
            join_timer: JoinTimer::new(at),
            received_data: ReceivedData::new(at),
            shed: false,
        }
    }

    /// Observations come in time order. Each may go to a different thread's metrics.
    pub fn observe(
        &mut self,
        at: Instant,
        seen: ViewerObservation,
        ledger: &Ledger,
        metrics: &mut Metrics,
    ) {
        if !self.behaviour.is_counted() {
            return;
        }
        // Real processes outlive the run by a moment. Their plays are still checked on their own
        // time.
        let within_run = at.min(ledger.end);
        match seen {
            ViewerObservation::Played { id, term, bytes, interrupted } => {
                if let Some(index) =
                    self.check_play(at, (id, term), bytes, interrupted, ledger, metrics)
                {
                    self.count_play(within_run, index, ledger, metrics);
                }
            }
            ViewerObservation::Skipped { from, until } => self.skips.reported(from..until),
            ViewerObservation::Verified { id } => self.hold(at, id, None, ledger, metrics),
            ViewerObservation::Abandoned { id, held } => {
                self.hold(at, id, Some(held), ledger, metrics)
            }
            ViewerObservation::Told(admission) => {
                self.presence.advance(within_run, metrics);
                self.presence.admission = admission;
                self.shed |= self.played.is_some() && admission == AdmissionState::Refused;
            }
            ViewerObservation::ReceiveCounters(counters) => {
                self.received_data.took_in(within_run, counters, metrics)
            }
            ViewerObservation::Uplink { bytes_per_sec } if self.behaviour == Behaviour::Honest => {
                self.presence.advance(within_run, metrics);
                self.presence.uplink_bytes_per_sec = bytes_per_sec;
            }
            ViewerObservation::Uplink { .. } | ViewerObservation::Heard(_) => {}
            ViewerObservation::Paused => {
                self.deadline.paused();
                self.disconnect(within_run, ledger, metrics);
            }
            ViewerObservation::Cut => self.disconnect(within_run, ledger, metrics),
            ViewerObservation::Back => self.reconnect(within_run, ledger, metrics),
        }
    }

    /// It left or crashed at `at`, or `at` is the end of the run. An attacker has no outcome.
    pub fn close(
        mut self,
        at: Instant,
        ledger: &Ledger,
        metrics: &mut Metrics,
    ) -> Option<SessionOutcome> {
        if !self.behaviour.is_counted() {
            return None;
        }
        self.disconnect(at.min(ledger.end), ledger, metrics);
        let ViewerTotals { served, on_time, quality, owed_frames, frames_missed_later } =
            self.totals;
        let audience = metrics.group(self.group);
        audience.served.merge(served);
        audience.on_time.merge(on_time);
        audience.quality.merge(quality);
        audience.served_each.extend((served.whole >= RANKED_FRAMES).then_some(served));
        audience.on_time_each.extend((owed_frames >= RANKED_FRAMES).then_some(on_time));
        let join = self.join_timer.close(audience);
        audience.shed += u64::from(self.shed);
        match self.presence.admission {
            _ if self.played.is_some() => audience.admitted += 1,
            _ if at < ledger.end => audience.left_unserved += 1,
            AdmissionState::Refused => audience.refused += 1,
            AdmissionState::Waiting | AdmissionState::Admitted => audience.queued_at_end += 1,
        }
        Some(SessionOutcome { asked: self.asked, ended: at, join, frames_missed_later })
    }

    /// Holds a play against the promises. Returns its index if it was right, in order and in time.
    fn check_play(
        &mut self,
        at: Instant,
        (id, term): (GenerationId, Epoch),
        bytes: Fingerprint,
        interrupted: bool,
        ledger: &Ledger,
        metrics: &mut Metrics,
    ) -> Option<u32> {
        let violations = &mut metrics.violations;
        let Some((index, entry)) = ledger.find_in(id, term) else {
            violations.wrong_bytes += 1;
            return None;
        };
        violations.wrong_bytes += u64::from(bytes != entry.bytes);
        violations.too_late += u64::from(!self.deadline.admits(at, entry.due, interrupted));
        if !self.order.admits(id, index, entry.frames.clone()) {
            violations.out_of_order += 1;
            return None;
        }
        let (first, latest) = self.played.unwrap_or((index, index));
        let is_switch = split(latest).0 != split(index).0;
        metrics.group(self.group).switches +=
            u64::from(ledger.entry(latest).id.epoch.rendition != id.epoch.rendition);
        let passed = latest + 1..if is_switch {
            ledger.rendition_of(latest).generation_from(entry.time)
        } else {
            index
        };
        let violations = &mut metrics.violations;
        let passed = ledger.published(passed).flatten().map(|index| ledger.entry(index));
        // While both origins broadcast, what the other makes in a later epoch is still to come.
        let passed = passed.filter(|it| it.id.epoch.run() <= id.epoch.run());
        let passed = passed.map(|passed| {
            let of_its_run = (ledger.renditions.iter().filter_map(|other| other.at(passed.time)))
                .filter(|twin| twin.id.epoch.run() == passed.id.epoch.run());
            let now_playing = ledger.rendition_of(index).at(passed.time).filter(|_| is_switch);
            (passed.id, of_its_run.chain(now_playing).map(|twin| twin.id))
        });
        let time_of = |other| ledger.find(other).map(|(_, entry)| entry.time);
        violations.unreported_skip += self.skips.unreported(passed, id, time_of);
        self.played = Some((first, index));
        let delay = at - entry.time;
        metrics.delay.record(entry.time, delay);
        // A gap in the source is an outage of the origin, after which a player starts afresh.
        if !entry.follows_on {
            self.steady_delay = TimeDelta::ZERO;
        }
        if !interrupted {
            self.steady_delay = self.steady_delay.max(delay);
        }
        metrics.steady_delay.record(self.steady_delay.max(delay));
        (bytes == entry.bytes && at <= entry.due).then_some(index)
    }

    fn count_play(&mut self, at: Instant, index: u32, ledger: &Ledger, metrics: &mut Metrics) {
        let entry = ledger.entry(index);
        metrics.played_bytes += u64::from(entry.len);
        let second = super::steps::second_of(entry.time);
        metrics.timeline.played_by_second.add(second..second + 1, entry.len.into());
        let is_branch_point = |needed: u32| {
            let previous = ledger.entry(needed - 1);
            previous.id.next() == entry.id
                && (previous.end, previous.frames.end)
                    == (entry.end.saturating_sub(entry.len.into()), entry.frames.start)
        };
        let unbroken = entry.follows_on
            && self.picture_needs.is_some_and(|it| it == index || is_branch_point(it));
        let watchable = unbroken || entry.starts_keyframe;
        if watchable {
            // A switch of rendition at a keyframe does not break the picture.
            let previous = self.picture_needs.replace(index + 1).map(|it| ledger.entry(it - 1));
            let is_switch = previous.is_some_and(|it| {
                it.frames.end == entry.frames.start && it.id.epoch != entry.id.epoch
            });
            self.join_timer.watched(at, entry.frames.len() as u32, unbroken || is_switch);
        }
        let verified = self.received_data.played(index).unwrap_or(at);
        self.count_ready(index, verified, ledger, metrics);
        if let Some((interval, stalls)) = &mut self.connected {
            interval.played(index, watchable, ledger);
            stalls.played(at, if watchable { entry.frames.len() } else { 0 }, self.group, metrics);
        }
    }

    /// Counts when a generation, now played or due, was verified, if it was owed.
    fn count_ready(&self, index: u32, verified: Instant, ledger: &Ledger, metrics: &mut Metrics) {
        let time = ledger.entry(index).time;
        if let (Some((interval, _)), Some((first, _))) = (&self.connected, self.played)
            && (index >= first || split(index).0 != split(first).0)
            && interval.owed_times(ledger).contains(&time)
            && ledger.owable(index..index + 1).next().is_some()
        {
            metrics.ready.record(time, verified - time);
        }
    }

    /// The decoder verified `id`, or gave it up with `abandoned` bytes in hand.
    fn hold(
        &mut self,
        at: Instant,
        id: GenerationId,
        abandoned: Option<u32>,
        ledger: &Ledger,
        metrics: &mut Metrics,
    ) {
        let Some((index, entry)) = ledger.find(id) else { return };
        if abandoned.is_none() && at <= entry.due.min(ledger.end) {
            metrics.verified_in_time_bytes += u64::from(entry.len);
        }
        if !self.presence.excuses(entry) {
            let (bytes, verified) =
                abandoned.map_or((entry.len, at), |held| (held, Instant::NEVER));
            self.received_data.hold(Held { index, bytes, verified });
        }
        while let Some(held) = self.received_data.pop_overdue(at.min(ledger.end), ledger) {
            self.count_unplayed(held, ledger, metrics);
        }
    }

    fn count_unplayed(&self, held: Held, ledger: &Ledger, metrics: &mut Metrics) {
        let entry = ledger.entry(held.index);
        metrics.payload.unplayed += u64::from(held.bytes);
        let arriving = entry.time..held.verified.min(entry.due);
        metrics.timeline.wasted_by_second.spread_over_seconds(arriving, held.bytes.into());
        if held.verified != Instant::NEVER {
            self.count_ready(held.index, held.verified, ledger, metrics);
        }
    }

    fn disconnect(&mut self, at: Instant, ledger: &Ledger, metrics: &mut Metrics) {
        for held in self.received_data.take() {
            if ledger.entry(held.index).due <= at {
                self.count_unplayed(held, ledger, metrics);
            }
        }
        self.presence.hit(at, metrics);
        self.join_timer.stopped(at);
        if let Some((interval, stalls)) = self.connected.take() {
            interval.settle(at, self.played, &mut self.totals, ledger, metrics);
            stalls.settle(at, self.group, metrics);
        }
    }

    fn reconnect(&mut self, at: Instant, ledger: &Ledger, metrics: &mut Metrics) {
        if self.presence.released(at, metrics) {
            self.steady_delay = TimeDelta::ZERO;
            let has_played = self.played.is_some();
            let counted_by = if has_played { at + ledger.max_delay } else { Instant::NEVER };
            let interval = ConnectedInterval::after_fault(at, has_played, ledger);
            self.connected = Some((interval, Stalls::starting_by(counted_by)));
        }
    }
}
