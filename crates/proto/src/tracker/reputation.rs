//! Whose claims to upload have not been kept, by their children's reports. See `journal/215-trust.md`.
//!
//! Only failures are reported, so colluders cannot raise each other. A verdict takes witnesses from
//! several prefixes, and each prefix may report only as many viewers as a verdict takes witnesses.
//! So slanderers can discredit no more viewers than they have prefixes. A witness who is accused as
//! often as the accused does not count, so it gains liars nothing to report first.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use crate::Instant;
use crate::params::AdmissionParams;
use crate::prefix::Principal;

/// Bounds the memory that reports take.
const MAX_REPORTS: usize = 1 << 16;

/// Bounds the work of a verdict.
const MAX_WITNESSES: usize = 16;

pub(super) struct Reputation {
    params: &'static AdmissionParams,
    /// The reports that still count, oldest first: when each lapses, who made it, and about whom.
    reports: VecDeque<(Instant, SocketAddr, SocketAddr)>,
    witnesses: BTreeMap<SocketAddr, Vec<SocketAddr>>,
    reports_by: BTreeMap<Principal, usize>,
}

impl Reputation {
    pub fn new(params: &'static AdmissionParams) -> Self {
        let (reports, witnesses, reports_by) = Default::default();
        Self { params, reports, witnesses, reports_by }
    }

    /// Whether the viewer at `address` is known to promise what it does not send.
    pub fn is_discredited(&self, address: SocketAddr) -> bool {
        let Some(all) = self.witnesses.get(&address) else { return false };
        let is_credible = |it: &&SocketAddr| self.witnesses.get(it).map_or(0, Vec::len) < all.len();
        all.iter().filter(is_credible).count() >= self.params.witnesses
    }

    /// The viewer at `from` says that `parent` granted it lanes and sent nothing on them.
    pub fn on_report(&mut self, now: Instant, from: SocketAddr, parent: SocketAddr) {
        let witness = Principal::of(from);
        if self.reports.len() == MAX_REPORTS
            || self.reports_by.get(&witness).is_some_and(|&made| made >= self.params.witnesses)
            || self.witnesses.get(&parent).is_some_and(|all| {
                all.len() == MAX_WITNESSES || all.iter().any(|&it| Principal::of(it) == witness)
            })
        {
            return;
        }
        self.reports.push_back((now + self.params.report_life, from, parent));
        self.witnesses.entry(parent).or_default().push(from);
        *self.reports_by.entry(witness).or_default() += 1;
    }

    pub fn tick(&mut self, now: Instant) {
        while let Some(&(_, witness, parent)) =
            self.reports.front().filter(|report| report.0 <= now)
        {
            self.reports.pop_front();
            let witnesses = self.witnesses.get_mut(&parent).expect("the report was entered");
            witnesses.retain(|&other| other != witness);
            if witnesses.is_empty() {
                self.witnesses.remove(&parent);
            }
            let witness = Principal::of(witness);
            let made = self.reports_by.get_mut(&witness).expect("the report was counted");
            *made -= 1;
            if *made == 0 {
                self.reports_by.remove(&witness);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{address, at};

    const PARAMS: &AdmissionParams = &AdmissionParams::DEFAULT;

    #[test]
    fn it_takes_three_prefixes_to_discredit_a_viewer_and_that_lapses() {
        let (mut reputation, hole) = (Reputation::new(PARAMS), address(99));
        for port in 1..10 {
            reputation.on_report(at(0), SocketAddr::new(address(1).ip(), port), hole);
        }
        reputation.on_report(at(0), address(2), hole);
        assert!(!reputation.is_discredited(hole));
        reputation.on_report(at(0), address(3), hole);
        assert!(reputation.is_discredited(hole));
        reputation.tick(at(0) + PARAMS.report_life);
        assert!(!reputation.is_discredited(hole));
    }

    #[test]
    fn liars_who_report_first_are_outvoted() {
        let (mut reputation, liars, honest) = (Reputation::new(PARAMS), 0..3, 100..103);
        for (witnesses, accused) in [(liars.clone(), honest.clone()), (100..105, liars.clone())] {
            for (from, parent) in
                witnesses.flat_map(|from| accused.clone().map(move |it| (from, it)))
            {
                reputation.on_report(at(0), address(from), address(parent));
            }
        }
        assert!(liars.into_iter().all(|host| reputation.is_discredited(address(host))));
        assert!(!honest.into_iter().any(|host| reputation.is_discredited(address(host))));
    }

    #[test]
    fn slanderers_discredit_no_more_viewers_than_they_have_prefixes() {
        let (mut reputation, liars, honest) = (Reputation::new(PARAMS), 0..12, 100..200);
        // They waste no report: three of them take each victim.
        for (index, victim) in (0..).zip(honest.clone()) {
            for liar in liars.clone().filter(|liar| liar / 3 == index % 4) {
                reputation.on_report(at(0), address(liar), address(victim));
            }
        }
        let discredited = honest.filter(|&host| reputation.is_discredited(address(host)));
        assert_eq!(discredited.count(), liars.len());

        let mut reputation = Reputation::new(PARAMS);
        for victim in 100..200 {
            liars
                .clone()
                .for_each(|liar| reputation.on_report(at(0), address(liar), address(victim)));
        }
        assert!(
            (100..200).filter(|&host| reputation.is_discredited(address(host))).count()
                <= liars.len()
        );
    }
}
