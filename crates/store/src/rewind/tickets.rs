//! Has the tickets that are shown for old video counted with those of live viewers. See journal 1909.
//!
//! A running origin holds the count, on its own thread. It is kept here between runs.

use std::collections::HashMap;

use swarmcast_proto::wire::Denial;
use swarmcast_proto::{Instant, IssuerKey, Origin, TicketUse, TicketUses, TimeDelta};

use crate::clock;

/// The origin's answer holds for this long, and is renewed once it is a third as old.
const ANSWER_LIFE: TimeDelta = TimeDelta::secs(30);

/// A ticket that has been shown.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Question {
    pub used: TicketUse,
    /// Its seller has been dropped, so it is good only if it was in use before.
    pub is_former_sellers: bool,
}

#[derive(Default)]
pub struct TicketCounter {
    pub(super) uses: TicketUses,
    pub former_sellers: Vec<IssuerKey>,
    /// An origin has the count.
    is_lent: bool,
    questions: Vec<Question>,
    /// Its answer, if it has given one yet, and when it was last asked.
    answers: HashMap<Question, (Option<Result<(), Denial>>, Instant)>,
    next_sweep: Instant,
}

impl TicketCounter {
    /// `None` means that the origin has yet to answer.
    pub(super) fn count(&mut self, now: Instant, question: Question) -> Option<Result<(), Denial>> {
        if now >= self.next_sweep {
            self.next_sweep = now + ANSWER_LIFE;
            self.answers.retain(|_, &mut (_, asked)| now - asked < ANSWER_LIFE);
            self.uses.forget_expired(clock::calendar_s());
        }
        if !self.is_lent {
            return Some(match question.is_former_sellers && !self.uses.knows(question.used) {
                true => Err(Denial::Invalid),
                false => self.uses.note(now, question.used),
            });
        }
        let (answer, asked) = self.answers.entry(question).or_insert((None, now - ANSWER_LIFE));
        answer.take_if(|_| now - *asked >= ANSWER_LIFE);
        if now - *asked >= ANSWER_LIFE / 3 {
            *asked = now;
            self.questions.push(question);
        }
        *answer
    }

    /// Lends the count to an `origin` that starts, or takes it back from one that stops.
    pub fn hand_over(&mut self, origin: &mut Origin, is_starting: bool) {
        origin.swap_ticket_uses(&mut self.uses);
        (self.is_lent, self.questions, self.answers) = (is_starting, Vec::new(), HashMap::new());
    }

    pub fn ask(&mut self, now: Instant, origin: &mut Origin) {
        self.questions.retain(|&question| {
            let answer = match question.is_former_sellers && !origin.knows_ticket(question.used) {
                true => Some(Err(Denial::Invalid)),
                false => origin.count_use(now, question.used),
            };
            let Some(answer) = answer else { return true };
            self.answers.insert(question, (Some(answer), now));
            false
        });
    }
}

#[cfg(test)]
mod tests {
    use swarmcast_proto::{Claims, SigningKey, Ticket};

    use super::*;

    #[test]
    fn a_former_sellers_ticket_is_good_only_if_it_was_in_use() {
        let (mut counter, key) = (TicketCounter::default(), SigningKey::from_bytes(&[1; 32]));
        let mut ask = |name: &str, is_former_sellers| {
            let claims = Claims { expires_s: 1 << 40, subject: Some(name.into()), relay: false };
            let ticket = Ticket::mint(&claims, &key.stream(), &key).unwrap();
            let used = TicketUse::new(&ticket, claims.expires_s, [11, 0, 0, 1].into());
            counter.count(clock::now(), Question { used, is_former_sellers }).unwrap()
        };
        let answers = [ask("early", false), ask("early", true), ask("late", true)];
        assert_eq!(answers, [Ok(()), Ok(()), Err(Denial::Invalid)]);
    }
}
