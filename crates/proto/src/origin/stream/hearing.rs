//! Whether an origin would hear its partner, if that were speaking. See journal 6301.
//!
//! A standby that is deaf, cut off or behind with its socket meets the same silence as one whose partner has died.
//! So it pings its children, in rounds, and trusts a silence only once one of them has answered nearly all of a round.
//! A leader that hears nobody pings them too, and so learns sooner than by their reports that it is deaf.

use std::ops::Range;

use crate::{ConnectionId, Instant, TimeDelta};

/// The pings that a child is sent in each round, and how many it must answer. A line that loses 5% each way
/// passes four times in five, and one that loses nine tenths under once in a million.
const PINGS: u8 = 8;
const ENOUGH: u32 = 7;
const ROUND_INTERVAL: TimeDelta = TimeDelta::millis(60);
/// A round goes to so many children at most, and the next to others. The nearest of them decides how long it takes.
const MOST_ASKED: usize = 12;

/// While all is well, children that have never answered are pinged this often, with a number that is in no round.
const CENSUS_INTERVAL: TimeDelta = TimeDelta::secs(1);
const CENSUS: u16 = u16::MAX - 1;

/// A round of pings: whom to send them to, and their numbers.
pub(super) type Round = (Vec<ConnectionId>, Range<u16>);

#[derive(Default)]
pub(super) struct Hearing {
    rounds: u16,
    last_round: Option<Instant>,
    /// Each child and round that has been asked in the present silence, with a bit for each answer.
    answers: Vec<(ConnectionId, u16, u8)>,
    /// The children that are known to answer, up to [`MOST_ASKED`]. Those of release 0.7 do not.
    answering: Vec<ConnectionId>,
    last_census: Option<Instant>,
}

impl Hearing {
    /// A silence has ended, and what was asked during it says nothing of the next.
    pub fn forget(&mut self) {
        self.answers.clear();
    }

    /// Whether any child is known to answer pings.
    pub fn can_be_tested(&self) -> bool {
        !self.answering.is_empty()
    }

    /// A ping for some of the `children`, if one is due, to find out which answer.
    pub fn poll_census(
        &mut self,
        now: Instant,
        children: impl FnOnce() -> Vec<ConnectionId>,
    ) -> Option<Round> {
        if self.last_census.is_some_and(|it| now - it < CENSUS_INTERVAL) {
            return None;
        }
        self.last_census = Some(now);
        let mut children = children();
        self.answering.retain(|it| children.contains(it));
        children.retain(|it| !self.answering.contains(it));
        children.truncate(MOST_ASKED - self.answering.len());
        Some((children, CENSUS..CENSUS + 1))
    }

    /// The round to send to some of these `children`, if one is due.
    pub fn poll(&mut self, now: Instant, children: &[ConnectionId]) -> Option<Round> {
        if self.last_round.is_some_and(|it| now - it < ROUND_INTERVAL) {
            return None;
        }
        self.last_round = Some(now);
        self.rounds = (self.rounds + 1) % (u16::MAX / u16::from(PINGS));
        let first = (usize::from(self.rounds) * MOST_ASKED).checked_rem(children.len())?;
        let asked = children.iter().cycle().skip(first).take(MOST_ASKED.min(children.len()));
        self.answers.extend(asked.clone().map(|&child| (child, self.rounds, 0)));
        let numbers = self.rounds * u16::from(PINGS)..(self.rounds + 1) * u16::from(PINGS);
        Some((asked.copied().collect(), numbers))
    }

    /// Takes a `child`'s answer to the ping of this `number`. Returns whether that shows our hearing to be sound.
    pub fn on_pong(&mut self, child: ConnectionId, number: u16) -> bool {
        if !self.answering.contains(&child) && self.answering.len() < MOST_ASKED {
            self.answering.push(child);
        }
        let round = number / u16::from(PINGS);
        let asked = self.answers.iter_mut().find(|it| (it.0, it.1) == (child, round));
        asked.is_some_and(|(.., answered)| {
            *answered |= 1 << (number % u16::from(PINGS));
            answered.count_ones() >= ENOUGH
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    #[test]
    fn only_one_childs_answers_to_one_round_of_the_present_silence_count() {
        let (mut hearing, children) = (Hearing::default(), [ConnectionId(1), ConnectionId(2)]);
        let [first, second] = [0, 60].map(|ms| hearing.poll(at(ms), &children).unwrap().1);
        for number in first.clone().skip(2).chain(second.clone().skip(2)).cycle().take(24) {
            assert!(!children.iter().any(|&child| hearing.on_pong(child, number)));
        }
        assert!(!first.clone().any(|number| hearing.on_pong(ConnectionId(3), number)));
        assert!(hearing.on_pong(children[0], first.start));
        hearing.forget();
        assert!(!hearing.on_pong(children[1], second.start));
    }
}
