//! What a page's first script asks of its tracker before the core has come, but for the video.
//! It follows `web/src/early-posts.js`, `early-join.js`, `early-cards.js` and `opening-fetch.js`.

use swarmcast_proto::connection::unconnected_datagram;
use swarmcast_proto::edge::head_start::{WORD, join_token};
use swarmcast_proto::simulation::ScriptedViewer;
use swarmcast_proto::webrtc::{Mapping, may_go_by_http, parts, put_part};
use swarmcast_proto::wire::{Card, Deck, Description, TimeNonce, TrackerMessage};
use swarmcast_proto::{Instant, TimeDelta};

/// The id by which the core knows these POSTs.
pub const POST: u32 = 0;
pub const CARDS: u16 = 12;
const CARDS_A_DECK: usize = 4;
/// Where a deck says how many cards follow. After them comes one byte, for its empty list of links.
const COUNT_AT: usize = 35;
/// For those readings of the time that the script makes no use of.
const OTHER_NONCE: [u8; 16] = [128; 16];
/// Once a quick start has been granted, the time is asked for this long afterwards.
const TIMES_MS: [i64; 4] = [0, 70, 250, 850];

pub struct HeadStart {
    /// The nonce that goes with its request for parents, and the bytes of that request's token.
    random: [u8; 16],
    /// It is to make cards and ask for parents, unless it is granted a quick start.
    pub may_join: bool,
    waiting: Vec<u8>,
    is_posting: bool,
    /// A POST has failed, so the core decides when to try again.
    has_failed: bool,
    /// When the time is yet to be asked for, the latest first.
    times: Vec<Instant>,
    /// Those that are ready, by number.
    pub cards: Vec<(u32, Description, Mapping)>,
    /// When they were shown, and when the reply came.
    shown: Option<(Instant, Option<Instant>)>,
    /// The replies that the core has yet to be given, as one.
    pub missed: Option<Vec<u8>>,
}

impl HeadStart {
    pub fn new(random: [u8; 16], may_join: bool) -> Self {
        let (waiting, times, cards, shown, missed) = Default::default();
        let (is_posting, has_failed) = (false, false);
        let mut new =
            Self { random, may_join, waiting, is_posting, has_failed, times, cards, shown, missed };
        put_part(&mut new.waiting, WORD.as_bytes());
        if may_join {
            new.say("time", OTHER_NONCE);
        }
        new
    }

    /// Has the core's `viewer` go on from its request for parents, if it has made one.
    pub fn hand_over(&self, viewer: &mut ScriptedViewer) {
        let Some((sent, answered)) = self.shown else { return };
        viewer.take_over_join(join_token(&self.random).expect("it has enough bytes"));
        answered.into_iter().for_each(|it| viewer.take_over_time(TimeNonce(self.random), sent, it));
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// Whether its request for parents has yet to be answered.
    pub fn awaits_parents(&self) -> bool {
        self.may_join && matches!(self.shown, Some((_, None)))
    }

    pub fn is_busy(&self) -> bool {
        !self.has_failed && (self.is_posting || !self.waiting.is_empty())
    }

    /// A card is ready, and the core has not come. The last one has them all shown.
    pub fn on_card(&mut self, now: Instant, id: u32, ours: Description, mapping: Mapping) {
        self.cards.insert(self.cards.partition_point(|it| it.0 < id), (id, ours, mapping));
        if self.cards.len() < CARDS.into() {
            return;
        }
        for (nth, some) in self.cards.chunks(CARDS_A_DECK).enumerate() {
            let (changes_ports, is_continued) = (mapping == Mapping::Changed, nth > 0);
            let deck = |cards| {
                let deck = Deck { changes_ports, is_continued, cards, ..Deck::default() };
                unconnected_datagram(&TrackerMessage::Deck(deck.into()).write())
            };
            // The page writes each card as if it were the first, with all of its hosts.
            let (mut datagram, mut count) = (deck(Vec::new()), 0);
            for (id, description, _) in some {
                let one = deck(vec![Card { number: *id as u16, description: description.clone() }]);
                let end = datagram.len() - 1;
                datagram.splice(end..end, one[COUNT_AT + 1..one.len() - 1].iter().copied());
                count += 1;
            }
            datagram[COUNT_AT] = count;
            put_part(&mut self.waiting, &datagram);
        }
        self.shown = Some((now, None));
        ["join", "time"].into_iter().for_each(|word| self.say(word, self.random));
    }

    fn say(&mut self, word: &str, bytes: [u8; 16]) {
        let text = format!("{word} {}", bytes.map(|it| it.to_string()).join(","));
        put_part(&mut self.waiting, text.as_bytes());
    }

    /// Takes the `body` of a reply, if there was one. Returns whether it grants a quick start.
    pub fn on_reply(&mut self, now: Instant, body: Option<&[u8]>) -> bool {
        self.is_posting = false;
        let Some(parts) = body.and_then(parts) else {
            (self.has_failed, self.may_join) = (true, false);
            return false;
        };
        self.missed.get_or_insert_default().extend(body.unwrap_or_default());
        let is_granted = parts.into_iter().filter(|it| !may_go_by_http(it)).any(|text| {
            let lease = serde_json::from_slice::<serde_json::Value>(text);
            lease.is_ok_and(|it| it["paths"][0].is_string())
        });
        self.shown.iter_mut().for_each(|(_, answered)| *answered = answered.or(Some(now)));
        self.may_join &= !is_granted && self.shown.is_none();
        if is_granted {
            self.times = TIMES_MS.iter().rev().map(|&ms| now + TimeDelta::millis(ms)).collect();
        }
        is_granted
    }

    /// The parts of the next POST, if one is to go now.
    pub fn poll(&mut self, now: Instant) -> Option<Vec<u8>> {
        while self.times.pop_if(|due| *due <= now).is_some() {
            self.say("time", OTHER_NONCE);
        }
        let is_due = self.is_busy() && !self.is_posting;
        self.is_posting |= is_due;
        is_due.then(|| std::mem::take(&mut self.waiting))
    }

    pub fn next_timer(&self) -> Instant {
        self.times.last().copied().unwrap_or(Instant::NEVER)
    }
}
