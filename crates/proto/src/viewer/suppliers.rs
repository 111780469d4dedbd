//! The neighbours that a viewer receives from.

use std::collections::VecDeque;
use std::net::SocketAddr;

use super::meter::Jitter;
use super::supplier::Supplier;
use super::thrift;
use crate::bucket::Bucket;
use crate::cadence::Cadence;
use crate::range::{LEAST_SHARE, Range};
use crate::tuning::{MAX_LANES, OWN_QUEUE, REPAIR};
use crate::webrtc::is_tab;
use crate::wire::{Farewell, Report, Status, Up};
use crate::{Contact, Instant, Lanes, LinkId, LinkKey, Net, Rate, Span};

/// The most suppliers, dials included. Sets of them fit in a [`Mask`].
pub(super) const MAX_SUPPLIERS: usize = 24;
/// How many former suppliers are remembered, so as not to dial them again.
const MAX_AVOIDED: usize = 64;

/// Each dial by a tab asks the origin for STUN, so without a limit a shortage there would feed itself.
const CALLS_PER_SEC: f32 = 2.0;
/// It may save up this many.
const CALL_BURST: f32 = 30.0;
/// Loss is averaged over about this many packets.
const LOSS_MEMORY: f32 = 3_000.0;

/// A set of suppliers, one bit for each slot.
pub(super) type Mask = u32;

/// The slots in a set.
pub(super) fn slots(mut mask: Mask) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let slot = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        slot
    })
}

pub(super) struct Suppliers {
    /// Which link is in each slot, kept apart because it is searched for every packet.
    links: [Option<LinkId>; MAX_SUPPLIERS],
    slots: Vec<Option<Supplier>>,
    /// Those that are to be sent a report now.
    pub due: Mask,
    /// Slots that have been emptied, and must not be reused before the receiver has heard.
    departed: Mask,
    pub jitter: Jitter,
    pub cadence: Cadence,
    pub in_tab: bool,
    /// Our uplink may be so slim that dials and small talk alone could fill it.
    pub is_thrifty: bool,
    /// The dials that a tab may make now.
    calls: Bucket,
    /// Recent packets sent to us, and those of them that were lost.
    sent: f32,
    lost: f32,
    /// How many lanes to lease.
    demand: u8,
    avoided: VecDeque<(LinkKey, Instant)>,
}

impl Suppliers {
    pub fn new() -> Self {
        Self {
            links: [None; MAX_SUPPLIERS],
            slots: Vec::new(),
            due: 0,
            cadence: Cadence::default(),
            in_tab: false,
            is_thrifty: false,
            calls: Bucket::new(CALL_BURST, Instant::LONG_AGO),
            sent: 100.0,
            lost: 5.0,
            demand: crate::tuning::LANES,
            departed: 0,
            jitter: Jitter::new(),
            avoided: VecDeque::new(),
        }
    }

    #[inline]
    pub fn slot_of(&self, link: LinkId) -> Option<usize> {
        self.links.iter().position(|&it| it == Some(link))
    }

    #[inline]
    pub fn get(&self, slot: usize) -> Option<&Supplier> {
        self.slots.get(slot)?.as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, slot: usize) -> Option<&mut Supplier> {
        self.slots.get_mut(slot)?.as_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &Supplier)> + Clone {
        self.slots.iter().enumerate().filter_map(|(slot, it)| Some((slot, it.as_ref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (usize, &mut Supplier)> {
        self.slots.iter_mut().enumerate().filter_map(|(slot, it)| Some((slot, it.as_mut()?)))
    }

    /// Whether we are a tab, or many of our suppliers are.
    pub fn are_among_tabs(&self) -> bool {
        self.in_tab
            || 3 * self.select(|it| it.by_channel).count_ones() as usize > self.iter().count()
    }

    /// Whether most of our suppliers are tabs.
    pub fn are_mostly_tabs(&self) -> bool {
        2 * self.iter().filter(|(_, it)| is_tab(it.contact.address)).count() > self.iter().count()
    }

    /// How many lanes they have agreed to, in all.
    pub fn granted(&self) -> u8 {
        self.iter().map(|(_, it)| it.granted().count()).sum()
    }

    /// How old generations usually are when the middling supplier has verified them.
    pub fn usual_lag(&self) -> Span {
        let mut lags: Vec<u8> = self.iter().filter_map(|(_, it)| Some(it.status?.lag)).collect();
        lags.sort_unstable();
        lags.get(lags.len() / 2).map_or(Span::ZERO, |&lag| Span::millis(32) * i64::from(lag))
    }

    /// Whether fetching from generation `seq` on will be quick: the tracker could name enough
    /// suppliers, and most of them hold it with upload to spare. Early in a storm they do not.
    /// A tab must choose before most of its channels are open, and goes by their number.
    pub fn have_plenty(&self, seq: u32) -> bool {
        if self.in_tab {
            return self.iter().count() * 2 >= self.cadence.suppliers;
        }
        let enough = self.iter().count() * 6 >= self.cadence.suppliers * 5;
        let known = self.select(|it| it.status.is_some()).count_ones();
        let able = self
            .select(|it| it.status.is_some_and(|it| it.have.contains(seq) && it.spare > REPAIR));
        (enough || self.iter().any(|(_, it)| it.is_origin)) && 3 * able.count_ones() >= 2 * known
    }

    /// Asks them all to push from generation `seq` on.
    pub fn push_from(&mut self, seq: u32) {
        self.iter_mut().for_each(|(_, it)| (it.push_from, it.pushing) = (Some(seq), 0));
        self.due = self.select(|it| it.linked);
    }

    #[inline]
    pub fn take_departed(&mut self) -> Mask {
        std::mem::take(&mut self.departed)
    }

    /// Sends the reports that are due. `begin` gives the part that is not about the link itself.
    pub fn report(
        &mut self,
        now: Instant,
        begin: impl Fn(&mut Supplier) -> Report,
        net: &mut impl Net,
    ) {
        for slot in slots(std::mem::take(&mut self.due)) {
            let jitter = self.jitter;
            let Some(supplier) = self.get_mut(slot).filter(|it| it.linked) else { continue };
            let report = Report {
                lanes: supplier.lanes,
                feedback: supplier.meter.take_feedback(jitter),
                pulls: supplier
                    .pulls
                    .drain(..supplier.pulls.len().min(Report::MAX_PULLS))
                    .collect(),
                ..begin(supplier)
            };
            supplier.reported = now;
            let (link, feedback, more) =
                (supplier.link, report.feedback, !supplier.pulls.is_empty());
            self.due |= Mask::from(more) << slot;
            net.send(link, &Up::Report(report).write(), 0);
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

    /// Works out afresh what each link between browsers can carry.
    pub fn review_narrows(&mut self, now: Instant, bitrate: Rate) {
        let (loss, in_tab) = (self.loss(), self.in_tab);
        for (_, it) in self.iter_mut().take_while(|_| in_tab) {
            if let Some(narrows) = it.narrows.as_mut().filter(|_| it.status.is_some()) {
                // A wary supplier pushes nothing, which leaves the whole link to pulls.
                let is_wary = it.status.is_some_and(|status| status.wary > 0);
                narrows.review(
                    now,
                    it.round_trip,
                    loss,
                    if is_wary { 0 } else { it.lanes.count() },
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
    pub fn select(&self, test: impl Fn(&Supplier) -> bool) -> Mask {
        self.iter().fold(0, |mask, (slot, supplier)| mask | Mask::from(test(supplier)) << slot)
    }

    /// How many are in the range of `address`. Whoever owns one must not be able to surround a viewer.
    fn kin_of(&self, address: SocketAddr) -> usize {
        let range = Range::of(address);
        self.iter()
            .filter(|(_, it)| range.is_some() && Range::of(it.contact.address) == range)
            .count()
    }

    fn is_dialling_all_it_can(&self) -> bool {
        self.is_thrifty && self.select(|it| !it.linked).count_ones() >= thrift::MOST_DIALS
    }

    /// Dials a supplier, unless it is one already or is best avoided.
    pub fn dial(&mut self, now: Instant, contact: Contact, is_origin: bool, net: &mut impl Net) {
        if contact.key == net.key()
            || self.iter().any(|(_, it)| it.contact.key == contact.key)
            || self.avoided.iter().any(|&(key, until)| key == contact.key && now < until)
            || (!is_origin && self.kin_of(contact.address) >= LEAST_SHARE)
            || (!is_origin && self.is_dialling_all_it_can())
        {
            return;
        }
        let Some(slot) = (0..MAX_SUPPLIERS)
            .find(|&slot| self.links[slot].is_none() && self.departed >> slot & 1 == 0)
        else {
            return;
        };
        if self.in_tab && !is_origin && self.calls.fill(now, CALLS_PER_SEC, CALL_BURST) < 1.0 {
            return;
        }
        let Some(link) = net.dial(contact) else { return };
        self.calls.take(1.0);
        if slot == self.slots.len() {
            self.slots.push(None);
        }
        self.links[slot] = Some(link);
        self.slots[slot] =
            Some(Supplier::new(link, contact, is_origin, self.in_tab, now, self.cadence.quiet()));
    }

    pub fn on_dialled(&mut self, now: Instant, slot: usize) {
        let quiet_at = now + self.cadence.quiet();
        if let Some(supplier) = self.get_mut(slot) {
            supplier.round_trip = (now - supplier.since).min(Span::millis(400));
            (supplier.linked, supplier.since, supplier.quiet_at) = (true, now, quiet_at);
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
        let supplier = self.slots.get_mut(slot)?.as_mut()?;
        supplier.quiet_at = now + self.cadence.quiet();
        if !supplier.meter.note(now, status, &mut self.jitter) {
            return None;
        }
        if supplier.status.is_none() && supplier.by_channel {
            // The dial took many round trips, but this answers our first report.
            supplier.round_trip = supplier.round_trip.min(now - supplier.since);
        }
        // A queue at the supplier is news that should not wait for the next routine report.
        if supplier.meter.queue(self.jitter) > OWN_QUEUE * 2
            && supplier.narrows.is_none()
            && now - supplier.reported > Span::millis(120)
        {
            self.due |= 1 << slot;
        }
        Some(supplier.status.replace(*status))
    }

    /// Forgets a supplier, and does not dial it again before `until`.
    pub fn remove(&mut self, slot: usize, until: Instant) -> Option<Supplier> {
        let supplier = self.slots.get_mut(slot)?.take()?;
        self.links[slot] = None;
        self.due &= !(1 << slot);
        self.departed |= 1 << slot;
        if self.avoided.len() == MAX_AVOIDED {
            let soonest = (0..MAX_AVOIDED).min_by_key(|&index| self.avoided[index].1);
            self.avoided.remove(soonest.unwrap_or(0));
        }
        self.avoided.push_back((supplier.contact.key, until));
        Some(supplier)
    }

    /// Says goodbye to a supplier and [removes](Self::remove) it.
    pub fn dismiss(&mut self, slot: usize, why: Farewell, until: Instant, net: &mut impl Net) {
        if let Some(supplier) = self.remove(slot, until) {
            if supplier.linked && why == Farewell::Shunned {
                net.send(supplier.link, &Up::Bye(why).write(), 0);
            }
            net.close(supplier.link);
        }
    }
}
