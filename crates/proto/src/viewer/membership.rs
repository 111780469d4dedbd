//! A viewer's dealings with trackers: asking to be let in, asking for suppliers, and advertising.

use std::net::SocketAddr;

use rand::Rng;

use super::diary::Diary;
use super::event::{Refusal, State};
use super::leases::Need;
use super::line::Line;
use super::whereabouts::Whereabouts;
use crate::ticket::Wallet;
use crate::tuning::{CRUSH_REST, CRUSH_TIME};
use crate::wire::{Advert, Answer, Caller, Nat, Postcard, Sample, Verdict};
use crate::{Instant, Net, Span};

/// Besides the origin's, a viewer uses this many trackers, drawn from those in the link.
const SEPARATE_TRACKERS: usize = 2;
/// The least time between requests for suppliers when lanes have none...
const URGENT_ASK_PAUSE: Span = Span::millis(350);
/// ...and otherwise.
const ASK_PAUSE: Span = Span::millis(1_500);
/// By now an admitted viewer has found suppliers, if there are any.
const SETTLING: Span = Span::secs(3);
/// How long to wait for a tracker whose round trip is not known...
const FIRST_REPLY_TIME: Span = Span::millis(300);
/// ...and beyond the round trip for one whose is.
const REPLY_SLACK: Span = Span::millis(80);
/// How long a viewer whose ticket was turned down waits to try again.
const DENIED_PAUSE: Span = Span::secs(5);

pub(super) struct Membership {
    /// The separate trackers, then the origin's.
    lines: Vec<Line>,
    /// The line that is asked next.
    current: usize,
    pub whereabouts: Whereabouts,
    admitted: bool,
    shed: bool,
    /// When we were admitted or, if we have not been, when we first asked.
    since: Instant,
    next_ask: Instant,
    asked: Instant,
    /// Requests in a row that went unanswered, and that were needed again straight after.
    unanswered: u8,
    repeats: u8,
    /// The last tracker to name suppliers asked for a rest.
    tracker_busy: bool,
    /// Until then it is taken to be in a crush.
    crush_ends: Instant,
    pub wallet: Option<Box<Wallet>>,
    pub diary: Diary,
}

impl Membership {
    pub fn new(
        origin: SocketAddr,
        trackers: &[SocketAddr],
        local: SocketAddr,
        now: Instant,
        rng: &mut impl Rng,
    ) -> Self {
        let first = rng.random_range(0..trackers.len().max(1) as u32) as usize;
        let chosen =
            trackers.iter().cycle().skip(first).take(trackers.len().min(SEPARATE_TRACKERS));
        let line = |&address| Line::new(address, rng.random(), now);
        Self {
            lines: chosen.chain([&origin]).map(line).collect(),
            current: 0,
            whereabouts: Whereabouts::new(local),
            admitted: false,
            shed: false,
            since: now,
            next_ask: now,
            asked: Instant::LONG_AGO,
            unanswered: 0,
            repeats: 0,
            tracker_busy: false,
            crush_ends: now,
            wallet: None,
            diary: Diary::new(now),
        }
    }

    pub fn is_admitted(&self) -> bool {
        self.admitted
    }

    /// Whether we have been in for long enough to have found suppliers, if there are any.
    pub fn has_settled(&self, now: Instant) -> bool {
        self.admitted && now - self.since > SETTLING
    }

    pub fn nat(&self) -> Nat {
        self.whereabouts.nat()
    }

    /// The tracker that a postcard with `token` comes from, whatever its source says.
    pub fn sender(&self, token: u64) -> Option<SocketAddr> {
        self.lines.iter().find(|line| line.token == token).map(|line| line.address)
    }

    pub fn is_tracker_busy(&self) -> bool {
        self.tracker_busy
    }

    pub fn is_tracker_crushed(&self, now: Instant) -> bool {
        now < self.crush_ends
    }

    /// Whether trackers have stopped answering, or are not finding what we need.
    pub fn is_stuck(&self) -> bool {
        self.unanswered >= 2 || self.repeats >= 3
    }

    /// Fills in what only this type knows of the [`Caller`].
    pub fn introduce(&self, now: Instant, caller: Caller) -> Caller {
        let age_s = ((now - self.since).as_millis() / 1_000).min(u16::MAX.into()) as u16;
        Caller { nat: self.nat(), admitted: self.admitted, age_s, ..caller }
    }

    /// Our uplink has been measured, which may move us up the queue.
    pub fn on_measured(&mut self, now: Instant) {
        if !self.admitted {
            self.ask_soon(now);
        }
    }

    /// Something has changed that a tracker would want to know before our turn comes.
    pub fn ask_soon(&mut self, now: Instant) {
        self.next_ask = self.next_ask.min(now);
    }

    /// Brings the next advert to the origin forward, since its answer may hold an invitation.
    pub fn call_origin_soon(&mut self) {
        if let Some(line) = self.lines.last_mut() {
            line.advertise_soon();
        }
    }

    pub fn on_cookie(&mut self, now: Instant, from: SocketAddr, cookie: u64, seen_as: SocketAddr) {
        let Some(index) = self.lines.iter().position(|line| line.address == from) else { return };
        if !self.lines[index].take_cookie(now, cookie) {
            return;
        }
        if self.unanswered > 0 {
            (self.current, self.next_ask, self.unanswered) = (index, now, 0);
        }
        self.whereabouts.on_seen_by_tracker(seen_as);
    }

    /// We have a pass, and can now ask to be let in.
    pub fn on_pass(&mut self, now: Instant) {
        (self.next_ask, self.unanswered, self.repeats) = (now, 0, 0);
    }

    /// Returns whether a denial stands. A separate tracker's clock may be wrong, so only the
    /// origin's does.
    pub fn on_denied(&mut self, now: Instant, from: SocketAddr) -> bool {
        let stands = self.is_origin(from);
        if stands {
            (self.admitted, self.unanswered, self.next_ask) = (false, 0, now + DENIED_PAUSE);
            self.diary.end_wait(now);
        }
        stands
    }

    /// Zero until the origin has given us one.
    pub fn origin_cookie(&self) -> u64 {
        self.lines.last().map_or(0, |origin| origin.cookie)
    }

    fn is_origin(&self, address: SocketAddr) -> bool {
        self.lines.last().is_some_and(|origin| origin.address == address)
    }

    pub fn set_origin(&mut self, origin: SocketAddr) {
        self.lines.last_mut().expect("the origin's line is always there").address = origin;
    }

    /// Takes in a tracker's verdict. Returns the state that it puts us in, if it says.
    pub fn on_answer(&mut self, now: Instant, from: SocketAddr, answer: &Answer) -> Option<State> {
        let again_in = answer.again_in.clamp(Span::millis(200), Span::secs(60));
        if self.admitted {
            self.diary.end_wait(now);
        } else if self.is_origin(from) {
            self.diary.wait_was_told(self.asked);
        }
        if let Verdict::Noted | Verdict::Shed = answer.verdict {
            self.lines.iter_mut().find(|line| line.address == from)?.on_noted(again_in);
        } else {
            (self.unanswered, self.tracker_busy) = (0, answer.again_in > Span::ZERO);
            let is_crushed = answer.verdict == Verdict::Admitted && again_in >= CRUSH_REST;
            self.crush_ends = if is_crushed { now + CRUSH_TIME } else { now };
            self.next_ask =
                now + again_in.max(URGENT_ASK_PAUSE * (1 + i64::from(self.repeats) / 4));
        }
        let turned_away = matches!(answer.verdict, Verdict::Queued(_) | Verdict::Full);
        let no_help = answer.suppliers.len() < 2 || self.is_stuck();
        if turned_away || (answer.verdict != Verdict::Noted && no_help) {
            self.current =
                (self.lines.iter().position(|line| line.address == from)? + 1) % self.lines.len();
        }
        match answer.verdict {
            Verdict::Admitted if !self.admitted => {
                (self.admitted, self.shed, self.since, self.repeats) = (true, false, now, 0);
                Some(State::Connecting)
            }
            Verdict::Shed if self.admitted => {
                (self.admitted, self.shed, self.since, self.next_ask) =
                    (false, true, now, now + again_in);
                // Answers still on their way, and places still held, belong to the old tokens.
                self.lines.iter_mut().for_each(|line| line.token = line.token.wrapping_add(1));
                Some(State::Refused(Refusal::Shed))
            }
            Verdict::Queued(_) | Verdict::Full if !self.admitted => {
                self.next_ask = now + again_in;
                Some(match answer.verdict {
                    _ if self.shed => State::Refused(Refusal::Shed),
                    Verdict::Queued(wait_s) => {
                        State::Queued { estimate: (wait_s > 0).then(|| Span::secs(wait_s.into())) }
                    }
                    _ => State::Refused(Refusal::Full),
                })
            }
            _ => None,
        }
    }

    /// Asks to be let in, or for the suppliers that we `need`, if it is time to.
    pub fn ask(&mut self, now: Instant, need: Need, caller: Caller, net: &mut impl Net) {
        let pressing = !self.admitted || need.urgent;
        if !pressing && need.suppliers < 2 {
            (self.unanswered, self.repeats) = (0, 0);
            return;
        }
        if now < self.next_ask
            || (!pressing && now - self.asked < ASK_PAUSE * (1 + i64::from(self.repeats)))
        {
            return;
        }
        if self.unanswered > 0 {
            self.current = (self.current + 1) % self.lines.len();
        } else {
            self.repeats = (self.repeats + 1).min(10);
        }
        self.unanswered = self.unanswered.saturating_add(1);
        let round_trip = Span::millis(4) * i64::from(caller.distance);
        let timeout =
            if round_trip == Span::ZERO { FIRST_REPLY_TIME } else { round_trip + REPLY_SLACK };
        (self.asked, self.next_ask) =
            (now, now + timeout.max(Span::millis(100) * i64::from(self.unanswered.min(5))));
        let redemption = self.wallet.as_ref().and_then(|wallet| wallet.redemption());
        if redemption.is_some() {
            self.current = self.lines.len() - 1;
        }
        let line = &self.lines[self.current];
        let queues_at_origin = !self.admitted && self.is_origin(line.address);
        let sample = if queues_at_origin { self.diary.waiting(now) } else { Sample::default() };
        let caller = Caller { cookie: line.cookie, token: line.token, sample, ..caller };
        // Some will be gone, full or out of reach.
        let count = (need.suppliers + need.suppliers / 6 + usize::from(need.urgent)) as u8;
        let postcard = match redemption {
            Some(redemption) => Postcard::Redeem(caller, Box::new(redemption)),
            None => Postcard::Ask(caller, count),
        };
        line.post(postcard, self.wallet.as_deref(), net);
    }

    /// Advertises to each tracker whose turn has come, or whose idea of our room is far out.
    pub fn advertise(&mut self, now: Instant, caller: Caller, room: u16, net: &mut impl Net) {
        let origin = self.lines.len() - 1;
        for (index, line) in self.lines.iter_mut().enumerate() {
            if line.is_advert_due(now, room, caller.strength.unwrap_or(0)) {
                line.on_advertised(now, room);
                let sample =
                    if index == origin { self.diary.take_playback() } else { Sample::default() };
                let caller = Caller { cookie: line.cookie, token: line.token, sample, ..caller };
                let postcard = Postcard::Advertise(caller, Advert { key: net.key(), room });
                line.post(postcard, self.wallet.as_deref(), net);
            }
        }
    }
}
