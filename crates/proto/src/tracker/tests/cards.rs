//! What a tracker tells each end of a link, given their cards.

use std::ops::Range;

use crate::fixtures::*;
use crate::tracker::*;
use crate::webrtc::tab_address;
use crate::wire::{
    AdmissionDecision, Announcement, Candidate, Card, Deck, Description, Introduction, Nat, Reach,
    RequestHeader, StandingCard,
};
use crate::{PeerKey, Role};

const NAME: &str = "1f4712db-ea17-4bcf-a596-105139dfd8bf.local";

struct Rig {
    tracker: Tracker,
    now: Instant,
}

/// The tab with this number is in that number's /24.
fn ip(tab: u16) -> std::net::IpAddr {
    [64, (tab >> 8) as u8, tab as u8, 1].into()
}

fn tab(number: u16) -> SocketAddr {
    tab_address(&[0; 16], ip(number))
}

fn deck(is_for_children: bool, numbers: Range<u16>, hosts: &[&str]) -> Deck {
    let card = |number: u16| {
        let candidate = |host: &&str| Candidate { host: host.to_string(), port: 5_000 + number };
        let (ufrag, password) = (format!("u{number}"), "secret".into());
        let candidates = hosts.iter().map(candidate).collect();
        Card {
            number,
            description: Description { ufrag, password, fingerprint: [1; 32], candidates },
        }
    };
    Deck { is_for_children, cards: numbers.map(card).collect(), ..Deck::default() }
}

fn header(token: u64) -> RequestHeader {
    let reach = Reach::ipv4(Nat::Cone);
    RequestHeader { token, reach, admitted: true, upload_lanes: Some(99), ..Default::default() }
}

type Sent = Vec<(SocketAddr, TrackerMessage)>;

impl Rig {
    fn new(paid: bool) -> Self {
        let (stream, budget) = (StreamKey([1; 32]), Rate::kbps(1_000_000));
        let (seed, params) = ([2; 32], &Params::DEFAULT);
        let config = TrackerConfig { stream, budget, paid, wall_clock: 0, seed, params };
        Self { tracker: Tracker::new(config, at(0)), now: at(1_000) }
    }

    fn show(
        &mut self,
        from: SocketAddr,
        deck: Option<Deck>,
        request: Option<TrackerMessage>,
    ) -> Sent {
        let mut net = Notepad::default();
        for message in deck.map(|it| TrackerMessage::Deck(it.into())).into_iter().chain(request) {
            self.tracker.on_unconnected(self.now, from, &message.write(), &mut net);
        }
        net.destinations.into_iter().zip(net.payloads).collect()
    }

    fn announce(&mut self, from: SocketAddr, header: RequestHeader, deck: Option<Deck>) -> Sent {
        let cookie = self.tracker.check_cookie(self.now, from, 0).unwrap_err();
        let offer =
            Announcement { key: PeerKey([1; 32]), room: 99, defaulter: None, headcount: None };
        self.show(
            from,
            deck,
            Some(TrackerMessage::Announce(RequestHeader { cookie, ..header }, offer)),
        )
    }

    fn ask(&mut self, from: SocketAddr, deck: Option<Deck>) -> Sent {
        self.show(from, deck, Some(TrackerMessage::PeerRequest(header(0), 12)))
    }

    /// The numbers of the parent's card and of the child's, if the first tab is introduced to this `child`.
    fn pair(&mut self, child: u16, cards: Range<u16>) -> Option<(u16, u16)> {
        let sent = self.ask(tab(child), Some(deck(false, cards, &[])));
        let (parents, childs) = (told(&sent, tab(1)).pop()?, told(&sent, tab(child)).pop()?);
        assert_eq!((parents.peer, parents.theirs.ufrag), (tab(child), format!("u{}", childs.card)));
        assert_eq!((childs.peer, childs.theirs.ufrag), (tab(1), format!("u{}", parents.card)));
        assert!(childs.is_parent && !parents.is_parent);
        Some((parents.card, childs.card))
    }
}

fn told(sent: &Sent, whom: SocketAddr) -> Vec<Introduction> {
    let introduction = |(to, message): &(_, _)| match message {
        TrackerMessage::Introduction(it) if *to == whom => Some(Introduction::clone(it)),
        _ => None,
    };
    sent.iter().filter_map(introduction).collect()
}

fn is_told_of_an_offer(sent: &Sent, whom: SocketAddr) -> bool {
    sent.iter().any(|it| matches!(it, (to, TrackerMessage::PunchRequest { .. }) if *to == whom))
}

fn named(sent: &Sent) -> usize {
    let Some((_, TrackerMessage::PeerResponse(answer))) = sent.last() else { panic!("{sent:?}") };
    answer.parents.len()
}

#[test]
fn no_card_is_dealt_twice_though_it_is_shown_again() {
    let mut rig = Rig::new(false);
    rig.announce(tab(1), header(1), Some(deck(true, 20..23, &[])));
    assert_eq!([rig.pair(2, 0..2), rig.pair(2, 0..2)], [Some((20, 0)), Some((21, 1))]);
    assert_eq!(rig.pair(2, 0..2), None);
    rig.announce(tab(1), header(1), Some(deck(true, 20..23, &[])));
    assert_eq!([rig.pair(3, 0..2), rig.pair(4, 0..2)], [Some((22, 0)), None]);
    rig.show(tab(1), Some(deck(true, 22..24, &[])), None);
    assert_eq!(rig.pair(4, 0..2), Some((23, 0)));
}

#[test]
fn a_parent_that_is_named_with_no_card_is_told_to_listen_unless_the_two_are_linked() {
    let mut rig = Rig::new(false);
    rig.announce(tab(1), header(1), Some(deck(true, 0..4, &[])));
    let sent = rig.ask(tab(2), None);
    assert!(named(&sent) == 1 && is_told_of_an_offer(&sent, tab(1)));
    let linked = Deck { linked: vec![Deck::tag(tab(1))], ..deck(false, 0..4, &[]) };
    let sent = rig.ask(tab(3), Some(linked));
    assert!(named(&sent) == 1 && sent.iter().all(|it| it.0 == tab(3)));
    assert_eq!(told(&sent, tab(3)), []);
}

#[test]
fn cards_go_with_their_offer_or_with_an_announcement_that_has_none() {
    for is_announced in [true, false] {
        let mut rig = Rig::new(false);
        rig.announce(tab(1), header(1), Some(deck(true, 0..4, &[])));
        rig.now = at(if is_announced { 2_100 } else { 3_600 });
        rig.tracker.on_timer(rig.now, &mut Notepad::default());
        assert!(rig.tracker.dealer.has_deck(tab(1)) == is_announced);
        rig.announce(tab(1), header(1), None);
        assert_eq!(rig.pair(2, 0..2), None);
    }
}

#[test]
fn nothing_is_kept_of_a_deck_whose_request_is_refused_or_never_comes() {
    for paid in [true, false] {
        let mut rig = Rig::new(paid);
        match paid {
            true => _ = rig.announce(tab(1), header(1), Some(deck(true, 0..4, &[]))),
            false => assert_eq!(rig.show(tab(1), Some(deck(true, 0..4, &[])), None), []),
        }
        assert!(!rig.tracker.dealer.has_deck(tab(1)));
    }
}

#[test]
fn a_false_card_aims_nobody_at_a_bystander_or_into_its_own_network() {
    let hosts_told = |parents: &[&str], childs: &[&str], child| {
        let mut rig = Rig::new(false);
        rig.announce(tab(1), header(1), Some(deck(true, 0..4, parents)));
        let sent = rig.ask(child, Some(deck(false, 0..4, childs)));
        [child, tab(1)].map(|whom| {
            let candidates = told(&sent, whom).pop()?.theirs.candidates;
            Some(Vec::from_iter(candidates.into_iter().map(|it| it.host)).join(" "))
        })
    };
    let text = |it: &str| Some(it.to_owned());
    let (stranger, neighbour) = (tab(2), tab_address(&[1; 16], ip(1)));
    assert_eq!(hosts_told(&["64.0.9.1"], &[], stranger), [None, None]);
    assert_eq!(
        hosts_told(&["64.0.1.1", "10.0.0.1", NAME], &["64.0.9.1", "2001:db8::1"], stranger),
        [text("64.0.1.1"), text("2001:db8::1")]
    );
    assert_eq!(
        hosts_told(&["10.0.0.1", NAME], &["127.0.0.1", "printer.local", "example.org"], neighbour),
        [text(&format!("10.0.0.1 {NAME}")), text("")]
    );
}

#[test]
fn a_native_parents_card_follows_from_its_standing_one_and_it_is_told_only_to_open_a_nat() {
    for nat in [Nat::Open, Nat::Cone] {
        let (mut rig, app) = (Rig::new(false), SocketAddr::new(ip(1), 7_000));
        let card = StandingCard { fingerprint: [3; 32], secret: [4; 16] };
        rig.announce(
            app,
            RequestHeader { card: Some(card), reach: Reach::ipv4(nat), ..header(1) },
            None,
        );
        let sent = rig.ask(tab(2), Some(deck(false, 5..9, &["64.0.2.1"])));
        let childs = told(&sent, tab(2)).pop().unwrap();
        assert_eq!((childs.peer, childs.proof, childs.theirs), (app, 0, card.for_tab(tab(2), 5)));
        let proof = told(&sent, app).pop().map(|it| it.proof);
        assert_eq!(proof, (nat == Nat::Cone).then(|| card.proof(tab(2), 5)));
    }
}

#[test]
fn the_dashboards_sample_remembers_whose_nat_changes_ports() {
    let mut rig = Rig::new(false);
    let header = |token| RequestHeader { screen: Some(Default::default()), ..header(token) };
    for (number, changes_ports) in [(1, Some(true)), (2, Some(false)), (3, None)] {
        let shown = changes_ports.map(|it| Deck { changes_ports: it, ..deck(true, 0..2, &[]) });
        rig.announce(tab(number), header(number.into()), shown);
        rig.announce(tab(number), header(number.into()), Some(deck(true, 0..0, &[])));
    }
    let sample = rig.tracker.survey.poll(rig.now).respondents;
    let mut said = Vec::from_iter(sample.iter().map(|it| it.report.changes_ports));
    said.sort();
    assert_eq!(said, [None, Some(false), Some(true)]);
}

fn rush() -> Rig {
    let mut rig = Rig::new(false);
    for _ in 0..20 {
        (0..100).for_each(|_| rig.tracker.handlers[0].rush.on_admitted());
        rig.tracker.handlers[0].rush.tick(&Params::DEFAULT.discovery);
    }
    rig
}

#[test]
fn in_a_crowds_rush_a_member_of_the_panel_is_named_only_while_its_reply_is_held() {
    let mut rig = rush();
    let mut is_brief = |number: u16| {
        let sent = rig.announce(tab(number), header(number.into()), Some(deck(true, 0..32, &[])));
        sent.iter().any(|it| matches!(it.1, TrackerMessage::BriefOffer(_)))
    };
    assert!(
        !(1..1_000).any(&mut is_brief) && (1_000..1_100).filter(|&it| is_brief(it)).count() > 0
    );
    (1..1_100).for_each(|it| _ = is_brief(it));
    let mut named_at = |ms| {
        rig.now = at(ms);
        named(&rig.ask(tab(ms as u16), Some(deck(false, 0..12, &[]))))
    };
    assert!(named_at(1_100) > 0 && named_at(1_400) == 0);
}

#[test]
fn in_a_rush_a_parent_whose_cards_have_run_out_is_named_no_more() {
    let mut rig = rush();
    rig.announce(tab(1), header(1), Some(deck(true, 0..2, &[])));
    let counts = [2, 3, 4].map(|it| named(&rig.ask(tab(it), Some(deck(false, 0..12, &[])))));
    assert_eq!(counts, [1, 1, 0]);
}

#[test]
fn in_a_crowds_rush_a_parent_that_has_no_cards_left_is_not_named() {
    let mut rig = rush();
    for number in (1..1_100).chain(1..1_100) {
        let cards = if number % 2 == 0 { 0..32 } else { 0..0 };
        let sent = rig.announce(tab(number), header(number.into()), Some(deck(true, cards, &[])));
        if sent.iter().any(|it| matches!(it.1, TrackerMessage::BriefOffer(_))) {
            assert_eq!(rig.tracker.handlers[0].table.is_on_offer(tab(number)), number % 2 == 0);
        }
    }
}

/// The parents that a `tab` has been told of as it was admitted, and how long it was last told to listen.
fn verdict(sent: &Sent, tab: SocketAddr) -> (Option<usize>, Option<i64>) {
    let (mut parents, mut wait_ms) = (None, None);
    for (_, message) in sent.iter().filter(|it| it.0 == tab) {
        assert!(wait_ms.is_none(), "a tab that stops listening would miss {message:?}");
        match message {
            TrackerMessage::PeerResponse(it) if it.decision == AdmissionDecision::Admitted => {
                parents = Some(it.parents.len())
            }
            TrackerMessage::AwaitRoom(time) => wait_ms = Some(time.as_millis()),
            _ => {}
        }
    }
    (parents, wait_ms)
}

impl Rig {
    /// A swarm with no upload to spare, and so many tabs from 1,000 on that have kept asking for 3 s.
    fn with_queue(len: u16) -> Self {
        let mut rig = Rig::new(false);
        for _ in 0..10 {
            let full = |token| RequestHeader { upload_lanes: Some(10), ..header(token) };
            (1..30).for_each(|it| _ = rig.announce(tab(it), full(it.into()), None));
            (1_000..1_000 + len).for_each(|it| _ = rig.queue(it, 4));
            (0..3).for_each(|_| _ = rig.wait(100));
        }
        rig
    }

    fn wait(&mut self, ms: i64) -> Sent {
        let mut net = Notepad::default();
        self.now += TimeDelta::millis(ms);
        self.tracker.on_timer(self.now, &mut net);
        net.destinations.into_iter().zip(net.payloads).collect()
    }

    /// A newcomer that has waited so long asks to be let in.
    fn queue(&mut self, number: u16, age_s: u16) -> Sent {
        let header = RequestHeader {
            admitted: false,
            upload_lanes: Some(0),
            age_s,
            ..header(number.into())
        };
        let request = TrackerMessage::PeerRequest(header, 12);
        self.show(tab(number), Some(deck(false, 0..5, &[])), Some(request))
    }

    /// Parents come, until the swarm has ample room.
    fn grow(&mut self) -> Sent {
        let parent =
            |it: u16| self.announce(tab(it), header(it.into()), Some(deck(true, 0..32, &[])));
        (100..600).flat_map(parent).collect()
    }
}

#[test]
fn new_tabs_in_a_long_queue_are_let_in_by_turns_with_no_further_request() {
    let (mut rig, tabs) = (Rig::with_queue(300), [5_002, 5_000, 5_001]);
    assert_eq!(tabs.map(|it| verdict(&rig.queue(it, 0), tab(it))), [(None, Some(7_500)); 3]);
    rig.wait(500);
    assert_eq!(verdict(&rig.queue(tabs[0], 0), tab(tabs[0])), (None, Some(7_000)), "its old place");
    let sent = rig.grow();
    for number in tabs {
        assert_eq!(verdict(&sent, tab(number)), (Some(5), Some(0)), "no more than it has cards");
    }
    let turns = sent.iter().filter(|it| matches!(it.1, TrackerMessage::AwaitRoom(_)));
    assert_eq!(Vec::from_iter(turns.map(|it| it.0)), tabs.map(tab));
}

#[test]
fn no_place_is_given_in_a_short_queue_or_twice_and_none_outlasts_its_time_or_its_tabs_consent() {
    assert_eq!(verdict(&Rig::with_queue(20).queue(5_000, 0), tab(5_000)), (None, None));
    let mut rig = Rig::with_queue(300);
    assert_eq!(verdict(&rig.queue(5_000, 8), tab(5_000)), (None, None));
    [5_001, 5_002].into_iter().for_each(|it| _ = rig.queue(it, 0));
    let sent = rig.announce(tab(5_001), RequestHeader { no_peers: true, ..header(5_001) }, None);
    assert_eq!(verdict(&sent, tab(5_001)), (None, Some(0)));
    assert_eq!(rig.tracker.handlers[0].listeners.len(), 1);
    rig.wait(7_500);
    assert_eq!(rig.tracker.handlers[0].listeners.len(), 0);
    assert_eq!(verdict(&rig.grow(), tab(5_002)), (None, None));
}
