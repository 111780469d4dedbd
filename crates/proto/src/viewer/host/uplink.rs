//! A viewer's uplink: first probed, then estimated from its children's feedback, and kept within its
//! owner's limit and its processor's.

use crate::congestion::probe::Prober;
use crate::congestion::processor::ProcessorLimit;
use crate::congestion::uplink::UplinkEstimator;
use crate::congestion::vote::Voter;
use crate::diagnostics::Diagnostic;
use crate::params::CongestionParams;
use crate::tuning::TICK;
use crate::wire::{Feedback, ProbeResult, Timestamp};
use crate::{ConnectionId, Instant, LinkProfile, Net, Rate, TimeDelta};

/// What an uplink is taken for until it has been measured.
const UNMEASURED: Rate = Rate::kbps(300);
/// Of the owner's limit, what is planned for. The rest covers the pacer's bursts.
const LIMIT_SHARE: f64 = 0.95;
/// A scene is busy above this multiple of its contract. Keyframes alone do not take it there.
pub(in crate::viewer) const BUSY_SCENE: f64 = 1.05;
/// A full uplink does not stop neighbours from being heard. So if none has been for this long, the
/// network or our own program has stood still. See journal 1320.
const OUTAGE: TimeDelta = TimeDelta::millis(700);

pub(in crate::viewer) struct Uplink {
    params: &'static CongestionParams,
    estimator: UplinkEstimator,
    processor: ProcessorLimit,
    prober: Prober,
    /// What the probe found, or what a relay's owner said.
    probed: Rate,
    is_relay: bool,
    limit: Rate,
    /// The profile of a link to a viewer of our own kind.
    pub link: LinkProfile,
    next_tick: Instant,
    /// When any neighbour was last heard.
    heard: Instant,
    /// When the last [`OUTAGE`] ended.
    resumed: Instant,
}

fn planned(limit: Option<Rate>) -> Rate {
    limit.map_or(Rate::bytes_per_sec(u64::MAX), |limit| limit.scaled(LIMIT_SHARE))
}

impl Uplink {
    pub fn new(
        params: &'static CongestionParams,
        link: LinkProfile,
        limit: Option<Rate>,
        now: Instant,
    ) -> Self {
        Self {
            params,
            estimator: UplinkEstimator::new(&params.uplink, UNMEASURED, now),
            processor: ProcessorLimit::new(&params.processor, now),
            prober: Prober::new(limit != Some(Rate::ZERO), link.first_burst),
            probed: UNMEASURED,
            is_relay: false,
            limit: planned(limit),
            link,
            next_tick: now,
            heard: Instant::NEVER,
            resumed: Instant::LONG_AGO,
        }
    }

    pub fn set_limit(&mut self, limit: Option<Rate>) {
        if std::mem::replace(&mut self.limit, planned(limit)) == Rate::ZERO {
            self.prober.restart(limit != Some(Rate::ZERO));
        }
        if self.is_relay {
            // A relay has nothing but its owner's word to go by, so it keeps the last if none is given.
            self.probed = limit.unwrap_or(self.probed);
            self.limit = planned(Some(self.probed));
            self.prober.skip();
            self.estimator.reset(self.probed);
        }
    }

    /// Starts from the owner's word, since no probe can resolve a relay's uplink.
    pub fn assume(&mut self, now: Instant, uplink: Rate) {
        self.estimator = UplinkEstimator::new(&self.params.server_uplink, uplink, now);
        self.is_relay = true;
        self.set_limit(Some(uplink));
    }

    pub fn is_relay(&self) -> bool {
        self.is_relay
    }

    /// Whether its owner lets it forward at all.
    pub fn may_upload(&self) -> bool {
        self.limit > Rate::ZERO
    }

    /// What it can send, within its owner's limit.
    pub fn estimate(&self) -> Rate {
        self.estimator.estimate().min(self.limit)
    }

    /// What the line carries, whatever the limits.
    pub fn line_rate(&self) -> Rate {
        self.estimator.estimate()
    }

    /// What it can send while `kept` of the line stays free, within every limit.
    pub fn capacity(&self, kept: Rate) -> Rate {
        let capacity = self.line_rate().less(kept).min(self.limit);
        self.processor.limit().map_or(capacity, |limit| limit.min(capacity))
    }

    /// How fast to send. An estimate rises only when a burst outruns it, so nothing is kept from this.
    pub fn pace(&self) -> Rate {
        self.estimator.pace().min(self.limit)
    }

    /// What the probe found, once it is over.
    pub fn probed(&self) -> Option<Rate> {
        self.prober.is_done().then_some(self.probed)
    }

    /// Whether there is a measurement, though another may be under way.
    pub fn is_known(&self) -> bool {
        self.prober.is_done() || self.prober.is_repeat()
    }

    /// The whole line, once it has been measured. A viewer that may not upload never probes it, and
    /// takes it to be ample.
    pub fn measured(&self) -> Option<Rate> {
        let line =
            if self.may_upload() { self.probed.max(self.line_rate()) } else { planned(None) };
        self.is_known().then_some(line)
    }

    /// Call before anything is sent.
    #[inline]
    pub fn note(&mut self, now: Instant, net: &impl Net) {
        self.estimator.record_sent(now, net.sent());
    }

    pub fn wants_to_probe(&self, now: Instant) -> bool {
        self.prober.is_due(now)
    }

    /// Sends a probe train to a parent, unless the trains themselves seem to choke the uplink.
    pub fn probe(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        match self.prober.give_up() {
            Some(rate) => self.on_probed(rate),
            None => self.prober.send(now, conn, net),
        }
    }

    /// Sends one more on a new connection, if the measurement is in doubt.
    pub fn confirm(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        self.prober.retry(now, conn, net);
    }

    /// A parent has timed a train. Returns whether that says anything new of the uplink.
    pub fn on_measured(
        &mut self,
        now: Instant,
        conn: ConnectionId,
        timing: ProbeResult,
        net: &mut impl Net,
    ) -> bool {
        let Some(rate) = self.prober.on_measured(conn, timing) else { return false };
        self.on_probed(rate);
        if !self.prober.is_done() {
            self.probe(now, conn, net);
        }
        true
    }

    fn on_probed(&mut self, rate: Rate) {
        if !self.prober.is_repeat() || (self.prober.is_done() && rate > self.line_rate()) {
            self.probed = rate;
            self.estimator.reset(rate);
        }
    }

    /// A message has come from a parent or a child.
    #[inline]
    pub fn on_heard(&mut self, now: Instant) {
        if now - std::mem::replace(&mut self.heard, now) > OUTAGE {
            self.resumed = now;
            self.estimator.forget_paths();
        }
    }

    pub fn on_feedback(&mut self, now: Instant, conn: ConnectionId, vote: (Voter, Feedback)) {
        let (voter, feedback) = vote;
        // Packets that an outage held up look as if they had queued on the uplink.
        if now - Timestamp::at(now).since(feedback.stamp) >= self.resumed {
            self.estimator.on_feedback(now, conn, voter, feedback);
        }
    }

    /// Takes in the stream's present `bitrate`, and the `contract` by which its lanes are priced.
    pub fn on_scene(&mut self, bitrate: Rate, contract: Rate) {
        self.estimator.is_scene_busy = bitrate > contract.scaled(BUSY_SCENE);
    }

    pub fn on_busy(&mut self, time: TimeDelta) {
        self.processor.on_busy(time);
    }

    pub fn on_late_timer(&mut self, lateness: TimeDelta) {
        self.estimator.on_late_timer(lateness);
        self.on_busy(lateness);
    }

    /// Any subscription may call it, and it acts once in a tick. The `loss` on the way in stands for
    /// the usual on the way out.
    pub fn tick(&mut self, now: Instant, loss: f32, net: &mut impl Net) {
        if now < self.next_tick {
            return;
        }
        self.next_tick = now + TICK;
        self.estimator.paths_have_windows = self.link.has_window;
        self.estimator.update(now, loss.into());
        if let Some(limit) = self.processor.tick(now, net.sent(), self.line_rate()) {
            net.log(Diagnostic::ProcessorOverloaded { limit });
        }
        if self.line_rate() < self.limit {
            self.prober.repeat_if_vague(now);
        }
    }
}
