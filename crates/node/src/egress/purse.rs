//! One thread's share of the cap, which it spends without asking the others. See journal 1171.
//!
//! While the budget has room, it would say yes to every light prefix. So a thread is allowed a few
//! segments at a time, notes who had them, and hands the notes in when it asks for more. A heavy
//! prefix, and everyone while the budget is short, is still judged for each write.

use swarmcast_proto::{Instant, IpPrefix, Rate, TimeDelta};

use super::budget::{Account, Class};

/// A server has about two for each 120 Mbit/s at most, so together they hold 0.2% of a second's cap.
pub(super) const PURSE_BYTES: usize = 12_000;
/// The kinds of traffic that are many and small.
pub(super) const CLASSES: [Class; 2] = [Class::Signalling, Class::Stun];
/// A thread acts on what it knows of the budget for no longer than this.
const LIFETIME: TimeDelta = TimeDelta::millis(5);

/// What some bytes are.
#[derive(Clone, Copy)]
pub(super) enum Use {
    Sent,
    /// Bare segments, which have been noted as sent too.
    Replies,
    Received,
}

/// How the budget stood when a purse was filled.
#[derive(Default)]
pub(super) struct Grant {
    /// Whether each of the [`CLASSES`] had room for a whole purse.
    pub has_room: [bool; CLASSES.len()],
    pub heavy_prefixes: Vec<IpPrefix>,
    pub is_anyone_silenced: bool,
    pub stranger_budget: Rate,
}

#[derive(Default)]
pub(super) struct Purse {
    pub grant: Grant,
    pub notes: Vec<(Use, Account, usize)>,
    noted_bytes: usize,
    expires: Instant,
}

impl Purse {
    pub fn needs_refill(&self, now: Instant, bytes: usize) -> bool {
        now >= self.expires || self.noted_bytes + bytes > PURSE_BYTES
    }

    /// The notes must have been handed in.
    pub fn refill(&mut self, now: Instant, grant: Grant) {
        debug_assert!(self.notes.is_empty());
        (self.grant, self.noted_bytes, self.expires) = (grant, 0, now + LIFETIME);
    }

    pub fn covers(&self, Account { class, prefix }: Account, bytes: usize) -> bool {
        self.noted_bytes + bytes <= PURSE_BYTES
            && CLASSES.into_iter().zip(self.grant.has_room).any(|it| it == (class, true))
            && prefix.is_none_or(|it| !self.grant.heavy_prefixes.contains(&it))
    }

    pub fn note(&mut self, kind: Use, account: Account, bytes: usize) {
        self.noted_bytes += bytes;
        self.notes.push((kind, account, bytes));
    }
}
