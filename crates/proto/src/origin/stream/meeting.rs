//! Which of two origins goes on, when they find that both write one epoch. See journal 4501.
//!
//! Only the one with the lower term decides, so the two cannot disagree. It gives way, unless more
//! viewers follow it. It then takes a term above the other's, which gives way without counting again.
//!
//! A count means something only after a partition. A term that has just begun has had no time to gather
//! viewers, so it stands, and the lead does not move back. See journal 5050.

use crate::wire::Heartbeat;
use crate::{Epoch, Instant, TimeDelta};

/// For this long after we have stood still, what we know of our viewers is out of date.
const WAKING: TimeDelta = TimeDelta::secs(2);
/// Viewers who can hear of a new term have followed it within this long.
const CHOOSING: TimeDelta = TimeDelta::secs(1);
/// A viewer that lives on leases calls about this often.
const CALL_MEMORY: TimeDelta = TimeDelta::secs(26);

/// Those who watch over HTTP fetch something more often than this.
const FETCHING: TimeDelta = TimeDelta::secs(4);
/// Requests that were on their way as the origins were parted have come within this long.
const IN_FLIGHT: TimeDelta = TimeDelta::millis(500);

/// What an active origin is to do about the other's higher term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    GiveWay,
    /// Go on from our own log, in a term above this one.
    Outrank(Epoch),
}

#[derive(Default)]
pub(super) struct Meeting {
    /// How many viewers in our swarms follow our term.
    pub in_swarms: f64,
    /// Requests for leases since the origins were last in agreement, fading, and as of when.
    calls: (f64, Instant),
    /// When we last woke from a standstill.
    pub woke: Option<Instant>,
    /// When a viewer first showed us a higher term, of which the other origin has told us nothing.
    pub outbid: Option<Instant>,
    /// When the other origin was last heard to be standing by.
    pub partner_stood_by: Option<Instant>,
    /// See [`Heartbeat::outranks`].
    pub outranks: Option<Epoch>,
    /// When live video was last fetched from us over HTTP, by an edge or a player.
    served: Option<Instant>,
    /// When we were last asked for objects of a higher term, by someone who could not get them from its origin.
    stranded: Option<Instant>,
}

impl Meeting {
    /// One origin leads, and the other stands by.
    pub fn on_agreement(&mut self) {
        let Self { in_swarms, woke, served, .. } = *self;
        *self = Self { in_swarms, woke, served, ..Self::default() };
    }

    pub fn on_lease_request(&mut self, now: Instant) {
        self.calls = (self.calls(now) + 1.0, now);
    }

    /// Notes whether live video has just been fetched over HTTP, and whether a higher term's has been asked for in vain.
    pub fn on_fetches(&mut self, now: Instant, was_served: bool, was_stranded: bool) {
        self.served = was_served.then_some(now).or(self.served);
        self.stranded = was_stranded.then_some(now).or(self.stranded);
    }

    fn calls(&self, now: Instant) -> f64 {
        let (count, as_of) = self.calls;
        count / (1.0 + (now - as_of).as_secs_f64().max(0.0) / CALL_MEMORY.as_secs_f64())
    }

    /// See [`Heartbeat::followers`].
    pub fn followers(&self, now: Instant) -> u32 {
        if self.woke.is_some_and(|it| now - it < WAKING) {
            0
        } else {
            (self.in_swarms + self.calls(now)).round() as u32
        }
    }

    /// Swarms have followed the term `theirs` `since` then, and its origin is not heard. Whoever fetches from us may not
    /// reach it either, so we go on for them. If they follow it and cannot, we take the lead back: once, and not if our
    /// own term began on a guess.
    pub fn judge_unheard(
        &self,
        now: Instant,
        since: Instant,
        theirs: Epoch,
        is_guess: bool,
    ) -> Option<Verdict> {
        if self.stranded > Some(since + IN_FLIGHT) && !is_guess && self.outranks.is_none() {
            return Some(Verdict::Outrank(theirs));
        }
        self.served.is_none_or(|it| now - it > FETCHING).then_some(Verdict::GiveWay)
    }

    /// Takes a new heartbeat of a partner that is active in a higher term than `ours`.
    pub fn judge(&self, now: Instant, ours: Epoch, theirs: &Heartbeat) -> Verdict {
        let is_new = self.partner_stood_by.is_some_and(|it| now - it < CHOOSING);
        match self.followers(now) > theirs.followers && theirs.outranks != Some(ours) && !is_new {
            true => Verdict::Outrank(theirs.epoch),
            false => Verdict::GiveWay,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{EPOCH, at, term};

    fn verdict(ours: f64, theirs: Heartbeat) -> Verdict {
        Meeting { in_swarms: ours, ..Meeting::default() }.judge(at(0), EPOCH, &theirs)
    }

    #[test]
    fn the_lower_term_goes_on_only_with_more_followers_and_only_once() {
        let theirs = Heartbeat { epoch: term(1), followers: 5, ..Heartbeat::default() };
        assert_eq!(verdict(5.0, theirs), Verdict::GiveWay);
        assert_eq!(verdict(6.0, theirs), Verdict::Outrank(term(1)));
        assert_eq!(verdict(6.0, Heartbeat { outranks: Some(EPOCH), ..theirs }), Verdict::GiveWay);
    }

    #[test]
    fn a_term_that_has_just_begun_stands_however_few_follow_it_yet() {
        let meeting =
            Meeting { in_swarms: 9.0, partner_stood_by: Some(at(0)), ..Meeting::default() };
        let theirs = Heartbeat { epoch: term(1), ..Heartbeat::default() };
        assert_eq!(meeting.judge(at(0) + CHOOSING / 2, EPOCH, &theirs), Verdict::GiveWay);
        assert_eq!(meeting.judge(at(0) + CHOOSING, EPOCH, &theirs), Verdict::Outrank(term(1)));
    }
}
