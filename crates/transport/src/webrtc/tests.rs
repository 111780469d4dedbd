use std::collections::BTreeMap;
mod posts;

use std::net::SocketAddr;

use proptest::prelude::*;

use super::signal::{Leg, Signal};
use super::*;
use crate::prefix::IpPrefix;
use crate::{Instant, TimeDelta};

const HELLO: &[u8] = &[6, 1, 2, 3];

fn tab(number: u8) -> SocketAddr {
    tab_address(&[number; 16], [203, 0, 113, number].into())
}

fn description(password: String) -> Description {
    Description { ufrag: "user".into(), password, fingerprint: [7; 32], candidates: Vec::new() }
}

/// Tabs 1 and 2, which tab 0 can pass signals between.
struct Trio {
    now: Instant,
    nodes: BTreeMap<SocketAddr, Signalling>,
    /// Each end's connection: its own description and, once known, the peer's.
    ends: BTreeMap<SocketAddr, (Description, Option<Description>)>,
    made: usize,
    /// How many of the next signals are lost.
    losses: usize,
}

impl Trio {
    fn new() -> Self {
        let nodes = (0..3).map(|number| (tab(number), Signalling::new(8))).collect();
        Self { now: Instant::ZERO, nodes, ends: BTreeMap::new(), made: 0, losses: 0 }
    }

    fn signalling(&mut self, of: SocketAddr) -> &mut Signalling {
        self.nodes.get_mut(&of).unwrap()
    }

    fn connect(&mut self, from: u8, to: u8) {
        let now = self.now;
        self.signalling(tab(from)).connect(now, tab(to), HELLO, Some(tab(0)));
    }

    fn run(&mut self, span: TimeDelta) {
        let end = self.now + span;
        while self.now < end {
            self.now += TimeDelta::millis(10);
            for at in (0..3).map(tab) {
                let now = self.now;
                self.signalling(at).tick(now);
                self.signalling(at).poll().into_iter().for_each(|step| self.take(at, step));
            }
        }
    }

    fn take(&mut self, at: SocketAddr, step: Step) {
        let now = self.now;
        match step {
            Step::Connect(peer, offer) => {
                self.made += 1;
                let ours = description(format!("password{}", self.made));
                self.ends.insert(at, (ours.clone(), offer));
                self.signalling(at).on_described(now, peer, ours);
            }
            Step::Answered(_, answer) => self.ends.get_mut(&at).unwrap().1 = Some(answer),
            Step::HangUp(_) => _ = self.ends.remove(&at),
            Step::Send(..) | Step::Relay(..) if self.losses > 0 => self.losses -= 1,
            Step::Send(to, it) | Step::Relay(to, it) => {
                self.signalling(to).on_signal(now, at, &it, |_| true)
            }
        }
    }

    fn is_connected(&self) -> bool {
        let ends = self.ends.get(&tab(1)).zip(self.ends.get(&tab(2)));
        ends.is_some_and(|(a, b)| a.1.as_ref() == Some(&b.0) && b.1.as_ref() == Some(&a.0))
    }
}

#[test]
fn a_call_goes_through_whoever_named_the_peer_even_if_signals_are_lost() {
    for losses in 0..4 {
        let mut trio = Trio { losses, ..Trio::new() };
        trio.connect(1, 2);
        trio.run(TimeDelta::secs(3));
        assert!(trio.is_connected() && trio.made == 2, "with {losses} lost");
    }
}

#[test]
fn a_call_is_ended_when_the_node_stops_dialling_but_not_when_it_has_only_been_paused() {
    let mut trio = Trio::new();
    for pause in [0, 0, 2_000] {
        trio.connect(1, 2);
        trio.now += TimeDelta::millis(pause);
        trio.run(TimeDelta::millis(250));
    }
    assert!(trio.is_connected() && trio.made == 2);
    trio.run(TimeDelta::millis(500));
    assert!(!trio.ends.contains_key(&tab(1)));
}

#[test]
fn two_tabs_that_call_each_other_at_once_get_one_channel_and_both_hellos_go() {
    let mut trio = Trio::new();
    trio.connect(1, 2);
    trio.connect(2, 1);
    trio.run(TimeDelta::secs(1));
    assert!(trio.is_connected());
    for (at, peer) in [(tab(1), tab(2)), (tab(2), tab(1))] {
        trio.signalling(at).on_open(Instant::ZERO, peer);
        assert_eq!(trio.signalling(at).poll(), Some(Step::Send(peer, HELLO.to_vec())));
    }
}

#[test]
fn a_channel_outlasts_an_outage_but_not_a_long_disuse() {
    for (datagram, lasts) in [(&[9, 0], true), (&[4, 0], false)] {
        let mut trio = Trio::new();
        trio.connect(1, 2);
        trio.run(TimeDelta::secs(1));
        trio.signalling(tab(1)).on_open(Instant::ZERO, tab(2));
        for _ in 0..25 {
            assert!(
                trio.now - Instant::ZERO > TimeDelta::secs(19)
                    || trio.signalling(tab(1)).is_open(tab(2))
            );
            let now = trio.now;
            trio.signalling(tab(1)).on_datagram(now, tab(2), datagram);
            trio.run(TimeDelta::secs(1));
        }
        assert_eq!(trio.signalling(tab(1)).is_open(tab(2)), lasts);
    }
}

#[test]
fn a_tab_does_not_wait_for_a_silent_channel_to_an_origin_that_may_have_restarted() {
    let (origin, request, mut now) = (crate::fixtures::address(1), &[4, 0], Instant::ZERO);
    let mut tab = Signalling::in_tab(8);
    tab.connect(now, origin, HELLO, Some(origin));
    tab.on_open(now, origin);
    assert!(tab.takes_channel(now, origin, request, None));

    now += TimeDelta::millis(1_100);
    assert!(!tab.takes_channel(now, origin, request, None));
    assert!(tab.takes_channel(now, origin, HELLO, None), "it may be we who were cut off");
    assert!(!tab.takes_channel(now, origin, HELLO, Some(origin)));
    assert!(std::iter::from_fn(|| tab.poll()).any(|step| step == Step::HangUp(origin)));
}

/// Offers `node` a call from `peer` by way of `via`. Returns whether it is taken, and who is hung up on.
fn offer(
    node: &mut Signalling,
    now: Instant,
    (peer, via): (SocketAddr, SocketAddr),
) -> (bool, Option<SocketAddr>) {
    let description = description("secret".into());
    let signal = Signal { leg: Leg::From(peer), is_answer: false, session: 1, description };
    node.on_signal(now, via, &signal.write(), |_| true);
    let steps: Vec<_> = std::iter::from_fn(|| node.poll()).collect();
    let hung_up = |step: &Step| if let Step::HangUp(peer) = step { Some(*peer) } else { None };
    (node.via(peer).is_some(), steps.iter().find_map(hung_up))
}

fn tab_in(prefix: u8, number: u8) -> SocketAddr {
    tab_address(&[number; 16], [64, 0, prefix, 1].into())
}

#[test]
fn a_flood_of_offers_neither_keeps_an_office_out_nor_displaces_its_calls() {
    let (tracker, liar, now) = (crate::fixtures::address(1), tab_in(66, 0), Instant::ZERO);
    // One liar calls through the tracker, and the other invents callers in many prefixes.
    for is_go_between in [false, true] {
        let false_call = |number| match is_go_between {
            true => (tab_in(number, 1), liar),
            false => (tab_in(66, number), tracker),
        };
        let mut node = Signalling::new(16);
        assert!((100..116).all(|number| offer(&mut node, now, false_call(number)).0));
        for desk in 0..7 {
            assert!(offer(&mut node, now, (tab_in(1, desk), tracker)).0);
            assert_eq!(offer(&mut node, now, false_call(120 + desk)), (false, None));
        }
        assert!((0..7).all(|desk| node.via(tab_in(1, desk)).is_some()));
        node.connect(now, tab_in(2, 0), HELLO, Some(tracker));
        assert!(node.via(tab_in(2, 0)).is_some(), "we can still call a parent");
    }
}

#[test]
fn a_storm_of_offers_displaces_no_channel_in_use_and_does_not_fight_over_the_last_places() {
    let (tracker, now) = (crate::fixtures::address(1), Instant::ZERO);
    for (is_used, is_taken) in [(true, false), (false, true)] {
        let mut node = Signalling::new(16);
        for number in 0..16 {
            assert!(offer(&mut node, now, (tab_in(1, number), tracker)).0);
        }
        for peer in (0..12).map(|number| tab_in(1, number)) {
            node.on_open(now, peer);
            node.on_datagram(now, peer, &[9]);
            node.takes_channel(now, peer, if is_used { &[9] } else { &[8] }, None);
        }
        assert_eq!(offer(&mut node, now, (tab_in(2, 0), tracker)).0, is_taken);
    }
}

#[test]
fn a_tab_is_in_the_prefix_of_its_real_address() {
    let prefix = |secret, ip: [u8; 4]| IpPrefix::of(tab_address(&[secret; 16], ip.into()));
    assert_eq!(prefix(1, [203, 0, 113, 1]), IpPrefix::of(([203, 0, 113, 9], 7).into()));
    assert_eq!(prefix(1, [203, 0, 113, 1]), prefix(2, [203, 0, 113, 2]));
    assert_ne!(prefix(1, [203, 0, 113, 1]), prefix(1, [203, 0, 114, 1]));
    assert_eq!(prefix(1, [192, 168, 0, 1]), None);
}

#[test]
fn a_signal_cannot_smuggle_a_line_into_sdp() {
    let parses = |password: &str| {
        let description = description(password.into());
        Signal::parse(
            &Signal { leg: Leg::Direct, is_answer: false, session: 0, description }.write(),
        )
    };
    assert!(parses("secret").is_some());
    assert_eq!(parses("secret\r\na=candidate:1"), None);
}

#[test]
fn a_signal_goes_twice_over_a_channel_and_once_by_websocket() {
    let copies = |by_channel| {
        let (mut signalling, now) = (Signalling::new(8), Instant::ZERO);
        signalling.connect(now, tab(0), HELLO, Some(tab(0)));
        if by_channel {
            signalling.on_open(now, tab(0));
        }
        signalling.connect(now, tab(2), HELLO, Some(tab(0)));
        signalling.on_described(now, tab(2), description("password".into()));
        let is_offer = |step: &Step| matches!(step, Step::Send(_, it) if is_signal(it));
        std::iter::from_fn(|| signalling.poll()).filter(is_offer).count()
    };
    assert_eq!([true, false].map(copies), [2, 1]);
}

proptest! {
    #[test]
    fn no_bytes_are_fatal(mut bytes in prop::collection::vec(0..4u8, 1..60)) {
        bytes[0] = 15;
        Signalling::new(1).on_signal(Instant::ZERO, tab(1), &bytes, |_| true);
    }
}

/// The first thing that a node with room for `sessions` does about an offer.
fn reaction(sessions: usize, from: SocketAddr, leg: Leg, is_welcome: bool) -> Option<Step> {
    let offer = Signal { leg, is_answer: false, session: 1, description: description("a".into()) };
    let mut signalling = Signalling::new(sessions);
    signalling.on_signal(Instant::ZERO, from, &offer.write(), |_| is_welcome);
    signalling.poll()
}

#[test]
fn a_call_is_taken_only_if_it_is_welcome_and_there_is_room() {
    assert!(matches!(reaction(1, tab(1), Leg::Direct, true), Some(Step::Connect(..))));
    assert_eq!(reaction(1, tab(1), Leg::Direct, false), None);
    assert_eq!(reaction(0, tab(1), Leg::Direct, true), None);
}

#[test]
fn a_signal_is_passed_on_only_from_a_tab_or_to_one() {
    let native = ([203, 0, 113, 9], 7000).into();
    assert!(matches!(reaction(0, native, Leg::To(tab(1)), true), Some(Step::Relay(..))));
    assert_eq!(reaction(0, native, Leg::To(native), true), None);
}

fn response(decision: crate::wire::AdmissionDecision, wait_s: i64) -> Vec<u8> {
    let retry_after = TimeDelta::secs(wait_s);
    let response = crate::wire::PeerResponse {
        is_crowd: false,
        headcount: None,
        is_passive: false,
        stay_on_edge: false,
        edge_room: 0,
        edge_is_reserve: false,
        is_rush: false,
        token: 0,
        retry_after,
        decision,
        relays: 0,
        overloaded: false,
        swarms: Default::default(),
        origin: None,
        parents: vec![],
    };
    [&[4], &crate::wire::TrackerMessage::PeerResponse(response).write()[..]].concat()
}

#[test]
fn a_socket_is_kept_until_the_next_announcement_is_due_and_closed_soon_after_the_last() {
    use crate::wire::AdmissionDecision::{AnnounceAck, LastAnnounceAck};
    let (at, mut socket) = (crate::fixtures::at, TrackerSocket::default());
    assert_eq!(
        [0, 300].map(|ms| socket.on_send(at(ms), &[4])),
        [SocketAction::Open, SocketAction::Wait]
    );
    socket.on_open(at(400));
    socket.on_message(at(500), &response(AnnounceAck, 15));
    assert!(!socket.poll_close(at(15_500)));
    socket.on_message(at(15_600), &response(LastAnnounceAck, 0));
    assert!(socket.poll_close(at(19_000)));
}

#[test]
fn a_socket_that_brings_no_reply_is_replaced_but_a_refusing_tracker_is_not_called_in_a_loop() {
    let (at, mut socket) = (crate::fixtures::at, TrackerSocket::default());
    socket.on_open(at(0));
    assert_eq!(
        [0, 3_000, 5_000].map(|ms| socket.on_send(at(ms), &[4])),
        [SocketAction::Send, SocketAction::Send, SocketAction::Open]
    );
    socket.on_closed(at(5_010));
    assert_eq!(
        [5_249, 5_750].map(|ms| socket.on_send(at(ms), &[4])),
        [SocketAction::Wait, SocketAction::Open]
    );
}

/// When a caller that begins at `first_ms` tries to open a socket, in a minute in which all fail.
fn attempts_ms(mut socket: TrackerSocket, first_ms: i64, is_refused: bool) -> Vec<i64> {
    let tries = |&ms: &i64| {
        let now = crate::fixtures::at(first_ms + ms);
        let opens = socket.on_send(now, &[4]) == SocketAction::Open;
        if opens && is_refused {
            socket.on_closed(now);
        }
        opens
    };
    (0..60_000).step_by(50).filter(tries).collect()
}

#[test]
fn newcomers_that_are_refused_or_ignored_call_ever_less_often_and_not_together() {
    for is_refused in [true, false] {
        let crowd = (0..200).map(|ms| attempts_ms(TrackerSocket::default(), ms, is_refused));
        let mut calls_by_second = [0; 60];
        for attempts in crowd {
            assert!((4..=10).contains(&attempts.len()), "{attempts:?}");
            attempts.iter().for_each(|ms| calls_by_second[*ms as usize / 1_000] += 1);
        }
        assert!(calls_by_second[12..].iter().all(|&calls| calls < 70), "{calls_by_second:?}");
    }
}

#[test]
fn a_page_backs_off_only_once_it_has_a_sign_that_the_tracker_is_there() {
    let mut socket = TrackerSocket::default();
    socket.may_be_absent = true;
    let attempts = attempts_ms(socket, 0, true);
    assert!(attempts.len() > 30 && attempts.windows(2).all(|it| it[1] - it[0] <= 2_300));
}

#[test]
fn a_viewer_that_has_got_in_before_finds_a_restarted_tracker_within_a_second() {
    let (at, mut socket) = (crate::fixtures::at, TrackerSocket::default());
    socket.on_open(at(0));
    socket.on_closed(at(0));
    let attempts = attempts_ms(socket, 0, true);
    assert!(attempts.len() > 100 && attempts.windows(2).all(|it| it[1] - it[0] <= 750));
}

#[test]
fn a_caller_that_finds_the_port_closed_keeps_calling_and_still_backs_off_if_it_is_then_refused() {
    let (at, mut socket) = (crate::fixtures::at, TrackerSocket::default());
    for ms in (0..30_000).step_by(750) {
        assert_eq!(socket.on_send(at(ms), &[4]), SocketAction::Open);
        socket.on_port_closed(at(ms));
    }
    assert!(attempts_ms(socket, 30_000, true).len() <= 10);
}
