//! What a stranger can make a node send, by way of signals, STUN and DTLS.

use std::sync::Arc;

use bytecodec::EncodeExt;
use parking_lot::Mutex;
use stun_codec::rfc5389::attributes::{MessageIntegrity, Username};
use stun_codec::rfc5389::{Attribute, methods};
use stun_codec::{Message, MessageClass, MessageEncoder, TransactionId};
use swarmcast_proto::connection::unconnected_datagram;
use swarmcast_proto::webrtc::{Description, tab_address};
use swarmcast_proto::wire::{
    AdmissionDecision, Introduction, PeerResponse, TrackerMessage, Versions,
};
use swarmcast_proto::{PeerAddress, PeerKey};

use super::*;

type Datagrams = Vec<(SocketAddr, Vec<u8>)>;

/// A network on which the test is everybody else.
#[derive(Default)]
struct FakeSocket {
    arriving: Datagrams,
    sent: Datagrams,
}

impl Socket for FakeSocket {
    fn wait(&mut self, _: Duration) -> io::Result<()> {
        Ok(())
    }

    fn receive(&mut self, mut deliver: impl FnMut(SocketAddr, &mut [u8])) -> io::Result<()> {
        self.arriving.drain(..).for_each(|(from, mut datagram)| deliver(from, &mut datagram));
        Ok(())
    }

    fn send<'a>(&mut self, datagrams: impl Iterator<Item = Transmit<'a>>) {
        self.sent.extend(datagrams.map(|it| (it.to, it.datagram.to_vec())));
    }
}

const NODE: u8 = 1;
const TRACKER: u8 = 2;
const HOME: u8 = 3;
const VICTIM: u8 = 4;

fn host(number: u8) -> SocketAddr {
    ([64, 0, number, 1], 7000).into()
}

fn tab() -> SocketAddr {
    tab_address(&[1; 16], host(HOME).ip())
}

fn node_that_has_written_to(hosts: &[u8]) -> WebRtc<FakeSocket> {
    let mut node = WebRtc::new(FakeSocket::default(), 8, None).unwrap();
    node.send(hosts.iter().map(|&to| Transmit::new(host(to), &[4])));
    node.beneath().sent.clear();
    node
}

/// All that the node sends on account of one datagram.
fn provoke(node: &mut WebRtc<FakeSocket>, from: u8, datagram: &[u8]) -> Datagrams {
    node.beneath().arriving.push((host(from), datagram.into()));
    node.receive(|_, _| {}).unwrap();
    node.send(std::iter::empty());
    std::mem::take(&mut node.beneath().sent)
}

/// Signalling that has sent an offer to `peer` through `via`, and that offer.
fn call(peer: SocketAddr, via: u8, candidates: &[SocketAddr]) -> (Signalling, Vec<u8>) {
    let mut signalling = Signalling::new(1);
    signalling.connect(Instant::ZERO, peer, &[6], Some(host(via)));
    signalling.poll();
    let (ufrag, password) = ("tab".into(), "secret".into());
    let candidates = candidates.iter().map(|&address| address.into()).collect();
    let ours = Description { ufrag, password, fingerprint: [0; 32], candidates };
    signalling.on_described(Instant::ZERO, peer, ours);
    let Some(Step::Send(_, offer)) = signalling.poll() else { panic!("no offer") };
    (signalling, offer)
}

fn passed_on(from: SocketAddr, signal: &[u8]) -> Vec<u8> {
    let mut tracker = Signalling::new(0);
    tracker.on_signal(Instant::ZERO, from, signal, |_| false);
    let Some(Step::Relay(_, signal)) = tracker.poll() else { panic!("not passed on") };
    signal
}

/// A node that has answered a tab's offer, its description, and all that it sent.
fn answered(candidates: &[SocketAddr]) -> (WebRtc<FakeSocket>, Description, Datagrams) {
    let mut node = node_that_has_written_to(&[TRACKER]);
    let (mut caller, offer) = call(host(NODE), TRACKER, candidates);
    let sent = provoke(&mut node, TRACKER, &passed_on(tab(), &offer));
    let (_, answer) = sent.iter().find(|(to, _)| *to == host(TRACKER)).unwrap();
    caller.on_signal(Instant::ZERO, host(TRACKER), &passed_on(host(NODE), answer), |_| false);
    let Some(Step::Answered(_, description)) = caller.poll() else { panic!("no answer") };
    (node, description, sent)
}

fn check(ufrag: &str, password: &str) -> Vec<u8> {
    let id = TransactionId::new([1; 12]);
    let mut check = Message::<Attribute>::new(MessageClass::Request, methods::BINDING, id);
    check.add_attribute(Username::new(format!("{ufrag}:tab")).unwrap());
    check.add_attribute(MessageIntegrity::new_short_term_credential(&check, password).unwrap());
    MessageEncoder::new().encode_into_bytes(check).unwrap()
}

fn client_hello() -> Vec<u8> {
    let certificate = super::channel::self_signed_certificate().unwrap();
    let now = std::time::Instant::now();
    let mut client = dimpl::Dtls::new_12(Arc::default(), certificate, now);
    client.set_active(true);
    client.handle_timeout(now).unwrap();
    let mut buffer = [0; 2_048];
    let dimpl::Output::Packet(hello) = client.poll_output(&mut buffer) else { panic!("no hello") };
    hello.to_vec()
}

fn reaches(sent: &Datagrams, number: u8) -> bool {
    sent.iter().any(|(to, _)| *to == host(number))
}

#[test]
fn an_offer_has_a_node_punch_public_addresses_only() {
    let private = ([192, 168, 1, 1], 80).into();
    let (_, _, sent) = answered(&[private, host(HOME)]);
    assert!(reaches(&sent, HOME) && sent.iter().all(|(to, _)| *to != private));
}

#[test]
fn a_check_for_a_card_that_follows_from_ours_is_answered_with_no_signal_and_no_other_is() {
    let mut node = node_that_has_written_to(&[]);
    let standing = node.standing_card().unwrap();
    let (ours, others) = (standing.for_tab(tab(), 7), standing.for_tab(tab(), 8));
    let invented = StandingCard { secret: [1; 16], ..standing }.for_tab(tab(), 7);
    for password in [&others.password, &invented.password] {
        assert_eq!(provoke(&mut node, HOME, &check(&ours.ufrag, password)), []);
        assert!(!node.has_channels());
    }
    assert!(reaches(&provoke(&mut node, HOME, &check(&ours.ufrag, &ours.password)), HOME));
    assert!(reaches(&provoke(&mut node, HOME, &client_hello()), HOME));
}

#[test]
fn only_an_introduction_from_one_who_knows_our_card_has_us_punch_and_only_once() {
    let mut node = node_that_has_written_to(&[TRACKER]);
    let standing = node.standing_card().unwrap();
    let mut punches = |proof| {
        let candidates = vec![host(HOME).into()];
        let theirs = Description { candidates, ..standing.for_tab(tab(), 0) };
        let it = Introduction { is_parent: false, card: 7, peer: tab(), theirs, proof };
        let datagram = unconnected_datagram(&TrackerMessage::Introduction(it.into()).write());
        reaches(&provoke(&mut node, TRACKER, &datagram), HOME)
    };
    assert_eq!([8, 7, 7].map(|card| punches(standing.proof(tab(), card))), [false, true, false]);
}

/// An app with a private address, which is in touch with the host `via`.
fn app_on_a_lan(via: u8) -> WebRtc<FakeSocket> {
    let mut node = node_that_has_written_to(&[via]);
    let mut policy = LanPolicy { trackers: vec![host(TRACKER)], ..Default::default() };
    policy.home.note(host(NODE));
    node.set_lan(([192, 168, 1, 7], 7000).into(), policy);
    node
}

fn names_the_lan(signal: &[u8]) -> bool {
    String::from_utf8_lossy(signal).contains("192.168.1.7")
}

/// Whether the node tells its private address to a tab at `home`, whose offer comes `via` that host.
fn is_private_address_told(home: SocketAddr, via: u8) -> bool {
    let mut node = app_on_a_lan(via);
    let (tab, (_, offer)) =
        (tab_address(&[1; 16], home.ip()), call(host(NODE), via, &[host(NODE)]));
    let sent = provoke(&mut node, via, &passed_on(tab, &offer));
    assert!(reaches(&sent, via), "the offer is answered");
    sent.iter().any(|(_, it)| names_the_lan(it))
}

#[test]
fn a_private_address_is_told_only_to_a_tab_that_a_tracker_has_seen_in_our_prefix() {
    const NEIGHBOUR: u8 = 5;
    let is_told = |tabs_home, via| is_private_address_told(host(tabs_home), via);
    assert!(is_told(NODE, TRACKER));
    assert!(!is_told(HOME, TRACKER), "an outsider claims our public address as a candidate");
    assert!(!is_told(NODE, NEIGHBOUR), "an outsider makes up a tab in our prefix");
}

/// The WebSocket of one tab.
#[derive(Clone)]
struct FakeTab {
    caller: IpAddr,
    sent: Arc<Mutex<Datagrams>>,
    received: Arc<Mutex<Vec<Vec<u8>>>>,
    quota: Arc<Mutex<SignalQuota>>,
}

impl FakeTab {
    /// One at `caller`, and the tracker that it is connected to, which knows the app at `NODE`.
    fn with_tracker(caller: IpAddr) -> (Self, WebRtc<FakeSocket>) {
        let tab =
            Self { caller, sent: Arc::default(), received: Arc::default(), quota: Arc::default() };
        let mut tracker = node_that_has_written_to(&[NODE]);
        tracker.accept_tabs(tab.clone());
        (tab, tracker)
    }

    fn address(&self) -> SocketAddr {
        tab_address(&[1; 16], self.caller)
    }
}

impl TabSockets for FakeTab {
    fn take_incoming(&self) -> Datagrams {
        std::mem::take(&mut self.sent.lock())
    }

    fn caller(&self, tab: SocketAddr) -> Option<IpAddr> {
        (tab == self.address()).then_some(self.caller)
    }

    fn with_quota(
        &self,
        tab: SocketAddr,
        action: &dyn Fn(&mut SignalQuota) -> bool,
    ) -> Option<bool> {
        self.caller(tab).map(|_| action(&mut self.quota.lock()))
    }

    fn send(&self, tab: SocketAddr, datagram: &[u8], _: bool) -> bool {
        self.caller(tab).inspect(|_| self.received.lock().push(datagram.into())).is_some()
    }
}

#[test]
fn an_introduction_has_a_private_address_only_within_a_home_and_never_names_a_tab_that_has_gone() {
    let (tab, mut tracker) = FakeTab::with_tracker(host(HOME).ip());
    let mut candidates_told = |peer| {
        let candidates = vec![host(HOME).into(), SocketAddr::from(([192, 168, 1, 7], 7000)).into()];
        let card = StandingCard { fingerprint: [0; 32], secret: [0; 16] }.for_tab(peer, 0);
        let theirs = Description { candidates, ..card };
        let it = Introduction { is_parent: true, card: 0, peer, theirs, proof: 0 };
        let datagram = unconnected_datagram(&TrackerMessage::Introduction(it.into()).write());
        tracker.send([Transmit::new(tab.address(), &datagram)].into_iter());
        match TrackerMessage::parse(&tab.received.lock().pop()?[1..]) {
            Some(TrackerMessage::Introduction(it)) => Some(it.theirs.candidates.len()),
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(candidates_told(host(HOME)), Some(2));
    assert_eq!(candidates_told(([64, 0, HOME, 2], 7000).into()), Some(1));
    assert_eq!(candidates_told(tab_address(&[9; 16], host(VICTIM).ip())), None);
}

#[test]
fn a_tracker_learns_where_a_tab_that_calls_it_really_is() {
    let (tab, mut tracker) = FakeTab::with_tracker(host(HOME).ip());
    tab.sent.lock().push((tab.address(), swarmcast_proto::edge::head_start::request()));
    for located in [vec![(tab.address(), host(HOME).ip())], vec![]] {
        tracker.receive(|_, _| {}).unwrap();
        assert_eq!(tracker.located_tabs(), located);
    }
}

#[test]
fn a_private_address_is_not_told_to_another_customer_of_our_carrier() {
    let is_told = |last_byte: u8| {
        let (tab, mut tracker) = FakeTab::with_tracker([64, 0, NODE, last_byte].into());
        let mut app = app_on_a_lan(TRACKER);
        tab.sent.lock().push((tab.address(), call(host(NODE), TRACKER, &[host(NODE)]).1));
        let (_, offer) = provoke(&mut tracker, HOME, &[]).remove(0);
        let sent = provoke(&mut app, TRACKER, &offer);
        let (_, answer) = sent.iter().find(|(to, _)| *to == host(TRACKER)).unwrap();
        provoke(&mut tracker, NODE, answer);
        let answer = tab.received.lock().pop().expect("the offer is answered");
        names_the_lan(&answer)
    };
    assert!(is_told(1), "a colleague behind our own address needs it");
    assert!(!is_told(200));
}

#[test]
fn an_offer_by_udp_is_passed_on_only_once_its_sender_has_proved_its_address() {
    let (tab, mut tracker) = FakeTab::with_tracker(host(HOME).ip());
    let mut app = node_that_has_written_to(&[TRACKER]);
    let mut offer_to = |peer| {
        app.introduce(peer, host(TRACKER));
        app.send(std::iter::once(Transmit::new(peer, &[6])));
        app.beneath().sent.remove(0).1
    };
    // An office's browsers are called together, and the first offers all go without a cookie.
    let others = (2..8).map(|secret| tab_address(&[secret; 16], host(HOME).ip()));
    let offer = offer_to(tab.address());
    others.for_each(|peer| _ = offer_to(peer));

    // This is all that a forger can do, even in the name of an app that the tracker knows.
    let [(to, challenge)] = &provoke(&mut tracker, NODE, &offer)[..] else { panic!("no cookie") };
    assert!(*to == host(NODE) && challenge.len() < offer.len() && tab.received.lock().is_empty());

    let (_, with_cookie) = provoke(&mut app, TRACKER, challenge).remove(0);
    assert_eq!(provoke(&mut app, TRACKER, challenge), [], "one repeat for each cookie");
    tracker.send(std::iter::once(Transmit::new(host(VICTIM), &[4])));
    provoke(&mut tracker, VICTIM, &with_cookie);
    assert!(tab.received.lock().is_empty(), "a cookie is good for one address");
    provoke(&mut tracker, NODE, &with_cookie);
    assert_eq!(tab.received.lock().len(), 1);

    app.signalling.hang_up(tab.address());
    app.introduce(tab.address(), host(TRACKER));
    app.send(std::iter::once(Transmit::new(tab.address(), &[6])));
    provoke(&mut tracker, NODE, &app.beneath().sent.remove(0).1);
    assert_eq!(tab.received.lock().len(), 2, "the next offer takes no extra round trip");
}

#[test]
fn a_check_is_answered_only_if_it_knows_the_password() {
    let (mut node, Description { ufrag, password, .. }, _) = answered(&[]);
    assert_eq!(provoke(&mut node, HOME, &check(&ufrag, "a guess")), []);
    assert!(reaches(&provoke(&mut node, HOME, &check(&ufrag, &password)), HOME));
}

/// Has `tracker` name `tab` as a parent to the app at `NODE`.
fn name(tracker: &mut WebRtc<FakeSocket>, tab: SocketAddr) {
    let response = TrackerMessage::PeerResponse(PeerResponse {
        token: 1,
        retry_after: TimeDelta::ZERO,
        decision: AdmissionDecision::Admitted,
        relays: 0,
        overloaded: false,
        origin: None,
        parents: vec![PeerAddress { address: tab, key: PeerKey([1; 32]) }],
        swarms: Vec::new(),
        is_crowd: false,
        headcount: None,
        is_passive: false,
        stay_on_edge: false,
        edge_room: 0,
        edge_is_reserve: false,
        is_rush: false,
    });
    let datagram = unconnected_datagram(&response.write());
    tracker.send(std::iter::once(Transmit::new(host(NODE), &datagram)));
}

#[test]
fn an_offer_with_no_cookie_is_not_passed_on_even_to_a_tab_that_was_named_to_its_sender() {
    let (tab, mut tracker) = FakeTab::with_tracker(host(HOME).ip());
    let (_, offer) = call(tab.address(), TRACKER, &[host(VICTIM)]);
    let start = clock::now();
    let offer_at = |tracker: &mut WebRtc<FakeSocket>, millis| {
        tracker.on_udp_signal(start + TimeDelta::millis(millis), host(NODE), &offer)
    };
    assert_eq!([0, 1_200].map(|it| offer_at(&mut tracker, it)), [None, None], "it was not named");

    name(&mut tracker, tab.address());
    assert_eq!([2_000, 3_200].map(|it| offer_at(&mut tracker, it)), [None, None]);
}

#[test]
fn answers_forged_in_many_viewers_names_keep_no_real_signal_from_a_tab() {
    let (tab, mut tracker) = FakeTab::with_tracker(host(HOME).ip());
    let mut app = node_that_has_written_to(&[TRACKER]);
    tab.sent.lock().push((tab.address(), call(host(NODE), TRACKER, &[]).1));
    let (_, offer) = provoke(&mut tracker, HOME, &[]).remove(0);
    let (_, answer) = provoke(&mut app, TRACKER, &offer).remove(0);

    // The session follows the first two bytes and the tab's address.
    let mut forged = answer.clone();
    forged[2 + 19] ^= 1;
    for viewer in 10..210 {
        tracker.send(std::iter::once(Transmit::new(host(viewer), &[4])));
        provoke(&mut tracker, viewer, &forged);
    }
    assert!(!std::mem::take(&mut *tab.received.lock()).is_empty(), "they are understood");
    provoke(&mut tracker, NODE, &answer);
    assert_eq!(tab.received.lock().len(), 1, "its parent's answer");
    assert!(tab.quota.lock().admit(clock::now(), host(NODE), None), "a child's offer");
}

#[test]
fn a_tab_cannot_move_its_channel_to_an_address_that_it_has_forged() {
    let (mut node, Description { ufrag, password, .. }, _) = answered(&[]);
    let hello = client_hello();
    provoke(&mut node, HOME, &check(&ufrag, &password));
    provoke(&mut node, VICTIM, &check(&ufrag, &password));
    assert!(reaches(&provoke(&mut node, HOME, &hello), HOME));

    // Long enough for the handshake's flight to be repeated.
    for _ in 0..30 {
        assert!(!reaches(&provoke(&mut node, VICTIM, &hello), VICTIM));
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Whether `node` passes a tab's `signal` on `to` that host.
fn is_passed_on(node: &mut WebRtc<FakeSocket>, signal: &[u8], to: u8) -> bool {
    node.signalling.on_signal(Instant::ZERO, tab(), signal, |_| false);
    node.take_steps(clock::now(), Some(tab()));
    reaches(&provoke(node, HOME, &[]), to)
}

#[test]
fn a_tabs_signal_is_passed_on_only_to_someone_that_the_node_is_in_touch_with() {
    for (to, is_known) in [(TRACKER, true), (VICTIM, false)] {
        let mut node = node_that_has_written_to(&[TRACKER]);
        let (_, offer) = call(host(to), NODE, &[]);
        assert_eq!(is_passed_on(&mut node, &offer, to), is_known);
    }
}

#[test]
fn one_forged_request_does_not_have_signals_passed_on_to_its_victim() {
    let cookie = TrackerMessage::Cookie { token: 1, cookie: 1, reflexive_address: host(VICTIM) };
    let refusal = TrackerMessage::UnsupportedVersion { token: 1, versions: Versions::SUPPORTED };
    let [cookie, refusal] = [cookie, refusal].map(|it| unconnected_datagram(&it.write()));
    // Those, the signed time, a punch, and the first three packets of a handshake.
    for reply in [&cookie[..], &refusal, &[4, 1], &[5], &[6], &[7], &[8]] {
        let mut node = node_that_has_written_to(&[TRACKER]);
        provoke(&mut node, VICTIM, &[4]);
        node.send(std::iter::once(Transmit::new(host(VICTIM), reply)));
        node.beneath().sent.clear();
        let (_, offer) = call(host(VICTIM), NODE, &[]);
        assert!(!is_passed_on(&mut node, &offer, VICTIM), "{reply:?}");
    }
}

#[test]
fn false_offers_by_way_of_many_prefixes_leave_a_place_for_a_real_tab() {
    // The node has eight places.
    let [control, attacked] = [7, 8].map(|liars| {
        let liars: Vec<u8> = (100..100 + liars).collect();
        let mut node = node_that_has_written_to(&[&liars[..], &[TRACKER]].concat());
        let mut is_answered = |tab, via| {
            let (_, offer) = call(host(NODE), via, &[]);
            reaches(&provoke(&mut node, via, &passed_on(tab, &offer)), via)
        };
        for liar in liars {
            is_answered(tab_address(&[liar; 16], host(liar).ip()), liar);
        }
        is_answered(tab(), TRACKER)
    });
    assert!(control);
    assert!(attacked, "offers that lead nowhere hold every place");
}

#[test]
#[should_panic = "known issue"]
fn a_neighbour_cannot_pose_as_tabs_of_many_prefixes() {
    const NEIGHBOUR: u8 = 99;
    let mut node = node_that_has_written_to(&[NEIGHBOUR]);
    let mut is_answered = |&prefix: &u8| {
        let (_, offer) = call(host(NODE), NEIGHBOUR, &[]);
        let offer = passed_on(tab_address(&[prefix; 16], host(prefix).ip()), &offer);
        reaches(&provoke(&mut node, NEIGHBOUR, &offer), NEIGHBOUR)
    };
    assert!(is_answered(&NEIGHBOUR));
    assert!((100..106).filter(is_answered).count() == 0, "known issue: each has a prefix's share");
}

#[test]
fn what_would_break_the_cap_is_dropped_whatever_the_node_beneath_allows() {
    let (cap, began) = (Rate::kbps(1_000), clock::now());
    let mut node = WebRtc::new(FakeSocket::default(), 8, Some(cap)).unwrap();
    node.send((0..10_000).map(|_| Transmit::new(host(HOME), &[4; 1_000])));
    let sent_bytes = 1_000 * node.beneath().sent.len() as u64;
    assert!(cap.time_for(sent_bytes) <= clock::now() - began);
}

#[test]
fn an_address_that_only_sent_a_check_and_a_hello_gets_three_times_that_until_it_sends_more() {
    let (mut node, Description { ufrag, password, .. }, _) = answered(&[]);
    let ip_bytes = |datagram: &[u8]| Transmit::new(host(VICTIM), datagram).ip_len();
    let (check, hello) = (check(&ufrag, &password), client_hello());
    let mut sent = provoke(&mut node, VICTIM, &check);
    sent.extend(provoke(&mut node, VICTIM, &hello));
    let mut wait = |node: &mut _, ticks| {
        for _ in 0..ticks {
            std::thread::sleep(Duration::from_millis(30));
            sent.extend(provoke(node, HOME, &[]));
        }
        sent.iter().map(|(_, datagram)| ip_bytes(datagram)).sum::<usize>()
    };
    // Long enough for the flight to be repeated twice.
    let at_first = wait(&mut node, 30);
    assert!(at_first <= 3 * (ip_bytes(&check) + ip_bytes(&hello)), "{at_first}");
    (0..5).for_each(|_| _ = provoke(&mut node, VICTIM, &check));
    assert!(wait(&mut node, 1) > at_first + 500, "the withheld flight follows");
}

#[test]
fn a_node_with_no_cap_answers_few_of_a_flood_of_checks_and_still_answers_others() {
    let (mut node, Description { ufrag, password, .. }, _) = answered(&[]);
    let (check, began) = (check(&ufrag, &password), clock::now());
    let answers: usize = (0..20_000).map(|_| provoke(&mut node, VICTIM, &check).len()).sum();
    let most = Rate::kbps(250).bytes_in(clock::now() - began + TimeDelta::secs(2));
    assert!(answers > 0 && 92 * answers as u64 <= most, "{answers}");
    assert!(reaches(&provoke(&mut node, HOME, &check), HOME));
}
