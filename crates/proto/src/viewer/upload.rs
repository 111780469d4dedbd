//! A viewer's sending half: the [`Supply`], kept within an uplink that nobody has told it about.

use super::overheads;
use super::probe::Prober;
use super::recheck::Recheck;
use super::spill::Spill;
use super::thrift;
use super::uplink::Uplink;
use crate::cadence::Cadence;
use crate::supply::Supply;
use crate::tuning::LANES;
use crate::wire::{Feedback, Timing};
use crate::{Fidelity, Instant, LinkId, Net, Rate};

/// Of the owner's limit, what is planned for. The rest covers the pacer's bursts.
const LIMIT_SHARE: f64 = 0.95;
/// A tab whose uplink is slower than the stream leaves this share of the stream's rate unused. Once
/// its own requests and acknowledgements queue behind what it forwards, its supply stalls too.
const WEAK_TAB_RESERVE: f64 = 0.14;
/// One address range may have a child for every this many lanes: under half of the places.
const LANES_A_RANGE: usize = 4;
/// Beyond one child for every two lanes, this many may stand by.
const SPARE_CHILDREN: usize = 6;

pub(super) struct Upload {
    pub supply: Supply,
    uplink: Uplink,
    prober: Prober,
    recheck: Recheck,
    /// The probe under way is not the first, so the estimate holds meanwhile and can only rise.
    is_rechecking: bool,
    /// Only a relay has one.
    spill: Option<Box<Spill>>,
    limit: Rate,
    bitrate: Rate,
    in_tab: bool,
    pub among_tabs: bool,
}

fn planned(limit: Option<Rate>) -> Rate {
    limit.map_or(Rate::bytes_per_sec(u64::MAX), |limit| limit.scaled(LIMIT_SHARE))
}

impl Upload {
    pub fn new(limit: Option<Rate>, fidelity: Fidelity, seed: [u8; 32], now: Instant) -> Self {
        Self {
            supply: Supply::new(LANES_A_RANGE, seed, now),
            uplink: Uplink::new(now),
            prober: Prober::new(limit != Some(Rate::ZERO), fidelity),
            recheck: Recheck::new(now),
            is_rechecking: false,
            spill: None,
            limit: planned(limit),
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
        self.apply();
    }

    pub fn estimate(&self) -> Rate {
        self.uplink.estimate().min(self.limit)
    }

    /// Whether the uplink is too slim for anything but watching, or may yet prove to be.
    pub fn calls_for_thrift(&self) -> bool {
        self.among_tabs
            && thrift::is_light(self.bitrate)
            && (thrift::is_slim(self.uplink.probed()) || !self.prober.is_done())
    }

    /// The uplink in lanes, once it has been measured.
    pub fn strength(&self) -> Option<u16> {
        (self.prober.is_done() || self.is_rechecking).then(|| self.supply.capacity() as u16)
    }

    /// The same for suppliers, who give an unmeasured viewer the benefit of the doubt.
    pub fn presumed_strength(&self) -> u16 {
        self.strength().unwrap_or(LANES.into())
    }

    pub fn has_place_for_a_child(&self) -> bool {
        let lanes = self.supply.capacity() as usize;
        lanes > 0 && self.supply.children() < lanes / 2 + SPARE_CHILDREN
    }

    /// Call before anything is sent.
    #[inline]
    pub fn note(&mut self, now: Instant, net: &impl Net) {
        self.uplink.note(now, net.sent());
    }

    /// Starts from the owner's word, since no probe can resolve a relay's uplink. From then on
    /// only the [`Spill`] corrects it.
    pub fn assume(&mut self, now: Instant, uplink: Rate) {
        self.spill = Some(Box::new(Spill::new(self.limit, now)));
        self.prober.skip();
        self.uplink.on_probed(uplink);
        self.apply();
    }

    pub fn wants_to_probe(&self, now: Instant) -> bool {
        self.prober.is_due(now)
    }

    /// Sends a probe train to a supplier, unless the trains themselves seem to choke the uplink.
    pub fn probe(&mut self, now: Instant, link: LinkId, net: &mut impl Net) {
        if let Some(rate) = self.prober.give_up() {
            if !std::mem::take(&mut self.is_rechecking) {
                self.uplink.on_probed(rate);
            }
            return self.apply();
        }
        self.prober.send(now, link, net);
    }

    /// Sends one more on a new link, if the measure is in doubt.
    pub fn confirm(&mut self, now: Instant, link: LinkId, net: &mut impl Net) {
        self.prober.retry(now, link, net);
    }

    /// A supplier has timed a train. Returns whether that completes the measurement.
    pub fn on_measured(
        &mut self,
        now: Instant,
        link: LinkId,
        timing: Timing,
        bitrate: Rate,
        net: &mut impl Net,
    ) -> bool {
        let Some(rate) = self.prober.on_measured(link, timing) else { return false };
        if !self.is_rechecking || (self.prober.is_done() && rate > self.uplink.estimate()) {
            self.uplink.on_probed(rate);
        }
        self.is_rechecking &= !self.prober.is_done();
        self.bitrate = bitrate;
        self.apply();
        if !self.prober.is_done() {
            self.probe(now, link, net);
        }
        self.prober.is_done()
    }

    pub fn on_feedback(&mut self, now: Instant, link: LinkId, feedback: Feedback) {
        match &mut self.spill {
            Some(spill) => spill.on_feedback(link, feedback),
            None => self.uplink.on_feedback(now, link, feedback, self.supply.children()),
        }
        self.apply();
    }

    /// Lanes are priced by `bitrate`. The `loss` on the way in stands for the usual on the way out.
    pub fn upkeep(&mut self, now: Instant, bitrate: Rate, loss: f32, net: &mut impl Net) {
        self.bitrate = bitrate;
        self.uplink.expect_loss(loss);
        if let Some(spill) = &mut self.spill {
            self.limit = spill.limit(now, net.sent());
        }
        if self.supply.leased() == 0 {
            self.uplink.idle();
        }
        self.consider_recheck(now);
        if self.limit == Rate::ZERO {
            self.supply.dismiss_all(now, net);
        }
        self.apply();
        self.supply.upkeep(now, net);
    }

    fn consider_recheck(&mut self, now: Instant) {
        let can_probe = self.prober.is_done()
            && self.spill.is_none()
            && !self.in_tab
            && !self.calls_for_thrift();
        let doubtful = self.prober.was_vague || self.uplink.has_collapsed();
        let estimate = self.uplink.estimate();
        if self.recheck.is_due(now, estimate, can_probe && doubtful && estimate < self.limit) {
            self.prober.restart(true);
            self.is_rechecking = true;
        }
    }

    fn apply(&mut self) {
        let is_weak_tab = self.in_tab && self.uplink.estimate() < self.bitrate;
        let kept = if is_weak_tab { self.bitrate.scaled(WEAK_TAB_RESERVE) } else { Rate::ZERO };
        let is_slim = self.calls_for_thrift() && self.prober.is_done();
        let capacity =
            if is_slim { Rate::ZERO } else { self.uplink.estimate().less(kept).min(self.limit) };
        let capacity = if self.among_tabs {
            overheads::leasable(capacity, self.bitrate, self.in_tab)
        } else {
            capacity
        };
        self.supply.set_among_tabs(self.among_tabs);
        self.supply.set_uplink(
            capacity.less(Cadence::of(self.bitrate).upkeep_rate()),
            // An estimate rises only when a burst outruns it, so nothing is kept from the pace.
            self.uplink.pace().min(self.limit),
            self.bitrate,
        );
    }
}
