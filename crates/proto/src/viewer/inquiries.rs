//! Asking suppliers to name others, and leaving notices of our own room with them.

use rand::Rng;

use super::board::MOST_REFERRALS;
use super::leases::Need;
use super::supplier::Supplier;
use super::suppliers::Suppliers;
use crate::wire::{Nat, Notice, Up};
use crate::{Instant, LinkId, Net, Span};

/// How many suppliers are followed from one referral, when trackers are merely no help.
const FEW: u8 = 3;
/// The least time between such requests when lanes have no supplier...
const URGENT_PAUSE: Span = Span::millis(600);
/// ...and otherwise.
const PAUSE: Span = Span::secs(3);
/// Among tabs, no one supplier names more than this, lest it surround us with its friends...
const MANY: usize = 6;
/// ...or is asked again this soon.
const SUPPLIER_PAUSE: Span = Span::secs(2);
/// Some of those named will be ours already, so this many more are asked for.
const EXTRA: u8 = 2;
/// A request is counted on for this long.
const REPLY_TIME: Span = Span::millis(300);
/// Notices go at this interval when there is much room...
const ROOMY_NOTICE_PAUSE: Span = Span::millis(100);
/// ...and at this when there is little.
const NOTICE_PAUSE: Span = Span::secs(1);
/// Each notice offers this part of our room, since several suppliers hold one at a time.
const NOTICE_SHARE: u32 = 4;
/// Less room than this is not worth a connection.
const LEAST_ROOM: u32 = 3;

struct Inquiry {
    link: LinkId,
    sent: Instant,
    /// How many of those that it names may still be dialled.
    wanted: u8,
}

pub(super) struct Inquiries {
    recent: Vec<Inquiry>,
    next_fallback: Instant,
    next_notice: Instant,
}

/// One of the suppliers that pass `test`, likelier the nearer.
fn near_supplier<'s>(
    suppliers: &'s Suppliers,
    test: impl Fn(&Supplier) -> bool,
    rng: &mut impl Rng,
) -> Option<&'s Supplier> {
    let fit = suppliers.iter().map(|(_, it)| it).filter(|it| !it.is_origin && test(it));
    let lots = fit.map(|it| (it.least_round_trip().scaled(rng.random_range(1.0..2.0)), it));
    lots.min_by_key(|&(lot, _)| lot).map(|(_, it)| it)
}

impl Inquiries {
    pub fn new(now: Instant) -> Self {
        Self { recent: Vec::new(), next_fallback: now, next_notice: now }
    }

    fn send(&mut self, now: Instant, link: LinkId, nat: Nat, wanted: u8, net: &mut impl Net) {
        self.recent.retain(|it| it.link != link && now - it.sent < SUPPLIER_PAUSE);
        self.recent.push(Inquiry { link, sent: now, wanted });
        net.send(link, &Up::Refer(nat, (wanted + EXTRA).min(MOST_REFERRALS)).write(), 0);
    }

    pub fn may_fall_back(&self, now: Instant) -> bool {
        now >= self.next_fallback
    }

    /// Asks `link` for a few suppliers, because trackers are no help.
    pub fn fall_back(
        &mut self,
        now: Instant,
        link: LinkId,
        nat: Nat,
        need: Need,
        net: &mut impl Net,
    ) {
        self.next_fallback = now + if need.urgent { URGENT_PAUSE } else { PAUSE };
        self.send(now, link, nat, FEW, net);
    }

    /// Asks a supplier for what we `need`, less what others have just been asked for.
    pub fn ask(
        &mut self,
        now: Instant,
        suppliers: &Suppliers,
        (nat, need): (Nat, Need),
        rng: &mut impl Rng,
        net: &mut impl Net,
    ) {
        let awaited = self.recent.iter().filter(|it| now - it.sent < REPLY_TIME);
        let wanted = need.suppliers.saturating_sub(awaited.map(|it| usize::from(it.wanted)).sum());
        let rested = |it: &Supplier| {
            let asked = |last: &Inquiry| last.link == it.link && now - last.sent < SUPPLIER_PAUSE;
            it.linked && now < it.quiet_at && !self.recent.iter().any(asked)
        };
        if wanted > 0
            && let Some(supplier) = near_supplier(suppliers, rested, rng)
        {
            self.send(now, supplier.link, nat, wanted.min(MANY) as u8, net);
        }
    }

    /// How many of a list from `link` may be dialled. There is one list for each request, or a
    /// supplier could aim our dials at whom it liked.
    pub fn on_answer(&mut self, link: LinkId) -> usize {
        let inquiry = self.recent.iter_mut().find(|it| it.link == link);
        inquiry.map_or(0, |it| std::mem::take(&mut it.wanted).into())
    }

    /// Tells a supplier of our `room`, if it is time to.
    pub fn give_notice(
        &mut self,
        now: Instant,
        suppliers: &Suppliers,
        (nat, room): (Nat, u32),
        rng: &mut impl Rng,
        net: &mut impl Net,
    ) {
        if room >= LEAST_ROOM
            && now >= self.next_notice
            && let Some(supplier) = near_supplier(suppliers, |it| it.is_live(now), rng)
        {
            let pause =
                (NOTICE_PAUSE * 10 / i64::from(room)).clamp(ROOMY_NOTICE_PAUSE, NOTICE_PAUSE);
            self.next_notice = now + pause;
            let notice = Notice {
                key: net.key(),
                nat,
                room: room.div_ceil(NOTICE_SHARE).min(255) as u8,
                distance: (supplier.least_round_trip().as_millis() / 4).min(255) as u8,
            };
            net.send(supplier.link, &Up::Notice(notice).write(), 0);
        }
    }
}
