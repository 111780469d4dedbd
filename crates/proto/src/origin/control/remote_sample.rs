//! A separate tracker's sample of screens, as the origin has it.
//!
//! The tracker sends all of it in each round, in many packets that are not repeated. So what a
//! prefix said stands for a few rounds, or each lost packet would take viewers off the dashboard.

use std::collections::BTreeMap;

use crate::Respondent;

const MOST_RESPONDENTS: usize = 1 << 10;
pub(super) const KEPT_ROUNDS: u8 = 3;

#[derive(Default)]
pub(super) struct RemoteSample {
    /// See [`Sample::ratio`](crate::Sample::ratio).
    pub ratio: f64,
    round: u8,
    /// Each prefix's respondents, and the round that told of them.
    prefixes: BTreeMap<u64, (u8, Vec<Respondent>)>,
    heard_this_round: usize,
    /// The rounds that have begun since the last respondent.
    empty_rounds: u8,
}

impl RemoteSample {
    /// A round with nobody in it is told of in no other way.
    pub fn begin_round(&mut self) {
        self.empty_rounds += 1;
        if self.empty_rounds > KEPT_ROUNDS {
            self.empty_rounds = 0;
            self.prefixes.clear();
        }
    }

    pub fn add(&mut self, round: u8, ratio: f64, respondent: Respondent) {
        // It has been overtaken on the way.
        if (1..=KEPT_ROUNDS).contains(&self.round.wrapping_sub(round)) {
            return;
        }
        if std::mem::replace(&mut self.round, round) != round {
            self.heard_this_round = 0;
            self.prefixes
                .retain(|_, (told, _)| (1..KEPT_ROUNDS).contains(&round.wrapping_sub(*told)));
        }
        (self.ratio, self.empty_rounds) = (ratio, 0);
        if self.heard_this_round < MOST_RESPONDENTS {
            self.heard_this_round += 1;
            let (told, respondents) = self.prefixes.entry(respondent.prefix).or_default();
            if std::mem::replace(told, round) != round {
                respondents.clear();
            }
            respondents.push(respondent);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.prefixes.is_empty()
    }

    pub fn respondents(&self) -> impl Iterator<Item = &Respondent> {
        self.prefixes.values().flat_map(|(_, them)| them)
    }

    pub fn respondents_mut(&mut self) -> impl Iterator<Item = &mut Respondent> {
        self.prefixes.values_mut().flat_map(|(_, them)| them)
    }
}
