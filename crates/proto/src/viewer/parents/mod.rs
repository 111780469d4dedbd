//! The neighbours that a viewer receives from.

pub(super) mod leases;
pub(super) mod parent;

use std::collections::VecDeque;
use std::net::SocketAddr;

use self::parent::Parent;
use super::low_bandwidth;
use crate::congestion::receive_stats::Jitter;
use crate::diagnostics::{Diagnostic, ParentDrop};
use crate::mesh_timers::MeshTimers;
use crate::prefix::{IpPrefix, LEAST_SHARE};
use crate::token_bucket::TokenBucket;
use crate::tuning::{MAX_LANES, OWN_QUEUE, REPAIR};
use crate::webrtc::is_tab;
use crate::wire::{CloseReason, ReceiverReport, Status, Upstream};
use crate::{ConnectionId, Instant, Lanes, Net, PeerAddress, PeerKey, Rate, TimeDelta};

/// The most parents, dials included. Sets of them fit in a [`Mask`].
pub(super) const MAX_PARENTS: usize = 24;
/// How many former parents are remembered, so as not to dial them again.
const MAX_DENYLIST: usize = 64;

/// Each dial by a tab asks the origin for STUN, so without a limit a shortage there would feed itself.
const CALLS_PER_SEC: f32 = 2.0;
/// It may save up this many.
const CALL_BURST: f32 = 30.0;
/// Loss is averaged over about this many packets.
const LOSS_MEMORY: f32 = 3_000.0;

/// A set of parents, one bit for each slot.
pub(super) type Mask = u32;

/// The slots in a set.
pub(super) fn slots(mut mask: Mask) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let slot = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        slot
    })
}

pub(super) struct Parents {
    /// Which connection is in each slot, kept apart because it is searched for every packet.
    conns: [Option<ConnectionId>; MAX_PARENTS],
    slots: Vec<Option<Parent>>,
    /// Those that are to be sent a report now.
    pub due: Mask,
    /// Slots that have been emptied, and must not be reused before the receiver has heard.
    departed: Mask,
    pub jitter: Jitter,
    pub timers: MeshTimers,
    pub in_tab: bool,
    /// Our uplink may be so slim that dials and small talk alone could fill it.
    pub is_low_bandwidth: bool,
    /// The dials that a tab may make now.
    calls: TokenBucket,
    /// Recent packets sent to us, and those of them that were lost.
    sent: f32,
    lost: f32,
    /// How many lanes to lease.
    demand: u8,
    denylist: VecDeque<(PeerKey, Instant)>,
}

impl Parents {
    pub fn new() -> Self {
        Self {
            conns: [None; MAX_PARENTS],
            slots: Vec::new(),
            due: 0,
            timers: MeshTimers::default(),
            in_tab: false,
            is_low_bandwidth: false,
            calls: TokenBucket::new(CALL_BURST, Instant::LONG_AGO),
            sent: 100.0,
            lost: 5.0,
            demand: crate::tuning::LANES,
            departed: 0,
            jitter: Jitter::new(),
            denylist: VecDeque::new(),
        }
    }

    #[inline]
    pub fn slot_of(&self, conn: ConnectionId) -> Option<usize> {
        self.conns.iter().position(|&it| it == Some(conn))
    }

    #[inline]
    pub fn get(&self, slot: usize) -> Option<&Parent> {
        self.slots.get(slot)?.as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, slot: usize) -> Option<&mut Parent> {
        self.slots.get_mut(slot)?.as_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &Parent)> + Clone {
        self.slots.iter().enumerate().filter_map(|(slot, it)| Some((slot, it.as_ref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (usize, &mut Parent)> {
        self.slots.iter_mut().enumerate().filter_map(|(slot, it)| Some((slot, it.as_mut()?)))
    }

    /// Whether we are a tab, or many of our parents are.
    pub fn are_among_tabs(&self) -> bool {
        self.in_tab
            || 3 * self.select(|it| it.by_channel).count_ones() as usize > self.iter().count()
    }

    /// Whether most of our parents are tabs.
    pub fn are_mostly_tabs(&self) -> bool {
        2 * self.iter().filter(|(_, it)| is_tab(it.contact.address)).count() > self.iter().count()
    }

    /// How many lanes they have agreed to, in all.
    pub fn granted(&self) -> u8 {
        self.iter().map(|(_, it)| it.granted().count()).sum()
    }

    /// How old generations usually are when the middling parent has verified them.
    pub fn usual_lag(&self) -> TimeDelta {
        let mut lags: Vec<u8> = self.iter().filter_map(|(_, it)| Some(it.status?.lag)).collect();
        lags.sort_unstable();
        lags.get(lags.len() / 2)
            .map_or(TimeDelta::ZERO, |&lag| TimeDelta::millis(32) * i64::from(lag))
    }

    /// Whether fetching from generation `seq` on will be quick: the tracker could name enough
    /// parents, and most of them hold it with upload to spare. Early in a storm they do not.
    /// A tab must choose before most of its channels are open, and goes by their number.
    pub fn have_plenty(&self, seq: u32) -> bool {
        if self.in_tab {
            return self.iter().count() * 2 >= self.timers.parents;
        }
        let enough = self.iter().count() * 6 >= self.timers.parents * 5;
        let known = self.select(|it| it.status.is_some()).count_ones();
        let able = self.select(|it| {
            it.status.is_some_and(|it| it.have.contains(seq) && it.pull_credit > REPAIR)
        });
        (enough || self.iter().any(|(_, it)| it.is_origin)) && 3 * able.count_ones() >= 2 * known
    }

    /// Asks them all to push from generation `seq` on.
    pub fn push_from(&mut self, seq: u32) {
        self.iter_mut().for_each(|(_, it)| (it.push_from, it.pushing) = (Some(seq), 0));
        self.due = self.select(|it| it.connected);
    }

    #[inline]
    pub fn take_departed(&mut self) -> Mask {
        std::mem::take(&mut self.departed)
    }

    /// Sends the reports that are due. `begin` gives the part that is not about the connection itself.
    pub fn report(
        &mut self,
        now: Instant,
        begin: impl Fn(&mut Parent) -> ReceiverReport,
        net: &mut impl Net,
    ) {
        for slot in slots(std::mem::take(&mut self.due)) {
            let jitter = self.jitter;
            let Some(parent) = self.get_mut(slot).filter(|it| it.connected) else { continue };
            let report = ReceiverReport {
                lanes: parent.lanes,
                feedback: parent.stats.take_feedback(jitter),
                pulls: parent
                    .pulls
                    .drain(..parent.pulls.len().min(ReceiverReport::MAX_PULLS))
                    .collect(),
                ..begin(parent)
            };
            parent.reported = now;
            let (conn, feedback, more) = (parent.conn, report.feedback, !parent.pulls.is_empty());
            self.due |= Mask::from(more) << slot;
            net.send(conn, &Upstream::Report(report).write(), 0);
            self.note_loss(feedback.received.into(), feedback.lost.min(feedback.received).into());
        }
    }

    fn note_loss(&mut self, received: f32, lost: f32) {
        let kept = (LOSS_MEMORY / self.sent).min(1.0);
        (self.sent, self.lost) = (self.sent * kept + received + lost, self.lost * kept + lost);
        let ideal = 32.0 / (1.0 - self.loss());
        if (ideal - f32::from(self.demand)).abs() > 0.7 {
            self.demand = (ideal.round() as u8).clamp(32, MAX_LANES);
        }
    }

    /// Works out afresh what each connection between browsers can carry.
    pub fn update_sctp_models(&mut self, now: Instant, bitrate: Rate) {
        let (loss, in_tab) = (self.loss(), self.in_tab);
        for (_, it) in self.iter_mut().take_while(|_| in_tab) {
            if let Some(sctp) = it.sctp.as_mut().filter(|_| it.status.is_some()) {
                // A wary parent pushes nothing, which leaves the whole connection to pulls.
                let verifies_first = it.status.is_some_and(|status| status.verify_first > 0);
                sctp.review(
                    now,
                    it.rtt,
                    loss,
                    if verifies_first { 0 } else { it.lanes.count() },
                    bitrate,
                );
            }
        }
    }

    /// The share of what is sent to us that is lost.
    pub fn loss(&self) -> f32 {
        self.lost / self.sent
    }

    /// The lanes to lease: a generation's worth, after loss.
    pub fn demand(&self) -> Lanes {
        Lanes::ALL.lowest(self.demand)
    }

    /// Those that pass `test`.
    pub fn select(&self, test: impl Fn(&Parent) -> bool) -> Mask {
        self.iter().fold(0, |mask, (slot, parent)| mask | Mask::from(test(parent)) << slot)
    }

    /// How many are in the prefix of `address`. Whoever owns one must not be able to surround a viewer.
    fn count_in_prefix(&self, address: SocketAddr) -> usize {
        let prefix = IpPrefix::of(address);
        self.iter()
            .filter(|(_, it)| prefix.is_some() && IpPrefix::of(it.contact.address) == prefix)
            .count()
    }

    fn is_at_connect_limit(&self) -> bool {
        self.is_low_bandwidth
            && self.select(|it| !it.connected).count_ones() >= low_bandwidth::MAX_CONNECTING
    }

    /// Dials a parent, unless it is one already or is best avoided.
    pub fn connect(
        &mut self,
        now: Instant,
        contact: PeerAddress,
        is_origin: bool,
        net: &mut impl Net,
    ) {
        if contact.key == net.key()
            || self.iter().any(|(_, it)| it.contact.key == contact.key)
            || self.denylist.iter().any(|&(key, until)| key == contact.key && now < until)
            || (!is_origin && self.count_in_prefix(contact.address) >= LEAST_SHARE)
            || (!is_origin && self.is_at_connect_limit())
        {
            return;
        }
        let Some(slot) = (0..MAX_PARENTS)
            .find(|&slot| self.conns[slot].is_none() && self.departed >> slot & 1 == 0)
        else {
            return;
        };
        if self.in_tab && !is_origin && self.calls.fill(now, CALLS_PER_SEC, CALL_BURST) < 1.0 {
            return;
        }
        let Some(conn) = net.connect(contact) else { return };
        net.log(Diagnostic::ParentConnecting { peer: contact.address, is_origin });
        self.calls.take(1.0);
        if slot == self.slots.len() {
            self.slots.push(None);
        }
        self.conns[slot] = Some(conn);
        self.slots[slot] =
            Some(Parent::new(conn, contact, is_origin, self.in_tab, now, self.timers.quiet()));
    }

    pub fn on_connected(&mut self, now: Instant, slot: usize) {
        let quiet_at = now + self.timers.quiet();
        if let Some(parent) = self.get_mut(slot) {
            parent.rtt = (now - parent.since).min(TimeDelta::millis(400));
            (parent.connected, parent.since, parent.quiet_at) = (true, now, quiet_at);
            self.due |= 1 << slot;
        }
    }

    /// Notes the head of a message. Returns the status that it replaces, unless it is out of date.
    #[inline]
    pub fn on_status(
        &mut self,
        now: Instant,
        slot: usize,
        status: &Status,
    ) -> Option<Option<Status>> {
        let parent = self.slots.get_mut(slot)?.as_mut()?;
        parent.quiet_at = now + self.timers.quiet();
        if !parent.stats.note(now, status, &mut self.jitter) {
            return None;
        }
        if parent.status.is_none() && parent.by_channel {
            // The dial took many round trips, but this answers our first report.
            parent.rtt = parent.rtt.min(now - parent.since);
        }
        // A queue at the parent is news that should not wait for the next routine report.
        if parent.stats.queue(self.jitter) > OWN_QUEUE * 2
            && parent.sctp.is_none()
            && now - parent.reported > TimeDelta::millis(120)
        {
            self.due |= 1 << slot;
        }
        Some(parent.status.replace(*status))
    }

    /// Forgets a parent, and does not dial it again before `until`.
    pub fn remove(&mut self, slot: usize, until: Instant) -> Option<Parent> {
        let parent = self.slots.get_mut(slot)?.take()?;
        self.conns[slot] = None;
        self.due &= !(1 << slot);
        self.departed |= 1 << slot;
        if self.denylist.len() == MAX_DENYLIST {
            let soonest = (0..MAX_DENYLIST).min_by_key(|&index| self.denylist[index].1);
            self.denylist.remove(soonest.unwrap_or(0));
        }
        self.denylist.push_back((parent.contact.key, until));
        Some(parent)
    }

    /// Says goodbye to a parent and [removes](Self::remove) it.
    pub fn dismiss(&mut self, slot: usize, reason: ParentDrop, until: Instant, net: &mut impl Net) {
        if let Some(parent) = self.remove(slot, until) {
            net.log(Diagnostic::ParentDropped { peer: parent.contact.address, reason });
            if parent.connected && reason == ParentDrop::Banned {
                net.send(parent.conn, &Upstream::Close(CloseReason::Banned).write(), 0);
            }
            net.close(parent.conn);
        }
    }
}
