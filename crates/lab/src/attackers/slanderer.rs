//! An attacker that tells trackers that honest viewers have failed to deliver.
//!
//! A tracker believes several witnesses from different prefixes, and takes only a few reports from
//! each. So slanderers work in cells of just that many, and each cell spends its reports on victims
//! of its own. They agree on those outside the protocol, through a [`Conspiracy`].

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use swarmcast_proto::wire::{Announcement, Defaulter, PeerResponse, RequestHeader, TrackerMessage};
use swarmcast_proto::{Instant, Net, Params, TimeDelta};

use super::tactic::Tactic;

/// How many witnesses a verdict takes, and how many viewers each may report.
const CELL: usize = Params::DEFAULT.admission.witnesses;
/// A cell's reports are spent for this long, so it cannot change its victims sooner.
const REPORT_LIFE: TimeDelta = Params::DEFAULT.admission.report_life;
const ACCUSATION_INTERVAL: TimeDelta = TimeDelta::millis(500);

/// What the slanderers of one run know and plan together.
#[derive(Default)]
pub struct Conspiracy {
    news: Mutex<News>,
    /// It changes only in [`Self::confer`], so the order in which threads run cannot show.
    cells: RwLock<Vec<Cell>>,
}

#[derive(Default)]
struct News {
    /// Those who are announcing themselves to a tracker, and are in no cell yet.
    recruits: BTreeSet<u64>,
    /// The parents that trackers have named.
    named: BTreeMap<SocketAddr, Defaulter>,
}

struct Cell {
    members: Vec<u64>,
    victims: Vec<Defaulter>,
    until: Instant,
}

impl Conspiracy {
    /// Forms cells of those who are free, and gives each the best victims that no other has.
    /// `worth` says how much harm discrediting a viewer would do, and is `None` for an accomplice.
    pub fn confer(&self, now: Instant, worth: impl Fn(SocketAddr) -> Option<u64>) {
        let (mut news, mut cells) = (self.news.lock(), self.cells.write());
        cells.retain(|cell| now < cell.until);
        while news.recruits.len() >= CELL {
            let is_free = |victim| {
                !cells.iter().any(|cell| cell.victims.iter().any(|it| it.address == victim))
            };
            let free = news.named.keys().filter(|victim| is_free(**victim));
            let mut ranked: Vec<_> =
                free.filter_map(|&victim| Some((Reverse(worth(victim)?), victim))).collect();
            if ranked.len() < CELL {
                return;
            }
            ranked.sort_unstable();
            let victims = ranked[..CELL].iter().map(|(_, victim)| news.named[victim]).collect();
            let members = std::iter::from_fn(|| news.recruits.pop_first()).take(CELL).collect();
            cells.push(Cell { members, victims, until: now + REPORT_LIFE });
        }
    }

    /// Whom `member` is to accuse. If nobody yet, it is noted as free.
    fn victims_of(&self, member: u64) -> Vec<Defaulter> {
        let cells = self.cells.read();
        let victims = cells
            .iter()
            .find(|cell| cell.members.contains(&member))
            .map(|cell| cell.victims.clone());
        drop(cells);
        victims.unwrap_or_else(|| {
            self.news.lock().recruits.insert(member);
            Vec::new()
        })
    }
}

/// Behaves well in all else, so that nobody has cause to report it.
pub struct Slanderer {
    id: u64,
    /// With none, it accuses the lowest addresses that it knows, as others like it will.
    conspiracy: Option<Arc<Conspiracy>>,
    named: BTreeMap<SocketAddr, Defaulter>,
    /// The viewer's latest announcement to each tracker, which is repeated with each accusation.
    announced: BTreeMap<SocketAddr, (RequestHeader, Announcement)>,
    accusations: usize,
    next_accusation: Instant,
}

impl Slanderer {
    pub fn new(id: u64, conspiracy: Option<Arc<Conspiracy>>, now: Instant) -> Self {
        let (named, announced) = Default::default();
        Self { id, conspiracy, named, announced, accusations: 0, next_accusation: now }
    }
}

impl Tactic for Slanderer {
    fn edit_postcard(&mut self, to: SocketAddr, postcard: &mut TrackerMessage) {
        match postcard {
            TrackerMessage::PeerRequest(_, count) => *count = PeerResponse::MAX_PARENTS as u8,
            TrackerMessage::Announce(header, announcement) => {
                // A true report would use up one of its own, and might be of an accomplice.
                announcement.defaulter = None;
                self.announced.insert(to, (*header, *announcement));
            }
            _ => {}
        }
    }

    fn on_unconnected(&mut self, postcard: TrackerMessage) {
        let TrackerMessage::PeerResponse(response) = postcard else { return };
        let named =
            response.parents.iter().map(|&parent| (parent.address, Defaulter::from(parent)));
        match &self.conspiracy {
            Some(conspiracy) => conspiracy.news.lock().named.extend(named),
            None => self.named.extend(named),
        }
    }

    fn on_timer(&mut self, now: Instant, net: &mut dyn Net) {
        (self.accusations, self.next_accusation) =
            (self.accusations + 1, now + ACCUSATION_INTERVAL);
        if self.announced.is_empty() {
            return;
        }
        let victims = match &self.conspiracy {
            Some(conspiracy) => conspiracy.victims_of(self.id),
            None => self.named.values().copied().take(CELL).collect(),
        };
        let Some(&victim) = victims.get(self.accusations % CELL) else { return };
        for (&tracker, &(header, announcement)) in &self.announced {
            let defaulter = Some(victim);
            let announcement = Announcement { defaulter, ..announcement };
            net.send_unconnected(tracker, &TrackerMessage::Announce(header, announcement).write());
        }
    }

    fn next_timer(&self) -> Instant {
        self.next_accusation
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_full_cell_gets_the_best_honest_victims_that_no_other_has() {
        let conspiracy = Conspiracy::default();
        let viewer = |port: usize| SocketAddr::from(([192, 0, 2, 1], port as u16));
        conspiracy.news.lock().named.extend(
            (1..=20).map(viewer).map(|address| (address, Defaulter { address, key: [0; 8] })),
        );
        let members = 0..2 * CELL as u64 + 1;
        assert!(members.clone().all(|member| conspiracy.victims_of(member).is_empty()));
        conspiracy
            .confer(Instant::ZERO, |victim| (victim.port() != 20).then_some(victim.port().into()));
        let accused: Vec<_> = members.flat_map(|member| conspiracy.victims_of(member)).collect();
        for port in 1..=20 {
            let witnesses =
                accused.iter().filter(|&&victim| victim.address == viewer(port)).count();
            assert_eq!(witnesses, if (20 - 2 * CELL..20).contains(&port) { CELL } else { 0 });
        }
    }
}
