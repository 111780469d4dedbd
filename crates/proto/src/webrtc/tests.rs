use std::collections::BTreeMap;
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
    boards: BTreeMap<SocketAddr, Signalling>,
    /// Each end's connection: its own description and, once known, the peer's.
    ends: BTreeMap<SocketAddr, (Description, Option<Description>)>,
    made: usize,
    /// How many of the next signals are lost.
    losses: usize,
}

impl Trio {
    fn new() -> Self {
        let boards = (0..3).map(|number| (tab(number), Signalling::new(8))).collect();
        Self { now: Instant::ZERO, boards, ends: BTreeMap::new(), made: 0, losses: 0 }
    }

    fn pex_cache(&mut self, of: SocketAddr) -> &mut Signalling {
        self.boards.get_mut(&of).unwrap()
    }

    fn connect(&mut self, from: u8, to: u8) {
        let now = self.now;
        self.pex_cache(tab(from)).connect(now, tab(to), HELLO, Some(tab(0)));
    }

    fn run(&mut self, span: TimeDelta) {
        let end = self.now + span;
        while self.now < end {
            self.now += TimeDelta::millis(10);
            for at in (0..3).map(tab) {
                let now = self.now;
                self.pex_cache(at).tick(now);
                self.pex_cache(at).poll().into_iter().for_each(|step| self.take(at, step));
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
                self.pex_cache(at).on_described(now, peer, ours);
            }
            Step::Answered(_, answer) => self.ends.get_mut(&at).unwrap().1 = Some(answer),
            Step::HangUp(_) => _ = self.ends.remove(&at),
            Step::Send(..) | Step::Relay(..) if self.losses > 0 => self.losses -= 1,
            Step::Send(to, it) | Step::Relay(to, it) => {
                self.pex_cache(to).on_signal(now, at, &it, |_| true)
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
fn two_tabs_that_call_each_other_at_once_get_one_channel_and_both_hellos_go() {
    let mut trio = Trio::new();
    trio.connect(1, 2);
    trio.connect(2, 1);
    trio.run(TimeDelta::secs(1));
    assert!(trio.is_connected());
    for (at, peer) in [(tab(1), tab(2)), (tab(2), tab(1))] {
        trio.pex_cache(at).on_open(Instant::ZERO, peer);
        assert_eq!(trio.pex_cache(at).poll(), Some(Step::Send(peer, HELLO.to_vec())));
    }
}

#[test]
fn a_channel_lasts_only_while_a_link_uses_it() {
    for (datagram, lasts) in [(&[9, 0], true), (&[4, 0], false)] {
        let mut trio = Trio::new();
        trio.connect(1, 2);
        trio.run(TimeDelta::secs(1));
        trio.pex_cache(tab(1)).on_open(Instant::ZERO, tab(2));
        for _ in 0..10 {
            let now = trio.now;
            trio.pex_cache(tab(1)).on_datagram(now, tab(2), datagram);
            trio.run(TimeDelta::secs(1));
        }
        assert_eq!(trio.pex_cache(tab(1)).is_open(tab(2)), lasts);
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
fn a_signal_goes_twice_over_a_channel_and_once_by_mail() {
    let copies = |by_channel| {
        let (mut pex_cache, now) = (Signalling::new(8), Instant::ZERO);
        pex_cache.connect(now, tab(0), HELLO, Some(tab(0)));
        if by_channel {
            pex_cache.on_open(now, tab(0));
        }
        pex_cache.connect(now, tab(2), HELLO, Some(tab(0)));
        pex_cache.on_described(now, tab(2), description("password".into()));
        let is_offer = |step: &Step| matches!(step, Step::Send(_, it) if is_signal(it));
        std::iter::from_fn(|| pex_cache.poll()).filter(is_offer).count()
    };
    assert_eq!([true, false].map(copies), [2, 1]);
}

proptest! {
    #[test]
    fn any_bytes_are_refused_or_read_back_the_same(mut bytes in prop::collection::vec(0..4u8, 1..60)) {
        if let Some(request) = Request::parse(&bytes) {
            prop_assert_eq!(request.write(), bytes.clone());
        }
        bytes[0] = 15;
        Signalling::new(1).on_signal(Instant::ZERO, tab(1), &bytes, |_| true);
    }
}

/// The first thing that a switchboard with room for `sessions` does about an offer.
fn reaction(sessions: usize, from: SocketAddr, leg: Leg, is_welcome: bool) -> Option<Step> {
    let offer = Signal { leg, is_answer: false, session: 1, description: description("a".into()) };
    let mut pex_cache = Signalling::new(sessions);
    pex_cache.on_signal(Instant::ZERO, from, &offer.write(), |_| is_welcome);
    pex_cache.poll()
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
