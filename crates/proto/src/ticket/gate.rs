//! A tracker checks a caller's pass once, and then remembers it by the caller's address.

use std::collections::HashMap;
use std::net::SocketAddr;

use super::{Booth, Inspector};
use crate::bucket::Bucket;
use crate::wire::{Challenge, Denial, Pass, Redemption, Shown};
use crate::{Instant, Span};

/// Tickets and passes checked in a second, at most: above the joins of the biggest storm that we
/// rehearse, and less than one core can do.
const CHECKS_PER_SEC: f32 = 6_000.0;
/// Bounds the table. Beyond it, a pass is checked each time that it is shown.
const MAX_GUESTS: usize = 1 << 20;
/// Longer than any viewer goes without calling.
const MEMORY: Span = Span::secs(90);

struct Guest {
    holder: [u8; 32],
    expires_s: u64,
    relay: bool,
    seen: Instant,
}

pub(crate) struct Gate {
    inspector: Inspector,
    paid: bool,
    /// Only the origin's tracker has one.
    pub booth: Option<Booth>,
    guests: HashMap<SocketAddr, Guest>,
    checks: Bucket,
    next_sweep: Instant,
}

impl Gate {
    pub fn new(inspector: Inspector, paid: bool, now: Instant) -> Self {
        let (guests, checks) = (HashMap::new(), Bucket::new(CHECKS_PER_SEC, now));
        Self { inspector, paid, booth: None, guests, checks, next_sweep: now + MEMORY }
    }

    /// Whether a caller, who has proved its address with `cookie`, may be answered and is a relay.
    /// `None` if we are too busy to tell; it will ask again.
    pub fn admit(
        &mut self,
        now: Instant,
        from: SocketAddr,
        cookie: u64,
        shown: Option<&Shown>,
    ) -> Option<Result<bool, Denial>> {
        let unproven = |why| if self.paid { Err(why) } else { Ok(false) };
        let Some(shown) = shown else { return Some(unproven(Denial::Missing)) };
        if let Some(guest) = self.guests.get_mut(&from)
            && guest.holder == shown.pass.holder
            && guest.expires_s > self.inspector.unix_s(now)
        {
            guest.seen = now;
            return Some(Ok(guest.relay));
        }
        afford_check(&mut self.checks, now)?;
        if let Err(why) = self.inspector.inspect(now, shown, Challenge::Tracker(cookie)) {
            return Some(unproven(why));
        }
        self.remember(now, from, &shown.pass);
        Some(Ok(shown.pass.relay))
    }

    /// A pass for a ticket. `None` if we are too busy, or are not the origin.
    pub fn redeem(
        &mut self,
        now: Instant,
        from: SocketAddr,
        redemption: &Redemption,
    ) -> Option<Result<Pass, Denial>> {
        let booth = self.booth.as_mut()?;
        afford_check(&mut self.checks, now)?;
        let outcome = booth.redeem(now, from.ip(), redemption, &self.inspector);
        Some(outcome.inspect(|pass| self.remember(now, from, pass)))
    }

    fn remember(&mut self, now: Instant, from: SocketAddr, pass: &Pass) {
        if self.guests.len() < MAX_GUESTS {
            let Pass { holder, expires_s, relay, .. } = *pass;
            self.guests.insert(from, Guest { holder, expires_s, relay, seen: now });
        }
    }

    pub fn upkeep(&mut self, now: Instant) {
        if now >= self.next_sweep {
            self.next_sweep = now + MEMORY;
            self.guests.retain(|_, guest| now - guest.seen < MEMORY);
            if let Some(booth) = &mut self.booth {
                booth.forget_expired(self.inspector.unix_s(now));
            }
        }
    }
}

fn afford_check(checks: &mut Bucket, now: Instant) -> Option<()> {
    (checks.fill(now, CHECKS_PER_SEC, CHECKS_PER_SEC / 20.0) >= 1.0).then(|| checks.take(1.0))
}
