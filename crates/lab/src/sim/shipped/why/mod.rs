//! Why viewers waited or skipped: `sim --why` and `--why-host`.
//!
//! The lab's own measurements choose the viewers and say how long each waited. The reasons come from
//! the core's diagnostics, which are only named and counted here, so a new event needs no change.

mod history;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::sync::Arc;

pub use history::History;
use history::{Tally, seconds};
use parking_lot::Mutex;
use swarmcast_proto::{Instant, TimeDelta};

use crate::metrics::SessionOutcome;
use crate::network::{HostId, World};
use crate::sim::Options;
use crate::source::FRAME_RATE;

/// One viewer's session, once it has ended.
struct Account {
    host: HostId,
    history: History,
    outcome: SessionOutcome,
}

/// One viewer's wait for its first steady picture.
struct Wait {
    total: TimeDelta,
    by_state: BTreeMap<String, TimeDelta>,
    drops: Tally,
}

#[derive(Default)]
struct Collected {
    named: Vec<Arc<Account>>,
    slowest: Vec<Arc<Account>>,
    skippers: Vec<Arc<Account>>,
    /// By host and time of asking, so that the threads' order cannot show.
    waits: BTreeMap<(HostId, Instant), Wait>,
    skips: Tally,
}

/// Collects sessions as they end, and keeps the histories of only those that will be printed.
pub struct Why<'w> {
    world: &'w World,
    worst: usize,
    hosts: Vec<usize>,
    collected: Mutex<Collected>,
}

impl<'w> Why<'w> {
    /// `None` unless the options ask for it.
    pub fn new(world: &'w World, options: &Options) -> Option<Self> {
        (options.why.is_some() || !options.why_host.is_empty()).then(|| Self {
            world,
            worst: options.why.unwrap_or(0),
            hosts: options.why_host.clone(),
            collected: Mutex::default(),
        })
    }

    /// A session on `host` has ended.
    pub fn record(&self, host: HostId, mut history: History, outcome: SessionOutcome) {
        history.close(&outcome);
        let by_state = history.wait_by_state();
        let total = by_state.values().fold(TimeDelta::ZERO, |sum, &time| sum + time);
        let wait = Wait { total, by_state, drops: history.drops_while_waiting() };
        let collected = &mut *self.collected.lock();
        collected.waits.insert((host, outcome.asked), wait);
        collected.skips.merge(&history.skips());
        let account = Arc::new(Account { host, history, outcome });
        if self.hosts.contains(&host.index()) {
            collected.named.push(account.clone());
            collected.named.sort_by_key(|account| account.key());
        }
        if outcome.frames_missed_later > 0 {
            collected.skippers.push(account.clone());
            (collected.skippers).sort_by_key(|account| {
                (Reverse(account.outcome.frames_missed_later), account.key())
            });
            collected.skippers.truncate(self.worst);
        }
        collected.slowest.push(account);
        let waits = &collected.waits;
        collected
            .slowest
            .sort_by_key(|account| (Reverse(waits[&account.key()].total), account.key()));
        collected.slowest.truncate(self.worst);
    }

    fn write_account(&self, out: &mut impl Write, account: &Account) -> fmt::Result {
        let Account { host, history, outcome } = account;
        let (link, world) = (self.world.host(*host), self.world);
        let Some(group) = world.group_of(*host) else { return Ok(()) };
        writeln!(
            out,
            "host {} of {} in {}: {:?}, NAT {:?}{}, {} kbit/s up and {} down",
            host.0,
            group.name,
            world.scenario.network.regions[link.region],
            group.transport,
            link.nat,
            if link.has_ipv6 { " and IPv6" } else { "" },
            link.upload.as_kbps(),
            link.download.as_kbps(),
        )?;
        let join = outcome.join.map_or("no steady picture".to_owned(), |wait| {
            format!("a steady picture after {:.2} s", wait.as_secs_f64())
        });
        let missed = outcome.frames_missed_later as f64 / f64::from(FRAME_RATE);
        let asked = seconds(outcome.asked);
        writeln!(out, "  asked at {asked:.2} s; {join}; missed {missed:.1} s after its first")?;
        write!(out, "{history}")
    }
}

impl Account {
    fn key(&self) -> (HostId, Instant) {
        (self.host, self.outcome.asked)
    }
}

impl fmt::Display for Why<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Collected { named, slowest, skippers, waits, skips } = &*self.collected.lock();
        let sections =
            [("Named viewers", named), ("Slowest to join", slowest), ("Missed most", skippers)];
        for (title, accounts) in sections.into_iter().filter(|(_, accounts)| !accounts.is_empty()) {
            writeln!(f, "== {title}")?;
            accounts.iter().try_for_each(|account| self.write_account(f, account))?;
        }
        let mut waits: Vec<_> = waits.values().collect();
        waits.sort_by_key(|wait| Reverse(wait.total));
        writeln!(f, "== Where the wait for a first picture went, in seconds for each viewer")?;
        for (whom, one_in) in [("all", 1), ("slowest 10%", 10), ("slowest 1%", 100)] {
            write_summary(f, whom, &waits[..waits.len().div_ceil(one_in)])?;
        }
        writeln!(f, "== Skips reported: {skips}")
    }
}

/// The mean time in each state, longest first, and all that these viewers dropped meanwhile.
fn write_summary(out: &mut impl Write, whom: &str, waits: &[&Wait]) -> fmt::Result {
    let (mut by_state, mut drops) = (BTreeMap::<&str, f64>::new(), Tally::default());
    for wait in waits {
        for (state, time) in &wait.by_state {
            *by_state.entry(state).or_default() += time.as_secs_f64() / waits.len() as f64;
        }
        drops.merge(&wait.drops);
    }
    let mut by_state: Vec<_> = by_state.into_iter().collect();
    by_state.sort_by(|(_, one), (_, other)| other.total_cmp(one));
    let total: f64 = by_state.iter().map(|(_, mean)| mean).sum();
    let each: Vec<_> = by_state.iter().map(|(state, mean)| format!("{state} {mean:.2}")).collect();
    writeln!(out, "{whom} ({}): {total:.2} = {}", waits.len(), each.join(" + "))?;
    writeln!(out, "  dropped meanwhile: {drops}")
}
