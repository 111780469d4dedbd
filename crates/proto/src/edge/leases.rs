//! Who holds which part of one server's budget. See journal 101.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use super::FETCH_TIMEOUT;
use super::budget::{Allowance, Commitments, STEP, WINDOW};
use crate::params::EdgeParams;
use crate::wire::{LeaseTerms, Purpose};
use crate::{Instant, IpPrefix, Rate, TimeDelta};

/// A prefix may take more only while this many times what it holds is free: a third at most.
const PREFIX_WEIGHT: f64 = 2.0;

/// A viewer's address, and the number that it has drawn.
pub(super) type Holder = (SocketAddr, u32);

/// A snapshot of one server's leases. Rates and bytes include what HTTP adds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EdgeStats {
    /// The most that viewers may draw.
    pub budget: Rate,
    /// The most that they can have drawn in the last ten seconds, by their leases.
    pub granted: Rate,
    /// The bytes that they say they have drawn so far, by [`Purpose`]. Nobody is believed beyond its lease.
    pub drawn: [u64; Purpose::ALL.len()],
    /// Leases that are running, by [`Purpose`].
    pub leases: [u32; Purpose::ALL.len()],
    /// Requests refused so far for lack of budget, by [`Purpose`].
    pub refused: [u64; Purpose::ALL.len()],
}

/// What a viewer asks for, and would be given.
#[derive(Clone, Copy)]
pub(super) struct Application {
    pub holder: Holder,
    pub purpose: Purpose,
    /// Its running count of bytes fetched.
    pub drawn: u64,
    pub rate: Rate,
    pub burst: u64,
}

struct Lease {
    purpose: Purpose,
    /// In bytes of bodies, as the viewer counts.
    allowance: Allowance,
    /// The viewer's count when it began to hold a lease, and when it last asked.
    drawn: (u64, u64),
}

pub(super) struct Leases {
    params: &'static EdgeParams,
    leases: BTreeMap<Holder, Lease>,
    /// A running lease is entered as if renewed, so that nobody can take the room for that.
    commitments: Commitments,
    /// The running leases' peak rates, in all and by prefix. A prefix's includes what it has `spent`.
    held: Rate,
    held_by: BTreeMap<[u8; 6], Rate>,
    /// What has been given back but may have been drawn, and when its last window ends. Were it
    /// free at once, one holder could fill every window by taking leases and returning them.
    spent: Vec<(Instant, Holder, Rate)>,
    /// Until then nobody new is let in, since the stream has outgrown a holder's lease.
    short_until: Instant,
    stats: EdgeStats,
}

impl Leases {
    pub fn new(params: &'static EdgeParams, now: Instant) -> Self {
        let (leases, held, held_by, spent, stats) = Default::default();
        Self {
            params,
            leases,
            commitments: Commitments::new(now),
            held,
            held_by,
            spent,
            short_until: now,
            stats,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.leases.is_empty()
    }

    pub fn is_held_by(&self, holder: &Holder) -> bool {
        self.leases.contains_key(holder)
    }

    pub fn stats(&self, budget: Rate) -> EdgeStats {
        let (overhead, mut leases) = (self.params.overhead, [0; Purpose::ALL.len()]);
        self.leases.values().for_each(|lease| leases[lease.purpose as usize] += 1);
        let drawn = self.stats.drawn.map(|bytes| (bytes as f64 * overhead) as u64);
        EdgeStats { budget, granted: self.granted(), drawn, leases, ..self.stats }
    }

    /// Each holder's address, and the most that it may draw, with what HTTP adds.
    pub fn rates(&self) -> impl Iterator<Item = (SocketAddr, Rate)> {
        self.leases.iter().map(|(&(address, _), lease)| {
            (address, lease.allowance.peak_rate().scaled(self.params.overhead))
        })
    }

    /// See [`EdgeStats::granted`].
    pub fn granted(&self) -> Rate {
        self.commitments.current().scaled(self.params.overhead)
    }

    /// Forgets the leases that have run out. What they allowed still counts until its windows end.
    pub fn expire(&mut self, now: Instant) {
        self.commitments.advance(now);
        let expired = self.leases.iter().filter(|(_, lease)| lease.allowance.active.1 < now);
        let expired = expired.map(|(&holder, lease)| (holder, lease.allowance));
        for (holder, allowance) in expired.collect::<Vec<_>>() {
            self.leases.remove(&holder);
            self.commitments.replace(Some(allowance.renewed()), Some(allowance));
            self.hold(holder, allowance.peak_rate(), Rate::ZERO);
        }
        for (_, holder, rate) in self.spent.extract_if(.., |it| it.0 <= now).collect::<Vec<_>>() {
            self.hold_by_prefix(holder, rate, Rate::ZERO);
        }
    }

    /// Grants or renews a lease, if `budget` has room for it. A holder for whom it has no room to
    /// give more keeps what it had.
    pub fn grant(&mut self, now: Instant, asked: Application, budget: Rate) -> Option<LeaseTerms> {
        self.commitments.advance(now);
        self.count_drawn(now, asked.holder, asked.drawn);
        let budget = budget.scaled(self.params.overhead.recip());
        let old = self.leases.get(&asked.holder).map(|lease| lease.allowance);
        let share = match asked.purpose {
            Purpose::Repair => 1.0_f64,
            _ if old.is_some() => 1.0,
            _ if now < self.short_until => 0.0,
            Purpose::NoPath => self.params.no_path_share,
            Purpose::Start => self.params.start_share,
        };
        // Windows are a step longer than peak rates allow for, and every renewal must fit in them.
        let limit = budget.scaled(share.min(WINDOW.as_secs_f64() / (WINDOW + STEP).as_secs_f64()));
        let terms = self
            .within_prefix_share(asked, old, limit)
            .and_then(|asked| self.try_grant(now, asked, old, limit));
        let terms = terms.or_else(|| {
            let old = old?;
            if asked.purpose == Purpose::NoPath {
                self.short_until = now + WINDOW;
            }
            let (rate, burst) = (asked.rate.min(old.rate), asked.burst.min(old.burst));
            self.try_grant(now, Application { rate, burst, ..asked }, Some(old), budget)
        });
        self.stats.refused[asked.purpose as usize] += u64::from(terms.is_none());
        terms
    }

    /// As much of what is `asked` as the holder's prefix may have. A lease that it holds already may
    /// always follow the stream's rate.
    fn within_prefix_share(
        &self,
        asked: Application,
        old: Option<Allowance>,
        limit: Rate,
    ) -> Option<Application> {
        let own = IpPrefix::of(asked.holder.0).and_then(|prefix| self.held_by.get(&prefix.0));
        let held = old.map_or(Rate::ZERO, |old| old.peak_rate());
        let more = (asked.rate + Rate::of(asked.burst, WINDOW)).less(held);
        if own.is_none_or(|own| self.held + own.scaled(PREFIX_WEIGHT) + more <= limit) {
            return Some(asked);
        }
        let (old, rate) = (old?, if asked.rate > held { old?.rate } else { asked.rate });
        Some(Application { rate, burst: asked.burst.min(old.burst), ..asked })
    }

    fn try_grant(
        &mut self,
        now: Instant,
        Application { holder, purpose, drawn, rate, burst }: Application,
        old: Option<Allowance>,
        limit: Rate,
    ) -> Option<LeaseTerms> {
        let since = old.map_or(now, |old| old.active.0);
        let duration = (now - since).clamp(self.params.min_lease, self.params.max_lease);
        let ends = (now + duration).max(old.map_or(now, |old| old.refills.1));
        let (active, refills) = ((since, ends + FETCH_TIMEOUT), (now, ends));
        let new = Allowance { active, refills, rate, burst, total: None };
        let held = old.map_or(Rate::ZERO, |old| old.peak_rate());
        // Whoever is let in must be able to stay, should the swarm never take it over.
        if new.peak_rate() > held && (self.held + new.peak_rate()).less(held) > limit {
            return None;
        }
        // The viewer has one bucket, so the old lease adds only what the new burst does not cover.
        let past = old.map(|old| Allowance {
            active: (since, now + FETCH_TIMEOUT),
            refills: (old.refills.0, now),
            burst: old.burst.saturating_sub(burst),
            ..old
        });
        let entered = old.map(Allowance::renewed);
        self.commitments.replace(entered, past);
        if !self.commitments.has_room(new.renewed(), limit) {
            self.commitments.replace(past, entered);
            return None;
        }
        self.commitments.add(new.renewed());
        self.hold(holder, held, new.peak_rate());
        past.inspect(|past| self.spend(past.active.1, holder, Rate::of(past.burst, WINDOW)));
        let drawn = self.leases.get(&holder).map_or((drawn, drawn), |lease| lease.drawn);
        self.leases.insert(holder, Lease { purpose, allowance: new, drawn });
        Some(LeaseTerms { rate, burst: burst as u32, duration: ends - now })
    }

    /// Ends a lease early, and frees all of it that was not drawn.
    pub fn release(&mut self, now: Instant, holder: Holder, drawn: u64) {
        self.commitments.advance(now);
        self.count_drawn(now, holder, drawn);
        let Some(Lease { allowance: old, drawn, .. }) = self.leases.remove(&holder) else { return };
        self.hold(holder, old.peak_rate(), Rate::ZERO);
        self.spend(now, holder, Rate::of(drawn.1 - drawn.0, WINDOW).min(old.peak_rate()));
        self.commitments.remove(old.renewed());
        self.commitments.add(Allowance {
            active: (old.active.0, now),
            refills: (old.refills.0, now.min(old.refills.1)),
            total: Some(drawn.1 - drawn.0),
            ..old
        });
    }

    fn count_drawn(&mut self, now: Instant, holder: Holder, drawn: u64) {
        let Some(lease) = self.leases.get_mut(&holder) else { return };
        let Allowance { active: (since, _), rate, burst, .. } = lease.allowance;
        // The rate was reckoned afresh at each renewal, so this bound is only near.
        let most = lease.drawn.0 + burst + rate.bytes_in((now - since).max(TimeDelta::ZERO) * 2);
        let drawn = drawn.min(most).max(lease.drawn.1);
        self.stats.drawn[lease.purpose as usize] += drawn - lease.drawn.1;
        lease.drawn.1 = drawn;
    }

    fn spend(&mut self, drawn_by: Instant, holder: Holder, rate: Rate) {
        // It is not part of what is held in all, so it must weigh that much more.
        let rate = rate.scaled((PREFIX_WEIGHT + 1.0) / PREFIX_WEIGHT);
        self.spent.extend((rate > Rate::ZERO).then_some((drawn_by + WINDOW + STEP, holder, rate)));
        self.hold_by_prefix(holder, Rate::ZERO, rate);
    }

    fn hold(&mut self, holder: Holder, from: Rate, to: Rate) {
        self.held = (self.held + to).less(from);
        self.hold_by_prefix(holder, from, to);
    }

    fn hold_by_prefix(&mut self, (address, _): Holder, from: Rate, to: Rate) {
        let Some(IpPrefix(prefix)) = IpPrefix::of(address) else { return };
        match (self.held_by.get(&prefix).copied().unwrap_or_default() + to).less(from) {
            Rate::ZERO => self.held_by.remove(&prefix),
            held => self.held_by.insert(prefix, held),
        };
    }
}
