//! A supplier checks the pass of whoever dials it. On a paid stream nobody is a child until then.

use std::collections::{BTreeMap, VecDeque};

use super::Inspector;
use crate::wire::{Challenge, Shown};
use crate::{Instant, LinkId, Net, Span};

/// A pass comes with the first report, so this allows for several losses in a row.
const PATIENCE: Span = Span::secs(2);
/// So that callers without a pass cannot take up every link.
const MAX_WAITING: usize = 64;

struct Guest {
    expires_s: u64,
    relay: bool,
}

pub(crate) struct Door {
    inspector: Inspector,
    paid: bool,
    /// Links that have shown nothing yet, oldest first.
    waiting: VecDeque<(LinkId, Instant)>,
    guests: BTreeMap<LinkId, Guest>,
}

impl Door {
    pub fn new(inspector: Inspector, paid: bool) -> Self {
        Self { inspector, paid, waiting: VecDeque::new(), guests: BTreeMap::new() }
    }

    /// Whether a link that has just been answered must wait until it has shown a pass.
    pub fn holds(&mut self, now: Instant, link: LinkId) -> bool {
        self.waiting.extend(self.paid.then_some((link, now)));
        self.paid
    }

    /// Checks a pass, unless this link has shown one already. Returns whether it is good.
    pub fn check(&mut self, now: Instant, link: LinkId, shown: &Shown, net: &impl Net) -> bool {
        if !self.guests.contains_key(&link) {
            if self.inspector.inspect(now, shown, Challenge::Supplier(net.key())).is_err() {
                return false;
            }
            self.forget(link);
            let guest = Guest { expires_s: shown.pass.expires_s, relay: shown.pass.relay };
            self.guests.insert(link, guest);
        }
        true
    }

    pub fn is_relay(&self, link: LinkId) -> bool {
        self.guests.get(&link).is_some_and(|guest| guest.relay)
    }

    pub fn forget(&mut self, link: LinkId) {
        self.waiting.retain(|&(waiting, _)| waiting != link);
        self.guests.remove(&link);
    }

    /// The links to close: those that have waited too long, and those whose pass has run out.
    pub fn unwelcome(&self, now: Instant) -> Vec<LinkId> {
        let excess = self.waiting.len().saturating_sub(MAX_WAITING);
        let idle = (self.waiting.iter().enumerate())
            .take_while(|&(place, &(_, since))| place < excess || now - since > PATIENCE)
            .map(|(_, &(link, _))| link);
        let unix_s = self.inspector.unix_s(now);
        let expired = self.guests.iter().filter(|(_, guest)| guest.expires_s <= unix_s);
        idle.chain(expired.map(|(&link, _)| link)).collect()
    }
}
