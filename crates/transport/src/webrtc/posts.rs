//! A tab's dealings with trackers: what goes in each POST, when it leaves, and which cards it shows.
//!
//! Datagrams wait while a POST is unanswered, so that one connection carries them all. Only a POST
//! that the tracker holds is overtaken. See journal 5151.

use std::collections::VecDeque;
use std::net::SocketAddr;

use super::back_off::BackOff;
use super::hand::{Hand, Mapping};
use super::post_step::{Pairing, PostStep, Purpose};
use super::{Mailbox, Post, SOCKET_IDLE_TIMEOUT, SignalKind, Signalling, is_signal, put_part};
use crate::connection::{unconnected_datagram, unconnected_payload};
use crate::wire::{Deck, Description, Introduction, TrackerMessage};
use crate::{Instant, TimeDelta};

/// How often it looks for what has fallen due, when nothing else happens.
const TICK: TimeDelta = TimeDelta::millis(100);
/// A held POST that ends this soon is waited for, since a second connection would take as long to open.
const SOON: TimeDelta = TimeDelta::millis(200);
/// The answer to an offer is listened for this long. The offer is repeated sooner.
const ANSWER_TIME: TimeDelta = TimeDelta::millis(1_500);
/// A tracker takes this many lanes off a parent's room each time that it names it.
const LANES_A_CHILD: usize = 3;
/// Outside a rush, a parent listens, and replaces each card that is dealt. It is often named this
/// many times at once when it first offers room.
const FEW_CARDS: usize = 12;
/// So many datagrams and bytes may wait for one tracker. With their decks, they fit a [`Post`].
const MOST_WAITING: (usize, usize) = (32, 4_000);

/// What the rest of a tab knows.
#[derive(Clone, Copy)]
pub struct Situation<'a> {
    /// Its calls.
    pub signalling: &'a Signalling,
    /// The tracker that the viewer has chosen. No other is shown cards for children, or two might deal the same.
    pub tracker: SocketAddr,
    /// So many are joining that it may take only one announcement.
    pub is_rush: bool,
    /// Until it does, cards wait for the first reply, which brings the policy with the time.
    pub knows_rtp_policy: bool,
    /// No server has answered STUN, so one that refuses a connection may just not have started.
    pub may_be_absent: bool,
}

/// A request that cards go with.
struct Request {
    datagram: Vec<u8>,
    token: u64,
    purpose: Purpose,
    /// How many peers it may bring.
    peers: usize,
    made: Instant,
    has_ordered_cards: bool,
    is_by_channel: bool,
}

impl Request {
    /// Also says whether the `datagram` is an announcement of any kind.
    fn of(now: Instant, datagram: &[u8]) -> (Option<Self>, bool) {
        let message = match unconnected_payload(datagram).and_then(TrackerMessage::parse) {
            Some(TrackerMessage::WithCredential(_, inner)) => Some(*inner),
            bare => bare,
        };
        let (header, purpose, peers) = match message {
            Some(TrackerMessage::PeerRequest(header, count)) => {
                (header, Purpose::Parent, count.into())
            }
            Some(TrackerMessage::Announce(header, it)) => {
                (header, Purpose::Child, usize::from(it.room).div_ceil(LANES_A_CHILD))
            }
            _ => return (None, false),
        };
        let request = (peers > 0 && !header.no_peers).then(|| Self {
            datagram: datagram.to_vec(),
            token: header.token,
            purpose,
            peers: peers.min(Deck::MAX_CARDS),
            made: now,
            has_ordered_cards: false,
            is_by_channel: false,
        });
        (request, purpose == Purpose::Child)
    }
}

/// A POST that is unanswered.
struct Flight {
    id: u32,
    posted: Instant,
    /// `None` unless it only listens.
    hold_ends: Option<Instant>,
    deadline: Instant,
    /// No connection was open for it.
    is_opening: bool,
    /// It carries one that offers no room.
    has_announcement: bool,
    /// When the offer of room that it carries was made, if it has one.
    offered: Option<Instant>,
    /// The token of the request for parents that it carries, if it has one.
    asked: Option<u64>,
}

/// All that concerns one tracker.
struct Line {
    tracker: SocketAddr,
    /// Datagrams that need no cards.
    waiting: Vec<Vec<u8>>,
    has_announcement: bool,
    requests: Vec<Request>,
    flights: Vec<Flight>,
    back_off: BackOff,
    next_attempt: Instant,
    /// Until then the tracker keeps our connection open.
    open_until: Instant,
    listens_until: Instant,
    /// It has told us to stop announcing, and we have asked nothing since.
    has_said_last: bool,
}

/// One tab's requests. Drain [`Self::poll`] after using it, and every tenth of a second or so.
#[derive(Default)]
pub struct Posts {
    lines: Vec<Line>,
    hand: Hand,
    steps: VecDeque<PostStep>,
    next_id: u32,
    next_tick: Instant,
    has_had_reply: bool,
    /// A card for a child has been dealt, and is to be replaced if we go on listening.
    has_lost_card: bool,
    /// It has been given a place in a long queue, and has yet to make use of the wait.
    has_time_for_cards: bool,
    /// How many cards for children our last announcement called for.
    child_cards: usize,
}

impl Posts {
    /// The page has begun so many cards for parents before the core came. Their ids and their numbers
    /// count from zero. Call it before any other method.
    pub fn take_over_cards(&mut self, now: Instant, count: u16) {
        (0..count).for_each(|_| _ = self.hand.add(now, Purpose::Parent));
    }

    /// The page has made the first POST to `tracker` by itself. Its id is zero.
    pub fn take_over_post(&mut self, now: Instant, tracker: SocketAddr) {
        self.line(tracker).begin(now, 0, TimeDelta::ZERO, true);
    }

    fn line(&mut self, tracker: SocketAddr) -> &mut Line {
        self.next_tick = Instant::LONG_AGO;
        let index = self.lines.iter().position(|it| it.tracker == tracker);
        let index = index.unwrap_or_else(|| {
            self.lines.push(Line::new(tracker));
            self.lines.len() - 1
        });
        &mut self.lines[index]
    }

    /// Takes a datagram that [may go](super::may_go_by_http) to a `tracker`. It is dropped while that
    /// cannot be reached, and the viewer will say it again.
    pub fn send(&mut self, now: Instant, tracker: SocketAddr, datagram: &[u8]) {
        self.line(tracker).push(now, datagram);
    }

    /// Takes a datagram that is to go on the channel to an `origin`, and says so, if cards must go before it.
    pub fn send_on_channel(&mut self, now: Instant, origin: SocketAddr, datagram: &[u8]) -> bool {
        let Some(request) = Request::of(now, datagram).0 else { return false };
        self.line(origin).add(Request { is_by_channel: true, ..request });
        true
    }

    /// A card is ready, or has failed.
    pub fn on_card(&mut self, now: Instant, id: u32, ours: Option<(Description, Mapping)>) {
        self.hand.on_described(now, id, ours);
        self.next_tick = now;
    }

    /// Closes every card, as when the viewer no longer allows peers.
    pub fn drop_cards(&mut self) {
        self.hand.drop_expired(Instant::NEVER, &mut self.steps);
    }

    /// The tab has changed network, so no card and no connection will work again.
    pub fn on_network_changed(&mut self) {
        self.drop_cards();
        for line in &mut self.lines {
            self.steps.extend(line.flights.drain(..).map(|it| PostStep::Abort(it.id)));
            line.close(Instant::LONG_AGO);
        }
    }

    fn land(&mut self, id: u32) -> Option<(usize, Flight)> {
        self.next_tick = Instant::LONG_AGO;
        self.lines.iter_mut().enumerate().find_map(|(index, line)| {
            let place = line.flights.iter().position(|it| it.id == id)?;
            Some((index, line.flights.remove(place)))
        })
    }

    /// The POST with this `id` has brought these `datagrams`. Returns whom they are from, unless it had been
    /// given up. The driver then handles each of them, before it polls.
    pub fn on_reply(&mut self, now: Instant, id: u32, datagrams: &[&[u8]]) -> Option<SocketAddr> {
        let (index, flight) = self.land(id)?;
        let line = &mut self.lines[index];
        let (mut wait, mut is_last, mut is_called) = (TimeDelta::ZERO, false, false);
        let (mut is_brief, mut has_parents, mut has_time) = (false, false, false);
        for reply in
            datagrams.iter().filter_map(|it| TrackerMessage::parse(unconnected_payload(it)?))
        {
            if let TrackerMessage::AwaitRoom(time) = reply {
                line.listens_until = now + time;
                self.has_time_for_cards = time > SOON;
            }
            is_brief |= matches!(reply, TrackerMessage::BriefOffer(_));
            has_parents |= matches!(&reply, TrackerMessage::Introduction(it) if it.is_parent);
            has_time |= reply.as_time().is_some();
            is_last |= reply.is_last_reply();
            is_called |= matches!(reply, TrackerMessage::PunchRequest { .. });
            wait = wait.max(reply.next_request_after().unwrap_or_default());
        }
        if is_last {
            (line.open_until, line.listens_until, line.has_said_last) = (now, now, true);
            self.hand.expire_by(now + TICK);
        } else {
            let is_kept = wait + Mailbox::LINGER < SOCKET_IDLE_TIMEOUT;
            let kept = if is_kept { wait } else { TimeDelta::ZERO } + Mailbox::LINGER;
            line.open_until = line.open_until.max(now + kept);
            if let Some(offered) = flight.offered.filter(|_| !is_brief) {
                line.listens_until = line.listens_until.max(offered + wait - TICK);
            }
        }
        // While this reply was held or slow, the viewer may have repeated what it answers. A repeat for
        // parents would be named as many again, with no cards left for them.
        line.requests.retain(|it| match it.purpose {
            Purpose::Child => !(is_last || is_brief),
            Purpose::Parent => !(has_parents && flight.asked == Some(it.token)),
        });
        if has_time && id > 0 {
            line.waiting
                .retain(|it| !unconnected_payload(it).is_some_and(TrackerMessage::is_time_request));
        }
        // We have been named to someone with no card, whose offer is to follow.
        if is_called {
            line.listens_until = line.listens_until.max(now + Mailbox::OFFER_PATIENCE);
            line.open_until = line.open_until.max(line.listens_until);
        }
        // The viewer announces itself when it hears of a connection, and need not do so twice.
        if flight.is_opening && !flight.has_announcement && flight.offered.is_none() {
            self.steps.push_back(PostStep::Connected(line.tracker));
        }
        line.back_off.on_open();
        // The page may not have asked for the time.
        self.has_had_reply |= id > 0;
        Some(line.tracker)
    }

    /// It has failed, or its status was not 200.
    pub fn on_failure(&mut self, now: Instant, id: u32) {
        let Some((index, flight)) = self.land(id) else { return };
        let line = &mut self.lines[index];
        if flight.is_opening {
            self.steps.push_back(PostStep::Refused(line.tracker));
            line.close(line.back_off.next_attempt(flight.posted));
        } else {
            self.hand.renumber();
            line.close(now);
        }
    }

    /// Takes a `datagram` that has come from a `tracker` by any means, and says so, if it is an introduction.
    pub fn on_datagram(
        &mut self,
        now: Instant,
        tracker: SocketAddr,
        datagram: &[u8],
        signalling: &mut Signalling,
    ) -> bool {
        let message = unconnected_payload(datagram).and_then(TrackerMessage::parse);
        let Some(TrackerMessage::Introduction(it)) = message else {
            return false;
        };
        let Introduction { is_parent, card, peer, theirs, .. } = *it;
        let purpose = if is_parent { Purpose::Parent } else { Purpose::Child };
        let is_ours = self.lines.iter().any(|it| it.tracker == tracker);
        if is_ours && let Some((card, ours)) = self.hand.take(card, purpose) {
            self.has_lost_card |= !is_parent;
            // A tracker is never a peer by its own introduction, which would let it intercept requests to another.
            let is_peer = self.lines.iter().all(|it| it.tracker != peer || it.tracker == tracker);
            let is_taken = is_peer && signalling.on_introduction(now, peer, tracker, theirs.id());
            self.steps.push_back(match is_taken {
                true => PostStep::Pair(Box::new(Pairing { card, purpose, peer, ours, theirs })),
                false => PostStep::DropCard(card),
            });
        }
        true
    }

    /// The next thing to do. Take the steps of the `signalling` first.
    pub fn poll(&mut self, now: Instant, situation: Situation) -> Option<PostStep> {
        if self.steps.is_empty() && now >= self.next_tick {
            self.hand.drop_expired(now, &mut self.steps);
            (0..self.lines.len()).for_each(|index| self.advance(now, index, situation));
            self.next_tick = now + TICK;
        }
        self.steps.pop_front()
    }

    fn advance(&mut self, now: Instant, index: usize, situation: Situation) {
        let line = &mut self.lines[index];
        if line.flights.iter().any(|it| now >= it.deadline) {
            self.steps.extend(line.flights.drain(..).map(|it| PostStep::Abort(it.id)));
            self.hand.renumber();
            line.close(now);
        }
        self.order_cards(now, index, situation);
        while let Some((_, datagrams)) = self.take_request(now, index, true, situation) {
            let origin = self.lines[index].tracker;
            self.steps.extend(datagrams.into_iter().map(|it| PostStep::Send(origin, it)));
        }
        if self.lines[index].may_post(now) {
            self.post(now, index, situation);
        }
    }

    fn order_cards(&mut self, now: Instant, index: usize, situation: Situation) {
        let line = &mut self.lines[index];
        let is_first_under_way = !(line.waiting.is_empty() && line.flights.is_empty());
        if is_first_under_way && !self.has_had_reply && !situation.knows_rtp_policy {
            return;
        }
        for request in line.requests.iter_mut().filter(|it| !it.has_ordered_cards) {
            let is_quiet = request.purpose == Purpose::Child && !situation.is_rush;
            let wanted = request.peers.min(if is_quiet { FEW_CARDS } else { usize::MAX });
            if situation.shows(request.purpose, line.tracker) {
                self.hand.fill(now, (request.purpose, wanted), &mut self.steps);
                if request.purpose == Purpose::Child {
                    self.child_cards = wanted;
                }
            }
            request.has_ordered_cards = true;
        }
        // A swarm grows as fast as its newcomers offer room, and until its turn this one has nothing to do.
        if situation.shows(Purpose::Child, line.tracker)
            && std::mem::take(&mut self.has_time_for_cards)
            && self.hand.keeps_ports()
        {
            self.hand.fill(now, (Purpose::Child, Deck::MAX_CARDS), &mut self.steps);
        }
        if line.tops_up(now, situation) && std::mem::take(&mut self.has_lost_card) {
            self.hand.fill(now, (Purpose::Child, self.child_cards), &mut self.steps);
        }
    }

    /// A request whose cards are ready, and all the datagrams that it comes to.
    fn take_request(
        &mut self,
        now: Instant,
        index: usize,
        is_by_channel: bool,
        situation: Situation,
    ) -> Option<(Request, Vec<Vec<u8>>)> {
        let line = &mut self.lines[index];
        let is_ready = |it: &Request| it.has_ordered_cards && !self.hand.is_making(it.purpose);
        let place = line
            .requests
            .iter()
            .position(|it| it.is_by_channel == is_by_channel && is_ready(it))?;
        let mut request = line.requests.remove(place);
        let mut datagrams = Vec::new();
        if situation.shows(request.purpose, line.tracker) {
            datagrams =
                datagrams_of(self.hand.show(now, request.purpose, false), situation.signalling);
        }
        datagrams.push(std::mem::take(&mut request.datagram));
        // A deck for children serves all the announcements that come with it.
        while request.purpose == Purpose::Child
            && let Some(place) = line.requests.iter().position(|it| it.purpose == Purpose::Child)
        {
            datagrams.push(line.requests.remove(place).datagram);
        }
        Some((request, datagrams))
    }

    /// Makes a POST, if there is anything to say or to listen for.
    fn post(&mut self, now: Instant, index: usize, situation: Situation) {
        let (mut parts, mut offered, mut asked) = (Vec::new(), None, None);
        while parts.len() < MOST_WAITING.1
            && let Some((request, datagrams)) = self.take_request(now, index, false, situation)
        {
            datagrams.iter().for_each(|it| put_part(&mut parts, it));
            offered = offered.or((request.purpose == Purpose::Child).then_some(request.made));
            asked = asked.or((request.purpose == Purpose::Parent).then_some(request.token));
        }
        let line = &mut self.lines[index];
        let has_request = !parts.is_empty() || line.waiting.iter().any(|it| !is_signal(it));
        line.waiting.drain(..).for_each(|it| put_part(&mut parts, &it));
        if parts.is_empty() {
            // What is about to be ready would only overtake it.
            let has_offered = self.child_cards > 0;
            let is_busy =
                !line.requests.is_empty() || (has_offered && self.hand.is_making(Purpose::Child));
            if !line.listens(now) || is_busy || !line.flights.is_empty() {
                return;
            }
            let deck = (has_offered && line.tops_up(now, situation))
                .then(|| self.hand.show(now, Purpose::Child, true));
            if let Some(deck) = deck.filter(|it| !it.cards.is_empty()) {
                datagrams_of(deck, situation.signalling)
                    .iter()
                    .for_each(|it| put_part(&mut parts, it));
            }
        }
        let hold = (line.listens_until.max(now) - now).min(Post::MAX_HOLD);
        let hold = if has_request { TimeDelta::ZERO } else { hold };
        self.next_id += 1;
        let (id, tracker) = (self.next_id, line.tracker);
        let flight = line.begin(now, id, hold, situation.may_be_absent);
        (flight.offered, flight.asked) = (offered, asked);
        self.steps.push_back(PostStep::Post { id, tracker, hold, parts });
    }
}

impl Situation<'_> {
    /// Whether `tracker` is shown cards for this `purpose`.
    fn shows(&self, purpose: Purpose, tracker: SocketAddr) -> bool {
        purpose == Purpose::Parent || tracker == self.tracker
    }
}

fn datagrams_of(mut deck: Deck, signalling: &Signalling) -> Vec<Vec<u8>> {
    if !deck.is_for_children {
        deck.linked = signalling.peers().map(Deck::tag).collect();
    }
    let write = |deck| unconnected_datagram(&TrackerMessage::Deck(Box::new(deck)).write());
    deck.split().into_iter().map(write).collect()
}

impl Line {
    fn new(tracker: SocketAddr) -> Self {
        Self {
            tracker,
            waiting: Vec::new(),
            has_announcement: false,
            requests: Vec::new(),
            flights: Vec::new(),
            back_off: BackOff::default(),
            next_attempt: Instant::LONG_AGO,
            open_until: Instant::LONG_AGO,
            listens_until: Instant::LONG_AGO,
            has_said_last: false,
        }
    }

    fn is_open(&self, now: Instant) -> bool {
        now < self.open_until || self.flights.iter().any(|it| !it.is_opening)
    }

    fn push(&mut self, now: Instant, datagram: &[u8]) {
        let is_opening = self.flights.iter().any(|it| it.is_opening && it.hold_ends.is_none());
        let all = self.waiting.iter().chain(self.requests.iter().map(|it| &it.datagram));
        let (count, bytes) = all.fold((0, 0), |(count, bytes), it| (count + 1, bytes + it.len()));
        if now < self.next_attempt || count >= MOST_WAITING.0 || bytes >= MOST_WAITING.1 {
            return;
        }
        if let Some(kind) = SignalKind::of(datagram) {
            // After the last reply, an offer is only the repeat of one to a parent that has gone.
            let is_offer = matches!(kind, SignalKind::Offer(_));
            if !(is_offer && self.has_said_last) && self.waiting.iter().all(|it| it != datagram) {
                self.waiting.push(datagram.to_vec());
                if is_offer {
                    self.listens_until = self.listens_until.max(now + ANSWER_TIME);
                }
            }
            return;
        }
        // Repeats would pile up behind a connection that is slow to open.
        if is_opening {
            return;
        }
        self.has_said_last = false;
        match Request::of(now, datagram) {
            (Some(request), _) => self.add(request),
            (None, is_announcement) => {
                self.has_announcement |= is_announcement;
                self.waiting.push(datagram.to_vec());
            }
        }
    }

    fn add(&mut self, request: Request) {
        // A repeat would be given parents of its own, with no cards left for them.
        let is_repeat = |it: &Request| (it.purpose, it.token) == (request.purpose, request.token);
        self.requests.retain(|it| request.purpose == Purpose::Child || !is_repeat(it));
        self.requests.push(request);
    }

    fn begin(
        &mut self,
        now: Instant,
        id: u32,
        hold: TimeDelta,
        may_be_absent: bool,
    ) -> &mut Flight {
        let is_opening = !self.is_open(now);
        if is_opening {
            self.back_off.on_attempt(may_be_absent);
        }
        self.flights.push(Flight {
            id,
            posted: now,
            hold_ends: (hold > TimeDelta::ZERO).then_some(now + hold),
            deadline: self.back_off.deadline(now) + hold,
            is_opening,
            has_announcement: std::mem::take(&mut self.has_announcement),
            offered: None,
            asked: None,
        });
        self.flights.last_mut().expect("one has just been added")
    }

    fn listens(&self, now: Instant) -> bool {
        now + SOON < self.listens_until
    }

    /// Whether it is to be shown a new card for each that it deals to a child.
    fn tops_up(&self, now: Instant, situation: Situation) -> bool {
        self.listens(now) && !self.has_said_last && situation.shows(Purpose::Child, self.tracker)
    }

    fn may_post(&self, now: Instant) -> bool {
        match self.flights[..] {
            [] => true,
            [Flight { hold_ends: Some(ends), .. }] => now + SOON < ends,
            _ => false,
        }
    }

    /// There is no connection, and none is to be tried before `next_attempt`.
    fn close(&mut self, next_attempt: Instant) {
        let (back_off, flights) = (self.back_off, std::mem::take(&mut self.flights));
        *self = Self { back_off, flights, next_attempt, ..Self::new(self.tracker) };
    }
}
