//! The neighbours that a viewer receives from.

pub(super) mod bookings;
mod link_policy;
pub(super) mod parent;
mod rtt;
pub(super) mod selection;
mod set;
mod upstream_budget;

use std::collections::VecDeque;
use std::net::SocketAddr;

use self::link_policy::LinkPolicy;
pub(super) use self::parent::PathReport;
use self::parent::{Parent, Place};
pub(super) use self::set::{MAX_PARENTS, ParentId, ParentSet, PerParent};
pub(super) use self::upstream_budget::UpstreamBudget;
use crate::congestion::receive_stats::Jitter;
use crate::diagnostics::{Diagnostic, ParentDrop};
use crate::mesh_timers::MeshTimers;
use crate::params::{Params, ParentParams};
use crate::prefix::{HomePrefixes, IpPrefix, LEAST_SHARE};
use crate::tuning::{ASSUMED_BITRATE, MAX_LANES, REPAIR, TICK, URGENT_QUEUE};
use crate::wire::{CloseReason, Feedback, Pull, Status, Upstream};
use crate::{
    ConnectionId, Instant, Lanes, LinkProfile, Net, PeerAddress, PeerKey, Rate, TimeDelta,
};

/// How many former parents are remembered, so as not to connect to them again.
const MAX_DENYLIST: usize = 64;

/// The share of a receive budget that bookings may take.
const BOOKED_SHARE: f64 = 0.95;
/// Loss is averaged over about this many packets.
const LOSS_MEMORY: f32 = 3_000.0;
/// The loss that is assumed until it has been measured.
const ASSUMED_LOSS: f32 = 0.05;
/// Beyond this much loss, a carrier's window stalls so often that less of an uplink can be used.
const HEAVY_LOSS: f32 = 0.07;
const MOST_DISCOUNT: f32 = 0.6;

fn ideal_lanes(params: &ParentParams, loss: f32) -> f32 {
    32.0 / (1.0 - loss) + params.spare_lanes
}

pub(super) struct Parents {
    pub params: &'static ParentParams,
    all_params: &'static Params,
    /// Which connection is in each slot, kept apart because it is searched for every packet.
    conns: [Option<ConnectionId>; MAX_PARENTS],
    slots: Vec<Option<Parent>>,
    /// Those that are to be sent a report now.
    due: ParentSet,
    /// Slots that have been emptied, and must not be reused before the receiver has heard.
    departed: ParentSet,
    pub jitter: Jitter,
    pub timers: MeshTimers,
    /// The profile of a link to a viewer of our own kind.
    own_link: LinkProfile,
    policy: LinkPolicy,
    upstream: UpstreamBudget,
    can_wait: bool,
    is_winding_down: bool,
    /// We are beyond the swarm's capacity for now, so we keep our parents but take nothing from them.
    pub is_yielding: bool,
    /// The edge brings us the whole stream. We keep a few parents, to find more by, and take nothing from them.
    pub is_on_edge: bool,
    /// Recent packets sent to us, those of them that were lost, and the runs in which they were.
    sent: f32,
    lost: f32,
    loss_events: f32,
    /// How many lanes to book.
    demand: u8,
    /// The most payload to ask for, if the downlink limits it, and the most lanes of that.
    budget: Option<(Rate, u8)>,
    denylist: VecDeque<(PeerKey, Instant)>,
}

impl Parents {
    pub fn new(all_params: &'static Params, own_link: LinkProfile) -> Self {
        let params = &all_params.parents;
        Self {
            params,
            all_params,
            conns: [None; MAX_PARENTS],
            slots: Vec::new(),
            due: ParentSet::EMPTY,
            timers: MeshTimers::default(),
            own_link,
            policy: LinkPolicy::new(all_params, own_link, [].into_iter(), 0),
            upstream: UpstreamBudget::new(params, own_link, ASSUMED_BITRATE),
            can_wait: false,
            is_winding_down: false,
            is_yielding: false,
            is_on_edge: false,
            sent: 100.0,
            lost: 100.0 * ASSUMED_LOSS,
            loss_events: 100.0 * ASSUMED_LOSS,
            demand: ideal_lanes(params, ASSUMED_LOSS).round() as u8,
            budget: None,
            departed: ParentSet::EMPTY,
            jitter: Jitter::new(),
            denylist: VecDeque::new(),
        }
    }

    #[inline]
    pub fn slot_of(&self, conn: ConnectionId) -> Option<ParentId> {
        self.conns.iter().position(|&it| it == Some(conn)).map(ParentId::new)
    }

    #[inline]
    pub fn get(&self, slot: ParentId) -> Option<&Parent> {
        self.slots.get(slot.index())?.as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, slot: ParentId) -> Option<&mut Parent> {
        self.slots.get_mut(slot.index())?.as_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = (ParentId, &Parent)> + Clone {
        self.slots
            .iter()
            .enumerate()
            .filter_map(|(slot, it)| Some((ParentId::new(slot), it.as_ref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (ParentId, &mut Parent)> {
        self.slots
            .iter_mut()
            .enumerate()
            .filter_map(|(slot, it)| Some((ParentId::new(slot), it.as_mut()?)))
    }

    /// Those whose packets can be counted on: they have not missed a keepalive. A link
    /// with a window stalls at every loss, so it has until it is quiet.
    pub fn responsive(&self, now: Instant) -> ParentSet {
        let sooner = self.timers.quiet() - self.timers.late();
        self.select(|it| it.is_live(if it.link().has_window { now } else { now + sooner }))
    }

    /// What follows from the links that we have.
    #[inline]
    pub fn policy(&self) -> &LinkPolicy {
        &self.policy
    }

    /// Says whether an edge feeds us meanwhile, so that no picture waits for our first parents.
    pub fn set_can_wait(&mut self, can_wait: bool) {
        self.can_wait = can_wait;
    }

    /// Says whether only what has already been sent is still wanted.
    pub fn set_winding_down(&mut self, is_winding_down: bool) {
        self.is_winding_down = is_winding_down;
    }

    fn review_links(&mut self) {
        let (links, peers) =
            (self.iter().map(|(_, it)| it.link()), self.select(|it| !it.is_origin()));
        self.policy = LinkPolicy::new(self.all_params, self.own_link, links, peers.len());
    }

    pub fn set_own_link(&mut self, link: LinkProfile) {
        if std::mem::replace(&mut self.own_link, link) != link {
            self.review_links();
        }
    }

    #[inline]
    pub fn upstream(&self) -> &UpstreamBudget {
        &self.upstream
    }

    pub fn set_link(&mut self, peer: SocketAddr, link: LinkProfile) {
        let to_peer = self.iter_mut().filter(|(_, it)| it.contact().address == peer);
        to_peer.for_each(|(_, it)| it.set_link(link));
        self.review_links();
    }

    /// A parent in our own prefix has said whether it came before us. Only a round trip shows a LAN.
    pub fn on_seniority(&mut self, id: ParentId, is_senior: bool) {
        let lan_rtt = self.params.lan_rtt;
        if let Some(parent) = self.get_mut(id).filter(|it| !it.is_origin() && !it.is_relay()) {
            parent.place =
                match (parent.min_rtt() <= lan_rtt && parent.rtt() <= lan_rtt * 10, is_senior) {
                    (false, _) => Place::Outside,
                    (true, true) => Place::Senior,
                    (true, false) => Place::Junior,
                };
        }
    }

    /// Whether the origin is among them, as it is for everyone in a small swarm.
    pub fn has_origin(&self) -> bool {
        self.iter().any(|(_, it)| it.is_origin())
    }

    /// The origin at `writer` has taken over, so the other's silence need not be waited out.
    pub fn on_takeover(&mut self, now: Instant, writer: SocketAddr) {
        let replaced =
            self.iter_mut().filter(|(_, it)| it.is_origin() && it.contact().address != writer);
        replaced.for_each(|(_, it)| it.presume_quiet(now));
    }

    /// How many lanes they have agreed to, in all.
    pub fn granted(&self) -> u8 {
        self.iter().map(|(_, it)| it.granted().count()).sum()
    }

    /// Those of them whose parents have been seen to send.
    pub fn delivered(&self) -> u8 {
        self.iter().filter(|(_, it)| it.is_proven()).map(|(_, it)| it.granted().count()).sum()
    }

    /// Those that are the origin's.
    pub fn granted_by_origin(&self) -> u8 {
        self.iter().filter(|(_, it)| it.is_origin()).map(|(_, it)| it.granted().count()).sum()
    }

    /// The lanes that we need beyond what other viewers offer and their connections can carry.
    pub fn shortfall(&self, now: Instant) -> u8 {
        let peers = self.iter().filter(|(_, it)| !it.is_origin());
        // An offer is believed only as far as it can be tried, until something has come of it.
        let believed = |it: &Parent| if it.is_proven() { u8::MAX } else { self.timers.thin };
        let carried = peers.map(|(_, it)| it.offered(now).min(it.max_lanes()).min(believed(it)));
        carried.fold(self.demand().count(), u8::saturating_sub)
    }

    /// Whether more upload in the swarm would not help us: we are connected to too few viewers, or
    /// most of those connections are full.
    pub fn is_link_limited(&self, now: Instant) -> bool {
        let peers = self.select(|it| it.is_connected() && !it.is_origin());
        peers.len() <= self.policy.too_few_parents
            || 2 * self.select(|it| it.offered(now) >= it.max_lanes()).len() >= peers.len()
    }

    /// How old generations usually are when the median parent has verified them.
    pub fn usual_lag(&self) -> TimeDelta {
        let lags: Vec<u8> = self.iter().filter_map(|(_, it)| Some(it.status()?.lag)).collect();
        let lags = crate::sorting::sorted_by(&lags, Ord::cmp);
        lags.get(lags.len() / 2)
            .map_or(TimeDelta::ZERO, |&lag| TimeDelta::millis(32) * i64::from(lag))
    }

    /// Whether fetching from generation `seq` on will be quick: the tracker could name enough
    /// parents, and most of them hold it with upload to spare. Early in a storm they do not.
    /// A viewer that cannot wait to hear them goes by their number.
    pub fn have_plenty(&self, seq: u32) -> bool {
        if self.policy.starts_unheard {
            return self.iter().count() * 2 >= self.timers.parents;
        }
        let enough = self.iter().count() * 6 >= self.timers.parents * 5;
        let known = self.select(|it| it.status().is_some()).len();
        let able = self.select(|it| {
            it.status().is_some_and(|it| it.have.contains(seq) && it.pull_credit > REPAIR)
        });
        (enough || self.iter().any(|(_, it)| it.is_origin())) && 3 * able.len() >= 2 * known
    }

    /// Asks them all to push from generation `seq` on.
    pub fn push_from(&mut self, seq: u32) {
        self.iter_mut().for_each(|(_, it)| it.restart_pushes(seq));
        self.due = self.select(|it| it.is_connected());
    }

    #[inline]
    pub fn take_departed(&mut self) -> ParentSet {
        std::mem::take(&mut self.departed)
    }

    /// Asks a parent for as many of `count` packets of generation `seq` as it can spare.
    pub fn pull(
        &mut self,
        now: Instant,
        slot: ParentId,
        seq: u32,
        count: u8,
        backlog: bool,
    ) -> Option<Pull> {
        let pull = self.get_mut(slot)?.pull(now, seq, count, backlog);
        self.due.insert(slot);
        Some(pull)
    }

    /// Asks a parent for the manifest of generation `seq`.
    pub fn pull_manifest(&mut self, slot: ParentId, seq: u32) {
        self.get_mut(slot).into_iter().for_each(|parent| parent.pull_manifest(seq));
        self.due.insert(slot);
    }

    /// Those that are to be sent a report now.
    #[inline]
    pub fn due(&self) -> ParentSet {
        self.due
    }

    /// Has a report sent to each of `parents` now.
    pub fn report_to(&mut self, parents: ParentSet) {
        self.due |= parents;
    }

    /// Has a report sent to each parent that has gone long enough without one.
    pub fn schedule_reports(&mut self, now: Instant) {
        let timers = self.timers;
        self.due |= self.select(|it| {
            // A booking that has not been confirmed in a round trip was probably lost on the way.
            let confirmed = it.status().is_some_and(|status| status.granted == it.lanes().count());
            let interval = if confirmed {
                timers.of_reports(it.link().report_spacing, it.is_origin()).keepalive
            } else {
                (it.rtt() + TICK / 2).min(timers.keepalive)
            };
            it.is_connected() && now - it.reported() >= interval
        });
    }

    /// Fits what we send our parents to our `uplink`, if that is known.
    pub fn set_uplink(&mut self, now: Instant, uplink: Option<Rate>, bitrate: Rate) {
        let mut links: Vec<_> = self.iter().map(|(_, it)| it.link()).collect();
        links.extend(links.is_empty().then_some(self.own_link));
        self.upstream.plan(now, uplink, bitrate, &links);
        let usual = MeshTimers::of(bitrate);
        // The same lanes over fewer links cost fewer reports.
        self.timers = if self.upstream.is_slim() {
            MeshTimers { parents: 4, thin: 12, ..usual }
        } else {
            usual
        };
    }

    /// Whether our uplink has room for a report to `parent`, and so for a pull. One that has yet to
    /// speak is not kept waiting, nor is the origin, which may be all that we have.
    #[inline]
    pub fn may_report(&self, now: Instant, parent: &Parent) -> bool {
        !self.upstream.is_spent()
            || now - parent.reported() >= self.params.spent_interval
            || parent.has_queued_pulls()
            || parent.is_origin()
            || parent.status().is_none()
    }

    /// The next parent that is due a report, and what that is to say of the connection.
    pub fn poll_report(&mut self, now: Instant) -> Option<(&mut Parent, PathReport)> {
        let is_ready = |it: &Parent| it.is_connected() && self.may_report(now, it);
        self.due = self.due.iter().filter(|&id| self.get(id).is_some_and(is_ready)).collect();
        let id = self.due.iter().next()?;
        let parent = self.slots[id.index()].as_mut()?;
        let (link, mut report) = (parent.link(), parent.take_report(now, self.jitter));
        let Feedback { received, lost, .. } = report.feedback;
        let loss_events = parent.take_loss_events(lost.min(received));
        if !parent.has_queued_pulls() {
            self.due.remove(id);
        }
        if parent.is_origin() {
            report.shortfall = self.shortfall(now);
        }
        self.upstream.on_report(now, &link);
        self.note_loss(received.into(), lost.min(received).into(), loss_events.into());
        Some((self.get_mut(id)?, report))
    }

    fn note_loss(&mut self, received: f32, lost: f32, events: f32) {
        let kept = (LOSS_MEMORY / self.sent).min(1.0);
        (self.sent, self.lost) = (self.sent * kept + received + lost, self.lost * kept + lost);
        self.loss_events = self.loss_events * kept + events;
        let ideal = ideal_lanes(self.params, self.loss());
        if (ideal - f32::from(self.demand)).abs() > 0.7 {
            self.demand = (ideal.round() as u8).clamp(32, MAX_LANES);
        }
    }

    /// Works out afresh what each connection between browsers can carry.
    pub fn update_sctp_models(&mut self, now: Instant, bitrate: Rate) {
        let loss = self.loss_event_rate();
        for (_, it) in self.iter_mut() {
            it.update_sctp_model(now, loss, bitrate);
        }
    }

    /// The share of what is sent to us that is lost.
    pub fn loss(&self) -> f32 {
        self.lost / self.sent
    }

    /// The same with each run of losses counted once, which is what sets a congestion window. It leaves
    /// out most of what a page drops while its channel is stalled.
    pub fn loss_event_rate(&self) -> f32 {
        self.loss_events / self.sent
    }

    /// What an uplink of `upload_lanes` lanes can be counted on for, given the loss on our links.
    pub fn discounted(&self, upload_lanes: u16) -> u16 {
        let discount = (self.loss_event_rate() - HEAVY_LOSS) * self.policy.loss_discount;
        (f32::from(upload_lanes) * (1.0 - discount.clamp(0.0, MOST_DISCOUNT))) as u16
    }

    /// Whether none of the live stream is wanted.
    fn is_idle(&self) -> bool {
        self.is_winding_down || self.is_yielding
    }

    /// The lanes to book: a generation's worth, after loss.
    pub fn demand(&self) -> Lanes {
        if self.is_idle() || self.is_on_edge {
            return Lanes::NONE;
        }
        Lanes::ALL.lowest(self.budget.map_or(self.demand, |(_, lanes)| lanes.min(self.demand)))
    }

    /// Each path's delivery rate over its sending rate since the last call, weighted by its lanes.
    pub fn delivery_ratios(&mut self) -> Vec<(f64, f64)> {
        let vote =
            |it: &mut Parent| Some((it.take_delivery_ratio()?, f64::from(it.lanes().count() + 1)));
        self.iter_mut().filter_map(|(_, it)| vote(it)).collect()
    }

    /// Limits bookings and pulls together to `budget`. Bookings leave some of it for repairs.
    pub fn set_downlink(&mut self, budget: Option<Rate>, bitrate: Rate) {
        let lanes = |budget: Rate| (32.0 * BOOKED_SHARE * budget.ratio(bitrate)) as u8;
        self.budget = budget.map(|budget| (budget, lanes(budget).max(1)));
    }

    /// Whether the downlink limits what may be asked for.
    pub fn has_budget(&self) -> bool {
        self.budget.is_some()
    }

    /// What pushes leave of the receive budget, if there is one. None come if we `verify_first`.
    pub fn pull_budget(&self, bitrate: Rate, verify_first: bool) -> Option<Rate> {
        let (budget, _) = self.budget?;
        let pushes =
            |it: &Parent| !verify_first && it.status().is_some_and(|it| it.verify_first == 0);
        let lanes: u8 =
            self.iter().filter(|(_, it)| pushes(it)).map(|(_, it)| it.granted().count()).sum();
        Some(budget.less(bitrate.scaled(f64::from(lanes) / 32.0)))
    }

    /// The lanes asked of a parent before it has said what it can give.
    fn opening_bid(&self) -> u8 {
        self.timers.thin * 3 / 4
    }

    /// Those that pass `test`.
    pub fn select(&self, test: impl Fn(&Parent) -> bool) -> ParentSet {
        self.iter().filter(|(_, parent)| test(parent)).map(|(slot, _)| slot).collect()
    }

    /// Whether the prefix of `address` has its share of our parents. Whoever owns a prefix must not
    /// be able to surround a viewer outside it.
    pub fn is_prefix_full(&self, address: SocketAddr, home: &HomePrefixes) -> bool {
        let Some(prefix) = home.foreign(address) else { return false };
        self.select(|it| IpPrefix::of(it.contact().address) == Some(prefix)).len() >= LEAST_SHARE
    }

    /// How many more handshakes our uplink could take now.
    fn spare_handshakes(&self) -> usize {
        let connecting = self.select(|it| !it.is_connected()).len();
        self.upstream.handshakes(self.can_wait).saturating_sub(connecting)
    }

    pub fn has_banned(&self, key: PeerKey) -> bool {
        self.denylist.contains(&(key, Instant::NEVER))
    }

    /// Connects to a parent, unless it is one already or is best avoided.
    pub fn connect(
        &mut self,
        now: Instant,
        contact: PeerAddress,
        is_origin: bool,
        link: LinkProfile,
        net: &mut impl Net,
    ) {
        if contact.key == net.key()
            || self.iter().any(|(_, it)| it.contact().key == contact.key)
            || self.denylist.iter().any(|&(key, until)| key == contact.key && now < until)
            || (!is_origin && self.spare_handshakes() == 0)
        {
            return;
        }
        let Some(slot) =
            (ParentSet::ALL - self.departed).iter().find(|slot| self.conns[slot.index()].is_none())
        else {
            return;
        };
        let Some(conn) = net.connect(contact) else { return };
        net.log(Diagnostic::ParentConnecting { peer: contact.address, is_origin });
        if slot.index() == self.slots.len() {
            self.slots.push(None);
        }
        self.conns[slot.index()] = Some(conn);
        self.slots[slot.index()] =
            Some(Parent::new(conn, contact, is_origin, link, now, self.timers.quiet()));
        self.review_links();
    }

    pub fn on_connected(&mut self, now: Instant, slot: ParentId) {
        let quiet = self.timers.quiet();
        if let Some(parent) = self.get_mut(slot) {
            parent.on_connected(now, quiet);
            self.due.insert(slot);
        }
    }

    /// Notes the head of a message. Returns the status that it replaces, unless it is out of date.
    #[inline]
    pub fn on_status(
        &mut self,
        now: Instant,
        slot: ParentId,
        status: &Status,
    ) -> Option<Option<Status>> {
        let parent = self.slots.get_mut(slot.index())?.as_mut()?;
        self.upstream.on_received(now, &parent.link());
        let previous = parent.on_status(now, status, self.timers.quiet(), &mut self.jitter)?;
        // A queue at the parent should not wait for the next routine report.
        if parent.queuing_delay(self.jitter) > URGENT_QUEUE
            && parent.max_lanes() == u8::MAX
            && now - parent.reported() > TimeDelta::millis(120)
        {
            self.due.insert(slot);
        }
        Some(previous)
    }

    /// Forgets a parent, and does not connect to it again before `until`.
    pub fn remove(&mut self, slot: ParentId, until: Instant) -> Option<Parent> {
        let parent = self.slots.get_mut(slot.index())?.take()?;
        self.conns[slot.index()] = None;
        self.due.remove(slot);
        self.departed.insert(slot);
        self.review_links();
        if self.denylist.len() == MAX_DENYLIST {
            let soonest = (0..MAX_DENYLIST).min_by_key(|&index| self.denylist[index].1);
            self.denylist.remove(soonest.unwrap_or(0));
        }
        self.denylist.push_back((parent.contact().key, until));
        Some(parent)
    }

    /// Says goodbye to a parent and [removes](Self::remove) it.
    pub fn dismiss(
        &mut self,
        slot: ParentId,
        reason: ParentDrop,
        until: Instant,
        net: &mut impl Net,
    ) {
        if let Some(parent) = self.remove(slot, until) {
            net.log(Diagnostic::ParentDropped { peer: parent.contact().address, reason });
            if parent.is_connected() && reason == ParentDrop::Banned {
                net.send(parent.conn(), &Upstream::Close(CloseReason::Banned).write());
            }
            net.close(parent.conn());
        }
    }
}
