//! The one budget for what a viewer sends in order to watch. See journal 227.
//!
//! Acknowledgements, reports and handshakes do not shrink with the uplink. Once they fill it, requests
//! are lost, parents seem to fail, and calling others fills it further: congestion collapse. So
//! together they may take only a share of the uplink, at the prices in the links' profiles.
//! Acknowledgements cannot be held back and come first, then reports, then handshakes. An uplink with
//! little left after those forwards nothing.

use crate::params::ParentParams;
use crate::token_bucket::TokenBucket;
use crate::tuning::LIGHT_STREAM;
use crate::{Instant, Lanes, LinkProfile, Rate};

/// The stream's bytes in a datagram.
const PAYLOAD: f64 = 1_100.0;
/// The IP bytes of a report on plain UDP.
const REPORT_BYTES: usize = 90;
/// A viewer exchanges about this many control messages in a second, whatever it forwards.
const CONTROL_PER_SEC: f64 = 39.0;
/// An acknowledgement that goes in a packet of its own costs this many times the average.
const LONE_ACK: f32 = 1.27;
/// What an uplink may turn out to be, until it has been measured.
const SLIMMEST: Rate = Rate::kbps(100);
/// However little is left, this many handshakes may be under way.
const FEWEST_HANDSHAKES: usize = 2;
/// An uplink is slim if what is left would pay for fewer than this many.
const SLIM_HANDSHAKES: f64 = 4.0;

#[derive(Clone, Copy)]
pub(crate) struct UpstreamBudget {
    params: &'static ParentParams,
    /// `None` until it has been measured.
    uplink: Option<Rate>,
    bitrate: Rate,
    /// The means over our links of [`LinkProfile::framing`] and [`LinkProfile::ack_bytes`].
    framing: f64,
    ack_bytes: f64,
    /// What each handshake takes while it lasts.
    handshake: Rate,
    /// The bytes that may still be sent. While there are none, pulls wait for routine reports.
    bytes: TokenBucket,
}

impl UpstreamBudget {
    pub fn new(params: &'static ParentParams, link: LinkProfile, bitrate: Rate) -> Self {
        Self {
            params,
            uplink: None,
            bitrate,
            framing: link.framing as f64,
            ack_bytes: link.ack_bytes as f64,
            handshake: link.setup_rate,
            bytes: TokenBucket::new(0.0, Instant::ZERO),
        }
    }

    /// Plans for a stream of this `bitrate` to come in over `links`, of which there must be some.
    pub fn plan(
        &mut self,
        now: Instant,
        uplink: Option<Rate>,
        bitrate: Rate,
        links: &[LinkProfile],
    ) {
        let mean = |bytes: fn(&LinkProfile) -> usize| {
            links.iter().map(bytes).sum::<usize>() as f64 / links.len() as f64
        };
        (self.framing, self.ack_bytes) = (mean(|it| it.framing), mean(|it| it.ack_bytes));
        (self.uplink, self.bitrate) = (uplink, bitrate);
        self.charge(now, 0.0);
    }

    /// What so many control messages a second cost, beyond their cost on plain UDP.
    fn control(&self, per_sec: f64) -> Rate {
        Rate::bytes_per_sec((per_sec * (self.framing + self.ack_bytes)) as u64)
    }

    /// What it costs to go on receiving the stream, beyond its cost on plain UDP.
    fn routine(&self) -> Rate {
        self.bitrate.scaled(self.ack_bytes / PAYLOAD) + self.control(CONTROL_PER_SEC)
    }

    /// What the budget has left for handshakes.
    fn spare(&self) -> Rate {
        self.uplink.unwrap_or(SLIMMEST).scaled(self.params.upstream_share).less(self.routine())
    }

    /// Whether the uplink has room for little but watching, or may yet prove to.
    pub fn may_be_slim(&self) -> bool {
        self.spare() < self.handshake.scaled(SLIM_HANDSHAKES)
    }

    /// Whether it has been measured to have so little, beside a light stream. A heavier one needs all
    /// the links that it can get, whatever they cost.
    pub fn is_slim(&self) -> bool {
        self.uplink.is_some() && self.may_be_slim() && self.bitrate < LIGHT_STREAM
    }

    /// How many handshakes may be under way at once. A picture waits for them, so they are limited only
    /// if we `can_wait`, or if the stream is light enough for a few links to carry.
    pub fn handshakes(&self, can_wait: bool) -> usize {
        if self.handshake == Rate::ZERO || !(can_wait || self.bitrate < LIGHT_STREAM) {
            return usize::MAX;
        }
        FEWEST_HANDSHAKES.max(self.spare().ratio(self.handshake) as usize)
    }

    /// The fastest stream that the whole uplink is sure to be able to acknowledge.
    pub fn acknowledgeable(&self) -> Rate {
        let left = self.uplink.unwrap_or(SLIMMEST).less(self.control(CONTROL_PER_SEC));
        left.scaled(PAYLOAD / self.ack_bytes.max(1.0))
    }

    /// What is left of `capacity` to be booked to children, at the usual price of a lane.
    pub fn bookable(&self, capacity: Rate) -> Rate {
        // Each lane brings about one control message a second.
        let cost =
            1.0 + self.framing / PAYLOAD + self.control(1.0).ratio(Lanes::price(self.bitrate));
        if self.is_slim() { Rate::ZERO } else { capacity.less(self.routine()).scaled(cost.recip()) }
    }

    #[inline]
    pub fn on_received(&mut self, now: Instant, link: &LinkProfile) {
        self.charge(now, link.ack_bytes as f32 * LONE_ACK);
    }

    pub fn on_report(&mut self, now: Instant, link: &LinkProfile) {
        self.charge(now, (REPORT_BYTES + link.framing) as f32);
    }

    #[inline]
    pub fn is_spent(&self) -> bool {
        self.uplink.is_some() && self.bytes.level() <= 0.0
    }

    /// The debt is bounded, as the uplink's queue is.
    #[inline]
    fn charge(&mut self, now: Instant, bytes: f32) {
        let Some(uplink) = self.uplink else { return };
        let per_sec = uplink.scaled(self.params.upstream_share).as_bytes_per_sec() as f32;
        let depth = per_sec * self.params.upstream_burst.as_secs_f64() as f32;
        let level = self.bytes.fill(now, per_sec, depth);
        self.bytes.take(bytes.min(level + depth));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIGHT: u64 = 450;
    const HEAVY: u64 = 2_000;

    fn budget(link: LinkProfile, uplink_kbps: Option<u64>, stream_kbps: u64) -> UpstreamBudget {
        let bitrate = Rate::kbps(stream_kbps);
        let mut budget = UpstreamBudget::new(&ParentParams::DEFAULT, link, bitrate);
        budget.plan(Instant::ZERO, uplink_kbps.map(Rate::kbps), bitrate, &[link]);
        budget
    }

    #[test]
    fn the_same_uplink_is_slim_only_over_links_that_cost_more() {
        let forwards = |link| budget(link, Some(200), LIGHT).bookable(Rate::kbps(200)) > Rate::ZERO;
        let links = [LinkProfile::UDP, LinkProfile::RTP, LinkProfile::DATA_CHANNEL];
        assert_eq!(links.map(forwards), [true, true, false]);
    }

    #[test]
    fn handshakes_grow_with_the_uplink_and_never_hold_up_a_heavy_streams_first_picture() {
        let allowed =
            |uplink, can_wait| budget(LinkProfile::RTP, uplink, HEAVY).handshakes(can_wait);
        assert_eq!([None, Some(200), Some(400)].map(|it| allowed(it, true)), [2, 6, 15]);
        assert_eq!(allowed(None, false), usize::MAX);
    }
}
