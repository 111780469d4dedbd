//! What a viewer has learnt of one neighbour that it receives from.

use crate::congestion::receive_stats::ReceiveStats;
use crate::congestion::sctp_model::SctpModel;
use crate::webrtc::is_tab;
use crate::wire::{Pull, Status};
use crate::{ConnectionId, Instant, Lanes, PeerAddress, TimeDelta};

pub(crate) struct Parent {
    pub conn: ConnectionId,
    pub contact: PeerAddress,
    pub is_origin: bool,
    /// The origin has named it as one of the broadcaster's relays, or it has proved to be one.
    pub is_relay: bool,
    /// The dial has gone through.
    pub connected: bool,
    /// When it was dialled or, once linked, when that happened.
    pub since: Instant,
    /// When it will have been silent for too long to be counted on.
    pub quiet_at: Instant,
    pub reported: Instant,
    /// The latest that it has said of itself.
    pub status: Option<Status>,
    /// The lanes asked of it.
    pub lanes: Lanes,
    /// The first generation that it was asked to push.
    pub push_from: Option<u32>,
    /// The generation of its latest push.
    pub pushing: u32,
    pub rtt: TimeDelta,
    /// The share of what it should have sent lately that came, in time and of use.
    pub delivery: f32,
    /// Pulls in a row that it has ignored.
    pub consecutive_timeouts: u8,
    /// It has declined a pull, and is not asked for another before this.
    pub busy_until: Instant,
    /// It has sent stream data. Until it has, its promises count for little.
    pub proven: bool,
    /// Its packets have been part of a verified generation, so they may be passed on unverified.
    pub has_verified_data: bool,
    /// Packets pulled too recently for its status to allow for them, and until when that lasts.
    unsettled: (u8, Instant),
    /// Pulls for the next report.
    pub pulls: Vec<Pull>,
    pub request_id: u8,
    pub stats: ReceiveStats,
    /// One end is in a browser, so the dial waits for a data channel.
    pub by_channel: bool,
    /// Both ends are, so the connection has limits of its own.
    pub sctp: Option<Box<SctpModel>>,
}

impl Parent {
    /// One that has just been dialled, and may stay `quiet` for a while.
    pub fn new(
        conn: ConnectionId,
        contact: PeerAddress,
        is_origin: bool,
        in_tab: bool,
        now: Instant,
        quiet: TimeDelta,
    ) -> Self {
        Self {
            conn,
            contact,
            is_origin,
            is_relay: false,
            connected: false,
            since: now,
            quiet_at: now + quiet,
            reported: now,
            status: None,
            lanes: Lanes::NONE,
            push_from: None,
            pushing: 0,
            rtt: TimeDelta::ZERO,
            delivery: 0.9,
            consecutive_timeouts: 0,
            unsettled: (0, now),
            busy_until: now,
            proven: is_origin,
            has_verified_data: is_origin,
            pulls: Vec::new(),
            request_id: 0,
            stats: ReceiveStats::default(),
            by_channel: in_tab || is_tab(contact.address),
            sctp: (in_tab && is_tab(contact.address)).then(|| SctpModel::new(now).into()),
        }
    }

    /// Whether it can be counted on.
    #[inline]
    pub fn is_live(&self, now: Instant) -> bool {
        self.status.is_some() && now < self.quiet_at
    }

    /// The round trip without queues, where that is known.
    pub fn min_rtt(&self) -> TimeDelta {
        self.sctp.as_ref().map_or(self.rtt, |it| it.rtt.min(self.rtt))
    }

    /// How many more packets can be pulled from it. Asking for more would mark us as a hog.
    pub fn spare(&self, now: Instant) -> u8 {
        let offered =
            self.status.filter(|_| now >= self.busy_until).map_or(0, |status| status.pull_credit);
        offered.saturating_sub(self.in_flight(now))
    }

    fn in_flight(&self, now: Instant) -> u8 {
        if now < self.unsettled.1 { self.unsettled.0 } else { 0 }
    }

    pub fn debit(&mut self, now: Instant, count: u8) {
        self.unsettled = (self.in_flight(now).saturating_add(count), now + self.rtt);
    }

    /// The lanes that it has agreed to.
    pub fn granted(&self) -> Lanes {
        self.status.map_or(Lanes::NONE, |status| self.lanes.lowest(status.granted))
    }

    /// How many packets it is to push of generation `seq`, which these lanes are `carrying`.
    #[inline]
    pub fn quota(&self, seq: u32, carrying: Lanes) -> u8 {
        let pushes = self.push_from.is_some_and(|from| seq >= from)
            && self.status.is_some_and(|it| it.verify_first == 0);
        if pushes { (self.granted() & carrying).count() } else { 0 }
    }

    #[inline]
    pub fn on_data(&mut self, now: Instant) {
        if !self.proven {
            (self.proven, self.busy_until) = (true, now);
        }
    }

    /// A pull that was given up on has been answered after all, so the next is given longer.
    pub fn on_late_answer(&mut self) {
        if std::mem::take(&mut self.consecutive_timeouts) > 0 {
            self.rtt = self.rtt.scaled(1.15).min(TimeDelta::millis(600));
            self.judge(1.0);
        }
    }

    /// Moves [`Self::delivery`] towards the outcome of one push or pull.
    pub fn judge(&mut self, delivered: f32) {
        self.delivery += if self.proven { 0.1 } else { 0.2 } * (delivered.min(1.0) - self.delivery);
    }
}
