//! A viewer's place in the mesh: finding suppliers, keeping them, and letting them go.

mod canvass;

use std::net::SocketAddr;

use rand::Rng;

use super::board::Board;
use super::inquiries::Inquiries;
use super::leases;
use super::membership::Membership;
use super::supplier::Supplier;
use super::suppliers::{Suppliers, slots};
use super::thrift;
use crate::cadence::Cadence;
use crate::range::{Range, may_contact};
use crate::ticket::Wallet;
use crate::tuning::UPKEEP;
use crate::window::Window;
use crate::wire::{Answer, Farewell, Nat, Report, Up};
use crate::{Contact, Instant, LinkId, Net, Rate, Span};

/// How long a supplier that was let go is left alone.
const COOLING_OFF: Span = Span::secs(4);
/// A supplier with less than this percentage of its uplink leased is not short of it.
const IDLE_LOAD: u8 = 70;
/// With no timely generation for this long, the stream is stale.
const STALE: Span = Span::secs(2);

pub(super) struct Mesh {
    pub suppliers: Suppliers,
    pub membership: Membership,
    origin: SocketAddr,
    /// When any supplier was last heard, if one has been since we last withdrew.
    heard: Option<Instant>,
    /// When a generation was last verified in good time.
    news: Instant,
    pub board: Board,
    inquiries: Inquiries,
    /// When we last dialled someone, or needed nobody.
    helped: Instant,
}

impl Mesh {
    pub fn new(membership: Membership, origin: SocketAddr, now: Instant) -> Self {
        Self {
            suppliers: Suppliers::new(),
            membership,
            origin,
            heard: None,
            news: Instant::NEVER,
            board: Board::default(),
            inquiries: Inquiries::new(now),
            helped: now,
        }
    }

    /// A stream exists, so from now on its absence means something.
    pub fn on_manifest(&mut self, now: Instant) {
        self.news = self.news.min(now);
    }

    /// A generation has been verified in good time. Manifests alone are not news: they can cross a
    /// bridge that is far too thin for the stream.
    pub fn on_news(&mut self, now: Instant) {
        self.news = now;
    }

    /// Viewers that were cut off together fill each other's lanes with nothing, and lack no supplier.
    fn is_stale(&self, now: Instant) -> bool {
        now - self.news > STALE
    }

    /// If the stream has stopped for us, asks for manifests from suppliers that are too far ahead of
    /// our `window` for anything else that they say to be believed.
    pub fn seek_news(&self, now: Instant, window: &Window, net: &mut impl Net) {
        if !self.is_stale(now) {
            return;
        }
        for (_, supplier) in self.suppliers.iter() {
            if supplier
                .status
                .is_some_and(|it| it.have.recent != 0 && window.widen(it.have.newest).is_none())
            {
                net.send(supplier.link, &Up::Tune(0).write(), 0);
            }
        }
    }

    pub fn origin(&self) -> SocketAddr {
        self.origin
    }

    pub fn set_origin(&mut self, origin: SocketAddr) {
        self.origin = origin;
        self.membership.set_origin(origin);
    }

    #[inline]
    pub fn on_heard(&mut self, now: Instant) {
        self.heard = Some(now);
    }

    /// Whether we have been frozen or cut off for so long that every neighbour has given up on us.
    #[inline]
    pub fn is_lost(&self, now: Instant) -> bool {
        self.heard.is_some_and(|heard| now - heard > self.suppliers.cadence.dead())
    }

    /// Whether a stranger may have us send to `address`.
    pub fn may_contact(&self, address: SocketAddr) -> bool {
        may_contact(address, self.origin)
    }

    /// Punches towards `viewers`, but once into each range, so that a list multiplies no flood.
    pub fn expect(&self, viewers: &[SocketAddr], net: &mut impl Net) {
        for (place, &viewer) in viewers.iter().enumerate() {
            if self.may_contact(viewer) && !Range::is_shared(viewer, &viewers[..place]) {
                net.punch(viewer);
            }
        }
    }

    /// Dials at `most` this many of `contacts`.
    fn dial(&mut self, now: Instant, contacts: &[Contact], most: usize, net: &mut impl Net) {
        let enough = self.suppliers.iter().count() + most;
        for &contact in contacts {
            let count = self.suppliers.iter().count();
            if count < enough && self.may_contact(contact.address) {
                self.suppliers.dial(now, contact, false, net);
                if self.suppliers.iter().count() > count {
                    self.helped = now;
                }
            }
        }
    }

    /// Dials whom a tracker names. A queued viewer needs only someone to probe.
    pub fn follow(&mut self, now: Instant, from: SocketAddr, answer: &Answer, net: &mut impl Net) {
        if let Some(key) = answer.origin.filter(|_| from == self.origin) {
            // An origin that invites us has forgotten the link on which it has long been silent.
            let grace = self.suppliers.cadence.grace(false);
            self.release_all(now, |it| it.is_origin && it.linked && now - it.quiet_at > grace, net);
            self.suppliers.dial(now, Contact { address: self.origin, key }, true, net);
        }
        if self.membership.is_admitted() || self.suppliers.iter().count() < 2 {
            self.dial(now, &answer.suppliers, Answer::MAX_SUPPLIERS, net);
        }
        let relays = if from == self.origin { answer.relays } else { 0 };
        for relay in answer.suppliers.iter().take(relays.into()) {
            self.suppliers.iter_mut().for_each(|(_, it)| it.is_relay |= it.contact == *relay);
        }
    }

    pub fn on_dialled(
        &mut self,
        now: Instant,
        slot: usize,
        seen_as: SocketAddr,
        net: &mut impl Net,
    ) {
        // A punch can draw a dial to any address, which would get round the limit for each range.
        if self
            .suppliers
            .get(slot)
            .is_some_and(|it| Range::of(net.address(it.link)) != Range::of(it.contact.address))
        {
            return self.release(now, slot, net);
        }
        self.suppliers.on_dialled(now, slot);
        if self.suppliers.get(slot).is_some_and(|supplier| !supplier.is_origin) {
            self.membership.whereabouts.on_seen(seen_as);
        }
        self.assign_lanes(now);
    }

    pub fn assign_lanes(&mut self, now: Instant) {
        if self.membership.is_admitted() {
            leases::assign(&mut self.suppliers, now);
        }
    }

    pub fn release(&mut self, now: Instant, slot: usize, net: &mut impl Net) {
        // Silence may be our own fault, and the origin may be all that there is.
        let blameless = self.suppliers.get(slot).is_some_and(|it| it.is_origin || !it.is_live(now));
        let until = if blameless { now } else { now + COOLING_OFF };
        self.suppliers.dismiss(slot, Farewell::Surplus, until, net);
    }

    fn release_all(&mut self, now: Instant, test: impl Fn(&Supplier) -> bool, net: &mut impl Net) {
        slots(self.suppliers.select(test)).for_each(|slot| self.release(now, slot, net));
    }

    pub fn withdraw(&mut self, now: Instant, net: &mut impl Net) {
        self.release_all(now, |_| true, net);
        self.heard = None;
    }

    /// Whether most of our suppliers say that they have upload to spare.
    pub fn sees_plenty(&self, now: Instant) -> bool {
        let idle =
            |it: &Supplier| it.is_live(now) && it.status.is_some_and(|it| it.load < IDLE_LOAD);
        2 * self.suppliers.select(idle).count_ones()
            > self.suppliers.select(|it| it.linked).count_ones()
    }

    /// A supplier that has been heard lately, at random.
    pub fn any_supplier(&self, now: Instant, rng: &mut impl Rng) -> Option<LinkId> {
        let linked = self
            .suppliers
            .select(|it| it.linked && now + self.suppliers.cadence.keepalive < it.quiet_at);
        let slot = slots(linked).nth(rng.random_range(0..linked.count_ones().max(1)) as usize)?;
        Some(self.suppliers.get(slot)?.link)
    }

    pub fn upkeep(&mut self, now: Instant, bitrate: Rate, net: &mut impl Net) {
        let (usual, is_thrifty) = (Cadence::of(bitrate), self.suppliers.is_thrifty);
        let cadence = if is_thrifty { thrift::cadence(usual) } else { usual };
        self.suppliers.cadence = cadence;
        self.suppliers.review_narrows(now, bitrate);
        self.release_all(
            now,
            |it| it.linked && now - it.quiet_at > cadence.grace(it.is_origin),
            net,
        );
        if let Some(slot) =
            leases::dispensable(&self.suppliers, now).filter(|_| self.membership.is_admitted())
        {
            self.release(now, slot, net);
        }
        self.assign_lanes(now);
        self.suppliers.due |= self.suppliers.select(|it| {
            // A lease that has not been confirmed in a round trip was probably lost on the way.
            let confirmed = it.status.is_some_and(|status| status.granted == it.lanes.count());
            let patience = if confirmed && it.by_channel && !it.is_origin {
                cadence.of_channel_reports().keepalive
            } else if confirmed || (is_thrifty && it.status.is_some()) {
                cadence.keepalive
            } else {
                (it.round_trip + UPKEEP / 2).min(cadence.keepalive)
            };
            it.linked && now - it.reported >= patience
        });
    }

    /// Sends the reports that are due. `begin` gives the part that is about the stream.
    pub fn report(
        &mut self,
        now: Instant,
        begin: impl Fn(&mut Supplier) -> Report,
        net: &mut impl Net,
    ) {
        let (wallet, nat) = (self.membership.wallet.as_deref(), self.membership.nat());
        let begin = |it: &mut Supplier| {
            let show = |wallet: &Wallet| {
                wallet.show_supplier(it.contact.key, it.is_origin, it.status.is_some())
            };
            Report { pass: wallet.and_then(show), cornered: nat == Nat::Symmetric, ..begin(it) }
        };
        self.suppliers.report(now, begin, net);
    }
}
