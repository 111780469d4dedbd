//! A viewer's lease: asking for one, and keeping to its terms.

use crate::edge::{FETCH_TIMEOUT, Purpose, Server, lease_length};
use crate::token_bucket::TokenBucket;
use crate::wire::{EdgeDecision, EdgeRequest, EdgeResponse, Grant, Moved, Place};
use crate::{Epoch, GenerationId, Instant, Params, Rate, TimeDelta};

/// An unanswered request is repeated after this long, and then twice and four times as long.
const RETRY: TimeDelta = TimeDelta::secs(1);
/// A holder whose picture will stop with its lease does not back off when this little of that is left. It asks
/// every other round trip, but no more often than `LAST_RETRY`. See journal 6300.
const LAST_CHANCE: TimeDelta = TimeDelta::secs(3);
const LAST_RETRY: TimeDelta = TimeDelta::millis(300);
/// After refusals, the wait grows up to this many times [`RETRY`].
const MOST_RETRIES: u32 = 30;
/// A holder whose fetches bring nothing calls its tracker within this long, however large the crowd.
const LONGEST_SILENCE: TimeDelta = TimeDelta::secs(24);
/// A refusal says nothing of the present once later requests have had no answer for this long.
const REFUSAL_LIFE: TimeDelta = TimeDelta::secs(4);

pub(in crate::viewer) struct Lease {
    pub holder: u32,
    /// The latest. It stays when it has run out, as the bucket's terms.
    grant: Option<Grant>,
    began: Instant,
    ends: Instant,
    /// Until then the budget counts it, even if its grant has turned out to be out of date.
    counted_until: Instant,
    /// If it has been carried over to another run, when it is to show its place there.
    shows_place: Instant,
    pub is_whole_stream: bool,
    /// The latest grant was the first, and of a quick start.
    is_first_start: bool,
    bucket: TokenBucket,
    /// Bytes of bodies fetched so far.
    pub drawn: u64,
    /// See [`EdgeRequest::lost_bytes`].
    lost: u32,
    /// Fetches begun so far, but for those that reached no server.
    pub requests: u32,
    /// Those two counts as far as the run that gave it its place has been told of them, or can have estimated them.
    billed: (u64, u32),
    /// The requests since the last response: how many, when the first left, and what the last wanted.
    unanswered: Option<(u32, Instant, (Purpose, bool))>,
    next_request: Instant,
    /// Since when requests have met with silence or with no stream, or never.
    pub vain_since: Instant,
    /// It asked for want of another path, and the budget is spent.
    pub is_refused: bool,
    /// It last asked for the whole stream, and was refused. A part would not do, so it asks for none.
    pub lacks_whole: bool,
    /// Requests in a row for which the budget had no room.
    pub refusals: u32,
    /// The last of them was for a quick start, which says nothing of more pressing needs.
    pub was_start_refused: bool,
    /// The best rendition that the origin has said it has room for, if it has named one.
    pub best: Option<u8>,
    /// The value of `drawn` when the lease was last granted.
    drawn_before: u64,
    /// For how long the viewer has been waiting for a keyframe to start at.
    pub waited: TimeDelta,
    /// How long the origin took to answer, the last time.
    pub round_trip: TimeDelta,
    /// What it then said of itself: see [`EdgeResponse::is_starved`].
    pub is_origin_starved: bool,
    /// What puts it ahead of the queue, if it lives on leases.
    pub place: Option<Place>,
    /// Once it has been given back, its room may be another's by then. A server that did not give it could not tell.
    pub place_ends: Instant,
    /// Its lease has been revoked, and has yet to be given back.
    pub is_revoked: bool,
    /// See [`EdgeRequest::is_served`].
    pub is_served: bool,
    /// Its tracker is a separate one, which may fail while the stream goes on.
    pub may_have_to_move: bool,
}

impl Lease {
    pub fn new(holder: u32, now: Instant) -> Self {
        Self {
            holder,
            grant: None,
            began: now,
            ends: Instant::LONG_AGO,
            counted_until: Instant::LONG_AGO,
            shows_place: Instant::NEVER,
            is_whole_stream: false,
            is_first_start: false,
            bucket: TokenBucket::new(0.0, now),
            drawn: 0,
            lost: 0,
            requests: 0,
            billed: (0, 0),
            unanswered: None,
            next_request: now,
            vain_since: Instant::NEVER,
            is_refused: false,
            lacks_whole: false,
            refusals: 0,
            was_start_refused: false,
            best: None,
            drawn_before: 0,
            waited: TimeDelta::ZERO,
            round_trip: TimeDelta::ZERO,
            is_origin_starved: false,
            place: None,
            place_ends: Instant::NEVER,
            is_revoked: false,
            is_served: false,
            may_have_to_move: false,
        }
    }

    /// The grant, while it lasts.
    pub fn current(&self, now: Instant) -> Option<Grant> {
        self.grant.filter(|_| now < self.ends)
    }

    /// Whether it still has the lease that it started on.
    pub fn is_for_start(&self, now: Instant) -> bool {
        self.is_first_start && now < self.ends
    }

    /// The server and the term of the latest grant.
    pub fn source(&self) -> Option<(Server, Epoch)> {
        self.grant.map(|grant| (grant.server, grant.term))
    }

    /// The bytes that may be fetched now, those under way included.
    pub fn tokens(&mut self, now: Instant) -> usize {
        let Some(Grant { terms, .. }) = self.grant else { return 0 };
        // Once it has ended, what is under way must not make room for more.
        let is_trailing = now > self.ends && now < self.ends + FETCH_TIMEOUT;
        let rate = if is_trailing { 0 } else { terms.rate.as_bytes_per_sec() };
        self.bucket.fill(now, rate as f32, terms.burst as f32) as usize
    }

    /// Bytes are paid for once they have come, so the bound holds however long they took.
    pub fn pay(&mut self, now: Instant, bytes: usize) {
        self.tokens(now);
        self.bucket.take(bytes as f32);
        self.drawn += bytes as u64;
    }

    /// A fetch of so many `bytes` has had no response after this `time`. Any part of them may have been sent.
    pub fn pay_in_vain(&mut self, now: Instant, bytes: usize, time: TimeDelta) {
        self.pay(now, bytes);
        self.lost = self.lost.wrapping_add(bytes as u32);
        self.billed.0 += bytes as u64;
        // A server logs a request that times out, but not one whose connection it refuses.
        self.requests = self.requests.saturating_sub((time < FETCH_TIMEOUT / 2).into());
    }

    /// The run of its grant is still on air, and so is counting, unless it has yet to hear of this lease.
    pub fn note_on_air(&mut self) {
        if self.shows_place == Instant::NEVER {
            self.billed = (self.drawn, self.requests);
        }
    }

    /// How long ago it was last granted.
    pub fn age(&self, now: Instant) -> TimeDelta {
        now - self.began
    }

    /// Whether it has drawn at least this `share` of its rate since it was last granted.
    pub fn has_drawn(&self, now: Instant, share: f64) -> bool {
        let allowed = self.grant.map_or(0, |grant| grant.terms.rate.bytes_in(self.age(now)));
        (self.drawn - self.drawn_before) as f64 >= share * allowed as f64
    }

    /// Whether it refills at less than this `rate`.
    pub fn is_slower_than(&self, rate: Rate) -> bool {
        self.grant.is_some_and(|it| it.terms.rate < rate)
    }

    pub fn needs_renewal(&self, now: Instant) -> bool {
        now >= self.renewal_due()
    }

    pub fn renewal_due(&self) -> Instant {
        let place = self.place.map(|_| (self.holders(), self.may_have_to_move));
        let lead = lease_length::renewal_lead(self.ends - self.began, self.holder, place);
        (self.ends - lead).min(self.shows_place)
    }

    /// From 0 to 1, how late in a crowd it calls.
    fn lot(&self) -> f64 {
        f64::from(self.holder >> 8) / f64::from(1 << 24)
    }

    /// How long it waits to call, when all holders have cause to. That is next to nothing if they are few.
    fn turn(&self) -> TimeDelta {
        lease_length::last_turn(self.holders()).scaled(self.lot())
    }

    /// About how many have places at its tracker.
    fn holders(&self) -> f64 {
        self.place.map_or(0.0, |it| it.all_places.ratio(it.rate))
    }

    /// The grant and the place of a lease that could go on in another run.
    fn portable(&self, now: Instant) -> Option<(Grant, Place)> {
        self.grant
            .zip(self.place)
            .filter(|(_, place)| place.server == Server::Edge && now < self.counted_until)
    }

    /// Whether to leave its tracker alone after this much `silence`, which all holders may be hearing.
    pub fn awaits_turn(&self, now: Instant, silence: TimeDelta) -> bool {
        silence < self.turn().min(LONGEST_SILENCE.scaled(0.25 + 0.75 * self.lot()))
            && self.portable(now + lease_length::RENEWAL_LEAD).is_some()
    }

    /// Names objects by this `term` from now on, if it is a higher one of the grant's `epoch`. Returns whether it is.
    pub fn follow_term(&mut self, now: Instant, epoch: Epoch, term: Epoch) -> bool {
        let grant = self.grant.as_mut().filter(|it| it.newest.epoch == epoch && it.term < term);
        let Some(former) = grant.map(|it| std::mem::replace(&mut it.term, term)) else {
            return false;
        };
        if former.is_standby() != term.is_standby() && self.place.is_some() {
            self.shows_place = self.shows_place.min(now + self.turn());
        }
        true
    }

    /// Goes on in the `next` epoch on the same terms, unless it is there already. Returns the grant as it now stands.
    pub fn carry_over(&mut self, now: Instant, next: Moved) -> Option<Grant> {
        let (Moved { epoch, term, keys }, (old, _)) = (next, self.portable(now)?);
        (epoch > old.newest.epoch && epoch.rendition == old.term.rendition).then_some(())?;
        let newest = GenerationId { epoch, seq: 0 };
        self.grant = Some(Grant { keys, newest, term, start: 0, resume: 0, ..old });
        (self.ends, self.shows_place) = (self.counted_until, now + self.turn());
        self.grant
    }

    /// Stops using a grant that has turned out to be out of date.
    pub fn invalidate(&mut self, now: Instant) {
        self.ends = self.ends.min(now);
    }

    /// The same, and a new one may be asked for at once.
    pub fn renew_now(&mut self, now: Instant) {
        self.invalidate(now);
        self.next_request = now;
    }

    /// The request to send, if it is time for one.
    pub fn request(
        &mut self,
        now: Instant,
        (purpose, whole_stream): (Purpose, bool),
        server: Server,
        is_behind: bool,
    ) -> Option<EdgeRequest> {
        if purpose == Purpose::NoPath && std::mem::take(&mut self.was_start_refused) {
            (self.next_request, self.refusals) = (now, 0);
        }
        if now < self.next_request {
            return None;
        }
        let (count, first, _) = self.unanswered.unwrap_or((0, now, (purpose, whole_stream)));
        // A response to so old a request is not coming, and the lease would be counted from it.
        let first = if now - first > RETRY * 2 { now } else { first };
        self.vain_since = self.vain_since.min(now);
        let is_holding = self.place.is_some() && now < self.ends;
        let (count, wait) = match is_holding {
            true if self.ends - now < LAST_CHANCE => {
                (0, (self.round_trip * 2).max(LAST_RETRY).min(RETRY))
            }
            // A tracker is left only after several requests, and that must be before the lease ends.
            true if self.may_have_to_move => (count + 1, RETRY),
            _ => (count + 1, RETRY * (1 << count.min(2))),
        };
        (self.unanswered, self.next_request) =
            (Some((count, first, (purpose, whole_stream))), now + wait);
        Some(self.describe(now, (purpose, whole_stream), server, is_behind))
    }

    /// A request whose response is not waited for.
    pub fn describe(
        &self,
        now: Instant,
        (purpose, whole_stream): (Purpose, bool),
        server: Server,
        is_behind: bool,
    ) -> EdgeRequest {
        let (holder, drawn) = (self.holder, self.drawn);
        let is_renewal = now < self.ends && self.shows_place == Instant::NEVER;
        let billed =
            self.place.filter(|_| !is_renewal).map_or((drawn, self.requests), |_| self.billed);
        EdgeRequest {
            holder,
            server,
            drawn,
            requests: self.requests,
            unbilled_bytes: (drawn - billed.0) as u32,
            unbilled_requests: self.requests.saturating_sub(billed.1),
            lost_bytes: self.lost,
            whole_stream,
            is_behind,
            purpose: Some(purpose),
            waited: (self.waited.as_millis() / 100).min(255) as u8,
            place: self.place.filter(|_| now < self.place_ends),
            is_served: self.is_served,
        }
    }

    /// A viewer whom nobody answers is not in a queue, and one with a place never was.
    pub fn forget_stale_refusal(&mut self, now: Instant) {
        if self.is_refused && now - self.vain_since.min(now) >= REFUSAL_LIFE {
            self.is_refused = false;
            self.refusals = if self.place.is_some() { 0 } else { self.refusals };
        }
    }

    /// How long the origin has taken over the latest request, so far.
    pub fn answer_time(&self, now: Instant) -> TimeDelta {
        self.unanswered.map_or(self.round_trip, |(_, asked, _)| now - asked)
    }

    /// Lets the next request go at once.
    pub fn hurry(&mut self, now: Instant) {
        self.next_request = now;
    }

    /// Lets an unanswered request go again at once.
    pub fn repeat_request(&mut self, now: Instant) {
        if let Some((count, first, _)) = &mut self.unanswered {
            (*count, *first, self.next_request) = (0, now, now);
        }
    }

    /// Gives the lease back, unless a renewal is under way.
    pub fn release(&mut self, now: Instant) -> Option<EdgeRequest> {
        let Grant { server, .. } = self.current(now).or(self.grant.filter(|_| self.is_revoked))?;
        if self.unanswered.is_some() && now < self.next_request {
            return None;
        }
        Some(self.give_back(now, server))
    }

    /// The same for the last time. The origin may count a lease on its place that it has stopped using,
    /// or is renewing, and that would stand in the way of its next.
    pub fn close(&mut self, now: Instant) -> Option<EdgeRequest> {
        self.release(now).or_else(|| Some(self.give_back(now, self.place?.server)))
    }

    fn give_back(&mut self, now: Instant, server: Server) -> EdgeRequest {
        (self.ends, self.unanswered, self.is_revoked) = (self.ends.min(now), None, false);
        self.counted_until = self.ends;
        self.place_ends = self.place_ends.min(now + Params::DEFAULT.edge.changing_time);
        EdgeRequest {
            holder: self.holder,
            server,
            drawn: self.drawn,
            requests: self.requests,
            unbilled_bytes: 0,
            unbilled_requests: 0,
            lost_bytes: self.lost,
            whole_stream: false,
            is_behind: false,
            purpose: None,
            waited: 0,
            place: None,
            is_served: self.is_served,
        }
    }

    /// Returns the grant, if it is one. `jitter` is a factor of about one.
    pub fn on_response(
        &mut self,
        now: Instant,
        response: &EdgeResponse,
        jitter: f64,
    ) -> Option<Grant> {
        if self.place.take_if(|it| response.revoked == Some(it.seniority)).is_some() {
            self.invalidate(now);
            self.is_revoked = true;
        }
        let (_, asked, (purpose, whole_stream)) =
            self.unanswered.take_if(|_| response.decision != EdgeDecision::Released)?;
        (self.round_trip, self.is_origin_starved) = (now - asked, response.is_starved);
        if response.decision != EdgeDecision::NoStream {
            self.vain_since = Instant::NEVER;
        }
        self.is_refused = response.decision == EdgeDecision::Full && purpose == Purpose::NoPath;
        self.lacks_whole = response.decision == EdgeDecision::Full && whole_stream;
        self.best = response.best;
        self.was_start_refused =
            response.decision == EdgeDecision::Full && purpose == Purpose::Start;
        self.refusals = if response.decision == EdgeDecision::Full { self.refusals + 1 } else { 0 };
        let EdgeDecision::Granted(grant) = response.decision else {
            self.next_request = now
                + response
                    .retry_after
                    .max(RETRY * i64::from(self.refusals.div_ceil(2).min(MOST_RETRIES)))
                    .scaled(jitter);
            return None;
        };
        self.tokens(now);
        self.is_first_start = self.grant.is_none() && purpose == Purpose::Start;
        let old_burst = self.grant.map_or(0, |old| old.terms.burst);
        self.bucket.take(-(grant.terms.burst.saturating_sub(old_burst) as f32));
        (self.grant, self.ends) = (Some(grant), asked + grant.terms.duration);
        (self.counted_until, self.shows_place) = (self.ends, Instant::NEVER);
        self.note_on_air();
        self.place_ends = Instant::NEVER;
        (self.is_whole_stream, self.began, self.next_request) = (whole_stream, now, now + RETRY);
        (self.drawn_before, self.place, self.is_revoked) = (self.drawn, response.place, false);
        Some(grant)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{EPOCH, NEXT_EPOCH, at};
    use crate::wire::{LeaseTerms, ObjectKeys, Span};

    /// That of the `nth` of so many `holders`.
    fn lease(nth: u32, holders: u32) -> Lease {
        let (rate, server, newest) =
            (Rate::kbps(2_000), Server::Edge, GenerationId { epoch: EPOCH, seq: 0 });
        let terms = LeaseTerms { rate, burst: 0, duration: TimeDelta::secs(120) };
        let keys = ObjectKeys { span: Span::Of4, period: 0, current: 1, next: 2 };
        let grant = Grant {
            server,
            terms,
            keys,
            newest,
            term: EPOCH,
            start: 0,
            resume: 0,
            interval: RETRY,
        };
        let all_places = rate.scaled(holders.into());
        let place =
            Place { seniority: 0, run: 0, server, rendition: 0, rate, all_places, date: 0, tag: 0 };
        Lease {
            grant: Some(grant),
            place: Some(place),
            counted_until: at(120_000),
            ..Lease::new(u32::MAX / holders * nth, at(0))
        }
    }

    /// How many of so many `holders` would have called after this much silence.
    fn callers(holders: u32, silence_s: i64) -> usize {
        (0..holders)
            .filter(|&nth| !lease(nth, holders).awaits_turn(at(0), TimeDelta::secs(silence_s)))
            .count()
    }

    #[test]
    fn a_holder_in_a_crowd_renews_in_time_to_outlast_a_silent_tracker() {
        let due = |nth| Lease { ends: at(120_000), ..lease(nth, 20_000) }.renewal_due();
        assert!((0..20_000).all(|nth| (at(100_000)..at(110_000)).contains(&due(nth))));
    }

    #[test]
    fn a_holder_asks_five_times_before_its_lease_ends_and_backs_off_only_then() {
        let mut lease = Lease { ends: at(25_000), ..lease(0, 1) };
        let asked = (0..40_000).step_by(100).filter(|&ms| {
            lease.needs_renewal(at(ms))
                && lease.request(at(ms), (Purpose::NoPath, true), Server::Edge, false).is_some()
        });
        let expected = [23_500, 23_800, 24_100, 24_400, 24_700, 25_000, 26_000, 28_000];
        assert_eq!(Vec::from_iter(asked), [&expected[..], &[32_000, 36_000]].concat());
    }

    #[test]
    fn a_refusal_stands_until_later_requests_go_unanswered() {
        let mut lease = Lease { is_refused: true, ..lease(0, 1) };
        lease.forget_stale_refusal(at(30_000));
        lease.request(at(30_000), (Purpose::NoPath, true), Server::Edge, false).unwrap();
        let refused = [31_000, 35_000].map(|ms| {
            lease.forget_stale_refusal(at(ms));
            lease.is_refused
        });
        assert_eq!(refused, [true, false]);
    }

    #[test]
    fn a_new_run_is_told_of_all_that_was_fetched_since_the_last_one_stopped() {
        let mut lease = lease(0, 1);
        let fetch_video = |lease: &mut Lease| {
            lease.requests += 1;
            lease.pay(at(0), 1_000);
            lease.note_on_air();
        };
        fetch_video(&mut lease);
        lease.requests += 3;
        let keys = lease.grant.unwrap().keys;
        lease.carry_over(at(0), Moved { epoch: NEXT_EPOCH, term: NEXT_EPOCH, keys }).unwrap();
        fetch_video(&mut lease);
        let told = lease.describe(at(0), (Purpose::NoPath, true), Server::Edge, false);
        assert_eq!((told.unbilled_bytes, told.unbilled_requests), (1_000, 4));
    }

    #[test]
    fn when_fetches_stop_a_few_holders_all_call_at_once_and_a_crowd_takes_turns() {
        assert_eq!(callers(100, 1), 100);
        assert!((500..700).contains(&callers(20_000, 3)));
        assert_eq!(callers(20_000, 24), 20_000);
    }
}
