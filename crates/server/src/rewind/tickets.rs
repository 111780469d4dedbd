//! Has the tickets that are shown for old video counted with those of live viewers. See journal 1909.
//!
//! A running origin holds the count, on its own thread. It is kept here between runs.

use std::collections::HashMap;

use swarmcast_proto::wire::Denial;
use swarmcast_proto::{Instant, Origin, TicketUse, TicketUses, TimeDelta};

use crate::clock;

/// The origin's answer holds for this long, and is renewed once it is a third as old.
const ANSWER_LIFE: TimeDelta = TimeDelta::secs(30);

#[derive(Default)]
pub(crate) struct TicketCounter {
    pub(super) uses: TicketUses,
    /// An origin has the count.
    is_lent: bool,
    questions: Vec<TicketUse>,
    /// Its answer, if it has given one yet, and when it was last asked.
    answers: HashMap<TicketUse, (Option<Result<(), Denial>>, Instant)>,
    next_sweep: Instant,
}

impl TicketCounter {
    /// `None` means that the origin has yet to answer.
    pub(super) fn count(&mut self, now: Instant, used: TicketUse) -> Option<Result<(), Denial>> {
        if now >= self.next_sweep {
            self.next_sweep = now + ANSWER_LIFE;
            self.answers.retain(|_, &mut (_, asked)| now - asked < ANSWER_LIFE);
            self.uses.forget_expired(clock::calendar_s());
        }
        if !self.is_lent {
            return Some(self.uses.note(now, used));
        }
        let (answer, asked) = self.answers.entry(used).or_insert((None, now - ANSWER_LIFE));
        answer.take_if(|_| now - *asked >= ANSWER_LIFE);
        if now - *asked >= ANSWER_LIFE / 3 {
            *asked = now;
            self.questions.push(used);
        }
        *answer
    }

    /// Lends the count to an `origin` that starts, or takes it back from one that stops.
    pub fn hand_over(&mut self, origin: &mut Origin, is_starting: bool) {
        origin.swap_ticket_uses(&mut self.uses);
        (self.is_lent, self.questions, self.answers) = (is_starting, Vec::new(), HashMap::new());
    }

    pub fn ask(&mut self, now: Instant, origin: &mut Origin) {
        self.questions.retain(|&used| {
            let Some(answer) = origin.count_use(now, used) else { return true };
            self.answers.insert(used, (Some(answer), now));
            false
        });
    }
}
