//! A subscription's sending half: the [`Sender`], kept within its share of the viewer's [`Uplink`].

use super::host::uplink::Uplink;
use super::low_bandwidth;
use super::overheads::Overheads;
use super::parents::LinkPolicy;
use crate::mesh_timers::MeshTimers;
use crate::params::SenderParams;
use crate::sender::Sender;
use crate::tuning::LANES;
use crate::{Instant, Lanes, Net, Rate};

/// A tab whose uplink is slower than the stream leaves this share of the stream's rate unused. Once
/// its own requests and acknowledgements queue behind what it forwards, its supply stalls too.
const WEAK_TAB_RESERVE: f64 = 0.14;
/// Beyond one child for every two lanes, this many may stand by.
const SPARE_CHILDREN: usize = 6;

pub(super) struct Upload {
    pub sender: Sender,
    /// The share of the uplink that is this rendition's.
    share: f64,
    bitrate: Rate,
    /// The uplink has been measured.
    is_known: bool,
    /// Our children's links are taken to be like those to our parents.
    overheads: Overheads,
    policy: Option<LinkPolicy>,
}

impl Upload {
    /// For a stream of about this `bitrate`. It leases nothing before the first [`Self::fit`].
    pub fn new(params: &'static SenderParams, bitrate: Rate, seed: [u8; 32], now: Instant) -> Self {
        let sender = Sender::new(params, seed, now);
        Self {
            sender,
            share: 1.0,
            bitrate,
            is_known: false,
            overheads: Overheads::default(),
            policy: None,
        }
    }

    pub fn set_links(&mut self, overheads: Overheads, policy: LinkPolicy) {
        (self.overheads, self.policy) = (overheads, Some(policy));
        self.sender.set_terms(policy.newcomer_load, policy.report_spacing);
    }

    pub fn set_share(&mut self, share: f64, uplink: &Uplink) {
        self.share = share;
        self.fit(uplink);
    }

    /// Prices lanes by `bitrate` from now on.
    pub fn set_bitrate(&mut self, bitrate: Rate, uplink: &Uplink) {
        self.bitrate = bitrate;
        self.fit(uplink);
    }

    /// What it would offer to a swarm that had all of the uplink.
    pub fn offered(&self) -> Rate {
        Lanes::price(self.bitrate).scaled(f64::from(self.sender.capacity()) / self.share)
    }

    /// Whether the uplink is too slim for anything but watching, or may yet prove to be.
    pub fn needs_low_bandwidth(&self, uplink: &Uplink) -> bool {
        self.policy.is_some_and(|it| it.asks_neighbours)
            && low_bandwidth::is_light(self.bitrate)
            && uplink.probed().is_none_or(low_bandwidth::is_slim)
    }

    /// The fastest stream that the uplink has room to acknowledge, if that could be a limit.
    pub fn acknowledgeable(&self, uplink: &Uplink) -> Option<Rate> {
        uplink
            .probed()
            .filter(|_| uplink.link.ack_bytes > 0)
            .map(|rate| self.overheads.acknowledgeable(rate))
    }

    /// Whether the uplink is known to have room to acknowledge this stream.
    pub fn can_acknowledge(&self, uplink: &Uplink) -> bool {
        uplink.link.ack_bytes == 0 || self.acknowledgeable(uplink) >= Some(self.bitrate)
    }

    /// Whether a tab's acknowledgements could leave no room for handshakes, as far as it knows yet.
    pub fn may_choke(&self, uplink: &Uplink) -> bool {
        uplink.link.ack_bytes > 0 && self.acknowledgeable(uplink) < Some(self.bitrate.scaled(2.0))
    }

    /// Its share of the uplink in lanes, once that has been measured.
    pub fn upload_lanes(&self) -> Option<u16> {
        self.is_known.then(|| self.sender.capacity() as u16)
    }

    /// The same for parents, who give an unmeasured viewer the benefit of the doubt.
    pub fn presumed_upload_lanes(&self) -> u16 {
        self.upload_lanes().unwrap_or(LANES.into())
    }

    pub fn has_room_for_a_child(&self) -> bool {
        let lanes = self.sender.capacity() as usize;
        lanes > 0 && self.sender.children() < lanes / 2 + SPARE_CHILDREN
    }

    /// Lanes are priced by `bitrate`. `loss` is that on the way in.
    pub fn tick(
        &mut self,
        now: Instant,
        bitrate: Rate,
        loss: f32,
        uplink: &mut Uplink,
        net: &mut impl Net,
    ) {
        self.bitrate = bitrate;
        self.sender.scheduler.set_share(now, self.share);
        uplink.tick(now, loss, self.needs_low_bandwidth(uplink), net);
        if !uplink.may_upload() {
            self.sender.dismiss_all(now, net);
        }
        self.fit(uplink);
        self.sender.tick(now, net);
    }

    /// Brings what may be leased, and the pace, into line with the `uplink`.
    pub fn fit(&mut self, uplink: &Uplink) {
        let is_weak_tab = uplink.link.has_window && uplink.line_rate() < self.bitrate;
        let kept = if is_weak_tab { self.bitrate.scaled(WEAK_TAB_RESERVE) } else { Rate::ZERO };
        let is_slim = self.needs_low_bandwidth(uplink) && uplink.probed().is_some();
        let capacity = if is_slim { Rate::ZERO } else { uplink.capacity(kept) };
        let mut capacity = self.overheads.leasable(capacity, self.bitrate);
        if let Some(policy) = self.policy {
            capacity = capacity.min(Lanes::price(self.bitrate).scaled(policy.most_lanes));
        }
        self.is_known = uplink.is_known();
        let control = MeshTimers::of(self.bitrate).control_rate();
        self.sender.set_uplink(
            capacity.scaled(self.share).less(control),
            uplink.pace(),
            self.bitrate,
        );
    }
}
