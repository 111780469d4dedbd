//! A subscription's sending half: the [`Sender`], kept within its share of the viewer's [`Uplink`].

use super::host::uplink::Uplink;
use super::parents::{Parents, UpstreamBudget};
use crate::mesh_timers::MeshTimers;
use crate::sender::Sender;
use crate::tuning::LANES;
use crate::{Instant, Lanes, Net, Rate};

/// Over links with windows, an uplink that is slower than the stream leaves this share of the stream's
/// rate unused. Acknowledgements that queue behind what we forward would stall our own supply.
const WINDOW_RESERVE: f64 = 0.14;
/// Beyond one child for every two lanes, this many may stand by.
const SPARE_CHILDREN: usize = 6;
/// Once the recent rate is this many times the contract, a relay prices its lanes...
const RELAY_BUSY_SCENE: f64 = 1.1;
/// ...at this share of it. See journal 720.
const RELAY_PRICE: f64 = 0.96;

pub(super) struct Upload {
    pub sender: Sender,
    /// The share of the uplink that is this rendition's.
    share: f64,
    bitrate: Rate,
    /// Its lanes cost this many times their price at `bitrate` just now.
    markup: f64,
    /// It books this many times the lanes that it would if it had to ride out busy scenes by itself.
    pub overbooking: f64,
    /// The uplink has been measured.
    is_known: bool,
    /// What watching takes of the uplink.
    upstream: UpstreamBudget,
    /// The most lanes to offer, however fast the uplink.
    most_lanes: f64,
}

impl Upload {
    /// For a stream of about this `bitrate`. It takes no bookings before the first [`Self::fit`].
    pub fn new(sender: Sender, bitrate: Rate, parents: &Parents) -> Self {
        let (upstream, most_lanes) = (*parents.upstream(), parents.policy().most_lanes);
        Self {
            sender,
            share: 1.0,
            bitrate,
            markup: 1.0,
            overbooking: 1.0,
            is_known: false,
            upstream,
            most_lanes,
        }
    }

    /// Takes in the stream's `recent` rate. Much of a swarm waits for a relay's pushes, so a relay books
    /// no more than it can send at that rate.
    pub fn follow_scene(&mut self, recent: Rate, contract: Rate, uplink: &Uplink) {
        let is_short = uplink.is_relay() && recent > contract.scaled(RELAY_BUSY_SCENE);
        self.markup = if is_short { RELAY_PRICE * recent.ratio(contract) } else { 1.0 };
    }

    /// Prices lanes by `bitrate`, and takes our children's links to be like those to our `parents`.
    pub fn follow(&mut self, bitrate: Rate, parents: &Parents, uplink: &Uplink) {
        let policy = parents.policy();
        (self.bitrate, self.upstream, self.most_lanes) =
            (bitrate, *parents.upstream(), policy.most_lanes);
        self.sender.set_terms(policy.newcomer_load, policy.report_spacing);
        self.fit(uplink);
    }

    pub fn set_share(&mut self, share: f64, uplink: &Uplink) {
        self.share = share;
        self.fit(uplink);
    }

    /// What it would offer to a swarm that had all of the uplink.
    pub fn offered(&self) -> Rate {
        Lanes::price(self.bitrate).scaled(f64::from(self.sender.capacity()) / self.share)
    }

    /// Its share of the uplink in lanes, once that has been measured.
    pub fn upload_lanes(&self) -> Option<u16> {
        self.is_known.then(|| self.sender.capacity() as u16)
    }

    /// The same at the steady price, for trackers, who allow for the scene themselves.
    pub fn steady_upload_lanes(&self) -> Option<u16> {
        self.is_known.then(|| (self.sender.capacity() * self.markup as f32) as u16)
    }

    /// The same for parents, who give an unmeasured viewer the benefit of the doubt.
    pub fn presumed_upload_lanes(&self) -> u16 {
        self.upload_lanes().unwrap_or(LANES.into())
    }

    pub fn has_room_for_a_child(&self) -> bool {
        let lanes = self.sender.capacity() as usize;
        lanes > 0 && self.sender.children() < lanes / 2 + SPARE_CHILDREN
    }

    /// `loss` is that on the way in.
    pub fn tick(&mut self, now: Instant, loss: f32, uplink: &mut Uplink, net: &mut impl Net) {
        self.sender.scheduler.set_share(now, self.share);
        uplink.tick(now, loss, net);
        if !uplink.may_upload() {
            self.sender.dismiss_all(now, net);
        }
        self.fit(uplink);
        self.sender.tick(now, net);
    }

    /// Brings what may be booked, and the pace, into line with the `uplink`.
    pub fn fit(&mut self, uplink: &Uplink) {
        let is_weak = uplink.link.has_window && uplink.line_rate() < self.bitrate;
        let kept = if is_weak { self.bitrate.scaled(WINDOW_RESERVE) } else { Rate::ZERO };
        let most = Lanes::price(self.bitrate).scaled(self.most_lanes);
        let capacity = self.upstream.bookable(uplink.capacity(kept)).min(most);
        self.is_known = uplink.is_known();
        let control = MeshTimers::of(self.bitrate).control_rate();
        self.sender.set_uplink(
            capacity.scaled(self.share).less(control),
            uplink.pace(),
            self.bitrate.scaled(self.markup / self.overbooking),
        );
    }
}
