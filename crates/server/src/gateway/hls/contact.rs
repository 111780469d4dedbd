//! What a passive origin knows of the other's health, and so whether its own copy may be given to players.

use swarmcast_proto::{Instant, TimeDelta};

/// An answer that takes longer is overdue.
const PROMPT: TimeDelta = TimeDelta::millis(1_800);
/// Longer than it takes to notice that the other origin has gone.
const STALE: TimeDelta = TimeDelta::secs(15);

pub(super) struct Contact {
    began: Instant,
    answered: Option<Instant>,
    is_failing: bool,
    /// The latest of the refused calls that have followed the last answer with no long gap.
    refused: Instant,
    /// No heartbeats arrive, and our trackers do not hear the other origin either.
    is_silent_to_all: bool,
    /// The last heartbeats said that the other origin had no input.
    was_in_break: bool,
    pub has_players: bool,
}

impl Contact {
    pub fn new(now: Instant) -> Self {
        Self {
            began: now,
            answered: None,
            is_failing: false,
            refused: Instant::LONG_AGO,
            is_silent_to_all: false,
            was_in_break: false,
            has_players: false,
        }
    }

    pub fn note_answer(&mut self, now: Instant) {
        (self.answered, self.is_failing) = (Some(now), false);
    }

    /// A call that was made when `called` has failed. It `was_refused` if nothing listened at the port.
    pub fn note_failure(&mut self, called: Instant, was_refused: bool) {
        self.is_failing = true;
        // In a longer gap, the other origin may have broadcast what the copy lacks.
        if was_refused && self.answered.is_some_and(|it| called - it.max(self.refused) < STALE) {
            self.refused = called;
        }
    }

    /// Takes whether heartbeats say that the other origin `has_input`, or `None` while they do not arrive.
    pub fn note_heartbeats(&mut self, has_input: Option<bool>, have_trackers_lost_it: bool) {
        self.is_silent_to_all = has_input.is_none() && have_trackers_lost_it;
        self.was_in_break = has_input.map_or(self.was_in_break, |it| !it);
    }

    /// Whether the other origin is about to hear which numbers players have had here.
    pub fn is_calling_first(&self, now: Instant) -> bool {
        self.answered.is_none() && now - self.began < PROMPT
    }

    /// Whether the other origin has only just stopped answering, so that a takeover is likely, or has
    /// died in a break, when none follows.
    pub fn is_lost(&self, now: Instant) -> bool {
        let Some(ago) = self.answered.map(|it| now - it) else { return false };
        // We may have been paused or cut off, and a firewall can refuse calls too. See journal 3885.
        let is_dead = self.was_in_break && self.is_silent_to_all && now - self.refused < PROMPT;
        (self.is_failing || ago > PROMPT) && (ago < STALE || is_dead)
    }

    /// Whether the other origin, which was last `heard` then, may have listed much that the copy lacks.
    pub fn is_behind(&self, heard: Instant) -> bool {
        heard - self.answered.unwrap_or(self.began) > STALE
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn at(second: i64) -> Instant {
        Instant::ZERO + TimeDelta::secs(second)
    }

    /// The other origin was last answering and heard at second 0.
    fn healthy(has_input: bool) -> Contact {
        let mut contact = Contact::new(at(0));
        contact.note_answer(at(0));
        contact.note_heartbeats(Some(has_input), false);
        contact
    }

    /// Nobody hears it in these `seconds`, and every call fails.
    fn fail(contact: &mut Contact, seconds: Range<i64>, are_refused: bool) {
        contact.note_heartbeats(None, true);
        seconds.for_each(|it| contact.note_failure(at(it), are_refused));
    }

    #[test]
    fn a_standby_that_wakes_from_a_pause_does_not_serve_its_copy() {
        for has_input in [true, false] {
            let mut contact = healthy(has_input);
            assert!(!contact.is_lost(at(36)));
            fail(&mut contact, 36..40, true);
            assert!(!contact.is_lost(at(40)));
        }
    }

    #[test]
    fn a_standby_that_is_cut_off_serves_its_copy_only_while_a_takeover_is_likely() {
        for (has_input, are_refused) in [(true, false), (false, false), (true, true)] {
            let mut contact = healthy(has_input);
            fail(&mut contact, 1..10, are_refused);
            assert!(contact.is_lost(at(10)));
            fail(&mut contact, 10..20, are_refused);
            assert!(!contact.is_lost(at(20)));
        }
    }

    #[test]
    fn after_a_death_in_a_break_the_copy_is_served_only_while_the_origin_is_known_to_be_dead() {
        let dead = || {
            let mut contact = healthy(false);
            fail(&mut contact, 1..600, true);
            contact
        };
        assert!(dead().is_lost(at(600)));
        assert!(!dead().is_lost(at(636)), "it may have returned while we were paused");

        let [mut cut_off, mut heard, mut rejected, mut answering] = [(); 4].map(|()| dead());
        fail(&mut cut_off, 600..604, false);
        assert!(!cut_off.is_lost(at(604)));
        rejected.note_heartbeats(None, false);
        assert!(!rejected.is_lost(at(600)));
        heard.note_heartbeats(Some(false), true);
        assert!(!heard.is_lost(at(600)));
        answering.note_answer(at(600));
        assert!(!answering.is_lost(at(600)));
    }
}
