//! Limits on the bare TCP segments that open connections draw from the kernel. See journal 280.
//!
//! A connection can be muted only once it is seen to draw them, and callers choose how many
//! connections they have. So the limits are on groups, and a group that passes its limit is
//! silenced: all its connections are muted at once, whether they have drawn anything or not.

use std::collections::HashMap;

use swarmcast_proto::token_bucket::TokenBucket;
use swarmcast_proto::{Instant, IpPrefix, Rate, TimeDelta};

/// One browser's page and WebSocket draw a tenth of this.
const MIN_BURST_BYTES: f64 = 6_000.0;
/// What this many silenced prefixes draw is not held against everyone else.
const FEW_PREFIXES: usize = 3;
const LONGEST_SILENCE: TimeDelta = TimeDelta::secs(60);
/// When everyone is silenced, each prefix stays so until its own part is paid off, at this share of
/// the cap. Otherwise a few that each keep to their limit could have everyone silenced for good.
const BLAME_REPAYMENT: f64 = 0.0025;

struct Terms {
    /// What a group may draw, as a share of the strangers' budget. Honest callers stay below it,
    /// since most of what they cost is what we write.
    rate: f64,
    /// What it may draw at once, as a share of a second's cap.
    burst: f64,
    /// A silence lasts until the excess is paid off, at this share of the cap.
    repayment: f64,
    /// Muting thousands of connections takes processor time, so it must not be had often.
    shortest_silence: TimeDelta,
}

const PREFIX: Terms =
    Terms { rate: 0.4, burst: 0.02, repayment: 0.01, shortest_silence: TimeDelta::secs(1) };
const EVERYONE: Terms =
    Terms { rate: 0.6, burst: 0.04, repayment: 0.1, shortest_silence: TimeDelta::millis(200) };

/// Whose connection it is. Those with an allowance are grouped apart, so that no stranger, even at
/// the same address, can have a lease holder or the edge silenced.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Caller {
    pub prefix: Option<IpPrefix>,
    pub has_allowance: bool,
    /// It is the edge, or in an encoder's prefix. The broadcast depends on those, so only their own
    /// replies can have them silenced.
    pub is_essential: bool,
}

struct Group {
    bucket: TokenBucket,
    drew_at: Instant,
    silent_until: Instant,
    /// The bytes that it has drawn in about the last second, and has not been blamed for.
    recent: f64,
}

impl Default for Group {
    fn default() -> Self {
        let never = Instant::LONG_AGO;
        let bucket = TokenBucket::empty(0.0, 0.0, never);
        Self { bucket, drew_at: never, silent_until: never, recent: 0.0 }
    }
}

impl Group {
    /// Returns whether it is now silenced.
    fn draw(&mut self, now: Instant, bytes: usize, terms: &Terms, limits: (Rate, Rate)) -> bool {
        let [cap, budget] = [limits.0, limits.1].map(|rate| rate.as_bytes_per_sec() as f64);
        let burst = (cap * terms.burst).max(MIN_BURST_BYTES);
        self.bucket.set_rate(now, budget * terms.rate, burst);
        if self.is_forgotten(now) {
            self.bucket.add(burst);
        }
        self.recent = self.recent_at(now) + bytes as f64;
        self.drew_at = now;
        self.bucket.charge(now, bytes);
        let excess = self.bucket.debt(now) * burst;
        if excess > 0.0 {
            self.bucket.add(excess);
            self.repay(now, excess, cap * terms.repayment);
            self.silent_until = self.silent_until.max(now + terms.shortest_silence);
        }
        now < self.silent_until
    }

    fn recent_at(&self, now: Instant) -> f64 {
        self.recent * (-(now - self.drew_at).as_secs_f64().max(0.0)).exp()
    }

    fn blame(&mut self, now: Instant, cap: Rate) {
        self.repay(now, self.recent_at(now), cap.as_bytes_per_sec() as f64 * BLAME_REPAYMENT);
        self.recent = 0.0;
    }

    /// Lengthens its silence by the time that `bytes` take at `per_sec`.
    fn repay(&mut self, now: Instant, bytes: f64, per_sec: f64) {
        let time = TimeDelta::from_secs_f64(bytes / per_sec.max(1.0));
        self.silent_until = (self.silent_until.max(now) + time).min(now + LONGEST_SILENCE);
    }

    fn is_forgotten(&self, now: Instant) -> bool {
        now >= self.silent_until.max(self.drew_at + TimeDelta::secs(1))
    }
}

#[derive(Default)]
pub(super) struct ReplyLimits {
    prefixes: HashMap<Caller, Group>,
    /// Those without an allowance, and those with one.
    everyone: [Group; 2],
    /// The silenced prefixes that are not held against everyone.
    culprits: Vec<Caller>,
    next_cleaning: Instant,
    /// No group is silent beyond this.
    last_silence_ends: Instant,
    /// Rises whenever there may be connections to mute.
    pub alarms: u64,
}

impl ReplyLimits {
    /// Counts `bytes` of bare segments. The `limits` are the cap and the strangers' budget.
    pub fn draw(&mut self, now: Instant, caller: Caller, bytes: usize, limits: (Rate, Rate)) {
        if now >= self.next_cleaning {
            self.next_cleaning = now + TimeDelta::secs(1);
            self.prefixes.retain(|_, group| !group.is_forgotten(now));
            let groups = self.prefixes.values().chain(&self.everyone);
            self.last_silence_ends = groups.map(|it| it.silent_until).fold(now, Instant::max);
        }
        if self.prefixes.entry(caller).or_default().draw(now, bytes, &PREFIX, limits) {
            self.sound_alarm(now);
            let is_silent = |group: &Group| now < group.silent_until;
            self.culprits
                .retain(|it| *it != caller && self.prefixes.get(it).is_some_and(is_silent));
            if self.culprits.len() < FEW_PREFIXES {
                return self.culprits.push(caller);
            }
        }
        let everyone = &mut self.everyone[usize::from(caller.has_allowance)];
        let was_silent = now < everyone.silent_until;
        if !everyone.draw(now, bytes, &EVERYONE, limits) {
            return;
        }
        self.sound_alarm(now);
        if !was_silent {
            let is_among =
                |it: &Caller| it.has_allowance == caller.has_allowance && !it.is_essential;
            let groups = self.prefixes.iter_mut().filter(|(it, _)| is_among(it));
            groups.for_each(|(_, group)| group.blame(now, limits.0));
        } else if !caller.is_essential {
            self.prefixes.entry(caller).or_default().blame(now, limits.0);
        }
    }

    fn sound_alarm(&mut self, now: Instant) {
        self.alarms += 1;
        // The next cleaning finds the exact time.
        self.last_silence_ends = now + LONGEST_SILENCE;
    }

    pub fn may_have_silenced(&self, now: Instant) -> bool {
        now < self.last_silence_ends
    }

    pub fn is_silenced(&self, now: Instant, caller: Caller) -> bool {
        let everyone = &self.everyone[usize::from(caller.has_allowance)];
        let everyone = Some(everyone).filter(|_| !caller.is_essential);
        self.prefixes.get(&caller).into_iter().chain(everyone).any(|it| now < it.silent_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAP: Rate = Rate::kbps(12_000);
    const BUDGET: Rate = Rate::kbps(2_640);
    const SECONDS: i64 = 30;

    fn stranger(number: usize) -> Caller {
        let address = ([64, (number >> 8) as u8, number as u8, 1], 1).into();
        Caller { prefix: IpPrefix::of(address), has_allowance: false, is_essential: false }
    }

    /// So many prefixes take turns to draw so many replies in each tick, unless they are silenced.
    /// Returns the share of the budget that they drew, and for how many ticks `other` was silenced.
    fn run(prefixes: usize, replies: usize, other: Caller) -> (f64, usize) {
        let (mut limits, mut drawn, mut silenced) = (ReplyLimits::default(), 0, 0);
        for tick in 0..SECONDS * 100 {
            let now = Instant::ZERO + TimeDelta::millis(10 * tick);
            let mut callers = (0..prefixes).map(|it| stranger((it + tick as usize) % prefixes));
            if let Some(caller) = callers.find(|&it| !limits.is_silenced(now, it)) {
                limits.draw(now, caller, replies * 72, (CAP, BUDGET));
                drawn += replies * 72;
            }
            silenced += usize::from(limits.is_silenced(now, other));
        }
        (drawn as f64 / BUDGET.bytes_in(TimeDelta::secs(SECONDS)) as f64, silenced)
    }

    #[test]
    fn one_prefix_draws_little_however_fast_it_sends_and_silences_nobody_else() {
        let holder_next_door = Caller { has_allowance: true, ..stranger(0) };
        for replies in [30, 300, 3_000, 30_000] {
            for other in [stranger(1), holder_next_door] {
                let (share, silenced) = run(1, replies, other);
                assert!(share < 0.4 && silenced == 0, "{replies}: {share}, {silenced}");
            }
        }
    }

    #[test]
    fn many_prefixes_stay_within_the_budget_and_silence_no_lease_holder() {
        let holder = Caller { has_allowance: true, ..stranger(0) };
        for (prefixes, replies) in [(8, 300), (1_000, 100), (1_000, 300), (1_000, 3_000)] {
            let (share, silenced) = run(prefixes, replies, holder);
            assert!(share < 1.0 && silenced == 0, "{prefixes}, {replies}: {share}, {silenced}");
        }
    }

    #[test]
    fn a_few_prefixes_that_each_keep_to_their_limit_silence_others_only_now_and_then() {
        for has_allowance in [false, true] {
            let caller = |number| Caller { has_allowance, ..stranger(number) };
            for (prefixes, replies) in [(2, 17), (4, 17), (4, 400), (8, 17), (8, 400)] {
                let (mut limits, mut silenced) = (ReplyLimits::default(), 0);
                for tick in 0..SECONDS * 100 {
                    let now = Instant::ZERO + TimeDelta::millis(10 * tick);
                    let mut callers = Vec::from_iter((1..=prefixes).map(caller));
                    callers.retain(|&it| !limits.is_silenced(now, it));
                    for it in callers {
                        limits.draw(now, it, replies * 72, (CAP, BUDGET));
                    }
                    silenced += i64::from(limits.is_silenced(now, caller(0)));
                }
                assert!(silenced < SECONDS * 20, "{prefixes}, {replies}: {silenced} ticks");
            }
        }
    }

    #[test]
    fn a_busy_office_and_a_storm_are_never_silenced() {
        // These are 1,500 and 2,500 requests a second, whose answers alone would take the budget.
        assert_eq!(run(1, 15, stranger(0)).1, 0);
        assert_eq!(run(1_000, 25, stranger(0)).1, 0);
    }
}
