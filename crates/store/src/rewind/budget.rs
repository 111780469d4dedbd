//! What old video may take of a server's cap and of its edge's budget: only what live viewers leave
//! well alone. All of a server's streams share it. See journal 1441.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use swarmcast_proto::{Instant, IpPrefix, Params, Rate, StreamKey, TimeDelta};

use super::holds::{Holder, Holds};

/// A viewer must have fetched a lease's objects within this long of asking for it.
pub const LEASE_TIME: TimeDelta = TimeDelta::secs(6);
/// The edge's budget holds over any span of this length.
const BUDGET_WINDOW: TimeDelta = TimeDelta::secs(10);
/// While any stream is running, old video is granted only within this share of the edge's budget, of
/// which live viewers' leases are taken first. It has the same share of the cap's free room.
const SHARE_ON_AIR: f64 = 0.5;
/// With none running, the rest is for pages, and for a broadcast that begins.
const SHARE_OFF_AIR: f64 = 0.75;
/// A share may be saved up for this long.
const SAVING_TIME: TimeDelta = TimeDelta::secs(4);
/// Someone who has just sought leaves this much of the savings to those who are playing.
const KEPT_FOR_PLAYERS: f64 = 0.125;
/// A network leaves to others this share of what it has had lately, so a heavy user gets only what they leave.
const KEPT_FOR_OTHERS: f64 = 0.25;
/// Replies leave at the pace of their share, but for a burst of this long.
const BURST_TIME: TimeDelta = TimeDelta::millis(250);
/// One that would have to wait for longer is refused.
const LONGEST_WAIT: TimeDelta = TimeDelta::secs(3);
/// The other origin says every second what it has granted. After this long without that, it may be granting unheard.
const PARTNER_SILENCE: TimeDelta = TimeDelta::secs(4);
/// For this long after a stream has stopped, its live HLS players may still be coming for their places.
const HANDOVER_TIME: TimeDelta = TimeDelta::secs(60);

/// How one running stream's live viewers stand.
#[derive(Clone, Copy, Default)]
pub struct LiveUse {
    /// What they can spare of the cap.
    pub room_on_cap: Rate,
    /// What their leases on the edge allow.
    pub on_edge: Rate,
    /// While the other origin is not heard: the part of the edge's budget that it may be using.
    pub for_partner: Option<Rate>,
}

/// What fetching an object will cost, in its own bytes.
#[derive(Clone, Copy)]
pub(super) struct Cost {
    pub of_cap: u64,
    pub of_edge: u64,
}

/// Who asks for a lease.
#[derive(Clone, Copy)]
pub(super) struct Applicant {
    pub prefix: Option<IpPrefix>,
    pub is_playing: bool,
}

/// Clones share it.
#[derive(Clone)]
pub struct RewindBudget(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    cap: Rate,
    edge_budget: Option<Rate>,
    live: HashMap<[u8; 32], LiveUse>,
    /// The streams that have lately stopped, and when.
    stopped: HashMap<[u8; 32], Instant>,
    of_cap: Spending,
    of_edge: Spending,
    holds: Holds,
    /// If there is another origin: when it last said what old video has of the edge there, and that rate.
    partner: Option<(Instant, Rate)>,
    counted: Instant,
    /// When the replies so far will have left.
    next_reply: Instant,
    /// Their rate over about a second, in bytes a second.
    reply_rate: f64,
    /// The old video that the server has sent, of all its streams.
    sent_bytes: u64,
}

fn with_overhead(bytes: u64) -> u64 {
    /// A response's head, with its share of a TLS handshake.
    const HEAD_BYTES: u64 = 1_000;
    if bytes == 0 { 0 } else { (bytes as f64 * Params::DEFAULT.edge.overhead) as u64 + HEAD_BYTES }
}

impl State {
    fn share(&self) -> f64 {
        if self.live.is_empty() { SHARE_OFF_AIR } else { SHARE_ON_AIR }
    }

    fn cap_share(&self) -> Rate {
        self.free_cap().scaled(self.share())
    }

    fn free_cap(&self) -> Rate {
        if self.live.is_empty() {
            return self.cap;
        }
        // The origin has already taken our own replies off the room that it reports.
        let room: Rate = self.live.values().map(|it| it.room_on_cap).sum();
        room + Rate::bytes_per_sec(self.reply_rate as u64).min(room)
    }

    fn edge_share(&self) -> Rate {
        self.edge_room(self.share())
    }

    /// What is left of this `share` of the edge's budget.
    fn edge_room(&self, share: f64) -> Rate {
        let (budget, of_live) =
            (self.edge_budget.unwrap_or_default(), self.live.values().map(|it| it.on_edge).sum());
        let mut left = budget.scaled(share).less(of_live);
        if let Some(theirs) = self.for_unheard_partner() {
            left = left.min(budget.less(theirs).less(of_live).scaled(share));
        }
        left.less(self.taken_by_partner()).less(self.holds.of_edge())
    }

    /// What old video has of the edge's budget.
    fn taken(&self) -> Rate {
        self.holds.of_edge() + Rate::of(self.of_edge.bytes, BUDGET_WINDOW)
    }

    fn is_partner_silent(&self) -> bool {
        self.partner.is_some_and(|(heard, _)| self.counted >= heard + PARTNER_SILENCE)
    }

    fn taken_by_partner(&self) -> Rate {
        self.partner.filter(|_| !self.is_partner_silent()).map_or(Rate::ZERO, |(_, taken)| taken)
    }

    /// The same as [`LiveUse::for_partner`], for all the running streams.
    fn for_partners_streams(&self) -> Option<Rate> {
        self.live.values().filter_map(|it| it.for_partner).reduce(|sum, it| sum + it)
    }

    /// An origin that is not heard may have died, or be granting too. As for live video, each has half of what was free.
    fn for_unheard_partner(&self) -> Option<Rate> {
        let half = self.edge_budget.filter(|_| self.is_partner_silent()).map(|it| it.scaled(0.5));
        // Streams halve only what `left_for_live` gives them.
        self.for_partners_streams().map(|it| it + self.taken()).or(half)
    }

    fn left_for_live(&self) -> Option<Rate> {
        // An origin that is not heard may have granted as much as this one.
        let unheard = self.for_partners_streams().map_or(Rate::ZERO, |_| self.taken());
        Some(self.edge_budget?.less(self.taken() + self.taken_by_partner().max(unheard)))
    }

    fn advance(&mut self, now: Instant) {
        let elapsed = (now - self.counted).clamp(TimeDelta::ZERO, BUDGET_WINDOW);
        self.counted = self.counted.max(now);
        self.holds.expire(now);
        // Granted any faster, leases would fill the ten seconds, and then nobody would get any.
        let steady = BUDGET_WINDOW.as_secs_f64() / (BUDGET_WINDOW + LEASE_TIME).as_secs_f64();
        self.of_cap.advance(now, self.cap_share().bytes_in(elapsed));
        self.of_edge.advance(now, self.edge_share().scaled(steady).bytes_in(elapsed));
        self.reply_rate *= (-elapsed.as_secs_f64()).exp();
    }

    fn pace(&mut self, now: Instant, bytes: u64) -> Option<TimeDelta> {
        self.advance(now);
        let (share, turn) = (self.cap_share(), self.next_reply.max(now - BURST_TIME));
        if turn - now > LONGEST_WAIT || share.bytes_in(SAVING_TIME) <= bytes {
            return None;
        }
        self.next_reply = turn + share.time_for(with_overhead(bytes));
        self.reply_rate += bytes as f64;
        Some((turn - now).max(TimeDelta::ZERO))
    }

    /// What `applicant` may have now.
    fn room_for(&self, applicant: Applicant) -> Cost {
        let in_window =
            self.edge_share().bytes_in(BUDGET_WINDOW).saturating_sub(self.of_edge.bytes);
        Cost {
            of_cap: self.of_cap.room_for(applicant, self.cap_share(), u64::MAX),
            of_edge: self.of_edge.room_for(applicant, self.edge_share(), in_window),
        }
    }
}

/// What has been granted of the cap, or of the edge.
#[derive(Default)]
struct Spending {
    /// How far the savings are from full, in bytes.
    debt: u64,
    /// The leases whose fetches could share ten seconds with a new one's, oldest first, and their sums.
    leases: VecDeque<(Instant, Option<IpPrefix>, u64)>,
    bytes: u64,
    bytes_by_prefix: HashMap<Option<IpPrefix>, u64>,
}

impl Spending {
    fn advance(&mut self, now: Instant, saved: u64) {
        self.debt = self.debt.saturating_sub(saved);
        while let Some(&(granted, prefix, bytes)) = self.leases.front()
            && now - granted > BUDGET_WINDOW + LEASE_TIME
        {
            self.leases.pop_front();
            self.bytes -= bytes;
            let left = self.bytes_by_prefix.remove(&prefix).map_or(0, |it| it - bytes);
            self.bytes_by_prefix.extend((left > 0).then_some((prefix, left)));
        }
    }

    fn room_for(&self, Applicant { prefix, is_playing }: Applicant, share: Rate, most: u64) -> u64 {
        let full = share.bytes_in(SAVING_TIME);
        let held = prefix.and(self.bytes_by_prefix.get(&prefix)).copied().unwrap_or(0);
        let for_players = if is_playing { 0.0 } else { full as f64 * KEPT_FOR_PLAYERS };
        let kept = for_players + held as f64 * KEPT_FOR_OTHERS;
        full.saturating_sub(self.debt).min(most).saturating_sub(kept as u64)
    }

    fn add(&mut self, now: Instant, prefix: Option<IpPrefix>, bytes: u64) {
        if bytes > 0 {
            self.debt += bytes;
            self.bytes += bytes;
            *self.bytes_by_prefix.entry(prefix).or_default() += bytes;
            self.leases.push_back((now, prefix, bytes));
        }
    }
}

impl RewindBudget {
    pub(super) fn note_sent(&self, bytes: u64) {
        self.0.lock().sent_bytes += bytes;
    }

    pub(super) fn sent_bytes(&self) -> u64 {
        self.0.lock().sent_bytes
    }

    /// For a server with this `cap`, and no stream running yet.
    pub fn new(cap: Rate, edge_budget: Option<Rate>) -> Self {
        Self(Arc::new(Mutex::new(State { cap, edge_budget, ..State::default() })))
    }

    /// Replaces the cap.
    pub fn set_cap(&self, cap: Rate) {
        self.0.lock().cap = cap;
    }

    /// Replaces the edge's budget, if there is an edge.
    pub fn set_edge_budget(&self, budget: Rate) {
        self.0.lock().edge_budget.iter_mut().for_each(|it| *it = budget);
    }

    pub(super) fn has_edge(&self) -> bool {
        self.0.lock().edge_budget.is_some()
    }

    pub(super) fn is_off_air(&self) -> bool {
        self.0.lock().live.is_empty()
    }

    /// Says how a running stream stands. Returns what old video leaves of the edge's budget.
    pub(super) fn note_live(
        &self,
        now: Instant,
        stream: &StreamKey,
        live: LiveUse,
    ) -> Option<Rate> {
        let mut state = self.0.lock();
        state.advance(now);
        state.live.insert(stream.0, live);
        state.left_for_live()
    }

    /// What old video has of the edge's budget here.
    pub(super) fn taken(&self, now: Instant) -> Rate {
        let mut state = self.0.lock();
        state.advance(now);
        state.taken()
    }

    /// There is another origin, which spends the same budget.
    pub(super) fn expect_partner(&self) {
        self.0.lock().partner.get_or_insert((Instant::LONG_AGO, Rate::ZERO));
    }

    /// That one has just said what it has [`taken`](Self::taken).
    pub(super) fn note_partner(&self, now: Instant, taken: Rate) {
        self.0.lock().partner = Some((now, taken));
    }

    pub(super) fn note_stop(&self, now: Instant, stream: &StreamKey) {
        let mut state = self.0.lock();
        state.live.remove(&stream.0);
        state.stopped.retain(|_, &mut at| now - at < HANDOVER_TIME);
        state.stopped.insert(stream.0, now);
    }

    /// Pays for as many of the first `costs` as there is room for, unless that is under `least`. Returns how many.
    pub(super) fn grant(
        &self,
        now: Instant,
        applicant: Applicant,
        costs: &[Cost],
        least: usize,
    ) -> usize {
        let mut state = self.0.lock();
        state.advance(now);
        let room = state.room_for(applicant);
        let totals = costs.iter().scan(Cost { of_cap: 0, of_edge: 0 }, |total, cost| {
            total.of_cap += with_overhead(cost.of_cap);
            total.of_edge += with_overhead(cost.of_edge);
            (total.of_cap <= room.of_cap && total.of_edge <= room.of_edge).then_some(*total)
        });
        let Some((total, count)) = totals.zip(1..).last().filter(|&(_, count)| count >= least)
        else {
            return 0;
        };
        state.of_cap.add(now, applicant.prefix, total.of_cap);
        state.of_edge.add(now, applicant.prefix, total.of_edge);
        count
    }

    /// Sets a `rate` aside for an HLS player for some `time`, if there is room.
    /// One that `was_let_in` to a stream that has just stopped is not held to old video's share.
    pub(super) fn hold(
        &self,
        now: Instant,
        holder: Holder,
        (rate, time): (Rate, TimeDelta),
        was_let_in: bool,
    ) -> bool {
        let mut state = self.0.lock();
        state.advance(now);
        let was_live = was_let_in
            && state.stopped.get(&holder.stream).is_some_and(|&at| now - at < HANDOVER_TIME);
        let share = if was_live { 1.0 } else { state.share() };
        let room = if holder.is_direct {
            state.free_cap().scaled(share).less(state.holds.of_cap())
        } else {
            state.edge_room(share)
        };
        state.holds.renew(holder, (rate, now + time), room)
    }

    pub(super) fn release(&self, holder: Holder) {
        self.0.lock().holds.release(holder);
    }

    /// How long a reply of so many `bytes` must wait for its turn, unless that is too long.
    pub(super) fn pace(&self, now: Instant, bytes: u64) -> Option<TimeDelta> {
        self.0.lock().pace(now, bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::super::plan::MAX_OBJECT_BYTES;
    use super::*;

    const BUDGET: Rate = Rate::kbps(100_000);
    const STREAM: StreamKey = StreamKey([1; 32]);
    const CACHED: [Cost; 10] = [Cost { of_cap: 0, of_edge: MAX_OBJECT_BYTES }; 10];

    fn applicant(network: u8, is_playing: bool) -> Applicant {
        Applicant { prefix: IpPrefix::of(([11, 0, network, 1], 1).into()), is_playing }
    }

    fn at(tick: usize) -> Instant {
        Instant::ZERO + TimeDelta::millis(100) * tick as i64
    }

    #[test]
    fn players_who_filled_a_live_match_keep_their_places_after_it_but_nobody_joins_them() {
        for is_direct in [true, false] {
            let budget = RewindBudget::new(BUDGET, Some(BUDGET));
            budget.note_stop(at(0), &STREAM);
            let held = |tick, sessions: std::ops::Range<u8>, was_let_in| {
                let holds = |&nth: &u8| {
                    let address = [11, 0, nth, 1].into();
                    let holder = Holder { stream: STREAM.0, address, session: 0, is_direct };
                    budget.hold(
                        at(tick),
                        holder,
                        (Rate::kbps(1_000), TimeDelta::secs(50)),
                        was_let_in,
                    )
                };
                sessions.filter(holds).count()
            };
            assert_eq!([held(1, 0..90, true), held(2, 90..99, false)], [90, 0]);
            assert_eq!([held(400, 0..90, true), held(800, 0..99, true)], [90, 90]);
        }
    }

    #[test]
    fn a_crowd_that_rewinds_keeps_within_what_live_viewers_leave_of_half_the_edge() {
        for (of_live, left) in [(0.0, 0.5), (0.3, 0.2), (0.5, 0.0), (0.9, 0.0)] {
            let budget = RewindBudget::new(BUDGET, Some(BUDGET));
            let live = LiveUse { on_edge: BUDGET.scaled(of_live), ..LiveUse::default() };
            let granted = Vec::from_iter((0..600).map(|tick| {
                assert!(
                    budget.note_live(at(tick), &STREAM, live) >= Some(BUDGET.scaled(1.0 - left))
                );
                budget.grant(at(tick), applicant(tick as u8, true), &CACHED, 1) as u64
            }));
            // At worst, all that is granted in 16 s is fetched in 10.
            let objects = granted.windows(160).map(|it| it.iter().sum::<u64>()).max().unwrap();
            let share =
                Rate::of(objects * with_overhead(MAX_OBJECT_BYTES), BUDGET_WINDOW).ratio(BUDGET);
            assert!((left * 0.9..=left).contains(&share), "{share} beside {of_live}");
        }
    }

    /// The most of the budget that a crowd at each of two origins could draw. `tick` comes before each turn.
    fn most_at_two_origins(tick: impl Fn(Instant, usize, &[RewindBudget; 2])) -> f64 {
        let pair = [(); 2].map(|()| RewindBudget::new(BUDGET, Some(BUDGET)));
        pair.iter().for_each(RewindBudget::expect_partner);
        let granted = Vec::from_iter((0..1_200).map(|turn| {
            tick(at(turn / 2), turn, &pair);
            pair[turn % 2].grant(at(turn / 2), applicant(turn as u8, true), &CACHED, 1) as u64
        }));
        let objects = granted.windows(320).map(|it| it.iter().sum::<u64>()).max().unwrap();
        Rate::of(objects * with_overhead(MAX_OBJECT_BYTES), BUDGET_WINDOW).ratio(BUDGET)
    }

    #[test]
    fn two_origins_share_one_budget_for_a_replay_whether_or_not_they_hear_each_other() {
        let parted = most_at_two_origins(|_, _, _| {});
        assert!((0.7..=SHARE_OFF_AIR).contains(&parted), "{parted}");
        let heard = most_at_two_origins(|now, turn, pair| {
            if turn % 20 < 2 {
                pair[turn % 2].note_partner(now, pair[1 - turn % 2].taken(now));
            }
        });
        assert!((0.7..0.95).contains(&heard), "{heard}");
    }

    #[test]
    fn parted_origins_leave_room_for_each_others_live_viewers() {
        // The first has all the places. Each has those of its own, and half of the rest.
        let places = [BUDGET.scaled(0.8), Rate::ZERO];
        let left = std::cell::Cell::new([BUDGET; 2]);
        let share = most_at_two_origins(|now, turn, pair| {
            let (side, mut parts) = (turn % 2, left.get());
            let own = |part: Rate, side: usize| places[side] + part.less(places[0]).scaled(0.5);
            let for_partner = Some(parts[side].less(own(parts[side], side)));
            let live = LiveUse { on_edge: places[side], for_partner, ..LiveUse::default() };
            parts[side] = pair[side].note_live(now, &STREAM, live).unwrap();
            left.set(parts);
            let most = |side: usize| own(parts[side], side) + pair[side].taken(now);
            assert!(most(side) <= own(BUDGET, side) + Rate::kbps(1));
        });
        assert!((0.04..=0.1).contains(&share), "{share}");
    }

    #[test]
    fn those_who_are_playing_go_before_those_who_seek() {
        let budget = RewindBudget::new(BUDGET, Some(BUDGET));
        (0..200).for_each(|nth| _ = budget.grant(at(0), applicant(nth, false), &CACHED, 1));
        assert_eq!(budget.grant(at(0), applicant(200, false), &CACHED, 1), 0);
        assert_eq!(budget.grant(at(0), applicant(200, true), &CACHED, 1), 10);
    }

    #[test]
    fn one_network_that_asks_without_end_leaves_room_for_another() {
        for cost in [CACHED[0], Cost { of_cap: MAX_OBJECT_BYTES, of_edge: 0 }] {
            let budget = RewindBudget::new(BUDGET, Some(BUDGET));
            for tick in 0..600 {
                (0..20)
                    .for_each(|_| _ = budget.grant(at(tick), applicant(1, true), &[cost; 10], 1));
                if tick % 60 == 0 {
                    assert_eq!(
                        budget.grant(at(tick), applicant(2, false), &[cost; 10], 1),
                        10,
                        "{tick}"
                    );
                }
            }
        }
    }

    #[test]
    fn replies_are_paced_to_the_room_on_the_cap_and_refused_if_there_is_none() {
        for room_kbps in [0, 20_000] {
            let (budget, room_on_cap) = (RewindBudget::new(BUDGET, None), Rate::kbps(room_kbps));
            budget.note_live(at(0), &STREAM, LiveUse { room_on_cap, ..LiveUse::default() });
            let waits =
                Vec::from_iter((0..500).map_while(|_| budget.pace(at(10), MAX_OBJECT_BYTES)));
            let bytes = waits.len() as u64 * MAX_OBJECT_BYTES;
            let most = room_on_cap.bytes_in(LONGEST_WAIT + BURST_TIME);
            assert!((most / 3..=most).contains(&bytes) && waits.is_sorted());
        }
    }
}
