//! WebRTC between a simulated node and its link, for `transport = "webrtc"`.
//!
//! The signalling is the shipped [`Signalling`]. What lies beneath it is a model, with the sizes
//! that were measured on Chromium; `docs/contributor/browsers.md` says what it leaves out.

mod channel;
mod fragments;
mod gathering;
mod ice;
mod lan;
mod mailboxes;
mod page;
mod requests;
pub mod stand_in;
mod standing;
mod stranger_budget;
mod tracker_links;
mod window;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};

use swarmcast_proto::connection::{Transmit, unconnected_payload};
use swarmcast_proto::webrtc::{
    Candidate, Description, Mapping, Pairing, Purpose, Signalling, Step, TcpFallback, is_signal,
    is_tab, may_go_by_http,
};
use swarmcast_proto::wire::{Introduction, StandingCard, TrackerMessage};
use swarmcast_proto::{Carrier, Instant, Rate, TimeDelta};

use self::channel::{
    ACK, ASK_ADDRESS, CHECK, Channel, FLIGHT, FRAGMENT, REPEAT, Stage, TELL_ADDRESS,
};
use self::fragments::Message;
use self::gathering::{GatheringStep, Name};
use self::ice::{Ice, PUBLIC_PORT, PathObserver};
use self::lan::Lan;
pub use self::page::TrackerChoice;
use self::page::{Page, PageStep};
use self::standing::Call;
pub use self::standing::standing_card;
use self::stranger_budget::StrangerBudget;
pub use self::tracker_links::Arrival;
use self::tracker_links::TrackerLinks;
use super::https::Https;
use crate::network::{AccessLink, HostId, HostKind, World};
use crate::scenario::Nat;

const UPKEEP: TimeDelta = TimeDelta::millis(100);
const MAX_CALLS: (usize, usize) = (96, 30_000);
/// A simulated description says which carrier its maker prefers by its ICE user name.
const USER_NAMES: [(Carrier, &str); 3] =
    [(Carrier::Udp, "host"), (Carrier::Rtp, "srtp"), (Carrier::DataChannel, "sctp")];
/// A browser's acknowledgement in a packet of its own, with its share of framing and of ICE's checks. It is fitted to
/// the 210 to 280 kbit/s that a real tab sends while it keeps up with 2 Mbit/s.
const SCTP_ACK_BYTES: usize = 95;
const STUN_BYTES: usize = 30;
/// A browser repeats its question after ten seconds, and gives up after this many tries, of this size.
const REMINDERS: (usize, usize) = (9, 48);
const FLIGHT_BYTES: usize = 600;
/// The share of its cap that the origin has for HTTPS and STUN until it says otherwise, and that a
/// separate tracker has.
const STRANGER_SHARE: (f64, f64) = (0.55, 0.9);

/// The way out to a host's link.
pub trait Wire {
    /// Sends a datagram with `extra` bytes more. Says when a reply could be back, unless it is lost.
    fn send(&mut self, to: SocketAddr, datagram: &[u8], extra: usize) -> Option<Instant>;

    /// How long packets wait in the uplink's queue at present.
    fn queuing_delay(&self) -> TimeDelta;

    /// Sends a TCP segment likewise, unless the host's cap has no room for it now.
    fn send_segment(&mut self, to: SocketAddr, segment: &[u8], extra: usize) -> bool;

    /// A datagram was too long for one packet.
    fn count_split(&mut self);
}

pub struct Tunnel {
    id: HostId,
    in_tab: bool,
    carrier: Carrier,
    /// The links that have opened and that the node has yet to be told of.
    pub opened: Vec<(SocketAddr, Carrier)>,
    /// See [`Network::sctp_acks`](crate::scenario::Network::sctp_acks).
    sctp_acks: bool,
    /// A native viewer whose UDP is blocked comes to reach servers as a tab does.
    tcp_fallback: Option<TcpFallback>,
    /// A tracker's allowance for HTTPS and STUN.
    stranger_budget: Option<StrangerBudget>,
    tracker_links: TrackerLinks,
    /// The origin, and any standby.
    origins: Vec<SocketAddr>,
    public: Ipv4Addr,
    ipv6: Option<SocketAddr>,
    lan: Option<Lan>,
    agent: Agent,
    pub observer: PathObserver,
    signalling: Signalling,
    page: Option<Box<Page>>,
    channels: BTreeMap<SocketAddr, Channel>,
    /// The peers whose packets come from another address than the one that they are known by.
    aliases: BTreeMap<SocketAddr, SocketAddr>,
    /// Acknowledgements that have yet to be charged to the uplink.
    owed_bytes: usize,
    /// Headers and acknowledgements that the node has yet to be told of.
    declared: usize,
    /// Repeated STUN questions that have yet to be, one at each tick.
    reminders: usize,
    calls_made: u64,
    next_tick: Instant,
    /// No channel needs attention before this.
    due: Instant,
}

/// How this host takes part in ICE.
#[derive(Clone, Copy)]
struct Agent {
    /// Its tracker and the next, each by IPv4 and, if this host has that, by IPv6.
    stun_servers: [(SocketAddr, Option<SocketAddr>); 2],
    /// Every browser repeats its checks, but the repeats change nothing unless the first could have
    /// shown the peer an address that it cannot know otherwise.
    repeats_checks: bool,
}

impl Agent {
    fn ask_address(self, is_in_doubt: bool, wire: &mut impl Wire) {
        let [first, second] = self.stun_servers;
        let second = (is_in_doubt && second != first).then_some(second);
        let addresses = |(ipv4, ipv6)| [Some(ipv4), ipv6].into_iter().flatten();
        for server in [first].into_iter().chain(second).flat_map(addresses) {
            wire.send(server, &[ASK_ADDRESS], STUN_BYTES);
        }
    }
}

impl Tunnel {
    pub fn new(world: &World, id: HostId, link: &AccessLink, now: Instant) -> Self {
        let (in_tab, ipv6) = (world.is_tab(id), link.local_ipv6());
        let cap = match world.host(id).kind {
            HostKind::Origin => Some(world.scenario.origin.cap.scaled(STRANGER_SHARE.0)),
            HostKind::Tracker => Some(world.host(id).upload.scaled(STRANGER_SHARE.1)),
            HostKind::Viewer { .. } | HostKind::Edge => None,
        };
        let origins: Vec<_> = world.origins().map(|it| world.server_address(it)).collect();
        Self {
            id,
            in_tab,
            carrier: world.carrier(id),
            opened: Vec::new(),
            sctp_acks: world.scenario.network.sctp_acks,
            tcp_fallback: (world.host(id).nat == Nat::NoUdp && !in_tab)
                .then(|| TcpFallback::new(origins.clone())),
            stranger_budget: cap.map(|cap| StrangerBudget::new(cap, now)),
            tracker_links: TrackerLinks::new(cap.is_some()),
            origins: origins.clone(),
            public: world.public_address(id),
            ipv6,
            lan: (world.lan_address(id))
                .map(|_| Lan { public: world.public_address(id), local: link.local() }),
            agent: Agent {
                stun_servers: [stun_server(world, HostId::ORIGIN, ipv6); 2],
                repeats_checks: in_tab && world.host(id).nat == Nat::Symmetric,
            },
            observer: PathObserver::new(in_tab.then_some(world.host(id).nat)),
            aliases: BTreeMap::new(),
            signalling: if in_tab {
                Signalling::in_tab(MAX_CALLS.0).with_origins(origins)
            } else {
                Signalling::new(MAX_CALLS.1)
            },
            page: in_tab.then(|| Page::new(world, id).into()),
            channels: BTreeMap::new(),
            owed_bytes: 0,
            declared: 0,
            reminders: 0,
            calls_made: now.as_micros() as u64,
            next_tick: now,
            due: Instant::NEVER,
        }
    }

    /// Takes in a packet. If it is for the node, says whom the node should take it to be from.
    pub fn receive(
        &mut self,
        now: Instant,
        (real, from_tab): (SocketAddr, bool),
        datagram: &[u8],
        wire: &mut impl Wire,
    ) -> Option<SocketAddr> {
        if Https::owns(datagram) {
            self.tracker_links.receive(now, real, datagram);
            return None;
        }
        let from = match (self.aliases.get(&real), real) {
            (Some(&peer), _) => peer,
            (None, SocketAddr::V4(real)) if from_tab => stand_in::of(real),
            (None, _) => real,
        };
        let is_open = self.signalling.is_open(from);
        let channel = self.channels.get_mut(&from);
        let ack = channel.as_ref().filter(|_| is_open).map_or(0, |it| it.link.ack_bytes);
        let channel = channel.filter(|_| self.sctp_acks);
        match (channel.and_then(|it| Some((it.ice.path(), it.window.as_mut()?))), datagram) {
            (Some((_, window)), &[ACK, high, low]) => {
                window.ack_queue = TimeDelta::millis(u16::from_be_bytes([high, low]).into());
                return None;
            }
            (Some((path, _)), _) if is_open => send_ack(path, wire),
            _ => self.owed_bytes += ack,
        }
        self.declared += ack;
        match *datagram {
            [ASK_ADDRESS] => self.tell_address(now, real, wire),
            [FRAGMENT] => {}
            [TELL_ADDRESS] => {
                self.observer.on_public_address(real);
                if let Some(page) = self.page.as_mut().filter(|_| real.is_ipv4()) {
                    page.gathering.on_answer(now);
                }
            }
            [FLIGHT, flight, a, b, c, d, ref call @ ..] => {
                let id = u32::from_be_bytes([a, b, c, d]);
                let caller = Call::parse(call).inspect(|&it| self.on_call(now, it, wire));
                let by_id = || self.channels.iter().find(|(_, it)| it.ice.local_id == id);
                let known = Some(caller.map_or(from, |it| it.tab));
                let known = known.filter(|it| self.channels.contains_key(it));
                let Some(peer) = known.or_else(|| Some(*by_id()?.0)) else {
                    if self.page.as_ref()?.cards.iter().any(|&(_, card)| card == id) {
                        self.observer.on_early_check(real);
                    }
                    return None;
                };
                if peer != from {
                    self.aliases.insert(real, peer);
                }
                self.on_flight(now, peer, real, flight, wire);
            }
            _ if is_signal(datagram) => self.signalling.on_signal(now, from, datagram, |_| true),
            _ if !self.in_tab && introduction(datagram).is_some() => {
                self.on_introduction(now, from, &*introduction(datagram)?, wire)
            }
            _ if is_open || !(from_tab || self.in_tab) => {
                self.signalling.on_datagram(now, from, datagram);
                let signalling = &mut self.signalling;
                let is_taken =
                    |it: &mut Page| it.posts.on_datagram(now, from, datagram, signalling);
                return (!self.page.as_deref_mut().is_some_and(is_taken)).then_some(from);
            }
            _ => {}
        }
        None
    }

    /// The next news for the node that has come by HTTPS.
    pub fn poll_datagram(&mut self, now: Instant) -> Option<Arrival> {
        loop {
            let arrival = match &mut self.page {
                Some(page) => {
                    let (from, datagram) =
                        page.poll_datagram(now, &mut self.tracker_links.https)?;
                    if page.posts.on_datagram(now, from, &datagram, &mut self.signalling) {
                        continue;
                    }
                    Arrival::Datagram(from, datagram)
                }
                None => self.tracker_links.poll(now)?,
            };
            match arrival {
                Arrival::Datagram(from, signal) if is_signal(&signal) => {
                    self.signalling.on_signal(now, from, &signal, |_| true)
                }
                arrival => {
                    self.tcp_fallback.as_mut().map(TcpFallback::give_up_on_udp);
                    return Some(arrival);
                }
            }
        }
    }

    /// Sends one of the node's datagrams, which one from `cause` may have led to.
    pub fn send(
        &mut self,
        now: Instant,
        Transmit { to, datagram, omitted }: Transmit<'_>,
        cause: Option<SocketAddr>,
        wire: &mut impl Wire,
    ) {
        let real = stand_in::real(to);
        if self.stranger_budget.is_some() && self.introduces_absent_tab(datagram) {
            return;
        }
        if let Some(fallback) = &mut self.tcp_fallback
            && (self.origins.contains(&to) || self.agent.stun_servers[0].0 == to)
            && may_go_by_http(datagram)
            && fallback.on_send(now, to)
        {
            self.tracker_links.send(now, to, datagram);
        } else if !self.in_tab && !is_tab(to) {
            wire.send(real, datagram, omitted);
        } else if self.tracker_links.is_open(to) && may_go_by_http(datagram) {
            self.tracker_links.send(now, to, datagram);
        } else if !self.in_tab
            && may_go_by_http(datagram)
            && self.tracker_links.mailboxes.reaches(to, || self.signalling.is_open(to))
        {
            self.tracker_links.mailboxes.push(now, to, datagram);
        } else if self.signalling.takes_channel(now, to, datagram, cause) {
            let page = self.page.as_mut().filter(|_| self.origins.contains(&to));
            if !page.is_some_and(|it| it.posts.send_on_channel(now, to, datagram)) {
                // As from a real tracker, an introduction goes twice.
                for _ in 0..1 + usize::from(introduction(datagram).is_some()) {
                    self.send_on_channel(now, Transmit { to, datagram, omitted }, wire);
                }
            }
        } else if !may_go_by_http(datagram) {
            self.signalling.connect(now, to, datagram, cause);
        } else if let Some(page) = &mut self.page {
            if !is_tab(to) && real.port() == self.origins[0].port() {
                page.send(now, to, datagram);
            }
        } else {
            self.tracker_links.send(now, to, datagram);
        }
    }

    /// A tracker sends no such `datagram`, and the caller then tries signals.
    fn introduces_absent_tab(&self, datagram: &[u8]) -> bool {
        let peer = unconnected_payload(datagram).and_then(TrackerMessage::introduced_peer);
        peer.is_some_and(|it| {
            is_tab(it)
                && !self.tracker_links.mailboxes.reaches(it, || false)
                && !self.signalling.is_open(it)
        })
    }

    #[inline]
    fn send_on_channel(&mut self, now: Instant, transmit: Transmit<'_>, wire: &mut impl Wire) {
        let Transmit { to, datagram, omitted } = transmit;
        let Some(channel) = self.channels.get_mut(&to).filter(|it| it.stage == Stage::Open) else {
            return;
        };
        let extra = omitted + channel.link.framing;
        self.declared += channel.link.framing;
        let len = datagram.len() + omitted;
        let is_split =
            self.in_tab && channel.carrier == Carrier::DataChannel && fragments::is_split(len);
        if let Some(window) = &mut channel.window {
            window.push(now, len, Message { datagram: datagram.to_vec(), extra, is_split });
        } else {
            let extra = extra + std::mem::take(&mut self.owed_bytes);
            fragments::send(wire, channel.ice.path(), datagram, extra, is_split);
        }
        pump(now, channel, &mut self.owed_bytes, wire);
        self.due = self.due.min(channel.next_timer());
    }

    /// What a page would charge its node for since the last call. It cannot see what the browser
    /// really sends, as a native driver can.
    pub fn take_declared(&mut self) -> Option<usize> {
        self.in_tab.then(|| std::mem::take(&mut self.declared))
    }

    /// Does what is due, and says when to call it next. Call it after the other two as well.
    pub fn settle(&mut self, now: Instant, wire: &mut impl Wire) -> Instant {
        if now >= self.next_tick {
            self.next_tick = now + UPKEEP;
            self.signalling.tick(now);
            self.tracker_links.tick(now);
            if let Some(tracker) = self.tcp_fallback.as_mut().and_then(|it| it.poll_open(now)) {
                self.tracker_links.send(now, tracker, &[]);
            }
            self.owed_bytes += self.reminders.min(1) * REMINDERS.1;
            self.reminders = self.reminders.saturating_sub(1);
        }
        self.take_steps(now, wire);
        if now >= self.due {
            for channel in self.channels.values_mut() {
                if now >= channel.repeat_at {
                    speak(now, channel, channel.stage, self.agent, wire);
                }
                pump(now, channel, &mut self.owed_bytes, wire);
            }
            self.due =
                self.channels.values().map(Channel::next_timer).fold(Instant::NEVER, Instant::min);
        }
        let budget = &mut self.stranger_budget;
        let links = &mut self.tracker_links;
        let replies_due = links.mailboxes.flush(now, &mut links.https);
        let gathering_due =
            self.page.as_ref().map_or(Instant::NEVER, |it| it.gathering.next_timer());
        self.due.min(replies_due).min(gathering_due).min(self.tracker_links.https.flush(
            now,
            |to, segment, extra| {
                let ip_len = Transmit { to, datagram: segment, omitted: extra }.ip_len();
                budget.as_mut().is_none_or(|it| it.take_for_tcp(now, ip_len))
                    && wire.send_segment(to, segment, extra)
            },
        ))
    }

    fn take_steps(&mut self, now: Instant, wire: &mut impl Wire) {
        loop {
            while let Some(step) = self.signalling.poll() {
                self.take_step(now, step, wire);
            }
            let Some(page) = &mut self.page else { return };
            let https = &mut self.tracker_links.https;
            if let Some(step) = page.poll(now, &self.signalling, https) {
                match step {
                    PageStep::Pair(pairing) => self.pair(now, &pairing, wire),
                    PageStep::Send(to, datagram) => {
                        self.send_on_channel(now, Transmit::new(to, &datagram), wire)
                    }
                }
                continue;
            }
            match page.gathering.poll(now) {
                Some(GatheringStep::AskAddress) => {
                    self.agent.ask_address(now < page.gathering.search.doubt_ends(), wire)
                }
                Some(GatheringStep::Describe(name, mapping)) => {
                    self.on_gathered(now, name, mapping, wire)
                }
                None => return,
            }
        }
    }

    fn mdns(&self) -> Option<Lan> {
        self.lan.filter(|_| self.in_tab)
    }

    /// Has the channel to `peer` enter a `stage` of its handshake.
    fn enter(&mut self, now: Instant, peer: SocketAddr, stage: Stage, wire: &mut impl Wire) {
        if let Some(channel) = self.channels.get_mut(&peer) {
            speak(now, channel, stage, self.agent, wire);
            self.due = self.due.min(channel.next_timer());
        }
    }

    fn take_step(&mut self, now: Instant, step: Step, wire: &mut impl Wire) {
        let mdns = self.mdns();
        let (peer, stage) = match step {
            Step::Connect(peer, offer) => {
                let mut channel = Channel::new(peer, offer.is_none());
                if let Some(offer) = offer {
                    channel.ice.on_remote_description(&offer, mdns);
                    channel.negotiate(self.carrier, carrier_of(&offer));
                }
                self.channels.insert(peer, channel);
                if let Some(page) = self.page.as_mut().filter(|_| !self.origins.contains(&peer)) {
                    page.gathering.add(now, Name::Call(peer));
                    (peer, Stage::Gathering)
                } else {
                    self.describe_call(now, peer);
                    (peer, Stage::Described)
                }
            }
            Step::Answered(peer, answer) => {
                if let Some(channel) = self.channels.get_mut(&peer) {
                    channel.ice.on_answer(now, &answer, mdns);
                    channel.negotiate(self.carrier, carrier_of(&answer));
                }
                (peer, Stage::Calling(0))
            }
            Step::HangUp(peer) => {
                self.page.iter_mut().for_each(|it| it.gathering.remove(Name::Call(peer)));
                self.aliases.retain(|_, known_as| *known_as != peer);
                let closed = self.channels.remove(&peer);
                return closed.iter().for_each(|it| self.observer.on_closed(now, &it.ice));
            }
            Step::Send(to, datagram) | Step::Relay(to, datagram) => {
                return self.send(now, Transmit::new(to, &datagram), None, wire);
            }
        };
        self.enter(now, peer, stage, wire);
    }

    /// Gives a tab's card its peer's.
    fn pair(&mut self, now: Instant, pairing: &Pairing, wire: &mut impl Wire) {
        let Pairing { purpose, peer, ref ours, ref theirs, .. } = *pairing;
        let mut channel = Channel::new(peer, purpose == Purpose::Parent);
        (channel.is_paired, channel.ice.local_id) = (true, Ice::id_of(ours));
        // A card's owner may have gone, so its silence tells only against a NAT that is suspect already.
        let keeps_ports = |it: &Page| it.gathering.search.mapping() == Mapping::Kept;
        match channel.is_caller && !self.page.as_deref().is_some_and(keeps_ports) {
            true => channel.ice.on_answer(now, theirs, self.mdns()),
            false => channel.ice.on_remote_description(theirs, self.mdns()),
        }
        if is_tab(peer) {
            channel.negotiate(self.carrier, carrier_of(theirs));
            if !theirs.candidates.iter().any(|it| it.port == PUBLIC_PORT) {
                channel.ice.hide_first();
            }
        } else {
            channel.negotiate(self.carrier, Carrier::Udp);
            let seen_as = self.page.as_ref().and_then(|it| it.requests.seen_as);
            let caller = seen_as.zip(StandingCard::caller(&theirs.ufrag));
            channel.call = caller.map(|(tab, (_, card))| Call {
                tab,
                card,
                ice_id: channel.ice.local_id,
                has_rtp: self.carrier == Carrier::Rtp,
            });
        }
        let stage = if channel.is_caller { Stage::Calling(0) } else { Stage::Described };
        self.channels.insert(peer, channel);
        self.enter(now, peer, stage, wire);
    }

    /// A tracker has told a native node to open its NAT to a tab that it has dealt its card to.
    fn on_introduction(
        &mut self,
        now: Instant,
        tracker: SocketAddr,
        introduction: &Introduction,
        wire: &mut impl Wire,
    ) {
        let Introduction { peer, card, ref theirs, .. } = *introduction;
        if let Some(channel) = self.take_call(now, (peer, card), tracker, carrier_of(theirs), wire)
        {
            channel.ice.on_remote_description(theirs, None);
            self.enter(now, peer, Stage::Described, wire);
        }
    }

    /// A check has come for a native node's standing card.
    fn on_call(&mut self, now: Instant, call: Call, wire: &mut impl Wire) {
        let carrier = if call.has_rtp { Carrier::Rtp } else { Carrier::DataChannel };
        if let Some(channel) = self.take_call(now, (call.tab, call.card), call.tab, carrier, wire) {
            channel.ice.remote_id = call.ice_id;
        }
    }

    /// Makes the channel for that `card` of a `tab`'s, if it is new and there is room.
    fn take_call(
        &mut self,
        now: Instant,
        (tab, card): (SocketAddr, u16),
        via: SocketAddr,
        carrier: Carrier,
        wire: &mut impl Wire,
    ) -> Option<&mut Channel> {
        let is_taken = self.signalling.on_introduction(now, tab, via, card.into());
        // Any channel that it replaces must go first.
        self.take_steps(now, wire);
        let mut channel = is_taken.then(|| Channel::new(tab, false))?;
        channel.negotiate(self.carrier, carrier);
        self.channels.insert(tab, channel);
        self.channels.get_mut(&tab)
    }

    /// Has a tab connect to a `tracker` before there is anything to send.
    pub fn preconnect(&mut self, now: Instant, tracker: SocketAddr) {
        let Some(page) = &mut self.page else { return };
        page.requests.preconnect(now, tracker, &mut self.tracker_links.https);
        page.gathering.find_address(now);
    }

    /// The trackers that a tab has connected to since the last call.
    pub fn connected(&mut self) -> impl Iterator<Item = SocketAddr> {
        self.page.iter_mut().flat_map(|it| it.connected.drain(..))
    }

    /// A tab asks its viewer's tracker for its addresses, and the next if that fails.
    pub fn follow(&mut self, now: Instant, choice: TrackerChoice, world: &World) {
        if let Some(page) = &mut self.page
            && std::mem::replace(&mut page.choice, choice).trackers[0] != choice.trackers[0]
        {
            page.gathering.on_new_server(now);
        }
        for (known, address) in self.agent.stun_servers.iter_mut().zip(choice.trackers) {
            if known.0 != address {
                let mut all = world.origins().chain(world.trackers());
                let id = all.find(|&it| world.server_address(it) == address);
                *known = id.map_or((address, None), |it| stun_server(world, it, self.ipv6));
            }
        }
    }

    pub fn https(&self) -> &Https {
        &self.tracker_links.https
    }

    pub fn set_stranger_budget(&mut self, rate: Rate) {
        self.stranger_budget.iter_mut().for_each(|budget| budget.set_rate(rate));
    }

    fn tell_address(&mut self, now: Instant, to: SocketAddr, wire: &mut impl Wire) {
        if self.stranger_budget.as_mut().is_some_and(|it| it.take_for_stun(now, 2 * STUN_BYTES)) {
            wire.send(to, &[TELL_ADDRESS], STUN_BYTES);
        }
    }

    fn on_gathered(&mut self, now: Instant, name: Name, mapping: Mapping, wire: &mut impl Wire) {
        self.reminders += if mapping == Mapping::Changed { REMINDERS.0 } else { 0 };
        match name {
            Name::Call(peer) => {
                self.describe_call(now, peer);
                self.enter(now, peer, Stage::Described, wire);
            }
            Name::Card(id) => {
                let ours = self.describe(None, mapping != Mapping::Unknown);
                let page = self.page.as_mut().expect("only a tab makes cards");
                page.cards.push((id, Ice::id_of(&ours)));
                page.posts.on_card(now, id, Some((ours, mapping)));
            }
        }
    }

    fn describe_call(&mut self, now: Instant, peer: SocketAddr) {
        let ours = self.describe(Some(peer), true);
        self.channels.entry(peer).and_modify(|it| it.ice.local_id = Ice::id_of(&ours));
        self.signalling.on_described(now, peer, ours);
    }

    /// Describes our end, at the length that a real description has.
    fn describe(&mut self, peer: Option<SocketAddr>, has_address: bool) -> Description {
        self.calls_made += 1;
        let mut candidates = if self.in_tab {
            let unresolvable = || Candidate { host: "0".repeat(36) + ".local", port: 2 };
            let public = has_address.then(|| SocketAddr::from((self.public, PUBLIC_PORT)).into());
            public
                .into_iter()
                .chain([self.lan.map_or_else(unresolvable, Lan::named_candidate)])
                .collect()
        } else {
            Vec::from_iter(self.lan.zip(peer).and_then(|(lan, peer)| lan.candidate_for(peer)))
        };
        candidates
            .extend(self.ipv6.filter(|_| self.stranger_budget.is_none()).map(Candidate::from));
        Description {
            ufrag: USER_NAMES.iter().find(|it| it.0 == self.carrier).expect("all are").1.into(),
            password: format!("{:08x}{:016x}", self.id.0, self.calls_made),
            fingerprint: [0; 32],
            candidates,
        }
    }

    fn on_flight(
        &mut self,
        now: Instant,
        peer: SocketAddr,
        source: SocketAddr,
        flight: u8,
        wire: &mut impl Wire,
    ) {
        let Some(channel) = self.channels.get_mut(&peer) else { return };
        let stage = channel.stage;
        if flight == CHECK && is_tab(peer) && channel.is_caller && stage == Stage::Described {
            self.observer.on_early_check(source);
        }
        // A native node's packet of this kind only opens its NAT: it is no check.
        if flight == CHECK
            && is_tab(peer)
            && (channel.ice.add_candidate(source) || channel.is_paired)
        {
            if stage == Stage::Calling(0) {
                send_flight(channel, source, 0, wire);
            }
        } else if let Some(reply) = channel.on_flight(now, flight) {
            channel.ice.select(source);
            send_flight(channel, source, reply, wire);
        }
        self.due = self.due.min(channel.next_timer());
        if channel.stage == Stage::Open && !self.signalling.is_open(peer) {
            self.signalling.on_open(now, peer);
            self.opened.extend(self.in_tab.then_some((peer, channel.carrier)));
            if !self.origins.contains(&peer) {
                let is_same_port = self.observer.on_open(source);
                if let Some((page, is_same)) = self.page.as_mut().zip(is_same_port) {
                    page.gathering.search.on_seen_by_peer(is_same);
                }
            }
        }
    }
}

fn stun_server(
    world: &World,
    id: HostId,
    own_ipv6: Option<SocketAddr>,
) -> (SocketAddr, Option<SocketAddr>) {
    (world.server_address(id), own_ipv6.map(|_| world.server_address_ipv6(id)))
}

pub fn is_stun(datagram: &[u8]) -> bool {
    matches!(datagram, [ASK_ADDRESS | TELL_ADDRESS])
}

fn introduction(datagram: &[u8]) -> Option<Box<Introduction>> {
    let payload = unconnected_payload(datagram)?;
    TrackerMessage::introduced_peer(payload)?;
    let TrackerMessage::Introduction(it) = TrackerMessage::parse(payload)? else { return None };
    Some(it)
}

fn carrier_of(description: &Description) -> Carrier {
    let named = USER_NAMES.iter().find(|(_, name)| *name == description.ufrag);
    named.map_or(Carrier::DataChannel, |&(carrier, _)| carrier)
}

/// Enters a stage of the handshake, or repeats it.
fn speak(now: Instant, channel: &mut Channel, stage: Stage, agent: Agent, wire: &mut impl Wire) {
    channel.enter(now, stage);
    let flight = match stage {
        Stage::Calling(flight) => flight,
        Stage::Described if !channel.is_caller => CHECK,
        Stage::Gathering | Stage::Described | Stage::Open => return,
    };
    channel.ice.candidates().iter().for_each(|&to| send_flight(channel, to, flight, wire));
    if flight == CHECK && agent.repeats_checks && !channel.ice.is_selected() {
        channel.repeat_at = now + REPEAT;
    }
}

fn send_flight(channel: &Channel, to: SocketAddr, flight: u8, wire: &mut impl Wire) {
    let id = channel.ice.remote_id.to_be_bytes();
    let call = channel.call.filter(|_| flight == 0).map(|it| it.write()).unwrap_or_default();
    let extra = if flight == CHECK { STUN_BYTES } else { FLIGHT_BYTES } - id.len() - call.len();
    wire.send(to, &[&[FLIGHT, flight][..], &id, &call].concat(), extra);
}

fn send_ack(to: SocketAddr, wire: &mut impl Wire) {
    let [high, low] = (wire.queuing_delay().as_millis() as u16).to_be_bytes();
    let datagram = &[ACK, high, low];
    wire.send(to, datagram, SCTP_ACK_BYTES - Transmit::new(to, datagram).ip_len());
}

fn pump(now: Instant, channel: &mut Channel, owed: &mut usize, wire: &mut impl Wire) {
    let to = channel.ice.path();
    if let Some(window) = &mut channel.window {
        window.pump(now, |Message { datagram, extra, is_split }| {
            fragments::send(wire, to, &datagram, extra + std::mem::take(owed), is_split)
        });
    }
}
