//! A viewer's sending half: the [`Sender`], kept within an uplink that nobody has told it about.

use super::low_bandwidth;
use super::overheads;
use crate::congestion::probe::Prober;
use crate::congestion::processor::ProcessorLimit;
use crate::congestion::uplink::UplinkEstimator;
use crate::diagnostics::Diagnostic;
use crate::mesh_timers::MeshTimers;
use crate::sender::Sender;
use crate::tuning::{ASSUMED_BITRATE, LANES};
use crate::wire::{Feedback, ProbeResult};
use crate::{ConnectionId, Instant, Lanes, Net, Params, Profile, Rate, TimeDelta};

/// What an uplink is taken for until it has been measured.
const UNMEASURED: Rate = Rate::kbps(300);
/// Of the owner's limit, what is planned for. The rest covers the pacer's bursts.
const LIMIT_SHARE: f64 = 0.95;
/// A tab whose uplink is slower than the stream leaves this share of the stream's rate unused. Once
/// its own requests and acknowledgements queue behind what it forwards, its supply stalls too.
const WEAK_TAB_RESERVE: f64 = 0.14;
/// One IP prefix may have a child for every this many lanes: under half of all that we take.
const LANES_PER_PREFIX_CHILD: usize = 4;
/// Beyond one child for every two lanes, this many may stand by.
const SPARE_CHILDREN: usize = 6;

pub(super) struct Upload {
    pub sender: Sender,
    params: &'static Params,
    uplink: UplinkEstimator,
    processor: ProcessorLimit,
    prober: Prober,
    /// What the probe found, or what a relay's owner said.
    probed: Rate,
    is_relay: bool,
    limit: Rate,
    /// The share of the uplink that is this rendition's.
    share: f64,
    bitrate: Rate,
    pub profile: Profile,
    pub among_tabs: bool,
}

fn planned(limit: Option<Rate>) -> Rate {
    limit.map_or(Rate::bytes_per_sec(u64::MAX), |limit| limit.scaled(LIMIT_SHARE))
}

impl Upload {
    pub fn new(
        params: &'static Params,
        profile: Profile,
        limit: Option<Rate>,
        seed: [u8; 32],
        now: Instant,
    ) -> Self {
        Self {
            sender: Sender::new(&params.sender, LANES_PER_PREFIX_CHILD, seed, now),
            params,
            uplink: UplinkEstimator::new(&params.congestion.uplink, UNMEASURED, now),
            processor: ProcessorLimit::new(&params.congestion.processor, now),
            prober: Prober::new(limit != Some(Rate::ZERO), profile),
            probed: UNMEASURED,
            is_relay: false,
            limit: planned(limit),
            share: 1.0,
            bitrate: ASSUMED_BITRATE,
            profile,
            among_tabs: false,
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
            self.uplink.reset(self.probed);
        }
        self.apply();
    }

    /// Starts from the measurement that the same viewer has made for another rendition.
    pub fn inherit(&mut self, other: &Self, bitrate: Rate) {
        self.bitrate = bitrate;
        if other.upload_lanes().is_some() {
            self.prober.skip();
            self.probed = other.probed;
            self.uplink.reset(other.uplink.estimate());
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
            && (low_bandwidth::is_slim(self.probed) || !self.prober.is_done())
    }

    /// The whole uplink, once it has been measured. A viewer that may not upload never probes it.
    pub fn measured(&self) -> Option<Rate> {
        let is_measured = self.prober.is_done() && self.limit > Rate::ZERO;
        is_measured.then(|| self.probed.max(self.uplink.estimate()))
    }

    /// The fastest stream that the uplink has room to acknowledge, if that could be a limit.
    pub fn acknowledgeable(&self) -> Option<Rate> {
        (self.profile.is_browser() && self.prober.is_done())
            .then(|| overheads::acknowledgeable(self.probed))
    }

    /// Whether a tab's acknowledgements could leave no room for handshakes, as far as it knows yet.
    pub fn may_choke(&self) -> bool {
        self.profile.is_browser() && self.acknowledgeable() < Some(self.bitrate.scaled(2.0))
    }

    /// The uplink in lanes, once it has been measured.
    pub fn upload_lanes(&self) -> Option<u16> {
        (self.prober.is_done() || self.prober.is_repeat()).then(|| self.sender.capacity() as u16)
    }

    /// The same for parents, who give an unmeasured viewer the benefit of the doubt.
    pub fn presumed_upload_lanes(&self) -> u16 {
        self.upload_lanes().unwrap_or(LANES.into())
    }

    pub fn has_room_for_a_child(&self) -> bool {
        let lanes = self.sender.capacity() as usize;
        lanes > 0 && self.sender.children() < lanes / 2 + SPARE_CHILDREN
    }

    /// Call before anything is sent.
    #[inline]
    pub fn note(&mut self, now: Instant, net: &impl Net) {
        self.uplink.record_sent(now, net.sent());
    }

    /// Starts from the owner's word, since no probe can resolve a relay's uplink.
    pub fn assume(&mut self, now: Instant, uplink: Rate) {
        self.uplink = UplinkEstimator::new(&self.params.congestion.server_uplink, uplink, now);
        self.is_relay = true;
        self.set_limit(Some(uplink));
    }

    pub fn wants_to_probe(&self, now: Instant) -> bool {
        self.prober.is_due(now)
    }

    /// Sends a probe train to a parent, unless the trains themselves seem to choke the uplink.
    pub fn probe(&mut self, now: Instant, conn: ConnectionId, net: &mut impl Net) {
        if let Some(rate) = self.prober.give_up() {
            return self.on_probed(rate);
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
        self.bitrate = bitrate;
        self.on_probed(rate);
        if !self.prober.is_done() {
            self.probe(now, conn, net);
        }
        self.prober.is_done()
    }

    fn on_probed(&mut self, rate: Rate) {
        if !self.prober.is_repeat() || (self.prober.is_done() && rate > self.uplink.estimate()) {
            self.probed = rate;
            self.uplink.reset(rate);
        }
        self.apply();
    }

    pub fn on_feedback(&mut self, now: Instant, conn: ConnectionId, feedback: Feedback) {
        if let Some((voter, feedback)) = self.sender.check_feedback(conn, feedback) {
            self.uplink.on_feedback(now, conn, voter, feedback);
        }
    }

    pub fn on_busy(&mut self, time: TimeDelta) {
        self.processor.on_busy(time);
    }

    /// Lanes are priced by `bitrate`. The `loss` on the way in stands for the usual on the way out.
    pub fn tick(&mut self, now: Instant, bitrate: Rate, loss: f32, net: &mut impl Net) {
        self.bitrate = bitrate;
        self.sender.scheduler.set_share(now, self.share);
        self.uplink.by_channels = self.profile.is_browser();
        self.uplink.update(now, loss.into());
        if let Some(limit) = self.processor.tick(now, net.sent(), self.uplink.estimate()) {
            net.log(Diagnostic::ProcessorOverloaded { limit });
        }
        if self.uplink.estimate() < self.limit && !self.needs_low_bandwidth() {
            self.prober.repeat_if_vague(now);
        }
        if self.limit == Rate::ZERO {
            self.sender.dismiss_all(now, net);
        }
        self.apply();
        self.sender.tick(now, net);
    }

    fn apply(&mut self) {
        let is_weak_tab = self.profile.is_browser() && self.uplink.estimate() < self.bitrate;
        let kept = if is_weak_tab { self.bitrate.scaled(WEAK_TAB_RESERVE) } else { Rate::ZERO };
        let is_slim = self.needs_low_bandwidth() && self.prober.is_done();
        let capacity =
            if is_slim { Rate::ZERO } else { self.uplink.estimate().less(kept).min(self.limit) };
        let capacity = self.processor.limit().map_or(capacity, |limit| limit.min(capacity));
        let capacity = if self.among_tabs {
            overheads::leasable(capacity, self.bitrate, self.profile.is_browser())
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
