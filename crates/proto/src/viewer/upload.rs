//! A viewer's sending half: the [`Sender`], kept within an uplink that nobody has told it about.

use super::low_bandwidth;
use super::overheads;
use crate::congestion::estimator::BandwidthEstimator;
use crate::congestion::probe::Prober;
use crate::congestion::processor::ProcessorLimit;
use crate::congestion::relay::RelayRateController;
use crate::congestion::reprobe::ReprobeTimer;
use crate::diagnostics::Diagnostic;
use crate::mesh_timers::MeshTimers;
use crate::sender::Sender;
use crate::tuning::LANES;
use crate::wire::{Feedback, ProbeResult};
use crate::{ConnectionId, Fidelity, Instant, Lanes, Net, Params, Rate, TimeDelta};

/// Of the owner's limit, what is planned for. The rest covers the pacer's bursts.
const LIMIT_SHARE: f64 = 0.95;
/// A tab whose uplink is slower than the stream leaves this share of the stream's rate unused. Once
/// its own requests and acknowledgements queue behind what it forwards, its supply stalls too.
const WEAK_TAB_RESERVE: f64 = 0.14;
/// One IP prefix may have a child for every this many lanes: under half of the places.
const LANES_PER_PREFIX_CHILD: usize = 4;
/// Beyond one child for every two lanes, this many may stand by.
const SPARE_CHILDREN: usize = 6;

pub(super) struct Upload {
    pub sender: Sender,
    uplink: BandwidthEstimator,
    processor: ProcessorLimit,
    prober: Prober,
    reprobe: ReprobeTimer,
    /// The probe under way is not the first, so the estimate holds meanwhile and can only rise.
    is_reprobing: bool,
    /// Only a relay has one.
    relay_rate: Option<Box<RelayRateController>>,
    limit: Rate,
    /// The share of the uplink that is this rendition's.
    share: f64,
    bitrate: Rate,
    in_tab: bool,
    pub among_tabs: bool,
}

fn planned(limit: Option<Rate>) -> Rate {
    limit.map_or(Rate::bytes_per_sec(u64::MAX), |limit| limit.scaled(LIMIT_SHARE))
}

impl Upload {
    pub fn new(
        params: &'static Params,
        limit: Option<Rate>,
        fidelity: Fidelity,
        seed: [u8; 32],
        now: Instant,
    ) -> Self {
        Self {
            sender: Sender::new(&params.sender, LANES_PER_PREFIX_CHILD, seed, now),
            uplink: BandwidthEstimator::new(now),
            processor: ProcessorLimit::new(&params.congestion.processor, now),
            prober: Prober::new(limit != Some(Rate::ZERO), fidelity),
            reprobe: ReprobeTimer::new(now),
            is_reprobing: false,
            relay_rate: None,
            limit: planned(limit),
            share: 1.0,
            bitrate: crate::tuning::ASSUMED_BITRATE,
            in_tab: false,
            among_tabs: false,
        }
    }

    pub fn enter_tab(&mut self) {
        (self.in_tab, self.prober.in_tab) = (true, true);
        self.uplink.enter_tab();
    }

    pub fn set_limit(&mut self, limit: Option<Rate>) {
        if std::mem::replace(&mut self.limit, planned(limit)) == Rate::ZERO {
            self.prober.restart(limit != Some(Rate::ZERO));
        }
        if let Some(relay_rate) = &mut self.relay_rate {
            // A relay has nothing but its owner's word to go by, so it keeps the last if none is given.
            let uplink = limit.unwrap_or(self.uplink.probed());
            relay_rate.set_promised(planned(Some(uplink)));
            self.prober.skip();
            self.uplink.on_probed(uplink);
        }
        self.apply();
    }

    /// Starts from the measurement that the same viewer has made for another rendition.
    pub fn inherit(&mut self, other: &Self, bitrate: Rate) {
        self.bitrate = bitrate;
        if other.upload_lanes().is_some() {
            self.prober.skip();
            self.uplink.on_probed(other.uplink.estimate());
        }
        self.apply();
    }

    pub fn set_share(&mut self, share: f64) {
        self.share = share;
        self.apply();
    }

    /// What it would offer to a swarm that had all of it.
    pub fn offered(&self) -> Rate {
        Lanes::price(self.bitrate).scaled(f64::from(self.sender.capacity()) / self.share)
    }

    pub fn estimate(&self) -> Rate {
        self.uplink.estimate().min(self.limit)
    }

    /// Whether the uplink is too slim for anything but watching, or may yet prove to be.
    pub fn needs_low_bandwidth(&self) -> bool {
        self.among_tabs
            && low_bandwidth::is_light(self.bitrate)
            && (low_bandwidth::is_slim(self.uplink.probed()) || !self.prober.is_done())
    }

    /// The uplink in lanes, once it has been measured.
    pub fn upload_lanes(&self) -> Option<u16> {
        (self.prober.is_done() || self.is_reprobing).then(|| self.sender.capacity() as u16)
    }

    /// The same for parents, who give an unmeasured viewer the benefit of the doubt.
    pub fn presumed_upload_lanes(&self) -> u16 {
        self.upload_lanes().unwrap_or(LANES.into())
    }

    pub fn has_place_for_a_child(&self) -> bool {
        let lanes = self.sender.capacity() as usize;
        lanes > 0 && self.sender.children() < lanes / 2 + SPARE_CHILDREN
    }

    /// Call before anything is sent.
    #[inline]
    pub fn note(&mut self, now: Instant, net: &impl Net) {
        self.uplink.note(now, net.sent());
    }

    /// Starts from the owner's word, since no probe can resolve a relay's uplink. From then on
    /// only the [`RelayRateController`] corrects it.
    pub fn assume(&mut self, now: Instant, uplink: Rate) {
        self.relay_rate = Some(Box::new(RelayRateController::new(self.limit, now)));
        self.prober.skip();
        self.uplink.on_probed(uplink);
        self.apply();
    }

    pub fn wants_to_probe(&self, now: Instant) -> bool {
        self.prober.is_due(now)
    }

    /// Sends a probe train to a parent, unless the trains themselves seem to choke the uplink.
    pub fn probe(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        if let Some(rate) = self.prober.give_up() {
            if !std::mem::take(&mut self.is_reprobing) {
                self.uplink.on_probed(rate);
            }
            return self.apply();
        }
        self.prober.send(now, conn, net);
    }

    /// Sends one more on a new connection, if the measure is in doubt.
    pub fn confirm(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        self.prober.retry(now, conn, net);
    }

    /// A parent has timed a train. Returns whether that completes the measurement.
    pub fn on_measured(
        &mut self,
        now: Instant,
        conn: ConnectionId,
        timing: ProbeResult,
        bitrate: Rate,
        net: &mut impl Net,
    ) -> bool {
        let Some(rate) = self.prober.on_measured(conn, timing) else { return false };
        if !self.is_reprobing || (self.prober.is_done() && rate > self.uplink.estimate()) {
            self.uplink.on_probed(rate);
        }
        self.is_reprobing &= !self.prober.is_done();
        self.bitrate = bitrate;
        self.apply();
        if !self.prober.is_done() {
            self.probe(now, conn, net);
        }
        self.prober.is_done()
    }

    pub fn on_feedback(&mut self, now: Instant, conn: ConnectionId, feedback: Feedback) {
        let Some((voter, feedback)) = self.sender.check_feedback(conn, feedback) else { return };
        match &mut self.relay_rate {
            Some(relay_rate) => relay_rate.on_feedback(voter, feedback),
            None => self.uplink.on_feedback(now, voter, feedback, self.sender.children()),
        }
        self.apply();
    }

    pub fn on_busy(&mut self, time: TimeDelta) {
        self.processor.on_busy(time);
    }

    /// Lanes are priced by `bitrate`. The `loss` on the way in stands for the usual on the way out.
    pub fn tick(&mut self, now: Instant, bitrate: Rate, loss: f32, net: &mut impl Net) {
        self.bitrate = bitrate;
        self.sender.scheduler.set_share(now, self.share);
        self.uplink.expect_loss(loss);
        if let Some(relay_rate) = &mut self.relay_rate {
            self.limit = relay_rate.limit(now, net.sent());
        }
        if self.sender.leased() == 0 {
            self.uplink.idle();
        }
        if let Some(limit) = self.processor.tick(now, net.sent(), self.uplink.estimate()) {
            net.log(Diagnostic::ProcessorOverloaded { limit });
        }
        self.consider_reprobe(now);
        if self.limit == Rate::ZERO {
            self.sender.dismiss_all(now, net);
        }
        self.apply();
        self.sender.tick(now, net);
    }

    fn consider_reprobe(&mut self, now: Instant) {
        let can_probe = self.prober.is_done()
            && self.relay_rate.is_none()
            && !self.in_tab
            && !self.needs_low_bandwidth();
        let doubtful = self.prober.was_vague || self.uplink.has_collapsed();
        let estimate = self.uplink.estimate();
        if self.reprobe.is_due(now, estimate, can_probe && doubtful && estimate < self.limit) {
            self.prober.restart(true);
            self.is_reprobing = true;
        }
    }

    fn apply(&mut self) {
        let is_weak_tab = self.in_tab && self.uplink.estimate() < self.bitrate;
        let kept = if is_weak_tab { self.bitrate.scaled(WEAK_TAB_RESERVE) } else { Rate::ZERO };
        let is_slim = self.needs_low_bandwidth() && self.prober.is_done();
        let capacity =
            if is_slim { Rate::ZERO } else { self.uplink.estimate().less(kept).min(self.limit) };
        let capacity = self.processor.limit().map_or(capacity, |limit| limit.min(capacity));
        let capacity = if self.among_tabs {
            overheads::leasable(capacity, self.bitrate, self.in_tab)
        } else {
            capacity
        };
        self.sender.set_among_tabs(self.among_tabs);
        self.sender.set_uplink(
            capacity.scaled(self.share).less(MeshTimers::of(self.bitrate).control_rate()),
            // An estimate rises only when a burst outruns it, so nothing is kept from the pace.
            self.uplink.pace().min(self.limit),
            self.bitrate,
        );
    }
}
