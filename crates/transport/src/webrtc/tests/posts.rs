//! A tab's POSTs and cards, against a tracker that the tests play.

use super::*;
use crate::connection::{unconnected_datagram, unconnected_payload};
use crate::wire::AdmissionDecision::{Admitted, AnnounceAck, LastAnnounceAck};
use crate::wire::{Announcement, Deck, Introduction, RequestHeader, TrackerMessage};

fn tracker() -> SocketAddr {
    crate::fixtures::address(1)
}

fn datagram(message: TrackerMessage) -> Vec<u8> {
    unconnected_datagram(&message.write())
}

fn time() -> Vec<u8> {
    datagram(TrackerMessage::time_request(Default::default(), 0))
}

fn ask(count: u8) -> Vec<u8> {
    datagram(TrackerMessage::PeerRequest(RequestHeader::default(), count))
}

fn announce(room: u16) -> Vec<u8> {
    let it = Announcement { key: crate::PeerKey([1; 32]), room, defaulter: None, headcount: None };
    datagram(TrackerMessage::Announce(RequestHeader::default(), it))
}

fn card(nth: u32) -> Description {
    let password = format!("{nth:024}");
    Description { ufrag: "abcd".into(), password, fingerprint: [1; 32], candidates: vec![] }
}

fn introduce(is_parent: bool, number: u16, peer: SocketAddr) -> Vec<u8> {
    let theirs = card(1_000 + u32::from(number));
    let it = Introduction { is_parent, card: number, peer, theirs, proof: 0 };
    datagram(TrackerMessage::Introduction(Box::new(it)))
}

#[derive(Debug)]
struct Sent {
    id: u32,
    hold: TimeDelta,
    decks: Vec<Deck>,
    others: Vec<Vec<u8>>,
}

impl Sent {
    fn numbers(&self) -> Vec<u16> {
        self.decks.iter().flat_map(|it| &it.cards).map(|it| it.number).collect()
    }
}

struct Page {
    now: Instant,
    posts: Posts,
    signalling: Signalling,
    is_rush: bool,
    /// How its cards come out. With none, it never describes them.
    mapping: Option<Mapping>,
    made: usize,
    held: usize,
    paired: Vec<SocketAddr>,
}

impl Page {
    fn new() -> Self {
        let (posts, signalling) = (Posts::default(), Signalling::in_tab(96));
        let (mapping, paired) = (Some(Mapping::Kept), vec![]);
        let now = Instant::ZERO;
        Self { now, posts, signalling, is_rush: false, mapping, made: 0, held: 0, paired }
    }

    /// The POST that it makes after `millis`, if any.
    fn wait(&mut self, millis: i64) -> Option<Sent> {
        self.now += TimeDelta::millis(millis);
        let mut sent = None;
        loop {
            let situation = Situation {
                signalling: &self.signalling,
                tracker: tracker(),
                is_rush: self.is_rush,
                knows_rtp_policy: false,
                may_be_absent: false,
            };
            match self.posts.poll(self.now, situation) {
                None => return sent,
                Some(PostStep::MakeCard(id, _)) => {
                    (self.made, self.held) = (self.made + 1, self.held + 1);
                    let ours = self.mapping.map(|it| (card(id), it));
                    ours.into_iter().for_each(|it| self.posts.on_card(self.now, id, Some(it)));
                }
                Some(PostStep::DropCard(_)) => self.held -= 1,
                Some(PostStep::Pair(pairing)) => {
                    self.held -= 1;
                    self.paired.push(pairing.peer);
                }
                Some(PostStep::Post { id, hold, parts: body, .. }) => {
                    let mut it = Sent { id, hold, decks: vec![], others: vec![] };
                    for part in parts(&body).unwrap() {
                        match unconnected_payload(part).and_then(TrackerMessage::parse) {
                            Some(TrackerMessage::Deck(deck)) => it.decks.push(*deck),
                            _ => it.others.push(part.to_vec()),
                        }
                    }
                    assert!(sent.replace(it).is_none(), "two at once");
                }
                Some(_) => {}
            }
        }
    }

    fn send(&mut self, datagrams: &[Vec<u8>]) -> Option<Sent> {
        datagrams.iter().for_each(|it| self.posts.send(self.now, tracker(), it));
        self.wait(0)
    }

    fn reply(&mut self, to: &Sent, datagrams: &[Vec<u8>]) -> Option<Sent> {
        self.posts.on_reply(self.now, to.id, &Vec::from_iter(datagrams.iter().map(|it| &it[..])));
        for it in datagrams {
            self.posts.on_datagram(self.now, tracker(), it, &mut self.signalling);
        }
        self.wait(0)
    }
}

#[test]
fn a_join_in_a_rush_shows_its_cards_twice_and_then_holds_and_asks_nothing() {
    let mut page = Page { is_rush: true, ..Page::new() };
    let first = page.send(&[ask(12), time()]).unwrap();
    assert_eq!((&first.others, page.made), (&vec![time()], 0), "the policy on RTP comes first");
    let join = page.reply(&first, &[]).unwrap();
    assert_eq!((join.numbers().len(), &join.others), (12, &vec![ask(12)]));
    let named = [introduce(true, 0, tab(1)), introduce(true, 1, tab(2)), response(Admitted, 0)];
    assert!(page.reply(&join, &named).is_none());

    let room = page.send(&[announce(40), announce(40)]).unwrap();
    assert!(page.send(&[announce(40)]).is_none(), "a repeat while the reply is held");
    assert_eq!(room.numbers(), Vec::from_iter(12..26));
    let last = [response(LastAnnounceAck, 1), introduce(false, 12, tab(3))];
    assert!(page.reply(&room, &last).is_none());
    assert!((0..100).all(|_| page.wait(100).is_none()));
    assert_eq!((page.paired, page.held, page.made), (vec![tab(1), tab(2), tab(3)], 0, 26));
}

#[test]
fn a_parent_listens_until_its_next_announcement_and_replaces_each_card_that_is_dealt() {
    let mut page = Page::new();
    let offer = page.send(&[announce(40)]).unwrap();
    let listening = page.reply(&offer, &[response(AnnounceAck, 10)]).unwrap();
    assert_eq!((listening.hold.as_millis(), listening.numbers()), (9_900, vec![]));
    assert!(page.wait(4_000).is_none());
    let again = page.reply(&listening, &[introduce(false, 0, tab(1))]).unwrap();
    assert_eq!((again.hold.as_millis(), again.numbers()), (5_900, vec![12]));
    assert!(again.decks[0].is_continued);

    let overtaking = page.send(&[time()]).unwrap();
    assert!(page.send(&[time()]).is_none() && page.reply(&again, &[]).is_none());
    let waited = page.reply(&overtaking, &[]).unwrap();
    let last = page.reply(&waited, &[]).unwrap();
    page.wait(5_900);
    assert!(page.send(&[announce(40)]).is_none(), "no second connection for a moment's wait");
    assert_eq!(page.reply(&last, &[]).unwrap().others, [announce(40)]);
}

#[test]
fn a_queued_tab_listens_for_as_long_as_it_is_told_and_pairs_the_cards_that_it_has_shown() {
    let wait = |ms| datagram(TrackerMessage::AwaitRoom(TimeDelta::millis(ms)));
    let mut page = Page::new();
    let asked = page.send(&[ask(12)]).unwrap();
    let listening = page.reply(&asked, &[wait(7_500)]).unwrap();
    assert_eq!((listening.hold.as_millis(), listening.numbers()), (7_500, vec![]));
    assert!(page.wait(3_000).is_none());
    let turn = [introduce(true, 0, tab(1)), response(Admitted, 0), wait(0)];
    assert!(page.reply(&listening, &turn).is_none());
    assert_eq!((page.paired, page.made), (vec![tab(1)], 12 + Deck::MAX_CARDS));
}

#[test]
fn a_queued_tab_makes_its_cards_for_children_while_it_waits_unless_each_would_ask_for_stun() {
    for (mapping, early) in [(Mapping::Kept, Deck::MAX_CARDS), (Mapping::Changed, 0)] {
        let mut page = Page { is_rush: true, mapping: Some(mapping), ..Page::new() };
        let asked = page.send(&[ask(12)]).unwrap();
        let wait = datagram(TrackerMessage::AwaitRoom(TimeDelta::secs(7)));
        let listening = page.reply(&asked, &[wait]).unwrap();
        assert_eq!((page.made, listening.numbers()), (12 + early, vec![]));
        page.send(&[announce(99)]).unwrap();
        assert_eq!(page.made, 12 + Deck::MAX_CARDS);
    }
}

#[test]
fn an_announcement_that_is_repeated_during_a_brief_offer_is_dropped() {
    let mut page = Page { is_rush: true, ..Page::new() };
    let room = page.send(&[announce(40)]).unwrap();
    assert!(page.send(&[announce(40)]).is_none());
    let brief = datagram(TrackerMessage::BriefOffer(TimeDelta::millis(150)));
    assert!(page.reply(&room, &[brief, response(AnnounceAck, 2)]).is_none());
}

#[test]
fn a_request_that_is_repeated_while_its_reply_is_slow_goes_only_if_that_brought_no_parents() {
    for (reply, goes) in [(vec![introduce(true, 0, tab(1))], false), (vec![], true)] {
        let mut page = Page::new();
        let first = page.send(&[time()]).unwrap();
        page.reply(&first, &[]);
        let slow = page.send(&[ask(12)]).unwrap();
        assert!(page.wait(1_000).is_none() && page.send(&[ask(12)]).is_none());
        assert_eq!(page.reply(&slow, &reply).is_some(), goes);
    }
}

#[test]
fn a_viewer_that_keeps_asking_uses_the_same_cards_and_says_whom_it_has() {
    let mut page = Page::new();
    let first = page.send(&[ask(3)]).unwrap();
    page.reply(&first, &[introduce(true, 0, tab(1))]);
    for _ in 0..50 {
        page.wait(16_000);
        let again = page.send(&[ask(2), ask(2)]).unwrap();
        assert_eq!((again.numbers(), again.others.len()), (vec![1, 2], 1));
        assert_eq!(again.decks[0].linked, [Deck::tag(tab(1))]);
        page.reply(&again, &[]);
    }
    assert_eq!(page.made, 3);
}

#[test]
fn cards_get_new_numbers_after_a_lost_reply_since_they_may_have_been_dealt() {
    let mut page = Page::new();
    let first = page.send(&[time()]).unwrap();
    page.reply(&first, &[]);
    let lost = page.send(&[ask(2)]).unwrap();
    page.posts.on_failure(page.now, lost.id);
    assert_eq!((page.send(&[ask(2)]).unwrap().numbers(), page.made), (vec![2, 3], 2));
}

#[test]
fn a_refused_newcomer_makes_no_cards_and_backs_off() {
    let (mut page, mut attempts) = (Page::new(), 0);
    for _ in 0..600 {
        if let Some(sent) = page.wait(100).or_else(|| page.send(&[time(), ask(12)])) {
            attempts += 1;
            page.posts.on_failure(page.now, sent.id);
        }
    }
    assert!((4..=9).contains(&attempts) && page.made == 0, "{attempts} attempts");
}

#[test]
fn a_waiting_viewer_keeps_no_card_that_would_ask_for_stun_again_and_shows_none_twice_that_got_no_answer()
 {
    for (mapping, made) in [(Mapping::Kept, 2), (Mapping::Changed, 4), (Mapping::Unknown, 4)] {
        let mut page = Page { mapping: Some(mapping), ..Page::new() };
        let first = page.send(&[ask(2)]).unwrap();
        assert_eq!(first.decks[0].changes_ports, mapping == Mapping::Changed);
        page.reply(&first, &[]);
        page.wait(9_000);
        page.send(&[ask(2)]).unwrap();
        assert_eq!((page.made, page.held), (made, 2), "{mapping:?}");
    }
}

#[test]
fn a_browser_that_never_describes_a_card_still_asks() {
    let mut page = Page { mapping: None, ..Page::new() };
    assert!(page.send(&[ask(12)]).is_none());
    let sent = page.wait(2_500).unwrap();
    assert_eq!((sent.numbers(), sent.others, page.held), (vec![], vec![ask(12)], 0));
}

#[test]
fn only_a_tracker_can_introduce_and_only_to_a_card_that_is_held_for_that() {
    let mut page = Page::new();
    let sent = page.send(&[ask(1)]).unwrap();
    page.posts.on_datagram(page.now, tab(9), &introduce(true, 0, tab(9)), &mut page.signalling);
    let honest = introduce(true, 0, tab(3));
    let twice = introduce(true, 0, tab(4));
    page.reply(&sent, &[introduce(false, 0, tab(1)), introduce(true, 7, tab(2)), honest, twice]);
    assert_eq!(page.paired, [tab(3)]);
}
